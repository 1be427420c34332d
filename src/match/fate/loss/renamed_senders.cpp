#include "match/fate/loss/renamed_senders.h"

#include <map>

#include "batch/destination_traces.h"
#include "batch/sender_traces.h"
#include "match/fate/loss/partners.h"
#include "match/ways/chains.h"

namespace sojourn::match {
namespace {

/// The far probes that have a packet's data for its group, from another site than its own.
NodeSet tracers_of_another_sender(const Window& window, const Group& group, const Sighting& sent, uint16_t own_tag) {
  const Track& track = *window.route.track;
  const uint64_t digest = batch::marked_for_group(track.groups().digest_of(group, sent), track.flow(group.flow).dst);
  const SlotRange due{std::max(slot_holding(sent.at() - window.slack) - 1, window.slots.begin), window.slots.end};
  NodeSet tracers = 0;
  for_each_node(window.route.stages[window.to], [&](Node node) {
    for (const Held& held : window.route.taps[node].holdings->batches(due)) {
      if (!held.traces) continue;
      for (const uint16_t tag : held.traces->tags_with(digest)) tracers |= tag != own_tag ? only(node) : 0;
    }
  });
  return tracers;
}

}  // namespace

void excuse_renamed_senders(const Window& window, std::span<Packet> packets) {
  const Route& route = window.route;
  if (route.network->multicast.empty() || !at_source(window.from)) return;
  struct Traced {
    NodeSet of_missing = 0;
    bool of_delivered = false;
  };
  std::map<FlowId, Traced> flows;
  for (const Packet& packet : packets) {
    if (packet.fate == Fate::missing && is_multicast(route, packet.group->flow)) flows.try_emplace(packet.group->flow);
  }
  if (flows.empty()) return;
  const StageTraces decoded(route, route.stages[window.to], window.slots);
  const config::SiteId source = route.taps[first_of(route.stages[window.from])].probe->site;
  const uint16_t own_tag = packet::port_tag(batch::destination_number(*route.network, source));
  for (const Block& block : route.track->blocks(window.from, window.slots)) {
    for (const Group* group : block.groups) {
      const auto flow = flows.find(group->flow);
      if (flow == flows.end()) continue;
      const NodeSet tracers =
          tracers_of_another_sender(window, *group, group->within(window.from, window.slots).front(), own_tag);
      const bool is_delivered = !group->within(window.to, window.slots).empty();
      flow->second.of_missing |= is_delivered ? 0 : tracers;
      flow->second.of_delivered |= is_delivered && tracers != 0;
    }
  }
  for (Packet& packet : packets) {
    const auto flow = flows.find(packet.group->flow);
    // If packets that arrive have such traces too, the other site merely sends the same data.
    if (packet.fate == Fate::missing && flow != flows.end() && flow->second.of_missing != 0 &&
        !flow->second.of_delivered)
      packet.mark_unknown(Reason::packets_rewritten, flow->second.of_missing);
  }
}

}  // namespace sojourn::match
