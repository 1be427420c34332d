// The probe's reports on its own disk, until a collector has acknowledged them (docs/formats/spool.md).
//
// A collector waits for every slot, so each must end as a batch or as a gap, whatever happens to the disk. The spool
// does not try to notice each way of losing a report. It keeps the set of slots that are owed, and when one is asked
// for and cannot be found, it gives a gap.
#pragma once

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
  bool holds_unplaced = false;
  bool holds_unsaved = false;
  uint64_t slots_lost = 0;  ///< Given as gaps by this run.
  std::string problem;      ///< Why the last write failed, if it did.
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
  [[nodiscard]] SpoolUsage usage() const;

  /// Saves `sealed` and the acknowledgements in one synced write, and returns the reports that may now be sent. They
  /// are in order and tile the axis: holes become gaps, and what overlaps earlier reports is cut. Unplaced reports, and
  /// all behind them, wait on disk until there is a `place` that takes them; each call then places some. If the write
  /// fails, the reports wait in memory and a later call returns them.
  std::vector<batch::Report> append(std::vector<Sealed> sealed, const RangeSet& acknowledged, const Placer& place);
  /// Forgets the reports from `slot` on, which a wrong clock put in the future, so that those slots can be reported
  /// afresh by a new incarnation. The next append() saves that. No report may be unplaced.
  /// Returns where the gap begins that then leads up to `slot`.
  Slot take_back(Slot slot, uint64_t incarnation);
  /// Stops waiting for the disk, and returns gaps for the reports in memory. A gap claims nothing, so it may be sent
  /// unsaved.
  [[nodiscard]] std::vector<batch::Report> give_up_unsaved();

  /// Reports that tile the start of `slots`, which must have been returned and still be owed. Stops once it has about
  /// `enough_bytes`.
  [[nodiscard]] Result<std::vector<batch::Report>> read(SlotRange slots, size_t enough_bytes);

 private:
  using Index = std::map<SlotRange, Extent>;

  Spool(Disk& disk, SpoolSettings settings, Segments placed, Segments unplaced);
  [[nodiscard]] Result<> recover();
  [[nodiscard]] Result<> make_way_for_file();

  void admit(batch::Report report);
  /// True if the reports of the oldest unplaced segment have been admitted.
  bool place_oldest(const Placer& place);
  /// Returns the reports that it has saved.
  std::vector<batch::Report> commit();
  void save_unplaced();
  void note_outcome(const Result<uint64_t>& written);
  [[nodiscard]] batch::Report give_up_oldest();
  /// Spares the `kept` newest segments. True if it freed any room.
  bool remove_acknowledged(size_t kept);
  void drop_oldest_if_short_of_room();

  [[nodiscard]] SlotRange slots_of_segment(size_t position) const;
  [[nodiscard]] Result<> read_segment(size_t position, SlotRange slots, const std::function<bool(batch::Report)>& take);
  [[nodiscard]] Result<const Index*> index_of(const Segment& segment, const File& file);
  [[nodiscard]] batch::Gap lose(SlotRange slots);

  Disk& disk_;
  SpoolSettings settings_;
  Segments placed_;  // Segment i holds nothing of use from segment i + 1's first slot on.
  Segments unplaced_;
  Ledger ledger_;
  std::map<uint64_t, Index> indexes_;  // By segment number: the tail's, and that of the one last read.
  std::deque<batch::Report> unsaved_;  // Admitted, and not yet returned.
  std::deque<Sealed> unsaved_unplaced_;
  Slot saved_until_ = earliest_slot;
  Slot newest_unplaced_ = earliest_slot;
  bool sealer_has_placed_ = false;
  size_t failed_reads_ = 0;  // In a row.
  uint64_t slots_lost_ = 0;
  std::string problem_;
  Reserve reserve_;
};

}  // namespace sojourn::probe
