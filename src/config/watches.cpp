#include "config/watches.h"

#include <algorithm>
#include <bit>
#include <charconv>

#include "config/dscp.h"

namespace sojourn::config {
namespace {

/// Each costs probes and collectors a comparison for a flow.
constexpr size_t most_combinations = 1024;

std::optional<uint8_t> read_protocol(const Section& section) {
  if (!section.has_text("proto")) return section.integer<uint8_t>("proto");
  const std::string name = *section.text("proto");
  const auto number = protocol_number(name);
  if (!number)
    section.refuse("proto", R"(unknown protocol "{}"; write "tcp", "udp" or its number with no quotes)", name);
  return number;
}

std::optional<uint16_t> parse_port(std::string_view text) {
  uint16_t port = 0;
  const auto [end, problem] = std::from_chars(text.begin(), text.end(), port);
  return problem == std::errc() && end == text.end() ? std::optional(port) : std::nullopt;
}

std::optional<PortRange> parse_ports(std::string_view text) {
  const size_t dash = text.find('-');
  const auto first = parse_port(text.substr(0, dash));
  const auto last = dash == std::string_view::npos ? first : parse_port(text.substr(dash + 1));
  return first && last && *first <= *last ? std::optional(PortRange{*first, *last}) : std::nullopt;
}

std::vector<PortRange> read_ports(const Section& section, std::string_view key) {
  return section.list<PortRange>(key, parse_ports,
                                 R"(a port from 0 to 65535, a rising range such as "16384-32767", or a list of those)");
}

std::vector<Prefix> read_prefixes(const Section& section, std::string_view key) {
  std::vector<Prefix> prefixes;
  for (const auto& found : section.prefixes(key)) prefixes.push_back(found.prefix);
  return prefixes;
}

}  // namespace

std::optional<uint32_t> read_one_in(const Section& section) {
  const auto one_in = section.integer<uint32_t>("one_in", 1, largest_one_in);
  if (one_in && !std::has_single_bit(*one_in)) {
    section.refuse("one_in", "one_in must be a power of two, not {}; use {} or {}", *one_in, std::bit_floor(*one_in),
                   std::bit_ceil(*one_in));
  }
  return one_in;
}

void read_watch(const Section& section, const std::string& name, Network& network) {
  const uint32_t one_in = read_one_in(section).value_or(1);
  Watch common{.name = name,
               .flows = {.proto = read_protocol(section)},
               .one_in = network.is_auto ? one_in : std::min(one_in, network.one_in)};
  if (std::ranges::none_of(Section::Keys{"src", "dst", "proto", "src_port", "dst_port"},
                           [&](auto key) { return section.has(key); })) {
    if (!section.has("dscp"))
      section.refuse("name", "watch \"{}\" matches all traffic; add src, dst, proto, src_port, dst_port or dscp", name);
    if (section.has("one_in") && (network.is_auto || common.one_in != network.one_in)) {
      section.refuse("one_in",
                     "dscp alone cannot raise the rate, since a carrier may change it; remove one_in, or add src, "
                     "dst, proto or a port");
    }
    common.one_in = network.one_in;
  }

  std::vector<Watch> watches{common};
  const auto combine = [&](std::string_view key, const auto& choices, const auto& field_of) {
    if (choices.empty()) return;
    for (Watch watch : std::exchange(watches, {})) {
      for (const auto& choice : choices) {
        field_of(watch) = choice;
        const auto& [src, dst] = std::pair(watch.flows.src, watch.flows.dst);
        if (src && dst && is_ipv4(src->address) != is_ipv4(dst->address)) continue;
        if (network.watches.size() + watches.size() >= most_combinations) {
          section.refuse(key,
                         "the limit is {} watched combinations of prefixes, ports and DSCPs; use shorter prefixes, or "
                         "ranges of ports",
                         most_combinations);
        }
        watches.push_back(watch);
      }
    }
  };
  combine(
      "src", read_prefixes(section, "src"), [](Watch & one) -> auto& { return one.flows.src; });
  combine(
      "dst", read_prefixes(section, "dst"), [](Watch & one) -> auto& { return one.flows.dst; });
  if (watches.empty()) section.refuse("dst", "src and dst must be both IPv4 or both IPv6");
  combine(
      "src_port", read_ports(section, "src_port"), [](Watch & one) -> auto& { return one.flows.src_port; });
  combine(
      "dst_port", read_ports(section, "dst_port"), [](Watch & one) -> auto& { return one.flows.dst_port; });
  combine(
      "dscp",
      section.list<uint8_t>("dscp", parse_dscp, R"(a number from 0 to 63, a name such as "EF", or a list of those)"),
      [](Watch & one) -> auto& { return one.dscp; });
  std::ranges::move(watches, std::back_inserter(network.watches));
}

}  // namespace sojourn::config
