#include "packet/admission.h"

#include "packet/joined_datagrams.h"

namespace sojourn::packet {
namespace {

/// Bad frames closer together than this share one impairment.
constexpr Nanos impairment_gap = 10ms;

void impair(std::vector<Impairment>& impairments, Nanos stamp, Reason reason) {
  if (!impairments.empty()) {
    Impairment& last = impairments.back();
    if (last.reason == reason && last.begin <= stamp && stamp <= last.end + impairment_gap) {
      last.end = std::max(last.end, stamp);
      return;
    }
  }
  impairments.push_back({stamp, stamp, reason});
}

/// For a packet with neither end at a site. An SD-WAN or a VPN may use any port, while what else passes there has
/// well-known ones.
bool may_be_private_tunnel(const IpPacket& packet) {
  constexpr uint16_t well_known_ports = 1024;
  return packet.proto == protocol::udp && std::min(packet.src_port(), packet.dst_port()) >= well_known_ports &&
         !is_greeting(packet) && !port::is_tunnel(packet.transport + 2);
}

/// Whether a tunnel's frame is too short to hold a packet, as the keepalives of IPsec behind a NAT and of WireGuard
/// are. The least is an IPv4 header, with the tunnel's own header and its integrity check.
bool is_keepalive(const IpPacket& packet) {
  constexpr uint32_t udp_header_bytes = 8;
  constexpr uint32_t least_wrapping_bytes = 16;
  return packet.proto == protocol::udp && packet.fragment == Fragment::whole &&
         packet.length < udp_header_bytes + least_wrapping_bytes + ipv4_header_bytes;
}

bool has_merged_tunnel(const Layers& layers) {
  // Layers lie in order.
  return std::ranges::any_of(layers.tunnels(), [](const IpPacket& tunnel) {
    return tunnel.unsized || holds_more_datagrams(tunnel, *std::next(&tunnel));
  });
}

/// A batch says only which large frames it had, so of like ones within a millisecond the first and the last will do.
void add_large(std::vector<LaneFrame>& frames, const LaneFrame& large) {
  constexpr size_t most_looked_at = 8;
  const auto is_like = [&](const LaneFrame& one) {
    return one.direction == large.direction && one.peer == large.peer && one.data_bytes == large.data_bytes &&
           one.is_datagram == large.is_datagram;
  };
  const std::span recent = std::span(frames).last(std::min(frames.size(), most_looked_at));
  const auto last = std::find_if(recent.rbegin(), recent.rend(), is_like);
  const auto first = last == recent.rend() ? last : std::find_if(last + 1, recent.rend(), is_like);
  if (first != recent.rend() && first->stamp <= last->stamp && last->stamp <= large.stamp &&
      static_cast<uint64_t>(large.stamp.count()) - first->stamp.count() < Nanos(1ms).count()) {
    last->stamp = large.stamp;
  } else {
    frames.push_back(large);
  }
}

/// One number that falls at a hub, whether it routes the tunnel or routes the packet inside and renews the tunnel's
/// header. So an inner hop outweighs many outer ones. It is stored (docs/formats/batch.md).
uint8_t rank_of_hops(uint8_t inner_limit, uint8_t outer_limit) {
  // A hub may also begin or end the tunnel. So a rank, like the limit that it replaces, must lie above any inner one.
  constexpr int highest_inner = 128;
  const std::optional<uint8_t> outer_hops = hops_taken(outer_limit);
  if (!outer_hops || outer_limit <= highest_inner || inner_limit > highest_inner)
    return std::max<uint8_t>(outer_limit, 1);
  constexpr int inner_weight = 19;
  constexpr uint8_t most_inner_hops = 5;
  static_assert(UINT8_MAX - inner_weight * most_inner_hops - low_hop_limit > highest_inner);
  return outer_limit - inner_weight * std::min(hops_taken(inner_limit).value_or(most_inner_hops), most_inner_hops);
}

Fate skip(uint64_t& count) {
  ++count;
  return Fate::skipped;
}

}  // namespace

Admission::Admission(const SamplerSettings& settings)
    : network_(settings.network),
      sites_(*network_),
      rates_(*network_, settings.collectors, sites_),
      home_(std::ranges::find(network_->sites, settings.site, &config::Site::id) - network_->sites.begin()),
      quick_lanes_(sites_, home_),
      blind_spots_(sites_, declared_, home_, *network_, settings.probe, settings.feeds),
      hashed_limit_(std::clamp<uint32_t>(settings.hashed_transport_bytes, fewest_hashed_bytes, most_hashed_bytes)),
      checked_udp_bytes_(settings.hashed_transport_bytes > most_hashed_bytes ? settings.hashed_transport_bytes
                                                                             : UINT16_MAX),
      follows_passing_tunnels_(settings.level >= 2) {}

Fate Admission::admit(const Frame& frame, Sighting& sighting, Sampled& out) {
  if (const Found found = layers_.read_outermost(frame); found != Found::ip) return refuse(frame, found, out);
  blind_spots_.note_outermost(frame, layers_.outermost());
  const bool is_readable = open_tunnels(frame, sighting);
  const IpPacket& packet = *sighting.packet;
  const IpPacket& carrier = *sighting.carrier;
  const Route route = sighting.route;
  const IpPacket& outermost = layers_.outermost();
  const bool is_mirrored =
      (outermost.proto == protocol::gre && blind_spots_.follow_mirror(outermost, packet, frame.stamp, out)) ||
      is_mirror_protocol(outermost) ||
      (layers_.is_tunnel() && blind_spots_.is_unanswered(frame, outermost, packet, out));
  if (!is_readable) return refuse(frame, Found::cut_short, out);
  if (is_reported(route)) {
    const PassingMirrors::Ruling ruling = blind_spots_.rule_on_copy(layers_, frame.stamp, out);
    if (ruling.is_left_out) return leave_out(frame, sighting, ruling.is_only_mirrored, out);
  }

  sighting.is_fragment = note_if_fragment(frame, sighting, out);
  const auto rate = rates_.one_in_log2(carrier);
  sighting.one_in_log2 = rate.value_or(0);
  note_outside(carrier, route, frame.stamp, out);
  if (layers_.is_tunnel() && !route.crosses()) note_wrapping(outermost, frame.stamp, out);
  const bool is_in_transit = is_reported(route) && !route.is_lane_of(home_);
  if (!rate && is_in_transit) return skip(counts_.off_lane);
  if (!rate || !is_reported(route)) {
    refuse_off_lane(frame, carrier, route, out);
    return rate && can_hash(packet) && !is_housekeeping(carrier, route) ? trace(frame, packet, route) : Fate::skipped;
  }
  const bool is_the_hosts =
      !layers_.is_tunnel() && blind_spots_.may_bypass_mirror(frame) && blind_spots_.is_the_hosts(frame, packet);
  if (is_the_hosts || (!layers_.is_tunnel() && blind_spots_.is_fed(frame.interface)))
    note_if_hollow(frame, &carrier, out);
  // A router may join and prune through a tunnel between two sites.
  if (&packet != &carrier && route.src == home_) group_watch_.note_message(packet, frame.stamp, out.group_signs);
  if (is_mirror_protocol(packet)) {
    blind_spots_.note_shut_mirror(frame);
  } else if (packet.fragment != Fragment::later && !is_the_hosts) {
    const bool between_sites = std::ranges::any_of(
        layers_.tunnels(), [&](const IpPacket& tunnel) { return blind_spots_.is_mirror_between_sites(tunnel); });
    blind_spots_.note_lane_packet(frame, {is_mirrored, between_sites});
  }
  const bool is_merged = frame.merged || packet.unsized || has_merged_tunnel(layers_) ||
                         std::min(packet.length, frame.wire_length) > longest_unmerged;
  // The later pieces of a tunnel between the same sites will count the rest of the bytes.
  IpPacket counted = carrier;
  for (const IpPacket& tunnel : layers_.tunnels()) {
    if (tunnel.fragment == Fragment::first && route_of(tunnel).src == route.src && route_of(tunnel).dst == route.dst)
      counted.length = std::min<uint32_t>(counted.length, tunnel.length - (carrier.transport - tunnel.transport));
  }
  if (!is_merged && can_hash(packet)) {
    count(route, counted, packet, frame, out);
    return Fate::hashed;
  }

  const bool is_later = packet.fragment == Fragment::later;
  const uint32_t packets = is_later ? 0 : 1;
  const uint32_t bytes = is_later ? counted.length : bytes_of(counted);
  if (is_in_transit) {
    transit_census_.count(route, packets, bytes, hop_limit_of(carrier));
  } else {
    census_.count_unhashed(way_of(route, home_), packets, bytes, frame.stamp, out);
  }
  if (is_later) return skip(counts_.later_fragments);
  if (is_merged) {
    impair(out.impairments, frame.stamp, Reason::offload);
    return skip(counts_.merged);
  }
  // A mirror may cut what it wraps. Otherwise a frame that the capture holds whole was sliced or damaged.
  const bool cut = layers_.is_tunnel() || frame.bytes.size() < frame.wire_length;
  return refuse(frame, cut ? Found::cut_short : Found::ends_early, out);
}

Fate Admission::leave_out(const Frame& frame, const Sighting& sighting, bool is_only_mirrored, Sampled& out) {
  if (is_only_mirrored && can_hash(*sighting.packet) && rates_.one_in_log2(*sighting.carrier))
    only_mirrored_.push_back(&frame);
  out.hollow_frames.push_back(frame.stamp);
  return skip(counts_.off_lane);
}

Sighting Admission::recall(const Frame& frame) {
  Sighting sighting;
  std::ignore = layers_.read_outermost(frame);
  open_tunnels(frame, sighting);
  sighting.one_in_log2 = *rates_.one_in_log2(*sighting.carrier);
  const IpPacket& outer = layers_.outermost();
  sighting.is_in_outside_tunnel = layers_.is_tunnel() && route_of(outer).is_outside() && !is_mirror_protocol(outer);
  if (follows_passing_tunnels_ && layers_.is_tunnel() && !sighting.route.is_lane_of(home_) &&
      !is_mirror_protocol(outer)) {
    const Route route = route_of(outer);
    if (route.src != sighting.route.src || route.dst != sighting.route.dst) return sighting;
    sighting.hop_rank = rank_of_hops(hop_limit_of(*sighting.carrier), hop_limit_of(outer));
    // A rank does not say how many routers the tunnel has passed.
    if (is_reported(route)) transit_census_.count(route, 0, 0, hop_limit_of(outer));
  }
  return sighting;
}

[[gnu::always_inline]] inline bool Admission::open_tunnels(const Frame& frame, Sighting& sighting) {
  sighting.carrier = &layers_.outermost();
  sighting.route = route_of(*sighting.carrier);
  const bool hidden = layers_.open_tunnels(
      [&](const IpPacket& inner) __attribute__((always_inline)) {
        if (const Route inner_route = route_of(inner); inner_route.crosses() || !gives_the_flow(*sighting.carrier)) {
          sighting.route = inner_route;
          sighting.carrier = &inner;
        }
      },
      [&](const IpPacket& tunnel) { return blind_spots_.is_anothers_mirror(frame, tunnel); });
  sighting.packet = &layers_.innermost();
  // A mirror that feeds the tap is on no lane, even where it holds no packet.
  if (sighting.carrier == sighting.packet && blind_spots_.is_mirror_between_sites(*sighting.carrier) &&
      !blind_spots_.is_anothers_mirror(frame, *sighting.carrier))
    sighting.route = {home_, home_};
  return !hidden;
}

bool Admission::is_on_a_lane(const Frame& frame) {
  if (layers_.read_outermost(frame) != Found::ip) return false;
  Sighting sighting;
  open_tunnels(frame, sighting);
  return is_reported(sighting.route);
}

bool Admission::note_if_fragment(const Frame& frame, const Sighting& sighting, Sampled& out) {
  const auto is_split = [&](const IpPacket& tunnel) {
    // A mirror's wrapping, and any that stays within this site, is no part of a packet's way between sites.
    return tunnel.fragment != Fragment::whole && !is_mirror_protocol(tunnel) && !is_local(route_of(tunnel));
  };
  const std::span<const IpPacket> tunnels = layers_.tunnels();
  const auto tunnel = std::ranges::find_if(tunnels, is_split);
  const IpPacket& split = tunnel != tunnels.end() ? *tunnel : *sighting.packet;
  if (split.fragment == Fragment::whole) return false;
  // Layers lie in order, and one within the carrier is on the carrier's way.
  const Route route = &split < sighting.carrier ? route_of(split) : sighting.route;
  FragmentFrame seen{.stamp = frame.stamp, .is_on_lane = is_reported(sighting.route)};
  if (split.proto == protocol::udp && !route.crosses())
    seen.wrapping = static_cast<uint32_t>(name_of_datagram(split.flow(), 0)) | 1;
  if (seen.is_on_lane) std::tie(seen.peer, seen.direction) = filing_of(sighting.route);
  if (fragments_->note(split, *sighting.packet, seen, network_->loss_wait, out.fragments) && route.is_outside())
    out.outside_frames.push_back({frame.stamp, orphans_end, true});
  return true;
}

void Admission::note_if_large(Nanos stamp, const Sighting& sighting, Sampled& out) const {
  const IpPacket& packet = *sighting.packet;
  const bool is_datagram = packet.proto == protocol::udp && packet.fragment == Fragment::whole;
  const uint32_t data_bytes = tcp_data_of(packet);
  if (data_bytes <= usual_segment && !is_datagram) return;
  const auto [peer, direction] = filing_of(sighting.route);
  add_large(out.lane_frames, {.stamp = stamp,
                              .peer = peer,
                              .direction = direction,
                              .data_bytes = static_cast<uint16_t>(std::min(data_bytes, longest_unmerged)),
                              .is_datagram = is_datagram});
}

void Admission::describe(const Sighting& sighting, Trace& trace) const {
  const Route route = sighting.route;
  if (route.is_outside()) {
    trace.kind = route.src == home_ ? OffLane::leaving : OffLane::outside;
  } else {
    trace.kind = is_local(route) ? OffLane::local : OffLane::transit;
  }
  // An end that is still in a site was not translated. Between two outside addresses, the server's port was not.
  const uint16_t src_port = sighting.carrier->src_port();
  trace.port = sighting.carrier->dst_port();
  if (route.dst == SiteTable::no_site) trace.port = route.src == route.dst ? std::min(src_port, trace.port) : src_port;
}

void Admission::note_outside(const IpPacket& packet, Route route, Nanos stamp, Sampled& out) {
  if ((!route.is_outside() && !is_local(route)) || is_housekeeping(packet, route)) return;
  const FlowKey flow = packet.flow();
  // Unlisted feeds are common, and what one holds in the clear shows in its traces.
  if (packet.is_multicast() && !is_encrypted(flow)) return;
  if (is_local(route)) {
    if (flow.dst_port != 0) unanswered_locals_->note(between_hosts(flow), stamp, {stamp, one_way_end(flow), true});
    return;
  }
  if ((is_encrypted(flow) || (route.src == route.dst && may_be_private_tunnel(packet))) && !is_keepalive(packet)) {
    const bool leaves = route.src == home_ || (route.dst != home_ && route.dst != SiteTable::no_site);
    const TunnelFrame seen{stamp, ends_of(flow), leaves || route.src == route.dst, !leaves};
    // A call runs both ways. So does a tunnel whose packets are answered, and then the answers are strangers.
    if (!is_encrypted(flow) && (port::is_for_calls(flow.src_port) || port::is_for_calls(flow.dst_port))) {
      unanswered_calls_->note(between_hosts(flow), stamp, seen);
      if (!unanswered_calls_->is_answered(between_hosts(flow), stamp)) unmeasured_.note_caller(flow, seen.ends);
    } else {
      out.tunnel_frames.push_back(seen);
      unmeasured_.note_tunnel(flow, stamp);
    }
  }
  // What the site itself sends to the outside is no other site's packet in disguise.
  if (route.src == route.dst || route.src == home_) return;
  const bool is_from_outside = route.src == SiteTable::no_site;
  out.outside_frames.push_back(
      {stamp, end_of(flow, is_from_outside ? Side::destination : Side::source), is_from_outside && is_answer(flow)});
}

void Admission::note_wrapping(const IpPacket& tunnel, Nanos stamp, Sampled& out) {
  const Route route = route_of(tunnel);
  if (!route.is_outside() || is_mirror_protocol(tunnel)) return;
  note_outside(tunnel, route, stamp, out);
  // Tenants' packets are measured as their tunnel. Its destination may change on the way, as SRv6's does, and yet end
  // as another site's.
  IpPacket inner;
  if (route.src != home_ || !unmeasured_.minds_tunnels() || find_tunnelled(tunnel, inner) != Found::ip) return;
  if (const Route hosts = route_of(inner); hosts.src == SiteTable::no_site && hosts.dst == SiteTable::no_site)
    unmeasured_.note_tunnel(tunnel.flow(), stamp);
}

void Admission::note_if_hollow(const Frame& frame, const IpPacket* packet, Sampled& out) {
  // GRE is a mirror's, with a frame that is not IP inside.
  if (packet != nullptr && (packet->proto == protocol::gre || is_mirror_protocol(*packet))) return;
  if (blind_spots_.is_fed(frame.interface) || hollow_.is_hollow(frame, packet))
    out.hollow_frames.push_back(frame.stamp);
}

Fate Admission::refuse_off_lane(const Frame& frame, const IpPacket& carrier, Route route, Sampled& out) {
  note_unreported(carrier, route, frame.stamp, out);
  if (is_foreign_due(route, frame.stamp)) {
    last_foreign_ = frame.stamp.count();
    const FlowKey flow = carrier.flow();
    out.foreign_frames.push_back({frame.stamp, flow.src, flow.dst, hop_limit_of(carrier)});
  }
  if (!layers_.is_tunnel()) note_if_hollow(frame, &carrier, out);
  if (route.crosses()) return skip(counts_.off_lane);
  if (layers_.end() == Found::encrypted) return refuse(frame, Found::encrypted, out);
  if (blind_spots_.is_unknown_tunnel(layers_, frame.stamp, out) ||
      (layers_.end() == Found::unknown && blind_spots_.may_hide_packet(frame, layers_, out)))
    return refuse_unreadable(frame, out);
  return skip(counts_.off_lane);
}

Fate Admission::refuse_unreadable(const Frame& frame, Sampled& out) {
  impair(out.impairments, frame.stamp, Reason::frames_unreadable);
  return skip(counts_.unreadable);
}

Fate Admission::refuse(const Frame& frame, Found found, Sampled& out) {
  if (found == Found::unknown && blind_spots_.may_hide_packet(frame, layers_, out))
    return refuse_unreadable(frame, out);
  if (found == Found::unknown && layers_.obstacle().kind == Obstacle::ip_version) found = Found::malformed;
  if (found == Found::ends_early) found = blind_spots_.is_sliced(frame, out) ? Found::cut_short : Found::malformed;
  if (found == Found::malformed) return skip(counts_.malformed);
  if (found == Found::cut_short) {
    impair(out.impairments, frame.stamp, Reason::frames_cut_short);
    return skip(counts_.cut_short);
  }
  if (found == Found::encrypted) impair(out.impairments, frame.stamp, Reason::packets_rewritten);
  if (!layers_.has_packet()) note_if_hollow(frame, nullptr, out);
  return skip(counts_.not_ip);
}

}  // namespace sojourn::packet
