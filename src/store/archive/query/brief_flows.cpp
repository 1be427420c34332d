#include "store/archive/query/brief_flows.h"

#include "store/archive/mentions.h"

namespace sojourn::store {
namespace {

using results::LazySheet;
using results::MergeRules;

/// Flows are taken in rounds of about so many mentions. The first is small, since a page may need few rows. The limit
/// bounds the sheets that are open at once.
constexpr size_t first_round = 512;
constexpr size_t largest_round = 8192;

/// Each minute's are in order.
using FlowsByMinute = std::map<Second, std::vector<FlowKey>>;

/// Sets the rules' `end_flow` to the first flow that is left for the next round, if there is one.
Result<FlowsByMinute> read_a_round(results::SheetMerger& merger, std::span<const LazySheet> mentions, size_t most,
                                   MergeRules& rules) {
  FlowsByMinute found;
  std::vector<Second> minutes;
  std::optional<FlowKey> end;
  FlowKey last;
  size_t count = 0;
  SOJOURN_TRY(merger.visit_parts(mentions, rules, [&](results::SheetReader& reader, const LazySheet& sheet) {
    if (std::exchange(last, reader.flow()) != reader.flow() && count >= most) {
      end = last;
      return false;
    }
    minutes.clear();
    read_mentions(reader.bytes_of_flow(), sheet.time, minutes);
    for (const Second minute : minutes) found[minute].push_back(last);
    count += minutes.size();
    return true;
  }));
  if (end) rules.end_flow = end;
  return found;
}

/// `wanted` must outlive the sheets.
Result<> add_minutes(Plan& plan, const Walk::Ref& mention, const FlowsByMinute& wanted,
                     std::vector<LazySheet>& sheets) {
  RangeSet times;
  for (const auto& [minute, flows] : wanted) times.add(period_at(Tier::minutes, minute));
  const Walk::Rules rules{.table = Table::flows, .interval_at = std::bind_front(period_at, Tier::minutes)};
  return plan.walk_behind(mention, times, rules, [&](Walk& walk, std::span<const Walk::Ref> refs) -> Result<> {
    const std::vector<FlowKey>& flows = wanted.at(walk.interval().begin);
    for (const Walk::Ref& ref : refs) {
      const std::span chosen(std::ranges::lower_bound(flows, ref.outline->first),
                             std::ranges::upper_bound(flows, std::max(ref.outline->first, ref.outline->last)));
      if (chosen.empty()) continue;
      const Source& source = *ref.opened->source;
      const auto load = [&plan, holder = source.holder, entry = *ref.entry] {
        return plan.reader().sheet(holder, entry);
      };
      sheets.push_back({ref.entry->time, chosen.front(), load, false, resolution_of(source.tier()), chosen});
    }
    return {};
  });
}

}  // namespace

Result<> merge_with_brief_flows(Plan& plan, Walk& walk, std::span<const Walk::Ref> refs, results::SheetMerger& merger,
                                const MergeRules& rules, const results::SheetMerger::Visitor& visit) {
  if (std::ranges::count(refs, Table::mentions, &Walk::Ref::table) == 0)
    return merger.merge(walk.sheets_of(refs), rules, visit);
  const Walk::Ref& any_mention = *std::ranges::find(refs, Table::mentions, &Walk::Ref::table);
  MergeRules round = rules;
  for (size_t most = first_round;; most = std::min(4 * most, largest_round)) {
    const std::vector<Walk::Ref> mentions = refs_within(refs, Table::mentions, round);
    const auto brief = read_a_round(merger, walk.sheets_of(mentions), most, round);
    SOJOURN_TRY(brief);
    const std::vector<Walk::Ref> summed = refs_within(refs, Table::flows, round);
    std::vector<LazySheet> sheets = walk.sheets_of(summed);
    SOJOURN_TRY(add_minutes(plan, any_mention, *brief, sheets));
    bool goes_on = true;
    SOJOURN_TRY(merger.merge(sheets, round, [&](const FlowKey& flow, std::span<const results::Figures* const> rows) {
      return goes_on = visit(flow, rows);
    }));
    if (!goes_on || !round.end_flow || round.end_flow == rules.end_flow) return {};
    round.first_flow = *round.end_flow;
    round.end_flow = rules.end_flow;
  }
}

}  // namespace sojourn::store
