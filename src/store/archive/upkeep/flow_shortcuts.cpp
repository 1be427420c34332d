// The hours and days of flows.
//
// Most flows last a minute or two, so their hour would be nearly as large as their minutes. Only lasting flows are
// summed. A brief one is mentioned, with the minutes in which a reader finds it. For rankings there are every flow's
// losses, and the highest delay and variation among the brief ones.
#include "store/archive/mentions.h"
#include "store/archive/upkeep/shortcut_job.h"

namespace sojourn::store {
namespace {

using results::Figures;
using results::LazySheet;
using results::MergeRules;
using results::SheetReader;
using Rows = std::span<const Figures* const>;

/// A flow with rows in this many of an hour's minutes is summed.
constexpr size_t lasting_minutes = 8;
/// So are all those of a direction that has no more flows than this in the hour.
constexpr size_t few_flows = 32;
/// A busy direction is taken in rounds that read about this much.
constexpr uint64_t round_cost = uint64_t{2} << 20;

/// Keeps flows that lost about equally many packets in the same sheets, so that a ranking can leave most unread.
class RankedLosses {
 public:
  RankedLosses(results::Labels& labels, std::vector<results::Sheet>& out) : labels_(labels), out_(out) {}

  void begin(const results::SheetName& name) { name_ = name; }

  void add(results::LabelId label, uint64_t lost) {
    results::Label entrance{.segment = labels_[label].segment, .from = labels_[label].from};
    lost_[labels_.intern(entrance)] += lost;
  }

  void end_flow(const FlowKey& flow) {
    if (lost_.empty()) return;
    uint64_t most = 0;
    for (const auto& [label, lost] : lost_) most = std::max(most, lost);
    const auto [band, is_new] = bands_.try_emplace(std::bit_width(most) / 2, labels_, out_, false);
    results::SheetBuilder& builder = band->second;
    if (is_new) builder.begin(name_);
    for (const auto& [label, lost] : std::exchange(lost_, {})) {
      row_.terms.label = label;
      row_.lost = lost;
      builder.add_row(row_);
      builder.outline().raise(index_of(labels_[label].segment), results::as_peak(static_cast<int64_t>(lost)),
                              results::no_peak);
    }
    builder.end_flow(flow);
  }

  void finish() {
    for (auto& [band, builder] : bands_) builder.finish();
    bands_.clear();
  }

 private:
  results::Labels& labels_;
  std::vector<results::Sheet>& out_;
  results::SheetName name_;
  std::map<results::LabelId, uint64_t> lost_;  ///< Of the flow in hand.
  std::map<uint64_t, results::SheetBuilder> bands_;
  Figures row_;
};

class FlowJob : public ShortcutJob {
 public:
  using ShortcutJob::ShortcutJob;

 protected:
  /// Is given the sheets that are left, and reads flows until ends_round_at() says so.
  using Round = std::function<Result<>(Group, std::span<const LazySheet>, const MergeRules&)>;

  [[nodiscard]] Step in_rounds(Round round) {
    return [this, round = std::move(round)](Group group) -> Result<bool> {
      if (!next_flow_) {
        sums_.begin(name_for(group, Table::flows), results::RowKind::flow);
        mentions_.begin(name_for(group, Table::mentions));
        losses_.begin(name_for(group, Table::ranked_losses));
      }
      const MergeRules rules{.kind = results::RowKind::flow,
                             .roll_up = true,
                             .by_carrier = true,
                             .first_flow = std::exchange(next_flow_, std::nullopt).value_or(FlowKey())};
      const std::vector<Walk::Ref> left = refs_within(group, group.front().table(), rules);
      round_ends_at_.reset();
      SOJOURN_TRY(round(left, walk().sheets_of(left), rules));
      if (!next_flow_) {
        sums_.finish();
        mentions_.finish();
        losses_.finish();
      }
      std::erase_if(unwritten(), [](const results::Sheet& sheet) { return sheet.name.table == Table::losses; });
      return !next_flow_;
    };
  }

  /// Call it before each flow is taken. A round takes at least one.
  bool ends_round_at(const FlowKey& flow) {
    if (!round_ends_at_) round_ends_at_ = walk().cost() + round_cost;
    if (walk().cost() > round_ends_at_) next_flow_ = flow;
    return next_flow_.has_value();
  }
  [[nodiscard]] bool is_last_round() const { return !next_flow_; }

  /// Gives `take` each part of a flow, and then `end` the flow.
  Result<> for_each_flow(std::span<const LazySheet> sheets, const MergeRules& rules, const auto& take,
                         const auto& end) {
    std::optional<FlowKey> flow;
    SOJOURN_TRY(merger().visit_parts(sheets, rules, [&](SheetReader& reader, const LazySheet& sheet) {
      if (flow != reader.flow()) {
        if (ends_round_at(reader.flow())) return false;
        if (flow) end(*flow);
        flow = reader.flow();
      }
      take(reader, sheet);
      return true;
    }));
    if (flow) end(*flow);
    return {};
  }

  /// `minutes` are in order.
  void mention(const FlowKey& flow, std::span<const Second> minutes) {
    mention_.clear();
    write_mentions(mention_, minutes, pack().times.begin);
    mentions_.add_bytes(mention_.view());
    mentions_.end_flow(flow);
  }

  results::RollUpWriter& sums() { return sums_; }
  RankedLosses& losses() { return losses_; }

 private:
  results::RollUpWriter sums_{labels(), unwritten()};
  results::SheetBuilder mentions_{labels(), unwritten(), true};
  RankedLosses losses_{labels(), unwritten()};
  ByteWriter mention_;
  std::optional<FlowKey> next_flow_;  ///< Set between the rounds of one direction.
  std::optional<uint64_t> round_ends_at_;
};

class FlowHour final : public FlowJob {
 public:
  using FlowJob::FlowJob;

 private:
  struct Flow {
    FlowKey key;
    boost::container::small_vector<Second, 4> minutes;
    results::Outline peaks;
    /// A reader may doubt the weights of what 0.3.0 rolled up, which a sum could not show.
    bool is_unweighed = false;
  };

  Result<> add_stages(const WantedPools& /*pools*/) override {
    return add_stage_for({.kind = results::RowKind::flow}, {.table = Table::flows},
                         in_rounds(std::bind_front(&FlowHour::take_a_round, this)));
  }

  /// Reading rows costs a fraction of summing them. It also notes their losses.
  Result<std::vector<Flow>> survey(std::span<const LazySheet> sheets, const MergeRules& rules) {
    std::vector<Flow> flows;
    Flow flow;
    const auto take = [&](SheetReader& reader, const LazySheet& sheet) {
      flow.minutes.push_back(period_at(Tier::minutes, sheet.time).begin);
      flow.is_unweighed |= reader.version() < 3 && sheet.length > 1;
      if (reader.skim_peaks(flow.peaks)) return;
      while (reader.next_row(row_, scratch_)) {
        flow.peaks.raise(index_of(labels()[row_.terms.label].segment), delay_peak(row_), variation_peak(row_));
        if (row_.lost > 0) losses().add(row_.terms.label, row_.estimates().lost);
      }
    };
    const auto end = [&](const FlowKey& key) {
      losses().end_flow(flow.key = key);
      std::sort(flow.minutes.begin(), flow.minutes.end());
      flow.minutes.erase(std::unique(flow.minutes.begin(), flow.minutes.end()), flow.minutes.end());
      flows.push_back(std::exchange(flow, {}));
    };
    SOJOURN_TRY(for_each_flow(sheets, rules, take, end));
    return flows;
  }

  Result<> take_a_round(Group refs, std::span<const LazySheet> sheets, MergeRules rules) {
    const auto flows = survey(sheets, rules);
    SOJOURN_TRY(flows);
    const bool are_few = rules.first_flow == FlowKey() && is_last_round() && flows->size() <= few_flows;
    std::vector<FlowKey> lasting;
    for (const Flow& flow : *flows) {
      if ((are_few || flow.minutes.size() >= lasting_minutes) && !flow.is_unweighed) {
        lasting.push_back(flow.key);
        continue;
      }
      mention(flow.key, {flow.minutes.data(), flow.minutes.size()});
      results::Outline& all = brief_ ? *brief_ : brief_.emplace(results::Outline{flow.key});
      all.last = flow.key;
      for (size_t segment = 0; segment < match::main_segment_count; ++segment)
        all.raise(segment, flow.peaks.delay_peaks[segment], flow.peaks.variation_peaks[segment]);
    }
    if (is_last_round() && brief_)
      unwritten().push_back({name_for(refs, Table::peaks), std::exchange(brief_, std::nullopt), {}});
    if (lasting.empty()) return {};
    rules.only_flows = lasting;
    const std::vector<Walk::Ref> theirs = refs_within(refs, Table::flows, rules);
    return merger().merge(walk().sheets_of(theirs), rules, [&](const FlowKey& flow, Rows rows) {
      sums().add(flow, rows);
      return true;
    });
  }

  Figures row_;
  results::PlainFlow scratch_;
  std::optional<results::Outline> brief_;  ///< Of the direction's mentioned flows so far.
};

class FlowDay final : public FlowJob {
 public:
  using FlowJob::FlowJob;

 private:
  Result<> add_stages(const WantedPools& /*pools*/) override {
    std::vector<Source> hours;
    for (const PackPtr& hour : history().shortcuts->packs_within(Tier::flow_hours, pack().times))
      hours.push_back({.times = hour->times, .holder = hour});
    add_stage(hours, {.table = Table::flows, .brief_flows = std::nullopt},
              summing([this](const FlowKey& flow, Rows rows) { sums().add(flow, rows); }));
    add_stage(hours, {.table = Table::ranked_losses}, summing([this](const FlowKey& flow, Rows rows) {
                for (const Figures* row : rows) losses().add(row->terms.label, row->lost);
                losses().end_flow(flow);
              }));
    add_stage(hours, {.table = Table::mentions}, in_rounds(std::bind_front(&FlowDay::join_mentions, this)));
    add_stage(hours, {.table = Table::peaks}, [this](Group group) {
      for (const Walk::Ref& ref : group) {
        unwritten().push_back({name_for(group, Table::peaks), *ref.outline, {}});
        unwritten().back().name.time = ref.entry->time;
      }
      return true;
    });
    return {};
  }

  Step summing(std::function<void(const FlowKey&, Rows)> take) {
    return in_rounds([this, take = std::move(take)](Group, std::span<const LazySheet> sheets, const MergeRules& rules) {
      return merger().merge(sheets, rules, [&](const FlowKey& flow, Rows rows) {
        if (ends_round_at(flow)) return false;
        take(flow, rows);
        return true;
      });
    });
  }

  Result<> join_mentions(Group /*refs*/, std::span<const LazySheet> sheets, const MergeRules& rules) {
    std::vector<Second> minutes;
    const auto take = [&](const SheetReader& reader, const LazySheet& sheet) {
      read_mentions(reader.bytes_of_flow(), sheet.time, minutes);
    };
    return for_each_flow(sheets, rules, take, [&](const FlowKey& flow) {
      std::ranges::sort(minutes);
      mention(flow, minutes);
      minutes.clear();
    });
  }
};

}  // namespace

std::unique_ptr<ShortcutJob> job_for_flows(Library& library, const HistoryPtr& history, Tier tier, Range period) {
  if (tier == Tier::flow_hours) return std::make_unique<FlowHour>(library, history, tier, period);
  return std::make_unique<FlowDay>(library, history, tier, period);
}

}  // namespace sojourn::store
