// The packets of a route, and what becomes of each. Only packets that sampling keeps are made: their bytes are bent
// afterwards until the hash agrees (selection.h). So the truth follows from the seed alone, whatever the secret is.
#pragma once

#include "emulator/emulation.h"

namespace sojourn::emulator {

inline constexpr Nanos never = Nanos::max();

/// A verdict may distrust about a second around any trouble that it sees, and batches cut time into quarters of one.
inline constexpr double distrust_s = 1.5;

inline constexpr uint8_t usual_ttl = 64;
inline constexpr uint16_t no_site = UINT16_MAX;

inline constexpr uint8_t proto_icmp = 1;
inline constexpr uint8_t proto_igmp = 2;
inline constexpr uint8_t proto_tcp = 6;
inline constexpr uint8_t proto_udp = 17;
inline constexpr uint8_t proto_esp = 50;

/// A receiver's routers take this long to bring back a group that it joins.
inline constexpr Nanos time_to_join = 50ms;

/// What an IGMP or MLD message says of the group whose number is its datagram's identity.
enum class Says : uint8_t { nothing, leave, join };

/// All that decides the bytes of an IP packet.
struct Datagram {
  FlowKey flow;
  uint16_t payload_length = 0;
  uint64_t identity = 0;  ///< Within a flow, equal identities give equal hashed bytes.
  uint32_t sender = 0;    ///< Sets the bytes of one stream apart from those of another with the same identities.
  uint32_t shift = 0;     ///< What a firewall has added to TCP's numbers.
  uint16_t nonce = 0;
  uint16_t tail = 0;  ///< The sum of the payload beyond what taps capture.
  uint8_t ttl = usual_ttl;
  uint8_t missing_fragment = 0;  ///< If not 0, that one of its three fragments, counted from 0, is gone.
  bool is_reply = false;
  bool syn = false;
  bool remarked = false;
  bool fragmented = false;
  bool merged = false;
  Says says = Says::nothing;
};

enum class Keep : uint8_t { no, for_watch, at_base_rate };

struct Packet {
  Datagram sent;
  uint64_t key = 0;                                  ///< Differs even between identical packets.
  uint64_t flow_key = 0;                             ///< Chooses its taps and hubs.
  std::array<Nanos, stage_count_with_hubs> at{};     ///< When it passes each stage, or `never`.
  std::array<uint8_t, stage_count_with_hubs> via{};  ///< The ordinal of the tap that it passes there.
  std::array<uint16_t, most_hubs> hubs{};            ///< The sites that it is bound to pass, in order.
  uint8_t hub_count = 0;
  /// The first stage with a change in force, or stage_count.
  uint8_t remarked_from = stage_count;
  uint8_t fragmented_from = stage_count;
  uint8_t rewritten_from = stage_count;
  uint8_t duplicated_from = stage_count;
  uint8_t torn_from = stage_count;
  uint8_t expired_from = stage_count;
  /// A bit for each stage at which it passes none of its route's taps. It passes those of `guest_of` there, if any.
  uint8_t bypassed = 0;
  uint16_t guest_of = no_site;
  Nanos duplicate_after{};
  Nanos twin_gap{};  ///< In an identical pair, how much later the other one left. Negative for the second.
  Rewrite rewrite = Rewrite::none;
  /// Behind a rewrite that changes the core, sampling decides anew.
  Keep keep = Keep::at_base_rate;
  Keep keep_rewritten = Keep::at_base_rate;
  bool watched = false;
  bool stands_for_unkept = true;  ///< Its flow's packets that sampling does not keep are not made apart.
  bool identical = false;         ///< Another packet has the same bytes.
  bool same_hash = false;         ///< Another has the same hashed bytes.
  bool is_second_copy = false;    ///< It is the packet before it in the list, on another carrier.
  bool stray = false;
  uint8_t tunnelled_past = 0;  ///< A bit for each stage that it would have bypassed but for a tunnel.
  bool before_move = false;    ///< Its destination moves so soon that its verdict can see that.
  uint8_t group = 0;           ///< If not 0, it is multicast, and the routes to its other receivers have it too.
  bool ends_at_a_hub = false;  ///< It is multicast on a trunk, so its receiver may send it on.
  bool is_unwanted = false;    ///< Its receiver has left the group, so no router takes it there.

  [[nodiscard]] Keep keep_at(int stage) const { return like_stage(stage) >= rewritten_from ? keep_rewritten : keep; }
  [[nodiscard]] bool bypasses(int stage) const { return (bypassed >> stage & 1) != 0; }
  [[nodiscard]] bool is_duplicated_at(int stage) const { return like_stage(stage) >= duplicated_from; }
  [[nodiscard]] size_t hub_at(int stage) const { return hubs[(stage - stage_count) / 2]; }
  /// The stage that it is bound for next, or nothing after the last.
  [[nodiscard]] std::optional<int> stage_after(int stage) const;
  /// How many routers it has passed by then.
  [[nodiscard]] uint8_t hops_to(int stage) const;
  /// Whether its TTL cannot take it that far.
  [[nodiscard]] bool expires_before(int stage) const;
  /// Taps see such a packet, but it is on no lane.
  [[nodiscard]] bool is_public_at(int stage) const {
    return like_stage(stage) >= rewritten_from && rewrite >= Rewrite::public_nat;
  }
};

/// Appends the packets that the route's source starts in `tick`. None passes a tap before the tick begins.
void make_packets(const Emulation& emulation, const Route& route, Tick tick, std::vector<Packet>& out);

/// Whether the rule changes the hashed bytes of the flow's packets.
[[nodiscard]] bool rewrites(const PathRule& rule, const FlowKey& flow);

/// The packet as it looks at a stage.
[[nodiscard]] Datagram datagram_at(const Route& route, const Packet& packet, int stage);

/// What one tap makes of one packet.
struct Sighting {
  bool captured = false;
  bool seen = false;    ///< Captured, and kept or counted as outside traffic.
  bool merged = false;  ///< Seen only as the head of a merged frame.
  uint8_t copies = 1;
  Disguise disguise = Disguise::none;  ///< If it has one, it is captured but not seen.
  bool copies_lose_hops = false;
  Nanos late_by{};        ///< Where the tap missed its own first copies.
  Nanos doubled_after{};  ///< The gap between the tap's copies, if it has several.
};

[[nodiscard]] Sighting sight(const Tap& tap, const Packet& packet, int stage);

}  // namespace sojourn::emulator
