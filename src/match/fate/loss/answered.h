// An answer that reaches the near stage should have passed the far one. If that has no record of the answer or of the
// questions, the host is not behind it, even though the rest of its subnet is. No outage does that.
#pragma once

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

inline FlowKey reversed(const FlowKey& flow) { return {flow.dst, flow.src, flow.dst_port, flow.src_port, flow.proto}; }

/// What a witness tells of its flow.
inline uint32_t tags_of(const FlowKey& flow) { return uint32_t{batch::server_tag(flow)} << 16 | batch::flow_tag(flow); }

/// Picks out the strangers that answer packets to a subnet which has left the first stage. They are no disguise.
class MovedSources {
 public:
  /// `back` is the balance of the direction opposite to the strangers'.
  explicit MovedSources(const PacketBalance& back);

  [[nodiscard]] bool sent(const Unmatched& stranger) const;

 private:
  boost::unordered_flat_map<uint64_t, Time> since_;  // By subnet, and by the tags of answers: the last match.
};

/// Makes unknown the missing packets to hosts that answer although nothing to or from them matches any longer, or yet.
void excuse_answered(const Window& window, PacketBalance& forth, const PacketBalance& back, std::span<Packet> packets);

/// The same for a host that is asked at a well-known port, as a router is by its monitors. Probes count such answers
/// by host, so sampling cannot hide them.
void excuse_polls(Window& window, const std::function<PacketBalance&()>& forth, std::span<Packet> packets);

/// A tunnel may end before the far stage, and what comes out of it be on no lane. Makes unknown the missing packets of
/// one that this stage sees in neither direction, though they reached its site or the tunnel's other direction comes
/// back.
void excuse_ended_tunnels(Window& window, const std::function<PacketBalance&()>& forth, std::span<Packet> packets);

/// The same as excuse_answered() over the last 13 s. Sampling may pass over all that a quiet host answers in one
/// window.
void excuse_answered_earlier(Window& window, const std::function<PacketBalance&()>& forth,
                             const std::function<PacketBalance&()>& back, std::span<Packet> packets);

}  // namespace sojourn::match
