#include "match/fate/loss/outside.h"

#include <cmath>

#include "packet/outside.h"

namespace sojourn::match {
namespace {

void listen(const batch::OutsideTraffic& traffic, uint32_t end, Heard& heard) {
  const auto named = std::ranges::lower_bound(traffic.ends, end, {}, &batch::OutsideTraffic::End::hash);
  if (named != traffic.ends.end()) {
    heard.frames += named->hash == end ? named->frames : 0;
    return;
  }
  heard.bits += traffic.may_hold(end) ? 1 : 0;
  // Were each frame another end's. The ends with the smallest hashes are named, so the rest crowd into the bits above.
  const size_t taken = traffic.ends.empty() ? 0 : traffic.bit_of(traffic.ends.back().hash);
  const auto room = static_cast<double>(8 * traffic.unnamed_ends.size() - taken + 1);
  heard.lucky_bits += 1 - std::exp(-static_cast<double>(traffic.unnamed_frames) / room);
}

/// A probe calls no tunnel new in its first slots, for want of a past (batch/tunnels.cpp).
bool has_just_started(const Window& window, Stage stage) {
  const SlotRange lately{std::max(window.own_slots.begin - slots_per_second - 2, window.slots.begin),
                         window.own_slots.end};
  return std::ranges::any_of(window.blindness(stage, lately), [&](const Blindness& span) {
    return span.reason == Reason::not_capturing && span.end < time_of(lately.end);
  });
}

}  // namespace

Heard heard_at_end(const Window& window, Stage stage, uint32_t end, SlotRange slots, bool may_answer) {
  const SlotRange read{std::max(slots.begin, window.slots.begin), std::min(slots.end, window.slots.end)};
  Heard heard;
  for_each_node(window.route.stages[stage], [&](Node node) {
    for (const Held& held : window.route.taps[node].holdings->batches(read)) {
      listen(held.header->outside, end, heard);
      if (may_answer) listen(held.header->outside_answers, end, heard);
    }
  });
  return heard;
}

Heard heard_from_outside(const Window& window, Stage stage, const FlowKey& flow, SlotRange slots) {
  const Heard to =
      heard_at_end(window, stage, end_of(flow, packet::Side::destination), slots, flow.src_port < flow.dst_port);
  const Heard from = heard_at_end(window, stage, end_of(flow, packet::Side::source), slots, false);
  return {to.frames + from.frames, to.bits + from.bits, to.lucky_bits + from.lucky_bits};
}

std::map<uint32_t, Series> frames_by_end(const Window& window, Stage stage, SlotRange slots, uint32_t last) {
  std::map<uint32_t, Series> ends;
  for_each_node(window.route.stages[stage], [&](Node node) {
    for (const Held& held : window.route.taps[node].holdings->batches(slots)) {
      for (const auto* traffic : {&held.header->outside, &held.header->outside_answers}) {
        for (const auto [end, frames] : traffic->ends) {
          if (end > last) break;
          ends.try_emplace(end, slots).first->second.add(held.slot, frames);
        }
      }
    }
  });
  return ends;
}

std::map<uint32_t, Tunnel> tunnels_at(const Window& window, const Track& track, Stage stage, SlotRange slots,
                                      NodeSet probes) {
  const auto direction = at_source(stage) ? batch::Direction::outbound : batch::Direction::inbound;
  const auto for_each_header = [&](NodeSet nodes, auto visit) {
    for_each_node(nodes, [&](Node node) {
      for (const Held& held : window.route.taps[node].holdings->batches(slots)) visit(*held.header);
    });
  };
  std::map<uint32_t, Tunnel> tunnels;
  boost::unordered_flat_map<std::pair<uint32_t, config::ProbeId>, int64_t> by_probe;
  const auto add = [&](const batch::Header& header, const batch::Tunnel& some) {
    auto known = tunnels.find(some.ends);
    if (known == tunnels.end()) known = tunnels.emplace(some.ends, Tunnel{Series(slots)}).first;
    Tunnel& tunnel = known->second;
    tunnel.frames.add(header.slot, some.frames);
    tunnel.is_new |= some.is_new && window.slots.contains(header.slot);
    if (window.witness_slots().contains(header.slot))
      tunnel.most_at_a_probe = std::max(tunnel.most_at_a_probe, by_probe[{some.ends, header.probe}] += some.frames);
  };
  for_each_header(window.route.stages[window.stage_of(track, stage)] & probes, [&](const batch::Header& header) {
    for (const batch::Tunnel& tunnel : header.tunnels) {
      if (tunnel.direction == direction) add(header, tunnel);
    }
    // Before version 6, all tunnels had one count.
    if (header.tunnels.empty() && header.outside.names(packet::hidden_end))
      add(header, {.frames = header.outside.ends.front().frames});
  });
  if (!tunnels.empty() && has_just_started(window, window.stage_of(track, stage))) {
    for (auto& [ends, tunnel] : tunnels) tunnel.is_new = true;
  }
  // Nothing joins a tunnel that has come in by the site's hand-offs.
  if (&track == window.route.track && window.from == destination_handoffs) {
    for_each_header(window.route.stages[window.from], [&](const batch::Header& header) {
      for (const batch::Tunnel& tunnel : header.tunnels) tunnels.erase(tunnel.ends);
    });
  }
  return tunnels;
}

TunnelFrames tunnel_frames(const Window& window, const Track& track, Stage stage, SlotRange slots) {
  TunnelFrames sums{Series(slots), Series(slots)};
  for (const auto& [ends, tunnel] : tunnels_at(window, track, stage, slots))
    (tunnel.is_new ? sums.fresh : sums.old).add(tunnel.frames);
  return sums;
}

Series esp_frames(const Track& track, Stage stage, SlotRange slots) {
  Series frames(slots);
  for (const Block& block : track.blocks(stage, slots)) {
    const std::span<const batch::PlaceCount> counts = block.places();
    if (!counts.empty() && counts.back().place == packet::tunnel_place) frames.add(block.slot, counts.back().packets);
  }
  return frames;
}

}  // namespace sojourn::match
