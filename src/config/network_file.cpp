// Turns the network file's text into a Network, or into its first mistake.

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <fstream>
#include <map>
#include <set>

#include "config/crowded_lane.h"
#include "config/network.h"
#include "config/routes.h"
#include "config/section.h"
#include "config/stated_traffic.h"
#include "config/tunnels.h"
#include "config/watches.h"

namespace sojourn::config {
namespace {

constexpr size_t most_probes = 8192;
constexpr size_t most_collectors = 48;
constexpr size_t most_windows = 4096;
constexpr size_t most_rules = 65'536;

bool is_control(unsigned char c) { return c < 0x20 || c == 0x7f; }

Nanos scaled(double count, Nanos unit) { return Nanos(std::llround(count * static_cast<double>(unit.count()))); }

/// A label is only ever shown, so nearly any text will do.
std::optional<std::string> read_label(const Section& section, std::string_view key) {
  auto label = section.text(key);
  if (label && !is_label(*label)) {
    section.refuse(key, "{} must have 1 to {} bytes and no control characters", key, longest_name);
  }
  return label;
}

/// The names given so far to one kind of thing.
class Names {
 public:
  explicit Names(std::string_view kind) : kind_(kind) {}

  std::string declare(const Section& section) {
    section.require("name", fmt::format("\"my-{}\"", kind_));
    std::string name = *read_label(section, "name");
    const auto [earlier, fresh] = by_id_.try_emplace(id_of(name), Declared{name, section.line("name")});
    if (fresh) return name;
    if (earlier->second.name == name) {
      section.refuse("name", "{} \"{}\" is already defined on line {}; rename or remove one", kind_, name,
                     earlier->second.line);
    }
    section.refuse("name", "the names \"{}\" and \"{}\" (line {}) happen to have the same hash; change either", name,
                   earlier->second.name, earlier->second.line);
  }

  /// A process's name also goes into file names, certificates and NAME=VALUE arguments.
  std::string declare_process(const Section& section) {
    std::string name = declare(section);
    const auto is_letter = [](unsigned char c) { return std::isalnum(c) != 0 || c >= 0x80; };
    const auto is_safe = [&](char c) { return is_letter(c) || c == '-' || c == '_' || c == '.'; };
    if (!is_letter(name.front()) || !std::ranges::all_of(name, is_safe)) {
      section.refuse("name",
                     "the {} name \"{}\" must start with a letter or digit, and hold only those, '-', '_' and '.'",
                     kind_, name);
    }
    return name;
  }

  [[nodiscard]] std::optional<uint32_t> refer(const Section& section, std::string_view key) const {
    const auto name = section.text(key);
    return name ? std::optional(refer({*name, section.line(key)})) : std::nullopt;
  }

  [[nodiscard]] uint32_t refer(const Section::NameAt& reference) const {
    const std::string& name = reference.name;
    if (const auto found = by_id_.find(id_of(name)); found != by_id_.end() && found->second.name == name) {
      return found->first;
    }
    std::vector<std::string_view> known;
    known.reserve(by_id_.size());
    for (const auto& [id, declared] : by_id_) known.emplace_back(declared.name);
    std::ranges::sort(known);
    throw Mistake{reference.line, fmt::format("no [[{}]] is named \"{}\"{}", kind_, name, suggest(name, known))};
  }

 private:
  struct Declared {
    std::string name;
    size_t line = 0;
  };
  std::string_view kind_;
  std::map<uint32_t, Declared> by_id_;
};

/// As in `clock = "chrony"`.
ClockSettings read_bare_clock(const Section& probe) {
  ClockSettings clock;
  clock.source = static_cast<ClockSource>(*probe.choice("clock", clock_source_names));
  if (clock.source == ClockSource::declared)
    probe.refuse("clock",
                 R"(a declared clock needs its error: write clock = {{ source = "declared", max_error_us = 25 }})");
  return clock;
}

ClockSettings read_clock_table(const Section& probe) {
  const Section section =
      probe.table("clock", {"source", "max_error_us", "path", "max_drift_ppm", "holdover_drift_ppm"});
  ClockSettings clock;
  clock.source = static_cast<ClockSource>(section.choice("source", clock_source_names).value_or(0));
  if (clock.source == ClockSource::declared) section.require("max_error_us", "25");
  if (clock.source == ClockSource::none && section.has("max_error_us")) {
    section.refuse("max_error_us", "max_error_us needs a clock source; add source = \"declared\", or remove it");
  }
  if (clock.source != ClockSource::file && clock.source != ClockSource::chrony && section.has("path")) {
    section.refuse("path", R"(only the sources "chrony" and "file" have a path; remove it)");
  }
  if (const auto error = section.number("max_error_us", 0, 60e6)) clock.max_error = scaled(*error, 1us);
  clock.path = section.text("path").value_or("");
  clock.max_drift_ppm = section.number("max_drift_ppm", 0, 1000).value_or(clock.max_drift_ppm);
  clock.holdover_drift_ppm = section.number("holdover_drift_ppm", 0, 1000).value_or(clock.holdover_drift_ppm);
  return clock;
}

ClockSettings read_clock(const Section& probe) {
  ClockSettings clock = probe.has_text("clock") ? read_bare_clock(probe) : read_clock_table(probe);
  if (clock.source == ClockSource::file && clock.path.empty()) clock.path = "/run/sojourn/clock";
  return clock;
}

/// A circuit's far end may have no probe yet. But where hand-offs of two sites can each reach nothing, they are one
/// circuit under two names. `sections` and the network's probes are both in the file's order.
void refuse_misspelt_circuits(const Network& network, std::span<const Section> sections) {
  std::map<std::string_view, std::set<SiteId>> sites_by_circuit;
  std::set<SiteId> with_handoffs;
  for (const Probe& probe : network.probes) {
    if (probe.position == Position::handoff) with_handoffs.insert(probe.site);
  }
  for (const Probe& probe : network.probes) {
    if (probe.position == Position::handoff || !with_handoffs.contains(probe.site))
      sites_by_circuit[probe.circuit].insert(probe.site);
  }
  const auto is_stranded = [&](const Probe& probe) {
    const auto is_own = [&](SiteId site) { return site == probe.site; };
    return !probe.circuit.empty() && sites_by_circuit[probe.circuit].size() == 1 &&
           std::ranges::all_of(sites_by_circuit[""], is_own);
  };
  const auto first = std::ranges::find_if(network.probes, is_stranded);
  std::vector<std::string_view> others;
  for (auto other = first; other != network.probes.end(); ++other) {
    if (other->site != first->site && is_stranded(*other)) others.emplace_back(other->circuit);
  }
  if (others.empty()) return;
  sections[first - network.probes.begin()].refuse("circuit", "no other site has a hand-off on circuit \"{}\"{}",
                                                  first->circuit, suggest(first->circuit, others));
}

class NetworkReader {
 public:
  explicit NetworkReader(const toml::table& document)
      : top_(document, "the file's top level",
             {"sampling", "matching", "site", "probe", "tunnel", "watch", "multicast", "min_delay", "collector", "sla",
              "maintenance", "retention"}) {}

  Network read() && {
    read_settings();
    read_sites();
    read_probes();
    read_tunnels();
    read_vias();
    read_stated_traffic();
    read_multicast();
    read_watches();
    read_min_delays();
    read_collectors();
    read_slas();
    read_maintenance();
    read_retention();
    return std::move(network_);
  }

  std::map<SiteId, StatedTraffic> read_only_traffic() && {
    read_sites();
    return read_stated_traffic();
  }

 private:
  void read_settings() {
    const Section sampling = top_.table("sampling", {"one_in", "key_epoch"});
    network_.is_auto = sampling.has_text("one_in");
    if (network_.is_auto && sampling.text("one_in") != "auto")
      sampling.refuse("one_in", R"(one_in must be "auto", or a power of two with no quotes)");
    network_.one_in = network_.is_auto ? 1 : read_one_in(sampling).value_or(network_.one_in);
    network_.key_epoch = sampling.integer<uint32_t>("key_epoch").value_or(network_.key_epoch);
    const Section matching = top_.table("matching", {"loss_wait_ms", "outside_tunnels"});
    if (const auto wait = matching.integer<uint32_t>("loss_wait_ms", 1, 60'000)) network_.loss_wait = *wait * 1ms;
    outside_tunnels_ = read_outside_tunnels(matching);
  }

  /// Whether the section has a key that releases below `level` would refuse.
  bool has_newer_key(const Section& section, std::string_view key, Level level) {
    if (section.has(key) && level > network_.needed_level) {
      network_.needed_level = level;
      network_.newest_key = key;
    }
    return section.has(key);
  }

  OutsideTunnels read_outside_tunnels(const Section& section) {
    if (!has_newer_key(section, "outside_tunnels", 3)) return outside_tunnels_;
    return static_cast<OutsideTunnels>(*section.choice("outside_tunnels", outside_tunnels_names));
  }

  [[nodiscard]] std::vector<Section> site_tables() const {
    return top_.tables("site", most_sites,
                       {"name", "prefixes", "link_mbps", "via", "outside_tunnels", "packets_per_second",
                        "watched_per_second", "talks_to"});
  }
  Site& site_with(SiteId id) { return *std::ranges::lower_bound(network_.sites, id, {}, &Site::id); }

  void read_sites() {
    for (const Section& section : site_tables()) {
      Site& site = network_.sites.emplace_back();
      site.name = sites_.declare(section);
      site.id = id_of(site.name);
      section.require("prefixes", "[\"10.2.0.0/16\"]");
      for (const Section::PrefixAt& prefix : section.prefixes("prefixes")) listed_prefixes_.give(site, prefix, false);
      site.link_mbps = section.number("link_mbps", 0.1, 10e6).value_or(site.link_mbps);
      site.link_assumed = !section.has("link_mbps");
      site.link_declared_at = std::to_string(section.line("link_mbps"));
      site.outside_tunnels = read_outside_tunnels(section);
    }
    if (network_.sites.empty()) top_.refuse("site", "the file has no site; add a [[site]] with a name and prefixes");
    std::ranges::sort(network_.sites, {}, &Site::id);
  }

  void read_probes() {
    const std::vector<Section> sections =
        top_.tables("probe", most_probes, {"name", "site", "position", "clock", "carrier", "circuit", "mirror_from"});
    for (const Section& section : sections) {
      Probe& probe = network_.probes.emplace_back();
      probe.name = probes_.declare_process(section);
      probe.id = id_of(probe.name);
      section.require("site", fmt::format("\"{}\"", network_.sites.front().name));
      probe.site = *sites_.refer(section, "site");
      section.require("position", R"("edge" (LAN side) or "handoff" (WAN side))");
      probe.position = static_cast<Position>(*section.choice("position", position_names));
      probe.clock = read_clock(section);
      probe.carrier = read_label(section, "carrier").value_or("");
      probe.circuit = read_label(section, "circuit").value_or("");
      if (!probe.circuit.empty() && probe.position != Position::handoff)
        section.refuse("circuit", R"(only a hand-off ends a circuit; remove circuit, or set position = "handoff")");
      if (has_newer_key(section, "mirror_from", 3)) {
        std::ranges::transform(section.prefixes("mirror_from", true), std::back_inserter(probe.mirror_from.emplace()),
                               &Section::PrefixAt::prefix);
      }

      Site& site = site_with(probe.site);
      if (site.probes.size() == most_probes_per_site) {
        section.refuse("site", "site \"{}\" already has the limit of {} probes; split it into two sites", site.name,
                       most_probes_per_site);
      }
      site.probes.push_back(probe.id);
    }
    if (network_.probes.empty()) {
      top_.refuse("probe", "the file has no probe; add a [[probe]] with a name, site and position");
    }
    refuse_misspelt_circuits(network_, sections);
    std::ranges::sort(network_.probes, {}, &Probe::id);
    for (Site& site : network_.sites) {
      std::ranges::sort(site.probes, {}, [&](ProbeId id) -> const std::string& { return network_.probe(id)->name; });
    }
  }

  void read_tunnels() {
    if (!has_newer_key(top_, "tunnel", 3)) return;
    std::set<std::string_view> named;
    for (const Probe& probe : network_.probes) named.insert(probe.circuit);
    named.erase("");
    const std::vector<std::string_view> circuits(named.begin(), named.end());
    PrefixOwners owners = listed_prefixes_;
    for (const Section& section : top_.tables("tunnel", most_rules, {"sites", "outer", "circuit"})) {
      section.require("sites", R"(["west", "ops"])");
      std::vector<Site*> sites;
      for (const Section::NameAt& name : section.names("sites")) sites.push_back(&site_with(sites_.refer(name)));
      for (const TunnelEnd& end : read_tunnel_ends(section, sites, listed_prefixes_))
        owners.give(*end.site, end.outer, true);
      check_tunnel_circuit(section, circuits);
    }
  }

  std::map<SiteId, StatedTraffic> read_stated_traffic() {
    std::map<SiteId, StatedTraffic> traffic;
    std::set<Lane> listed;
    std::set<SiteId> without_lists;
    for (const Section& section : site_tables()) {
      const SiteId site = *sites_.refer(section, "name");
      const auto rate = [&](std::string_view key) {
        return has_newer_key(section, key, 3) ? section.number(key, 0, 1e10) : std::nullopt;
      };
      traffic[site] = {rate("packets_per_second"), rate("watched_per_second")};
      if (!has_newer_key(section, "talks_to", 3)) without_lists.insert(site);
      for (const Section::NameAt& named : section.names("talks_to")) {
        const SiteId peer = sites_.refer(named);
        if (peer == site)
          throw Mistake{named.line, fmt::format("\"{}\" is the site itself; remove it from talks_to", named.name)};
        listed.insert(Lane::between(site, peer));
      }
    }
    for (const SiteId site : without_lists) traffic[site].peers = without_lists.size() - 1;
    for (const Lane lane : listed) {
      for (const SiteId end : {lane.low, lane.high}) ++traffic[end].peers;
    }
    return traffic;
  }

  void read_vias() {
    const auto is_handoff = [&](ProbeId id) { return network_.probe(id)->position == Position::handoff; };
    for (const Section& section : site_tables()) {
      Site& site = site_with(*sites_.refer(section, "name"));
      for (const Section::NameAt& named : section.names("via")) {
        const Site& hub = site_with(sites_.refer(named));
        if (hub.id == site.id)
          throw Mistake{named.line,
                        fmt::format("site \"{}\" cannot pass through itself; remove it from via", hub.name)};
        if (std::ranges::none_of(hub.probes, is_handoff)) {
          throw Mistake{named.line, fmt::format("site \"{}\" has no hand-off probe to see traffic pass; add one, or "
                                                "remove the site from via",
                                                hub.name)};
        }
        site.via.push_back(hub.id);
      }
      if (site.via.size() > most_via_sites)
        section.refuse("via", "via may list at most {} sites; keep those that its traffic passes", most_via_sites);
      std::ranges::sort(site.via);
    }
    const std::optional<Lane> crowded = find_crowded_lane(network_);
    if (!crowded) return;
    for (const Section& section : site_tables()) {
      const SiteId site = *sites_.refer(section, "name");
      if (site_with(site).via.empty() || (site != crowded->low && site != crowded->high)) continue;
      section.refuse("via",
                     "traffic between \"{}\" and \"{}\" could pass over {} probes; give each hand-off on its way a "
                     "circuit, or list fewer sites",
                     site_with(crowded->low).name, site_with(crowded->high).name, most_probes_per_route);
    }
  }

  void read_multicast() {
    std::map<Prefix, size_t> lines;
    for (const Section& section : top_.tables("multicast", most_multicast_tables, {"groups", "receivers", "fed_by"})) {
      section.require("groups", R"(["239.1.0.0/16"])");
      section.require("receivers", fmt::format("[\"{}\"]", network_.sites.front().name));
      Multicast& multicast = network_.multicast.emplace_back();
      for (const auto& [groups, line] : section.prefixes("groups")) {
        const std::string text = format_prefix(groups);
        if (!is_multicast(groups))
          throw Mistake{line, fmt::format("{} is not multicast; use groups within 224.0.0.0/4 or ff00::/8", text)};
        if (is_link_local_multicast(groups))
          throw Mistake{line, fmt::format("traffic to {} never leaves its link; remove it from groups", text)};
        if (const auto [earlier, fresh] = lines.try_emplace(groups, line); !fresh) {
          throw Mistake{line, fmt::format("{} is already listed on line {}; list it once, with all its receivers", text,
                                          earlier->second)};
        }
        multicast.groups.push_back(groups);
      }
      for (const Section::NameAt& named : section.names("receivers"))
        multicast.receivers.push_back(sites_.refer(named));
      if (multicast.receivers.empty()) section.refuse("receivers", "receivers is empty; list at least one site");
      std::ranges::sort(multicast.receivers);
      if (has_newer_key(section, "fed_by", 3)) read_feeds(section, multicast);
    }
  }

  void read_feeds(const Section& section, Multicast& multicast) {
    std::vector<std::string_view> receivers;
    receivers.reserve(multicast.receivers.size());
    for (const SiteId receiver : multicast.receivers) receivers.emplace_back(site_with(receiver).name);
    const Section feeds = section.table_with("fed_by", receivers);
    for (const SiteId receiver : multicast.receivers) {
      const std::string& name = site_with(receiver).name;
      if (!feeds.has(name)) continue;
      Multicast::Feed& feed = multicast.fed_by.emplace_back(Multicast::Feed{.receiver = receiver});
      for (const Section::NameAt& named : feeds.names(name)) {
        if (named.name == "source") {
          feed.by_source = true;
          continue;
        }
        const SiteId hub = sites_.refer(named);
        const auto lists_it = [&](const Site& site) { return std::ranges::binary_search(site.via, hub); };
        if (hub == receiver) feeds.refuse(name, R"("{}" cannot feed itself; name a hub, or "source")", name);
        if (std::ranges::none_of(network_.sites, lists_it))
          feeds.refuse(name, R"("{}" is in no site's via, so no traffic passes it; add it there, or write "source")",
                       named.name);
        feed.hubs.push_back(hub);
      }
      if (!feed.by_source && feed.hubs.empty())
        feeds.refuse(name, R"(fed_by names nothing for "{}"; name a hub, or "source")", name);
      std::ranges::sort(feed.hubs);
    }
  }

  void read_watches() {
    for (const Section& section : top_.tables(
             "watch", most_watches, {"name", "src", "dst", "proto", "src_port", "dst_port", "dscp", "one_in"})) {
      read_watch(section, watches_.declare(section), network_);
    }
  }

  void read_min_delays() {
    std::map<std::pair<ProbeId, ProbeId>, size_t> lines;
    for (const Section& section : top_.tables("min_delay", most_rules, {"from", "to", "delay_us"})) {
      section.require("from", "\"north-h1\"");
      section.require("to", "\"ops-h1\"");
      section.require("delay_us", "19000");
      const MinDelay floor{*probes_.refer(section, "from"), *probes_.refer(section, "to"),
                           scaled(*section.number("delay_us", 0, 60e6), 1us)};
      if (floor.from == floor.to) section.refuse("to", "from and to are the same probe; name two different ones");
      if (const auto [earlier, fresh] = lines.try_emplace({floor.from, floor.to}, section.line("from")); !fresh) {
        section.refuse("from", "these probes already have a min_delay on line {}; keep one", earlier->second);
      }
      if (floor.delay >= network_.loss_wait) {
        section.refuse("delay_us", "with this delay every packet would be lost; lower it, or raise loss_wait_ms");
      }
      network_.min_delays.push_back(floor);
    }
  }

  void read_collectors() {
    Names names("collector");
    for (const Section& section : top_.tables("collector", most_collectors, {"name", "address", "site", "zone"})) {
      std::string name = names.declare_process(section);
      section.require("address", "\"c1.example.net:7441\"");
      const auto address = parse_endpoint(*section.text("address"));
      if (!address) section.refuse("address", "address: {}", address.error().message);
      if (address->port == 0) section.refuse("address", "address: give the port that the collector listens on, not 0");
      for (const Collector& other : network_.collectors) {
        if (other.member.address != *address) continue;
        section.refuse("address", "collector \"{}\" already has this address; give each its own", other.member.name);
      }
      network_.collectors.push_back(
          {{std::move(name), *address}, sites_.refer(section, "site"), read_label(section, "zone").value_or("")});
    }
  }

  void read_slas() {
    for (const Section& section :
         top_.tables("sla", most_rules,
                     {"src_site", "dst_site", "carrier", "max_loss_percent", "max_p99_delay_ms", "min_coverage_percent",
                      "min_availability_percent", "max_p99_variation_ms", "watch"})) {
      Sla sla{.src_site = sites_.refer(section, "src_site"),
              .dst_site = sites_.refer(section, "dst_site"),
              .carrier = read_label(section, "carrier"),
              .max_loss_percent = section.number("max_loss_percent", 0, 100),
              .min_coverage_percent = section.number("min_coverage_percent", 0, 100),
              .min_availability_percent = section.number("min_availability_percent", 0, 100)};
      if (const auto delay = section.number("max_p99_delay_ms", 0, 60'000)) sla.max_p99_delay = scaled(*delay, 1ms);
      if (const auto most = section.number("max_p99_variation_ms", 0, 60'000))
        sla.max_p99_variation = scaled(*most, 1ms);
      if (watches_.refer(section, "watch")) sla.watch = *section.text("watch");
      if (sla.carrier && std::ranges::find(network_.probes, *sla.carrier, &Probe::carrier) == network_.probes.end()) {
        section.refuse("carrier", "no probe has carrier = \"{}\"; add that to its hand-off probes", *sla.carrier);
      }
      network_.slas.push_back(std::move(sla));
    }
  }

  /// Its names are not checked, since a window outlives a renaming and keeps the names of its time.
  void read_maintenance() {
    for (const Section& section : top_.tables("maintenance", most_windows, {"start", "end", "carrier", "site"})) {
      section.require("start", "2026-01-31T02:00:00Z");
      section.require("end", "2026-01-31T04:00:00Z");
      const Maintenance& window = network_.maintenance.emplace_back(
          Maintenance{*section.time("start"), *section.time("end"), read_label(section, "carrier").value_or(""),
                      read_label(section, "site").value_or("")});
      if (window.end <= window.start) section.refuse("end", "end must be later than start");
    }
  }

  void read_retention() {
    const Section section =
        top_.table("retention", {"flow_seconds_days", "flow_minutes_days", "path_hours_days", "disk_cap_gib"});
    const auto read_age = [&](std::string_view key, Nanos& age) {
      if (const auto days = section.number(key, 0.0001, 36'500)) age = scaled(*days, 24h);
    };
    Retention& retention = network_.retention;
    read_age("flow_seconds_days", retention.flow_seconds);
    read_age("flow_minutes_days", retention.flow_minutes);
    read_age("path_hours_days", retention.path_hours);
    if (const auto gib = section.number("disk_cap_gib", 0.001, 1e6)) {
      retention.disk_cap_bytes = static_cast<uint64_t>(std::ldexp(*gib, 30));
    }
  }

  Section top_;
  Names sites_{"site"};
  Names probes_{"probe"};
  Names watches_{"watch"};
  Network network_;
  PrefixOwners listed_prefixes_;                              // Under `prefixes`, and not by a tunnel.
  OutsideTunnels outside_tunnels_ = OutsideTunnels::unknown;  // For the sites that do not say.
};

/// Where the comment or string that starts at `at` has its last character, or `at` if none starts there.
size_t end_of_text_at(std::string_view text, size_t at) {
  const char mark = text[at];
  if (mark == '#') return std::min(text.find('\n', at), text.size()) - 1;
  if (mark != '"' && mark != '\'') return at;
  const std::string triple(3, mark);
  const std::string_view fence = text.substr(at, text.substr(at).starts_with(triple) ? 3 : 1);
  for (at += fence.size(); at < text.size() && !text.substr(at).starts_with(fence); ++at) {
    if (mark == '"' && text[at] == '\\') ++at;
  }
  // A string of several lines may end in quotes of its own.
  return fence.size() == 1 ? at : std::min(text.find_first_not_of(mark, at), text.size()) - 1;
}

/// toml++ recurses once for each part of a dotted key, with no limit of its own. The keys of nested tables and lists
/// add up.
void refuse_endless_keys(std::string_view text) {
  constexpr size_t most_dots = 1000;
  std::vector<size_t> dots_outside{0};  // For each open bracket, those of the keys that lead to it.
  size_t dots = 0;
  for (size_t at = 0; at < text.size(); at = end_of_text_at(text, at) + 1) {
    const char c = text[at];
    if (c == '{' || c == '[') dots_outside.push_back(dots);
    if ((c == '}' || c == ']') && dots_outside.size() > 1) dots_outside.pop_back();
    if (c == '\n' || c == ',') dots = dots_outside.back();
    if (c == '.' && ++dots > most_dots) {
      const size_t line = 1 + std::ranges::count(text.substr(0, at), '\n');
      throw Mistake{line, "this key has too many parts; is this the right file?"};
    }
  }
}

/// Messages quote the file, which must not be able to send commands to a terminal or forge a line of a log.
Error describe(const std::string& file_name, Mistake mistake) {
  std::ranges::replace_if(mistake.message, is_control, '?');
  return {fmt::format("{}:{}: {}", file_name, mistake.line, mistake.message)};
}

}  // namespace

bool is_label(std::string_view text) {
  return !text.empty() && text.size() <= longest_name && std::ranges::none_of(text, is_control);
}

Result<NetworkPtr> parse_network(std::string text, const std::string& file_name) {
  if (text.size() > largest_file_bytes) {
    return fail("{}: a network file may have at most {} MiB; is this the right file?", file_name,
                largest_file_bytes >> 20);
  }
  try {
    refuse_endless_keys(text);
    const toml::table document = toml::parse(text);
    auto network = std::make_shared<Network>(NetworkReader(document).read());
    network->text = std::move(text);
    for (Site& site : network->sites) site.link_declared_at.insert(0, file_name + ":");
    return network;
  } catch (const toml::parse_error& error) {
    return fail(describe(
        file_name,
        {error.source().begin.line, fmt::format("{}; correct it to valid TOML, saved as UTF-8", error.description())}));
  } catch (const Mistake& mistake) {
    return fail(describe(file_name, mistake));
  }
}

std::map<SiteId, StatedTraffic> stated_traffic_of(const Network& network) {
  const toml::table document = toml::parse(network.text);
  return NetworkReader(document).read_only_traffic();
}

Result<NetworkPtr> load_network(const std::filesystem::path& file) {
  std::ifstream in(file, std::ios::binary);
  std::string text(largest_file_bytes + 1, '\0');
  in.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (!in.is_open() || in.bad())
    return fail("cannot read the network file {}: {}", file.string(), std::strerror(errno));
  return parse_network(text.substr(0, in.gcount()), file.string());
}

}  // namespace sojourn::config
