#include "probe/seal/busiest_peer.h"

#include <boost/container/flat_map.hpp>

#include "config/stages.h"

namespace sojourn::probe {

config::SiteId busiest_peer(const packet::SamplerSettings& settings, std::span<const packet::Sample> samples) {
  if (settings.network->sites.size() <= 2 || !config::has_one_stage(*settings.network, settings.site)) return 0;
  boost::container::flat_map<config::SiteId, size_t> sent;
  for (const packet::Sample& sample : samples) {
    if (sample.direction == packet::Direction::outbound) ++sent[packet::destination_in(sample.peer)];
  }
  const auto most = std::ranges::max_element(sent, {}, [](const auto& entry) { return entry.second; });
  return most != sent.end() ? most->first : 0;
}

}  // namespace sojourn::probe
