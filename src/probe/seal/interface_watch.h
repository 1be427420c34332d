// Judges the silence of each interface of a tap that has several, since a busy fibre would hide a dark one
// (docs/capture-health.md, "Several interfaces"). All times are on the probe's own clock.
#pragma once

#include <bitset>
#include <map>

#include "packet/sampler.h"
#include "probe/seal/silence.h"
#include "probe/seal/stamp_queue.h"

namespace sojourn::probe {

class InterfaceWatch {
 public:
  explicit InterfaceWatch(packet::CaptureKind kind = packet::CaptureKind::interface) : kind_(kind) {}

  /// Call it for each block, before anything else.
  void update(std::span<const packet::InterfaceState> interfaces);
  void watch_from(Nanos time) { watching_since_ = watching_since_.value_or(time); }
  /// `hollow` has the stamps of those frames that show nothing, in their order. `shift` moves stamps to the own clock.
  void add(std::span<const packet::Frame> frames, std::span<const Nanos> hollow, Nanos shift);
  /// Call it after add(), with the samples of those frames. Their stamps are on the own clock.
  void note_samples(std::span<const packet::Frame> frames, std::span<const packet::Sample> samples, Nanos shift);
  /// As SilenceWatch::advance(), for the interface that is in doubt the longest. A warning names one that falls silent.
  [[nodiscard]] Nanos advance(Nanos through, Nanos harmless, std::vector<packet::Impairment>& out,
                              std::vector<std::string>& warnings);

  [[nodiscard]] bool has_several() const { return interfaces_.size() > 1; }
  [[nodiscard]] std::vector<packet::InterfaceState> states() const;

 private:
  struct Interface {
    packet::InterfaceState state;
    SilenceWatch silence{{.is_fibre = true}};
    StampQueue<Tick> ticks;
    Nanos next_warning = Nanos::min();
    // The rest is only for those of a file or stream.
    Nanos first_frame = Nanos::max();
    Nanos last_sample{};
    /// A turn begins with a lane's sample. It ends when another interface takes over a lane that the two did not share,
    /// or this one has long had only other frames.
    std::deque<std::pair<Nanos, Nanos>> turns;

    void end_turn(Nanos time) {
      if (!turns.empty()) turns.back().second = std::min(turns.back().second, time);
    }
  };

  using Way = std::pair<packet::Peer, packet::Direction>;
  struct Heard {
    Nanos stamp{};
    uint8_t interface = 0;
    Way way;
  };

  /// Who has brought one direction of a lane.
  struct Bringers {
    uint8_t last = 0;
    std::array<std::optional<Nanos>, packet::most_interfaces> at{};  ///< When each last did.
    std::bitset<packet::most_interfaces> share_it;  ///< They take it in turns, as a bundle's members do.
  };

  [[nodiscard]] bool is_live() const { return kind_ == packet::CaptureKind::interface; }
  void widen_to(size_t count);
  void take_turns(Nanos through);
  /// Nobody chose a capture's interfaces for a tap, so some may be idle or a standby's. This cuts the silences after
  /// the first `known` to the time in which the interface may have had a lane to bring.
  void keep_within_turns(const Interface& interface, size_t known, std::vector<packet::Impairment>& silences) const;

  packet::CaptureKind kind_;
  StampQueue<Heard> samples_;
  std::map<Way, Bringers> bringers_;
  Nanos last_frame_ = Nanos::min();
  Nanos first_arrival_ = Nanos::max();  // Until then, an interface that has had no frame may be the one for arrivals.
  std::vector<Interface> interfaces_;
  std::optional<Nanos> watching_since_;
};

}  // namespace sojourn::probe
