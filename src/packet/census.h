// Counts the packets and bytes of each direction, kept or not (journal/evidence.md).
//
// A busy direction costs one addition a frame, and is summed up when asked. A quiet one's frames are noted one by one,
// which gives each its exact slot and lets the sampler describe those that it passes over.
#pragma once

#include "packet/sampler.h"
#include "packet/site_table.h"

namespace sojourn::packet {

class Census {
 public:
  explicit Census(config::NetworkPtr network);

  /// `frame` must last until singled_out() is cleared.
  [[gnu::always_inline]] void count(Way way, uint32_t bytes, const Frame& frame, Sampled& out) {
    sums_[way] += one_packet + bytes;
    if ((sums_[way] & busy) == 0) [[unlikely]]
      single_out(way, frame, out);
  }
  /// For a frame that is not hashed, such as a later fragment, which adds no packet.
  void count_unhashed(Way way, uint32_t packets, uint32_t bytes, Nanos stamp, Sampled& out);
  /// Appends what the busy directions have carried since the last call, with this stamp.
  void sum_up(Nanos stamp, Sampled& out);

  /// The quiet directions' frames that count() has been given, in order.
  [[nodiscard]] std::vector<const Frame*>& singled_out() { return singled_out_; }

 private:
  static constexpr uint64_t one_packet = uint64_t{1} << 38;
  static constexpr uint64_t busy = uint64_t{1} << 63;

  struct Pace {
    Nanos since{};
    uint64_t frames = 0;
  };

  [[gnu::cold]] void single_out(Way way, const Frame& frame, Sampled& out);
  void note(Way way, uint32_t packets, uint64_t bytes, Nanos stamp, Sampled& out) const;

  std::array<uint64_t, 2 * config::most_sites> sums_{};  // Zero for a quiet way. Otherwise `busy`, packets and bytes.
  config::NetworkPtr network_;
  uint64_t most_quiet_frames_;  // In a slot.
  std::vector<Pace> paces_;
  std::vector<Way> busy_ways_;
  std::vector<const Frame*> singled_out_;
};

}  // namespace sojourn::packet
