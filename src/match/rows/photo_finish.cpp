#include "match/rows/photo_finish.h"

namespace sojourn::match {

bool PhotoFinish::is_overtaken(MarkedFlow flow, const Place& sent, const Place& arrival, size_t followers) {
  const Block& block = block_of(window_.to, arrival);
  const auto [ties, is_new] = ties_.try_emplace(&block);
  if (is_new) ties->second = ties_in(block);
  const auto tie = ties->second.find({flow.bits(), +arrival.offset_us});
  if (tie == ties->second.end()) return false;
  const std::vector<Turn>& turns = tie->second;
  std::vector<Turn> together;
  std::ranges::copy_if(turns, std::back_inserter(together), [&](const Turn& turn) {
    return std::get<0>(turn) == sent.slot && std::get<1>(turn) == sent.offset_us;
  });
  if (followers >= together.size()) return false;
  std::ranges::sort(together, std::greater());
  const Turn& own = together[followers];
  return std::any_of(turns.begin(), std::ranges::find(turns, own), [&](const Turn& turn) { return turn > own; });
}

const Block& PhotoFinish::block_of(Stage stage, const Place& place) const {
  const auto blocks = window_.route.track->blocks(stage, {place.slot, place.slot + 1});
  return *std::ranges::find(blocks, static_cast<Node>(place.node), &Block::node);
}

size_t PhotoFinish::place_in_its_block(const Group& group, const Sighting& sent) {
  if (!places_.contains(&group)) {
    for (size_t place = 0; const Group* other : block_of(window_.from, sent).groups) places_[other] = place++;
  }
  return places_[&group];
}

PhotoFinish::Ties PhotoFinish::ties_in(const Block& block) {
  struct Trip {
    const Group* group;
    const Sighting* sent;
    uint64_t arrived_us;

    [[nodiscard]] Ties::key_type key() const { return {MarkedFlow(group->flow, sent->dscp).bits(), arrived_us}; }
  };
  std::vector<Trip> trips;
  for_each_group(block.groups, [&](const Group& group) {
    const auto near = group.within(window_.from, window_.slots);
    const auto far = group.within(window_.to, window_.slots);
    if (near.size() == 1 && far.size() == 1 && near[0].node == from_)
      trips.push_back({&group, near.data(), far[0].offset_us});
  });
  Ties ties;
  for (size_t index = 0; index < trips.size(); ++index) {
    const auto& [group, sent, arrived_us] = trips[index];
    const auto ties_with = [&](size_t other) {
      return other < trips.size() && trips[other].key() == trips[index].key();
    };
    if (ties_with(index - 1) || ties_with(index + 1))
      ties[trips[index].key()].emplace_back(+sent->slot, +sent->offset_us, place_in_its_block(*group, *sent));
  }
  return ties;
}

}  // namespace sojourn::match
