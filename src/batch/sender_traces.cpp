#include "batch/sender_traces.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "batch/destination_traces.h"
#include "batch/multicast.h"
#include "config/routes.h"

namespace sojourn::batch {

uint64_t marked_for_group(uint64_t digest, const Address& group) { return marked_for_source(digest, group_tag(group)); }

void add_sender_traces(const config::Network& network, config::SiteId home, std::span<const packet::Sample> samples,
                       std::vector<packet::Trace>& traces) {
  const auto lists_home = [&](const config::Multicast& table) { return std::ranges::count(table.receivers, home) > 0; };
  if (std::ranges::none_of(network.multicast, lists_home)) return;
  // Thinning keeps the smallest digests, so the packet's source is likeliest to have reported those.
  boost::unordered_flat_map<FlowKey, const packet::Sample*> smallest;
  for (const packet::Sample& sample : samples) {
    if (sample.direction == Direction::through || !config::is_multicast({sample.flow.dst, 128})) continue;
    const packet::Sample*& least = smallest.try_emplace(sample.flow, &sample).first->second;
    if (sample.digest < least->digest) least = &sample;
  }
  for (const auto& [flow, sample] : smallest) {
    const config::SiteId sender = sample->direction == Direction::inbound ? packet::destination_in(sample->peer) : home;
    traces.push_back({sample->stamp, marked_for_group(sample->digest, flow.dst), destination_number(network, sender),
                      packet::OffLane::transit});
  }
}

}  // namespace sojourn::batch
