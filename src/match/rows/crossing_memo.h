// The packets that tie a lane's clocks together. Where a clock is free, all its segments ask for the same ones.
#pragma once

#include "clock/solver.h"
#include "match/fate/lone.h"

namespace sojourn::match {

inline clock::Stamp stamp_of(const Place& place) { return {place.slot, static_cast<uint32_t>(place.offset_us)}; }

/// Field by field, since a copy of a crossing that was just put together would wait for those stores.
inline void append(std::vector<clock::Crossing>& crossings, Node from, Node to, const Place& sent,
                   const Place& arrival) {
  clock::Crossing& crossing = crossings.emplace_back();
  crossing.from = from;
  crossing.to = to;
  crossing.sent = stamp_of(sent);
  crossing.received = stamp_of(arrival);
}

/// Whether the axis can misplace two of a stage's sightings by enough to matter to a delay.
inline bool has_loose_axis(const Window& window, Stage stage) {
  return 2 * window.axis_error(stage).largest > in_micros(clock::degraded_above);
}

/// Whether what two probes of the first stage both see may be two copies, each with a time of its own, as from two
/// carriers. Taps that see each other's frames add no frame at the far stage.
[[nodiscard]] bool copies_enter_apart(const Window& window, const Stretch& stretch);

/// For one second of one lane, while its input stays as it is.
class CrossingMemo {
 public:
  /// About `most` packets with no twin, between the lane's own nodes. They last as long as this does.
  [[nodiscard]] std::span<const clock::Crossing> witnesses(Window& window, const Stretch& stretch, size_t most);

 private:
  using Question = std::tuple<const Track*, Stage, Stage, SlotRange, Time, size_t, size_t>;

  struct Answer {
    Question question;
    std::vector<clock::Crossing> found;
    bool reads_deep = false;  ///< It is not used again, since each window must require what it reads.
  };

  std::vector<Answer> known_;
};

}  // namespace sojourn::match
