#include "match/fate/loss/partners.h"

#include "batch/hub_traces.h"
#include "match/fate/loss/hub_sightings.h"
#include "packet/extra_traces.h"

namespace sojourn::match {
namespace {

/// A bare TCP segment's core may be no more than its IP ID, so it takes a whole end to bear out.
std::array<uint32_t, 2> ends_of(const FlowKey& flow) {
  if (flow.proto != tcp) return {flow.src_port, flow.dst_port};
  return {end_of(flow, packet::Side::source), end_of(flow, packet::Side::destination)};
}

/// How a probe files the packets of one of the route's tracks, once they have a hub's address.
batch::Direction direction_at(const Route& route, const Track& track, Node node) {
  if (route.on_the_way.contains(node)) return batch::Direction::outbound;
  const bool is_at_source = ((route.stages[source_edges] | route.stages[source_handoffs]) & only(node)) != 0;
  return is_at_source == (&track == route.track) ? batch::Direction::outbound : batch::Direction::inbound;
}

}  // namespace

StrangersByCore::StrangersByCore(const Track& track, std::span<const Stranger> strangers) : track_(track) {
  partners_.reserve(strangers.size());
  for (const auto& [group, sighting] : strangers) {
    const uint64_t digest = track.groups().digest_of(*group, *sighting);
    const Partner one{sighting->at(), sighting->at(), packet::portable_part_of(digest),
                      ends_of(track.flow(group->flow)), static_cast<Node>(sighting->node)};
    Partner& all = partners_.try_emplace(packet::core_of(digest), one).first->second;
    all.varies |= all.portable_part != one.portable_part || all.ends != one.ends;
    all.node = std::min(all.node, one.node);
    all.first = std::min(all.first, one.first);
    all.last = std::max(all.last, one.last);
  }
}

const StrangersByCore::Partner* StrangersByCore::find(const Group& group, const Sighting& sent) {
  if (partners_.empty()) return nullptr;
  const uint64_t digest = track_.groups().digest_of(group, sent);
  const auto found = partners_.find(packet::core_of(digest));
  if (found == partners_.end()) return nullptr;
  Partner& partner = found->second;
  if (!partner.varies && partner.portable_part != packet::portable_part_of(digest)) {
    const auto [source, destination] = ends_of(track_.flow(group.flow));
    if (source != partner.ends[0] && destination != partner.ends[1]) return nullptr;
  }
  partner.is_found = true;
  return &partner;
}

bool StrangersByCore::is_sure(const Partner& partner, const Group& group, const Sighting& sent) const {
  const FlowKey& flow = track_.flow(group.flow);
  const bool is_whole = partner.portable_part == packet::portable_part_of(track_.groups().digest_of(group, sent));
  const bool keeps_ends = partner.ends == ends_of(flow);
  return flow.proto == tcp ? !partner.varies && (is_whole || keeps_ends) : is_whole || !keeps_ends;
}

bool StrangersByCore::was_found(const Stranger& stranger) const {
  return partners_.at(packet::core_of(track_.groups().digest_of(*stranger.group, *stranger.sighting))).is_found;
}

StageTraces::StageTraces(const Route& route, NodeSet nodes, SlotRange slots) : route_(route) {
  for_each_node(route.on_the_way, [&](Node node) { hubs_.insert(route.taps[node].probe->site); });
  for_each_node(nodes, [&](Node node) {
    for (const Held& held : route.taps[node].holdings->batches(slots)) {
      if (held.header->traces.empty()) continue;
      if (!held.traces)
        held.traces = std::make_shared<batch::Traces>(or_throw(batch::Traces::decode(held.header->traces)));
      const int shed_bits = held.traces->shed_bits(packet::OffLane::outside);
      were_kept_ &= held.traces->were_kept();
      most_shed_bits_ = std::max({most_shed_bits_, shed_bits, held.traces->shed_bits(packet::OffLane::local)});
      if (!hubs_.empty()) hub_shed_bits_ = std::max(hub_shed_bits_, held.traces->shed_bits(packet::OffLane::transit));
      if (held.traces->size() > 0) batches_.emplace_back(node, &held);
    }
  });
  std::ranges::stable_sort(batches_, {}, [](const auto& one) { return one.second->slot; });
}

StageTraces::StageTraces(Window& window, NodeSet nodes, SlotRange slots) : StageTraces(window.route, nodes, slots) {
  window_ = &window;
  // No hub lies within a site.
  if (at_source(window.from) == at_source(window.to)) hubs_.clear();
}

bool StageTraces::a_hub_may_have_moved(const Track& track, const Group& group, const Sighting& sent,
                                       batch::Likeness likeness) const {
  if (window_ == nullptr || &track != route_.track) return true;
  return at_hubs().may_have_moved(group, sent,
                                  likeness == batch::Likeness::core && track.flow(group.flow).proto == udp);
}

const HubSightings& StageTraces::at_hubs() const {
  if (!at_hubs_) at_hubs_ = std::make_shared<HubSightings>(*window_);
  return *at_hubs_;
}

StageTraces::Found StageTraces::find(const Track& track, const Group& group, const Sighting& sighting,
                                     SlotRange slots) const {
  Found found;
  if (batches_.empty()) return found;
  const uint64_t digest = track.groups().digest_of(group, sighting);
  const FlowKey& flow = track.flow(group.flow);
  for (const auto& [node, held] : batches_) {
    if (!slots.contains(held->slot)) continue;
    batch::Likeness likeness = held->traces->likeness_of(digest, flow);
    for (const config::SiteId hub : hubs_) {
      const uint64_t marked = batch::marked_for_hub(digest, hub, direction_at(route_, track, node));
      const batch::Likeness at_hub = held->traces->likeness_of(marked, flow);
      if (at_hub > likeness && a_hub_may_have_moved(track, group, sighting, at_hub)) likeness = at_hub;
    }
    if (likeness == batch::Likeness::whole) return {only(node), true, true};
    if (likeness == batch::Likeness::core) found = {only(node), flow.proto != tcp};
  }
  return found;
}

NodeSet StageTraces::find_edited_syn(const Window& window, const Group& group, const Sighting& sent,
                                     SlotRange slots) const {
  const Track& track = *window.route.track;
  const uint64_t digest = track.groups().digest_of(group, sent);
  const FlowKey& flow = track.flow(group.flow);
  if (flow.proto != tcp || !packet::has_syn_mark(digest)) return 0;
  // A SYN that crossed unchanged left the same traces at both stages.
  const auto is_new = [&](uint64_t trace) {
    const StageTraces near(window.route, window.route.stages[window.from], window.slots);
    return std::ranges::none_of(near.batches_, [&](const auto& one) {
      return one.second->traces->likeness_of(trace, flow) == batch::Likeness::whole;
    });
  };
  for (const auto& [node, held] : batches_) {
    if (slots.contains(held->slot) && std::ranges::any_of(held->traces->syns_like(digest, flow), is_new))
      return only(node);
  }
  return 0;
}

}  // namespace sojourn::match
