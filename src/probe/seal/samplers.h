// The sampler in force at each instant, so that settings change exactly where a batch begins.
#pragma once

#include <deque>

#include "batch/own_traffic.h"
#include "batch/roster.h"
#include "packet/sampler.h"

namespace sojourn::probe {

class Samplers {
 public:
  struct Regime {
    packet::SamplerSettings settings;
    packet::Sampler sampler;
    size_t wire_budget_bytes = 0;
    Slot wanted_from = earliest_slot;
    Nanos from = Nanos::min();  ///< On the probe's own clock.
    // For its batches' headers.
    uint32_t roster = batch::roster_digest(*settings.network, settings.site);
    uint32_t addresses = batch::addresses_digest(*settings.network);
    batch::OwnTrafficMark own_traffic = batch::mark_own_traffic(*settings.network, settings.collectors);
    uint64_t rules_fingerprint = 0;  ///< batch::Additions::rules_fingerprint
  };

  Samplers(const packet::SamplerSettings& settings, size_t wire_budget_bytes);

  /// Replaces any change wanted from the same slot or later that has not begun.
  void schedule(const packet::SamplerSettings& settings, size_t wire_budget_bytes, Slot from);
  /// Lowers `hashed_transport_bytes` for good: at once if nothing has been sampled, and otherwise from the next slot.
  void shorten_hashes(uint16_t transport_bytes);
  [[nodiscard]] bool cuts_a_lanes_packet(std::span<const packet::Frame> frames) const {
    return regimes_.back().sampler.cuts_a_lanes_packet(frames);
  }
  /// Call before sampling. Sets where the changes to come begin, given the offset from the own clock to the axis.
  void plan(Nanos to_axis, Nanos sealed_until);
  /// Appends to `out`, with times as the frames have them.
  void sample(std::span<const packet::Frame> frames, Nanos shift, Nanos highest, packet::Sampled& out);
  void sum_up(Nanos stamp, packet::Sampled& out);
  void sum_up_places(Nanos stamp, std::vector<packet::PlaceFrames>& out);

  /// Forgets the regimes that ended before `time`.
  const Regime& in_force_at(Nanos time);
  /// Where the regime after the oldest one begins.
  [[nodiscard]] Nanos next_change() const { return regimes_.size() > 1 ? regimes_[1].from : Nanos::max(); }
  /// Where the first one begins that keeps other packets than the oldest, or files them otherwise.
  [[nodiscard]] Nanos next_real_change() const;
  [[nodiscard]] const packet::SamplerSettings& settings() const { return regimes_.front().settings; }
  [[nodiscard]] const config::Network& network() const { return *regimes_.front().settings.network; }
  [[nodiscard]] size_t wire_budget_bytes() const { return regimes_.front().wire_budget_bytes; }
  [[nodiscard]] packet::Feeds feeds() const { return regimes_.front().sampler.feeds(); }
  [[nodiscard]] packet::FrameCounts counts() const;

 private:
  [[nodiscard]] packet::SamplerSettings shortened(packet::SamplerSettings settings) const;
  [[nodiscard]] Regime regime_for(const packet::SamplerSettings& settings, size_t wire_budget_bytes, Slot from) const;

  uint16_t most_transport_bytes_ = UINT16_MAX;
  std::deque<Regime> regimes_;
  std::optional<Nanos> sampled_until_;
  packet::FrameCounts retired_counts_;
};

}  // namespace sojourn::probe
