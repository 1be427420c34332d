#include "emulator/site_feed.h"

#include <algorithm>
#include <utility>

#include "emulator/chance.h"
#include "emulator/layout.h"

namespace sojourn::emulator {
namespace {

/// A real tap always sees some local chatter, and a capture stream has nothing else to show that time has passed.
Datagram chatter(size_t site, Nanos time) {
  return {.flow = {.src = host_address(site, 2, false),
                   .dst = host_address(site, 3, false),
                   .src_port = 3784,
                   .dst_port = 3784,
                   .proto = proto_udp},
          .payload_length = 24,
          .identity = static_cast<uint64_t>(time.count())};
}

/// From a service on the internet to one of the hosts that also use the lanes.
Datagram from_the_internet(size_t site, Nanos time, bool is_vpn) {
  constexpr uint64_t connections = 10'000;
  static const Address service = or_throw(parse_address("198.18.0.1"));
  const uint64_t connection = is_vpn ? connections : key_of(site, time.count()) % connections;
  return {.flow = {.src = service,
                   .dst = host_address(site, 256 + connection % 200, false),
                   .src_port = static_cast<uint16_t>(is_vpn ? 4500 : 443),
                   .dst_port = static_cast<uint16_t>(2000 + connection),
                   .proto = is_vpn ? proto_udp : proto_tcp},
          .payload_length = 1000,
          .identity = static_cast<uint64_t>(time.count())};
}

Datagram group_message(size_t site, uint32_t group, Says says, bool ipv6) {
  static const std::array all_routers{or_throw(parse_address("224.0.0.2")), or_throw(parse_address("ff02::2"))};
  static const Address link_local = or_throw(parse_address("fe80::4"));
  return {.flow = {.src = ipv6 ? link_local : host_address(site, 4, false),
                   .dst = says == Says::leave ? all_routers[ipv6 ? 1 : 0] : group_address(group, ipv6),
                   .proto = ipv6 ? uint8_t{58} : proto_igmp},
          .identity = group,
          .ttl = 1,
          .says = says};
}

/// Calls `visit` with each time, from `from` up to `until`, at which a round of the window passes `edge_s`.
template <typename Visit>
void for_each_round(const Window& window, double edge_s, Nanos from, Nanos until, const Visit& visit) {
  if (edge_s == forever) return;
  const Nanos period = from_seconds(window.every_s);
  Nanos time = from_seconds(edge_s);
  if (period > 0ns && time < from) time += (from - time + period - 1ns) / period * period;
  for (; from <= time && time<until; time = period> 0ns ? time + period : until) visit(time);
}

/// Calls `visit` with each multiple of `gap` since the capture began, from `from` up to `until`.
template <typename Visit>
void for_each_beat(Nanos from, Nanos until, Nanos gap, const Visit& visit) {
  const Nanos first = Emulation::capture_begin + (from - Emulation::capture_begin + gap - 1ns) / gap * gap;
  for (Nanos time = first; time < until; time += gap) visit(time);
}

/// Behind a tunnel, none may.
bool any_ipv6_passes(const Emulation& emulation, const Tap& tap) {
  if (emulation.scenario().traffic.ipv6_share == 0) return false;
  const int from_edge = tap.position == config::Position::edge ? 0 : 1;
  std::vector<Packet> packets;
  for (Tick tick = 0; tick * tick_length < emulation.traffic_end(); ++tick) {
    for (const size_t index : emulation.sites()[tap.site].routes) {
      const Route& route = emulation.routes()[index];
      const int stage = route.src == tap.site ? from_edge : stage_count - 1 - from_edge;
      packets.clear();
      make_packets(emulation, route, tick, packets);
      const auto is_ipv6 = [&](const Packet& packet) { return !is_ipv4(datagram_at(route, packet, stage).flow.src); };
      if (std::ranges::any_of(packets, is_ipv6)) return true;
    }
  }
  return false;
}

class TapCapture final : public packet::CaptureSource {
 public:
  TapCapture(EmulationPtr emulation, const config::NetworkPtr& network, const packet::HashSecret& secret, size_t tap)
      : feed_(std::move(emulation), network, secret, {tap}), tap_(tap) {}

  Result<packet::CaptureBlock> read(Nanos /*patience*/) override {
    return feed_.take(tap_, until_ += 100ms).map([](packet::CaptureBlock block) {
      block.read_through.reset();
      block.caught_up = false;
      return block;
    });
  }
  [[nodiscard]] packet::CaptureKind kind() const override { return packet::CaptureKind::file; }

 private:
  SiteFeed feed_;
  size_t tap_;
  Nanos until_ = Emulation::capture_begin;
};

}  // namespace

uint16_t transport_bytes_held(const Emulation& emulation) {
  Datagram longest = chatter(0, 0ns);
  longest.payload_length = 1000;
  uint16_t held = UINT16_MAX;
  for (const Tap& tap : emulation.taps()) {
    const FramingRule& framing = tap.framing;
    const bool is_cut = framing.snap_length < FramingRule().snap_length;
    longest.flow.src = longest.flow.dst = host_address(0, 2, is_cut && any_ipv6_passes(emulation, tap));
    const FrameBytes bytes(longest, framing);
    const packet::Frame frame{{}, bytes.captured(), bytes.wire_length(), link_type_of(framing)};
    // One sliced frame alone looks like a damaged one.
    held = std::min(held, packet::transport_bytes_held(std::array{frame, frame}));
  }
  return held;
}

SiteFeed::SiteFeed(EmulationPtr emulation, const config::NetworkPtr& network, const packet::HashSecret& secret,
                   const std::vector<size_t>& taps)
    : emulation_(std::move(emulation)), site_(emulation_->taps()[taps.front()].site) {
  const auto take_view_of = [&, held = transport_bytes_held(*emulation_)](size_t site) {
    nonces_.try_emplace(site, packet::SamplerSettings{.network = network,
                                                      .site = config::id_of(emulation_->sites()[site].name),
                                                      .secret = secret,
                                                      .hashed_transport_bytes = held});
  };
  take_view_of(site_);
  for (const size_t route : emulation_->sites()[site_].guest_routes) take_view_of(emulation_->routes()[route].src);
  for (size_t tap : taps) queues_[tap];
}

Result<packet::CaptureBlock> SiteFeed::take(size_t tap_index, Nanos until) {
  const Tap& tap = emulation_->taps()[tap_index];
  Queue& queue = queues_.at(tap_index);
  const Nanos end = emulation_->capture_end();
  const Nanos from = queue.taken_until;
  until = std::max(from, std::min(until, end));
  while (next_tick_ * tick_length < until) SOJOURN_TRY(make_tick());

  collect_due(tap, queue, until);
  bytes_used_ = 0;
  frames_.clear();
  for (const Passing& passing : due_) capture(tap, queue, passing);
  // The frames could not point into bytes_ while it grew.
  const uint8_t* next = bytes_.data();
  for (packet::Frame& frame : frames_) {
    frame.bytes = {next, frame.bytes.size()};
    next += frame.bytes.size();
  }

  impairments_.clear();
  for (const TapRule& rule : tap.rules) {
    const double begin_s = std::max(rule.from_s, in_seconds(from));
    const double end_s = std::min(rule.until_s, in_seconds(until));
    if (!rule.declared || begin_s >= end_s) continue;
    impairments_.push_back(
        {emulation_->stamp(tap, from_seconds(begin_s)), emulation_->stamp(tap, from_seconds(end_s))});
  }
  return packet::CaptureBlock{.frames = frames_,
                              .impairments = impairments_,
                              .read_through = emulation_->stamp(tap, until),
                              .caught_up = true,
                              .ended = until >= end};
}

Result<> SiteFeed::make_tick() {
  const Site& site = emulation_->sites()[site_];
  for (const std::vector<size_t>* routes : {&site.routes, &site.guest_routes}) {
    for (const size_t route : *routes) SOJOURN_TRY(make_route(emulation_->routes()[route]));
  }
  for (const size_t route : site.transit_routes) SOJOURN_TRY(make_transit(emulation_->routes()[route]));
  multicast_passed_.clear();
  ++next_tick_;
  return {};
}

Result<> SiteFeed::make_route(const Route& route) {
  const bool is_guest = route.src != site_ && route.dst != site_;
  const auto stage_of = [&](const Tap& tap, const Packet& packet) {
    const int from_edge = tap.position == config::Position::edge ? 0 : 1;
    return route.src == site_ || (is_guest && packet.bypasses(0)) ? from_edge : stage_count - 1 - from_edge;
  };
  packets_.clear();
  make_packets(*emulation_, route, next_tick_, packets_);
  if (is_guest) std::erase_if(packets_, [&](const Packet& packet) { return packet.guest_of != site_; });
  if (route.src == site_ && !route.streams.empty())
    std::erase_if(packets_, [&](const Packet& one) { return !is_new_here(one, 1); });
  if (route.dst == site_ && route.is_trunk)
    std::erase_if(packets_, [&](const Packet& one) { return !is_new_here(one, 2); });
  if (queues_.size() == 1) {
    const Tap& tap = emulation_->taps()[queues_.begin()->first];
    std::erase_if(packets_, [&](const Packet& packet) { return !sight(tap, packet, stage_of(tap, packet)).captured; });
  }
  SOJOURN_TRY(nonces_.at(is_guest ? route.src : site_).settle(route, packets_));
  for (auto& [tap_index, queue] : queues_) {
    const Tap& tap = emulation_->taps()[tap_index];
    for (const Packet& packet : packets_) enqueue(route, packet, stage_of(tap, packet), tap, queue);
  }
  return {};
}

Result<> SiteFeed::make_transit(const Route& route) {
  packets_.clear();
  make_packets(*emulation_, route, next_tick_, packets_);
  std::erase_if(packets_, [](const Packet& packet) { return packet.hub_count == 0; });
  SOJOURN_TRY(nonces_.at(site_).settle(route, packets_));
  for (const Packet& packet : packets_) {
    for (int stage = stage_into_hub(0); stage < stage_into_hub(packet.hub_count); ++stage) {
      if (packet.hub_at(stage) != site_ || !is_new_here(packet, stage)) continue;
      for (auto& [tap_index, queue] : queues_) {
        const Tap& tap = emulation_->taps()[tap_index];
        if (tap.position == config::Position::handoff) enqueue(route, packet, stage, tap, queue);
      }
    }
  }
  return {};
}

bool SiteFeed::is_new_here(const Packet& packet, int stage) {
  const bool is_leaving = stage % 2 == 1;
  return packet.group == 0 || multicast_passed_.emplace(packet.key, packet.via[stage], is_leaving).second;
}

void SiteFeed::enqueue(const Route& route, const Packet& packet, int stage, const Tap& tap, Queue& queue) {
  const Sighting sighting = sight(tap, packet, stage);
  if (!sighting.captured) return;
  // Probes count the frames of outside traffic, so those are always made.
  const bool every_frame =
      packet.is_public_at(stage) || (emulation_->scenario().traffic.every_frame && packet.rewrite == Rewrite::none);
  Passing passing{
      .datagram = datagram_at(route, packet, stage),
      .with_unkept = every_frame && packet.stands_for_unkept && !packet.watched && packet.keep == Keep::at_base_rate,
      .disguise = sighting.disguise};
  passing.datagram.merged = sighting.merged;
  const int ttl = passing.datagram.ttl;
  for (int duplicate = 0; duplicate < (packet.is_duplicated_at(stage) ? 2 : 1); ++duplicate) {
    records_ += sighting.seen && !packet.is_public_at(stage) && !packet.bypasses(stage) ? 1 : 0;
    for (int copy = 0; copy < sighting.copies; ++copy) {
      passing.time =
          packet.at[stage] + duplicate * packet.duplicate_after + sighting.late_by + copy * sighting.doubled_after;
      if (sighting.copies_lose_hops) passing.datagram.ttl = static_cast<uint8_t>(std::max(ttl - copy, 1));
      queue.add(passing);
    }
  }
}

void SiteFeed::Queue::add(const Passing& passing) {
  const auto index = static_cast<size_t>(passing.time / tick_length - first_tick);
  if (index >= ticks.size()) ticks.resize(index + 1);
  ticks[index].push_back(passing);
}

void SiteFeed::collect_due(const Tap& tap, Queue& queue, Nanos until) {
  due_.clear();
  while (queue.first_tick * tick_length < until) {
    if (!queue.ticks.empty()) {
      std::vector<Passing>& waiting = queue.ticks.front();
      const auto due = std::ranges::partition(waiting, [&](const Passing& passing) { return passing.time >= until; });
      due_.insert(due_.end(), due.begin(), due.end());
      waiting.erase(due.begin(), due.end());
    }
    if ((queue.first_tick + 1) * tick_length > until) break;
    if (!queue.ticks.empty()) queue.ticks.pop_front();
    ++queue.first_tick;
  }

  add_local_frames(tap, queue.taken_until, until);
  std::ranges::sort(due_, {},
                    [](const Passing& passing) { return std::pair(passing.time, passing.datagram.identity); });
  queue.taken_until = until;
}

void SiteFeed::add_local_frames(const Tap& tap, Nanos from, Nanos until) {
  const Traffic& traffic = emulation_->scenario().traffic;
  const auto add = [&](Nanos time, const Datagram& datagram) {
    Passing passing{time, datagram};
    for (const TapRule& rule : tap.rules) {
      if (!rule.is_total() || !rule.covers(time)) continue;
      if (rule.disguise == Disguise::none) return;
      passing.disguise = rule.disguise;
    }
    due_.push_back(passing);
  };
  for_each_beat(from, traffic.chatter ? until : from, from_millis(traffic.chatter_gap_ms),
                [&](Nanos time) { add(time, chatter(site_, time)); });
  for (const bool is_vpn : {false, true}) {
    const double rate = is_vpn ? traffic.vpn_per_second : traffic.browsing_per_second;
    if (rate < 1e-3) continue;
    for_each_beat(from, until, from_seconds(1 / rate), [&](Nanos time) {
      if (!is_vpn || in_seconds(time) >= traffic.vpn_from_s) add(time, from_the_internet(site_, time, is_vpn));
    });
  }
  const bool hears_hosts = tap.position == config::Position::edge || emulation_->scenario().sites.edges == 0;
  for (const LeaveRule& rule : emulation_->scenario().leave) {
    if (!hears_hosts || tap.ordinal != 0 || !name_matches(rule.site, emulation_->sites()[site_].name)) continue;
    for (const Says says : {Says::leave, Says::join}) {
      for_each_round(rule, says == Says::leave ? rule.from_s : rule.until_s, from, until, [&](Nanos time) {
        for (const bool ipv6 : {false, true}) add(time, group_message(site_, rule.group, says, ipv6));
      });
    }
  }
  for (const TapRule& rule : tap.rules) {
    if (rule.lldp_gap_s == 0) continue;
    for_each_beat(from, until, from_seconds(rule.lldp_gap_s),
                  [&](Nanos time) { due_.push_back({.time = time, .is_lldp = true}); });
  }
}

void SiteFeed::capture(const Tap& tap, Queue& queue, const Passing& passing) {
  if (passing.is_lldp) return add_frame(tap, passing, FrameBytes::lldp());
  const Datagram& datagram = passing.datagram;
  const FrameBytes frame(datagram, tap.framing, 0, passing.disguise);
  if (passing.with_unkept)
    add_unkept(tap, passing, std::min(passing.time - queue.last_frame, Nanos(1ms)) / (datagram.nonce + 1), frame);
  add_frame(tap, passing, frame);
  for (int fragment = 1; datagram.fragmented && fragment < FrameBytes::fragment_count; ++fragment) {
    if (fragment != datagram.missing_fragment)
      add_frame(tap, passing, FrameBytes(datagram, tap.framing, fragment, passing.disguise));
  }
  queue.last_frame = passing.time;
}

void SiteFeed::add_unkept(const Tap& tap, const Passing& passing, Nanos gap, const FrameBytes& frame) {
  const size_t size = frame.captured().size();
  const uint16_t count = passing.datagram.nonce;
  const uint16_t type = link_type(tap, passing);
  const Nanos until = emulation_->stamp(tap, passing.time);
  uint8_t* at = make_room(count * size);
  for (uint16_t nonce = 0; nonce < count; ++nonce, at += size) {
    frame.copy_with_nonce(nonce, at);
    frames_.emplace_back(until - gap * (count - nonce), ByteView(at, size), frame.wire_length(), type);
  }
}

uint16_t SiteFeed::link_type(const Tap& tap, const Passing& passing) {
  return passing.disguise == Disguise::link_type ? experimental_link_type : link_type_of(tap.framing);
}

uint8_t* SiteFeed::make_room(size_t size) {
  if (bytes_used_ + size > bytes_.size()) bytes_.resize(2 * (bytes_used_ + size));
  return bytes_.data() + std::exchange(bytes_used_, bytes_used_ + size);
}

void SiteFeed::add_frame(const Tap& tap, const Passing& passing, const FrameBytes& frame) {
  const ByteView captured = frame.captured();
  std::copy(captured.begin(), captured.end(), make_room(captured.size()));
  frames_.emplace_back(emulation_->stamp(tap, passing.time), captured, frame.wire_length(), link_type(tap, passing));
}

std::unique_ptr<packet::CaptureSource> open_tap(EmulationPtr emulation, const config::NetworkPtr& network,
                                                const packet::HashSecret& secret, size_t tap) {
  return std::make_unique<TapCapture>(std::move(emulation), network, secret, tap);
}

}  // namespace sojourn::emulator
