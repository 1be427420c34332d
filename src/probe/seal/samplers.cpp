#include "probe/seal/samplers.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "probe/seal/capture_clock.h"

namespace sojourn::probe {
namespace {

packet::FrameCounts sum(const packet::FrameCounts& a, const packet::FrameCounts& b) {
  using Counters = std::array<uint64_t, sizeof(packet::FrameCounts) / sizeof(uint64_t)>;
  auto total = std::bit_cast<Counters>(a);
  std::ranges::transform(total, std::bit_cast<Counters>(b), total.begin(), std::plus());
  return std::bit_cast<packet::FrameCounts>(total);
}

/// The fingerprint that a sampler would have if the network had one site, and no addresses. Never 0.
uint64_t fingerprint_of_rules(const packet::SamplerSettings& settings) {
  config::Network bare = *settings.network;
  bare.sites = {config::Site{}};
  bare.probes.clear();
  bare.multicast.clear();
  const packet::Sampler sampler({.network = std::make_shared<const config::Network>(std::move(bare)),
                                 .secret = settings.secret,
                                 .hashed_transport_bytes = settings.hashed_transport_bytes});
  return sampler.fingerprint() | 1;
}

}  // namespace

Samplers::Samplers(const packet::SamplerSettings& settings, size_t wire_budget_bytes) {
  regimes_.push_back({settings, packet::Sampler(settings), wire_budget_bytes});
  regimes_.back().rules_fingerprint = fingerprint_of_rules(settings);
}

void Samplers::schedule(const packet::SamplerSettings& settings, size_t wire_budget_bytes, Slot from) {
  while (regimes_.size() > 1 && regimes_.back().wanted_from >= from && regimes_.back().from > sampled_until_) {
    regimes_.pop_back();
  }
  regimes_.push_back(regime_for(settings, wire_budget_bytes, from));
}

packet::SamplerSettings Samplers::shortened(packet::SamplerSettings settings) const {
  settings.hashed_transport_bytes = std::min(settings.hashed_transport_bytes, most_transport_bytes_);
  return settings;
}

Samplers::Regime Samplers::regime_for(const packet::SamplerSettings& settings, size_t wire_budget_bytes,
                                      Slot from) const {
  Regime regime{settings, packet::Sampler(shortened(settings)), wire_budget_bytes, from, Nanos::max()};
  regime.sampler.go_on_from(regimes_.front().sampler);
  regime.rules_fingerprint = fingerprint_of_rules(shortened(settings));
  return regime;
}

void Samplers::shorten_hashes(uint16_t transport_bytes) {
  most_transport_bytes_ = transport_bytes;
  const auto coming =
      std::ranges::find_if(regimes_, [&](const Regime& regime) { return regime.from > sampled_until_; });
  for (Regime& regime : std::ranges::subrange(coming, regimes_.end())) {
    const Nanos from = regime.from;
    regime = regime_for(regime.settings, regime.wire_budget_bytes, regime.wanted_from);
    regime.from = from;
  }
  if (coming == regimes_.begin()) return;
  const Regime& last = *std::prev(coming);
  regimes_.insert(coming, regime_for(last.settings, last.wire_budget_bytes, earliest_slot));
}

void Samplers::plan(Nanos to_axis, Nanos sealed_until) {
  const Nanos decided = std::max(tamed(sampled_until_.value_or(Nanos::min())), tamed(sealed_until) - 1ns);
  Slot earliest = slot_at(tamed(decided + to_axis)) + 1;
  for (const Regime* last = &regimes_.front(); Regime & regime : regimes_) {
    const Regime& before = *std::exchange(last, &regime);
    if (regime.from <= decided) continue;
    // A row has one rate, so a version that comes late waits for a whole second.
    if (earliest > regime.wanted_from && regime.settings.network != before.settings.network &&
        regime.sampler.fingerprint() != before.sampler.fingerprint())
      earliest = first_slot_of(second_of(earliest - 1) + 1);
    earliest = std::max(earliest, regime.wanted_from);
    regime.from = std::chrono::ceil<Micros>(tamed(start_of(earliest)) - to_axis);
  }
}

void Samplers::sample(std::span<const packet::Frame> frames, Nanos shift, Nanos highest, packet::Sampled& out) {
  sampled_until_ = std::max(sampled_until_.value_or(highest), highest);
  if (highest < next_change()) return regimes_.front().sampler.sample(frames, out);
  for (const packet::Frame& frame : frames) {
    const auto begun = [&](const Regime& regime) { return regime.from <= tamed(frame.stamp) + shift; };
    const auto latest = std::find_if(regimes_.rbegin(), std::prev(regimes_.rend()), begun);
    latest->sampler.sample({&frame, 1}, out);
  }
}

Nanos Samplers::next_real_change() const {
  const auto kind_of = [](const Regime& regime) {
    return std::pair(regime.sampler.fingerprint(), regime.settings.site);
  };
  const auto other = std::ranges::find_if(
      regimes_, [&](const Regime& regime) { return kind_of(regime) != kind_of(regimes_.front()); });
  return other == regimes_.end() ? Nanos::max() : other->from;
}

void Samplers::sum_up(Nanos stamp, packet::Sampled& out) {
  for (Regime& regime : regimes_) regime.sampler.sum_up(stamp, out);
}

void Samplers::sum_up_places(Nanos stamp, std::vector<packet::PlaceFrames>& out) {
  for (Regime& regime : regimes_) regime.sampler.sum_up_places(stamp, out);
}

const Samplers::Regime& Samplers::in_force_at(Nanos time) {
  while (next_change() <= time) {
    retired_counts_ = sum(retired_counts_, regimes_.front().sampler.counts());
    regimes_.pop_front();
    regimes_.front().from = Nanos::min();
  }
  return regimes_.front();
}

packet::FrameCounts Samplers::counts() const {
  packet::FrameCounts total = retired_counts_;
  for (const Regime& regime : regimes_) total = sum(total, regime.sampler.counts());
  return total;
}

}  // namespace sojourn::probe
