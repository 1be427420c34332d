#include "clock/steps.h"

#include <algorithm>
#include <array>

namespace sojourn::clock {
namespace {

/// The window is cut into this many parts, and each in turn is tried as the one that holds a step.
constexpr size_t parts = 96;
/// Smaller shifts are left to the wander.
constexpr Us least_step = 20;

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

Shift shift_at(const Floors& floors, size_t part, double drift) {
  const Lowest before = floors.before[part];
  const Lowest after = floors.after[part];
  if (before.lead == unbounded || after.lead == unbounded) return {};
  return {after.lead - before.lead, std::abs(after.lead - before.lead) - drift * (after.time - before.time)};
}

struct Step {
  Span when;
  Us size = 0;
  bool forward = false;
};

std::optional<Step> find_step(const std::vector<Limit>& outward, const std::vector<Limit>& inward, double drift) {
  Span window;
  for (const Limit& limit : outward) window.include(limit.sent);
  for (const Limit& limit : inward) window.include(limit.received);
  if (outward.size() < 2 || inward.size() < 2 || window.width() <= 0) return std::nullopt;
  const Floors out = floors_of(outward, &Limit::sent, window);
  const Floors in = floors_of(inward, &Limit::received, window);

  std::array<Us, parts> evidence{};
  for (size_t part = 0; part < parts; ++part) {
    const Shift leaving = shift_at(out, part, drift);
    const Shift arriving = shift_at(in, part, drift);
    if (leaving.rise * arriving.rise < 0) evidence[part] = std::min(leaving.unexplained, arriving.unexplained);
  }
  const size_t best = std::ranges::max_element(evidence) - evidence.begin();
  if (evidence[best] < least_step) return std::nullopt;

  Step step{.forward = shift_at(in, best, drift).rise > 0};
  for (size_t part = 0; part < parts; ++part) {
    if (evidence[part] < evidence[best] / 2) continue;
    step.when.include(window.low + window.width() * (static_cast<double>(part) - 1) / parts);
    step.when.include(window.low + window.width() * (static_cast<double>(part) + 2) / parts);
  }
  const Us larger = std::max(std::abs(shift_at(in, best, drift).rise), std::abs(shift_at(out, best, drift).rise));
  step.size = larger + drift * window.width();
  return step;
}

}  // namespace

Us keep_limits_clear_of_step(std::vector<Limit>& outward, std::vector<Limit>& inward, Span used, double drift) {
  const std::optional<Step> step = find_step(outward, inward, drift);
  if (!step) return 0;
  const auto keep = [&](std::vector<Limit>& limits, Us Limit::*clock, bool earlier) {
    std::erase_if(limits, [&](const Limit& limit) {
      return earlier ? limit.*clock >= step->when.low : limit.*clock <= step->when.high;
    });
  };
  const bool inside = step->when.low <= used.high && step->when.high >= used.low;
  const bool used_earlier = used.high < step->when.low;
  // For a step inside, each direction keeps the side on which it looks slower: those limits hold on both sides.
  keep(outward, &Limit::sent, inside ? step->forward : used_earlier);
  keep(inward, &Limit::received, inside ? !step->forward : used_earlier);
  return inside ? step->size : 0;
}

}  // namespace sojourn::clock
