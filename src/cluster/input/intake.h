// Saves probes' reports. A batch is immutable and has one author, so saving needs no consensus: the collector that
// receives it sends each replica its part, and acknowledges once the replicas' notices show two disks for every shard.
#pragma once

#include "cluster/input/disk_pace.h"
#include "cluster/input/probe_runs.h"
#include "cluster/schedule/scheduler.h"

namespace sojourn::cluster {

/// A probe's batch, made ready for the replicas' disks. Any thread may make one.
struct Arrival {
  explicit Arrival(const batch::Batch& batch)
      : records(batch.header.records), parcel(store::pack_parcel(batch, all_shards)) {}

  uint32_t records;
  store::Parcel parcel;
};

class Intake {
 public:
  using Done = std::function<void(Result<>)>;

  struct Counters {
    uint64_t batches_saved = 0;
    uint64_t batches_refused = 0;
    uint64_t records_received = 0;
  };

  Intake(Loop& loop, const Scheduler& scheduler, const Agreement& agreement, Peers& peers, ProbeRuns& probe_runs,
         store::InputStore& store, store::Inventory inventory, store::Inventory unsure);

  /// Batches come in groups this far apart. More probes make longer waits worthwhile.
  [[nodiscard]] static Nanos beat_for(const config::Network& network);

  void save(const Arrival& arrival, Done done);
  void save(const batch::Gap& gap, Done done);
  /// Queues parts for this disk, and calls `done`, if given, once they are saved or refused.
  void write(std::vector<store::Parcel> parcels, Task done);
  /// The disk turned out not to have these, or failed to read them. Those that it failed to read are tried again.
  void forget(std::vector<store::Holding> missing, bool damaged);
  void forget_shards(ShardSet shards);
  void prune(const RangeSet& needed);

  /// Enough replicas of every shard are in reach to acknowledge a report.
  [[nodiscard]] bool can_make_copies() const;
  /// Enough replicas are in reach, but too few of them have a disk that takes new input.
  [[nodiscard]] bool is_short_of_disks() const;
  /// That is so, and this disk is sound but down to its reserve.
  [[nodiscard]] bool awaits_room() const {
    const store::Room room = store_.room();
    return !write_error_ && room != store::Room::plenty && room != store::Room::none && is_short_of_disks();
  }
  /// Whether a probe whose oldest unacknowledged report is `offered` must keep that of `slot` for now, since the disks
  /// fill.
  [[nodiscard]] bool is_out_of_turn(Slot slot, Slot offered) const;
  /// While too few disks have room: the last slot that may be in turn before the probes are told again.
  [[nodiscard]] std::optional<Slot> last_slot_to_offer() const;
  /// No more of a backlog comes than its oldest seconds read, until those are final.
  [[nodiscard]] bool holds_backlogs_back() const {
    return store_.room_for_backlog() != store::Room::plenty && !disk_problem();
  }
  /// What is durable here.
  [[nodiscard]] const store::Inventory& inventory() const { return inventory_; }
  /// What is here but fails to read, which may pass.
  [[nodiscard]] const store::Inventory& unread() const { return unread_; }
  /// The slots of which this or any other collector is known to have held a batch.
  [[nodiscard]] RangeSet known_slots(config::ProbeId probe) const;
  /// What is queued for this disk, or being written.
  [[nodiscard]] const store::Inventory& unwritten() const { return unwritten_; }
  /// Just past the newest of those, for any probe.
  [[nodiscard]] Slot known_through() const;
  /// On this disk.
  [[nodiscard]] Slot newest_slot() const { return newest_slot_; }
  /// When that last changed, on the steady clock.
  [[nodiscard]] Nanos newest_slot_at() const { return newest_slot_at_; }
  [[nodiscard]] uint64_t appends() const { return appends_; }
  /// Why new input cannot be saved here, if it cannot.
  [[nodiscard]] std::optional<Error> disk_problem() const;
  /// While this disk is slow: how long it takes to save.
  [[nodiscard]] std::optional<Nanos> disk_slowness() const { return pace_.slowness(loop_.steady_now()); }
  [[nodiscard]] const Counters& counters() const { return counters_; }

  Signal on_input;  ///< This or a peer's inventory has changed.
  Signal on_damage;
  std::function<Slot()> oldest_offered;  ///< By any probe.
  std::function<size_t(Slot)> probes_offering_before;
  /// Whether the batch's second is final. Unset if no shard that is held here can tell.
  std::function<std::optional<bool>(const store::Parcel&)> is_closed;
  /// A batch that is new here adds nothing to any row. It is called before that batch is acknowledged.
  std::function<void(config::ProbeId, Slot)> on_too_late;
  std::function<void(const store::Holding&)> on_holding;  ///< For each change, ahead of on_input.

 private:
  struct Awaited {
    std::optional<batch::Gap> gap;
    config::ProbeId probe = 0;
    Slot slot = 0;
    uint32_t records = 0;
    Nanos since{};
    Done done;
    bool may_be_too_late = false;  // Only other replicas can tell.
    bool met_failure = false;      // Its parts may have been dropped, even if the disks are well again.
  };

  struct Outgoing {
    Delivery delivery;
    size_t bytes = 0;
  };

  [[nodiscard]] Result<> admit(config::ProbeId probe) const;
  void refuse(Error why, Done done);
  /// Returns false if the batch cannot reach two disks now.
  [[nodiscard]] bool deliver(const store::Parcel& parcel);
  /// The parts of one turn of the loop share a message.
  void send_soon(const std::vector<Peer*>& peers, store::Parcel part);
  [[nodiscard]] bool has_room_for(Slot slot) const;
  [[nodiscard]] bool disks_are_failing() const;
  /// Those that are surely durable there.
  [[nodiscard]] ShardSet shards_at(const Peer* peer, config::ProbeId probe, Slot slot) const;
  /// `holds` takes a peer, or null for this collector.
  [[nodiscard]] ShardSet with_quorum(const auto& holds) const;
  void note_changes(const Notice& notice);
  void note_held(std::vector<store::Holding> holdings);
  void retry_unread();
  void note_any_failure();
  void follow_placement();
  void tell_of_closed(Peer& sender, std::span<const store::Parcel> parts);
  void hear_of_closed(const store::BatchId& id);
  /// This disk has dropped some parts, or is about to.
  void announce_failure();
  void acknowledge();
  void flush();
  void note_written(const std::vector<store::Parcel>& parcels, const Result<>& outcome);

  Loop& loop_;
  const Scheduler& scheduler_;
  const Agreement& agreement_;
  Peers& peers_;
  ProbeRuns& probe_runs_;
  store::InputStore& store_;
  store::Inventory inventory_;
  store::Inventory unread_;
  /// By peer, or null for this collector. A batch that is sent again is written again, and only then acknowledged.
  std::map<const Peer*, store::Inventory> unsure_;
  RangeSet oldest_needed_;  // What may have the last room.
  size_t probes_behind_ = 0;
  uint64_t usual_part_bytes_ = 0;
  std::vector<Awaited> awaited_;
  std::map<std::string, ShardSet> placed_;  // By collector, the shards that the awaited reports were sent there for.
  std::optional<Nanos> placed_at_;

  std::vector<std::pair<std::vector<Peer*>, Outgoing>> outgoing_;
  Nanos backlog_until_{};  // Some has been saved lately.

  std::vector<store::Parcel> queue_;
  std::vector<Task> queue_callers_;
  store::Inventory unwritten_;
  size_t queue_bytes_ = 0;
  bool writing_ = false;
  uint64_t appends_ = 0;
  Slot newest_slot_ = earliest_slot;  // On this disk.
  Nanos newest_slot_at_;
  std::optional<Error> write_error_;
  DiskPace pace_;
  Counters counters_;
  Timer gathering_;  // While the other collectors' groups of the same beat arrive.
  Nanos gathered_at_{};
  Paced flush_;
  Paced acknowledge_;
};

}  // namespace sojourn::cluster
