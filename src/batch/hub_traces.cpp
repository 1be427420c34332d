#include "batch/hub_traces.h"

#include <boost/container/flat_set.hpp>

namespace sojourn::batch {

void add_hub_traces(const config::Network& network, config::SiteId home, std::span<const packet::Sample> samples,
                    std::vector<packet::Trace>& traces) {
  boost::container::flat_set<config::SiteId> hubs;
  for (const config::Site& site : network.sites) hubs.insert(site.via.begin(), site.via.end());
  if (hubs.empty()) return;
  for (const packet::Sample& sample : samples) {
    const auto trace = [&](config::SiteId hub, uint16_t port_at_other_end) {
      if (!hubs.contains(hub)) return;
      traces.push_back({sample.stamp, marked_for_hub(sample.digest, hub, sample.direction), port_at_other_end,
                        packet::OffLane::transit});
    };
    if (sample.direction == Direction::inbound) {
      trace(packet::destination_in(sample.peer), sample.flow.dst_port);
    } else if (sample.direction == Direction::outbound) {
      trace(packet::destination_in(sample.peer), sample.flow.src_port);
      trace(home, sample.flow.dst_port);
    }
  }
}

}  // namespace sojourn::batch
