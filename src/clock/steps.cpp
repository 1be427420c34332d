#include "clock/steps.h"

#include <algorithm>
#include <array>

namespace sojourn::clock {
namespace {

constexpr Us blind_end = 150'000;
constexpr size_t plenty_of_limits = 64;

/// Looks for a step that is over within `extra` + 1 parts.
Step likeliest_step(const Floors& out, const Floors& in, size_t extra, Span window, double drift) {
  std::array<Us, parts> evidence{};
  Step step;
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
    step.shown_both_ways = (step.forward ? in : out).is_level_before(part, step.size / 4);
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

}  // namespace

std::optional<Step> find_step(LimitLists outward, LimitLists inward, double drift) {
  Span window;
  const size_t fewest =
      std::min(include_all<&Limit::sent>(outward, window), include_all<&Limit::received>(inward, window));
  if (fewest < 2 || window.width() <= 0) return std::nullopt;
  const auto overlap_parts = static_cast<size_t>(std::min(longest_overlap / window.width(), 1.0) * parts) + 1;
  Floors out;
  out.fill<&Limit::sent>(outward, window);
  if (out.most_unexplained(0, drift) < least_step && out.most_unexplained(overlap_parts, drift) < least_step)
    return std::nullopt;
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

void trim_ends(Span used, Us Limit::*clock, std::vector<Limit>& limits) {
  if (limits.size() < plenty_of_limits) return;
  Span window;
  for (const Limit& limit : limits) window.include(limit.*clock);
  const Span kept{std::min(window.low + blind_end, used.low), std::max(window.high - blind_end, used.high)};
  std::erase_if(limits, [&](const Limit& limit) { return limit.*clock < kept.low || limit.*clock > kept.high; });
}

}  // namespace sojourn::clock
