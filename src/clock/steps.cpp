#include "clock/steps.h"

#include <algorithm>
#include <array>

namespace sojourn::clock {
namespace {

/// The window is cut into this many parts, and each in turn is tried as the one that holds a step.
constexpr size_t parts = 96;
/// Smaller shifts are left to the wander.
constexpr Us least_step = 20;
/// After a step back, the clock reads the same twice for this long at most. Larger steps show in a probe's own stamps.
constexpr Us longest_overlap = 100'000;
constexpr Us blind_end = 150'000;
/// A slew that only one direction can show must stand clear of a LAN's queues.
constexpr Us least_slew = 200;
constexpr size_t plenty_of_limits = 64;

struct Lowest {
  Us lead = unbounded;
  Us time = 0;
};

struct Shift {
  Us rise = 0;         ///< Negative for a fall.
  Us unexplained = 0;  ///< How much of its size drift cannot account for.
};

/// One direction's lowest lead in each part, and which is the lowest before each part and after it.
class Floors {
 public:
  template <Us Limit::*Clock>
  void fill(LimitLists lists, Span window) {
    const double parts_per_us = parts / window.width();
    for (const std::span<const Limit> limits : lists) {
      for (const Limit& limit : limits) {
        const auto part = static_cast<int64_t>((limit.*Clock - window.low) * parts_per_us);
        Lowest& lowest = within_[std::min<int64_t>(parts - 1, part)];
        // Without a branch, which would be a coin's toss.
        const std::array<Us, 2> times{lowest.time, limit.*Clock};
        lowest = {std::min(lowest.lead, limit.lead()), times[limit.lead() < lowest.lead ? 1 : 0]};
      }
    }
    Us lead_before = unbounded;
    Us lead_after = unbounded;
    for (size_t i = 0, before = parts, after = parts; i < parts; ++i) {
      before_[i] = before;
      before = within_[i].lead < lead_before ? i : before;
      lead_before = std::min(lead_before, within_[i].lead);
      after_[parts - 1 - i] = after;
      after = within_[parts - 1 - i].lead < lead_after ? parts - 1 - i : after;
      lead_after = std::min(lead_after, within_[parts - 1 - i].lead);
    }
  }

  [[nodiscard]] Us before(size_t part) const { return within_[before_[part]].lead; }

  /// Across the parts from `first` to `last`, which are left out.
  [[nodiscard]] Shift shift_across(size_t first, size_t last, double drift) const {
    if (before_[first] == parts || after_[last] == parts) return {};
    const Lowest before = within_[before_[first]];
    const Lowest after = within_[after_[last]];
    return {after.lead - before.lead, std::abs(after.lead - before.lead) - drift * (after.time - before.time)};
  }

  [[nodiscard]] bool surrounds(size_t part) const { return before_[part] != parts && after_[part] != parts; }

  /// Whether a step that is over within `extra` + 1 parts could show in this direction.
  [[nodiscard]] bool may_show_step(size_t extra, double drift) const {
    Us most = 0;
    for (size_t part = 0; part + extra < parts; ++part)
      most = std::max(most, shift_across(part, part + extra, drift).unexplained);
    return most >= least_step;
  }

 private:
  std::array<Lowest, parts + 1> within_;  // The last stands for none.
  std::array<uint8_t, parts> before_{};
  std::array<uint8_t, parts> after_{};
};

/// Also returns how many there are.
template <Us Limit::*Clock>
size_t include_all(LimitLists lists, Span& window) {
  size_t count = 0;
  Span times = window;
  for (const std::span<const Limit> limits : lists) {
    count += limits.size();
    for (const Limit& limit : limits) times.include(limit.*Clock);
  }
  window = times;
  return count;
}

/// Looks for a step that is over within `extra` + 1 parts.
Step likeliest_step(const Floors& out, const Floors& in, size_t extra, Span window, double drift) {
  std::array<Us, parts> evidence{};
  Step step{.shown_both_ways = true};
  Us round_trip = 0;
  for (size_t part = 0; part + extra < parts; ++part) {
    const Shift leaving = out.shift_across(part, part + extra, drift);
    if (leaving.unexplained <= 0) continue;
    const Shift arriving = in.shift_across(part, part + extra, drift);
    if (leaving.rise * arriving.rise < 0) evidence[part] = std::min(leaving.unexplained, arriving.unexplained);
    if (evidence[part] <= step.evidence) continue;
    step.evidence = evidence[part];
    step.size = std::max(std::abs(leaving.rise), std::abs(arriving.rise)) + drift * window.width();
    step.forward = arriving.rise > 0;
    round_trip = std::abs(out.before(part) + in.before(part));
  }
  if (step.evidence < least_step) return step;
  for (size_t part = 0; part < parts; ++part) {
    if (evidence[part] <= step.evidence / 2) continue;
    step.when.include(window.low + window.width() * static_cast<double>(part) / parts);
    step.when.include(window.low + window.width() * static_cast<double>(part + extra + 1) / parts);
  }
  // It may have been the other clock that stepped, which this one sees one way sooner and the other way later.
  const Us margin = round_trip + step.size;
  step.when = {step.when.low - margin, step.when.high + margin};
  return step;
}

/// A slew that makes one direction's leads fall, and the other's rise. Raises the sizes of `all` if both show it.
Slew find_slew(const Floors& falling, const Floors& rising, Span window, double drift, Span used, Slews& all) {
  const Us part_width = window.width() / parts;
  Slew slew;
  Span shown;
  Us moved = 0;
  for (size_t part = 0; part < parts; ++part) {
    const Shift fall = falling.shift_across(part, part, drift);
    const Shift rise = rising.shift_across(part, part, drift);
    moved = std::max({moved, -fall.rise, rise.rise});
    // A direction that lacks packets on one side clears nothing.
    const bool both = falling.surrounds(part) && rising.surrounds(part);
    const Us least = both ? least_step : least_slew;
    const bool falls = fall.rise < 0 && fall.unexplained >= least;
    const bool rises = rise.rise > 0 && rise.unexplained >= least;
    if (both ? !falls || !rises : !falls && !rises) continue;
    const Us start = window.low + part_width * static_cast<double>(part);
    // It may take a part more for the second direction to show it.
    const Span when{start - (both ? part_width : 0), start + (both ? 2 : 1) * part_width};
    if (when.high >= used.low) slew.from = std::min(slew.from, when.low);
    if (when.low <= used.high) slew.until = when.high;
    if (!both) continue;
    shown.include(when.low);
    shown.include(when.high);
  }
  if (shown.empty()) return slew;
  // A step shows in one place. The start and end of a slew pass for drift, or lie where one direction has no packets.
  const bool is_step = shown.width() <= longest_overlap + 6 * part_width;
  if (is_step && (shown.low > used.high || shown.high < used.low)) return slew;
  // Thin traffic misses the ends, so the variation allows for as much again.
  all.size = std::max(all.size, is_step ? moved : 2 * moved);
  if (!is_step) all.blur = std::max(all.blur, 1.25 * moved);
  return {std::min(slew.from, used.low), std::max(slew.until, used.high)};
}

}  // namespace

std::optional<Step> find_step(LimitLists outward, LimitLists inward, double drift) {
  Span window;
  const size_t fewest =
      std::min(include_all<&Limit::sent>(outward, window), include_all<&Limit::received>(inward, window));
  if (fewest < 2 || window.width() <= 0) return std::nullopt;
  const auto overlap_parts = static_cast<size_t>(std::min(longest_overlap / window.width(), 1.0) * parts) + 1;
  Floors out;
  out.fill<&Limit::sent>(outward, window);
  if (!out.may_show_step(0, drift) && !out.may_show_step(overlap_parts, drift)) return std::nullopt;
  Floors in;
  in.fill<&Limit::received>(inward, window);
  const Step sharp = likeliest_step(out, in, 0, window, drift);
  const Step overlapping = likeliest_step(out, in, overlap_parts, window, drift);
  const Step& step = overlapping.evidence > 2 * sharp.evidence ? overlapping : sharp;
  return step.evidence >= least_step ? std::optional(step) : std::nullopt;
}

void keep_clear_of(const Step& step, Span used, Us Limit::*clock, std::vector<Limit>& limits) {
  // For a step within, each direction keeps the side on which it looks slower: those limits hold on both sides.
  const bool keep_earlier = step.within(used) ? step.forward == (clock == &Limit::sent) : used.high < step.when.low;
  std::erase_if(limits, [&](const Limit& limit) {
    return keep_earlier ? limit.*clock >= step.when.low : limit.*clock <= step.when.high;
  });
}

Slews find_slews(LimitLists outward, LimitLists inward, double drift, Span used) {
  Span window;
  include_all<&Limit::sent>(outward, window);
  include_all<&Limit::received>(inward, window);
  if (window.width() <= 0) return {};
  Floors out;
  Floors in;
  out.fill<&Limit::sent>(outward, window);
  in.fill<&Limit::received>(inward, window);
  Slews slews;
  slews.fast = find_slew(out, in, window, drift, used, slews);
  slews.slow = find_slew(in, out, window, drift, used, slews);
  return slews;
}

void keep_clear_of(const Slews& slews, Us Limit::*clock, std::vector<Limit>& limits) {
  const Span kept =
      clock == &Limit::sent ? Span{slews.slow.until, slews.fast.from} : Span{slews.fast.until, slews.slow.from};
  std::erase_if(limits, [&](const Limit& limit) { return limit.*clock < kept.low || limit.*clock > kept.high; });
}

void trim_ends(Span used, Us Limit::*clock, std::vector<Limit>& limits) {
  if (limits.size() < plenty_of_limits) return;
  Span window;
  for (const Limit& limit : limits) window.include(limit.*clock);
  const Span kept{std::min(window.low + blind_end, used.low), std::max(window.high - blind_end, used.high)};
  std::erase_if(limits, [&](const Limit& limit) { return limit.*clock < kept.low || limit.*clock > kept.high; });
}

}  // namespace sojourn::clock
