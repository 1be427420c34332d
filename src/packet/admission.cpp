#include "packet/admission.h"

namespace sojourn::packet {
namespace {

/// No link carries more than this after the IP header, not even with jumbo frames.
constexpr uint32_t longest_unmerged = 16 * 1024;
/// Bad frames closer together than this share one impairment.
constexpr Nanos impairment_gap = 10ms;

bool is_encrypted(const FlowKey& flow) {
  const auto uses = [&](uint16_t port) { return flow.src_port == port || flow.dst_port == port; };
  return flow.proto == protocol::esp || (flow.proto == protocol::udp && std::ranges::any_of(port::encrypted, uses));
}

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
      hashed_limit_(std::clamp<uint32_t>(settings.hashed_transport_bytes, fewest_hashed_bytes, most_hashed_bytes)) {
  last_noted_.fill(Nanos::min().count());
}

bool Admission::admit(const Frame& frame, Sighting& sighting, Sampled& out) {
  if (const Found found = layers_.read_outermost(frame); found != Found::ip) return refuse(frame, found, out);
  const IpPacket* carrier = &layers_.innermost();
  Route route = route_of(*carrier);
  const bool hidden = layers_.open_tunnels([&](const IpPacket& inner) __attribute__((always_inline)) {
    if (const Route inner_route = route_of(inner); inner_route.crosses()) {
      route = inner_route;
      carrier = &inner;
    }
  });
  if (layers_.outermost().proto == protocol::gre)
    blind_spots_.follow_mirror(layers_.outermost(), layers_.innermost(), frame.stamp, out);
  if (hidden) return refuse(frame, Found::cut_short, out);

  const IpPacket& packet = layers_.innermost();
  const auto rate = route.is_lane_of(home_) ? rates_.one_in_log2(*carrier) : std::nullopt;
  if (route.is_outside()) note_outside(*carrier, route, frame.stamp, out);
  if (!rate) return refuse_off_lane(frame, *carrier, route, out);
  if (packet.fragment == Fragment::later) return skip(counts_.later_fragments);
  if (frame.merged || packet.unsized || std::min(packet.length, frame.wire_length) > longest_unmerged) {
    impair(out.impairments, frame.stamp, Reason::offload);
    return skip(counts_.merged);
  }
  if (packet.held < std::min(packet.length, hashed_limit_)) {
    // A mirror may cut what it wraps. Otherwise a frame that the capture holds whole was sliced or damaged.
    const bool cut = layers_.is_tunnel() || frame.bytes.size() < frame.wire_length;
    return refuse(frame, cut ? Found::cut_short : Found::ends_early, out);
  }
  sighting = {&packet, carrier, route, *rate};
  return true;
}

void Admission::note(Way way, Nanos stamp, Sampled& out) {
  last_noted_[way] = stamp.count();
  out.lane_frames.push_back(
      {stamp, network_->sites[way / 2].id, way % 2 == 1 ? Direction::outbound : Direction::inbound});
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
  if (packet.is_multicast()) return;
  const FlowKey flow = packet.flow();
  if (is_encrypted(flow)) out.outside_frames.push_back({stamp, hidden_end});
  // What the site itself sends to the outside is no other site's packet in disguise.
  if (route.src != route.dst && route.src != home_)
    out.outside_frames.push_back(
        {stamp, end_of(flow, route.src == SiteTable::no_site ? Side::destination : Side::source)});
}

bool Admission::refuse_off_lane(const Frame& frame, const IpPacket& carrier, Route route, Sampled& out) {
  if (route.crosses()) return skip(counts_.off_lane);
  if (layers_.end() == Found::encrypted) return refuse(frame, Found::encrypted, out);
  const bool is_unknown_tunnel = blind_spots_.has_time_to_search(carrier, frame.stamp) &&
                                 blind_spots_.is_unknown_tunnel(layers_, frame.stamp, out);
  if (is_unknown_tunnel || (layers_.end() == Found::unknown && blind_spots_.may_hide_packet(frame, layers_, out)))
    return refuse_unreadable(frame, out);
  return skip(counts_.off_lane);
}

bool Admission::refuse_unreadable(const Frame& frame, Sampled& out) {
  impair(out.impairments, frame.stamp, Reason::frames_unreadable);
  return skip(counts_.not_ip);
}

bool Admission::refuse(const Frame& frame, Found found, Sampled& out) {
  if (found == Found::unknown && blind_spots_.may_hide_packet(frame, layers_, out))
    return refuse_unreadable(frame, out);
  if (found == Found::ends_early) found = blind_spots_.is_sliced(frame, out) ? Found::cut_short : Found::malformed;
  if (found == Found::malformed) return skip(counts_.malformed);
  if (found == Found::cut_short) {
    impair(out.impairments, frame.stamp, Reason::frames_cut_short);
    return skip(counts_.cut_short);
  }
  if (found == Found::encrypted) impair(out.impairments, frame.stamp, Reason::packets_rewritten);
  return skip(counts_.not_ip);
}

}  // namespace sojourn::packet
