#include "packet/admission.h"

namespace sojourn::packet {
namespace {

/// No link carries more than this after the IP header, not even with jumbo frames.
constexpr uint32_t longest_unmerged = 16 * 1024;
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

bool skip(uint64_t& count) {
  ++count;
  return false;
}

}  // namespace

Admission::Admission(const SamplerSettings& settings)
    : network_(settings.network),
      sites_(*network_),
      rates_(*network_, settings.collectors, sites_),
      home_(std::ranges::find(network_->sites, settings.site, &config::Site::id) - network_->sites.begin()),
      quick_lanes_(sites_, home_),
      hashed_limit_(std::clamp<uint32_t>(settings.hashed_transport_bytes, fewest_hashed_bytes, most_hashed_bytes)) {}

bool Admission::admit(const Frame& frame, Sighting& sighting, Sampled& out) {
  if (const Found found = layers_.read_outermost(frame); found != Found::ip) return refuse(frame, found, out);
  const bool is_readable = open_tunnels(frame, sighting);
  const IpPacket& packet = *sighting.packet;
  const IpPacket& carrier = *sighting.carrier;
  const Route route = sighting.route;
  if (layers_.is_tunnel()) blind_spots_.note_tunnel(frame, layers_.outermost());
  if (layers_.outermost().proto == protocol::gre)
    blind_spots_.follow_mirror(layers_.outermost(), packet, frame.stamp, out);
  if (!is_readable) return refuse(frame, Found::cut_short, out);

  sighting.is_fragment = note_if_fragment(frame, sighting, out);
  const auto rate = route.is_lane_of(home_) ? rates_.one_in_log2(carrier) : std::nullopt;
  note_outside(carrier, route, frame.stamp, out);
  if (!rate) return refuse_off_lane(frame, carrier, route, out);
  if (!layers_.is_tunnel() && blind_spots_.bypasses_mirror(frame)) note_if_hollow(frame, &carrier, out);
  if (!layers_.is_tunnel() && carrier.fragment != Fragment::later && !is_mirror_protocol(carrier))
    blind_spots_.note_bare(frame);
  const bool is_merged =
      frame.merged || packet.unsized || std::min(packet.length, frame.wire_length) > longest_unmerged;
  if (packet.fragment != Fragment::later && !is_merged && packet.held >= std::min(packet.length, hashed_limit_)) {
    sighting.one_in_log2 = *rate;
    census_.count(way_of(route, home_), carrier, frame, out);
    return true;
  }

  const bool is_later = packet.fragment == Fragment::later;
  census_.count_unhashed(way_of(route, home_), is_later ? 0 : 1, is_later ? carrier.length : bytes_of(carrier),
                         frame.stamp, out);
  if (is_later) return skip(counts_.later_fragments);
  if (is_merged) {
    impair(out.impairments, frame.stamp, Reason::offload);
    return skip(counts_.merged);
  }
  // A mirror may cut what it wraps. Otherwise a frame that the capture holds whole was sliced or damaged.
  const bool cut = layers_.is_tunnel() || frame.bytes.size() < frame.wire_length;
  return refuse(frame, cut ? Found::cut_short : Found::ends_early, out);
}

Sighting Admission::recall(const Frame& frame) {
  Sighting sighting;
  std::ignore = layers_.read_outermost(frame);
  open_tunnels(frame, sighting);
  sighting.one_in_log2 = *rates_.one_in_log2(*sighting.carrier);
  return sighting;
}

[[gnu::always_inline]] inline bool Admission::open_tunnels(const Frame& frame, Sighting& sighting) {
  sighting.carrier = &layers_.outermost();
  sighting.route = route_of(*sighting.carrier);
  const bool hidden = layers_.open_tunnels(
      [&](const IpPacket& inner) __attribute__((always_inline)) {
        if (const Route inner_route = route_of(inner); inner_route.crosses()) {
          sighting.route = inner_route;
          sighting.carrier = &inner;
        }
      },
      [&](const IpPacket& tunnel) { return blind_spots_.is_anothers_mirror(frame, tunnel); });
  sighting.packet = &layers_.innermost();
  return !hidden;
}

bool Admission::is_on_a_lane(const Frame& frame) {
  if (layers_.read_outermost(frame) != Found::ip) return false;
  Sighting sighting;
  open_tunnels(frame, sighting);
  return sighting.route.is_lane_of(home_);
}

bool Admission::note_if_fragment(const Frame& frame, const Sighting& sighting, Sampled& out) {
  const IpPacket& outer = layers_.outermost();
  if (outer.fragment == Fragment::whole && sighting.packet->fragment == Fragment::whole) return false;
  const Route route = route_of(outer);
  // A mirror's wrapping, and any that stays within this site, is no part of a packet's way between sites.
  const bool is_local =
      layers_.is_tunnel() && (is_mirror_protocol(outer) || (route.src == home_ && route.dst == home_));
  const bool is_outer = outer.fragment != Fragment::whole && !is_local;
  const IpPacket& split = is_outer ? outer : *sighting.packet;
  if (split.fragment == Fragment::whole) return false;
  FragmentFrame seen{.stamp = frame.stamp, .is_on_lane = sighting.route.is_lane_of(home_)};
  if (is_outer && outer.proto == protocol::udp && !route.crosses())
    seen.wrapping = static_cast<uint32_t>(name_of_datagram(outer.flow(), 0)) | 1;
  if (seen.is_on_lane) {
    seen.peer = peer_of(sighting.route);
    seen.direction = direction_of(sighting.route);
  }
  fragments_.note(split, *sighting.packet, seen, out.fragments);
  return true;
}

void Admission::note_if_large(Nanos stamp, const Sighting& sighting, Sampled& out) const {
  const IpPacket& packet = *sighting.packet;
  const bool is_segment = packet.proto == protocol::tcp && packet.held > 12;
  const bool is_datagram = packet.proto == protocol::udp && packet.fragment == Fragment::whole;
  const uint32_t data_bytes = is_segment ? packet.length - (packet.transport[12] >> 4) * 4 : 0;
  if (data_bytes <= usual_segment && !is_datagram) return;
  out.lane_frames.push_back({.stamp = stamp,
                             .peer = peer_of(sighting.route),
                             .direction = direction_of(sighting.route),
                             .data_bytes = static_cast<uint16_t>(std::min(data_bytes, longest_unmerged)),
                             .is_datagram = is_datagram});
}

void Admission::note_outside(const IpPacket& packet, Route route, Nanos stamp, Sampled& out) const {
  if (!route.is_outside() || packet.is_multicast()) return;
  const FlowKey flow = packet.flow();
  if (is_encrypted(flow)) out.outside_frames.push_back({stamp, hidden_end});
  // What the site itself sends to the outside is no other site's packet in disguise.
  if (route.src == route.dst || route.src == home_) return;
  const bool is_from_outside = route.src == SiteTable::no_site;
  out.outside_frames.push_back(
      {stamp, end_of(flow, is_from_outside ? Side::destination : Side::source), is_from_outside && is_answer(flow)});
}

bool Admission::refuse_off_lane(const Frame& frame, const IpPacket& carrier, Route route, Sampled& out) {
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

bool Admission::refuse_unreadable(const Frame& frame, Sampled& out) {
  impair(out.impairments, frame.stamp, Reason::frames_unreadable);
  return skip(counts_.unreadable);
}

bool Admission::refuse(const Frame& frame, Found found, Sampled& out) {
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
