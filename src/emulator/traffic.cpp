#include "emulator/traffic.h"

#include <algorithm>
#include <numbers>

#include "emulator/chance.h"
#include "emulator/layout.h"
#include "emulator/travel.h"

namespace sojourn::emulator {
namespace {

constexpr uint16_t router_host = 254;
constexpr uint16_t moving_subnet = 200 << 8;
/// A route or stream of up to this many packets a second also has those that sampling does not keep.
constexpr double thin_rate = 1000;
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
      travel(scenario_, back, request, departure, stream.flow_key(number));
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
    travel(scenario_, route_, out_.emplace_back(packet), departure, flow_key);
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
    travel(scenario_, route_, copy, departure, flow_key);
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

}  // namespace sojourn::emulator
