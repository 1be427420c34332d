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
constexpr size_t plenty_of_limits = 64;

struct Lowest {
  Us lead = unbounded;
  Us time = 0;
};

/// For each part, one direction's lowest lead in all the parts before it, and in all those after it.
struct Floors {
  std::array<Lowest, parts> before;
  std::array<Lowest, parts> after;
};

Lowest lower(Lowest a, Lowest b) { return b.lead < a.lead ? b : a; }

Floors floors_of(const std::vector<Limit>& limits, Us Limit::*clock, Span window) {
  std::array<Lowest, parts> within;
  const double parts_per_us = parts / window.width();
  for (const Limit& limit : limits) {
    Lowest& part = within[std::min(parts - 1, static_cast<size_t>((limit.*clock - window.low) * parts_per_us))];
    part = lower(part, {limit.lead(), limit.*clock});
  }
  Floors floors;
  for (size_t i = 1; i < parts; ++i) {
    floors.before[i] = lower(floors.before[i - 1], within[i - 1]);
    floors.after[parts - 1 - i] = lower(floors.after[parts - i], within[parts - i]);
  }
  return floors;
}

struct Shift {
  Us rise = 0;         ///< Negative for a fall.
  Us unexplained = 0;  ///< How much of its size drift cannot account for.
};

/// Across the parts from `first` to `last`, which are left out.
Shift shift_across(const Floors& floors, size_t first, size_t last, double drift) {
  const Lowest before = floors.before[first];
  const Lowest after = floors.after[last];
  if (before.lead == unbounded || after.lead == unbounded) return {};
  return {after.lead - before.lead, std::abs(after.lead - before.lead) - drift * (after.time - before.time)};
}

/// Looks for a step that is over within `extra` + 1 parts.
Step likeliest_step(const Floors& out, const Floors& in, size_t extra, Span window, double drift) {
  std::array<Us, parts> evidence{};
  Step step;
  Us round_trip = 0;
  for (size_t part = 0; part + extra < parts; ++part) {
    const Shift leaving = shift_across(out, part, part + extra, drift);
    const Shift arriving = shift_across(in, part, part + extra, drift);
    if (leaving.rise * arriving.rise < 0) evidence[part] = std::min(leaving.unexplained, arriving.unexplained);
    if (evidence[part] <= step.evidence) continue;
    step.evidence = evidence[part];
    step.size = std::max(std::abs(leaving.rise), std::abs(arriving.rise)) + drift * window.width();
    step.forward = arriving.rise > 0;
    round_trip = std::abs(out.before[part].lead + in.before[part].lead);
  }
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

std::optional<Step> find_step(const std::vector<Limit>& outward, const std::vector<Limit>& inward, double drift) {
  Span window;
  for (const Limit& limit : outward) window.include(limit.sent);
  for (const Limit& limit : inward) window.include(limit.received);
  if (outward.size() < 2 || inward.size() < 2 || window.width() <= 0) return std::nullopt;
  const Floors out = floors_of(outward, &Limit::sent, window);
  const Floors in = floors_of(inward, &Limit::received, window);
  const auto overlap_parts = static_cast<size_t>(std::min(longest_overlap / window.width(), 1.0) * parts) + 1;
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
