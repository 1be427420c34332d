// The probe's reports on its own disk, until a collector has acknowledged them (docs/formats/spool.md).
//
// A collector waits for every slot, so each must end as a batch or as a gap, whatever happens to the disk. The spool
// does not try to notice each way of losing a report. It keeps the set of slots that are owed, and when one is asked
// for and cannot be found, it gives a gap.
#pragma once

#include "probe/spool/patience.h"
#include "probe/spool/records.h"
#include "probe/spool/reserve.h"
#include "probe/spool/segments.h"

namespace sojourn::probe {

inline constexpr Nanos least_spool_time = 6h;
inline constexpr uint64_t usual_spool_cap_bytes = uint64_t{32} << 30;

struct SpoolSettings {
  config::ProbeId probe = 0;
  /// Beyond this, or with the disk nearly full, reports older than least_spool_time are dropped. Unset: none ever is.
  std::optional<uint64_t> cap_bytes = usual_spool_cap_bytes;
  /// While the disk refuses writes, this much waits in memory, unsent. Older batches become gaps.
  size_t unsaved_bytes = 64 << 20;
  /// The first stamp of the capture file, if one is read. It tells a run that carries on from one with another file.
  std::optional<Nanos> file_begins;
};

struct SpoolUsage {
  uint64_t bytes = 0;
  size_t unsaved_bytes = 0;
  Slot reported_until = earliest_slot;
  Slot saved_until = earliest_slot;  ///< Later reports are held back until the disk takes them.
  bool holds_unplaced = false;
  bool holds_unsaved = false;
  bool end_is_unread = false;  ///< It may hold batches that are not yet known to be owed. Each append() looks again.
  uint64_t slots_lost = 0;     ///< Given as gaps by this run.
  uint64_t batches_saved = 0;
  std::string problem;  ///< Why the last write failed, if it did.
  batch::Pin pin;
};

/// Moves a report onto the axis, as Sealer::place() does.
using Placer = std::function<std::optional<batch::Report>(const batch::Report&)>;

/// Calls block. One thread at a time may use it.
class Spool {
 public:
  /// Starts a new incarnation, which is greater than the last and no less than `least_incarnation`.
  [[nodiscard]] static Result<std::unique_ptr<Spool>> open(Disk& disk, SpoolSettings settings,
                                                           uint64_t least_incarnation);

  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  [[nodiscard]] const batch::Milestone& milestone() const { return milestone_; }
  /// Every write saves it from now on, so that the next run can still show a cluster that it was put back in time.
  void note_milestone(const batch::Milestone& milestone) { milestone_ = milestone; }
  /// The next write pins the folder to `reign`, and moves the sent mark past its reports before `until`. The mark
  /// moves even if that write fails, since a full disk gets room only by sending.
  void prepare_to_send(batch::ReignId reign, Slot until) { wanted_pin_ = {reign, until}; }
  [[nodiscard]] SpoolUsage usage() const;
  /// Only the passing of this time makes it give up on a file that fails to read.
  void note_time(Nanos steady) { patience_.note_time(steady); }
  /// Slots that have become owed with no report from append(): those of an earlier run whose ledger could not be read.
  [[nodiscard]] SlotRange take_inherited() { return std::exchange(inherited_, {}); }

  /// Saves `sealed` and the acknowledgements in one synced write, and returns the reports that may now be sent. They
  /// are in order and tile the axis: holes become gaps, and what overlaps earlier reports is cut. Unplaced reports, and
  /// all behind them, wait on disk until there is a `place` that takes them; each call then places some. If the write
  /// fails, the oldest reports that fit are saved. The rest wait in memory, and a later call returns them.
  std::vector<batch::Report> append(std::vector<Sealed> sealed, const RangeSet& acknowledged, const Placer& place);
  /// Forgets the reports from `slot` on, which a wrong clock put in the future, so that those slots can be reported
  /// afresh by a new incarnation. The next append() saves that. No report may be unplaced.
  /// Returns where the gap begins that then leads up to `slot`.
  Slot take_back(Slot slot, uint64_t incarnation);
  /// Stops waiting for the disk, and returns the reports in memory, to be sent unsaved. read() gives the batches again
  /// while memory has room. Those that a later run could place a second time become gaps, which claim nothing.
  [[nodiscard]] std::vector<batch::Report> give_up_unsaved();

  /// Reports that tile the start of `slots`, which must have been returned and still be owed. Stops once it has about
  /// `enough_bytes`. A failure concerns only the file that holds the first slot. The gap before a probe's first
  /// batch always comes from its start, since collectors would take its end alone for an outage.
  [[nodiscard]] Result<std::vector<batch::Report>> read(SlotRange slots, size_t enough_bytes);
  /// Where the file that holds `slot` ends.
  [[nodiscard]] Slot end_of_file_at(Slot slot) const;

 private:
  using Index = std::map<SlotRange, Extent>;

  Spool(Disk& disk, SpoolSettings settings, Segments placed, Segments unplaced);
  [[nodiscard]] Result<> recover();
  [[nodiscard]] Result<> make_way_for_file();

  void look_for_end();
  void inherit_until(Slot end);
  void admit(batch::Report report);
  /// True if the reports of the oldest unplaced segment that still waits have been admitted.
  bool place_oldest(const Placer& place);
  /// How many unplaced segments, from the oldest, have been admitted. They stay until that is saved.
  [[nodiscard]] size_t admitted_segments() const;
  /// True if it freed any room.
  bool remove_admitted_segments();
  [[nodiscard]] batch::Pin next_pin() const;
  /// Returns the reports that it has saved.
  std::vector<batch::Report> commit();
  /// One write, whose ledger ends with the last of these reports. It moves them to `saved`.
  [[nodiscard]] Result<> save_oldest(size_t count, std::vector<batch::Report>& saved);
  void save_unplaced();
  [[nodiscard]] Result<> save_oldest_unplaced(size_t count);
  void note_outcome(const Result<>& written);
  [[nodiscard]] batch::Report give_up_oldest();
  void forget_unspooled();
  [[nodiscard]] Result<std::vector<batch::Report>> read_from_disk(SlotRange slots, size_t enough_bytes);
  /// Spares the `kept` newest segments. True if it freed any room.
  bool remove_acknowledged(size_t kept);
  void drop_oldest_if_short_of_room();

  [[nodiscard]] SlotRange slots_of_segment(size_t position) const;
  [[nodiscard]] Result<> read_segment(size_t position, SlotRange slots, const std::function<bool(batch::Report)>& take);
  /// Runs `read` on the segment's file, unless that is gone. It fails for as long as a failure may pass. After that,
  /// `read` gets what can be salvaged.
  [[nodiscard]] Result<> read_patiently(const Segments& series, const Segment& segment,
                                        const std::function<Result<>(const File&)>& read);
  [[nodiscard]] bool works_but_for(const std::string& name) const;
  [[nodiscard]] Result<const Index*> index_of(const Segment& segment, const File& file);
  [[nodiscard]] batch::Gap lose(SlotRange slots);

  Disk& disk_;
  SpoolSettings settings_;
  Segments placed_;  // Segment i holds nothing of use from segment i + 1's first slot on.
  Segments unplaced_;
  Ledger ledger_;
  batch::Milestone milestone_;
  batch::Pin wanted_pin_;
  std::map<uint64_t, Index> indexes_;        // By segment number: the tail's, and that of the one last read.
  std::deque<batch::Report> unsaved_;        // Admitted, and not yet returned.
  std::map<Slot, batch::Report> unspooled_;  // Batches that were returned unsaved, and are still owed.
  Slot placed_until_ = earliest_slot;        // Earlier reports may have a copy on the disk that has no place yet.
  uint64_t batches_saved_ = 0;
  std::deque<Sealed> unsaved_unplaced_;
  Slot saved_until_ = earliest_slot;
  bool end_is_unread_ = false;  // The newest file could not be read, so it may hold any slot before this run's first.
  std::optional<batch::Report> held_ending_;  // This run's, while that is so.
  SlotRange inherited_;
  ReadPatience patience_;
  uint64_t slots_lost_ = 0;
  std::string problem_;
  Reserve reserve_;
};

}  // namespace sojourn::probe
