// What the network does to a packet on its way: which taps it passes and when, and where it is changed or lost.
#pragma once

#include "emulator/traffic.h"

namespace sojourn::emulator {

/// Sets apart the random draws that are made from one key.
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

/// Sets of stages, as in Packet::bypassed.
inline constexpr uint8_t source_edge = 0b0001;
inline constexpr uint8_t source_site = 0b0011;
inline constexpr uint8_t far_site = 0b1100;
inline constexpr uint8_t far_edge = 0b1000;

/// Whether the rule is for the flow.
[[nodiscard]] bool picks(const PathRule& rule, const FlowKey& flow);

/// Fills in the packet's way.
void travel(const Scenario& scenario, const Route& route, Packet& packet, Nanos departure, uint64_t flow_key);

}  // namespace sojourn::emulator
