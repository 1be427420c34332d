// Traffic that passes a tap, is on none of its lanes, and yet bears on the results: transit, routed multicast and
// tunnels that the network file does not declare (docs/results.md#carriers).
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "config/routes.h"
#include "packet/ip_header.h"
#include "packet/outside.h"
#include "packet/site_table.h"
#include "packet/tunnel_warning.h"

namespace sojourn::packet {

/// How a probe's warning of it begins.
inline constexpr std::string_view multicast_warning = "multicast passes here";

using config::is_multicast;
/// False of the groups that routers and service discovery use within a link or a site, and of broadcasts.
[[nodiscard]] bool may_leave_the_site(const uint8_t* group, bool is_ipv6);
/// Whether it is multicast, and no [[multicast]] table has any of it.
[[nodiscard]] bool is_undeclared_multicast(const config::Network& network, const Prefix& prefix);
/// The groups that the file gives to a site or a watch, in vain.
[[nodiscard]] std::set<Prefix> multicast_in(const config::Network& network);

class Unmeasured {
 public:
  Unmeasured(config::NetworkPtr network, SiteTable::Index home) : network_(std::move(network)), home_(home) {}

  /// For a packet that is not hashed.
  [[gnu::always_inline]] void note(const IpPacket& packet, Route route, Nanos stamp) {
    if (route.crosses()) {
      if (!route.is_lane_of(home_)) note_passing(route, stamp);
    } else if (route.src != SiteTable::no_site && packet.is_multicast() && hop_limit_of(packet) > 1) [[unlikely]] {
      note_multicast(packet.dst, packet.ipv6, stamp);
    }
  }

  /// Whether the network file leaves open what tunnels to addresses of no site carry.
  [[nodiscard]] bool minds_tunnels() const {
    return home_ < network_->sites.size() && network_->sites[home_].outside_tunnels == config::OutsideTunnels::unknown;
  }
  /// For a frame of one.
  void note_tunnel(const FlowKey& outer, Nanos stamp) {
    if (minds_tunnels()) tunnels_.note(outer.src, outer.dst, stamp);
  }
  /// For a frame that is a tunnel's only if nothing answers it. It is named if it comes to note_unanswered().
  void note_caller(const FlowKey& outer, uint32_t ends);
  void note_unanswered(std::span<const TunnelFrame> frames);

  /// Appends the source and destination of the paths that passed, each about eight times a second at most, and once a
  /// minute the warnings of multicast and of tunnels.
  void report(std::vector<std::pair<config::SiteId, config::SiteId>>& passing, std::vector<std::string>& warnings);

 private:
  void note_passing(Route route, Nanos stamp);
  void note_multicast(const uint8_t* group, bool is_ipv6, Nanos stamp);

  config::NetworkPtr network_;
  SiteTable::Index home_;
  std::vector<uint16_t> last_ticks_;  // By source, then destination. Empty until a packet is in transit.
  std::vector<Route> passed_;
  std::optional<Address> first_group_;  // One text keeps to one of the status's few places for warnings.
  Nanos warned_at_{};
  bool owes_warning_ = false;
  TunnelWarning tunnels_;
  boost::unordered_flat_map<uint32_t, FlowKey> callers_;  // By TunnelFrame::ends.
};

}  // namespace sojourn::packet
