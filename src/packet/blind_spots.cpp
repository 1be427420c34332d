#include "packet/blind_spots.h"

#include <bit>

#include "packet/invariant.h"
#include "packet/ip_header.h"

namespace sojourn::packet {
namespace {

/// How far into a frame an IP header is looked for: past an unknown header, and a tunnel's or two.
constexpr uint32_t deepest_in_frame = 256;
/// Short of where sFlow quotes its first packet.
constexpr uint32_t deepest_in_tunnel = 96;
/// Ethernet's least frame, with no check sequence. No switch forwards a shorter one.
constexpr size_t least_frame_bytes = 60;
constexpr size_t most_sessions = 4096;
/// A number that is this little behind belongs to a copy or a straggler. Any other step back is a restart.
constexpr uint32_t most_overtaken = 4096;
constexpr Nanos longest_overtaking = 10ms;
constexpr Nanos session_check_period = 50ms;
constexpr size_t most_topics = 16;
constexpr Nanos warning_period = 1min;
/// Beyond those of obstacles.
enum Topic : uint32_t { slicing = 1U << 24, mirror_drops, mirror_silent };

/// Calls `is_wanted` with each packet that seems to start in the first `depth` bytes, until it says yes.
bool search(Rest rest, uint32_t depth, auto is_wanted) {
  for (uint32_t offset = 0; offset < depth && offset + ipv4_header_bytes <= rest.held; ++offset) {
    if ((rest.at[offset] & 0xd0) != 0x40) continue;  // Versions 4 and 6.
    const Rest start = rest.after(offset);
    if (!looks_like_ip(start)) continue;
    IpPacket packet;
    const Found found = start.at[0] >> 4 == 6 ? read_ipv6(start, packet) : read_ipv4(start, packet);
    if (found == Found::ip && is_wanted(packet, start)) return true;
  }
  return false;
}

Rest payload_of(const IpPacket& packet) { return {packet.transport, packet.held, packet.length}; }

/// Whether `outer` ends with a packet that `is_wanted`. ICMP errors only quote theirs.
bool carries(const IpPacket& outer, auto is_wanted) {
  if (outer.proto == protocol::tcp || outer.proto == protocol::icmp || outer.proto == protocol::icmp6) return false;
  if (outer.fragment == Fragment::whole && !may_end_with_packet(payload_of(outer))) return false;
  return outer.fragment != Fragment::later &&
         search(payload_of(outer), deepest_in_tunnel, [&](const IpPacket& inner, Rest start) {
           return (outer.fragment == Fragment::first || fills_frame(start)) && is_wanted(inner);
         });
}

Obstacle as_obstacle(const IpPacket& tunnel) {
  return tunnel.proto == protocol::udp ? Obstacle{Obstacle::udp_port, false, tunnel.dst_port()}
                                       : Obstacle{Obstacle::ip_protocol, false, tunnel.proto};
}

uint64_t session_of(const IpPacket& tunnel, const Numbering& numbering) {
  constexpr uint64_t odd = 0x9e3779b97f4a7c15;
  uint64_t hash = uint64_t{numbering.key} << 16 | numbering.session;
  for (size_t at = 0; at < (tunnel.ipv6 ? sizeof(Address) : 4); at += 4)
    hash =
        std::rotl(hash * odd, 32) ^ (uint64_t{load<uint32_t>(tunnel.src + at)} << 32 | load<uint32_t>(tunnel.dst + at));
  return hash;
}

}  // namespace

bool may_end_with_packet(Rest payload) {
  if (payload.held < ipv4_header_bytes) return false;
  const uint32_t starts = std::min(deepest_in_tunnel, payload.held - ipv4_header_bytes + 1);
  // What fills_frame() asks, with no branch and in 16 bits, so that many offsets are tried at once.
  uint16_t found = 0;
  auto left = static_cast<uint16_t>(payload.wire);
  for (const uint8_t* at = payload.at; at != payload.at + starts; ++at, --left) {
    const auto trailer_v4 = static_cast<uint16_t>(left - (at[2] << 8 | at[3]));
    const auto trailer_v6 = static_cast<uint16_t>(left - ipv6_header_bytes - (at[4] << 8 | at[5]));
    found |= (int{at[0] >> 4 == 4} & int{trailer_v4 <= longest_trailer}) |
             (int{at[0] >> 4 == 6} & int{trailer_v6 <= longest_trailer});
  }
  return found != 0;
}

std::string name_of(Obstacle obstacle) {
  switch (obstacle.kind) {
    case Obstacle::link_type:
      return fmt::format("link type {}", obstacle.number);
    case Obstacle::erf_type:
      return fmt::format("ERF record type {}", obstacle.number);
    case Obstacle::ether_type:
      return fmt::format("EtherType {:#06x}", obstacle.number);
    case Obstacle::llc:
      return "an 802.2 LLC header";
    case Obstacle::ppp_protocol:
      return fmt::format("PPP protocol {:#06x}", obstacle.number);
    case Obstacle::labels:
      return "an unknown header beneath MPLS labels";
    case Obstacle::udp_port:
      return fmt::format("a tunnel to UDP port {}", obstacle.number);
    case Obstacle::ip_version:
      return fmt::format("something other than IP after EtherType {:#06x}", obstacle.number);
    case Obstacle::ip_protocol:
      return fmt::format("a tunnel of IP protocol {}", obstacle.number);
  }
  return {};
}

std::optional<Obstacle> obstacle_in(const Frame& frame) {
  const auto any = [](const auto&...) { return true; };
  Layers layers;
  const bool is_ip = layers.read_outermost(frame) == Found::ip;
  if (is_ip) layers.open_tunnels([](const IpPacket&) {});
  if (layers.end() == Found::encrypted) return Obstacle{Obstacle::ether_type, true, ethertype::macsec};
  const Rest rest = is_ip ? payload_of(layers.innermost()) : Rest::of(frame);
  if (layers.end() == Found::unknown && (layers.obstacle().may_conceal || search(rest, deepest_in_frame, any)))
    return layers.obstacle();
  return is_ip && carries(layers.innermost(), any) ? std::optional(as_obstacle(layers.innermost())) : std::nullopt;
}

uint32_t trusted_bytes(const Frame& frame, const Layers& layers) {
  constexpr uint32_t brokers_trailer = 24;
  constexpr uint32_t check_sequence_bytes = 4;
  constexpr uint32_t telling_bytes = 20;  // With fewer, TCP's acknowledgements start to look alike.
  const uint32_t held = layers.innermost().held;
  if (frame.bytes.size() < frame.wire_length) return held;
  if (held >= telling_bytes + check_sequence_bytes)
    return std::max(held, telling_bytes + brokers_trailer) - brokers_trailer;
  return std::max(held - check_sequence_bytes, fewest_hashed_bytes);
}

bool BlindSpots::may_hide_packet(const Frame& frame, const Layers& layers, Sampled& out) {
  const Obstacle obstacle = layers.obstacle();
  // A packet that plainly stays in its site accounts for the frame. Any other may be a lane's, rewritten or encrypted.
  std::optional<bool> stays_local;
  const bool shows_lane = search(layers.has_packet() ? payload_of(layers.innermost()) : Rest::of(frame),
                                 deepest_in_frame, [&](const IpPacket& packet, Rest /*start*/) {
                                   const Route route = route_of(packet);
                                   const bool is_local =
                                       packet.is_multicast() || (route.src == home_ && route.dst == home_);
                                   stays_local = stays_local.value_or(true) && is_local;
                                   return route.is_lane_of(home_);
                                 });
  if (!shows_lane && (!obstacle.may_conceal || stays_local.value_or(false))) return false;
  warn_of(obstacle, frame.stamp, out);
  return true;
}

bool BlindSpots::is_unknown_tunnel(const Layers& layers, Nanos stamp, Sampled& out) {
  if (layers.end() == Found::unknown) return false;  // may_hide_packet() names it better.
  const IpPacket& packet = layers.innermost();
  if (!carries(packet, [&](const IpPacket& inner) { return route_of(inner).is_lane_of(home_); })) return false;
  warn_of(as_obstacle(packet), stamp, out);
  return true;
}

bool BlindSpots::is_sliced(const Frame& frame, Sampled& out) {
  const size_t bytes = frame.bytes.size();
  // A runt is damage, unless the one before it had the very same length.
  if (bytes < least_frame_bytes && std::exchange(last_runt_bytes_, bytes) != bytes) return false;
  if (may_warn(slicing, frame.stamp)) {
    out.warnings.push_back(fmt::format(
        "frames arrive sliced to {} bytes, so missing packets are unknown; let the mirror or broker pass 256", bytes));
  }
  return true;
}

void BlindSpots::follow_mirror(const IpPacket& tunnel, const IpPacket& inner, Nanos stamp, Sampled& out) {
  const std::optional<Numbering> numbering = numbering_of(tunnel);
  if (!numbering) return;
  const uint64_t key = session_of(tunnel, *numbering);
  if (sessions_.size() == most_sessions && !sessions_.contains(key)) sessions_.clear();
  Session& session = sessions_.try_emplace(key, Session{numbering->number, stamp}).first->second;
  if (!session.has_outbound || !session.has_inbound) {
    // What a tunnel on the path lacks was lost there. It carries one direction of a lane, and nothing that stays here.
    const Route route = route_of(inner);
    session.has_outbound |= route.is_lane_of(home_) && route.src == home_;
    session.has_inbound |= route.is_lane_of(home_) && route.dst == home_;
    session.has_local |= route.src == home_ && route.dst == home_ && &inner != &tunnel;
    session.is_mirror |= int{session.has_outbound} + int{session.has_inbound} + int{session.has_local} > 1 ||
                         (numbering->is_erspan && !route_of(tunnel).crosses());
  }
  const bool is_straggler = session.number - numbering->number - 1 < most_overtaken &&
                            (stamp < session.stamp || !is_due(stamp, session.stamp, longest_overtaking));
  if (is_straggler) return;
  if (session.is_mirror && numbering->number - session.number > 1) {
    out.impairments.push_back({std::min(session.stamp, stamp), std::max(session.stamp, stamp), Reason::capture_drops});
    if (may_warn(mirror_drops, stamp)) {
      out.warnings.push_back(fmt::format(
          "the mirror from {} drops frames, as its GRE sequence numbers show, so missing packets are unknown",
          format_address(tunnel.flow().src)));
    }
  }
  session.number = numbering->number;
  session.stamp = stamp;
  if (session.is_mirror && is_due(stamp, sessions_checked_at_, session_check_period)) doubt_silent_sessions(stamp, out);
}

void BlindSpots::doubt_silent_sessions(Nanos stamp, Sampled& out) {
  sessions_checked_at_ = stamp;
  for (const auto& [key, session] : sessions_) {
    const bool has_lanes = session.is_mirror && (session.has_outbound || session.has_inbound);
    if (!has_lanes || stamp < session.stamp || !is_due(stamp, session.stamp, session_patience_)) continue;
    out.impairments.push_back({session.stamp + 1ns, stamp, Reason::tap_silent});
    if (may_warn(mirror_silent, stamp)) {
      out.warnings.emplace_back(
          "one of the mirror's sessions is silent, so missing packets are unknown; give it steady frames, or if it "
          "is gone for good, restart the probe");
    }
  }
}

bool BlindSpots::is_on_the_path() {
  if (is_on_the_path_) return true;
  Layers layers;
  for (const Frame& frame : std::exchange(unsearched_, {})) {
    if (layers.read_outermost(frame) != Found::ip || layers.outermost().fragment == Fragment::later) continue;
    const bool is_hidden = layers.open_tunnels([](const IpPacket&) {});
    if (!is_hidden && !layers.is_tunnel() && route_of(layers.outermost()).is_lane_of(home_) &&
        !is_mirror_protocol(layers.outermost()))
      note_bare(frame);
  }
  return is_on_the_path_;
}

bool BlindSpots::may_warn(uint32_t topic, Nanos stamp) {
  if (const auto last = warned_at_.find(topic); last != warned_at_.end()) {
    if (stamp < last->second || !is_due(stamp, last->second, warning_period)) return false;
  } else if (warned_at_.size() == most_topics) {
    return false;
  }
  warned_at_[topic] = stamp;
  return true;
}

void BlindSpots::warn_of(Obstacle obstacle, Nanos stamp, Sampled& out) {
  if (!may_warn(uint32_t{obstacle.kind} << 16 | obstacle.number, stamp)) return;
  out.warnings.push_back(
      fmt::format("frames with {} cannot be read, so missing packets are unknown; strip that header before the tap, or "
                  "tap elsewhere",
                  name_of(obstacle)));
}

}  // namespace sojourn::packet
