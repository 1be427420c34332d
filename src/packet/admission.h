// Which frames are hashed, and on which lane and at what rate. It counts the others, and notes what they say of the
// tap.
#pragma once

#include "packet/blind_spots.h"
#include "packet/census.h"
#include "packet/cut_copies.h"
#include "packet/extra_traces.h"
#include "packet/flow_rates.h"
#include "packet/fragment_finder.h"
#include "packet/hollow.h"
#include "packet/invariant.h"
#include "packet/ip_header.h"
#include "packet/layers.h"
#include "packet/membership.h"
#include "packet/merge_signs.h"
#include "packet/sampler.h"
#include "packet/stream_tally.h"
#include "packet/transit_census.h"
#include "packet/unanswered.h"
#include "packet/unmeasured.h"

namespace sojourn::packet {

/// A frame that is hashed.
struct Sighting {
  const IpPacket* packet = nullptr;  ///< The innermost, which is what gets hashed.
  /// The innermost that is between two sites, which gives the flow: `packet`, or a tunnel around it. Off the lanes,
  /// `packet`.
  const IpPacket* carrier = nullptr;
  Route route{};
  uint8_t one_in_log2 = 0;
  bool is_fragment = false;           ///< It is the last of Sampled::fragments.
  bool is_in_outside_tunnel = false;  ///< Set only by recall(). A mirror is no such tunnel.
  /// Set only by recall(), at a hub, for a tunnel from one end of the path to the other. It stands for both hop limits.
  uint8_t hop_rank = 0;
};

/// 0 for a SYN, whose options middleboxes strip, and for any packet but TCP.
[[nodiscard, gnu::always_inline]] inline uint32_t tcp_data_of(const IpPacket& packet) {
  constexpr uint8_t syn = 0x02;
  if (packet.proto != protocol::tcp || packet.held <= 13 || (packet.transport[13] & syn) != 0) return 0;
  return packet.length - std::min<uint32_t>((packet.transport[12] >> 4) * 4, packet.length);
}

/// A traced frame is hashed too, but is on no lane.
enum class Fate : uint8_t { skipped, hashed, traced, unusual };

/// How a frame on a lane was counted.
struct Ticket {
  static constexpr uint16_t in_transit = 0x8000;

  uint16_t direction = 0;  ///< Its way, or `in_transit` and a hash of its route.
  uint16_t ordinal = 0;    ///< As in Sample. 0 in transit.
  uint64_t tally = 0;      ///< The same.
};

class Admission {
 public:
  explicit Admission(const SamplerSettings& settings);

  /// Fills in `sighting`, which lasts until the next call, if the frame is to be hashed. Otherwise records why it is
  /// not.
  [[nodiscard]] Fate admit(const Frame& frame, Sighting& sighting, Sampled& out);
  /// Reads a frame again that was hashed, and notes nothing.
  [[nodiscard]] Sighting recall(const Frame& frame);

  /// The same for a frame whose innermost packet is sound and ordinary. An unusual one is left for admit(), and any
  /// other is hashed at the base rate. `on_outside(route)` must call note_outside(), and
  /// note_if_hollow() unless the frame is a tunnel's.
  template <typename OnOutside>
  [[nodiscard, gnu::always_inline]] Fate admit_ordinary(const IpPacket& carrier, const IpPacket& innermost,
                                                        const Frame& frame, Sampled& out, OnOutside on_outside) {
    if (rates_.may_apply_rule(carrier)) [[unlikely]]
      return Fate::unusual;
    // Only admit() reads a join or a prune in a tunnel.
    if (innermost.transport != carrier.transport && is_about_membership(IpPacket(innermost))) return Fate::unusual;
    if (quick_lanes_.surely_holds(carrier)) [[likely]] {
      count(quick_lanes_.way_of(carrier), carrier, innermost, frame, out);
      return Fate::hashed;
    }
    const Route route = route_of(carrier);
    if (is_reported(route)) [[likely]] {
      count(route, carrier, innermost, frame, out);
      return Fate::hashed;
    }
    // Any protocol but TCP may be a tunnel that is not known.
    if (!route.crosses() && innermost.proto != protocol::tcp &&
        may_end_with_packet({innermost.transport, innermost.held, innermost.length}))
      return Fate::unusual;
    if (is_foreign_due(route, frame.stamp)) return Fate::unusual;
    if (route.is_outside() || is_local(route) || reaches_any_port(frame)) on_outside(route);
    note_unreported(carrier, route, frame.stamp, out);
    ++counts_.off_lane;
    return is_housekeeping(carrier, route) ? Fate::skipped : trace(frame, innermost, route);
  }

  /// For any frame, with nothing counted.
  [[nodiscard]] bool is_on_a_lane(const Frame& frame);

  /// Whether a packet in a tunnel gives the flow.
  [[nodiscard, gnu::always_inline]] bool is_carrier(const IpPacket& inner) const {
    return quick_lanes_.surely_holds(inner) || route_of(inner).crosses();
  }
  /// Whether an opened tunnel gives the flow of a packet in it that does not.
  [[nodiscard, gnu::always_inline]] bool gives_the_flow(const IpPacket& tunnel) const {
    return route_of(tunnel).crosses() && !is_mirror_protocol(tunnel);
  }
  [[nodiscard, gnu::always_inline]] Route route_of(const IpPacket& packet) const {
    Route route{sites_.find(packet.src, packet.ipv6), sites_.find(packet.dst, packet.ipv6)};
    if (route.dst == SiteTable::no_site && packet.is_multicast()) [[unlikely]]
      route.dst = declared_.destination_of(packet, route.src);
    return route;
  }

  [[gnu::always_inline]] void describe(const Sighting& sighting, Sample& sample) const {
    sighting.carrier->write_flow(sample.flow);
    sample.check = check_of(*sighting.packet, checked_udp_bytes_);
    std::tie(sample.peer, sample.direction) = filing_of(sighting.route);
    sample.one_in_log2 = sighting.one_in_log2;
    sample.hop_limit = sighting.hop_rank != 0 ? sighting.hop_rank : hop_limit_of(*sighting.carrier);
    constexpr uint32_t step = 6;
    const uint32_t data_bytes = sighting.packet->fragment == Fragment::whole ? tcp_data_of(*sighting.packet) : 0;
    sample.size = std::min<uint32_t>((data_bytes + step - 1) / step, UINT8_MAX);
  }

  [[nodiscard]] CheckBasis check_basis(const IpPacket& packet) const { return basis_of(packet, checked_udp_bytes_); }

  /// For a frame on no lane.
  void describe(const Sighting& sighting, Trace& trace) const;

  void note_outside(const IpPacket& packet, Route route, Nanos stamp, Sampled& out);
  /// The same for the outermost packet of a tunnel in which nothing crosses between sites.
  void note_wrapping(const IpPacket& tunnel, Nanos stamp, Sampled& out);
  void note_if_hollow(const Frame& frame, const IpPacket* packet, Sampled& out);
  void note_if_large(Nanos stamp, const Sighting& sighting, Sampled& out) const;

  void go_on_from(const Admission& earlier) {
    blind_spots_.go_on_from(earlier.blind_spots_);
    fragments_ = earlier.fragments_;
    unanswered_calls_ = earlier.unanswered_calls_;
    unanswered_locals_ = earlier.unanswered_locals_;
  }
  void sum_up(Nanos stamp, Sampled& out) {
    census_.sum_up(stamp, out);
    transit_census_.sum_up(declared_, stamp, out);
  }
  /// Call after each chunk, with its last stamp.
  void end_chunk(Nanos stamp, Sampled& out) {
    blind_spots_.end_chunk(out);
    const size_t sure = out.tunnel_frames.size();
    unanswered_calls_->release(stamp, out.tunnel_frames);
    unmeasured_.note_unanswered(std::span(out.tunnel_frames).subspan(sure));
    unmeasured_.report(out.passing, out.warnings);
    unanswered_locals_->release(stamp, out.outside_frames);
  }
  /// The frames that admit() left out though only a mirror may have brought their packets. The caller clears it.
  [[nodiscard]] std::vector<const Frame*>& only_mirrored() { return only_mirrored_; }
  /// The datagrams that leave a trace whether they are selected or not. The caller clears it.
  [[nodiscard]] std::vector<const Frame*>& perhaps_proxied() { return perhaps_proxied_; }

  /// Of the last frame whose fate was `hashed`.
  [[nodiscard]] Ticket ticket() const { return ticket_; }

  [[nodiscard]] const FlowRates& rates() const { return rates_; }
  [[nodiscard]] uint32_t hashed_limit() const { return hashed_limit_; }
  [[nodiscard]] BlindSpots& blind_spots() { return blind_spots_; }
  [[nodiscard]] Census& census() { return census_; }
  [[nodiscard]] FrameCounts& counts() { return counts_; }

 private:
  [[gnu::always_inline]] void count(Way way, const IpPacket& carrier, const IpPacket& innermost, const Frame& frame,
                                    Sampled& out) {
    ticket_ = {static_cast<uint16_t>(way), census_.count(way, carrier, frame, out), tallies_[way]};
    if (const uint32_t data_bytes = tcp_data_of(innermost))
      tallies_[way] += tally_of(boost::endian::load_big_u32(innermost.transport + 4), data_bytes);
    merge_signs_.note(way, innermost, frame, out.impairments);
  }
  /// For a route that is reported.
  [[gnu::always_inline]] void count(Route route, const IpPacket& carrier, const IpPacket& innermost, const Frame& frame,
                                    Sampled& out) {
    if (!route.is_lane_of(home_)) {
      transit_census_.count(route, 1, bytes_of(carrier), hop_limit_of(carrier));
      ticket_ = {static_cast<uint16_t>((route.src * 0x9e3779b1U + route.dst * 0x85ebca6bU) >> 16 | Ticket::in_transit)};
      if (!declared_.is_table(route.dst)) return;
      if (!declared_.receives(route.dst)) return group_watch_.note_arrival(carrier, frame.stamp, out.group_signs);
      route.dst = home_;
    }
    count(way_of(route, home_), carrier, innermost, frame, out);
    if (carrier.is_multicast() && route.dst == home_) [[unlikely]]
      group_watch_.note_arrival(carrier, frame.stamp, out.group_signs);
  }
  [[gnu::always_inline]] void note_unreported(const IpPacket& packet, Route route, Nanos stamp, Sampled& out) {
    if (packet.is_multicast()) [[unlikely]] {
      if (declared_.is_table(route.dst)) return;
      if (route.src == home_ || route.src == SiteTable::no_site)
        group_watch_.note_message(packet, stamp, out.group_signs);
    }
    unmeasured_.note(packet, route, stamp);
  }
  [[gnu::always_inline]] Fate trace(const Frame& frame, const IpPacket& packet, Route route) {
    if (packet.proto == protocol::udp && (is_local(route) || (route.is_outside() && route.src != home_)) &&
        !is_answer({.src_port = packet.src_port(), .dst_port = packet.dst_port()}) &&
        datagram_quota_.takes(packet.dst_port(), is_local(route), frame.stamp))
      perhaps_proxied_.push_back(&frame);
    return Fate::traced;
  }
  /// After Layers::read_outermost(). False if a packet in a tunnel is cut off unseen.
  bool open_tunnels(const Frame& frame, Sighting& sighting);
  bool note_if_fragment(const Frame& frame, const Sighting& sighting, Sampled& out);
  Fate leave_out(const Frame& frame, const Sighting& sighting, bool is_only_mirrored, Sampled& out);
  Fate refuse(const Frame& frame, Found found, Sampled& out);
  Fate refuse_off_lane(const Frame& frame, const IpPacket& carrier, Route route, Sampled& out);
  Fate refuse_unreadable(const Frame& frame, Sampled& out);

  [[nodiscard]] bool can_hash(const IpPacket& packet) const {
    return packet.fragment != Fragment::later && packet.held >= std::min(packet.length, hashed_limit_);
  }
  /// Multicast that can be no lane's packet in disguise: it stays within a site, or only joins and leaves.
  [[nodiscard, gnu::always_inline]] bool is_housekeeping(const IpPacket& packet, Route route) const {
    const bool is_from_afar = route.src != home_ && route.src != SiteTable::no_site;
    return packet.is_multicast() &&
           (is_about_membership(IpPacket(packet)) ||
            !(may_leave_the_site(packet.dst, packet.ipv6) || (is_from_afar && hop_limit_of(packet) > 1)));
  }
  [[nodiscard]] bool is_local(Route route) const { return route.src == home_ && route.dst == home_; }
  /// For a route that is no lane.
  [[nodiscard, gnu::always_inline]] bool is_foreign_due(Route route, Nanos stamp) const {
    constexpr Nanos gap = 1ms;
    // A stamp that runs backwards wraps round, and so is due too.
    return route.src != home_ && !route.is_outside() && route.dst != home_ && !declared_.is_table(route.dst) &&
           static_cast<uint64_t>(stamp.count()) - last_foreign_ >= gap.count();
  }

  [[nodiscard, gnu::always_inline]] bool is_reported(Route route) const {
    return route.is_lane_of(home_) || (route.crosses() && declared_.passes_through(route));
  }
  /// For a route that is reported.
  [[nodiscard, gnu::always_inline]] Filing filing_of(Route route) const {
    if (!route.is_lane_of(home_)) return declared_.filing_in_transit(route);
    return packet::filing_of(*network_, way_of(route, home_));
  }

  config::NetworkPtr network_;
  SiteTable sites_;
  FlowRates rates_;
  SiteTable::Index home_;
  QuickLanes quick_lanes_;
  DeclaredWays declared_{network_, home_};
  GroupWatch group_watch_{declared_, sites_, home_};
  BlindSpots blind_spots_;
  uint32_t hashed_limit_;
  uint32_t checked_udp_bytes_;    // The settings' limit, if that lies beyond the hashed bytes.
  bool follows_passing_tunnels_;  // From level 2, since all of a hub's probes must tell the same hop limit.
  FrameCounts counts_;
  Layers layers_;
  std::shared_ptr<FragmentFinder> fragments_ = std::make_shared<FragmentFinder>();
  HollowFrames hollow_;
  // Even the silent end of a call reports back more often.
  std::shared_ptr<Unanswered<TunnelFrame>> unanswered_calls_ = std::make_shared<Unanswered<TunnelFrame>>(1500ms, 150ms);
  std::shared_ptr<Unanswered<OutsideFrame>> unanswered_locals_ =
      std::make_shared<Unanswered<OutsideFrame>>(1500ms, 150ms);
  std::vector<const Frame*> only_mirrored_;
  std::vector<const Frame*> perhaps_proxied_;
  DatagramQuota datagram_quota_{network_->one_in};
  uint64_t last_foreign_ = 0;
  Ticket ticket_;
  Census census_{network_};
  TransitCensus transit_census_;
  MergeSigns merge_signs_;
  std::array<uint64_t, 2 * (config::most_sites + config::most_multicast_tables)> tallies_{};  // By way.
  Unmeasured unmeasured_{network_, home_};
};

}  // namespace sojourn::packet
