// Judges the silence of each interface of a tap that has several, since a busy fibre would hide a dark one
// (docs/capture-health.md, "Several interfaces"). All times are on the probe's own clock.
#pragma once

#include <map>

#include "packet/sampler.h"
#include "probe/seal/silence.h"
#include "probe/seal/stamp_queue.h"

namespace sojourn::probe {

class InterfaceWatch {
 public:
  /// A stream's writer holds each interface's frames back, so only the whole of it is watched.
  explicit InterfaceWatch(bool is_stream = false) : is_stream_(is_stream) {}

  /// Call it for each block, before anything else.
  void update(std::span<const packet::InterfaceState> interfaces);
  void watch_from(Nanos time) { watching_since_ = watching_since_.value_or(time); }
  /// `hollow` has the stamps of those frames that show nothing, in their order. `shift` moves stamps to the own clock.
  void add(std::span<const packet::Frame> frames, std::span<const Nanos> hollow, Nanos shift);
  /// Call it after add(), with the samples of those frames. Their stamps are on the own clock.
  void note_samples(std::span<const packet::Frame> frames, std::span<const packet::Sample> samples, Nanos shift,
                    bool (*is_hello)(const packet::Frame&));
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
    // The rest is only for a file's.
    Nanos first_hello = Nanos::max();
    Nanos last_sample{};
    /// A turn begins with a lane's sample. It ends when another interface takes over any of this one's lanes, or this
    /// one has long had only other frames.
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

  void take_turns(Nanos through);
  /// Nobody chose a file's interfaces for a tap, so some may be idle, a standby's, or have nothing but the lanes. This
  /// cuts the silences after the first `known` to the interface's turns, and drops those before its first hello.
  static void keep_within_turns(const Interface& interface, size_t known, std::vector<packet::Impairment>& silences);

  bool is_stream_;
  bool is_live_ = false;
  StampQueue<Heard> samples_;
  std::map<Way, uint8_t> last_to_bring_;
  std::vector<Interface> interfaces_;
  std::optional<Nanos> watching_since_;
};

}  // namespace sojourn::probe
