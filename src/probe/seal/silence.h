// Tells a tap that has gone blind from one that has nothing to see (docs/capture-health.md).
#pragma once

#include <array>
#include <deque>
#include <vector>

#include "packet/capture.h"

namespace sojourn::probe {

/// The frames of one millisecond, sampled or not.
struct Tick {
  Nanos stamp{};  ///< The first one's.
  Nanos last{};
  uint32_t frames = 0;  ///< A SilenceWatch is given none that are hollow (packet/hollow.h), so this may be 0.
  std::array<uint32_t, 2> by_direction{};  ///< Those on lanes, as estimated from the samples.
  uint32_t answers = 0;                    ///< Of the outbound ones, those to the site that the last sample came from.
  uint32_t new_senders = 0;                ///< How often an inbound sample came from another site than the last.
};

struct TapKind {
  bool has_partner = false;  ///< It may have become the standby, so its frames are awaited only for a while.
  bool is_stream = false;    ///< A silence that no frame has ended yet may be its writer's.
  bool is_fibre = false;     ///< One interface of several, which can go dark while the other direction goes on.
};

/// Silence is suspect once a tap has missed many frames at its recent rate, or a few beats of a slow rhythm, unless it
/// makes a habit of such pauses. It stays so until a frame shows that the tap can see.
class SilenceWatch {
 public:
  explicit SilenceWatch(TapKind kind) : kind_(kind) {}

  /// Only the first call counts, and none after a tick.
  void watch_from(Nanos time);
  void set_partnered(bool has_partner) { kind_.has_partner = has_partner; }
  /// The tap has heard a frame that will come again, as a dead port's strays will not.
  void note_hello(Nanos time) { first_hello_ = std::min(first_hello_, time); }
  /// The same for a lane's packet, which may be a thin lane's first beat or a stray.
  void note_beat(Nanos time) { first_beat_ = std::min(first_beat_, time); }
  /// For the watch on one interface of several. Call it before advance(), with the next ticks of each other one.
  void note_others(std::span<const Tick> ticks) { others_.insert(others_.end(), ticks.begin(), ticks.end()); }

  /// `ticks` are the next ones, in order, and no more will come before `through`. Appends the suspect silences and mere
  /// pauses. Returns the time up to which all are known: a silence that may yet turn suspect holds it back. So
  /// does the part of a suspect one that is after `awaited_from`, since late frames may yet fill it. Of a slow tap's
  /// silence, the first `harmless` is not held back.
  Nanos advance(std::span<const Tick> ticks, Nanos through, std::optional<Nanos> awaited_from, Nanos harmless,
                std::vector<packet::Impairment>& out);

 private:
  /// The pauses of the last few seconds that chance does not explain.
  class Habit {
   public:
    void add(Nanos ended, Nanos length, bool suspect) { pauses_.push_back({ended, length, suspect}); }
    /// The pause that ended then has been reported. It counts as suspect if it `may_recur`, and else not at all.
    void distrust(Nanos ended, bool may_recur);
    void forget_before(Nanos time);
    [[nodiscard]] Nanos usual_pause() const;
    /// Whether pauses of about the usual length have come so often that they show how long one can be.
    [[nodiscard]] bool is_settled() const;

   private:
    struct Pause {
      Nanos ended{};
      Nanos length{};
      bool suspect = false;
    };
    std::deque<Pause> pauses_;
  };

  /// A brief silence, which is suspect if the traffic then goes on as before: it has neither ebbed nor been held up.
  struct Blink {
    Nanos begin{};
    Nanos end{};
    Nanos judged_at{};
    int64_t frames_missing = 0;
    int64_t frames_expected = 0;  ///< After it, at the least.
    int64_t frames_after = 0;     ///< In as long a time.
    int64_t millis_after = 0;     ///< Those of that time that had frames.
    bool is_as_before = false;
    std::array<bool, 2> awaited{};  ///< The directions that have had no sample since.
    Nanos wait{};                   ///< One that has none for this long has stopped.
  };

  /// The end of a suspect silence. A mirror that flaps comes back too briefly to show its rate anew.
  struct Return {
    Nanos at{};
    Nanos spacing_before{};
    int64_t frames = 0;
  };

  void add(const Tick& tick, std::vector<packet::Impairment>& out);
  void judge_pause(Nanos until, std::vector<packet::Impairment>& out);
  void judge_blinks(Nanos now, std::vector<packet::Impairment>& out);
  /// Call it for each pause that is reported, so that blind time does not make a steady tap seem bursty.
  void distrust_pause(Nanos begin, Nanos end);
  [[nodiscard]] Blink blink_until(Nanos end) const;
  [[nodiscard]] bool goes_on_as_before(const Blink& blink) const;
  /// The time between frames lately, if the tap was busy.
  [[nodiscard]] std::optional<Nanos> busy_spacing() const;
  /// That of before the last suspect silence, if frames have come at about that pace since.
  [[nodiscard]] std::optional<Nanos> resumed_spacing() const;
  /// How long the present silence may last before it is suspect. Unset if the tap was not busy.
  [[nodiscard]] std::optional<Nanos> tolerance() const;
  /// Whether the tap's other interfaces still had frames in the second half of a silence of this length.
  [[nodiscard]] bool others_go_on(Nanos silence) const;
  /// For how much of the silence that ends then the tap's other interfaces were busy.
  [[nodiscard]] Nanos time_alone(Nanos until) const;
  /// Stalls of the whole tap teach each interface long pauses, and nothing goes on as before among them. So there, the
  /// part of a silence that an interface spent `alone` decides by itself.
  [[nodiscard]] bool is_dark_among_stalls(Nanos silence, Nanos alone) const;
  /// Whether a silence of this length would take many frames, of a kind of which so many came lately.
  [[nodiscard]] bool would_miss_many(int64_t recent, Nanos silence) const;
  [[nodiscard]] bool is_blink(Nanos silence) const;
  /// The same, whatever the tap's habits.
  [[nodiscard]] bool may_be_a_flap(Nanos silence) const;
  /// Copies, fragments and bursts come together, so a hole is as unlikely as the clumps that it lacks, not the frames.
  /// Their rate follows from the share of milliseconds that have none.
  [[nodiscard]] double clumps_in(Nanos time) const;
  /// The same as tolerance(), for a tap of any rate.
  [[nodiscard]] Nanos overdue_after() const;
  [[nodiscard]] Nanos recent_time() const;
  [[nodiscard]] Nanos recent_spacing() const { return recent_time() / static_cast<int64_t>(recent_frames_); }
  /// Until the beats have shown a rhythm, all the tap's time is one pause.
  void list_unproven(Nanos until, std::vector<packet::Impairment>& out);
  void report(Nanos until, std::vector<packet::Impairment>& out);

  TapKind kind_;
  std::optional<Nanos> first_frame_;
  bool is_watching_ = false;
  Nanos first_hello_ = Nanos::max();  // It may lie ahead of the ticks that have been judged.
  Nanos first_beat_ = Nanos::max();
  Nanos unproven_until_ = Nanos::min();
  Nanos last_frame_{};  // Or just before the watch began.
  Nanos reported_until_ = Nanos::min();
  Nanos flowing_since_{};              // The end of the last silence that was long, or was reported.
  Nanos steady_until_ = Nanos::min();  // When the last flow of frames ended that was too long for a burst.
  std::deque<Tick> recent_;
  std::vector<Tick> others_;  // Those early in the present silence.
  uint64_t recent_frames_ = 0;
  int64_t recent_millis_ = 0;  // Those that had frames.
  std::array<int64_t, 2> recent_by_direction_{};
  std::array<int64_t, 2> recent_sampled_{};  // The ticks that had a sample, by direction.
  int64_t recent_answers_ = 0;
  int64_t recent_new_senders_ = 0;
  Habit pauses_;
  Habit brief_pauses_;
  Habit lone_pauses_;      // The time_alone() of each.
  Habit reported_blinks_;  // They show no habit, but a timeout may follow one.
  Habit sparse_gaps_;
  size_t ticks_seen_ = 0;
  std::deque<Blink> blinks_;
  std::optional<Return> return_;
};

}  // namespace sojourn::probe
