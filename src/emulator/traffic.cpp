#include "emulator/traffic.h"

#include <algorithm>
#include <numbers>

#include "emulator/chance.h"
#include "emulator/layout.h"

namespace sojourn::emulator {
namespace {

enum Draw : uint8_t {
  tick_draw,
  flow_draw,
  stream_draw,
  repeat_draw,
  burst_draw,
  tap_draw,
  host_draw,
  copy_draw,
  reply_draw,
  watched_flow_draw,
  detour_draw
};

constexpr uint16_t gateway_host = 1;
constexpr uint16_t router_host = 254;
constexpr uint16_t moving_subnet = 200 << 8;
/// A route or stream of up to this many packets a second also has those that sampling does not keep.
constexpr double thin_rate = 1000;
constexpr uint8_t source_edge = 0b0001;
constexpr uint8_t source_site = 0b0011;
constexpr uint8_t far_site = 0b1100;
constexpr uint8_t far_edge = 0b1000;
constexpr uint16_t telemetry_length = 1115;  // A CCSDS transfer frame.

/// A flow's fields all follow from its key. Hosts talk to a few servers, from ports that look random.
FlowKey flow_of(const Route& route, uint64_t key, double ipv6_share) {
  constexpr std::array<uint16_t, 8> services{443, 443, 443, 22, 4991, 5004, 8080, 2049};
  constexpr std::array<uint8_t, 8> classes{0, 0, 0, 0, 10, 18, 34, 46};
  Chance chance(key);
  const bool ipv6 = chance.happens(ipv6_share);
  const uint64_t bits = chance.bits();
  const uint64_t service = bits & 7;
  FlowKey flow{.src = host_address(route.src, 256 + ((bits >> 8) & 0xfff), ipv6),
               .dst = host_address(route.dst, 256 + ((bits >> 20) & 0xff), ipv6),
               .src_port = static_cast<uint16_t>(32768 + ((bits >> 28) & 0x7fff)),
               .dst_port = services[service],
               .proto = service == 4 || service == 5 ? proto_udp : proto_tcp,
               .dscp = classes[(bits >> 44) & 7]};
  if ((bits >> 57) == 0) {
    flow.proto = ipv6 ? 58 : proto_icmp;
    flow.src_port = flow.dst_port = 0;
  }
  return flow;
}

void move_to_watched_port(FlowKey& flow) {
  if (flow.src_port == 0) {
    flow.proto = proto_udp;
    flow.src_port = watched_port;
  }
  flow.dst_port = watched_port;
}

bool is_multicast(const FlowKey& flow) { return is_ipv4(flow.dst) ? flow.dst[12] >= 224 : flow.dst[0] == UINT8_MAX; }

bool picks(const PathRule& rule, const FlowKey& flow) {
  if (rule.multicast_only && !is_multicast(flow)) return false;
  // Within its source's site a multicast packet has one fate for all its receivers.
  if (rule.hop == Hop::egress && rule.dst != "*" && is_multicast(flow)) return false;
  return rule.host_share == 1 || Chance(key_of(host_draw, flow.src[14], flow.src[15])).happens(rule.host_share);
}

bool is_tunnel(Rewrite kind) { return kind == Rewrite::ipsec || kind == Rewrite::public_ipsec; }

/// A hub gets one frame for itself and for the receivers behind it, though their routes number that stage differently.
int stage_in_tree(const Packet& packet, int stage) {
  return packet.ends_at_a_hub && stage == 2 ? stage_into_hub(0) : stage;
}

/// Gives a packet its way through the network.
class Journey {
 public:
  Journey(const Scenario& scenario, const Route& route, Packet& packet)
      : scenario_(scenario), route_(route), packet_(packet), chance_(packet.key) {}

  void travel(Nanos departure, uint64_t flow_key) {
    choose_taps(departure, flow_key);
    packet_.at.fill(never);
    packet_.at[0] = departure;
    for (uint8_t stage = stage_count - 1; packet_.expires_before(stage); --stage) packet_.expired_from = stage;
    if (!cross(Hop::egress, 0, 1)) return;
    if (packet_.group != 0) branch(trunk_ != nullptr ? *trunk_ : route_);
    int stage = 1;
    for (int hub = 0; hub < packet_.hub_count; ++hub) {
      const int into = stage_into_hub(hub);
      if (!cross(Hop::wan, stage, into, hub + 1) || !cross(Hop::transit, into, into + 1, hub + 1)) return;
      stage = into + 1;
      carrier_ = packet_.via[stage];
    }
    if (trunk_ != nullptr) branch(route_);
    packet_.is_unwanted = packet_.group != 0 && is_unwanted(packet_.at[stage] + carrier_delay());
    if (!packet_.is_unwanted && cross(Hop::wan, stage, 2, packet_.hub_count + 1)) cross(Hop::ingress, 2, 3);
  }

 private:
  /// From here a multicast packet fares as it does for all the receivers that get it by this route.
  void branch(const Route& route) {
    branch_ = &route;
    chance_ = Chance(key_of(packet_.key, route.key));
  }

  /// False if it does not arrive. `number` counts legs, or hubs, from 1.
  bool cross(Hop hop, int from, int to, uint32_t number = 0) {
    const Nanos entered = packet_.at[from];
    constexpr std::array loss_by_hop{0.1, 0.8, 0.1, 0.1};
    bool lost = chance_.happens(scenario_.traffic.loss_share * loss_by_hop[static_cast<size_t>(hop)]);
    Nanos delay = usual_delay(hop, entered);
    const bool ends_its_route = !is_at_a_hub(to) || branch_ == trunk_;
    for (const PathRule& rule : branch_->rules) {
      const bool is_here = rule.leg == 0 ? hop != Hop::wan || ends_its_route : rule.leg == number;
      if (rule.hop != hop || !is_here || !applies(rule, entered)) continue;
      lost = lost || drops(rule, entered);
      delay += extra_delay(rule, entered);
      if (!is_at_a_hub(stage_in_tree(packet_, to))) alter(rule, static_cast<uint8_t>(to));
    }
    if (lost || packet_.expires_before(to)) return false;
    packet_.at[to] = entered + delay;
    return true;
  }

  [[nodiscard]] bool is_unwanted(Nanos due) const {
    if (packet_.ends_at_a_hub) return false;
    return std::ranges::any_of(scenario_.leave, [&](const LeaveRule& rule) {
      return rule.group == packet_.group && !rule.others_stay && rule.covers(due - from_seconds(rule.lingers_s)) &&
             rule.covers(due - time_to_join) && name_matches(rule.site, site_name(route_.dst));
    });
  }

  /// Of one leg. A standby circuit is the slowest.
  [[nodiscard]] Nanos carrier_delay() const {
    // A trunk and a leg after it take no longer than the slowest route.
    if (packet_.group != 0 && branch_->is_trunk) return branch_->carrier_delays[carrier_] / 2;
    if (carrier_ < route_.carrier_delays.size()) return route_.carrier_delays[carrier_] / (packet_.hub_count + 1);
    return std::min(2 * route_.carrier_delays[0], from_millis(scenario_.sites.most_delay_ms));
  }

  void choose_hubs(Nanos departure, uint64_t flow_key) {
    const auto detour = std::find_if(route_.detours.rbegin(), route_.detours.rend(), [&](const Detour& one) {
      return one.rule.covers(departure) && Chance(key_of(flow_key, detour_draw)).happens(one.rule.flow_share);
    });
    if (detour == route_.detours.rend() || packet_.bypasses(1) || packet_.bypasses(2)) return;
    std::span<const size_t> hubs = detour->hubs;
    if (packet_.group != 0) {
      trunk_ = detour->trunk;
      hubs = hubs.first(trunk_ != nullptr ? 1 : 0);
    }
    const size_t carriers = std::min<size_t>(route_.carrier_delays.size(), scenario_.sites.handoffs);
    uint8_t& carrier = packet_.via[2];
    carrier %= carriers;
    for (const size_t hub : hubs) {
      const int into = stage_into_hub(packet_.hub_count);
      packet_.hubs[packet_.hub_count++] = static_cast<uint16_t>(hub);
      packet_.via[into] = carrier;
      if (!detour->rule.turn_round) carrier = (carrier + 1) % carriers;
      packet_.via[into + 1] = carrier;
    }
  }

  void choose_taps(Nanos departure, uint64_t flow_key) {
    const uint64_t bits = scramble(flow_key);
    const auto pick = [&](int shift, size_t count) {
      return static_cast<uint8_t>((((bits >> shift) & 0xffff) * count) >> 16);
    };
    const size_t carriers = route_.carrier_delays.size();
    carrier_ = pick(0, carriers);
    const auto fails_over = [&](const PathRule& rule) { return rule.fail_over && applies(rule, departure); };
    if (packet_.group != 0) {
      // All its receivers must have the carrier.
      if (!scenario_.spokes.empty()) carrier_ = 0;
    } else if (std::ranges::any_of(route_.rules, fails_over)) {
      carrier_ = (carrier_ + 1) % carriers;
    }
    for (const Standby& standby : route_.standbys) {
      if (packet_.group == 0 && standby.rule.covers(departure)) carrier_ = standby.ordinal;
    }
    if (packet_.is_second_copy) carrier_ = (packet_.via[1] + 1) % carriers;
    packet_.via = {pick(16, route_.stages[0].size()), carrier_, carrier_, pick(32, route_.stages[3].size())};
    packet_.hub_count = 0;
    packet_.ends_at_a_hub = packet_.group != 0 && route_.is_trunk;
    if (carrier_ < carriers) choose_hubs(departure, flow_key);
  }

  bool applies(const PathRule& rule, Nanos time) {
    return rule.covers(time) && (rule.carrier == 0 || rule.carrier == carrier_ + 1U) &&
           picks(rule, packet_.sent.flow) && chance_.happens(rule.share);
  }

  /// A floor, a queue that swells and ebbs, and jitter that reorders close neighbours.
  Nanos usual_delay(Hop hop, Nanos time) {
    const double luck = scenario_.traffic.jitter ? chance_.skewed() : 0;
    if (hop != Hop::wan) return 25us + from_millis(0.012 * luck);
    const double phase = in_seconds(time) / 7 + static_cast<double>((branch_->key >> carrier_) & 0xff) / 256;
    const double swell = std::abs(2 * (phase - std::floor(phase)) - 1);
    return carrier_delay() + from_millis((0.1 + 0.9 * swell * swell) * luck);
  }

  bool drops(const PathRule& rule, Nanos time) {
    if (rule.burst_ms == 0) return chance_.happens(rule.loss_share);
    const auto spell = static_cast<uint64_t>(in_seconds(time) * 1e3 / rule.burst_ms);
    const bool is_for_all_receivers = packet_.group != 0 && rule.hop == Hop::egress;
    return Chance(key_of(is_for_all_receivers ? route_.source_key : branch_->key, burst_draw, carrier_, spell))
        .happens(rule.loss_share);
  }

  Nanos extra_delay(const PathRule& rule, Nanos time) {
    double millis = rule.delay_ms + rule.jitter_ms * chance_.unit();
    if (rule.queue_ms > 0) {
      const double progress = (rule.wound_back(time) - rule.from_s) / (rule.until_s - rule.from_s);
      millis += rule.queue_ms * (1 - std::abs(2 * progress - 1));
    }
    return from_millis(millis);
  }

  void alter(const PathRule& rule, uint8_t stage) {
    const Datagram& sent = packet_.sent;
    if (rule.remark) packet_.remarked_from = std::min(packet_.remarked_from, stage);
    if (rule.fragment && sent.payload_length > 1000) packet_.fragmented_from = std::min(packet_.fragmented_from, stage);
    if (packet_.fragmented_from <= stage && packet_.torn_from == stage_count && chance_.happens(rule.torn_share))
      packet_.torn_from = stage;
    if (rule.duplicate_after_ms > 0 && packet_.duplicated_from == stage_count) {
      packet_.duplicated_from = stage;
      packet_.duplicate_after = from_millis(rule.duplicate_after_ms * chance_.between(0.1, 1));
    }
    if (rewrites(rule, sent.flow) && packet_.rewrite == Rewrite::none) {
      packet_.rewrite = rule.rewrite;
      packet_.rewritten_from = stage;
      if (rule.rewrite == Rewrite::nat || rule.rewrite == Rewrite::sequence) packet_.keep_rewritten = packet_.keep;
      if (packet_.is_public_at(stage)) packet_.keep_rewritten = Keep::no;
      // A wrapped packet goes where its tunnel goes, and is unwrapped behind the far taps.
      if (is_tunnel(rule.rewrite) && rule.hop != Hop::ingress && (packet_.bypassed & far_edge) != 0) {
        packet_.tunnelled_past = packet_.bypassed & far_site;
        packet_.bypassed &= ~far_site;
        packet_.guest_of = no_site;
      }
    }
  }

  const Scenario& scenario_;
  const Route& route_;
  const Route* trunk_ = nullptr;
  const Route* branch_ = &route_;  // Whose rules and delays hold where the packet is now.
  Packet& packet_;
  Chance chance_;
  uint8_t carrier_ = 0;
};

/// The packets of one stream, by number.
class Stream {
 public:
  Stream(const Scenario& scenario, const Route& route, size_t index)
      : scenario_(scenario),
        route_(route),
        rule_(route.streams[index]),
        key_(rule_.group == 0 ? key_of(route.key, stream_draw, index)
                              : key_of(route.source_key, stream_draw, rule_.group, rule_.dst_port)),
        phase_(Chance(key_).unit()),
        new_home_(new_home(scenario, route, rule_)) {}

  [[nodiscard]] const StreamRule& rule() const { return rule_; }
  [[nodiscard]] uint64_t key() const { return key_; }
  [[nodiscard]] int64_t first_at(Nanos time) const {
    return static_cast<int64_t>(std::ceil(in_seconds(time) * rule_.per_second - phase_));
  }
  [[nodiscard]] Nanos departure(int64_t number) const {
    return from_seconds((static_cast<double>(number) + phase_) / rule_.per_second);
  }
  [[nodiscard]] uint64_t flow_key(int64_t number) const {
    if (rule_.scan) return key_of(key_, flow_draw, number);
    return rule_.flows > 1 ? key_of(key_, flow_draw, number % rule_.flows) : key_;
  }

  /// Draws whether sampling keeps the packet. False if it does not, and the stream is too fast to make those.
  [[nodiscard]] bool sample(Packet& packet, Chance chance) const {
    if (rule_.cycle > 0) return true;
    const double luck = chance.unit();
    const bool thin = rule_.per_second <= thin_rate;
    if (luck * scenario_.one_in >= 1)
      packet.keep = packet.watched && luck * rule_.watch_one_in < 1 ? Keep::for_watch : Keep::no;
    const bool kept_afresh = packet.watched || !thin ? packet.keep != Keep::no : chance.unit() * scenario_.one_in < 1;
    if (!kept_afresh) packet.keep_rewritten = Keep::no;
    packet.stands_for_unkept = !thin;
    return thin || packet.keep != Keep::no;
  }

  [[nodiscard]] Packet packet(int64_t number) const {
    Packet packet{.sent = datagram(number),
                  .key = key_of(key_, repeat_draw, number, 0),
                  .fragmented_from = static_cast<uint8_t>(rule_.fragmented ? 0 : stage_count),
                  .watched = rule_.watch_one_in > 0 && !rule_.to_router && rule_.most_ttl == 0,
                  .identical = rule_.run > 1 || (rule_.cycle > 0 && !rule_.tail_differs),
                  .same_hash = rule_.cycle > 0,
                  .stray = rule_.stray,
                  .group = static_cast<uint8_t>(rule_.group)};
    if (rule_.stray) {
      packet.bypassed = source_site;
    } else if (rule_.to_router) {
      packet.bypassed = far_edge;
    } else if (new_home_ && in_seconds(departure(number)) >= rule_.moved_at_s) {
      packet.bypassed = far_site;
      packet.guest_of = static_cast<uint16_t>(*new_home_);
    } else if (new_home_) {
      packet.before_move = rule_.moved_at_s - in_seconds(departure(number)) < scenario_.loss_wait_ms / 1e3 + distrust_s;
    }
    return packet;
  }

 private:
  [[nodiscard]] Datagram datagram(int64_t number) const {
    const bool bare_tcp = (rule_.scan || rule_.run > 1) && !rule_.fragmented;
    const bool ipv4_only = rule_.to_router || !rule_.moved_to.empty();
    const uint64_t flow_key = this->flow_key(number);
    Datagram datagram{.flow = flow_of(route_, flow_key, ipv4_only ? 0 : scenario_.traffic.ipv6_share),
                      .payload_length = bare_tcp ? uint16_t{0} : telemetry_length,
                      .identity = static_cast<uint64_t>(rule_.cycle > 0 ? number % rule_.cycle : number),
                      .sender = static_cast<uint32_t>(flow_key >> 32),
                      .tail = static_cast<uint16_t>(rule_.tail_differs ? 1 + number % 0xfffe : 0),
                      .ttl = static_cast<uint8_t>(rule_.least_ttl),
                      .syn = rule_.scan && bare_tcp};
    FlowKey& flow = datagram.flow;
    flow.proto = bare_tcp ? proto_tcp : proto_udp;
    flow.src_port = std::max<uint16_t>(flow.src_port, 1024);
    flow.dst_port = static_cast<uint16_t>(rule_.dst_port);
    if (rule_.scan) flow.dst = host_address(route_.dst, static_cast<uint16_t>(flow_key), !is_ipv4(flow.src));
    if (!rule_.moved_to.empty()) flow.dst = host_address(route_.dst, moving_subnet | flow.dst[15], false);
    if (rule_.group != 0) flow.dst = group_address(rule_.group, !is_ipv4(flow.src));
    if (rule_.fragmented) {
      // A host that fragments gives each datagram an ID of its own.
      flow.dst[15] |= 1;
      datagram.identity <<= 8;
    }
    if (rule_.most_ttl > 0) {
      const int64_t step = number % (rule_.most_ttl - rule_.least_ttl + 1);
      datagram.ttl += step;
      flow.dst_port += step;
    }
    if (rule_.to_router) {
      flow = {.src = flow.src, .dst = host_address(route_.dst, router_host, false), .proto = proto_icmp};
      datagram.payload_length = 56;
      datagram.sender = static_cast<uint32_t>(route_.key);  // Different hosts' pings look alike.
    }
    return datagram;
  }

  const Scenario& scenario_;
  const Route& route_;
  const StreamRule& rule_;
  uint64_t key_;
  double phase_;
  std::optional<size_t> new_home_;
};

Packet reply_to(const Packet& request) {
  Packet reply{.sent = request.sent,
               .key = key_of(request.key, reply_draw),
               .guest_of = request.guest_of,
               .identical = request.identical || request.same_hash,
               .same_hash = request.same_hash};
  FlowKey& flow = reply.sent.flow;
  std::swap(flow.src, flow.dst);
  std::swap(flow.src_port, flow.dst_port);
  reply.sent.ttl = usual_ttl;
  reply.sent.is_reply = true;
  for (int stage = 0; stage < stage_count; ++stage)
    reply.bypassed |= request.bypasses(stage) ? 1U << (stage_count - 1 - stage) : 0;
  return reply;
}

class TickMaker {
 public:
  TickMaker(const Scenario& scenario, const Route& route, Tick tick, std::vector<Packet>& out)
      : scenario_(scenario),
        route_(route),
        begin_(tick * tick_length),
        chance_(key_of(route.key, tick_draw, tick)),
        out_(out) {}

  void make_flows() {
    const double phase = in_seconds(begin_) / 11 + static_cast<double>(route_.key & 0xff) / 256;
    const double swing = 1 + 0.25 * std::sin(2 * std::numbers::pi * phase);
    const double repeated = scenario_.traffic.identical_share / 2;
    const double all = route_.packets_per_second * in_seconds(tick_length);
    const double watched = all * watched_share_ * (1 - repeated);
    const double kept = all * (1 - watched_share_) / scenario_.one_in * (1 - repeated);
    // Behind a rewrite as many packets are kept as before it, but mostly other ones.
    const bool rewrites = std::ranges::any_of(route_.rules, [](auto& rule) { return rule.rewrite != Rewrite::none; });
    const double both = 1.0 / scenario_.one_in;
    const double either = rewrites ? 2 - both : 1;
    const double made = kept * either + watched;

    for (uint64_t left = chance_.rounded(made * swing * chance_.between(0.6, 1.4)); left > 0; --left) {
      Packet packet{.key = chance_.bits()};
      if (watched > 0 && chance_.happens(watched / made)) {
        packet.watched = true;
        if (!chance_.happens(both)) packet.keep = Keep::for_watch;
      } else if (rewrites) {
        const double luck = chance_.unit() * either;
        if (luck >= 1) packet.keep = Keep::no;
        if (luck >= both && luck < 1) packet.keep_rewritten = Keep::no;
      }
      const size_t first = out_.size();
      const auto [flow_key, departure] = send_usual(packet);
      const bool resent = out_[first].at[stage_count - 1] == never && packet.sent.flow.proto == proto_tcp &&
                          chance_.happens(scenario_.traffic.retransmitted_share);
      if (resent || chance_.happens(repeated / (1 - repeated))) {
        out_[first].identical = out_.back().identical = packet.identical = true;
        packet.key = key_of(packet.key, repeat_draw);
        const double gap_ms = chance_.log_between(scenario_.traffic.least_repeat_ms, scenario_.traffic.most_repeat_ms);
        out_[first].twin_gap = from_millis(gap_ms);
        packet.twin_gap = -from_millis(gap_ms);
        send(packet, departure + from_millis(gap_ms), flow_key);
      }
    }
    if (!unkept_apart_) return;
    for (uint64_t left = chance_.rounded(kept * (scenario_.one_in - either) * swing); left > 0; --left) {
      Packet packet{.key = chance_.bits(), .keep = Keep::no, .keep_rewritten = Keep::no};
      send_usual(packet);
    }
  }

  void make_stream(const Stream& stream) {
    const StreamRule& rule = stream.rule();
    for_each_due(stream, [&](int64_t number, Nanos departure) {
      Packet packet = stream.packet(number);
      if (!stream.sample(packet, Chance(key_of(stream.key(), number)))) return;
      for (uint32_t copy = 0; copy < rule.run; ++copy) {
        packet.key = key_of(stream.key(), repeat_draw, number, copy);
        send(packet, departure + from_millis(copy * rule.run_gap_ms), stream.flow_key(number));
      }
    });
  }

  /// To the packets that `stream` starts in this tick on `back`, the opposite route.
  void make_replies(const Route& back, const Stream& stream) {
    for_each_due(stream, [&](int64_t number, Nanos departure) {
      Packet request = stream.packet(number);
      Packet reply = reply_to(request);
      Journey(scenario_, back, request).travel(departure, stream.flow_key(number));
      if (request.at[stage_count - 1] != never && request.torn_from == stage_count &&
          stream.sample(reply, Chance(key_of(reply.key, reply_draw))))
        send(reply, request.at[stage_count - 1] + 200us, stream.flow_key(number));
    });
  }

 private:
  /// Gives the packet its bytes. Returns its flow's key, and when it left.
  std::pair<uint64_t, Nanos> send_usual(Packet& packet) {
    const double rank = std::exp(chance_.unit() * (packet.watched ? log_watched_flows_ : log_flows_));
    const uint64_t flow_key = flow_key_of(packet.watched ? watched_flow_draw : flow_draw, static_cast<uint64_t>(rank));
    packet.sent = usual_datagram(flow_key, packet.key);
    if (packet.watched) move_to_watched_port(packet.sent.flow);
    packet.stands_for_unkept = !unkept_apart_;
    const Nanos departure = begin_ + from_seconds(in_seconds(tick_length) * chance_.unit());
    send(packet, departure, flow_key);
    return {flow_key, departure};
  }

  /// Each rank is taken over by a new flow from time to time, at a moment of its own.
  [[nodiscard]] uint64_t flow_key_of(Draw kind, uint64_t rank) const {
    const uint64_t key = key_of(route_.key, kind, rank);
    const double age = in_seconds(begin_) * scenario_.traffic.replaced_share + static_cast<double>(key >> 48) / 65536;
    return key_of(key, static_cast<uint64_t>(age));
  }

  [[nodiscard]] Datagram usual_datagram(uint64_t flow_key, uint64_t identity) const {
    constexpr std::array<uint16_t, 8> lengths{0, 0, 16, 160, 512, 1200, 1388, 1388};
    Datagram datagram{.flow = flow_of(route_, flow_key, scenario_.traffic.ipv6_share),
                      .payload_length = lengths[identity & 7],
                      .identity = identity,
                      .tail = static_cast<uint16_t>(identity >> 40)};
    if (datagram.flow.proto != proto_tcp) datagram.payload_length = std::max<uint16_t>(datagram.payload_length, 12);
    datagram.syn = datagram.payload_length == 0 && (identity >> 58) == 0;
    return datagram;
  }

  template <typename Visit>
  void for_each_due(const Stream& stream, const Visit& visit) const {
    for (int64_t number = stream.first_at(begin_); number < stream.first_at(begin_ + tick_length); ++number) {
      const Nanos departure = std::max(begin_, stream.departure(number));
      if (stream.rule().covers(departure)) visit(number, departure);
    }
  }

  void send(const Packet& packet, Nanos departure, uint64_t flow_key) {
    Journey(scenario_, route_, out_.emplace_back(packet)).travel(departure, flow_key);
    const auto copies_it = [&](const PathRule& rule) {
      return rule.both_carriers && rule.covers(departure) && picks(rule, packet.sent.flow) &&
             Chance(key_of(packet.key, copy_draw, 0)).happens(rule.share);
    };
    if (std::ranges::any_of(route_.rules, copies_it) && route_.carrier_delays.size() > 1 && packet.bypassed == 0 &&
        packet.group == 0)
      send_second_copy(packet, departure, flow_key);
  }

  void send_second_copy(Packet copy, Nanos departure, uint64_t flow_key) {
    Packet& first = out_.back();
    copy.key = key_of(copy.key, copy_draw, 1);
    copy.via = first.via;
    copy.bypassed = source_edge;
    copy.is_second_copy = true;
    Journey(scenario_, route_, copy).travel(departure, flow_key);
    // Both need the same nonce, and so the same looks, even if one was lost before it met the rewriting.
    const auto [from, to] = first.rewrite != Rewrite::none ? std::pair(&first, &copy) : std::pair(&copy, &first);
    to->rewrite = from->rewrite;
    to->rewritten_from = from->rewritten_from;
    to->keep_rewritten = from->keep_rewritten;
    out_.push_back(copy);
  }

  const Scenario& scenario_;
  const Route& route_;
  double watched_share_ = scenario_.traffic.watched_share;
  double log_flows_ = std::log(route_.flows * (1 - watched_share_) + 1);
  double log_watched_flows_ = std::log(route_.flows * watched_share_ + 1);
  bool unkept_apart_ = scenario_.traffic.unkept_apart || route_.packets_per_second <= thin_rate;
  Nanos begin_;
  Chance chance_;
  std::vector<Packet>& out_;
};

/// From the ranges for documentation, and then from the one that carriers share.
Address public_address(size_t site, bool ipv6) {
  const auto number = static_cast<uint8_t>(site + 1);
  const auto block = static_cast<uint8_t>((site + 1) >> 8);
  if (ipv6) return {0x20, 0x01, 0x0d, 0xb8, 0xff, 0xff, 0, 0, 0, 0, 0, 0, 0, 0, block, number};
  if (block > 0) return {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 100, 64, block, number};
  return {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 203, 0, 113, number};
}

void rewrite(const Route& route, Rewrite kind, Datagram& datagram) {
  FlowKey& flow = datagram.flow;
  const bool ipv6 = !is_ipv4(flow.src);
  const uint64_t mapping = key_of(route.key, flow.src[15], flow.src_port);
  const auto gateway = [&](size_t site, bool in_ipv6) {
    return kind >= Rewrite::public_nat ? public_address(site, in_ipv6) : host_address(site, gateway_host, in_ipv6);
  };
  if (kind == Rewrite::nat || kind == Rewrite::public_nat) {
    flow.src = gateway(route.src, ipv6);
    if (flow.src_port != 0) flow.src_port = static_cast<uint16_t>(32768 + mapping % 32768);
  } else if (kind == Rewrite::sequence) {
    datagram.shift = mapping | 1;
  } else if (kind == Rewrite::payload) {
    datagram.identity += mapping | 1;
  } else {
    flow = {.src = gateway(route.src, false), .dst = gateway(route.dst, false), .proto = proto_esp, .dscp = flow.dscp};
    datagram.identity = key_of(mapping, datagram.identity);
    datagram.payload_length = static_cast<uint16_t>(std::min(datagram.payload_length + 80, 1400));
    datagram.syn = false;
  }
}

void miss_copies(Sighting& sighting, double missed_share, Chance& chance) {
  uint8_t left = 0;
  for (uint8_t copy = 0; copy < sighting.copies; ++copy) {
    if (!chance.happens(missed_share)) ++left;
    if (left == 0) sighting.late_by += sighting.doubled_after;
  }
  sighting.copies = left;
}

}  // namespace

void make_packets(const Emulation& emulation, const Route& route, Tick tick, std::vector<Packet>& out) {
  if (tick < 0 || tick * tick_length >= emulation.traffic_end()) return;
  TickMaker maker(emulation.scenario(), route, tick, out);
  maker.make_flows();
  for (size_t index = 0; index < route.streams.size(); ++index) maker.make_stream({emulation.scenario(), route, index});
  if (!route.reverse) return;
  const Route& back = emulation.routes()[*route.reverse];
  for (size_t index = 0; index < back.streams.size(); ++index) {
    if (back.streams[index].answered) maker.make_replies(back, {emulation.scenario(), back, index});
  }
}

std::optional<int> Packet::stage_after(int stage) const {
  if (stage == stage_count - 1) return std::nullopt;
  const int next = stage == 1 ? stage_into_hub(0) : stage + 1;
  return next == stage_into_hub(hub_count) ? 2 : next;
}

uint8_t Packet::hops_to(int stage) const {
  constexpr std::array<uint8_t, stage_count_with_hubs> hops{0, 1, 8, 9, 3, 4, 6, 7};
  return hops[stage_in_tree(*this, stage)];
}

bool Packet::expires_before(int stage) const { return sent.ttl <= hops_to(stage); }

bool rewrites(const PathRule& rule, const FlowKey& flow) {
  if (is_multicast(flow)) return false;
  const bool is_for_tcp = rule.rewrite == Rewrite::sequence || rule.rewrite == Rewrite::payload;
  return (is_for_tcp ? flow.proto == proto_tcp : rule.rewrite != Rewrite::none) && picks(rule, flow);
}

Datagram datagram_at(const Route& route, const Packet& packet, int stage) {
  Datagram datagram = packet.sent;
  datagram.ttl -= std::min<uint8_t>(packet.hops_to(stage), datagram.ttl - 1);
  stage = like_stage(stage);
  // Copies of one datagram lose the same fragment, or together they would make it whole.
  if (stage >= packet.torn_from) datagram.missing_fragment = 1 + (scramble(packet.sent.identity) & 1);
  datagram.fragmented = stage >= packet.fragmented_from;
  if (stage >= packet.rewritten_from) rewrite(route, packet.rewrite, datagram);
  if (stage >= packet.remarked_from) {
    datagram.remarked = true;
    datagram.flow.dscp = 8;
  }
  return datagram;
}

Sighting sight(const Tap& tap, const Packet& packet, int stage) {
  const Nanos time = packet.at[stage];
  Sighting sighting{.captured = packet.via[stage] == tap.ordinal,
                    .seen = packet.keep_at(stage) != Keep::no || packet.is_public_at(stage)};
  const bool passes_site =
      is_at_a_hub(stage) ? tap.site == packet.hub_at(stage) : packet.bypasses(stage) == (tap.site == packet.guest_of);
  if (time == never || !passes_site) return {};
  const bool is_inbound = is_at_a_hub(stage) ? stage % 2 == 0 : stage >= 2;
  for (size_t index = 0; index < tap.rules.size(); ++index) {
    const TapRule& rule = tap.rules[index];
    if (!rule.covers(time) || (rule.inbound_only && !is_inbound)) continue;
    Chance chance(key_of(packet.key, tap_draw, stage_in_tree(packet, stage), tap.ordinal, index));
    sighting.captured = sighting.captured || rule.sees_siblings;
    const bool missed = !rule.each_copy && chance.happens(rule.missed_share);
    if (missed && rule.disguise == Disguise::none) return {};
    if (missed) sighting.disguise = rule.disguise;
    if (rule.doubled || rule.copies > 1) {
      sighting.copies = static_cast<uint8_t>(std::max(2U, rule.copies));
      sighting.doubled_after = from_millis(chance.between(rule.most_copy_gap_ms / 10, rule.most_copy_gap_ms));
      sighting.copies_lose_hops = rule.copies_lose_hops;
    }
    if (rule.each_copy) miss_copies(sighting, rule.missed_share, chance);
    if (rule.offload && packet.sent.flow.proto == proto_tcp && packet.sent.payload_length > 1000) {
      sighting.merged = true;
      if (chance.happens(0.75)) return {};
    }
  }
  sighting.seen = sighting.seen && sighting.disguise == Disguise::none;
  return sighting.captured && sighting.copies > 0 ? sighting : Sighting{};
}

}  // namespace sojourn::emulator
