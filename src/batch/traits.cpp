#include "batch/traits.h"

#include <algorithm>

namespace sojourn::batch {
namespace {

enum class Sort : uint8_t { host, subnet, port, protocol, family, bound };

Trait trait_of(Sort sort, uint64_t first, uint64_t second = 0) {
  const auto stir = [](uint64_t value) { return (value ^ value >> 32) * 0x9e3779b97f4a7c15; };
  const uint64_t hash = stir(stir(stir(first) + second) + static_cast<uint64_t>(sort));
  return std::max<Trait>(hash >> 32, 1);
}

Trait trait_of(Sort sort, const Address& address) {
  return trait_of(sort, boost::endian::load_big_u64(address.data()), boost::endian::load_big_u64(&address[8]));
}

}  // namespace

Prefix subnet_around(Address host) {
  const size_t bytes = is_ipv4(host) ? 15 : 8;
  std::fill(host.begin() + bytes, host.end(), 0);
  return {host, static_cast<uint8_t>(8 * bytes)};
}

Trait host_trait(const Address& host) { return trait_of(Sort::host, host); }

Trait subnet_trait(const Address& host) { return trait_of(Sort::subnet, subnet_around(host).address); }

Traits traits_of(const FlowKey& flow) {
  return {host_trait(flow.src),
          host_trait(flow.dst),
          subnet_trait(flow.src),
          subnet_trait(flow.dst),
          trait_of(Sort::port, flow.proto, flow.src_port),
          trait_of(Sort::port, flow.proto, flow.dst_port),
          trait_of(Sort::protocol, flow.proto),
          trait_of(Sort::family, is_ipv4(flow.src) ? 4 : 6)};
}

std::array<Trait, 3> wide_traits_of(const FlowKey& flow) {
  const Traits all = traits_of(flow);
  return {subnet_trait(flow.dst), all[all.size() - 2], all.back()};
}

Bound bound_from(config::SiteId site, const Address& host) {
  return {trait_of(Sort::bound, site, host_trait(host)), trait_of(Sort::bound, site, subnet_trait(host))};
}

}  // namespace sojourn::batch
