// A tap vouches only for what it can read. A frame with a header that it does not know, one that a broker sliced, and
// one that a mirror dropped may each have been any packet. Most frames that are not IP hide none, though, and must not
// blind it. This tells the two kinds apart, and words the warnings (docs/frames.md, journal/unreadable-frames.md).
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "packet/ip_header.h"
#include "packet/layers.h"
#include "packet/number_gaps.h"
#include "packet/passing_mirrors.h"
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

class DeclaredWays;

/// In which kinds of mirror a packet came.
struct Mirrored {
  bool outermost = false;
  bool between_sites = false;
};

/// For one tap. Its methods append to the warnings of `out`.
class BlindSpots {
 public:
  /// `sites`, `ways` and `network` must outlive it.
  BlindSpots(const SiteTable& sites, const DeclaredWays& ways, SiteTable::Index home, const config::Network& network,
             config::ProbeId probe, const Feeds& feeds);

  /// Whether a frame that was read as far as `layers.obstacle()` may be a packet on a lane.
  [[nodiscard]] bool may_hide_packet(const Frame& frame, const Layers& layers, Sampled& out);

  /// Whether a packet that is on no lane holds one that is.
  [[nodiscard]] bool is_unknown_tunnel(const Layers& layers, Nanos stamp, Sampled& out);

  /// Whether a frame that ends before its packet does was cut on its way to the tap, and not on the path.
  [[nodiscard]] bool is_sliced(const Frame& frame, Sampled& out);

  /// Shares what `earlier` has learned of the tap's mirrors, since new settings change nothing about them.
  void go_on_from(const BlindSpots& earlier) { mirrors_ = earlier.mirrors_; }

  /// Call before the frames are admitted. They must outlive that.
  void begin_chunk(std::span<const Frame> frames);
  /// Call after them. A session's gap shows only with its next frame, and a plain port may keep the tap busy till then.
  void end_chunk(Sampled& out);
  /// Call with each packet of a lane that is not the host's own, nor a mirror that is shut.
  void note_lane_packet(const Frame& frame, Mirrored mirrored) {
    mirrors_->ports[frame.interface].feed.note(mirrored.outermost);
    mirrors_->feed.note(mirrored.outermost);
    mirrors_->crossing.note(mirrored.between_sites);
  }
  /// Call with each outermost tunnel that was opened. Brokers and clouds mirror in VXLAN or plain GRE. Such a tunnel is
  /// taken for a mirror if nothing answers it, and it comes to the capturing host or carries both what enters the site
  /// and what that sends to the outside. What goes back in a mirror is hollow.
  [[nodiscard]] bool is_unanswered(const Frame& frame, const IpPacket& tunnel, const IpPacket& inner, Sampled& out);
  /// Call with each frame that holds a mirror which is shut.
  void note_shut_mirror(const Frame& frame);
  [[nodiscard]] bool is_mirror_between_sites(const IpPacket& tunnel) const {
    return is_mirror_protocol(tunnel) && route_of(tunnel).crosses();
  }
  /// A mirror on its way from one site to another stays shut, as a flow like any other, unless it feeds the tap. The
  /// answer is the same throughout a chunk.
  [[nodiscard]] bool is_anothers_mirror(const Frame& frame, const IpPacket& tunnel) {
    return is_mirror_between_sites(tunnel) && !is_its_feed(frame, tunnel);
  }
  /// Call with each outermost packet that may be a tunnel's, before it is opened.
  void note_outermost(const Frame& frame, const IpPacket& packet) {
    if (frame.own && !mirrors_->ports[frame.interface].has_host && is_mirror_protocol(packet)) note_host(frame, packet);
  }
  /// Whether the packet is to or from the capturing host, which is sent a mirror. All that a router forwards is `own`
  /// too, but has other addresses.
  [[nodiscard]] bool is_the_hosts(const Frame& frame, const IpPacket& packet) const;
  /// False if neither that nor is_fed() can matter for a frame in no tunnel.
  [[nodiscard]] bool may_bypass_mirror(const Frame& frame) const {
    const Share& feed = mirrors_->ports[frame.interface].feed;
    return is_fed(frame.interface) ||
           (frame.own && !mirrors_->hosts.empty() && feed.lead >= 0 && feed.others < others_of_a_router);
  }
  /// Whether a mirror runs beside unmirrored packets of the lanes, so that all must be given to rule_on_copy().
  [[nodiscard]] bool has_mirror_beside() const {
    return mirrors_->feed.lead < 0 && mirrors_->feed.others < others_that_end_a_mirror;
  }
  /// For a frame that holds a lane's packet. It is left out if it is of a mirror that only passes the tap.
  [[nodiscard]] PassingMirrors::Ruling rule_on_copy(const Layers& layers, Nanos stamp, Sampled& out);
  /// Whether an interface has its frames from a mirror, so that those in no tunnel would have come without it.
  [[nodiscard]] bool is_fed(size_t interface) const {
    const Port& port = mirrors_->ports[interface];
    // One that has had no lane's packet may be waiting for its mirror, if the rest of the tap has nothing else.
    return port.feed.is_all(port.has_host || mirrors_->feed.is_all(!mirrors_->hosts.empty()));
  }

  [[nodiscard]] Feeds feeds() const;

  /// Call with each outermost GRE packet, and the innermost packet in it. True if its numbers are a mirror's. Where
  /// those skip, this or a later call impairs `out`, unless the missing frames still come.
  bool follow_mirror(const IpPacket& tunnel, const IpPacket& inner, Nanos stamp, Sampled& out);

 private:
  /// For each point of Share::lead. A host's own polls take hours to add up to that, and a rewired tap seconds.
  static constexpr int64_t others_that_end_a_feed = 64;
  static constexpr int64_t others_of_a_router = 4096;
  static constexpr int64_t others_that_end_a_mirror = 1 << 20;

  /// One sender's numbered GRE packets.
  struct Session {
    uint32_t number = 0;
    Nanos stamp{};
    bool is_mirror = false;
    bool has_outbound = false;
    bool has_inbound = false;
    bool has_local = false;
    bool is_remembered = false;  ///< From an earlier run. It has had no frame in this one.
    bool crosses = false;        ///< From one site to another.
    int supply = 0;              ///< Positive if the tap takes lanes' packets from it, and does not leave them all out.
  };

  /// One direction of a tunnel.
  struct Way {
    Nanos answered_at{};
    uint8_t answers = 0;  ///< Up to `telling_answers`.
    uint8_t frames = 0;   ///< With too few answers. Up to `unanswered_frames`.
    bool is_mirror = false;
    bool has_outbound = false;
    bool has_inbound = false;
  };
  /// Whether the lanes' packets come nearly all in some mirrors, which then feed the tap. One that only passes it holds
  /// copies of packets that the tap sees too.
  struct Share {
    int64_t lead = 0;     ///< Positive if so. It moves only while such a mirror runs.
    int64_t others = 0;   ///< Since the last mirrored packet.
    int64_t stale = 0;    ///< Of those, the ones that are too old to be the train that it copies.
    int64_t between = 0;  ///< The others, summed over the last few dozen mirrored packets.
    int64_t alone = 0;    ///< The mirrored packets that came in a row before those.

    void note(bool is_mirrored) {
      if (is_mirrored) return note_mirrored();
      ++others;
    }
    void note_mirrored();
    /// A mirror that is expected counts even before it has brought a lane's packet.
    [[nodiscard]] bool is_all(bool is_expected) const {
      return others < lead * others_that_end_a_feed || (is_expected && lead == 0 && others == 0);
    }
  };

  /// Whether a frame vouches for its interface depends on that interface alone.
  struct Port {
    Share feed;
    bool has_host = false;  ///< A mirror has come to it that is bound for the capturing host.
  };

  struct Mirrors {
    std::vector<Address> hosts;  ///< Where the first mirror that came to each live interface was bound.
    std::array<Port, most_interfaces> ports;
    bool has_begun = false;
    Nanos aged_at{};  ///< When Share::stale was last set.
    Share feed;       ///< Of the mirrors that are outermost.
    Share crossing;   ///< Of those between two sites.
    PassingMirrors passing;
    NumberGaps gaps;
    /// Of the tunnels that join no two sites, by their addresses.
    boost::unordered_flat_map<uint64_t, std::array<Way, 2>> ways;
    boost::unordered_flat_map<uint64_t, Session> sessions;  ///< By a hash of addresses, GRE key and ERSPAN session.
    boost::unordered_flat_set<uint64_t> tunnels;            ///< The addresses of GRE that has carried a packet.
  };

  [[nodiscard]] Route route_of(const IpPacket& packet) const {
    return {sites_.find(packet.src, packet.ipv6), sites_.find(packet.dst, packet.ipv6)};
  }
  /// It is on one of the site's lanes, or of a group that the site is owed.
  [[nodiscard]] bool is_measured(const IpPacket& packet) const;
  void note_drops(const NumberGaps::Gap& gap, Sampled& out);
  void note_overdue_gaps(Nanos stamp, Sampled& out);
  [[nodiscard]] bool brings_lanes(const Session& session) const;
  /// Whether sessions and a plain port each bring the tap a part of the lanes' packets.
  [[nodiscard]] bool shares_with_plain_port() const;
  /// A gap shows only with the session's next frame, and meanwhile other sessions keep the tap from seeming silent.
  void doubt_silent_sessions(Nanos stamp, Sampled& out);
  /// With all tunnels opened. Nothing if the frame holds no packet of a lane but a mirror's wrapping.
  [[nodiscard]] std::optional<Mirrored> lanes_packet_in(const Frame& frame) const;
  /// Call with each packet that goes against `way`.
  void note_answer(Way& way, const IpPacket& inner, Nanos stamp) const;
  void note_host(const Frame& frame, const IpPacket& mirror);
  /// For a mirror between two sites. A standby that sees nothing else cannot tell its feed from somebody else's mirror,
  /// so it opens none that the network file does not give it, and is blind meanwhile.
  bool is_its_feed(const Frame& frame, const IpPacket& mirror);
  bool is_fed_in_chunk(const Frame& asking);
  bool may_warn(uint32_t topic, Nanos stamp);
  void warn_of(Obstacle obstacle, Nanos stamp, Sampled& out);

  const SiteTable& sites_;
  const DeclaredWays& ways_;
  SiteTable::Index home_;
  Nanos session_patience_;
  bool may_have_partner_;
  const config::Probe* probe_;  // Null if it is not known.
  bool may_be_standby_;
  std::optional<Impairment> undeclared_feed_;  // In this chunk.
  Address undeclared_sender_{};
  Session* session_ = nullptr;  // The one that follow_mirror() was last given, if any.
  Nanos sessions_checked_at_ = Nanos::min();
  std::shared_ptr<Mirrors> mirrors_ = std::make_shared<Mirrors>();
  std::span<const Frame> chunk_;
  std::optional<bool> is_fed_in_chunk_;
  size_t last_runt_bytes_ = 0;
  std::map<uint32_t, Nanos> warned_at_;
};

}  // namespace sojourn::packet
