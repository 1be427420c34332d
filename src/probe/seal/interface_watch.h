// Judges the silence of each interface of a tap that has several, since a busy fibre would hide a dark one
// (docs/capture-health.md, "Several interfaces"). All times are on the probe's own clock.
#pragma once

#include "probe/seal/silence.h"
#include "probe/seal/stamp_queue.h"

namespace sojourn::probe {

class InterfaceWatch {
 public:
  /// Call it for each block, before anything else.
  void update(std::span<const packet::InterfaceState> interfaces);
  void watch_from(Nanos time) { watching_since_ = watching_since_.value_or(time); }
  /// `hollow` has the stamps of those frames that show nothing, in their order. `shift` moves stamps to the own clock.
  void add(std::span<const packet::Frame> frames, std::span<const Nanos> hollow, Nanos shift);
  /// As SilenceWatch::advance(), for the interface that is in doubt the longest. A warning names one that falls silent.
  [[nodiscard]] Nanos advance(Nanos through, Nanos harmless, std::vector<packet::Impairment>& out,
                              std::vector<std::string>& warnings);

  [[nodiscard]] std::vector<packet::InterfaceState> states() const;

 private:
  struct Interface {
    packet::InterfaceState state;
    SilenceWatch silence{{.is_fibre = true}};
    StampQueue<Tick> ticks;
    Nanos next_warning = Nanos::min();
  };

  std::vector<Interface> interfaces_;
  std::optional<Nanos> watching_since_;
};

}  // namespace sojourn::probe
