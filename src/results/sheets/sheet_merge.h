// Reads the sheets of one direction together, flow by flow. Roll-ups on disk and answers to readers both come from
// this.
#pragma once

#include "results/sheets/classes.h"
#include "results/sheets/sheet_reader.h"

namespace sojourn::results {

/// A sheet that is read only when the merge reaches it, and let go at its end.
struct LazySheet {
  Second time = 0;
  FlowKey first;  ///< At or before its first flow.
  std::function<Result<SharedBytes>()> load;
  bool losses_pending = false;  ///< Its lost packets count as pending.
  Second length = 1;            ///< The time that its rows cover.
  /// In order. If there are any, just these are taken from it, whichever flows the merge's rules ask for.
  std::span<const FlowKey> chosen_flows;
};

struct MergeRules {
  RowKind kind = RowKind::path;
  /// Adds up the rows of each flow, segment and `from`. Otherwise the sheets are of one second, and rows pass through.
  bool roll_up = false;
  bool by_carrier = false;  ///< A roll-up keeps apart the seconds in which `from` had different carriers.
  bool traces = false;      ///< A roll-up of paths has its trace.
  bool pools = false;       ///< A roll-up adds up all flows, under a flow of zeros.
  bool classes = false;     ///< A roll-up of paths has its classes.
  /// Whether to leave out a row of that sheet. Empty to take all.
  std::function<bool(const Figures&, const LazySheet&)> skips;
  /// Off, seconds of every rate count alike, which is wrong. It is for checking rows that 0.3.0 exported.
  bool weighs = true;
  /// For a roll-up that 0.3.0 made and says has `one_in`: the finest rate that it may have had. Empty to believe it.
  std::function<uint32_t(const FlowKey&, const LazySheet&, uint32_t one_in)> finest_rate;
  FlowKey first_flow;                              ///< Flows before it are passed over.
  std::optional<FlowKey> end_flow;                 ///< The merge ends before it.
  std::optional<Address> last_source;              ///< A sheet is read no further than this address.
  std::span<const FlowKey> only_flows;             ///< In order. Empty to take all.
  std::function<bool(const FlowKey&)> wants_flow;  ///< Empty to take all.
  /// If given, a flow may be passed over in a sheet where this rejects the peaks of its rows.
  std::function<bool(const Outline&)> wants_peaks;
  LabelFilter wants_label;            ///< Empty to take all.
  size_t most_open_bytes = SIZE_MAX;  ///< The merge fails if it needs more at once.
  /// In a roll-up: the rows whose delays and timelines are not needed. A sum that takes any of them is good only for
  /// its label, rate, counts, extras, estimates and numbers of seconds, and for those only if it takes no others.
  LabelFilter only_counts;
};

/// One thread at a time may use it. It keeps its memory from one merge to the next.
class SheetMerger {
 public:
  /// Is given all of a flow's rows, in order of segment, `from` and carrier. Returns whether to go on.
  using Visitor = std::function<bool(const FlowKey&, std::span<const Figures* const>)>;

  explicit SheetMerger(Labels& labels) : labels_(labels) {}

  /// Visits in order of flow.
  [[nodiscard]] Result<> merge(std::span<const LazySheet> sheets, const MergeRules& rules, const Visitor& visit);

  /// Is given a reader that stands at a flow, and may read its rows. Returns whether to go on.
  using PartVisitor = std::function<bool(SheetReader&, const LazySheet&)>;
  /// Visits each sheet's part of each flow, in order of flow, and adds nothing up.
  [[nodiscard]] Result<> visit_parts(std::span<const LazySheet> sheets, const MergeRules& rules,
                                     const PartVisitor& visit);

 private:
  class Inputs;

  void take_plain_second(const SheetReader& reader, const MergeRules& rules);
  /// False if a row's classes are damaged.
  bool take_rows(SheetReader& reader, const LazySheet& sheet, const MergeRules& rules);
  Figures& total_for(LabelId label, const MergeRules& rules);
  Figures& spare_row();
  bool visit_rows(const FlowKey& flow, const MergeRules& rules, const Visitor& visit);

  Labels& labels_;
  PlainFlow plain_;
  Figures read_;
  std::deque<Figures> kept_;
  std::vector<Figures*> rows_;       ///< The first `used_` belong to the current flow.
  std::vector<uint64_t> entrances_;  ///< Beside those, in a roll-up.
  size_t used_ = 0;
  std::map<Figures*, ClassSums> class_sums_;  ///< Of some of those.
};

}  // namespace sojourn::results
