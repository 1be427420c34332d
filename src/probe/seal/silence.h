// Tells a tap that has gone blind from one that has nothing to see (docs/capture-health.md).
#pragma once

#include <deque>
#include <vector>

#include "packet/capture.h"

namespace sojourn::probe {

/// The frames of one millisecond, sampled or not.
struct Tick {
  Nanos stamp{};  ///< The first one's.
  Nanos last{};
  uint32_t frames = 0;
};

/// Silence is suspect once a tap has missed many frames at its recent rate, unless it makes a habit of such pauses.
class SilenceWatch {
 public:
  /// A tap that has a partner may have become the standby, so its silence is suspect only for a while.
  explicit SilenceWatch(bool has_partner) : has_partner_(has_partner) {}

  /// `ticks` are the next ones, in order, and no more will come before `through`. Appends the suspect silences, and
  /// returns the time up to which all of them are known: a silence that may yet turn suspect holds it back.
  Nanos advance(std::span<const Tick> ticks, Nanos through, std::vector<packet::Impairment>& out);

 private:
  struct Pause {
    Nanos ended{};
    Nanos length{};
    bool suspect = false;
  };

  void add(const Tick& tick, std::vector<packet::Impairment>& out);
  /// How long the present silence may last before it is suspect. Unset if the tap was not busy.
  [[nodiscard]] std::optional<Nanos> tolerance() const;
  [[nodiscard]] Nanos usual_pause() const;
  [[nodiscard]] Nanos recent_spacing() const;
  void report(Nanos until, std::vector<packet::Impairment>& out);

  bool has_partner_;
  std::optional<Nanos> first_frame_;
  Nanos last_frame_{};
  Nanos reported_until_ = Nanos::min();
  std::deque<Tick> recent_;
  uint64_t recent_frames_ = 0;
  std::deque<Pause> pauses_;
};

}  // namespace sojourn::probe
