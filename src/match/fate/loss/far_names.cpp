#include "match/fate/loss/far_names.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/loss/answered.h"
#include "match/fate/loss/partners.h"

namespace sojourn::match {
namespace {

/// Only samples leave traces, so each stands for the packets that its rate passed over.
void add_traced(const Window& window, const Track& track, SlotRange slots, bool by_samples, Volumes& volumes) {
  const StageTraces traces(window.route, window.route.stages[window.to], slots);
  if (traces.empty()) return;
  const Stage near = window.stage_of(track, window.from);
  const Stage far = window.stage_of(track, window.to);
  const Shedding shedding(track, {near}, slots);
  const Slot trip = (usual_longest_delay + window.slack) / slot_time + 1;
  for (const Block& block : track.blocks(near, slots)) {
    for_each_group(block.groups, [&](const Group& group) {
      if (!group.within(far, slots).empty()) return;
      const Sighting& seen = group.within(near, {block.slot, block.slot + 1}).front();
      if (!traces.find(track, group, seen, {block.slot - trip, block.slot + trip + 1}).is_sure) return;
      const int64_t packets = by_samples ? 1 : int64_t{1} << (seen.one_in_log2 + shedding.bits_of(group, seen));
      for_each_place(track.flow(group.flow), [&](packet::Place place) { volumes.add(block.slot, place, packets); });
    });
  }
}

}  // namespace

Volumes far_volumes(const Window& window, const Track& track, SlotRange slots, bool by_samples) {
  Volumes volumes(track, window.stage_of(track, window.to), slots, by_samples);
  boost::unordered_flat_set<std::pair<packet::Place, packet::Place>> names;
  for_each_translation(window, [&](const FlowKey& near, const FlowKey& far) {
    for (const auto kind : {packet::destination_place, packet::source_place, packet::host_place}) {
      const std::pair places(packet::place_of(near.dst, kind), packet::place_of(far.dst, kind));
      if (places.first != places.second) names.insert(places);
    }
  });
  if (!names.empty()) {
    const Volumes as_counted = volumes;
    for (const auto& [near, far] : names) volumes.count_again(near, as_counted[far]);
  }
  add_traced(window, track, slots, by_samples, volumes);
  return volumes;
}

void for_each_translation(const Window& window, const std::function<void(const FlowKey&, const FlowKey&)>& visit) {
  for (const Track* track : {window.route.track, window.route.reverse}) {
    for (FlowId flow = 0; track->has_aliases() && flow < track->groups().flows().size(); ++flow) {
      for (const Alias& alias : track->aliases_of(flow)) {
        if (track == window.route.track) {
          visit(track->flow(flow), track->flow(alias.flow));
        } else {
          visit(reversed(track->flow(alias.flow)), reversed(track->flow(flow)));
        }
      }
    }
  }
}

}  // namespace sojourn::match
