// Delay is added while the median lies above the path's usual one by more than its noise. The usual one is a low
// quantile of hours, so a queue that builds over many minutes does not become usual on the way.
#include <algorithm>
#include <cmath>
#include <map>

#include "results/episodes/find.h"

namespace sojourn::results {
namespace {

/// In steps of a trace. Three steps are over 4 ms, and any 6 ms make three.
constexpr int32_t least_rise = 3;
constexpr Second longest_dip = 3;
constexpr Second least_seconds_if_busy = 3;
constexpr Second least_seconds_if_thin = 5;

/// For how many seconds each value was seen.
using Histogram = std::map<int32_t, Second>;

int32_t quantile_of(const Histogram& histogram, double share) {
  Second all = 0;
  for (const auto& [value, seconds] : histogram) all += seconds;
  Second below = 0;
  for (const auto& [value, seconds] : histogram) {
    below += seconds;
    if (static_cast<double>(below) > share * static_cast<double>(all)) return value;
  }
  return 0;
}

struct Usual {
  int32_t level = 0;
  int32_t raised = 0;  ///< An episode has `least_seconds` in a row at this level, and lasts while it is within a step.
  Second least_seconds = 0;
};

/// Where flows are spread over routes of different lengths, the median flips between them. An episode must then outlast
/// what chance would string together in a billion seconds, at the rate of the short excursions that are seen.
Second seconds_beyond_habit(std::span<const Trace::Level> runs, int32_t raised, Second timed) {
  constexpr Second longest_excursion = 20;
  constexpr int least_excursions = 5;
  int excursions = 0;
  Second seconds = 0;
  for (Second streak = 0; const Trace::Level& run : runs) {
    const Second length = std::exchange(streak, run.level >= raised ? streak + run.end - run.begin : 0);
    if (streak > 0 || length == 0 || length > longest_excursion) continue;
    ++excursions;
    seconds += length;
  }
  if (excursions < least_excursions) return 0;
  const double share = std::min(static_cast<double>(seconds) / static_cast<double>(timed), 0.8);
  return static_cast<Second>(std::ceil(std::log(1e-10) / std::log(share)));
}

/// Noise is taken from the changes between seconds, which a long episode does not inflate as it would the spread.
Usual usual_in(const Trace& trace, const Volumes& volumes, Second hour) {
  const Second begin = hour - usual_span;
  const Second end = hour + 3600;
  Histogram levels;
  Histogram changes;
  Second timed = 0;
  const auto first = std::ranges::upper_bound(trace.levels, begin, {}, &Trace::Level::end);
  auto run = first;
  for (std::optional<int32_t> before; run != trace.levels.end() && run->begin < end; ++run) {
    if (run->level == Trace::no_level) continue;
    const Second seconds = std::min(run->end, end) - std::max(run->begin, begin);
    levels[run->level] += seconds;
    changes[0] += seconds - 1;
    ++changes[std::abs(run->level - before.value_or(run->level))];
    before = run->level;
    timed += seconds;
  }
  const bool busy = volumes.between(begin, end) >= busy_rate * static_cast<double>(timed);
  const int32_t level = quantile_of(levels, 0.25);
  const int32_t raised = level + least_rise + 2 * quantile_of(changes, busy ? 0.5 : 0.9);
  return {level, raised,
          std::max<Second>(busy ? least_seconds_if_busy : least_seconds_if_thin,
                           seconds_beyond_habit({first, run}, raised, timed))};
}

class Follower {
 public:
  explicit Follower(const Volumes& volumes) : volumes_(volumes) {}

  void take(Second begin, Second end, int32_t level, const Usual& usual) {
    if (begin - std::exchange(reached_, end) > longest_silence) close();
    streak_ = level >= usual.raised ? streak_ + end - begin : 0;
    if (level < usual.raised - 1) {
      // Where excursions are a habit, bridging dips would string them on to its end.
      const Second dip = usual.least_seconds > least_seconds_if_thin ? 0 : longest_dip;
      if (open_ && (!proven_ || end - open_->end > dip)) close();
      return;
    }
    Episode& episode = open_ ? *open_ : open_.emplace(Episode{Trouble::delay, begin});
    episode.end = end;
    episode.added_us = std::max(episode.added_us, (level - usual.level) * Trace::level_us);
    proven_ |= streak_ >= usual.least_seconds;
  }

  std::vector<Episode> finish() && {
    close();
    return std::move(episodes_);
  }

 private:
  void close() {
    if (open_ && proven_) {
      open_->sent = static_cast<uint64_t>(volumes_.between(open_->start, open_->end));
      episodes_.push_back(*open_);
    }
    open_.reset();
    proven_ = false;
    streak_ = 0;
  }

  const Volumes& volumes_;
  std::vector<Episode> episodes_;
  std::optional<Episode> open_;
  bool proven_ = false;
  Second streak_ = 0;
  Second reached_ = 0;
};

}  // namespace

std::vector<Episode> find_added_delay(const Trace& trace, const Volumes& volumes) {
  if (trace.levels.empty()) return {};
  const auto [lowest, highest] = std::ranges::minmax(trace.levels, {}, &Trace::Level::level);
  if (highest.level - lowest.level < least_rise) return {};
  Follower follower(volumes);
  std::optional<Second> hour;
  Usual usual;
  for (const Trace::Level& run : trace.levels) {
    for (Second begin = run.begin; run.level != Trace::no_level && begin < run.end; begin = hour_of(begin) + 3600) {
      if (std::exchange(hour, hour_of(begin)) != hour_of(begin)) usual = usual_in(trace, volumes, hour_of(begin));
      follower.take(begin, std::min(run.end, hour_of(begin) + 3600), run.level, usual);
    }
  }
  return std::move(follower).finish();
}

}  // namespace sojourn::results
