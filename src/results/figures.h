// The numbers behind one row, in the form that is stored and merged. Every row, live or stored, is made from these,
// which is why `analyze` and each replica print the same bytes.
#pragma once

#include "results/labels.h"
#include "results/sheet.h"
#include "results/sketch.h"
#include "results/trace.h"

namespace sojourn::results {

/// What many rows of one second share. A merged row takes the worst of each.
struct Terms {
  LabelId label = 0;
  uint32_t one_in = 0;
  uint32_t loss_wait_ms = 0;
  batch::Basis basis = batch::Basis::anchor;
  bool unbounded = false;  ///< It has timed packets, and none of them has a finite bound.
  uint64_t delay_error_ns = 0;
  uint64_t variation_error_ns = 0;
  bool is_old = false;                                 ///< All its seconds turned final under 0.6.0 or earlier.
  ClockSuspects suspects = ClockSuspects::unrecorded;  ///< Of a single second. A roll-up has them in its trace.

  bool operator==(const Terms&) const = default;
};

/// What a roll-up needs once its seconds differ in rate. Its sketches then count all packets, and not samples.
struct Mixture {
  Estimates packets;
  uint64_t timed_samples = 0;
  uint64_t bounded_samples = 0;
};

/// What a path's single second shows beyond its samples, as in match::Entry.
struct Unsampled {
  bool passed = false;
  bool untold = false;
  bool deserted = false;
  bool relieves = false;
  bool rowless = false;
  std::vector<match::WatchTally> watches;

  void clear() {
    passed = untold = deserted = relieves = rowless = false;
    watches.clear();
  }
  bool operator==(const Unsampled&) const = default;
};

struct Figures {
  Terms terms;
  uint64_t delivered = 0;
  uint64_t lost = 0;
  uint64_t unknown = 0;
  uint64_t pending = 0;
  uint64_t duplicates = 0;
  Extras extras;
  uint64_t vanished = 0;  ///< As in match::Entry. A roll-up leaves out those that a tunnel may have hidden.
  Unsampled unsampled;
  std::optional<batch::Traffic> traffic;  ///< Of a path. A roll-up has none if any of its samples' seconds had none.
  Bytes classes;                          ///< Of a path: its samples by DSCP (sheets/classes.h).
  /// Of a path: its sums' availability and range of variation allow for the packets that were not sampled. Those that
  /// were wholly final under an older release do not, since they must not change.
  bool allows_for_sampling = false;
  Sketch delay;

  // A single second's percentiles are exact. These hold them where its sketch is not.
  int64_t p50 = 0;
  int64_t p99 = 0;

  // Of a roll-up only. Its `delay` leaves out packets with no finite bound, and its `variation` has them all.
  bool rolled_up = false;
  Sketch variation;
  int64_t variation_blur = 0;  ///< How far the values put into `variation` can be off.
  int64_t variation_max = 0;
  WorstSecond worst_second;     ///< Meaningful if `lost` is not 0.
  uint32_t active_seconds = 0;  ///< This and the next two are kept for paths only.
  uint32_t blind_seconds = 0;
  Timeline timeline;
  Trace trace;            ///< Only where the merge asks for it.
  ByteView stored_trace;  ///< Of a row just read: it lies in the sheet, since most readers have no use for it.
  std::optional<Mixture> mixture;
  Estimates overweight;  ///< See estimates.h. It is never stored.
  bool pooled = false;   ///< It sums many flows, and states ranges as a path does.

  [[nodiscard]] uint64_t sent() const { return delivered + lost + unknown + pending; }
  /// It tells only of seconds with no sample, so it makes no row.
  [[nodiscard]] bool is_rowless() const {
    return rolled_up ? active_seconds == 0 && !timeline.empty() : unsampled.rowless;
  }
  [[nodiscard]] int64_t highest_variation() const { return rolled_up ? variation_max : delay.max() - delay.min(); }

  [[nodiscard]] Estimates estimates() const;
  [[nodiscard]] uint64_t timed_samples() const {
    return mixture ? mixture->timed_samples : (rolled_up ? variation : delay).count();
  }

  /// Becomes an empty roll-up, keeping its memory.
  void start_roll_up(LabelId label);
  /// `part` has the same entrance, and starts at `time`. The order of parts makes no difference.
  void add(const Figures& part, Second time, Labels& labels);
  /// What a path keeps beyond that. It is all that a rowless part adds.
  void add_time(const Figures& part, Second time, const Labels& labels);
  void add_trace(const Figures& part, Second time, const Labels& labels);
  /// For a part that 0.3.0 rolled up, whose rate may have been as fine as `finest` at times.
  void doubt_weights(const Figures& part, uint32_t finest);
  /// The same as add() for a flow's second in which every packet was delivered and timed, and had `copies` duplicates.
  void add_plain(const Terms& more, std::span<const int64_t> delays, uint32_t copies, Labels& labels);
  /// Call after the last add().
  void settle(RowKind kind);
};

/// A row's maximum as a peak. No bounded delay, or no timed packet, gives no_peak.
[[nodiscard]] int32_t delay_peak(const Figures& figures);
[[nodiscard]] int32_t variation_peak(const Figures& figures);

/// Turns one verdict's tallies into figures.
class Summariser {
 public:
  /// It leaves out what `level` cannot store.
  explicit Summariser(Labels& labels, Level level = levels_of_this_release().newest) : labels_(labels), level_(level) {}

  /// The terms of each of the entry's circumstances, for summarise().
  [[nodiscard]] std::vector<Terms> terms_of(const match::Verdict& verdict, Segment segment, const match::Entry& entry);
  /// Valid until the next call. `path` is the entry, if the counts are its path's.
  [[nodiscard]] Figures& summarise(const match::Counts& counts, std::span<const int32_t> delays, const Terms& terms,
                                   RowKind kind, const match::Entry* path = nullptr);

 private:
  Labels& labels_;
  Level level_;
  Figures figures_;
  std::vector<int32_t> scratch_;
};

/// Sets the segment, `from`, `to`, the carriers and unknown_because.
void fill_names(Row& row, LabelId label, const Labels& labels);
/// Sets the counts, the figures and the settings. The row's time and seconds must be set already.
void fill_numbers(Row& row, const Figures& figures);
/// The same for a report's sum, which lacks the seconds in `left_out`, and allows for sampling whoever stored it.
/// `there` has the states of those seconds. It also gives the times of outages and of watches.
void fill_report_numbers(Row& row, const Figures& figures, const RangeSet& left_out, const Timeline& there = {});
/// Sets all of `row` but its time, seconds, state, sites, flow and waiting_for.
void fill_row(Row& row, const Figures& figures, const Labels& labels);

}  // namespace sojourn::results
