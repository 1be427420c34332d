#include "config/tunnels.h"

#include <algorithm>

#include "config/default_route.h"
#include "config/routes.h"

namespace sojourn::config {
namespace {

void refuse_unfit_outer(const Section::PrefixAt& outer) {
  const std::string text = format_prefix(outer.prefix);
  if (is_multicast(outer.prefix))
    throw Mistake{outer.line, fmt::format("{} is multicast; give the address of the site's gateway", text)};
  if (is_default_route(outer.prefix)) {
    throw Mistake{outer.line, fmt::format("{} would give the site much of the internet; give its gateway's address, or "
                                          "the prefix that the address is drawn from",
                                          text)};
  }
}

/// The longest prefix wins, so addresses in the wrong order would quietly move a gateway to the other site. But a hub
/// may list the subnet that both ends are on, so an address in the peer's prefixes is a mistake only if the peer's own
/// is not.
void refuse_swapped_outer(const TunnelEnd& end, const TunnelEnd& peer, const PrefixOwners& listed) {
  if (listed.owner_of(end.outer.prefix) != peer.site->id || listed.owner_of(peer.outer.prefix) == peer.site->id) return;
  throw Mistake{end.outer.line,
                fmt::format(R"({0} is in the prefixes of "{1}", but outer gives it to "{2}"; put outer in the order )"
                            R"(of sites, or if it is right, add {0} to the prefixes of "{2}")",
                            format_prefix(end.outer.prefix), peer.site->name, end.site->name)};
}

}  // namespace

void PrefixOwners::give(Site& site, const Section::PrefixAt& given, bool may_repeat) {
  const auto [found, fresh] = owners_.try_emplace(given.prefix, Owner{site.name, given.line});
  if (fresh) site.prefixes.push_back(given.prefix);
  if (fresh || (may_repeat && found->second.site == site.name)) return;
  throw Mistake{given.line, fmt::format("prefix {} already belongs to site \"{}\" (line {}); {}",
                                        format_prefix(given.prefix), found->second.site, found->second.line,
                                        may_repeat ? "give it to one site, and put outer in the order of sites"
                                                   : "list it only once")};
}

std::optional<SiteId> PrefixOwners::owner_of(Prefix prefix) const {
  while (!is_default_route(prefix)) {
    if (const auto found = owners_.find(prefix); found != owners_.end()) return id_of(found->second.site);
    --prefix.length;
    prefix.address[prefix.length / 8] &= static_cast<uint8_t>(~(0x80U >> (prefix.length % 8U)));
  }
  return std::nullopt;
}

TunnelEnds read_tunnel_ends(const Section& section, std::span<Site* const> sites, const PrefixOwners& listed) {
  if (sites.size() != 2)
    section.refuse("sites", "sites must name the tunnel's two ends; write one [[tunnel]] for each pair of sites");
  section.require("outer", R"(["198.51.100.7", "203.0.113.0/29"])");
  const std::vector<Section::PrefixAt> outer = section.prefixes("outer", true);
  if (outer.size() != 2) {
    section.refuse("outer",
                   R"(outer must hold two addresses or prefixes, that of "{}" and then that of "{}"; write one )"
                   "[[tunnel]] for each pair",
                   sites[0]->name, sites[1]->name);
  }
  std::ranges::for_each(outer, refuse_unfit_outer);
  if (is_ipv4(outer[0].prefix.address) != is_ipv4(outer[1].prefix.address))
    section.refuse("outer", "outer mixes IPv4 and IPv6; give the two addresses of the tunnel's outer header");
  const TunnelEnds ends{{{sites[0], outer[0]}, {sites[1], outer[1]}}};
  refuse_swapped_outer(ends[0], ends[1], listed);
  refuse_swapped_outer(ends[1], ends[0], listed);
  return ends;
}

void check_tunnel_circuit(const Section& section, std::span<const std::string_view> circuits) {
  const std::optional<std::string> circuit = section.text("circuit");
  if (!circuit || std::ranges::binary_search(circuits, std::string_view(*circuit))) return;
  section.refuse("circuit", "no hand-off has circuit = \"{}\"{}", *circuit,
                 circuits.empty() ? "; add that to the hand-offs that the tunnel passes, or remove it here"
                                  : suggest(*circuit, circuits));
}

}  // namespace sojourn::config
