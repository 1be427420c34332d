// This collector's copy of the registry. Everything in it was once true there, whether it came from a read, a swap, a
// peer or the disk, and it only moves forwards. So a read that gives something older proves a rollback.
#pragma once

#include "base/registry.h"
#include "cluster/charter/milestone.h"
#include "cluster/charter/network_timeline.h"
#include "cluster/charter/permit.h"
#include "cluster/charter/quorum.h"
#include "cluster/charter/unfinished.h"
#include "cluster/events.h"

namespace sojourn::cluster {

/// For each shard, the seconds in which anything is final at its head. The registry keeps these beside the heads, so
/// that a second cannot turn final twice even if every copy of its block is lost. They may hold more.
using Spans = std::map<Shard, RangeSet>;

class Agreement {
 public:
  using Done = std::function<void(Result<>)>;

  /// `draft` stands in until a charter is learned, and is the one that found() proposes.
  Agreement(Loop& loop, Registry& registry, std::string self, Levels levels, Charter draft,
            NetworkTimelinePtr timeline);

  [[nodiscard]] const std::string& self() const { return self_; }
  [[nodiscard]] bool founded() const { return charter_.cluster != 0; }
  [[nodiscard]] const Charter& charter() const { return charter_; }
  /// Those of this collector's release. A charter at any other is refused.
  [[nodiscard]] Levels levels() const { return levels_; }
  /// Nothing of a later level may be sent or written.
  [[nodiscard]] Level level() const { return founded() ? charter_.level : levels_.oldest; }
  [[nodiscard]] const SharedBytes& encoded_charter() const { return encoded_charter_; }
  [[nodiscard]] const NetworkTimelinePtr& timeline() const { return timeline_; }
  [[nodiscard]] const ShardRecords& records() const { return records_; }
  [[nodiscard]] ShardSet shards_of(const std::string& collector) const;
  [[nodiscard]] ShardSet held() const { return held_; }
  [[nodiscard]] const Quorum& quorum() const { return quorum_; }
  /// When this collector last learned of a new placement.
  [[nodiscard]] Nanos placed_at() const { return placed_at_; }
  /// Grows whenever the charter or a record changes.
  [[nodiscard]] uint64_t changes() const { return changes_; }

  /// The version of the charter that is on this collector's disk.
  [[nodiscard]] uint64_t saved_charter() const { return saved_charter_; }
  void note_saved_charter(uint64_t version) { saved_charter_ = version; }
  [[nodiscard]] bool saves_charter() const { return saves_charter_; }
  void note_saving(bool works) { saves_charter_ = works; }

  /// The disk was restored from a backup, and this collector has not been up to date since.
  [[nodiscard]] bool from_backup() const { return restored_ && !synced_; }
  void note_restored() { restored_ = true; }

  /// The last call to the registry was answered.
  [[nodiscard]] bool reaches_etcd() const { return reaches_etcd_; }
  [[nodiscard]] bool rolled_back() const { return rolled_back_; }
  [[nodiscard]] bool can_commit() const { return reaches_etcd_ && !rolled_back_ && synced_; }
  /// This process has been up to date at some time.
  [[nodiscard]] bool synced() const { return synced_; }
  /// The registry seems current, but nobody has been heard yet who would know better.
  [[nodiscard]] bool awaits_confirmers() const { return awaits_confirmers_; }
  /// The registry has no cluster, and this collector knows of none.
  [[nodiscard]] bool vacant() const { return vacant_; }
  /// What the registry held for this collector's disk when first read.
  [[nodiscard]] std::optional<uint64_t> recorded_generation() const { return recorded_generation_; }
  /// What the registry held until this process took it for current.
  struct Found {
    uint64_t blocks = 0;
    Nanos trusted_at{};  ///< When another last did, as Unix time.
  };
  [[nodiscard]] const Found& as_found() const { return as_found_; }

  [[nodiscard]] Result<> learn_charter(const SharedBytes& encoded);
  void learn(const std::map<Shard, ShardRecord>& records);
  /// A registry that has fewer blocks than the milestone of one of this reign's probes was rolled back.
  void learn(const batch::ProbeStatus& status);
  /// So was one whose probes have gone over to a reign that it does not know.
  void note_succeeded();
  /// The most blocks that a probe has vouched for, if this copy had fewer at the time.
  [[nodiscard]] uint64_t witnessed_blocks() const { return witnessed_blocks_; }
  /// Nothing until this process has been up to date, or a probe on a new folder would pass for a confirmer.
  [[nodiscard]] std::optional<batch::Milestone> milestone() const;
  /// Succeeds once this copy has every change that was made before the call. Concurrent calls share one read.
  void refresh(Done done);

  void found(Level level);
  /// Changes records from their value in `base`, if the charter is still at that version. Gives those that changed.
  struct Change {
    Shard shard = 0;
    ShardRecord base;
    ShardRecord next;
    std::optional<RangeSet> span;        ///< Of the next head, if that is a new one.
    std::vector<Unfinished> unfinished;  ///< In that span.
  };
  void swap(std::vector<Change> changes, uint64_t charter_version, std::function<void(Result<ShardSet>)> done);
  /// What an edit rests on, and so must not change before it lands.
  enum class Premise : uint8_t { charter, charter_and_heads };
  /// `edit` says whether it changed anything. It may be called again if another change comes first.
  void amend(std::function<Result<bool>(Charter&)> edit, Done done, Premise premise = Premise::charter, int tries = 5);
  /// Succeeds once no swap that was begun before the call can land, and this copy has those that did.
  void fence(Done done);
  /// Writes all of these, and no other spans, over a registry that was rolled back or lost.
  void restore(const Charter& charter, const ShardRecords& records, const Spans& spans, Done done);
  void read_spans(std::function<void(Result<Spans>)> done);
  /// For the shards whose heads in `records` came with any.
  using UnfinishedByShard = std::map<Shard, std::vector<Unfinished>>;
  void read_unfinished(const ShardRecords& records, std::function<void(Result<UnfinishedByShard>)> done);
  /// For each shard, the newest head that a swap of this collector has made.
  using Wins = std::map<Shard, Head>;
  void read_wins(std::function<void(Result<Wins>)> done);
  void record_generation(uint64_t generation);

  /// Until this holds, a process that has started is not up to date. See recovery/confirmers.h.
  std::function<bool()> has_confirmers = [] { return true; };
  Signal on_charter;
  Signal on_placement;
  Signal on_head;
  Signal on_reach;  ///< can_commit() may have changed.

 private:
  /// What was known before a read began, and so must be in what it gives.
  struct Known {
    ShardRecords records;
    uint64_t version = 0;
    uint64_t blocks = 0;
    bool is_witnessed = false;
  };

  void read();
  void digest(const Registry::Entries& entries, const Known& known, Done done);
  [[nodiscard]] Result<> take_charter(const SharedBytes& encoded, bool even_if_no_newer);
  void read_charter(Done done);
  void write_everything(const Charter& charter, const ShardRecords& records, const Spans& spans, Done done);
  void write_charter(const Charter& charter, Swap swap, std::function<void(Result<bool>)> done);
  /// Makes `last` once every part is written. Each is written only while what `last` expects holds.
  void write_parts(Registry::Entries parts, Swap last, std::function<void(Result<bool>)> done);
  void note_reach(bool reached);

  Loop& loop_;
  Registry& registry_;
  Permit permit_{loop_, registry_};
  std::string self_;
  Levels levels_;
  Charter charter_;
  SharedBytes encoded_charter_;
  NetworkTimelinePtr timeline_;
  ShardRecords records_;
  Spans spans_written_;  // Under this charter. A span only grows, so one that is the same now has been so since.
  ShardSet held_ = 0;
  Quorum quorum_;
  Nanos placed_at_{};
  Found as_found_;
  uint64_t changes_ = 0;
  uint64_t saved_charter_ = 0;
  uint64_t witnessed_blocks_ = 0;

  bool saves_charter_ = true;
  bool reaches_etcd_ = false;
  bool rolled_back_ = false;
  bool synced_ = false;
  bool awaits_confirmers_ = false;
  bool has_written_all_ = false;  // It has founded the cluster or restored etcd, and so needs no confirmer.
  bool vacant_ = false;
  bool restored_ = false;
  bool reading_ = false;
  bool recording_ = false;
  std::optional<std::string> stamp_read_;
  std::optional<uint64_t> recorded_generation_;
  std::vector<Done> waiting_;
  Timer poll_;
};

}  // namespace sojourn::cluster
