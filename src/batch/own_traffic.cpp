#include "batch/own_traffic.h"

#include <netinet/in.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

namespace sojourn::batch {
namespace {

constexpr int filter_bits = 24;
constexpr int bits_for_each = 3;

uint64_t filter_of(uint64_t hash) {
  uint64_t bits = 0;
  for (int count = 0; count < bits_for_each; ++count, hash /= filter_bits) bits |= uint64_t{1} << hash % filter_bits;
  return bits;
}

/// Hosts and ports are apart, since collectors mostly share one or the other, and that filter then stays sharp.
uint64_t filters_of(const Address& host, uint16_t port) {
  return filter_of(XXH3_64bits(host.data(), host.size())) << filter_bits | filter_of(XXH3_64bits(&port, sizeof port));
}

bool lies_in_a_site(const config::Network& network, const Address& host) {
  return std::ranges::any_of(network.sites, [&](const config::Site& site) {
    return std::ranges::any_of(site.prefixes, [&](const Prefix& prefix) { return prefix.contains(host); });
  });
}

}  // namespace

OwnTrafficMark mark_own_traffic(const config::Network& network, std::span<const Endpoint> collectors) {
  uint64_t digest = 0;
  uint64_t filters = 0;
  for (const Endpoint& collector : collectors) {
    const auto host = parse_address(collector.host);
    if (!host || !lies_in_a_site(network, *host)) continue;
    digest += XXH3_64bits_withSeed(host->data(), host->size(), collector.port);
    filters |= filters_of(*host, collector.port);
  }
  return digest << 2 * filter_bits | filters;
}

bool may_be_own_traffic(OwnTrafficMark mark, const FlowKey& flow) {
  const auto has = [mark](uint64_t bits) { return (mark & bits) == bits; };
  return mark != 0 && flow.proto == IPPROTO_TCP &&
         (has(filters_of(flow.src, flow.src_port)) || has(filters_of(flow.dst, flow.dst_port)));
}

}  // namespace sojourn::batch
