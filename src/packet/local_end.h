// A NAT or load balancer that gives arrivals a source in its own site makes them local traffic. A probe notes the
// servers that such traffic goes to, among its `outside_answers` (docs/matching.md#traffic-with-the-outside).
#pragma once

#include <array>
#include <vector>

#include "packet/unanswered.h"

namespace sojourn::packet {

/// They lie below nearly all other ends, so a batch names them first.
inline constexpr uint32_t last_local_end = 4 << 16;

/// It is stored, so it must never change. Only the leading bits of `server` count, which a witness has too.
constexpr uint32_t local_end(uint32_t server) { return 1 + (server >> 16); }
/// For local traffic that nothing answers. It goes by the service alone, since a balancer changes the address too.
inline uint32_t one_way_end(const FlowKey& flow) {
  return ((flow.proto == protocol::tcp ? 3 : 2) << 16) - flow.dst_port;
}
/// The same for the first few frames of a client that has never had an answer.
constexpr uint32_t unanswered_end(uint16_t port) { return last_local_end - port; }

/// Clients' ends are too many, and such a device gives them ports above their servers'.
inline bool is_to_a_server(const FlowKey& flow) { return flow.dst_port != 0 && flow.dst_port <= flow.src_port; }

/// Answers to a translated flow show at the other site, as strangers. One that has none shows only here, and differs by
/// that from a server's local clients.
class OneWayTraffic {
 public:
  /// Call with each packet of the kind in question. True if several have gone this way since the last answer.
  bool note(Conversation conversation);

 private:
  struct Pair {
    uint16_t tag = 0;
    std::array<uint8_t, 2> frames{};  ///< Each way.
  };

  std::vector<Pair> pairs_;  // By hash.
};

}  // namespace sojourn::packet
