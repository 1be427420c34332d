#include "config/network.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

namespace sojourn::config {
namespace {

template <typename Item>
const Item* find_by_id(const std::vector<Item>& items, uint32_t id) {
  const auto found = std::ranges::lower_bound(items, id, {}, &Item::id);
  return found != items.end() && found->id == id ? &*found : nullptr;
}

}  // namespace

uint32_t id_of(std::string_view name) { return static_cast<uint32_t>(XXH3_64bits(name.data(), name.size())); }

std::optional<uint8_t> protocol_number(std::string_view name) {
  static constexpr std::array<std::pair<std::string_view, uint8_t>, 8> known{
      {{"icmp", 1}, {"tcp", 6}, {"udp", 17}, {"gre", 47}, {"esp", 50}, {"ah", 51}, {"icmpv6", 58}, {"sctp", 132}}};
  for (const auto& [known_name, number] : known) {
    if (std::ranges::equal(name, known_name, {}, [](unsigned char c) { return std::tolower(c); })) return number;
  }
  return std::nullopt;
}

bool FlowFilter::matches(const FlowKey& flow) const {
  return (!dst_port || dst_port->contains(flow.dst_port)) && (!src_port || src_port->contains(flow.src_port)) &&
         (!proto || *proto == flow.proto) && (!src || src->contains(flow.src)) && (!dst || dst->contains(flow.dst));
}

const Site* Network::site(SiteId id) const { return find_by_id(sites, id); }
const Probe* Network::probe(ProbeId id) const { return find_by_id(probes, id); }

std::string Network::carrier_of(std::string_view probe_name) const {
  const Probe* found = probe(id_of(probe_name));
  return found != nullptr ? found->carrier : "";
}

const Sla* Network::sla(SiteId src_site, SiteId dst_site, std::string_view carrier, std::string_view watch) const {
  const auto found = std::find_if(slas.rbegin(), slas.rend(), [&](const Sla& sla) {
    return sla.src_site.value_or(src_site) == src_site && sla.dst_site.value_or(dst_site) == dst_site &&
           (!sla.carrier || *sla.carrier == carrier) && sla.watch == watch;
  });
  return found == slas.rend() ? nullptr : &*found;
}

}  // namespace sojourn::config
