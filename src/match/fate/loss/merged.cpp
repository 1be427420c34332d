#include "match/fate/loss/merged.h"

#include "batch/columns.h"

namespace sojourn::match {
namespace {

/// Visits (group, sighting, size) for the packets that the stage saw once.
void for_each_size(const Window& window, Stage stage, auto visit) {
  std::vector<std::pair<const Group*, const Sighting*>> cells;
  for (const Block& block : window.route.track->blocks(stage, window.slots)) {
    if (block.evidence.sizes.empty()) continue;
    cells.clear();
    for_each_group(block.groups, [&](const Group& group) {
      for (const Sighting& sighting : group.within(stage, {block.slot, block.slot + 1})) {
        if (block.holds(sighting)) cells.emplace_back(&group, &sighting);
      }
    });
    if (cells.size() != block.evidence.sizes.size()) continue;
    std::ranges::sort(cells, {}, [&](const auto& cell) {
      const auto& [group, sighting] = cell;
      return std::pair(batch::column_order(sighting->offset_us, group->leading_zeros,
                                           window.route.track->groups().digest_of(*group, *sighting)),
                       group->key);
    });
    for (size_t index = 0; const auto& [group, sighting] : cells) {
      const uint8_t size = block.evidence.sizes[index++];
      if (group->within(stage, window.slots).size() == 1) visit(*group, *sighting, size);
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
