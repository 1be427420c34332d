#include "packet/flow_rates.h"

#include <algorithm>
#include <bit>

namespace sojourn::packet {

FlowRates::FlowRates(const config::Network& network, const std::vector<Endpoint>& collectors, const SiteTable& sites)
    : base_log2_(std::countr_zero(network.one_in)), is_auto_(network.is_auto) {
  for (const Endpoint& collector : collectors) {
    // A collector outside every site is on no lane.
    const auto host = parse_prefix(collector.host);
    if (!host) continue;
    const bool ipv6 = !is_ipv4(host->address);
    if (sites.find(&host->address[ipv6 ? 0 : 12], ipv6) == SiteTable::no_site) continue;
    const config::PortRange port{collector.port, collector.port};
    rules_.push_back({.flows = {.dst = *host, .proto = protocol::tcp, .dst_port = port}});
    rules_.push_back({.flows = {.src = *host, .proto = protocol::tcp, .src_port = port}});
  }
  for (const config::Watch& watch : network.watches) {
    if (watch.one_in < network.one_in) rules_.push_back({watch.flows, std::countr_zero(watch.one_in)});
    if (network.is_auto && watch.flows != config::FlowFilter()) favoured_.insert(watch.flows);
  }

  const auto order = [](const Rule& rule) {
    const config::FlowFilter& flows = rule.flows;
    return std::tie(rule.one_in_log2, flows.src, flows.dst, flows.proto, flows.src_port, flows.dst_port);
  };
  std::ranges::sort(rules_, {}, order);
  has_rules_ = !rules_.empty();
  std::vector<std::pair<Prefix, SiteTable::Index>> prefixes;
  for (const Rule& rule : rules_) {
    const config::FlowFilter& flows = rule.flows;
    if (const auto port = flows.dst_port ? flows.dst_port : flows.src_port) {
      for (size_t each = port->first; each <= port->last; ++each) named_ports_.set(each);
    } else if (flows.src || flows.dst) {
      const bool source_is_narrower = !flows.dst || (flows.src && flows.src->length > flows.dst->length);
      prefixes.emplace_back(source_is_narrower ? *flows.src : *flows.dst, 0);
    } else if (flows.proto) {
      named_protocols_.set(*flows.proto);
    } else {
      named_protocols_.set();
    }
  }
  if (!prefixes.empty()) named_prefixes_.emplace(std::move(prefixes));
}

std::optional<uint8_t> FlowRates::apply_rules(const IpPacket& packet) const {
  const FlowKey flow = packet.flow();
  const auto rule = std::ranges::find_if(rules_, [&](const Rule& candidate) { return candidate.flows.matches(flow); });
  return rule == rules_.end() ? base_log2_ : rule->one_in_log2;
}

void FlowRates::describe(ByteWriter& out) const {
  put(out, base_log2_);
  // Batches name the collectors apart, since probes hear of a change at different times.
  std::vector<Rule> watches = rules_;
  std::erase_if(watches, [](const Rule& rule) { return !rule.one_in_log2; });
  put(out, watches);
  if (is_auto_) put(out, favoured_.size());
  for (const config::FlowFilter& flows : favoured_) put(out, flows);
}

}  // namespace sojourn::packet
