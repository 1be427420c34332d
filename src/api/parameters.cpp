#include "api/parameters.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "config/dscp.h"
#include "config/history.h"
#include "reports/file_terms.h"
#include "reports/sla/watch_record.h"

namespace sojourn::api {
namespace {

using config::FlowFilter;

/// A number too large for its type reads as the largest, since scripts write "for ever" as a row of nines.
std::optional<int64_t> parse_integer(std::string_view text) {
  int64_t value = 0;
  const auto [end, problem] = std::from_chars(text.begin(), text.end(), value);
  if (end != text.end() || problem == std::errc::invalid_argument) return std::nullopt;
  if (problem == std::errc::result_out_of_range) return text.starts_with('-') ? INT64_MIN : INT64_MAX;
  return value;
}

/// Each returns false if nothing can meet both conditions.
template <typename T>
bool narrow(std::optional<T>& condition, const std::optional<T>& further) {
  if (!condition) condition = further;
  return !further || condition == further;
}

bool narrow(std::optional<config::PortRange>& condition, const std::optional<config::PortRange>& further) {
  if (!further) return true;
  const config::PortRange ports = condition.value_or(*further);
  condition = {std::max(ports.first, further->first), std::min(ports.last, further->last)};
  return ports.first <= further->last && further->first <= ports.last;
}

bool narrow(std::optional<Prefix>& condition, const std::optional<Prefix>& further) {
  if (!further) return true;
  if (!condition || (further->length >= condition->length && condition->contains(further->address))) {
    condition = further;
  }
  return further->contains(condition->address) && condition->length >= further->length;
}

/// The filters for flows that match one of `any` and also one of `further`.
std::vector<FlowFilter> intersect(const std::vector<FlowFilter>& any, const std::vector<FlowFilter>& further) {
  std::vector<FlowFilter> both;
  for (const FlowFilter& first : any) {
    for (const FlowFilter& second : further) {
      FlowFilter filter = first;
      if (narrow(filter.src, second.src) && narrow(filter.dst, second.dst) && narrow(filter.proto, second.proto) &&
          narrow(filter.src_port, second.src_port) && narrow(filter.dst_port, second.dst_port)) {
        both.push_back(filter);
      }
    }
  }
  return both;
}

/// Whether each of `some` lies within one of `all`.
bool are_among(const reports::WatchFlows& some, const reports::WatchFlows& all) {
  return std::ranges::all_of(some, [&](const auto& one) {
    return all.contains(one) || std::ranges::any_of(all, [&](const auto& wider) {
             return (!wider.second || wider.second == one.second) &&
                    intersect({one.first}, {wider.first}) == std::vector{one.first};
           });
  });
}

std::optional<uint8_t> read_protocol(Parameters& parameters) {
  const auto text = parameters.text("proto");
  if (!text) return std::nullopt;
  if (const auto number = parse_integer(*text); number && *number >= 0 && *number <= UINT8_MAX) return *number;
  const auto named = config::protocol_number(*text);
  if (!named)
    parameters.refuse("proto must be a number from 0 to 255, or a name such as tcp or udp, not \"{}\"", *text);
  return named;
}

std::vector<FlowFilter> read_flow_filters(Parameters& parameters, const config::Network& network) {
  const auto read_port = [&](std::string_view name) -> std::optional<config::PortRange> {
    const std::optional<uint16_t> port = parameters.integer(name, 0, UINT16_MAX);
    return port ? std::optional(config::PortRange{*port, *port}) : std::nullopt;
  };
  std::vector<FlowFilter> filters{{parameters.prefix("src"), parameters.prefix("dst"), read_protocol(parameters),
                                   read_port("src_port"), read_port("dst_port")}};
  if (const auto host = parameters.prefix("host")) filters = intersect(filters, {{.src = host}, {.dst = host}});
  if (const auto port = read_port("port")) filters = intersect(filters, {{.src_port = port}, {.dst_port = port}});
  if (const auto name = parameters.text("watch")) {
    std::vector<FlowFilter> watched;
    for (const config::Watch& watch : network.watches) {
      if (watch.name == *name) watched.push_back(watch.flows);
    }
    if (watched.empty())
      parameters.refuse_name(fmt::format("watch: the network file has no watch named \"{}\"", *name));
    filters = intersect(filters, watched);
  }
  if (filters.empty()) parameters.refuse("the filters on addresses, ports, proto and watch contradict each other");
  std::erase_if(filters, [](const FlowFilter& filter) {
    return !filter.src && !filter.dst && !filter.proto && !filter.src_port && !filter.dst_port;
  });
  return filters;
}

std::vector<uint8_t> read_dscps(Parameters& parameters, const config::Network& network) {
  std::vector<uint8_t> watched;
  const auto name = parameters.text("watch");
  for (const config::Watch& watch : network.watches) {
    if (watch.name == name && watch.dscp) watched.push_back(*watch.dscp);
  }
  const auto text = parameters.text("dscp");
  if (!text) return watched;
  const auto dscp = config::parse_dscp(*text);
  if (!dscp) {
    parameters.refuse("dscp must be a whole number from 0 to 63, or a name such as EF, not \"{}\"", *text);
  } else if (!watched.empty() && std::ranges::count(watched, *dscp) == 0) {
    parameters.refuse("dscp and watch contradict each other");
  }
  return {dscp.value_or(0)};
}

}  // namespace

std::optional<std::string> Parameters::text(std::string_view name) {
  taken_.insert(name);
  std::optional<std::string> found;
  for (const auto& [given, value] : request_.parameters) {
    if (given != name) continue;
    if (found && *found != value) refuse("{} is given twice, with different values", name);
    found = value;
  }
  return found;
}

std::optional<int64_t> Parameters::integer(std::string_view name, int64_t least, int64_t most) {
  const auto given = text(name);
  if (!given) return std::nullopt;
  if (const auto value = parse_integer(*given); value && *value >= least && *value <= most) return value;
  refuse("{} must be a whole number from {} to {}, not \"{}\"", name, least, most, *given);
  return std::nullopt;
}

std::optional<Second> Parameters::second(std::string_view name, bool round_up) {
  const auto given = text(name);
  if (!given) return std::nullopt;
  double value = 0;
  const char* const end = given->data() + given->size();
  if (const auto [stop, error] = std::from_chars(given->data(), end, value, std::chars_format::fixed);
      stop == end && error == std::errc() && std::isfinite(value)) {
    return static_cast<Second>(
        std::clamp<double>(round_up ? std::ceil(value) : std::floor(value), -last_second, last_second));
  }
  refuse("{} must be a number of Unix seconds, such as 1767225600, not \"{}\"", name, *given);
  return std::nullopt;
}

std::optional<Prefix> Parameters::prefix(std::string_view name) {
  const auto given = text(name);
  if (!given) return std::nullopt;
  const auto parsed = parse_prefix(*given);
  if (parsed) return *parsed;
  refuse("{}: {}", name, parsed.error().message);
  return std::nullopt;
}

std::optional<size_t> Parameters::index_among(std::string_view name, std::initializer_list<std::string_view> names) {
  const auto given = text(name);
  if (!given) return std::nullopt;
  if (const auto* found = std::ranges::find(names, *given); found != names.end()) return found - names.begin();
  refuse("{} must be one of {}, not \"{}\"", name, fmt::join(names, ", "), *given);
  return std::nullopt;
}

void Parameters::refuse_name(std::string why) {
  if (problem_) return;
  problem_ = std::move(why);
  lacks_a_name_ = true;
}

Result<> Parameters::check() const {
  for (const auto& [name, value] : request_.parameters) {
    if (taken_.contains(name)) continue;
    if (taken_.empty()) return fail("unknown parameter \"{}\"; {} takes none", name, request_.path);
    return fail("unknown parameter \"{}\"; {} takes {}", name, request_.path, fmt::join(taken_, ", "));
  }
  if (problem_) return fail(Error{*problem_});
  return {};
}

Window read_window(Parameters& parameters, Second usual_seconds) {
  const auto start = parameters.second("start", false);
  const auto end = parameters.second("end", true);
  const auto last = parameters.integer("last", 1, INT32_MAX);
  if (!start && !end) return {.last = last.value_or(usual_seconds)};
  if (last) parameters.refuse("give either last, or start and end");
  const Window window{start.value_or(0), end.value_or(last_second)};
  if (window.end < window.start) parameters.refuse("end ({}) is before start ({})", window.end, window.start);
  return window;
}

std::optional<results::Segment> read_segment(Parameters& parameters) {
  return parameters.choice<results::Segment>("segment", {"egress", "wan", "ingress", "end_to_end", "leg", "transit"});
}

results::Query read_filters(Parameters& parameters, results::RowKind kind, const config::Network& network) {
  results::Query query;
  query.kind = kind;
  query.src_site = parameters.text("src_site");
  query.dst_site = parameters.text("dst_site");
  query.segment = read_segment(parameters);
  query.from = parameters.text("from");
  if (kind == results::RowKind::flow) {
    query.flows = read_flow_filters(parameters, network);
    query.dscps = read_dscps(parameters, network);
  }
  return query;
}

void read_grouping(Parameters& parameters, results::Query& query) {
  query.by_dscp = parameters.choice<size_t>("by", {"dscp"}).has_value();
  if (query.by_dscp && query.kind == results::RowKind::flow)
    parameters.refuse("by is for paths; a flow has a row for each of its classes anyway");
}

Result<> check_names(const results::Query& query, const config::History& history,
                     const std::optional<std::string>& carrier) {
  const auto never = [&](const auto& has) {
    return std::ranges::none_of(history, [&](const config::Version& version) { return has(*version.network); });
  };
  for (const auto& named : {std::pair("src_site", query.src_site), std::pair("dst_site", query.dst_site)}) {
    const std::optional<std::string>& name = named.second;
    if (name && never([&](const config::Network& network) { return network.site(config::id_of(*name)); }))
      return fail("{}: the network file has no site named \"{}\"", named.first, *name);
  }
  if (query.from && never([&](const config::Network& network) { return network.probe(config::id_of(*query.from)); }))
    return fail("from: the network file has no probe named \"{}\"", *query.from);
  const auto has_carrier = [&](const config::Network& network) {
    return !carrier->empty() && std::ranges::count(network.probes, *carrier, &config::Probe::carrier) > 0;
  };
  if (carrier && never(has_carrier))
    return fail("carrier: no probe in the network file has carrier = \"{}\"", *carrier);
  return {};
}

results::Omissions former_flows(const std::string& watch, const config::History& history, SlotRange period) {
  const reports::WatchFlows newest = reports::watches_of(*history.back().network)[watch];
  RangeSet seconds;
  for (const auto& [network, term] : reports::terms_during(history, {period.begin, INT64_MAX})) {
    if (term.begin >= period.end && !seconds.contains(term.begin - 1)) break;
    if (!are_among(reports::watches_of(*network)[watch], newest)) seconds.add(term);
  }
  if (!seconds.overlaps(period)) return {};
  return {{fmt::format("the flows that watch \"{}\" had until second {}; ask for them by address and port", watch,
                       seconds.hull().end),
           results::Omission::Kind::renamed, seconds & period}};
}

results::Omissions renamings(const results::Query& query, const config::History& history) {
  results::Omissions notes;
  for (const auto& site : {query.src_site, query.dst_site}) {
    if (!site) continue;
    for (const std::string& name : config::other_names(history, *site, query.start, query.end))
      notes.push_back(
          {fmt::format(R"(site "{}" was named "{}" in this period; its rows of that time keep that name)", *site, name),
           results::Omission::Kind::renamed});
  }
  return notes;
}

}  // namespace sojourn::api
