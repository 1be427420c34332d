#include "probe/seal/silence.h"

#include <algorithm>
#include <utility>

namespace sojourn::probe {
namespace {

constexpr Nanos rate_window = 2s;
/// One burst does not make a tap busy.
constexpr Nanos least_busy_time = 250ms;
/// A silence is suspect if it is this long and this many frames are missing, by either of two measures.
constexpr Nanos long_silence = 300ms;
constexpr int64_t frames_missing_in_long = 25;
constexpr Nanos short_silence = 50ms;
constexpr int64_t frames_missing_in_short = 2000;
/// A tap that needs longer than this to tell is not busy. It also limits how long sealing is held back.
constexpr Nanos most_tolerance = 3s;
constexpr Nanos habit_window = 10s;
/// A pause shows that traffic is bursty only if it follows this many frames, and as many are missing from it.
constexpr int64_t frames_in_a_burst = 15;
constexpr Nanos least_pause = 25ms;
/// A bursty tap may be silent for twice its usual pause. Short pauses vary more, as with a TCP timeout.
constexpr int short_pause_factor = 8;
constexpr Nanos longest_short_pause = 1250ms;
constexpr Nanos standby_after = 30s;

}  // namespace

Nanos SilenceWatch::usual_pause() const {
  // A suspect pause becomes a habit only when it comes again.
  Nanos usual{};
  Nanos longest_suspect{};
  for (const Pause& pause : pauses_) {
    usual = std::max(usual, pause.suspect ? std::min(pause.length, longest_suspect) : pause.length);
    if (pause.suspect) longest_suspect = std::max(longest_suspect, pause.length);
  }
  return usual;
}

Nanos SilenceWatch::recent_spacing() const {
  return std::min(rate_window, last_frame_ - *first_frame_) / static_cast<int64_t>(recent_frames_);
}

std::optional<Nanos> SilenceWatch::tolerance() const {
  if (recent_.empty() || last_frame_ - recent_.front().stamp < least_busy_time) return std::nullopt;
  const Nanos spacing = recent_spacing();
  const Nanos by_rate = std::min(std::max(long_silence, frames_missing_in_long * spacing),
                                 std::max(short_silence, frames_missing_in_short * spacing));
  if (by_rate > most_tolerance) return std::nullopt;
  const Nanos usual = usual_pause();
  return std::clamp(std::max(2 * usual, std::min(short_pause_factor * usual, longest_short_pause)), by_rate,
                    most_tolerance);
}

void SilenceWatch::report(Nanos until, std::vector<packet::Impairment>& out) {
  const Nanos begin = std::max(last_frame_ + 1ns, reported_until_);
  reported_until_ = has_partner_ ? std::min(until, last_frame_ + standby_after) : until;
  if (begin < reported_until_) out.push_back({begin, reported_until_ - 1ns, Reason::tap_silent});
}

void SilenceWatch::add(const Tick& tick, std::vector<packet::Impairment>& out) {
  if (!first_frame_) first_frame_ = last_frame_ = tick.stamp;
  if (const Nanos silence = tick.stamp - last_frame_; silence >= least_pause) {
    const std::optional<Nanos> tolerated = tolerance();
    const bool suspect = tolerated && silence > *tolerated;
    if (suspect) report(tick.stamp, out);
    const bool after_burst =
        std::cmp_greater_equal(recent_frames_, frames_in_a_burst) && silence >= frames_in_a_burst * recent_spacing();
    // An idle spell says nothing about the rhythm of the traffic that follows it.
    if (after_burst && silence <= most_tolerance) pauses_.push_back({tick.stamp, silence, suspect});
  }
  last_frame_ = std::max(last_frame_, tick.last);
  recent_.push_back(tick);
  recent_frames_ += tick.frames;
  while (!recent_.empty() && recent_.front().stamp < last_frame_ - rate_window) {
    recent_frames_ -= recent_.front().frames;
    recent_.pop_front();
  }
  while (!pauses_.empty() && pauses_.front().ended < last_frame_ - habit_window) pauses_.pop_front();
}

Nanos SilenceWatch::advance(std::span<const Tick> ticks, Nanos through, std::vector<packet::Impairment>& out) {
  for (const Tick& tick : ticks) add(tick, out);
  const std::optional<Nanos> tolerated = tolerance();
  if (!tolerated) return through;
  if (through - last_frame_ <= *tolerated) return std::min(through, last_frame_ + 1ns);
  report(through, out);
  return through;
}

}  // namespace sojourn::probe
