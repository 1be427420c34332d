#include "match/legs/overhearing.h"

#include "match/fate/lone.h"

namespace sojourn::match {

bool is_deaf_to(const Route& route, SlotRange slots, Node tap, Node other) {
  constexpr size_t most_samples = 192;
  constexpr size_t convincing_samples = 8;
  const Holdings& holdings = *route.taps[tap].holdings;
  if (std::ranges::any_of(holdings.batches(slots), &Held::troubled) ||
      std::ssize(holdings.batches(slots)) != slots.end - slots.begin)
    return false;
  const Time at_once = in_micros(batch::fold_window) + holdings.axis_error(slots).largest +
                       route.taps[other].holdings->axis_error(slots).largest;
  const auto shows_it = [&](const Track& track, Stage stage) {
    size_t alone = 0;
    size_t shared = 0;
    for_each_sample(track.blocks(stage, slots), most_samples, [&](const Group& group, const Block& block) {
      if (block.node != other) return;
      const auto all = group.within(stage, slots);
      const Time at = std::ranges::find_if(all, [&](const Sighting& one) { return block.holds(one); })->at();
      const auto is_its_echo = [&](const Sighting& one) {
        return one.node == tap && std::abs(one.at() - at) <= at_once;
      };
      ++(std::ranges::any_of(all, is_its_echo) ? shared : alone);
    });
    return alone >= convincing_samples && shared == 0;
  };
  const Stage source = route.departure_stage();
  return route.on_the_way.contains(tap)
             ? shows_it(*route.through, passing_stage) || shows_it(*route.through_back, passing_stage)
             : shows_it(*route.track, source) || shows_it(*route.reverse, opposite(source));
}

}  // namespace sojourn::match
