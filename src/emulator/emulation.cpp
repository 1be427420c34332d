#include "emulator/emulation.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <ranges>

#include "emulator/chance.h"
#include "emulator/demand.h"
#include "emulator/layout.h"

namespace sojourn::emulator {
namespace {

using config::Position;

/// Rules may name this many sites, however few the run has.
constexpr size_t nameable_sites = 255;
constexpr size_t most_taps_at_hubs = 56;      // With the source's, one for each bit of Passage::from.
constexpr uint32_t sparsest_sampling = 1024;  // Sparser, and some packet would have no nonce that gets it kept.
constexpr uint32_t most_copies = 4;
constexpr double least_chatter_gap_ms = 0.001;

/// demand.cpp draws with 2.
enum Draw : uint8_t { clock_draw = 0, link_draw = 1, lane_draw = 3, route_draw = 4 };

std::string tap_name(size_t site, Position position, uint32_t ordinal) {
  return fmt::format("{}-{}{}", site_name(site), position == Position::edge ? 'e' : 'h', ordinal + 1);
}

/// A misspelt name would play no fault, and the run would pass. Sites that only a larger `--sites` adds are allowed.
Result<> check_names(const Scenario& scenario) {
  std::vector<std::string> sites;
  std::vector<std::string> probes;
  for (size_t site = 0; site < std::max(nameable_sites, scenario.site_count()); ++site) {
    sites.push_back(site_name(site));
    for (uint32_t ordinal = 0; ordinal < most_taps_per_stage; ++ordinal) {
      for (const Position position : {Position::edge, Position::handoff})
        probes.push_back(tap_name(site, position, ordinal));
    }
  }
  Result<> outcome;
  const auto check = [&](const auto& rules, auto field, const std::vector<std::string>& names) {
    for (const auto& rule : rules) {
      const std::string& pattern = std::invoke(field, rule);
      if (std::ranges::any_of(names, [&](const std::string& name) { return name_matches(pattern, name); })) continue;
      outcome = fail(R"("{}" matches no name; they are like "{}")", pattern, names.front());
    }
  };
  for (const auto end : {&PathRule::src, &PathRule::dst}) check(scenario.path, end, sites);
  for (const auto end : {&StreamRule::src, &StreamRule::dst}) check(scenario.stream, end, sites);
  auto moves = scenario.stream | std::views::filter([](const StreamRule& rule) { return !rule.moved_to.empty(); });
  check(std::vector(moves.begin(), moves.end()), &StreamRule::moved_to, sites);
  for (const auto end : {&ViaRule::src, &ViaRule::dst}) check(scenario.via, end, sites);
  for (const ViaRule& rule : scenario.via) check(rule.hubs, std::identity(), sites);
  for (const StandbyRule& rule : scenario.standby) check(rule.between, std::identity(), sites);
  check(scenario.leave, &LeaveRule::site, sites);
  check(scenario.tap, &TapRule::probe, probes);
  check(scenario.framing, &FramingRule::probe, probes);
  check(scenario.clock, &ClockRule::probe, probes);
  check(scenario.cut, &CutRule::probe, probes);
  return outcome;
}

Result<> check_sites(const Scenario& scenario) {
  const Sites& mesh = scenario.sites;
  if (mesh.count < 2 || scenario.site_count() > config::most_sites)
    return fail("there must be 2 to {} sites, and 2 or more that are not spokes", config::most_sites);
  for (size_t site = 0; site < scenario.site_count(); ++site) {
    const SiteGroup& group = scenario.group_of(site);
    if (group.edges + group.handoffs == 0 || std::max(group.edges, group.handoffs) > most_taps_per_stage)
      return fail("a site needs a probe, and has at most {} of each position", most_taps_per_stage);
    if ((group.edges == 0) != (mesh.edges == 0) || (group.handoffs == 0) != (mesh.handoffs == 0))
      return fail("spokes must have edges if the hubs do, and only then; the same holds for hand-offs");
  }
  for (const Spokes& spokes : scenario.spokes) {
    if (spokes.hubs == 0 || spokes.weight <= 0) return fail("spokes need `hubs` and `weight` above 0");
  }
  return {};
}

Result<> check_limits(const Scenario& scenario) {
  const Sites& sites = scenario.sites;
  const Traffic& traffic = scenario.traffic;
  SOJOURN_TRY(check_sites(scenario));
  SOJOURN_TRY(check_layout(scenario));
  if (sites.peers < 2) return fail("`peers` must be at least 2");
  if (std::min({sites.least_delay_ms, sites.least_report_round_trip_ms, traffic.least_repeat_ms}) <= 0) {
    return fail("the least delay, round trip and repeat must be above 0");
  }
  if (scenario.one_in == 0 || scenario.one_in > sparsest_sampling) {
    return fail("`one_in` must be from 1 to {}", sparsest_sampling);
  }
  if (traffic.chatter_gap_ms < least_chatter_gap_ms)
    return fail("`chatter_gap_ms` must be at least {}", least_chatter_gap_ms);
  if (std::max(traffic.browsing_per_second, traffic.vpn_per_second) * least_chatter_gap_ms > 1e3)
    return fail("`browsing_per_second` and `vpn_per_second` must be at most {}", 1e3 / least_chatter_gap_ms);
  if (traffic.hot_lane_share >= 1) return fail("`hot_lane_share` must be below 1");
  for (const PathRule& rule : scenario.path) {
    if (rule.queue_ms > 0 && !std::isfinite(rule.until_s - rule.from_s))
      return fail("a queue needs `from_s` and `until_s`");
  }
  for (const TapRule& rule : scenario.tap) {
    if (rule.declared && rule.every_s > 0) return fail("declared drops cannot take `every_s`");
    if (rule.copies == 0 || rule.copies > most_copies) return fail("`copies` must be from 1 to {}", most_copies);
    if (!(rule.most_copy_gap_ms > 0 && rule.most_copy_gap_ms <= 1000))
      return fail("`most_copy_gap_ms` must be over 0, and at most 1000");
    if (rule.lldp_gap_s > 0 && rule.lldp_gap_s * 1e3 < least_chatter_gap_ms) return fail("`lldp_gap_s` is too short");
  }
  for (const StreamRule& rule : scenario.stream) {
    if (rule.per_second <= 0 || rule.watch_one_in > scenario.one_in || rule.dst_port > UINT16_MAX) {
      return fail("a stream needs a rate above 0, a valid port, and no watch sparser than `one_in`");
    }
    if (traffic.watched_share > 0 && rule.dst_port == watched_port)
      return fail("port {} is taken by `watched_share`", watched_port);
    if (rule.flows == 0) return fail("a stream needs at least one flow");
    const uint32_t most_ttl = rule.most_ttl > 0 ? rule.most_ttl : rule.least_ttl;
    if (rule.least_ttl == 0 || rule.least_ttl > most_ttl || most_ttl > UINT8_MAX)
      return fail("a stream's TTL must climb from `least_ttl` to `most_ttl`, within 1 to 255");
  }
  const auto needs_ethernet = [](const TapRule& rule) { return rule.lldp_gap_s > 0 || rule.disguise == Disguise::tag; };
  const auto lacks_ethernet = [](const FramingRule& rule) {
    return rule.wrap == Wrap::raw_ip || rule.wrap == Wrap::linux_cooked;
  };
  if (std::ranges::any_of(scenario.tap, needs_ethernet) && std::ranges::any_of(scenario.framing, lacks_ethernet))
    return fail("LLDP and a tag as `disguise` need taps with Ethernet frames");
  return check_names(scenario);
}

template <typename Rule>
Rule last_rule_for(const std::vector<Rule>& rules, const std::string& probe) {
  const auto found =
      std::find_if(rules.rbegin(), rules.rend(), [&](auto& rule) { return name_matches(rule.probe, probe); });
  return found == rules.rend() ? Rule{} : *found;
}

Clock draw_clock(const ClockRule& rule, Chance chance) {
  const double offset_ms = rule.offset_ms > 0 ? rule.offset_ms : rule.max_error_us / 1e3 * 0.95;
  const auto part_of = [&](double most) {
    const double sign = chance.sign();
    return sign * chance.between(most / 2, most);
  };
  return {.rule = rule, .offset = from_millis(part_of(offset_ms)), .drift = part_of(rule.drift_ppm / 1e6)};
}

Tap make_tap(const Scenario& scenario, uint64_t seed, size_t site, Position position, uint8_t ordinal) {
  Tap tap{.name = tap_name(site, position, ordinal), .site = site, .position = position, .ordinal = ordinal};
  tap.clock =
      draw_clock(last_rule_for(scenario.clock, tap.name), Chance(key_of(seed, clock_draw, site, position, ordinal)));
  tap.framing = last_rule_for(scenario.framing, tap.name);
  std::ranges::copy_if(scenario.tap, std::back_inserter(tap.rules),
                       [&](auto& rule) { return name_matches(rule.probe, tap.name); });
  return tap;
}

Route make_route(const Scenario& scenario, uint64_t seed, size_t src, size_t dst, double weight) {
  const Sites& sites = scenario.sites;
  Route route{.src = src,
              .dst = dst,
              .key = key_of(seed, route_draw, src, dst),
              .packets_per_second = weight * scenario.traffic.packets_per_second,
              .flows = std::max(4U, static_cast<uint32_t>(weight * scenario.traffic.flows / scenario.total_weight()))};
  route.source_key = key_of(seed, route_draw, src, src);

  const double lane_ms = Chance(key_of(seed, lane_draw, std::min(src, dst), std::max(src, dst)))
                             .log_between(sites.least_delay_ms, sites.most_delay_ms);
  Chance asymmetry(route.key);
  const uint32_t shared_carriers = std::min(scenario.group_of(src).handoffs, scenario.group_of(dst).handoffs);
  for (uint32_t carrier = 0; carrier < std::max(1U, shared_carriers); ++carrier) {
    const double delay_ms = std::min(lane_ms * asymmetry.between(0.8, 1.25), sites.most_delay_ms);
    route.carrier_delays.push_back(from_millis(std::max(delay_ms, sites.least_delay_ms)));
  }

  const auto on_route = [&](const auto& rule) {
    return name_matches(rule.src, site_name(src)) && name_matches(rule.dst, site_name(dst));
  };
  std::ranges::copy_if(scenario.path, std::back_inserter(route.rules), on_route);
  std::ranges::copy_if(scenario.stream, std::back_inserter(route.streams), on_route);
  return route;
}

Nanos longest_journey(const Scenario& scenario) {
  const Traffic& traffic = scenario.traffic;
  double millis = scenario.sites.most_delay_ms + 50;
  if (traffic.identical_share + traffic.retransmitted_share > 0) millis += traffic.most_repeat_ms;
  for (const PathRule& rule : scenario.path)
    millis += rule.delay_ms + rule.jitter_ms + rule.queue_ms + rule.duplicate_after_ms;
  if (std::ranges::any_of(scenario.stream, &StreamRule::answered)) millis *= 2;
  for (const StreamRule& rule : scenario.stream) millis += (rule.run - 1) * rule.run_gap_ms;
  return from_millis(millis);
}

std::string clock_setting(const Tap& tap, const std::filesystem::path& folder) {
  const ClockRule& rule = tap.clock.rule;
  if (rule.source == Source::none) return "";
  if (rule.source == Source::declared) {
    return fmt::format("clock = {{ source = \"declared\", max_error_us = {} }}\n", rule.max_error_us);
  }
  return fmt::format("clock = {{ source = \"file\", path = {:?} }}\n", (folder / (tap.name + ".clock")).string());
}

}  // namespace

std::string site_name(size_t site) {
  constexpr std::array names{"north", "ops", "south", "east", "west", "polar", "island", "desert"};
  return site < names.size() ? names[site] : fmt::format("site{:03}", site + 1);
}

std::optional<size_t> new_home(const Scenario& scenario, const Route& route, const StreamRule& stream) {
  for (size_t site = 0; !stream.moved_to.empty() && site < scenario.site_count(); ++site) {
    if (site != route.src && site != route.dst && name_matches(stream.moved_to, site_name(site))) return site;
  }
  return {};
}

Nanos Clock::error_at(Nanos time) const {
  const double seconds = in_seconds(time);
  const double drifting = rule.source == Source::none ? seconds : std::max(0.0, seconds - rule.lost_at_s);
  const double slewed = rule.slew_ppm / 1e6 * std::clamp(seconds - rule.slew_at_s, 0.0, rule.slew_for_s);
  return offset + from_seconds(drift * drifting + slewed) +
         (seconds >= rule.step_at_s ? from_millis(rule.step_ms) : 0ns);
}

Result<std::shared_ptr<Emulation>> Emulation::create(Scenario scenario, uint64_t seed, Second start) {
  if (const Result<> limits = check_limits(scenario); !limits)
    return fail("{}: {}", scenario.name, limits.error().message);
  if (scenario.seed != 0) seed = key_of(seed, scenario.seed);
  std::shared_ptr<Emulation> emulation(new Emulation(std::move(scenario), seed, start));
  for (const Route& route : emulation->routes()) {
    if (route.stages.back().size() > most_taps_at_hubs)
      return fail("{}: a route's hubs may have {} hand-offs at most", emulation->scenario().name, most_taps_at_hubs);
  }
  return emulation;
}

Emulation::Emulation(Scenario scenario, uint64_t seed, Second start)
    : scenario_(std::move(scenario)),
      start_(start),
      longest_journey_(longest_journey(scenario_)),
      traffic_end_(from_seconds(scenario_.seconds)) {
  const Sites& shape = scenario_.sites;
  for (size_t index = 0; index < scenario_.site_count(); ++index) {
    const SiteGroup& group = scenario_.group_of(index);
    const double round_trip_ms = Chance(key_of(seed, link_draw, index))
                                     .log_between(shape.least_report_round_trip_ms, shape.most_report_round_trip_ms);
    Site& site = sites_.emplace_back(Site{.name = site_name(index), .report_round_trip = from_millis(round_trip_ms)});
    for (const auto& [position, count] :
         {std::pair(Position::edge, group.edges), {Position::handoff, group.handoffs}}) {
      for (uint32_t ordinal = 0; ordinal < count; ++ordinal) {
        site.taps.push_back(taps_.size());
        taps_.push_back(make_tap(scenario_, seed, index, position, static_cast<uint8_t>(ordinal)));
      }
    }
    for (size_t standby = 0; standby < scenario_.standby.size(); ++standby) {
      if (!ends_at(scenario_.standby[standby], index)) continue;
      site.taps.push_back(taps_.size());
      taps_.push_back(make_tap(scenario_, seed, index, Position::handoff, standby_ordinal(scenario_, standby)));
    }
  }

  const Demand demand = draw_demand(scenario_, seed);
  for (size_t src = 0; src < demand.size(); ++src) {
    for (const auto& [dst, weight] : demand[src]) {
      if (scenario_.traffic.one_way && dst < src) continue;
      sites_[src].routes.push_back(routes_.size());
      sites_[dst].routes.push_back(routes_.size());
      routes_.push_back(make_route(scenario_, seed, src, dst, weight));
    }
  }
  lay_out_detours(scenario_, sites_, routes_);
  for (Route& route : routes_) lay_out_stages(scenario_, sites_, taps_, route);
  link_routes();
  declare_tunnels();
}

void Emulation::link_routes() {
  for (size_t index = 0; index < routes_.size(); ++index) {
    Route& route = routes_[index];
    for (const size_t other : sites_[route.dst].routes) {
      if (routes_[other].dst == route.src) route.reverse = other;
    }
    for (const StreamRule& stream : route.streams) {
      const std::optional<size_t> home = new_home(scenario_, route, stream);
      if (!home) continue;
      std::vector<size_t>& guests = sites_[*home].guest_routes;
      for (const size_t guest : {index, route.reverse.value_or(index)}) {
        if (std::ranges::count(guests, guest) == 0) guests.push_back(guest);
      }
    }
  }
}

std::vector<const Route*> Emulation::routes_past(size_t site) const {
  std::vector<const Route*> past;
  const auto add = [&](const auto& indices) {
    for (const size_t index : indices) past.push_back(&routes_[index]);
  };
  add(sites_[site].routes);
  add(sites_[site].guest_routes);
  add(sites_[site].transit_routes);
  return past;
}

void Emulation::declare_tunnels() {
  const auto has_rewrite = [](std::span<const PathRule> rules, Rewrite kind) {
    return std::ranges::count(rules, kind, &PathRule::rewrite) > 0;
  };
  // A NAT may give a flow a port that tunnels use.
  const bool may_show_one = scenario_.traffic.vpn_per_second > 0 || has_rewrite(scenario_.path, Rewrite::public_nat);
  if (!scenario_.traffic.vpn_declared || !may_show_one) return;
  for (size_t site = 0; site < sites_.size(); ++site) {
    sites_[site].has_unrelated_tunnels = std::ranges::none_of(
        routes_past(site), [&](const Route* route) { return has_rewrite(route->rules, Rewrite::public_ipsec); });
  }
}

Result<config::NetworkPtr> Emulation::network(const std::filesystem::path& clock_folder) const {
  std::string text =
      fmt::format("[sampling]\none_in = {}\n\n[matching]\nloss_wait_ms = {}\n",
                  scenario_.is_auto ? "\"auto\"" : std::to_string(scenario_.one_in), scenario_.loss_wait_ms);
  for (size_t site = 0; site < sites_.size(); ++site) {
    text += fmt::format("\n[[site]]\nname = \"{}\"\nprefixes = [\"{}/16\", \"2001:db8:{:x}::/48\"]\nlink_mbps = {}\n",
                        sites_[site].name, format_address(host_address(site, 0, false)), site + 1,
                        scenario_.group_of(site).link_mbps);
    std::vector<std::string> hubs;
    std::ranges::transform(sites_[site].via, std::back_inserter(hubs), site_name);
    if (!hubs.empty()) text += fmt::format("via = [\"{}\"]\n", fmt::join(hubs, "\", \""));
    if (declares_tunnels_unrelated(site)) text += "outside_tunnels = \"unrelated\"\n";
  }
  for (const Tap& tap : taps_) {
    const bool edge = tap.position == Position::edge;
    text += fmt::format("\n[[probe]]\nname = \"{}\"\nsite = \"{}\"\nposition = \"{}\"\n{}", tap.name,
                        sites_[tap.site].name, edge ? "edge" : "handoff", clock_setting(tap, clock_folder));
    if (!edge) text += fmt::format("carrier = \"carrier-{:c}\"\n", 'a' + tap.ordinal);
    if (!edge && !scenario_.standby.empty()) text += fmt::format("circuit = \"circuit-{:c}\"\n", 'a' + tap.ordinal);
  }
  const auto watch = [&](uint32_t port, uint32_t one_in) {
    text += fmt::format("\n[[watch]]\nname = \"port-{0}\"\ndst_port = {0}\none_in = {1}\n", port, one_in);
  };
  for (const StreamRule& stream : scenario_.stream) {
    if (stream.watch_one_in > 0) watch(stream.dst_port, stream.watch_one_in);
  }
  if (scenario_.traffic.watched_share > 0) watch(watched_port, 1);
  text += multicast_tables(*this);
  if (!scenario_.network.empty()) text += "\n" + scenario_.network;
  return config::parse_network(std::move(text), "the network of " + scenario_.name);
}

Nanos Emulation::stamp(const Tap& tap, Nanos time) const {
  return std::chrono::seconds(start_) + time + tap.clock.error_at(time);
}

void Emulation::end_traffic_by(Nanos time) { traffic_end_ = std::min(traffic_end(), std::max(time, 0ns)); }

Nanos Emulation::capture_end() const { return last_arrival() + std::chrono::milliseconds(scenario_.loss_wait_ms) + 2s; }

Address host_address(size_t site, uint16_t host, bool ipv6) {
  const auto number = static_cast<uint8_t>(site + 1);
  const auto block = static_cast<uint8_t>((site + 1) >> 8);
  // Each site has a /16. Those after the 255th lie beyond 10.0.0.0/8, which is harmless, since no frame is sent.
  const auto first = static_cast<uint8_t>(10 + block);
  const auto high = static_cast<uint8_t>(host >> 8);
  const auto low = static_cast<uint8_t>(host);
  if (!ipv6) return {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, first, number, high, low};
  // Like real hosts, these sit on a few subnets and have interface identifiers that look random.
  Address address{0x20, 0x01, 0x0d, 0xb8, block, number, 0, static_cast<uint8_t>(high & 0x0f)};
  const uint64_t identifier = key_of(site, host);
  std::memcpy(&address[8], &identifier, sizeof identifier);
  return address;
}

}  // namespace sojourn::emulator
