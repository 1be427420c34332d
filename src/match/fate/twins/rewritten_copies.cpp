#include "match/fate/twins/rewritten_copies.h"

#include <map>

namespace sojourn::match {
namespace {

constexpr size_t enough_groups = 2048;
constexpr size_t most_records = 16;
constexpr ptrdiff_t convincing_pairs = 8;

/// The sampled groups that one stage has in the window, and another lacks.
std::vector<std::span<const Sighting>> only_at(const Window& window, Stage stage, Stage other) {
  std::vector<std::span<const Sighting>> groups;
  for_each_sample(window.route.track->blocks(stage, window.slots), enough_groups,
                  [&](const Group& group, const Block& block) {
                    const auto seen = group.within(stage, window.slots);
                    if (block.holds(seen[0]) && group.within(other, window.slots).empty()) groups.push_back(seen);
                  });
  return groups;
}

/// Between any two packets with the same bytes. Frames at two probes at once are one packet on two carriers.
std::vector<Time> gaps_of_twins(const Window& window, Stage stage, std::span<const std::span<const Sighting>> groups) {
  const Time at_once = in_micros(batch::fold_window) + 2 * window.axis_error(stage).largest;
  std::vector<Time> gaps;
  for (const std::span<const Sighting> all : groups) {
    const auto seen = all.first(std::min(all.size(), most_records));
    for (size_t index = 0; index < seen.size(); ++index) {
      if (seen[index].copies > 0 && !doubles_other_lanes(window, seen[index].node)) gaps.push_back(0);
      for (const Sighting& earlier : seen.first(index)) {
        const Time gap = std::abs(seen[index].at() - earlier.at());
        if (earlier.node == seen[index].node || gap > at_once) gaps.push_back(gap);
      }
    }
  }
  return gaps;
}

}  // namespace

RewrittenCopies::RewrittenCopies(Window& window) {
  const Stage first = std::countr_zero(window.route.track->stages());
  if (!window.require(first) ||
      !window.run_alike(window.route.stages[first] | window.route.stages[window.from], window.slots))
    return;
  const auto arrived = only_at(window, window.from, first);
  const auto left = only_at(window, first, window.from);
  // Otherwise they may come from elsewhere.
  if (4 * left.size() < 3 * arrived.size()) return;
  std::map<NodeSet, std::vector<Witness>> pairs;
  for (const std::span<const Sighting> seen : arrived) {
    if (seen.size() != 2) continue;
    const Lag lag(seen[0], seen[1]);
    pairs[lag.nodes].push_back({.delay = std::has_single_bit(lag.nodes) ? std::abs(lag.time) : lag.time});
  }
  const std::vector<Time> twins = gaps_of_twins(window, first, left);
  for (auto& [nodes, witnesses] : pairs) {
    // Each is a witness of its own, whatever its flow.
    for (FlowId flow = 0; Witness & witness : witnesses) witness.flow = flow++;
    const Custom custom(witnesses);
    for (const DelayRange range : custom.ranges()) {
      const auto is_in = [&](const Witness& one) { return range.least <= one.delay && one.delay <= range.most; };
      const ptrdiff_t pairs_in = std::ranges::count_if(witnesses, is_in);
      const Time width = range.most - range.least;
      // Twins that take two carriers arrive as far apart as they left, and by the carriers' difference more.
      const bool may_be_twins =
          std::has_single_bit(nodes)
              ? std::ranges::any_of(twins,
                                    [&](Time gap) { return range.least - width <= gap && gap <= range.most + width; })
              : 4 * std::ssize(twins) > pairs_in || std::ranges::any_of(twins, [&](Time gap) { return gap <= width; });
      if (pairs_in >= convincing_pairs && !may_be_twins) lags_.emplace_back(nodes, range);
    }
  }
}

bool RewrittenCopies::include(const Sighting& first, const Sighting& second) const {
  const Lag lag(first, second);
  const Time time = std::has_single_bit(lag.nodes) ? std::abs(lag.time) : lag.time;
  return std::ranges::any_of(lags_, [&](const auto& usual) {
    return usual.first == lag.nodes && usual.second.least <= time && time <= usual.second.most;
  });
}

}  // namespace sojourn::match
