#include "clock/excursions.h"

#include <algorithm>

namespace sojourn::clock {
namespace {

constexpr Us least_depth = 3 * least_step;
/// Chance does not keep packets in a row from the floor by so many usual waits in all.
constexpr double least_area = 20;
/// Fewer slow packets in a row met a queue, and fewer fast ones were wrongly paired.
constexpr size_t least_plateau = 3;
constexpr size_t least_dip = 2;
constexpr ptrdiff_t most_neighbours = 16;

using Limits = std::span<const Limit>;

/// How far the faster half of them reach above the fastest.
Us waits_of(Limits limits) {
  std::vector<Us> leads(limits.size());
  std::ranges::transform(limits, leads.begin(), &Limit::lead);
  std::ranges::nth_element(leads, leads.begin() + std::ssize(leads) / 2);
  return leads[leads.size() / 2] - least_lead(limits);
}

/// The run of at least `fewest` whose leads, times `sign`, stand over both its neighbours' by the largest area.
Limits clearest_run(Limits limits, double sign, size_t fewest) {
  struct Rung {
    Us height;
    size_t index;
  };
  thread_local std::vector<Rung> scratch;
  if (scratch.size() < limits.size()) scratch.resize(limits.size());
  Rung* const rising = scratch.data();
  size_t count = 0;
  Limits clearest;
  Us largest = 0;
  for (size_t end = 0; end < limits.size(); ++end) {
    const Us height = sign * limits[end].lead();
    while (count > 0 && rising[count - 1].height >= height) {
      const Us level = rising[--count].height;
      if (count == 0) break;
      const Limits run = limits.first(end).subspan(rising[count - 1].index + 1);
      // Any two stragglers have a long run between them.
      const auto length = static_cast<double>(std::min(std::ssize(run), most_neighbours / 2));
      const Us area = (level - std::max(rising[count - 1].height, height)) * length;
      if (run.size() >= fewest && area > largest) std::tie(clearest, largest) = std::pair(run, area);
    }
    rising[count++] = {height, end};
  }
  return clearest;
}

std::optional<Excursion> excursion_of(Limits run, Limits all, const Leg& leg, double drift) {
  if (run.empty()) return std::nullopt;
  const Limits before = all.first(run.data() - all.data()).last(std::min(run.data() - all.data(), most_neighbours));
  const Limits rest = all.subspan(run.data() + run.size() - all.data());
  const Limits after = rest.first(std::min(std::ssize(rest), most_neighbours));
  const Us rise = least_lead(run) - least_lead(before);
  const Us fall = least_lead(run) - least_lead(after);
  const Us depth = std::min(std::abs(rise), std::abs(fall));
  const Us larger = std::max(std::abs(rise), std::abs(fall));
  // Beside a single step, some packet's wait always makes a second edge.
  if (rise * fall <= 0 || depth < std::max(least_depth, larger / standing_clear)) return std::nullopt;
  const Us waits = waits_of(before.size() > after.size() ? before : after);
  const size_t slower = rise > 0 ? run.size() : std::min(before.size(), after.size());
  if (depth * static_cast<double>(slower) < least_area * waits) return std::nullopt;

  const Us Limit::*own = leg.own_clock();
  const Us drifted = drift * (after.back().*leg.other_clock() - before.front().*leg.other_clock());
  const Us size = larger + 2 * waits + drifted;
  return Excursion{.when = {before.back().*own - size, after.front().*own + size},
                   .surely = {run.front().*own, run.back().*own},
                   .depth = depth,
                   .size = size,
                   .forward = (rise > 0) != leg.outward,
                   .is_plain = run.size() >= least_dip &&
                               depth >= std::max(least_jump, standing_clear * std::max(waits, waits_of(run)))};
}

}  // namespace

std::vector<Excursion> find_excursions(const Leg& leg, double drift) {
  Span leads;
  for (const Limit& limit : leg.limits) leads.include(limit.lead());
  if (leads.width() < least_depth) return {};
  const std::vector<Limit> limits = leg.in_order();
  std::vector<Excursion> found;
  for (const Limits run : {clearest_run(limits, 1, least_plateau), clearest_run(limits, -1, 1)}) {
    if (const auto excursion = excursion_of(run, limits, leg, drift)) found.push_back(*excursion);
  }
  return found;
}

Testimony testimony_on(const Excursion& excursion, const Leg& leg) {
  const Us Limit::*own = leg.own_clock();
  std::vector<Limit> outside;
  std::vector<Limit> within;
  // A run of one packet has no length, and those that come closest speak for it.
  const Span asked = excursion.surely.width() > 0 ? excursion.surely : excursion.when;
  for (const Limit& limit : leg.limits) {
    if (limit.*own < excursion.when.low || limit.*own > excursion.when.high) outside.push_back(limit);
    if (limit.*own >= asked.low && limit.*own <= asked.high) within.push_back(limit);
  }
  if (outside.empty() || within.empty()) return Testimony::none;
  const auto nearest = outside.begin() + std::min(std::ssize(outside), most_neighbours);
  std::ranges::partial_sort(outside, nearest, {},
                            [&](const Limit& limit) { return std::abs(limit.*own - excursion.surely.middle()); });
  const Us usual = least_lead({outside.begin(), nearest});
  const double sign = excursion.forward != leg.outward ? 1 : -1;
  const auto shows_it = [&](const Limit& limit) { return sign * (limit.lead() - usual) > excursion.depth / 2; };
  if (3 * std::ranges::count_if(within, shows_it) >= std::ssize(within)) return Testimony::confirms;
  // Beside its step back the clock reads the same twice, so a packet or two from there may have passed outside it.
  const auto is_inside = [&](const Limit& limit) {
    return excursion.forward ? limit.*own < asked.high - excursion.size : limit.*own > asked.low + excursion.size;
  };
  return within.size() >= least_plateau || std::ranges::any_of(within, is_inside) ? Testimony::refutes
                                                                                  : Testimony::none;
}

}  // namespace sojourn::clock
