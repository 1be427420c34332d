#include "emulator/layout.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "emulator/chance.h"

namespace sojourn::emulator {
namespace {

/// Each pattern gives one site of the mesh, and all routes that `lister` declares prefer the same one. Empty if a
/// pattern leaves no choice.
std::vector<size_t> pick_hubs(const Scenario& scenario, const ViaRule& rule, const Route& route, size_t lister) {
  std::vector<size_t> hubs;
  for (const std::string& pattern : rule.hubs) {
    const size_t before = hubs.size();
    for (size_t step = 0; step < scenario.sites.count && hubs.size() == before; ++step) {
      const size_t hub = (scramble(lister) % scenario.sites.count + step) % scenario.sites.count;
      const bool is_free = hub != route.src && hub != route.dst && std::ranges::count(hubs, hub) == 0;
      if (!name_matches(pattern, site_name(hub))) continue;
      if (is_free) hubs.push_back(hub);
      if (rule.same_hub) break;
    }
    if (hubs.size() == before) return {};
  }
  return hubs;
}

/// Makes each source's multicast a tree, in which no site gets a packet twice: so its first hubs get it direct.
void lay_out_trunks(std::span<const Site> sites, std::span<Route> routes) {
  for (Route& route : routes) {
    for (Detour& detour : route.detours) {
      for (const size_t index : sites[route.src].routes) {
        if (routes[index].dst != detour.hubs.front()) continue;
        detour.trunk = &routes[index];
        routes[index].is_trunk = true;
      }
    }
  }
  for (Route& route : routes) {
    for (Detour& detour : route.detours) {
      if (route.is_trunk) detour.trunk = nullptr;
    }
  }
}

Feed feed_of_group(std::span<const StreamRule> streams, uint32_t group) {
  const auto stream = group != 0 ? std::ranges::find(streams, group, &StreamRule::group) : streams.end();
  return stream != streams.end() ? stream->fed_by : Feed::undeclared;
}

}  // namespace

Result<> check_layout(const Scenario& scenario) {
  if (scenario.sites.handoffs == 0 && !(scenario.via.empty() && scenario.standby.empty()))
    return fail("hubs and standby circuits need sites with hand-offs");
  for (const ViaRule& rule : scenario.via) {
    if (rule.hubs.empty() || rule.hubs.size() > most_hubs) return fail("`hubs` must name 1 to {} sites", most_hubs);
  }
  if (standby_ordinal(scenario, 0) + scenario.standby.size() > most_taps_per_stage)
    return fail("hand-offs and standby circuits may come to {} at most", most_taps_per_stage);
  for (const StandbyRule& rule : scenario.standby) {
    if (rule.between.size() != 2) return fail("a standby circuit runs `between` two sites");
  }
  std::map<uint32_t, std::string> receivers;
  std::set<std::pair<uint32_t, uint32_t>> ports;
  for (const StreamRule& rule : scenario.stream) {
    if (rule.fed_by != feed_of_group(scenario.stream, rule.group))
      return fail("`fed_by` needs a `group`, and must be the same in all its streams");
    if (rule.group == 0) continue;
    if (rule.group > UINT8_MAX) return fail("`group` must be at most {}", UINT8_MAX);
    if (rule.answered || rule.to_router || rule.stray || rule.scan || rule.run > 1 || !rule.moved_to.empty())
      return fail("a stream to a `group` takes none of: answered, to_router, stray, scan, run, moved_to");
    if (receivers.try_emplace(rule.group, rule.dst).first->second != rule.dst ||
        !ports.emplace(rule.group, rule.dst_port).second)
      return fail("streams to group {} must have the same `dst`, and each its own `dst_port`", rule.group);
  }
  for (const LeaveRule& rule : scenario.leave) {
    if (!receivers.contains(rule.group)) return fail("no stream goes to group {}, so nobody can leave it", rule.group);
    if (rule.from_s < 0) return fail("a leave needs `from_s`");
  }
  return {};
}

uint8_t standby_ordinal(const Scenario& scenario, size_t standby) {
  uint32_t usual = scenario.sites.handoffs;
  for (const Spokes& spokes : scenario.spokes) usual = std::max(usual, spokes.handoffs);
  return static_cast<uint8_t>(usual + standby);
}

bool ends_at(const StandbyRule& standby, size_t site) {
  return std::ranges::count(standby.between, site_name(site)) > 0;
}

void lay_out_detours(const Scenario& scenario, std::span<Site> sites, std::span<Route> routes) {
  for (size_t index = 0; index < routes.size(); ++index) {
    Route& route = routes[index];
    // Spokes come after the mesh, and it is they that list their hubs.
    const size_t lister = std::max(route.src, route.dst);
    for (const ViaRule& rule : scenario.via) {
      const auto runs = [&](size_t from, size_t to) {
        return name_matches(rule.src, site_name(from)) && name_matches(rule.dst, site_name(to));
      };
      const bool is_back = !runs(route.src, route.dst);
      if (is_back && (rule.one_way || !runs(route.dst, route.src))) continue;
      std::vector<size_t> hubs = pick_hubs(scenario, rule, route, lister);
      if (is_back) std::ranges::reverse(hubs);
      for (const size_t hub : hubs) {
        sites[lister].via.insert(hub);
        sites[hub].transit_routes.insert(index);
      }
      if (!hubs.empty()) route.detours.push_back({rule, std::move(hubs)});
    }
  }
  lay_out_trunks(sites, routes);
}

void lay_out_stages(const Scenario& scenario, std::span<const Site> sites, std::span<const Tap> taps, Route& route) {
  std::set<size_t> on_route = sites[route.src].via;
  on_route.insert(sites[route.dst].via.begin(), sites[route.dst].via.end());
  route.has_legs = !on_route.empty();
  on_route.insert({route.src, route.dst});

  std::set<uint8_t> out_of_reach;
  for (size_t index = 0; index < scenario.standby.size(); ++index) {
    const StandbyRule& standby = scenario.standby[index];
    const uint8_t ordinal = standby_ordinal(scenario, index);
    if (ends_at(standby, route.src) && ends_at(standby, route.dst)) route.standbys.push_back({standby, ordinal});
    if (std::ranges::count_if(on_route, [&](size_t site) { return ends_at(standby, site); }) < 2)
      out_of_reach.insert(ordinal);
  }

  for (const size_t site : on_route) {
    for (const size_t tap : sites[site].taps) {
      const bool is_edge = taps[tap].position == config::Position::edge;
      // A standby's tap that sees its siblings' frames is on their routes, wherever its own circuit leads.
      if (!is_edge && out_of_reach.contains(taps[tap].ordinal) &&
          std::ranges::none_of(taps[tap].rules, &TapRule::sees_siblings))
        continue;
      if (site == route.src) {
        route.stages[is_edge ? 0 : 1].push_back(tap);
      } else if (site == route.dst) {
        route.stages[is_edge ? 3 : 2].push_back(tap);
      } else if (!is_edge) {
        for (int stage = stage_count; stage < stage_count_with_hubs; ++stage) route.stages[stage].push_back(tap);
      }
    }
  }
}

Address group_address(uint32_t group, bool ipv6) {
  const auto number = static_cast<uint8_t>(group);
  if (ipv6) return {0xff, 0x3e, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, number, 1};
  return {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 239, 1, number, 1};
}

double share_taking(const Route& route, const Detour& detour, uint32_t group) {
  const Feed feed = feed_of_group(route.streams, group);
  return feed == Feed::undeclared ? detour.rule.flow_share : feed == Feed::hub ? 1 : 0;
}

std::optional<Feeders> declared_feeders(const Emulation& emulation, size_t receiver, uint32_t group) {
  if (feed_of_group(emulation.scenario().stream, group) == Feed::undeclared) return std::nullopt;
  Feeders feeders;
  std::set<size_t> direct;
  for (const size_t index : emulation.sites()[receiver].routes) {
    const Route& route = emulation.routes()[index];
    if (route.dst != receiver || std::ranges::count(route.streams, group, &StreamRule::group) == 0) continue;
    bool may_go_direct = true;
    for (const Detour& detour : route.detours) {
      if (share_taking(route, detour, group) == 0) continue;
      if (detour.trunk != nullptr) feeders.hubs.insert(detour.trunk->dst);
      may_go_direct = detour.trunk == nullptr || (may_go_direct && !detour.rule.is_always());
    }
    if (may_go_direct) direct.insert(route.src);
  }
  feeders.has_source = feeders.hubs.empty() || !std::ranges::includes(feeders.hubs, direct);
  return feeders;
}

std::string multicast_tables(const Emulation& emulation) {
  const Scenario& scenario = emulation.scenario();
  std::map<uint32_t, std::map<std::string, size_t>> receivers;
  for (const StreamRule& rule : scenario.stream) {
    for (size_t site = 0; rule.group != 0 && site < scenario.site_count(); ++site) {
      if (name_matches(rule.dst, site_name(site))) receivers[rule.group].emplace(site_name(site), site);
    }
  }
  std::string text;
  for (const auto& [group, sites] : receivers) {
    text += fmt::format("\n[[multicast]]\ngroups = [\"{}\", \"{}\"]\nreceivers = [\"{}\"]\n",
                        format_address(group_address(group, false)), format_address(group_address(group, true)),
                        fmt::join(std::views::keys(sites), "\", \""));
    for (const auto& [name, site] : sites) {
      const std::optional<Feeders> feeders = declared_feeders(emulation, site, group);
      if (!feeders) continue;
      std::vector<std::string> names(feeders->has_source ? 1 : 0, "source");
      std::ranges::transform(feeders->hubs, std::back_inserter(names), site_name);
      text += fmt::format("fed_by.{} = [\"{}\"]\n", name, fmt::join(names, "\", \""));
    }
  }
  return text;
}

}  // namespace sojourn::emulator
