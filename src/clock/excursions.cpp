#include "clock/excursions.h"

#include <algorithm>
#include <utility>

namespace sojourn::clock {
namespace {

constexpr Us least_depth = 3 * least_step;
/// Chance does not keep packets in a row from the floor by so many usual waits in all.
constexpr double least_area = 20;
/// Fewer slow packets in a row met a queue, and fewer fast ones were wrongly paired.
constexpr size_t least_plateau = 3;
constexpr size_t least_dip = 2;
constexpr ptrdiff_t most_neighbours = 16;
/// A hop has no other route, and its queues move its floor by less.
constexpr Us least_dip_of_a_hop = 200;
/// Packets that all keep from a lower floor by so many usual waits in all show that there was none.
constexpr double refuting_area = 8;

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

/// The limits just before a run, and those just after it.
std::pair<Limits, Limits> neighbours_of(Limits run, Limits all) {
  const Limits earlier = all.first(run.data() - all.data());
  const Limits later = all.subspan(earlier.size() + run.size());
  return {earlier.last(std::min(std::ssize(earlier), most_neighbours)),
          later.first(std::min(std::ssize(later), most_neighbours))};
}

/// From the first limit that is nearer the fastest than the mean, to the last. A packet that met a queue cuts a dip in
/// two, and clearest_run() then finds only a part, which does not stand out from the other.
Limits deepest_dip(Limits all, Us fastest) {
  Us excess = 0;
  for (const Limit& limit : all) excess += limit.lead() - fastest;
  const Us halfway = fastest + excess / static_cast<double>(all.size()) / 2;
  Limits dip = all;
  while (dip.front().lead() > halfway) dip = dip.subspan(1);
  while (dip.back().lead() > halfway) dip = dip.first(dip.size() - 1);
  // A few neighbours may all have met a queue.
  const auto [before, after] = neighbours_of(dip, all);
  const auto [fewer, more] = std::minmax({before.size(), after.size()});
  return fewer >= least_plateau && more == most_neighbours ? dip : Limits();
}

/// Whether some of the run's packets are far faster than `floor`. The others' waits then do not matter.
bool dips_plainly(Limits run, Us floor, Us waits, bool is_hop) {
  const auto faster_by = [&](double usual_waits) -> size_t {
    const Us clear = std::max(is_hop ? least_dip_of_a_hop : least_jump, usual_waits * waits);
    return std::ranges::count_if(run, [&](const Limit& one) { return one.lead() <= floor - clear; });
  };
  return faster_by(standing_clear) >= least_dip || faster_by(standing_clear / 2) >= most_neighbours / 2;
}

std::optional<Excursion> excursion_of(Limits run, Limits all, const Leg& leg, double drift, bool is_rough) {
  if (run.empty()) return std::nullopt;
  const auto [before, after] = neighbours_of(run, all);
  const Us rise = least_lead(run) - least_lead(before);
  const Us fall = least_lead(run) - least_lead(after);
  const Us depth = std::min(std::abs(rise), std::abs(fall));
  const Us larger = std::max(std::abs(rise), std::abs(fall));
  // Beside a single step, some packet's wait always makes a second edge.
  if (rise * fall <= 0 || depth < std::max(least_depth, larger / standing_clear)) return std::nullopt;
  Us waits = waits_of(before.size() > after.size() ? before : after);
  // A rough dip's outermost packet may have waited so long that it lies among the neighbours, far under their floor.
  if (is_rough && before.size() == after.size()) waits = std::min(waits, waits_of(before));
  const size_t slower = rise > 0 ? run.size() : std::min(before.size(), after.size());
  if (depth * static_cast<double>(slower) < least_area * waits) return std::nullopt;

  const Us Limit::*own = leg.own_clock();
  const Us drifted = drift * (after.back().*leg.other_clock() - before.front().*leg.other_clock());
  const Us size = larger + 2 * waits + drifted;
  const bool is_level =
      run.size() >= least_dip && depth >= std::max(least_jump, standing_clear * std::max(waits, waits_of(run)));
  return Excursion{.when = {before.back().*own - size, after.front().*own + size},
                   .surely = {run.front().*own, run.back().*own},
                   .depth = depth,
                   .size = size,
                   .forward = (rise > 0) != leg.outward,
                   .is_plain = is_level || (is_rough && dips_plainly(run, least_lead(run) + depth, waits, leg.is_hop)),
                   .is_rough = is_rough};
}

/// The leg's nearest limits that the excursion cannot have moved.
std::vector<Limit> limits_beside(const Excursion& excursion, const Leg& leg) {
  const Us Limit::*own = leg.own_clock();
  std::vector<Limit> outside;
  std::ranges::copy_if(leg.limits, std::back_inserter(outside), [&](const Limit& limit) {
    return limit.*own < excursion.when.low || limit.*own > excursion.when.high;
  });
  const auto nearest = outside.begin() + std::min(std::ssize(outside), most_neighbours);
  const auto distance = [&](const Limit& limit) { return std::abs(limit.*own - excursion.surely.middle()); };
  std::ranges::partial_sort(outside, nearest, {}, distance);
  outside.erase(nearest, outside.end());
  return outside;
}

}  // namespace

std::vector<Excursion> find_excursions(const Leg& leg, double drift) {
  Span leads;
  for (const Limit& limit : leg.limits) leads.include(limit.lead());
  if (leads.width() < least_depth) return {};
  const std::vector<Limit> limits = leg.in_order();
  std::vector<Excursion> found;
  for (const auto& [run, is_rough] :
       {std::pair(clearest_run(limits, 1, least_plateau), false), std::pair(clearest_run(limits, -1, 1), false),
        std::pair(deepest_dip(limits, leads.low), true)}) {
    if (const auto excursion = excursion_of(run, limits, leg, drift, is_rough)) found.push_back(*excursion);
  }
  return found;
}

Testimony testimony_on(const Excursion& excursion, const Leg& leg) {
  const Us Limit::*own = leg.own_clock();
  std::vector<Limit> within;
  // A run of one packet has no length, and those that come closest speak for it.
  const Span asked = excursion.surely.width() > 0 ? excursion.surely : excursion.when;
  for (const Limit& limit : leg.limits) {
    if (limit.*own >= asked.low && limit.*own <= asked.high) within.push_back(limit);
  }
  if (within.empty()) return Testimony::none;
  const std::vector<Limit> beside = limits_beside(excursion, leg);
  if (beside.empty()) return Testimony::none;
  const auto distance = [&](const Limit& limit) { return std::abs(limit.*own - excursion.surely.middle()); };
  const Us usual = least_lead(beside);
  const double sign = excursion.forward != leg.outward ? 1 : -1;
  const auto shows_it = [&](const Limit& limit) { return sign * (limit.lead() - usual) > excursion.depth / 2; };
  if (3 * std::ranges::count_if(within, shows_it) >= std::ssize(within)) return Testimony::confirms;
  if (excursion.depth >= least_jump) {
    const Us waits = waits_of(beside);
    // A lone packet's excursion may fill little of the time between its neighbours.
    if (excursion.surely.width() <= 0 && excursion.depth / 2 > standing_clear * waits &&
        shows_it(std::ranges::min(within, {}, distance)))
      return Testimony::confirms;
    // Queues can hide that packets seem faster, though not that they seem slower.
    const Us above = least_lead(within) - (usual - excursion.depth);
    if (sign < 0 && above * static_cast<double>(within.size()) < refuting_area * waits) return Testimony::none;
  }
  // Beside its step back the clock reads the same twice, so a packet or two from there may have passed outside it.
  const auto is_inside = [&](const Limit& limit) {
    return excursion.forward ? limit.*own < asked.high - excursion.size : limit.*own > asked.low + excursion.size;
  };
  return within.size() >= least_plateau || std::ranges::any_of(within, is_inside) ? Testimony::refutes
                                                                                  : Testimony::none;
}

bool is_echoed(const Excursion& excursion, const Leg& leg) {
  if (excursion.depth < (leg.is_hop ? least_dip_of_a_hop : least_jump)) return false;
  const std::vector<Limit> beside = limits_beside(excursion, leg);
  if (beside.size() < least_plateau) return false;
  const Us Limit::*own = leg.own_clock();
  Span reach = excursion.when;
  for (const Limit& limit : leg.limits) {
    if (limit.*own < excursion.surely.low - excursion.size) reach.low = std::max(reach.low, limit.*own);
    if (limit.*own > excursion.surely.high + excursion.size) reach.high = std::min(reach.high, limit.*own);
  }
  const Us usual = least_lead(beside);
  const Us by_chance = least_area * waits_of(beside);
  return std::ranges::any_of(leg.limits, [&](const Limit& limit) {
    const Us shift = (limit.lead() - usual) * (excursion.forward != leg.outward ? 1 : -1);
    return limit.*own >= reach.low && limit.*own <= reach.high && shift > by_chance &&
           std::abs(shift - excursion.depth) < excursion.depth / standing_clear;
  });
}

}  // namespace sojourn::clock
