#include "probe/seal/axis.h"

#include <fmt/core.h>

#include <utility>

#include "batch/software_stamps.h"

namespace sojourn::probe {
namespace {

/// For a file with no declared clock. The matcher needs evidence from traffic before it relies on this.
constexpr Nanos assumed_error = 50ms;
/// Stamps that agree with the collectors this well are a better estimate than the comparison is.
constexpr Nanos agreement = 25ms;
/// Collectors that are further off than this are disputed, since room for them would slow every verdict.
constexpr Nanos tolerated_miss = 250ms;
/// So are collectors whose time is so vague that it needs more room than this, as when they have just given two.
constexpr Nanos most_room = 2s;
/// How long after a step a source may still give the old offset, and how long its next answer is waited for.
constexpr Nanos source_lag = 50ms;
constexpr Nanos answer_patience = 1500ms;

}  // namespace

Axis::Axis(const config::ClockSettings& settings, packet::CaptureKind capture, bool was_disputed)
    : settings_(settings),
      capture_(capture),
      source_(settings, capture == packet::CaptureKind::interface ? Holdover::Of::crystal : Holdover::Of::system_clock),
      file_lines_(settings, Holdover::Of::system_clock),
      collectors_(settings.max_drift_ppm),
      was_disputed_(was_disputed) {}

void Axis::observe(HostTime now) {
  now_ = now;
  steady_to_wall_ = steady_to_wall_.value_or(now.wall - now.steady);
}

std::optional<Stretch> Axis::observe(const Result<SourceReading>& reading, const Progress& progress) {
  if (fixed()) return std::nullopt;
  if (!reading) {
    source_.note_failure(reading.error());
    return std::nullopt;
  }
  source_answered_ = now_.steady;
  const SourceReading current = brought_up_to_date(*reading);
  const Nanos time = current.as_of + progress.shift;
  const std::optional<Nanos> jumped_since =
      source_.add({time, current.offset - progress.shift, current.error, std::nullopt, current.unchecked_for});
  if (const auto anchor = source_.anchor(time, time)) last_anchor_ = {time, anchor->offset_at_start, anchor->error};
  return jumped_since ? std::optional(Stretch{*jumped_since, time}) : std::nullopt;
}

SourceReading Axis::brought_up_to_date(const SourceReading& reading) {
  if (!reading.read_at) return reading;
  if (reading.as_of < std::exchange(last_line_as_of_, reading.as_of)) file_lines_.forget();
  file_lines_.add(reading);
  return file_lines_.carried(reading, *reading.read_at);
}

std::optional<Nanos> Axis::checked_until(const Progress& progress) const {
  if (capture_ != packet::CaptureKind::stream || !source_answered_ || now_.steady - *source_answered_ > answer_patience)
    return std::nullopt;
  return *source_answered_ - source_lag - progress.to_steady;
}

void Axis::reconfigure(const config::ClockSettings& settings) {
  declaration_changed_ = (settings.source == config::ClockSource::declared) != declared();
  drift_changed_ = settings.max_drift_ppm != settings_.max_drift_ppm;
  if (!declaration_changed_) settings_.max_error = settings.max_error;
  source_.reconfigure(settings);
  file_lines_.reconfigure(settings);
}

std::optional<Offset> Axis::offset_at(Nanos time, const Progress& progress) const {
  if (fixed()) return Offset{0ns, declaration_holds() ? settings_.max_error : assumed_error};
  std::optional<Offset> best;
  if (const auto steady = collectors_.from_steady(time + progress.to_steady)) {
    best = {progress.to_steady + steady->offset, progress.to_steady_error + steady->error};
    const Nanos from_stamps = std::chrono::abs(best->offset + progress.shift);
    if (from_stamps <= agreement) best = {-progress.shift, best->error + from_stamps};
  }
  if (const auto anchor = source_.anchor(time, time);
      anchor && (!best || anchor->error < best->error || collectors_miss(*anchor, progress) > 0ns)) {
    best = {anchor->offset_at_start, anchor->error + 1ms};
  }
  if (best || !last_anchor_) return best;
  return Offset{last_anchor_->offset,
                last_anchor_->error + drift_over(time - last_anchor_->as_of, settings_.max_drift_ppm)};
}

Offset Axis::offset_to_machine(const Progress& progress) const {
  return {progress.to_steady + steady_to_wall_.value_or(0ns), progress.to_steady_error};
}

Nanos Axis::collectors_miss(const batch::Anchor& anchor, const Progress& progress) const {
  const std::optional<Offset> theirs = collectors_.from_steady(now_.steady);
  if (!theirs || capture_ == packet::CaptureKind::file) return 0ns;
  const auto miss = [&](Nanos from_steady) {
    return std::chrono::abs(theirs->offset - from_steady) - theirs->error - progress.to_steady_error - anchor.error;
  };
  const Nanos by_stamps = anchor.offset_at_start - progress.to_steady;
  const Nanos by_capture = miss(by_stamps);
  if (!declared()) return by_capture;
  // Declared stamps on an interface are the machine's time. A stream's may be another clock's, or only late.
  const Nanos by_machine = miss(now_.wall - now_.steady);
  if (capture_ == packet::CaptureKind::interface) return by_machine;
  // But no writer hands a frame over before it has passed.
  const bool is_ahead = by_stamps > theirs->offset && by_capture > tolerated_miss;
  return is_ahead ? by_capture : std::min(by_machine, by_capture);
}

void Axis::describe(batch::ClockEvidence& clock, const Progress& progress) {
  if (declaration_holds()) {
    clock.anchor = {.error = settings_.max_error};
  } else {
    describe_source(clock);
  }
  clock.stamp_error = progress.stamp_error;
  clock.axis_error += clock.stamp_error;
  if (clock.anchor) clock.anchor->error += clock.stamp_error;
  collectors_miss_ = clock.anchor ? collectors_miss(*clock.anchor, progress) : 0ns;
  // Probes with no source do not know that their error is too small. A verdict uses the sum of theirs and this one.
  const Nanos room = collectors_miss_ > 0ns ? collectors_miss_ + 2 * collectors_.from_steady(now_.steady)->error : 0ns;
  const bool disputed = collectors_miss_ > tolerated_miss || room > most_room;
  clock.axis_assumed = clock.anchor ? disputed : is_assumed();
  was_disputed_ &= !collectors_.is_lasting();
  if (clock.anchor && capture_ != packet::CaptureKind::file) clock.concord = update_concord();
  // A looser source would also bear out collectors that a true one differs from.
  if (clock.concord == batch::Concord::agrees && 2 * clock.anchor->error > tolerated_miss)
    clock.concord = batch::Concord::unknown;
  if (!disputed) clock.axis_error += room;
  if (!clock.anchor && capture_ == packet::CaptureKind::stream && !fixed()) allow_for_a_late_writer(clock, progress);
}

void Axis::allow_for_a_late_writer(batch::ClockEvidence& clock, const Progress& progress) const {
  const Nanos behind = offset_at(clock.start, progress).value_or(offset_to_machine(progress)).offset + progress.shift;
  if (behind > 0ns && behind <= most_room) clock.axis_error += behind;
}

batch::Concord Axis::update_concord() {
  const bool is_fresh = collectors_.is_fresh(now_.steady);
  const bool is_lasting = collectors_.is_lasting();
  // In their silence, the error of their time grows until it covers any source. Only a source that moves is cleared.
  const bool is_only_blurred =
      is_lasting && !is_fresh && collectors_miss_ + collectors_.from_steady(now_.steady)->error > tolerated_miss;
  differs_ = collectors_miss_ > tolerated_miss ? differs_ || is_lasting : differs_ && is_only_blurred;
  if (is_disputed()) return batch::Concord::differs;
  return collectors_miss_ <= 0ns && (is_fresh || is_lasting) ? batch::Concord::agrees : batch::Concord::unknown;
}

void Axis::describe_source(batch::ClockEvidence& clock) const {
  clock.stamp_lateness = capture_ == packet::CaptureKind::interface ? batch::software_stamp_lateness : 0ns;
  clock.anchor = source_.anchor(clock.start, clock.start + clock.length);
  if (!clock.anchor) return;
  // A stamp is late and never early, so the truth centres half of the lateness before it.
  clock.anchor->offset_at_start -= clock.stamp_lateness / 2;
  clock.anchor->offset_at_end -= clock.stamp_lateness / 2;
  clock.anchor->error += clock.stamp_lateness / 2;
}

std::string Axis::problem() const {
  if (declaration_changed_ || drift_changed_)
    return "the network file has other clock settings: restart the probe to use them";
  if (collectors_miss_ > tolerated_miss) {
    return fmt::format("the collectors' clocks are {} ms or more from this probe's source: set whichever is wrong",
                       collectors_miss_ / 1ms);
  }
  return source_.problem();
}

}  // namespace sojourn::probe
