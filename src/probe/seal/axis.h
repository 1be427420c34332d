// Where a probe's own clock lies on the shared time axis (docs/clocks.md).
#pragma once

#include "probe/seal/capture_clock.h"
#include "probe/seal/collector_time.h"
#include "probe/seal/holdover.h"

namespace sojourn::probe {

/// Takes the best that it has: a declaration, a clock source, the collectors' time, or failing those the machine's.
class Axis {
 public:
  /// A source that `was_disputed` in an earlier run counts as differing, until the collectors have a lasting time.
  Axis(const config::ClockSettings& settings, packet::CaptureKind capture, bool was_disputed = false);

  void observe(const RoundTrip& round_trip) { collectors_.add(round_trip); }
  /// Returns the stretch in which the source and the own clock parted, if the reading shows that they did.
  std::optional<Stretch> observe(const Result<SourceReading>& reading, const Progress& progress);
  void observe(HostTime now);
  void restart_source() { source_.forget(); }
  /// No anchor rests on withdrawn settings. The own clock and its drift are fixed at the start, so a change to or from
  /// `declared` gives no anchor until a restart.
  void reconfigure(const config::ClockSettings& settings);

  [[nodiscard]] const config::ClockSettings& source() const { return source_.settings(); }
  /// A stream's stamps may step by too little for its frames to show. Only the source's next reading does, so later
  /// time should not be sealed yet. Unset if there is nothing to wait for.
  [[nodiscard]] std::optional<Nanos> checked_until(const Progress& progress) const;
  /// The own clock is the axis.
  [[nodiscard]] bool fixed() const { return declared() || capture_ == packet::CaptureKind::file; }
  /// Nothing vouches for the error of a batch with no anchor.
  [[nodiscard]] bool is_assumed() const { return fixed() || collectors_.is_unconfirmed(); }
  /// From the own clock, when it reads `time`. Unset until more than the machine's clock is known.
  [[nodiscard]] std::optional<Offset> offset_at(Nanos time, const Progress& progress) const;
  /// From the own clock to the machine's time of day, as it ran when the probe started.
  [[nodiscard]] Offset offset_to_machine(const Progress& progress) const;
  /// Fills in the anchor, and what else follows from the kind of clock.
  void describe(batch::ClockEvidence& clock, const Progress& progress);
  [[nodiscard]] std::string problem() const;
  [[nodiscard]] bool is_disputed() const { return differs_ || was_disputed_; }

 private:
  [[nodiscard]] bool declared() const { return settings_.source == config::ClockSource::declared; }
  [[nodiscard]] bool declaration_holds() const { return declared() && !declaration_changed_; }
  /// Carries a clock file's line to the time when it was read, at the rate that the lines before it show.
  [[nodiscard]] SourceReading brought_up_to_date(const SourceReading& reading);
  /// What a lasting time of the collectors' says of the source stands until they give another. Silence ends nothing.
  [[nodiscard]] batch::Concord update_concord();
  void describe_source(batch::ClockEvidence& clock) const;
  /// For a stream with no anchor, whose frames are placed by when they were read. As far as its stamps lie behind that,
  /// its clock may be slow, or its writer as late with every frame. Beyond what verdicts can wait for, only traffic
  /// tells (match/fate/loss/clock_agreement.cpp).
  void allow_for_a_late_writer(batch::ClockEvidence& clock, const Progress& progress) const;
  /// By how much the collectors' time surely misses the anchor's, beyond what every probe allows for.
  [[nodiscard]] Nanos collectors_miss(const batch::Anchor& anchor, const Progress& progress) const;

  config::ClockSettings settings_;
  packet::CaptureKind capture_;
  bool declaration_changed_ = false;
  bool drift_changed_ = false;
  Holdover source_;
  Holdover file_lines_;  ///< Only for the system clock's rate, which a daemon may steer away from the own clock's.
  Nanos last_line_as_of_{};
  std::optional<SourceReading> last_anchor_;  ///< Stands in if the source is distrusted before any collector is heard.
  CollectorTime collectors_;
  std::optional<Nanos> steady_to_wall_;
  HostTime now_;
  std::optional<Nanos> source_answered_;  ///< On the steady clock.
  Nanos collectors_miss_{};               ///< As of the last batch.
  bool differs_ = false;
  bool was_disputed_;
};

}  // namespace sojourn::probe
