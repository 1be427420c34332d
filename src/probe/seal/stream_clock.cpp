// A stream shows its clock only through its frames, and each of them is late by an unknown time.
//
// Lateness is one-sided, so the frame that was least late ties the stream's clock to the machine's. That tie may slip
// back only as fast as a clock can drift: a writer that stalls or falls behind then costs time and moves nothing.
#include <utility>

#include "probe/seal/capture_clock.h"
#include "probe/seal/stray_finder.h"

namespace sojourn::probe {
namespace {

/// What even the promptest frame may have spent in the writer and the pipe, and the collectors' own error.
constexpr Nanos unseen_lateness = 50ms;
/// The tie is settled once it has gained no more than `settling_gain` for `settling_time`.
constexpr Nanos settling_gain = 10ms;
constexpr Nanos settling_time = 600ms;
constexpr Nanos longest_settling = 10s;
/// A wait between two reads counts towards that only so far. A probe that was held up has had no chance to gain.
constexpr Nanos longest_settling_read = 100ms;
/// Fewer blocks than this may all have been held back by the writer.
constexpr int telling_arrivals = 4;
constexpr Nanos wait_for_arrivals = 4s;

constexpr Nanos least_reorder_wait = 2ms;
/// Until the stream has run long enough to show how far out of order it is.
constexpr Nanos early_reorder_wait = 250ms;
constexpr Nanos early_time = 2s;
constexpr Nanos most_reorder_wait = 2s;

constexpr Nanos least_forward_step = 20ms;
constexpr Nanos least_backward_step = 100ms;
/// A declared clock's stamp this far ahead is believed only when the next frame bears it out.
constexpr Nanos wild_leap = 60s;

/// How long frames are waited for once they stop. With the loss wait, rows are then final within 10 s.
constexpr Nanos stall_patience = 6s;
/// A writer that has been too late is given twice as long as it took, up to this, until it has long been prompt.
constexpr Nanos most_stall_patience = 60s;
constexpr Nanos stall_memory = 1h;
/// Silence is vouched for only up to this long ago. tcpdump holds frames back for up to a second.
constexpr Nanos idle_grace = 1100ms;
/// A longer wait between two reads means that the probe itself was paused, and saw nothing of the pipe.
constexpr Nanos longest_read = 500ms;
/// Frames this late show that the writer was held up, and its own buffer may have overflowed meanwhile.
constexpr Nanos stalled_lag = 1500ms;
/// A hole in the stamps that lasts until it went on again is then suspect, if it is twice as long as those before it.
constexpr Nanos least_hole = 100ms;
constexpr Nanos surest_hole = 2s;
constexpr Nanos lag_window = 5s;
constexpr int lag_memory_blocks = 32;
/// Declared stamps that are this old are a replay. So are younger ones, once they have outrun real time by a sprint and
/// are still older than that.
constexpr Nanos replay_age = 10min;
constexpr Nanos replay_sprint = 5s;

class StreamClock final : public CaptureClock {
 public:
  explicit StreamClock(const config::ClockSettings& settings)
      : declared_(settings.source == config::ClockSource::declared), drift_ppm_(settings.max_drift_ppm) {}

  void read(const packet::CaptureBlock& block, HostTime now, bool crowded, BlockTimes& times) override {
    if (!std::exchange(started_, true)) {
      now_ = window_start_ = now.steady;
      lead_ = now.wall - now.steady;
    }
    const Nanos elapsed = now.steady - std::exchange(now_, now.steady);
    if (!progress().settled) rose_at_ += std::max(elapsed - longest_settling_read, 0ns);
    if (block.frames.empty()) {
      empty_for_ = block.caught_up && elapsed <= longest_read && !is_replay(now) ? empty_for_ + elapsed : 0ns;
    } else {
      read_frames(block.frames, times);
      // A step is given up already, and the shift that takes it up does not hold for the frames before it.
      if (times.steps.empty()) {
        strays_.read(block.frames, shift_, times);
      } else {
        strays_ = {};
      }
      empty_for_ = 0ns;
    }
    report(crowded);
  }

 private:
  /// While the frames that waited behind a stalled writer, or a stalled probe, are being read.
  struct Stall {
    Nanos ended{};
    Nanos longest_hole{};
  };

  struct LongStall {
    Nanos noticed_at{};
    Nanos patience{};
  };

  /// A pause in a replay says nothing about the tap, since its stamps do not move on meanwhile.
  [[nodiscard]] bool is_replay(HostTime now) const {
    if (!declared_ || !highest_) return false;
    return now.wall - (now_ + lead_) > (lead_ - first_lead_ > replay_sprint ? replay_sprint : replay_age);
  }

  void read_frames(std::span<const packet::Frame> frames, BlockTimes& times) {
    if (!highest_) begin_at(tamed(frames.front().stamp));
    if (const Nanos lag = now_ + lead_ - (tamed(frames.front().stamp) + shift_); lag > stalled_lag) note_stall(lag);
    Nanos highest = *highest_;
    size_t run_start = 0;
    for (size_t i = 0; i < frames.size(); ++i) {
      const Nanos ahead = tamed(frames[i].stamp) + shift_ - highest;
      if (ahead >= 0ns && ahead <= least_forward_step) {
        highest += ahead;
        continue;
      }
      highest_ = highest;
      if (is_step(ahead)) {
        times.runs.push_back({i - std::exchange(run_start, i), shift_});
        take_up_step(tamed(frames[i].stamp), times);
      } else {
        note_jump(ahead, frames.subspan(i + 1));
        if (stall_ && *highest_ > highest) judge_hole({highest, *highest_}, times);
      }
      highest = *highest_;
    }
    times.runs.push_back({frames.size() - run_start, shift_});
    highest_ = highest;
    if (stall_ && highest >= stall_->ended) stall_.reset();
    tie(highest - now_);
    arrivals_ = std::min(arrivals_ + 1, telling_arrivals);
  }

  void note_stall(Nanos lag) {
    if (!stall_) stall_ = {now_ + lead_};
    const Nanos writers_part = std::min(lag, empty_for_);
    if (writers_part <= usual_patience()) return;
    long_stall_ = {now_, std::min(std::max(2 * writers_part, earned_patience()), most_stall_patience)};
  }

  void begin_at(Nanos stamp) {
    first_arrival_ = now_;
    highest_ = stamp;
    edit_progress().frameless.reset();
    retie(first_lead_ = stamp - now_);
  }

  [[nodiscard]] bool is_step(Nanos ahead) const {
    if (declared_) return false;
    if (ahead < 0ns) return -ahead > std::max(least_backward_step, 2 * disorder_);
    // No frame arrives before it is stamped. While the tie is settling, though, a backlog is still draining.
    const Nanos early_by = *highest_ + ahead - (now_ + lead_);
    return now_ - rose_at_ >= settling_time && early_by > least_forward_step + slack();
  }

  /// The tie may be too low by what it has slipped, and by as much as the writer is seen to hold frames back.
  [[nodiscard]] Nanos slack() const {
    const Nanos held_back = arrivals_ < telling_arrivals ? idle_grace : std::min(most_lag_, idle_grace);
    return 2 * drift_over(now_ - tied_at_, drift_ppm_) + held_back;
  }

  void take_up_step(Nanos stamp, BlockTimes& times) {
    const Nanos resumed =
        std::max(*highest_ + std::exchange(empty_for_, 0ns), progress().read_through.value_or(*highest_));
    const Nanos change = resumed - stamp - shift_;
    // A jump back that is soon undone was a late run of frames from a second interface.
    if (change > 0ns && change <= most_reorder_wait) last_setback_ = {change, now_};
    if (change < 0ns && last_setback_ && now_ - last_setback_->second <= most_reorder_wait) {
      disorder_ = std::max(disorder_, last_setback_->first);
    }
    times.steps.push_back({*highest_, resumed});
    times.restarted = true;
    shift_ += change;
    highest_ = resumed;
    retie(resumed - now_);
  }

  void note_jump(Nanos ahead, std::span<const packet::Frame> later) {
    if (ahead < 0ns) {
      // A clock that has stepped far back is not out of order as it nears its old place.
      if (-ahead > most_reorder_wait) stepped_back_from_ = highest_;
      if (stepped_back_from_ != highest_) disorder_ = std::max(disorder_, -ahead);
      leap_pending_ = false;
      return;
    }
    const Nanos horizon = std::max(*highest_, now_ + lead_) + wild_leap;
    const bool borne_out = later.empty() ? leap_pending_ : tamed(later.front().stamp) > horizon;
    leap_pending_ = declared_ && *highest_ + ahead > horizon && !borne_out;
    if (leap_pending_) return;
    *highest_ += ahead;
    longest_gap_ = std::max({longest_gap_, ahead, empty_for_});
  }

  void judge_hole(Stretch hole, BlockTimes& times) {
    const Nanos length = hole.end - hole.begin;
    if (hole.begin < stall_->ended && hole.end >= stall_->ended - least_hole &&
        length > std::clamp(2 * stall_->longest_hole, least_hole, surest_hole)) {
      times.impairments.push_back({hole.begin + 1ns, hole.end - 1ns, Reason::capture_drops});
    }
    stall_->longest_hole = std::max(stall_->longest_hole, length);
  }

  void retie(Nanos lead) {
    stall_.reset();
    long_stall_.reset();  // It may have been the clock that fell behind, and not the writer.
    lead_ = risen_to_ = lead;
    tied_at_ = rose_at_ = settling_since_ = window_start_ = now_;
    least_lag_ = longest_gap_ = 0ns;
    window_lag_.reset();
  }

  void tie(Nanos lead) {
    lead_ = std::max(lead, lead_ - drift_over(now_ - std::exchange(tied_at_, now_), drift_ppm_));
    risen_to_ = std::min(risen_to_, lead_);
    if (lead_ > risen_to_ + settling_gain) {
      if (now_ - rose_at_ >= settling_time) settling_since_ = now_;
      risen_to_ = lead_;
      rose_at_ = now_;
    }
    const Nanos lag = lead_ - lead;
    if (lag <= settling_gain) longest_gap_ = 0ns;
    least_lag_ = std::min(least_lag_, lag);
    most_lag_ = std::max(most_lag_ - most_lag_ / lag_memory_blocks, lag);
    window_lag_ = std::min(window_lag_.value_or(lag), lag);
    if (now_ - window_start_ < lag_window) return;
    // Frames that stay late by no more than a silence before them may mean that the clock stepped back during it.
    const bool lasting = least_lag_ > least_backward_step && *window_lag_ - least_lag_ < settling_gain;
    least_lag_ = *std::exchange(window_lag_, std::nullopt);
    window_start_ = now_;
    if (lasting && least_lag_ <= longest_gap_) retie(lead_ - least_lag_);
  }

  [[nodiscard]] Nanos earned_patience() const {
    return long_stall_ && now_ - long_stall_->noticed_at < stall_memory ? long_stall_->patience : 0ns;
  }
  /// An idle pipe may be a stalled writer's too. One that has had no frame vouches for nothing, and need not wait.
  [[nodiscard]] Nanos usual_patience() const { return highest_ ? stall_patience : idle_grace; }
  [[nodiscard]] Nanos patience() const { return std::max(usual_patience(), earned_patience()); }

  void report(bool crowded) {
    Progress& progress = edit_progress();
    const auto advance = [](std::optional<Nanos>& mark, Nanos to) { mark = std::max(mark.value_or(to), to); };
    if (highest_) {
      const Nanos least = now_ - first_arrival_ < early_time && !crowded ? early_reorder_wait : least_reorder_wait;
      advance(frames_through_, *highest_ - std::clamp(2 * disorder_, least, most_reorder_wait));
      advance(progress.reached, *highest_);
    }
    // This goes back when frames return, since more of them may be about to fill the silence.
    progress.read_through = frames_through_;
    progress.awaited_from.reset();
    if (empty_for_ >= patience() && !highest_) {
      progress.frameless = {progress.frameless ? progress.frameless->begin : now_ - empty_for_ + lead_,
                            now_ + lead_ - idle_grace};
    } else if (empty_for_ >= patience()) {
      advance(progress.read_through, now_ + lead_ - idle_grace - least_lag_);
      advance(progress.reached, *progress.read_through);
      progress.awaited_from = now_ + lead_ - patience() - least_lag_;
      progress.awaits_always = earned_patience() > 0ns;
    }
    progress.shift = shift_;
    progress.to_steady = -lead_;
    progress.to_steady_error = unseen_lateness;
    if (declared_ || !highest_) return;
    const bool telling = arrivals_ == telling_arrivals;
    progress.to_steady_error += std::min(least_lag_, longest_gap_ + 2 * disorder_) +
                                drift_over(now_ - tied_at_, drift_ppm_) + (telling ? 0ns : idle_grace);
    progress.settled = (now_ - rose_at_ >= settling_time && (telling || now_ - first_arrival_ >= wait_for_arrivals)) ||
                       now_ - settling_since_ >= longest_settling;
  }

  bool declared_;
  double drift_ppm_;
  bool started_ = false;
  // Times of the machine's steady clock.
  Nanos now_{};
  Nanos first_arrival_{};
  Nanos empty_for_{};
  int arrivals_ = 0;

  Nanos shift_{};
  std::optional<Nanos> highest_;
  Nanos disorder_{};
  StrayFinder strays_;
  std::optional<std::pair<Nanos, Nanos>> last_setback_;  ///< Its size, and when it came.
  std::optional<Nanos> stepped_back_from_;
  bool leap_pending_ = false;
  std::optional<Stall> stall_;
  std::optional<LongStall> long_stall_;
  std::optional<Nanos> frames_through_;  ///< How far the frames themselves show that the stream has been read.

  Nanos lead_{};  ///< The tie: the own clock less the steady clock.
  Nanos first_lead_{};
  Nanos tied_at_{};
  Nanos risen_to_{};
  Nanos rose_at_{};
  Nanos settling_since_{};
  Nanos least_lag_{};  ///< Of the frames of the last full window, and since.
  std::optional<Nanos> window_lag_;
  Nanos most_lag_{};
  Nanos window_start_{};
  Nanos longest_gap_{};  ///< Between frames, since one was last prompt.
};

}  // namespace

std::unique_ptr<CaptureClock> make_stream_clock(const config::ClockSettings& settings) {
  return std::make_unique<StreamClock>(settings);
}

}  // namespace sojourn::probe
