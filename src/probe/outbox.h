// Which report goes next: the spool as the loop sees it, with the newest reports and a little backlog in memory.
#pragma once

#include "base/loop.h"
#include "batch/link/messages.h"
#include "probe/spool/spool.h"

namespace sojourn::probe {

/// Use only on the loop's thread. It works the spool on the disk pool, one job at a time.
class Outbox {
 public:
  struct Hooks {
    std::function<std::vector<Sealed>()> collect;  ///< Hands over what has been sealed since the last call.
    Placer place;                                  ///< Called on the disk pool.
    Task on_change;                                ///< There may be something new to take.
  };

  /// Without `live_first`, as for a file, all reports go in order, as backlog.
  Outbox(Loop& loop, std::unique_ptr<Spool> spool, bool live_first, Hooks hooks);

  /// There is something to collect.
  void wake();
  /// The furthest that this folder has been given.
  [[nodiscard]] const batch::Milestone& milestone() const { return milestone_; }
  void note_milestone(const batch::Milestone& given);
  [[nodiscard]] batch::Pin pin() const { return {reign_, usage_.pin.sent_until}; }
  void pin_to(batch::ReignId reign);
  /// No collector is in use, so the sent mark stands still until the next take().
  void stop_sending() { sending_until_ = earliest_slot; }
  /// Sends a gap that is not spooled, and leaves its slots free for reports. It replaces any that is still unsent.
  void announce(std::optional<batch::Gap> gap) { announcement_ = gap; }
  /// A collector has been heard, so unplaced reports can be placed.
  void allow_placing();

  /// The next report of the channel that is due by `horizon`. It is then out, until one of the three calls below.
  [[nodiscard]] std::optional<batch::Report> take(batch::Channel channel, Slot horizon);
  void acknowledge(SlotRange slots);
  void put_back(SlotRange slots);
  /// Puts it back after a while, so that a report that is always refused holds up no other.
  void defer(SlotRange slots);
  /// Until a live report is taken. Collectors that are nearly full take only old input.
  void put_oldest_first() { oldest_first_ = true; }
  /// Defers it, and puts the oldest first.
  void note_refusal(SlotRange slots);

  /// As Spool::take_back(). Whatever is collected from now on must begin at `slot` or later.
  void take_back(Slot slot, uint64_t incarnation);
  [[nodiscard]] bool may_take_back() const { return !take_back_from_ && !usage_.holds_unplaced; }

  /// Saves the acknowledgements now rather than with the next batch.
  void flush();
  /// Until the disk takes a write again, sends the reports that it refuses from memory.
  void stop_waiting_for_disk() { giving_up_ = true; }

  [[nodiscard]] const RangeSet& owed() const { return owed_; }
  [[nodiscard]] const RangeSet& owed_gaps() const { return owed_gaps_; }
  /// Whether the seconds just before the end of an outage are still unacknowledged.
  [[nodiscard]] bool owes_lead_in() const { return owed_.overlaps(lead_in()); }
  [[nodiscard]] const SpoolUsage& usage() const { return usage_; }
  [[nodiscard]] uint64_t unacknowledged_batches() const;
  [[nodiscard]] int64_t unsent_live_reports() const;
  [[nodiscard]] std::optional<Slot> oldest_unacknowledged() const;
  /// The slots that are yet to be acknowledged, as batches or as gaps, but for gaps that reach an end of the axis.
  /// `recover` takes all others for lost if no collector has them. Until this run `has_sealed`, or while reports have
  /// no place or wait for the disk, they run on to `now`: in a new folder, from `folder_began`.
  [[nodiscard]] RangeSet unaccounted(Slot now, bool has_sealed, Slot folder_began) const;
  [[nodiscard]] bool has_unsaved_acknowledgements() const { return !unsaved_acknowledgements_.empty(); }
  /// No write is running or asked for.
  [[nodiscard]] bool idle() const { return !writing_ && !woken_ && !flush_due_; }
  [[nodiscard]] bool all_acknowledged() const {
    return idle() && owed_.empty() && !usage_.holds_unplaced && !usage_.holds_unsaved && !usage_.end_is_unread;
  }
  /// How long the disk has refused every write.
  [[nodiscard]] Nanos failing_for() const { return failing_since_ ? loop_.steady_now() - *failing_since_ : 0ns; }
  /// How long the disk has been at its present job.
  [[nodiscard]] Nanos busy_for() const { return working_since_ ? loop_.steady_now() - *working_since_ : 0ns; }

 private:
  struct Outcome {
    std::vector<batch::Report> fresh;
    std::vector<batch::Report> backlog;
    SlotRange unread;
    SlotRange inherited;
    SpoolUsage usage;
    std::optional<Slot> taken_back_from;
  };

  /// Whether `slots` are those of the announcement that is out, which is then over.
  bool ends_announcement(SlotRange slots);
  /// Whether the sent mark on the disk covers the report. If not, asks for the write that moves it.
  [[nodiscard]] bool mark_as_sent(SlotRange slots);
  [[nodiscard]] bool is_unsent(const batch::Report& report) const;
  void forget_from(Slot slot);
  void add_live(batch::Report report);
  void plan_lead_in();
  [[nodiscard]] SlotRange lead_in() const { return oldest_first_ ? SlotRange{} : lead_in_; }
  [[nodiscard]] std::optional<SlotRange> newest_of_lead_in() const;  // Of those read.
  void work();
  void finish_work(Outcome outcome, SlotRange wanted);
  [[nodiscard]] SlotRange backlog_to_read() const;

  Loop& loop_;
  std::unique_ptr<Spool> spool_;
  batch::Milestone milestone_;
  bool live_first_;
  Hooks hooks_;
  SpoolUsage usage_;
  batch::ReignId reign_ = usage_.pin.reign;
  Slot sending_until_ = earliest_slot;

  RangeSet owed_;
  RangeSet owed_gaps_;
  RangeSet out_;  // Taken, or deferred.
  RangeSet deferred_;
  RangeSet unsaved_acknowledgements_;
  std::deque<batch::Report> newest_;  // The live ones. All before them is backlog.
  SlotRange lead_in_;                 // The end of the backlog, which goes first, and backwards.
  std::map<SlotRange, batch::Report> read_ahead_;

  std::optional<batch::Gap> announcement_;
  std::optional<SlotRange> announced_;  // Out.
  std::optional<Nanos> failing_since_;
  std::optional<std::pair<Slot, uint64_t>> take_back_from_;  // Until the spool has done it.
  bool giving_up_ = false;
  bool in_outage_ = false;
  bool oldest_first_ = false;
  bool has_sent_live_ = false;
  std::optional<Nanos> working_since_;
  bool writing_ = false;
  bool woken_ = false;
  bool flush_due_ = false;
  bool may_place_ = false;
  Timer flush_timer_;
  Timer deferral_timer_;
};

}  // namespace sojourn::probe
