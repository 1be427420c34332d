#include "batch/destination_traces.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "config/routes.h"

namespace sojourn::batch {

uint16_t destination_number(const config::Network& network, config::SiteId site) {
  return std::ranges::count_if(network.sites, [&](const config::Site& one) { return one.id < site; });
}

bool is_a_hub(const config::Network& network, config::SiteId site) {
  return std::ranges::any_of(
      network.sites, [&](const config::Site& one) { return one.id != site && std::ranges::count(one.via, site) > 0; });
}

void add_destination_traces(const config::Network& network, config::SiteId home,
                            std::span<const packet::Sample> samples, std::vector<packet::Trace>& traces) {
  if (!is_a_hub(network, home)) return;
  boost::unordered_flat_map<config::SiteId, uint16_t> numbers;
  for (const packet::Sample& sample : samples) {
    const bool passes = sample.direction == Direction::through;
    if ((!passes && sample.direction != Direction::inbound) || config::is_multicast({sample.flow.dst, 128})) continue;
    const config::SiteId other = packet::destination_in(sample.peer);
    const auto [number, is_new] = numbers.try_emplace(passes ? other : home);
    if (is_new) number->second = destination_number(network, number->first);
    traces.push_back({sample.stamp, marked_for_source(sample.digest, passes ? packet::source_in(sample.peer) : other),
                      number->second, packet::OffLane::transit});
  }
}

}  // namespace sojourn::batch
