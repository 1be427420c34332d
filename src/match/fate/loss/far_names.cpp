#include "match/fate/loss/far_names.h"

#include "match/fate/loss/answered.h"
#include "match/fate/loss/partners.h"

namespace sojourn::match {
namespace {

bool is_traced(const Window& window, const StageTraces& traces, const Track& track, const Group& group,
               const Sighting& near) {
  const Slot trip = (usual_longest_delay + window.slack) / slot_time + 1;
  return traces.find(track, group, near, {near.slot - trip, near.slot + trip + 1}).is_sure;
}

/// Counts packets under those places of their near name that their far name lacks.
void add_renamed(const FlowKey& near, const FlowKey& far, Slot slot, int64_t packets, Volumes& volumes) {
  const auto add = [&](Address FlowKey::*end, packet::Place (*kind)(const uint8_t*, bool)) {
    const packet::Place place = packet::place_of(near.*end, kind);
    if (place != packet::place_of(far.*end, kind)) volumes.count_again(slot, place, packets);
  };
  add(&FlowKey::dst, packet::destination_place);
  add(&FlowKey::src, packet::source_place);
  if (packet::is_icmp(near) || packet::may_be_a_routers(near.src_port)) add(&FlowKey::src, packet::host_place);
}

}  // namespace

Volumes far_volumes(const Window& window, const Track& track, SlotRange slots, bool by_samples) {
  const Stage near = window.stage_of(track, window.from);
  const Stage far = window.stage_of(track, window.to);
  Volumes volumes(track, far, slots, by_samples);
  const StageTraces traces(window.route, window.route.stages[window.to], slots);
  if (traces.empty() && !track.has_aliases()) return volumes;
  const bool is_forward = &track == window.route.track;
  const Shedding shedding(track, {near, far}, slots);
  StrangeSubnets strange(window);
  for (const Block& block : track.blocks(near, slots)) {
    for_each_group(block.groups, [&](const Group& group) {
      const FlowKey& flow = track.flow(group.flow);
      const Sighting& seen = group.within(near, {block.slot, block.slot + 1}).front();
      const auto packets = [&] {
        return by_samples ? 1 : int64_t{1} << (seen.one_in_log2 + shedding.bits_of(group, seen));
      };
      if (!group.within(far, slots).empty()) {
        for (const Alias& alias : track.aliases_of(group.flow)) {
          const FlowKey& other = track.flow(alias.flow);
          add_renamed(is_forward ? flow : other, is_forward ? other : flow, block.slot, packets(), volumes);
        }
      } else if (is_traced(window, traces, track, group, seen) && !strange.has(is_forward ? flow.dst : flow.src)) {
        for_each_place(flow, [&](packet::Place place) { volumes.add(block.slot, place, packets()); });
      }
    });
  }
  return volumes;
}

bool StrangeSubnets::has(const Address& host) {
  if (!subnets_) find();
  return subnets_->contains(subnet_of(host));
}

void StrangeSubnets::find() {
  auto& subnets = subnets_.emplace();
  const Track& back = *window_.route.reverse;
  const Stage near = opposite(window_.from);
  const StageTraces traces(window_.route, window_.route.stages[window_.to], window_.slots);
  // The answers at either end of the window may have left outside it.
  const SlotRange heard_in{window_.witness_slots().begin, slot_holding(window_.end() - window_.slack - copy_spacing)};
  for (const Block& block : back.blocks(near, heard_in)) {
    for_each_group(block.groups, [&](const Group& group) {
      if (!group.within(opposite(window_.to), window_.slots).empty()) return;
      const Sighting& seen = group.within(near, {block.slot, block.slot + 1}).front();
      if (traces.would_list(group, seen) && traces.would_list_from_a_hub(group, seen) &&
          !is_traced(window_, traces, back, group, seen))
        subnets.insert(subnet_of(back.flow(group.flow).src));
    });
  }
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
