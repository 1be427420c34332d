// A VPN user beside some loss and a failover into that tunnel can give the same counts, so no test of chance is safe.
// What is sure is that a frame holds at most one packet. So each flow is excused as many missing packets as tunnels
// brought frames in their wait, unless the network file rules the tunnel out (journal/unlisted-tunnels.md).
#pragma once

#include "match/fate/loss/packet_balance.h"
#include "match/fate/packet.h"

namespace sojourn::match {

/// What the network file leaves open about the tunnels that have an address of no site.
class UnlistedTunnels {
 public:
  explicit UnlistedTunnels(const Window& window);

  /// The far probes at which the packet could have arrived in one.
  [[nodiscard]] NodeSet reach(const Packet& packet) const;

 private:
  [[nodiscard]] NodeSet reach(Node exit) const;

  const Window& window_;
  NodeSet undeclared_ = 0;  // The far stage, unless its site calls them unrelated.
  NodeSet two_ended_ = 0;   // The hand-offs of both stages whose circuit has just one other end.
};

/// The most of so many packets that sampling keeps, but for once in about a million times.
[[nodiscard]] size_t most_sampled(double packets, uint32_t one_in);

/// For tunnels between the two sites' own addresses, and then for unlisted ones. A packet may arrive up to `lead`
/// before it left.
void excuse_what_tunnels_could_hold(Window& window, Time lead, bool may_have_strangers,
                                    const std::function<PacketBalance&()>& forth, std::span<Packet> packets);

}  // namespace sojourn::match
