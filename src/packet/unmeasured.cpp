#include "packet/unmeasured.h"

#include <utility>

namespace sojourn::packet {

bool may_leave_the_site(const uint8_t* group, bool is_ipv6) {
  constexpr uint8_t site_scope = 5;
  if (is_ipv6) return group[1] % 16 > site_scope;
  const auto begins_with = [group](std::array<uint8_t, 3> lead) { return std::equal(lead.begin(), lead.end(), group); };
  return group[0] < 240 && !begins_with({224, 0, 0}) && !begins_with({239, 255, 255});
}

bool is_undeclared_multicast(const config::Network& network, const Prefix& prefix) {
  const auto overlaps = [&](const Prefix& groups) {
    return groups.contains(prefix.address) || prefix.contains(groups.address);
  };
  const auto has_some = [&](const config::Multicast& table) { return std::ranges::any_of(table.groups, overlaps); };
  return config::is_multicast(prefix) && std::ranges::none_of(network.multicast, has_some);
}

std::set<Prefix> multicast_in(const config::Network& network) {
  std::set<Prefix> groups;
  for (const config::Site& site : network.sites) groups.insert(site.prefixes.begin(), site.prefixes.end());
  for (const config::Watch& watch : network.watches) {
    if (watch.flows.dst) groups.insert(*watch.flows.dst);
  }
  std::erase_if(groups, [&](const Prefix& prefix) { return !is_undeclared_multicast(network, prefix); });
  return groups;
}

void Unmeasured::note_passing(Route route, Nanos stamp) {
  constexpr int tick_bits = 27;  // 134 ms
  const size_t sites = network_->sites.size();
  if (last_ticks_.empty()) last_ticks_.resize(sites * sites);
  const auto tick = static_cast<uint16_t>(stamp.count() >> tick_bits | 0x8000);
  if (std::exchange(last_ticks_[route.src * sites + route.dst], tick) != tick) passed_.push_back(route);
}

void Unmeasured::note_multicast(const uint8_t* group, bool is_ipv6, Nanos stamp) {
  // A stamp that runs backwards wraps round, and so is due too.
  const uint64_t since = static_cast<uint64_t>(stamp.count()) - static_cast<uint64_t>(warned_at_.count());
  if ((first_group_ && std::cmp_less(since, Nanos(1min).count())) || !may_leave_the_site(group, is_ipv6)) return;
  warned_at_ = stamp;
  owes_warning_ = true;
  if (first_group_) return;
  Address& address = first_group_.emplace();
  address[10] = address[11] = UINT8_MAX;
  std::copy_backward(group, group + (is_ipv6 ? 16 : 4), address.end());
}

void Unmeasured::note_caller(const FlowKey& outer, uint32_t ends) {
  constexpr size_t most_callers = 4096;
  if (callers_.size() == most_callers) callers_.clear();
  callers_.try_emplace(ends, outer);
}

void Unmeasured::note_unanswered(std::span<const TunnelFrame> frames) {
  for (const TunnelFrame& frame : frames) {
    if (const auto caller = callers_.find(frame.ends); caller != callers_.end())
      note_tunnel(caller->second, frame.stamp);
  }
}

void Unmeasured::report(std::vector<std::pair<config::SiteId, config::SiteId>>& passing,
                        std::vector<std::string>& warnings) {
  for (const Route route : passed_) passing.emplace_back(network_->sites[route.src].id, network_->sites[route.dst].id);
  passed_.clear();
  if (minds_tunnels()) tunnels_.report(network_->sites[home_], warnings);
  if (!std::exchange(owes_warning_, false)) return;
  warnings.push_back(
      fmt::format("{}, as to {}; it is not measured, so its loss is in no row; list it in a [[multicast]] table",
                  multicast_warning, format_address(first_group_.value())));
}

}  // namespace sojourn::packet
