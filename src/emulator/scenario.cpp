#include "emulator/scenario.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <toml++/toml.h>

#include <boost/describe.hpp>
#include <boost/mp11/algorithm.hpp>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace sojourn::emulator {

BOOST_DESCRIBE_STRUCT(Window, (), (from_s, until_s, story, every_s))
BOOST_DESCRIBE_STRUCT(SiteGroup, (), (count, edges, handoffs, link_mbps))
BOOST_DESCRIBE_STRUCT(Spokes, (SiteGroup), (weight, hubs))
BOOST_DESCRIBE_STRUCT(Cluster, (), (collectors, zones, cores, memory_gib))
BOOST_DESCRIBE_STRUCT(Sites, (SiteGroup),
                      (peers, least_delay_ms, most_delay_ms, least_report_round_trip_ms, most_report_round_trip_ms))
BOOST_DESCRIBE_STRUCT(Traffic, (),
                      (packets_per_second, flows, ipv6_share, replaced_share, hot_lane_share, watched_share, loss_share,
                       identical_share, retransmitted_share, least_repeat_ms, most_repeat_ms, one_way, every_frame,
                       unkept_apart, chatter, chatter_gap_ms, jitter, browsing_per_second, vpn_per_second, vpn_from_s,
                       vpn_declared))
BOOST_DESCRIBE_STRUCT(PathRule, (Window),
                      (src, dst, hop, carrier, leg, multicast_only, share, loss_share, burst_ms, delay_ms, jitter_ms,
                       queue_ms, duplicate_after_ms, fail_over, remark, fragment, rewrite, host_share, torn_share,
                       both_carriers))
BOOST_DESCRIBE_STRUCT(ViaRule, (Window), (src, dst, hubs, one_way, same_hub, turn_round, flow_share))
BOOST_DESCRIBE_STRUCT(StandbyRule, (Window), (between))
BOOST_DESCRIBE_STRUCT(LeaveRule, (Window), (site, group, lingers_s, others_stay))
BOOST_DESCRIBE_STRUCT(TapRule, (Window),
                      (probe, missed_share, declared, doubled, sees_siblings, offload, copies, each_copy, inbound_only,
                       disguise, lldp_gap_s, most_copy_gap_ms, copies_lose_hops))
BOOST_DESCRIBE_STRUCT(FramingRule, (), (probe, wrap, trailer, unfinished_checksums, snap_length, sliced))
BOOST_DESCRIBE_STRUCT(ClockRule, (),
                      (probe, source, max_error_us, offset_ms, drift_ppm, step_at_s, step_ms, lost_at_s, story,
                       slew_ppm, slew_at_s, slew_for_s))
BOOST_DESCRIBE_STRUCT(StreamRule, (Window),
                      (src, dst, per_second, dst_port, cycle, run, run_gap_ms, tail_differs, scan, watch_one_in, flows,
                       fragmented, least_ttl, most_ttl, answered, to_router, stray, moved_to, moved_at_s, group,
                       fed_by))
BOOST_DESCRIBE_STRUCT(CutRule, (Window), (probe))
BOOST_DESCRIBE_STRUCT(KillRule, (Window), (collector))
BOOST_DESCRIBE_STRUCT(Scenario, (),
                      (about, seed, seconds, one_in, loss_wait_ms, least_decided_share, axis_tolerance_ms, network,
                       cluster, sites, spokes, traffic, path, via, standby, leave, tap, framing, clock, stream, cut,
                       kill))

namespace {

namespace describe = boost::describe;

constexpr BuiltInScenario built_in[] = {
#include "built_in_scenarios.inc"
};

constexpr double largest_number = 1e8;
constexpr uintmax_t largest_file_bytes = 1 << 20;

auto mistake(const toml::node& node, std::string_view key, std::string_view remedy) {
  return fail("line {}: `{}` {}", node.source().begin.line, key, remedy);
}

Result<> read(const toml::node& node, std::string_view key, double& out) {
  const double least = key == "step_ms" || key == "slew_ppm" ? -largest_number : 0;
  const double most = key.ends_with("share") ? 1 : largest_number;
  const auto number = node.value<double>();
  if (!number || !(least <= *number && *number <= most)) {
    return mistake(node, key, fmt::format("must be a number from {} to {}", least, most));
  }
  out = *number;
  return {};
}

Result<> read(const toml::node& node, std::string_view key, uint32_t& out) {
  double number = 0;
  SOJOURN_TRY(read(node, key, number));
  if (!node.is_integer()) return mistake(node, key, "must be a whole number");
  out = static_cast<uint32_t>(number);
  return {};
}

Result<> read(const toml::node& node, std::string_view key, bool& out) {
  if (!node.is_boolean()) return mistake(node, key, "must be true or false");
  out = node.value_or(false);
  return {};
}

Result<> read(const toml::node& node, std::string_view key, std::string& out) {
  if (!node.is_string()) return mistake(node, key, "must be text in quotes");
  out = node.value_or("");
  return {};
}

template <typename Enum>
requires std::is_enum_v<Enum> Result<> read(const toml::node& node, std::string_view key, Enum& out) {
  if (describe::enum_from_string(node.value_or(""), out)) return {};
  std::vector<std::string_view> names;
  boost::mp11::mp_for_each<describe::describe_enumerators<Enum>>([&](auto value) { names.push_back(value.name); });
  return mistake(node, key, fmt::format("must be one of: {}", fmt::join(names, ", ")));
}

template <typename Rule>
Result<> read(const toml::node& node, std::string_view key, std::vector<Rule>& out);

template <typename Struct,
          typename Members = describe::describe_members<Struct, describe::mod_public | describe::mod_inherited>>
Result<> read(const toml::node& node, std::string_view key, Struct& out) {
  if (!node.is_table()) return mistake(node, key, "must be a table");
  for (const auto& entry : *node.as_table()) {
    std::vector<std::string_view> names;
    std::optional<Result<>> outcome;
    boost::mp11::mp_for_each<Members>([&](auto member) {
      names.push_back(member.name);
      if (entry.first == member.name) outcome = read(entry.second, member.name, out.*member.pointer);
    });
    if (!outcome) return mistake(entry.second, entry.first, fmt::format("is not one of: {}", fmt::join(names, ", ")));
    SOJOURN_TRY(*outcome);
  }
  return {};
}

template <typename Rule>
Result<> read(const toml::node& node, std::string_view key, std::vector<Rule>& out) {
  if (!node.is_array()) return mistake(node, key, fmt::format("must be written [[{}]]", key));
  for (const toml::node& element : *node.as_array()) SOJOURN_TRY(read(element, key, out.emplace_back()));
  return {};
}

}  // namespace

size_t Scenario::site_count() const {
  size_t count = sites.count;
  for (const Spokes& group : spokes) count += group.count;
  return count;
}

const Spokes* Scenario::spokes_of(size_t site) const {
  size_t first = sites.count;
  for (const Spokes& group : spokes) {
    if (first <= site && site < first + group.count) return &group;
    first += group.count;
  }
  return nullptr;
}

const SiteGroup& Scenario::group_of(size_t site) const {
  if (const Spokes* group = spokes_of(site)) return *group;
  return sites;
}

double Scenario::total_weight() const {
  double weight = sites.count;
  for (const Spokes& group : spokes) weight += 2 * group.weight * group.count;
  return weight;
}

std::span<const BuiltInScenario> built_in_scenarios() { return built_in; }

Result<Scenario> parse_scenario(std::string_view text, const std::string& name) {
  Scenario scenario{.name = name};
  try {
    toml::table table = toml::parse(text);
    scenario.is_auto = table["one_in"] == "auto";
    if (scenario.is_auto) table.insert_or_assign("one_in", 1);
    if (const Result<> outcome = read(table, "", scenario); !outcome)
      return fail("{}, {}", name, outcome.error().message);
  } catch (const toml::parse_error& error) {
    return fail("{}, line {}: {}", name, error.source().begin.line, error.description());
  }
  return scenario;
}

Result<Scenario> load_scenario(const std::string& name) {
  std::vector<std::string_view> names;
  for (const BuiltInScenario& scenario : built_in) {
    if (scenario.name == name) return parse_scenario(scenario.text, name);
    names.push_back(scenario.name);
  }
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(name, error);
  const std::ifstream file(name);
  if (error || !file) return fail("{} is neither a readable file nor one of: {}", name, fmt::join(names, ", "));
  if (size > largest_file_bytes) return fail("{} is too large for a scenario: the limit is 1 MiB", name);
  std::ostringstream text;
  text << file.rdbuf();
  return parse_scenario(text.str(), name);
}

bool name_matches(const std::string& pattern, const std::string& name) {
  return fnmatch(pattern.c_str(), name.c_str(), FNM_EXTMATCH) == 0;
}

}  // namespace sojourn::emulator
