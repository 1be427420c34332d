#include "packet/blind_spots.h"

#include <bit>

#include "packet/declared_ways.h"
#include "packet/hollow.h"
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
constexpr size_t most_ways = 1 << 16;
/// No tunnel's end sends so many before its peer does.
constexpr uint8_t unanswered_frames = 8;
/// A host that takes a mirror may send a few stray packets into it.
constexpr uint8_t telling_answers = 8;
/// Longer than a routing protocol stays quiet.
constexpr Nanos answer_memory = 10min;
/// A number that is this little behind belongs to a copy or a straggler. Any other step back is a restart.
constexpr uint32_t most_overtaken = 4096;
constexpr Nanos session_check_period = 50ms;
/// A packet outside the mirrors weighs this much against them, and any number that came while the
/// mirror was down no more than `longest_run` do.
constexpr int64_t unmirrored_weight = 4;
constexpr int64_t longest_run = 8;
constexpr Nanos longest_train = 250ms;
constexpr int64_t most_lead = 1024;
/// What an earlier run's word counts for. A tap that has been rewired since soon outweighs it.
constexpr int64_t remembered_lead = 16;
/// With less, the rest of the chunk is asked as well.
constexpr int64_t telling_lead = 64;
/// A plain port counts as a feed if it brings one in so many of the lanes' packets.
constexpr int64_t most_alone = 1024;
/// A mirror beside it counts as one if no more than so many plain packets come for each of its own.
constexpr int64_t most_between = 8;
constexpr int64_t packets_averaged = 64;
/// A packet that is taken from a session makes up for so many that are left out.
constexpr int supply_of_a_packet = 8;
constexpr int most_supply = 64;
constexpr size_t most_topics = 16;
constexpr Nanos warning_period = 1min;
/// Beyond those of obstacles.
enum Topic : uint32_t { slicing = 1U << 24, mirror_drops, mirror_silent, mirror_apart, mirror_undeclared };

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

/// IPFIX, NetFlow 9 or sFlow 5, on any port. Each may quote the start of a frame that went on its own way.
bool is_flow_export(const IpPacket& packet) {
  constexpr uint32_t netflow_header_bytes = 20;
  const Rest message = payload_of(packet).after(8);
  if (packet.proto != protocol::udp || packet.fragment == Fragment::later || message.held < netflow_header_bytes + 4)
    return false;
  const uint32_t length = load_be16(packet.transport + 4) - 8;
  if (load_be16(message.at) == 10) return load_be16(message.at + 2) == length;
  // The agent's address is of IPv4 or IPv6.
  if (load_be32(message.at) == 5) return load_be32(message.at + 4) == 1 || load_be32(message.at + 4) == 2;
  if (load_be16(message.at) != 9) return false;
  // It states no length, but its sets do.
  uint32_t end = netflow_header_bytes;
  while (end + 4 <= message.held && load_be16(message.at + end + 2) >= 4) end += load_be16(message.at + end + 2);
  return end == length || (end < length && end + 4 > message.held);
}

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

/// Sessions' keys are stored, so it must never change.
uint64_t hash_of_ends(const uint8_t* src, const uint8_t* dst, bool ipv6, uint64_t hash = 0) {
  constexpr uint64_t odd = 0x9e3779b97f4a7c15;
  for (size_t at = 0; at < (ipv6 ? sizeof(Address) : 4); at += 4)
    hash = std::rotl(hash * odd, 32) ^ (uint64_t{load<uint32_t>(src + at)} << 32 | load<uint32_t>(dst + at));
  return hash;
}

bool enters(Route route, SiteTable::Index site) { return route.dst == site && route.src != site; }

/// Stamps may be a little out of order.
bool has_lapsed(Nanos answered_at, Nanos stamp) {
  return stamp > answered_at && is_due(stamp, answered_at, answer_memory);
}

bool has_partners(const config::Network& network, const config::Site& site) {
  const auto edges = std::ranges::count(site.probes, config::Position::edge,
                                        [&](config::ProbeId probe) { return network.probe(probe)->position; });
  return std::max(edges, std::ssize(site.probes) - edges) > 1;
}

/// The routers at a tunnel's ends may speak from addresses of one site.
bool is_routers_talk(const IpPacket& packet) {
  constexpr uint16_t bgp = 179;
  const FlowKey flow = packet.flow();
  return is_greeting(packet) || (flow.proto == protocol::tcp && (flow.src_port == bgp || flow.dst_port == bgp));
}

}  // namespace

BlindSpots::BlindSpots(const SiteTable& sites, const DeclaredWays& ways, SiteTable::Index home,
                       const config::Network& network, config::ProbeId probe, const Feeds& feeds)
    : sites_(sites),
      ways_(ways),
      home_(home),
      session_patience_(network.loss_wait / 2),
      may_have_partner_(home < network.sites.size() && has_partners(network, network.sites[home])),
      probe_(network.probe(probe)),
      may_be_standby_(probe_ != nullptr &&
                      std::ranges::any_of(network.probes, std::bind_front(config::are_partners, std::cref(*probe_)))) {
  mirrors_->feed.lead = feeds.is_fed ? remembered_lead : 0;
  mirrors_->ports.fill({.feed = mirrors_->feed});
  for (const uint8_t port : feeds.fed_ports) {
    if (port < most_interfaces) mirrors_->ports[port].feed.lead = remembered_lead;
  }
  mirrors_->feed.between = feeds.has_plain_port ? 1 : 0;
  mirrors_->feed.alone = feeds.sessions.empty() || feeds.has_plain_port ? 0 : most_alone;
  for (const uint64_t key : feeds.sessions)
    mirrors_->sessions[key] = {.is_mirror = true, .is_remembered = true, .supply = supply_of_a_packet};
}

Feeds BlindSpots::feeds() const {
  // A young run allows for a plain port, but only one that has shown itself is remembered.
  Feeds feeds{.is_fed = mirrors_->feed.is_all(!mirrors_->hosts.empty()),
              .has_plain_port = shares_with_plain_port() && mirrors_->feed.between > 0};
  for (uint8_t port = 0; port < most_interfaces && !feeds.is_fed; ++port) {
    if (mirrors_->ports[port].feed.is_all(false)) feeds.fed_ports.push_back(port);
  }
  if (!feeds.is_fed && !feeds.has_plain_port) return feeds;
  for (const auto& [key, session] : mirrors_->sessions) {
    if (brings_lanes(session)) feeds.sessions.push_back(key);
  }
  // A tap's only feed may come back under another name, and while it is down the whole tap is silent.
  if (!feeds.has_plain_port && feeds.sessions.size() == 1) feeds.sessions.clear();
  return feeds;
}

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
  if (!is_ip || !carries(layers.innermost(), any) || is_flow_export(layers.innermost())) return std::nullopt;
  return as_obstacle(layers.innermost());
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

bool BlindSpots::is_measured(const IpPacket& packet) const {
  const Route route = route_of(packet);
  if (!packet.is_multicast() || route.src == home_ || route.is_lane_of(home_)) return route.is_lane_of(home_);
  const SiteTable::Index owed_to = ways_.destination_of(packet, route.src);
  return owed_to == home_ || ways_.receives(owed_to);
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
                                   return is_measured(packet);
                                 });
  if (!shows_lane && (!obstacle.may_conceal || stays_local.value_or(false))) return false;
  warn_of(obstacle, frame.stamp, out);
  return true;
}

bool BlindSpots::is_unknown_tunnel(const Layers& layers, Nanos stamp, Sampled& out) {
  if (layers.end() == Found::unknown) return false;  // may_hide_packet() names it better.
  const IpPacket& packet = layers.innermost();
  if (!carries(packet, [&](const IpPacket& inner) { return is_measured(inner); })) return false;
  // A tap that is given the lanes' packets only in such quotes is blind all the same.
  if (is_flow_export(packet) && (mirrors_->feed.others > 0 || mirrors_->feed.lead != 0)) return false;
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

bool BlindSpots::follow_mirror(const IpPacket& tunnel, const IpPacket& inner, Nanos stamp, Sampled& out) {
  const std::optional<Numbering> numbering = numbering_of(tunnel);
  session_ = nullptr;
  auto& sessions = mirrors_->sessions;
  auto& tunnels = mirrors_->tunnels;
  if (&inner != &tunnel && (numbering || !sessions.empty()) && !is_mirror_protocol(tunnel)) {
    if (tunnels.size() == most_sessions) tunnels.clear();
    tunnels.insert(hash_of_ends(tunnel.src, tunnel.dst, tunnel.ipv6));
  }
  if (!numbering) return false;
  const uint64_t key =
      hash_of_ends(tunnel.src, tunnel.dst, tunnel.ipv6, uint64_t{numbering->key} << 16 | numbering->session);
  if (sessions.size() == most_sessions && !sessions.contains(key)) sessions.clear();
  Session& session = sessions.try_emplace(key, Session{numbering->number, stamp}).first->second;
  session_ = &session;
  if (std::exchange(session.is_remembered, false)) {
    out.impairments.push_back({std::min(session.stamp, stamp), stamp, Reason::tap_silent});
    session.number = numbering->number;
  }
  session.crosses = route_of(tunnel).crosses();
  if (session.supply < most_supply && &inner != &tunnel && route_of(inner).is_lane_of(home_))
    session.supply += supply_of_a_packet;
  if (!session.has_outbound || !session.has_inbound) {
    const Route route = route_of(inner);
    session.has_outbound |= route.is_lane_of(home_) && route.src == home_ && &inner != &tunnel;
    session.has_inbound |= route.is_lane_of(home_) && route.dst == home_ && &inner != &tunnel;
    session.has_local |=
        route.src == home_ && route.dst == home_ && &inner != &tunnel && !(session.crosses && is_routers_talk(inner));
  }
  // What a tunnel on the path lacks was lost there. It carries one direction of a lane, and little that stays here but
  // its routers' own talk. Nobody answers a mirror.
  const bool is_mixed = int{session.has_outbound} + int{session.has_inbound} + int{session.has_local} > 1;
  session.is_mirror = numbering->is_erspan
                          ? is_mixed || !session.crosses || mirrors_->crossing.lead > 0
                          : is_mixed && !tunnels.contains(hash_of_ends(tunnel.dst, tunnel.src, tunnel.ipv6));
  if (!mirrors_->gaps.empty()) {
    note_overdue_gaps(stamp, out);
    if (mirrors_->gaps.fill(key, numbering->number)) return session.is_mirror;
  }
  const bool is_straggler = session.number - numbering->number - 1 < most_overtaken &&
                            (stamp < session.stamp || !is_due(stamp, session.stamp, longest_overtaking));
  if (is_straggler) return session.is_mirror;
  if (session.is_mirror && numbering->number - session.number > 1) {
    const NumberGaps::Gap gap{.session = key,
                              .sender = tunnel.flow().src,
                              .first = session.number + 1,
                              .count = numbering->number - session.number - 1,
                              .begin = std::min(session.stamp, stamp),
                              .end = std::max(session.stamp, stamp)};
    // Word of a long gap cannot wait, since the wait of the packets in it is running out.
    const bool may_fill = gap.count <= most_overtaken && !is_due(gap.end, gap.begin, session_patience_ / 2);
    if (!may_fill || !mirrors_->gaps.open(gap)) note_drops(gap, out);
  }
  session.number = numbering->number;
  session.stamp = stamp;
  if (session.is_mirror && is_due(stamp, sessions_checked_at_, session_check_period)) doubt_silent_sessions(stamp, out);
  return session.is_mirror;
}

void BlindSpots::note_drops(const NumberGaps::Gap& gap, Sampled& out) {
  out.impairments.push_back({gap.begin, gap.end, Reason::capture_drops});
  if (!may_warn(mirror_drops, gap.end)) return;
  out.warnings.push_back(
      fmt::format("the mirror from {} drops frames, as its GRE sequence numbers show, so missing packets are unknown",
                  format_address(gap.sender)));
}

void BlindSpots::note_overdue_gaps(Nanos stamp, Sampled& out) {
  for (const NumberGaps::Gap& gap : mirrors_->gaps.take_overdue(stamp)) note_drops(gap, out);
}

void BlindSpots::note_answer(Way& way, const IpPacket& inner, Nanos stamp) const {
  // Any host says such things on every interface that is up, the one at which it takes a mirror included.
  if (inner.is_multicast() && !is_greeting(inner)) return;
  if (way.answers < telling_answers) {
    if (has_lapsed(way.answered_at, stamp)) way.answers = 0;
    const bool may_be_stray = way.is_mirror && !is_greeting(inner) && !route_of(inner).crosses();
    way.answers = may_be_stray ? way.answers + 1 : telling_answers;
  }
  way.answered_at = stamp;
  if (way.answers < telling_answers) return;
  way.frames = 0;
  way.is_mirror = false;
}

bool BlindSpots::is_unanswered(const Frame& frame, const IpPacket& tunnel, const IpPacket& inner, Sampled& out) {
  if (route_of(tunnel).crosses()) return false;
  auto& ways = mirrors_->ways;
  if (ways.size() == most_ways) ways.clear();
  const uint64_t forth = hash_of_ends(tunnel.src, tunnel.dst, tunnel.ipv6);
  const uint64_t reverse = hash_of_ends(tunnel.dst, tunnel.src, tunnel.ipv6);
  std::array<Way, 2>& both = ways[std::min(forth, reverse)];
  Way& way = both[forth < reverse ? 1 : 0];
  Way& back = both[reverse < forth ? 1 : 0];
  note_answer(back, inner, frame.stamp);
  if (back.is_mirror && !way.is_mirror) out.hollow_frames.push_back(frame.stamp);
  if (way.answers == telling_answers) {
    // What leaves goes on through an outage, however long. Only arrivals show that the tunnel works unanswered.
    if (!has_lapsed(way.answered_at, frame.stamp) || !enters(route_of(inner), home_)) return false;
    way.answers = 0;
  }
  way.frames = std::min<uint8_t>(way.frames + 1, unanswered_frames);
  if (!frame.own && !(way.has_outbound && way.has_inbound) && !inner.is_multicast()) {
    const Route route = route_of(inner);
    // What a lane sends out would show a stopped feed anyway, as strangers at its other end.
    way.has_outbound |= route.src == home_ && route.dst == SiteTable::no_site;
    way.has_inbound |= enters(route, home_);
  }
  way.is_mirror = way.frames == unanswered_frames && (frame.own || (way.has_outbound && way.has_inbound));
  if (!way.is_mirror) return false;
  const Port& port = mirrors_->ports[frame.interface];
  if (frame.own && !port.has_host && port.feed.lead >= telling_lead) note_host(frame, tunnel);
  return true;
}

void BlindSpots::begin_chunk(std::span<const Frame> frames) {
  chunk_ = frames;
  is_fed_in_chunk_.reset();
  if (!std::exchange(mirrors_->has_begun, true)) {
    for (auto& [key, session] : mirrors_->sessions) session.stamp = frames.front().stamp;
  }
  if (!is_due(frames.front().stamp, mirrors_->aged_at, longest_train)) return;
  mirrors_->aged_at = frames.front().stamp;
  for (Share* share : {&mirrors_->feed, &mirrors_->crossing}) share->stale = share->others;
}

void BlindSpots::end_chunk(Sampled& out) {
  const Nanos stamp = std::exchange(chunk_, {}).back().stamp;
  note_overdue_gaps(stamp, out);
  if (const std::optional<Impairment> blind = std::exchange(undeclared_feed_, std::nullopt)) {
    out.impairments.push_back(*blind);
    if (may_warn(mirror_undeclared, stamp)) {
      out.warnings.push_back(fmt::format(
          "the lanes' packets come only in a mirror from {0} to another site, so missing packets are unknown; give "
          "this probe mirror_from = [\"{0}\"] if that is its feed, or mirror_from = [] if it is somebody else's",
          format_address(undeclared_sender_)));
    }
  }
  if (shares_with_plain_port() && is_due(stamp, sessions_checked_at_, session_check_period))
    doubt_silent_sessions(stamp, out);
}

bool BlindSpots::shares_with_plain_port() const {
  // A mirror that fed the tap alone has given way to the plain port, and the tap is silent until that brings enough.
  // One that brought next to nothing was somebody's look at a few flows.
  const Share& feed = mirrors_->feed;
  return feed.alone < most_alone && feed.between <= most_between * packets_averaged;
}

bool BlindSpots::brings_lanes(const Session& session) const {
  return session.is_mirror && session.supply > 0 && (!session.crosses || mirrors_->feed.lead > 0);
}

void BlindSpots::doubt_silent_sessions(Nanos stamp, Sampled& out) {
  sessions_checked_at_ = stamp;
  for (const auto& [key, session] : mirrors_->sessions) {
    if (!brings_lanes(session) || stamp < session.stamp || !is_due(stamp, session.stamp, session_patience_)) continue;
    out.impairments.push_back({session.stamp + 1ns, stamp, Reason::tap_silent});
    if (may_warn(mirror_silent, stamp)) {
      out.warnings.emplace_back(
          "one of the mirror's sessions is silent, so missing packets are unknown; give it steady frames, or if it "
          "is gone for good, stop the probe, delete mirror-sessions in its data folder, and start it");
    }
  }
}

void BlindSpots::Share::note_mirrored() {
  const int64_t run = others - stale + std::min(stale, longest_run);
  others = stale = 0;
  between += run - between / packets_averaged;
  alone = run == 0 ? alone + 1 : 0;
  lead = std::clamp(lead + 1 - unmirrored_weight * run, -most_lead, most_lead);
}

std::optional<Mirrored> BlindSpots::lanes_packet_in(const Frame& frame) const {
  Layers layers;
  if (layers.read_outermost(frame) != Found::ip) return std::nullopt;
  if (is_the_hosts(frame, layers.outermost())) return std::nullopt;
  Mirrored mirrored{.outermost = is_mirror_protocol(layers.outermost())};
  bool found = false;
  const auto look_at = [&](const IpPacket& packet) {
    mirrored.between_sites |= is_mirror_between_sites(packet);
    const bool is_on_a_lane = route_of(packet).is_lane_of(home_) && packet.fragment != Fragment::later;
    found = !is_mirror_protocol(packet) && (found || is_on_a_lane);
  };
  look_at(layers.outermost());
  layers.open_tunnels(look_at);
  return found ? std::optional(mirrored) : std::nullopt;
}

void BlindSpots::note_shut_mirror(const Frame& frame) {
  if (const std::optional<Mirrored> mirrored = lanes_packet_in(frame)) note_lane_packet(frame, *mirrored);
}

PassingMirrors::Ruling BlindSpots::rule_on_copy(const Layers& layers, Nanos stamp, Sampled& out) {
  if (!has_mirror_beside()) return {};
  const PassingMirrors::Passage passage{layers.innermost(), stamp, route_of(layers.innermost()).src == home_};
  if (!is_mirror_protocol(layers.outermost())) {
    mirrors_->passing.note_unmirrored(passage);
    return {};
  }
  if (!layers.is_tunnel()) return {};
  const PassingMirrors::Ruling ruling = mirrors_->passing.rule_on(layers.outermost(), passage, may_have_partner_);
  const auto& [is_left_out, is_only_mirrored, doubted_since] = ruling;
  if (is_left_out && layers.outermost().proto == protocol::gre && session_ != nullptr)
    session_->supply = std::max(session_->supply - supply_of_a_packet - 1, 0);
  // It runs, but has no say in what feeds the tap.
  if (is_left_out) mirrors_->feed.others = mirrors_->feed.stale = 0;
  if (!doubted_since) return ruling;
  out.impairments.push_back({std::min(*doubted_since, stamp), stamp, Reason::inconclusive});
  if (may_warn(mirror_apart, stamp)) {
    out.warnings.push_back(
        fmt::format("the mirror from {} has flows that the tap lacks, beside copies of others, so missing packets are "
                    "unknown; feed the tap in one way, filter out other mirrors, and restart the probe",
                    format_address(layers.outermost().flow().src)));
  }
  return ruling;
}

void BlindSpots::note_host(const Frame& frame, const IpPacket& mirror) {
  Port& port = mirrors_->ports[frame.interface];
  port.has_host = true;
  mirrors_->hosts.push_back(mirror.flow().dst);
  // Those so far may all have been its own.
  for (Share* share : {&mirrors_->feed, &mirrors_->crossing, &port.feed}) share->others = share->stale = 0;
}

bool BlindSpots::is_the_hosts(const Frame& frame, const IpPacket& packet) const {
  if (!frame.own || mirrors_->hosts.empty() || is_mirror_protocol(packet)) return false;
  const FlowKey flow = packet.flow();
  return std::ranges::any_of(mirrors_->hosts,
                             [&](const Address& host) { return flow.src == host || flow.dst == host; });
}

bool BlindSpots::is_its_feed(const Frame& frame, const IpPacket& mirror) {
  if (probe_ != nullptr && probe_->mirror_from) {
    return std::ranges::any_of(*probe_->mirror_from,
                               [sender = mirror.flow().src](const Prefix& given) { return given.contains(sender); });
  }
  const bool seems_so = is_fed_in_chunk(frame);
  if (!seems_so || !may_be_standby_) return seems_so;
  const Impairment so_far = undeclared_feed_.value_or(Impairment{frame.stamp, frame.stamp});
  undeclared_feed_ = {std::min(so_far.begin, frame.stamp), std::max(so_far.end, frame.stamp), Reason::inconclusive};
  undeclared_sender_ = mirror.flow().src;
  return false;
}

bool BlindSpots::is_fed_in_chunk(const Frame& asking) {
  if (is_fed_in_chunk_) return *is_fed_in_chunk_;
  int64_t lead = mirrors_->crossing.lead + (asking.own ? 1 : 0);
  for (const Frame& frame : std::abs(lead) < telling_lead ? chunk_ : std::span<const Frame>()) {
    if (const auto mirrored = lanes_packet_in(frame)) lead += mirrored->between_sites ? 1 : -unmirrored_weight;
  }
  // A tap that has long seen the lanes is not fed by a mirror that has just begun.
  return is_fed_in_chunk_.emplace(lead > std::min(mirrors_->crossing.others, longest_run));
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
