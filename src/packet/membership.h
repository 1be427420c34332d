// Reads from IGMP, MLD and PIM which multicast groups a site joins and leaves (docs/routes.md#multicast).
#pragma once

#include "packet/declared_ways.h"

namespace sojourn::packet {

/// Whether it is one of those messages. Some are addressed to the group, and yet are not its traffic.
[[nodiscard]] bool is_about_membership(const IpPacket& packet);

/// Notes the signs for the groups that the tap's site is declared to receive, or may pass on.
class GroupWatch {
 public:
  GroupWatch(const DeclaredWays& ways, const SiteTable& sites, SiteTable::Index home)
      : ways_(ways), sites_(sites), home_(home) {}

  /// For any packet. It reads as much of a message as the capture holds.
  void note_message(IpPacket packet, Nanos stamp, std::vector<GroupSign>& out) const;
  /// For a packet of such a group. Each sender and hop limit gives about ten signs a second.
  void note_arrival(IpPacket packet, Nanos stamp, std::vector<GroupSign>& out);

 private:
  const DeclaredWays& ways_;
  const SiteTable& sites_;
  SiteTable::Index home_;
  std::vector<GroupSign> last_arrivals_;  // By a hash of those three. Empty until one arrives.
};

}  // namespace sojourn::packet
