// What a stage's probes counted of the traffic that has an address of no site (packet/outside.h).
#pragma once

#include "match/fate/loss/volumes.h"
#include "match/fate/packet.h"

namespace sojourn::match {

/// Frames that share an end with some flows, as their packets would behind a NAT.
struct Heard {
  uint64_t frames = 0;
  /// A batch has only a bit for an end that it has no room to name. So many were set, and so many would be by chance.
  size_t bits = 0;
  double lucky_bits = 0;
};

[[nodiscard]] Heard heard_at_end(const Window& window, Stage stage, uint32_t end, SlotRange slots,
                                 bool may_answer = true);
[[nodiscard]] Heard heard_from_outside(const Window& window, Stage stage, const FlowKey& flow, SlotRange slots);

/// The frames at each end that a batch names, up to `last`.
[[nodiscard]] std::map<uint32_t, Series> frames_by_end(const Window& window, Stage stage, SlotRange slots,
                                                       uint32_t last = UINT32_MAX);

/// One with an outside address.
struct Tunnel {
  Series frames;
  bool is_new = false;          ///< It has lately appeared or doubled, or may have: its capture has just begun.
  int64_t most_at_a_probe = 0;  ///< Its frames around the second, at the probe that saw most.
};

/// Those that pass the stage in the direction of `track`, at these of its probes, by their ends.
[[nodiscard]] std::map<uint32_t, Tunnel> tunnels_at(const Window& window, const Track& track, Stage stage,
                                                    SlotRange slots, NodeSet probes = ~NodeSet{0});

struct TunnelFrames {
  Series old;
  Series fresh;  ///< Of the tunnels that have lately appeared, or doubled.
};

/// Their sums.
[[nodiscard]] TunnelFrames tunnel_frames(const Window& window, const Track& track, Stage stage, SlotRange slots);
/// The same for ESP between the sites' own addresses.
[[nodiscard]] Series esp_frames(const Track& track, Stage stage, SlotRange slots);

}  // namespace sojourn::match
