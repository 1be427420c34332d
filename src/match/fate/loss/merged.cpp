#include "match/fate/loss/merged.h"

#include "batch/columns.h"

namespace sojourn::match {
namespace {

/// Visits (group, sighting, size) for the packets that the stage saw once.
void for_each_size(const Window& window, Stage stage, auto visit) {
  using Order = std::pair<decltype(batch::column_order(0, 0, 0)), uint64_t>;
  std::vector<std::tuple<Order, const Group*, const Sighting*>> cells;
  const GroupTable& table = window.route.track->groups();
  for (const Block& block : window.route.track->blocks(stage, window.slots)) {
    if (block.evidence.sizes.empty()) continue;
    cells.clear();
    for_each_group(block.groups, [&](const Group& group) {
      for (const Sighting& sighting : group.within(stage, {block.slot, block.slot + 1})) {
        if (!block.holds(sighting)) continue;
        const auto order =
            batch::column_order(sighting.offset_us, group.leading_zeros, table.digest_of(group, sighting));
        cells.emplace_back(Order(order, group.key), &group, &sighting);
      }
    });
    if (cells.size() != block.evidence.sizes.size()) continue;
    std::ranges::sort(cells, {}, [](const auto& cell) -> const Order& { return std::get<Order>(cell); });
    for (size_t index = 0; const auto& [order, group, sighting] : cells) {
      // A rewritten packet's record now has its sender's digest and flow, which order those of one instant otherwise.
      const auto ties_with = [&, own = sighting](size_t other) {
        return other < cells.size() && std::get<const Sighting*>(cells[other])->offset_us == own->offset_us;
      };
      const bool is_misplaced = window.route.track->has_aliases() && (ties_with(index - 1) || ties_with(index + 1));
      const uint8_t size = block.evidence.sizes[index++];
      if (!is_misplaced && group->within(stage, window.slots).size() == 1) visit(*group, *sighting, size);
    }
  }
}

}  // namespace

NodeSet probes_that_lengthen_segments(const Window& window) {
  boost::unordered_flat_map<const Group*, std::pair<const Sighting*, uint8_t>> arrivals;
  for_each_size(window, window.to, [&](const Group& group, const Sighting& arrival, uint8_t size) {
    arrivals.try_emplace(&group, &arrival, size);
  });
  if (arrivals.empty()) return 0;
  NodeSet merging = 0;
  for_each_size(window, window.from, [&](const Group& group, const Sighting& sent, uint8_t size) {
    const auto found = arrivals.find(&group);
    if (found == arrivals.end()) return;
    const auto [arrival, far_size] = found->second;
    merging |= same_bytes(sent, *arrival) && size != 0 && far_size > size ? only(arrival->node) : 0;
  });
  return merging;
}

}  // namespace sojourn::match
