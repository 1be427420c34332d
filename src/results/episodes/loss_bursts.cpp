// A burst is a stretch of seconds that is far likelier under a higher rate of loss than under the path's usual one. Any
// fixed threshold would be too high for a busy path or too low for a thin one, and a ratio of likelihoods suits both.
#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <map>
#include <set>

#include "base/range_set.h"
#include "results/episodes/find.h"

namespace sojourn::results {
namespace {

/// Chance gives this much in about one burst for each 1,000 samples that are lost.
constexpr double least_to_suspect = 8;
constexpr double least_background = 0.002;
constexpr double most_background = 0.3;
constexpr double most_slight_loss = 0.005;
/// How much of a path's usual loss a few clean samples are taken to hide. They could hide more, but heavy loss that
/// nothing shows to be usual is better listed than missed.
constexpr double most_unseen_loss = 0.015;
constexpr double least_rise_in_loss = 2.5;
/// Loss that stops for this long, while this many losses were due, has ended.
constexpr Second least_pause = 3;
constexpr double losses_due_in_a_pause = 10;

/// A second with loss, and the samples since the previous one.
struct Step {
  Trace::Loss loss;
  double clean = 0;
  double background = 0;
};
using Steps = std::span<const Step>;

/// The most that can have been lost, as a share, in the calmest run of whole quarters of the minutes with samples.
double calmest_by_time(std::span<const Trace::Loss> losses, const Volumes& volumes, Second begin, Second end) {
  constexpr size_t parts = 4;
  const std::span minutes(std::ranges::upper_bound(volumes.minutes(), begin, {}, &Trace::Volume::end),
                          std::ranges::lower_bound(volumes.minutes(), end, {}, &Trace::Volume::begin));
  if (minutes.size() < parts) return 1;
  std::array<double, parts + 1> sent{};
  std::array<double, parts + 1> lost{};
  auto loss = std::ranges::lower_bound(losses, begin, {}, &Trace::Loss::time);
  double least = 1;
  for (size_t part = 1; part <= parts; ++part) {
    const Second until = minutes[minutes.size() * part / parts - 1].end;
    sent[part] = volumes.between(begin, until);
    for (lost[part] = lost[part - 1]; loss != losses.end() && loss->time < until; ++loss) lost[part] += loss->lost;
    for (size_t first = 0; first < part; ++first) {
      // Few samples may be clean by chance.
      const double some = lost[part] - lost[first];
      const double samples = std::max(sent[part] - sent[first], 1.0);
      least = std::min(least, (some + 2 * std::sqrt(some)) / samples + std::min(3 / samples, most_unseen_loss));
    }
  }
  return least;
}

/// The time from which an hour's usual loss is learnt. It ends with the hour's last sample, whatever follows.
SlotRange lesson_for(Second hour, const Volumes& volumes) {
  const std::span<const Trace::Volume> minutes = volumes.minutes();
  const auto later =
      std::ranges::lower_bound(minutes.begin() + 1, minutes.end(), hour + 3600, {}, &Trace::Volume::begin);
  return {std::max(hour - usual_span, minutes.front().begin), std::min(hour + 3600, std::prev(later)->end)};
}

/// Twice the share lost in one of the calmer cells of about a thousand samples, with the seconds that are not listed.
/// Most of a busy path's steady loss is in those, and without them each second that is listed would stand out.
/// Only the part of the hour's lesson before `end` counts.
double background_of(std::span<const Trace::Loss> losses, const Volumes& volumes, const Trace& trace, Second hour,
                     Second end) {
  const SlotRange lesson = lesson_for(hour, volumes);
  const Second begin = lesson.begin;
  const double first = volumes.before(begin);
  const double samples = volumes.before(end) - first;
  auto count = static_cast<size_t>(std::max(std::min(samples / 1000, static_cast<double>(end - begin) / 5), 0.0));
  // Hours of a very thin path make do with smaller cells, or its steady loss would add up to a burst.
  if (samples >= 1000 && end - begin >= 3600) count = std::max<size_t>(count, 3);
  if (count < 3) return least_background;
  const double cell_samples = samples / static_cast<double>(count);
  std::vector<double> cells(count);
  auto loss = std::ranges::lower_bound(losses, begin, {}, &Trace::Loss::time);
  for (; loss != losses.end() && loss->time < end; ++loss)
    cells[std::min(static_cast<size_t>((volumes.before(loss->time) - first) / cell_samples), count - 1)] += loss->lost;
  const auto calm = cells.begin() + static_cast<ptrdiff_t>(count / 4);
  std::ranges::nth_element(cells, calm);
  // A lower quartile is this much under the mean by chance, which doubling makes up for only from three losses on.
  const double usual = *calm + (*calm < 3 ? 0.67 * std::sqrt(*calm) : 0);
  // A surge can fill most of the cells in a few minutes, and its loss is no more usual for that.
  const double share = std::min(usual / cell_samples, calmest_by_time(losses, volumes, begin, end));
  double slight = 0;
  for (auto one = trace.slight_losses.lower_bound(hour - usual_span); one != trace.slight_losses.upper_bound(hour);
       ++one)
    slight += static_cast<double>(one->second) / volumes.between(begin, lesson.end);
  return std::clamp(2 * (share + std::min(slight, most_slight_loss)), least_background, most_background);
}

/// On a path with little history, later loss can fill most of an hour's lesson. It must not make earlier loss usual, so
/// that is also held against a first part of the lesson. This returns its end, which moves on as the path's age
/// doubles.
Second end_of_early_lesson(Second time, const Volumes& volumes) {
  // What three cells take.
  constexpr double least_samples = 3000;
  constexpr Second least_seconds = 15;
  const SlotRange lesson = lesson_for(hour_of(time), volumes);
  const auto first = std::ranges::upper_bound(volumes.minutes(), lesson.begin, {}, &Trace::Volume::end);
  if (first == volumes.minutes().end() || first->begin <= hour_of(time) - 3600) return lesson.end;
  const auto enough = std::partition_point(first, volumes.minutes().end(), [&](const Trace::Volume& minute) {
    return volumes.between(lesson.begin, minute.end) < least_samples || minute.end - first->begin < least_seconds;
  });
  if (enough == volumes.minutes().end()) return lesson.end;
  const auto age = static_cast<Second>(std::bit_floor<uint64_t>(std::max<Second>(time - first->begin, 0)));
  return std::min(std::max(enough->end, (first->begin + age) / 60 * 60), lesson.end);
}

std::vector<Step> steps_of(std::span<const Trace::Loss> losses, const Volumes& volumes, const Trace& trace) {
  std::vector<Step> steps;
  steps.reserve(losses.size());
  std::map<std::pair<Second, Second>, double> known;
  const auto background = [&](Second hour, Second end) {
    const auto [place, is_new] = known.try_emplace({hour, end});
    if (is_new) place->second = background_of(losses, volumes, trace, hour, end);
    return place->second;
  };
  for (const Trace::Loss& loss : losses) {
    const Second hour = hour_of(loss.time);
    steps.push_back({loss, steps.empty() ? 0 : volumes.between(steps.back().loss.time + 1, loss.time),
                     std::min(background(hour, lesson_for(hour, volumes).end),
                              background(hour, end_of_early_lesson(loss.time, volumes)))});
  }
  return steps;
}

/// What samples say for a rate of loss against the background. `rate` is raised to the least that counts as a burst.
class Scales {
 public:
  explicit Scales(double rate) : rate_(rate) {}

  double weigh(double lost, double delivered, double background) {
    if (std::exchange(background_, background) != background) {
      const double rate = std::min(std::max(rate_, least_rise_in_loss * background), 0.9);
      for_lost_ = std::log(rate / background);
      for_delivered_ = std::log((1 - rate) / (1 - background));
    }
    return lost * for_lost_ + delivered * for_delivered_;
  }
  double own(const Step& step) { return weigh(step.loss.lost, step.loss.sent - step.loss.lost, step.background); }
  double gap(const Step& step) { return weigh(0, step.clean, step.background); }

 private:
  double rate_;
  double background_ = 0;
  double for_lost_ = 0;
  double for_delivered_ = 0;
};

struct Stretch {
  Steps steps;
  double evidence = 0;
};

/// Visits the best stretch of each run of steps in which the evidence stays above nothing.
void for_each_stretch(Steps steps, double rate, const auto& visit) {
  Scales scales(rate);
  Stretch best;
  double sum = 0;
  for (size_t first = 0, at = 0; at < steps.size(); ++at) {
    sum += scales.gap(steps[at]);
    if (sum <= 0) {
      if (!best.steps.empty()) visit(std::exchange(best, {}), steps.subspan(first, at - first));
      sum = 0;
      first = at;
    }
    sum += scales.own(steps[at]);
    if (sum > best.evidence) best = {steps.subspan(first, at + 1 - first), sum};
    if (at + 1 == steps.size() && !best.steps.empty()) visit(best, steps.subspan(first));
  }
}

Episode episode_of(Steps steps) {
  Episode episode{Trouble::loss, steps.front().loss.time, steps.back().loss.time + 1};
  double sent = -steps.front().clean;
  for (const Step& step : steps) {
    sent += step.clean + step.loss.sent;
    episode.lost += step.loss.lost;
  }
  episode.sent = std::max<uint64_t>(std::llround(sent), episode.lost);
  return episode;
}

double rate_of(Steps steps) {
  const Episode episode = episode_of(steps);
  return static_cast<double>(episode.lost) / static_cast<double>(episode.sent);
}

/// The rate that should go on around each step: the whole stretch's, or that of its own run of seconds if that stands
/// out. Bursts that recur would otherwise dilute each other, until their pauses passed for chance.
std::vector<double> rates_around(Steps steps) {
  const double whole = rate_of(steps);
  std::vector<double> rates;
  for (size_t first = 0, at = 1; at <= steps.size(); ++at) {
    if (at < steps.size() && steps[at].loss.time - steps[at - 1].loss.time <= least_pause) continue;
    const Steps run = steps.subspan(first, at - first);
    const bool stands_out = static_cast<double>(episode_of(run).lost) >= losses_due_in_a_pause &&
                            rate_of(run) >= least_rise_in_loss * whole;
    rates.resize(first = at, stands_out ? rate_of(run) : whole);
  }
  return rates;
}

/// Below 1%, a trace leaves out enough seconds to fake a pause.
std::vector<Steps> split_at_pauses(Steps steps) {
  const std::vector<double> rates = rates_around(steps);
  std::vector<Steps> parts;
  size_t first = 0;
  for (size_t at = 1; at < steps.size(); ++at) {
    const double rate = std::max(rates[at - 1], rates[at]);
    if (rate < 0.01 || steps[at].loss.time - steps[at - 1].loss.time <= least_pause ||
        steps[at].clean * rate <= losses_due_in_a_pause)
      continue;
    parts.push_back(steps.subspan(first, at - first));
    first = at;
  }
  parts.push_back(steps.subspan(first));
  return parts;
}

/// Weighing again at the stretch's own rate trims the stray losses that a low rate lets hang on to its ends.
Stretch trimmed(Stretch stretch) {
  for (int round = 0; round < 2; ++round) {
    const Steps steps = std::exchange(stretch, {stretch.steps}).steps;
    for_each_stretch(steps, rate_of(steps), [&](const Stretch& one, Steps) {
      if (one.evidence > stretch.evidence) stretch = one;
    });
  }
  return stretch;
}

/// Each by its first step.
struct Found {
  std::map<const Step*, Steps> bursts;
  std::map<const Step*, Steps> suspected;
  std::set<const Step*> continued;  ///< A burst that begins here is the rest of the one before.
};

void search(Steps all, Found& found) {
  for (std::vector<Steps> left{all}; !left.empty();) {
    const Steps steps = left.back();
    left.pop_back();
    for_each_stretch(steps, 0, [&](const Stretch& rough, Steps run) {
      // A sharp burst of three losses weighs about this much at the lowest rate.
      if (rough.evidence < 2.4) return;
      Steps done = rough.steps;
      if (const std::vector<Steps> parts = split_at_pauses(done); parts.size() > 1) {
        left.insert(left.end(), parts.begin(), parts.end());
      } else if (const Stretch burst = trimmed(rough); burst.evidence >= least_evidence) {
        done = found.bursts[burst.steps.data()] = burst.steps;
        left.emplace_back(run.begin(), done.begin());
      } else if (burst.evidence >= least_to_suspect) {
        found.suspected[burst.steps.data()] = burst.steps;
      }
      left.emplace_back(done.end(), run.end());
    });
  }
}

/// Takes back what reaches `open`, and returns the first step of it all.
const Step* reopen(const Step* open, Found& found) {
  for (const Step* before = nullptr; std::exchange(before, open) != open;) {
    for (auto* some : {&found.bursts, &found.suspected}) {
      while (!some->empty() && &some->rbegin()->second.back() >= open)
        open = std::min(open, some->extract(std::prev(some->end())).key());
    }
  }
  return open;
}

/// Evidence can gather over hours on a thin path, and would then make a burst of time that had settled. So the search
/// goes hour by hour, and looks again only at the last minutes of the hour before, and at bursts that reach them.
Found search_by_the_hour(Steps all) {
  constexpr Second reach = longest_stretching / 2;
  const auto first_from = [all](Second time) {
    return std::to_address(std::ranges::lower_bound(all, time, {}, [](const Step& step) { return step.loss.time; }));
  };
  Found found;
  for (const Step* next = all.data(); next != std::to_address(all.end());) {
    const Second hour = hour_of(next->loss.time);
    const Step* const last_minutes = first_from(hour - reach);
    // One that has lasted for hours is not searched from its start again and again.
    if (const Step* const recent = first_from(hour - usual_span); !found.bursts.empty()) {
      Steps& last = found.bursts.rbegin()->second;
      if (last.data() < recent && &last.back() >= last_minutes) {
        const Steps rest(recent, std::to_address(last.end()));
        last = Steps(last.data(), recent);
        found.bursts[recent] = rest;
        found.continued.insert(recent);
      }
    }
    const Step* const open = reopen(last_minutes, found);
    next = first_from(hour + 3600);
    search({open, next}, found);
  }
  return found;
}

}  // namespace

std::vector<Episode> find_loss_bursts(std::span<const Trace::Loss> losses, const Volumes& volumes, const Trace& trace) {
  if (losses.empty() || volumes.minutes().empty()) return {};
  const std::vector<Step> all = steps_of(losses, volumes, trace);
  const auto [bursts, suspected, continued] = search_by_the_hour(all);
  std::vector<Episode> episodes;
  for (Steps joined; const auto& [first, steps] : bursts) {
    const bool follows = !joined.empty() && (continued.contains(first) ||
                                             steps.front().loss.time - joined.back().loss.time <= least_pause);
    joined = follows ? Steps(joined.data(), steps.data() + steps.size()) : steps;
    (follows ? episodes.back() : episodes.emplace_back()) = episode_of(joined);
  }
  RangeSet listed;
  for (const Episode& episode : episodes) listed |= SlotRange{episode.start, episode.end};
  for (const auto& [first, steps] : suspected) {
    Episode episode = episode_of(steps);
    episode.suspected = true;
    if (listed.overlaps(SlotRange{episode.start, episode.end})) continue;
    listed |= SlotRange{episode.start, episode.end};
    episodes.push_back(episode);
  }
  return episodes;
}

}  // namespace sojourn::results
