// A tap vouches only for what it can read. A frame with a header that it does not know, one that a broker sliced, and
// one that a mirror dropped may each have been any packet. Most frames that are not IP hide none, though, and must not
// blind it. This tells the two kinds apart, and words the warnings (docs/frames.md, journal/unreadable-frames.md).
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "packet/ip_header.h"
#include "packet/layers.h"
#include "packet/sampler.h"
#include "packet/site_table.h"

namespace sojourn::packet {

/// Such as "EtherType 0x1234".
[[nodiscard]] std::string name_of(Obstacle obstacle);
/// What keeps an IP packet in this frame from being read, if anything does. It asks for no network file.
[[nodiscard]] std::optional<Obstacle> obstacle_in(const Frame& frame);

/// How many bytes of the innermost packet, which is cut short, are surely its own: a broker that slices may add a
/// trailer.
[[nodiscard]] uint32_t trusted_bytes(const Frame& frame, const Layers& layers);

/// False if a whole packet with this payload is no tunnel. It costs far less than BlindSpots::is_unknown_tunnel().
[[nodiscard]] bool may_end_with_packet(Rest payload);

/// For one tap. Its methods append to the warnings of `out`.
class BlindSpots {
 public:
  /// `sites` must outlive it.
  BlindSpots(const SiteTable& sites, SiteTable::Index home, Nanos loss_wait)
      : sites_(sites), home_(home), session_patience_(loss_wait / 2) {}

  /// Whether a frame that was read as far as `layers.obstacle()` may be a packet on a lane.
  [[nodiscard]] bool may_hide_packet(const Frame& frame, const Layers& layers, Sampled& out);

  /// Whether a packet that is on no lane holds one that is.
  [[nodiscard]] bool is_unknown_tunnel(const Layers& layers, Nanos stamp, Sampled& out);

  /// Whether a frame that ends before its packet does was cut on its way to the tap, and not on the path.
  [[nodiscard]] bool is_sliced(const Frame& frame, Sampled& out);

  /// Call before the frames are admitted. They must outlive that.
  void begin_chunk(std::span<const Frame> frames) { unsearched_ = frames; }
  /// Call with each frame that is a lane's packet in no tunnel.
  void note_bare(const Frame& frame) { is_on_the_path_ |= !frame.own; }
  /// A mirror that only passes the tap on its way from one site to another is a flow like any other. But a tap that
  /// sees no packet of a lane outside it is fed by it. The answer is the same throughout a chunk.
  [[nodiscard]] bool is_anothers_mirror(const Frame& frame, const IpPacket& tunnel) {
    return !frame.own && is_mirror_protocol(tunnel) && route_of(tunnel).crosses() && is_on_the_path();
  }
  /// Call with each outermost tunnel that is opened.
  void note_tunnel(const Frame& frame, const IpPacket& tunnel) {
    is_sent_a_mirror_ |= frame.own && is_mirror_protocol(tunnel);
  }
  /// Whether a frame that is in no tunnel would have come without the mirror, though it be on a lane.
  [[nodiscard]] bool bypasses_mirror(const Frame& frame) const { return is_sent_a_mirror_ && frame.own; }

  /// Call with each outermost GRE packet, and the innermost packet in it. Impairs `out` where a mirror's numbers skip.
  void follow_mirror(const IpPacket& tunnel, const IpPacket& inner, Nanos stamp, Sampled& out);

 private:
  /// One sender's numbered GRE packets.
  struct Session {
    uint32_t number = 0;
    Nanos stamp{};
    bool is_mirror = false;
    bool has_outbound = false;
    bool has_inbound = false;
    bool has_local = false;
  };

  /// A stamp that runs backwards wraps round, and so is due too.
  static bool is_due(Nanos stamp, Nanos since, Nanos period) {
    return static_cast<uint64_t>(stamp.count()) - static_cast<uint64_t>(since.count()) >=
           static_cast<uint64_t>(period.count());
  }
  [[nodiscard]] Route route_of(const IpPacket& packet) const {
    return {sites_.find(packet.src, packet.ipv6), sites_.find(packet.dst, packet.ipv6)};
  }
  /// A gap shows only with the session's next frame, and meanwhile other sessions keep the tap from seeming silent.
  void doubt_silent_sessions(Nanos stamp, Sampled& out);
  bool is_on_the_path();
  bool may_warn(uint32_t topic, Nanos stamp);
  void warn_of(Obstacle obstacle, Nanos stamp, Sampled& out);

  const SiteTable& sites_;
  SiteTable::Index home_;
  Nanos session_patience_;
  Nanos sessions_checked_at_ = Nanos::min();
  bool is_sent_a_mirror_ = false;
  bool is_on_the_path_ = false;
  std::span<const Frame> unsearched_;
  size_t last_runt_bytes_ = 0;
  boost::unordered_flat_map<uint64_t, Session> sessions_;  // By a hash of addresses, GRE key and ERSPAN session.
  std::map<uint32_t, Nanos> warned_at_;
};

}  // namespace sojourn::packet
