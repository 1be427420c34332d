#include "clock/steadiness.h"

#include <algorithm>

namespace sojourn::clock {
namespace {

/// The floor at an instant is judged by this many packets beside it. Fewer than the least say nothing of it.
constexpr ptrdiff_t most_judges = 32;
constexpr ptrdiff_t enough_judges = 8;
constexpr ptrdiff_t least_judges = 4;
/// The fastest packet waited less than the gap from it to this one, or to the end of the fastest quarter.
constexpr ptrdiff_t telling_rank = 6;
/// A floor that has plainly moved may be the sum of a slew and a change of route that cancels most of it.
constexpr double distrust_of_a_shift = 4;

using Leads = std::span<const Lowest>;

/// How far the floor under `leads`, which are in order of time, can have risen within `span`. Any one packet after the
/// span shows that the floor was no higher there. That it was no lower before takes several, which lie close above it.
Us most_rise(Leads leads, Span span, double drift) {
  if (std::ssize(leads) < least_judges) return unbounded;
  const auto start = std::ranges::upper_bound(leads, span.low, {}, &Lowest::time);
  const auto first = start - std::min(start - leads.begin(), most_judges);
  std::vector<Lowest> judges(first, std::max(start, first + std::min(leads.end() - first, enough_judges)));
  std::ranges::sort(judges, {}, &Lowest::lead);
  const Lowest before = judges.front();
  const auto rank = std::max(std::ssize(judges) / 4, std::min(std::ssize(judges), telling_rank) - 1);
  const Us queue = judges[rank].lead - before.lead;

  const auto end = std::ranges::lower_bound(leads, span.high, {}, &Lowest::time);
  const Leads since(first, end + std::min(leads.end() - end, most_judges));
  Us rise = unbounded;
  Us fall = 0;
  for (const Lowest& one : since) {
    rise = std::min(rise, one.lead + fastest_slew * std::max(0.0, span.high - one.time) - before.lead);
    fall = std::max(fall, before.lead - one.lead);
  }
  const Us moved = std::max(rise, fall);
  const Us unexplained = std::max(0.0, moved - queue - drift * (since.back().time - since.front().time));
  return queue + moved + (distrust_of_a_shift - 1) * unexplained + fastest_slew * std::max(0.0, first->time - span.low);
}

}  // namespace

Us most_movement(std::span<const Leg> legs, Span span, double drift) {
  Us gained = (fastest_slew + drift) * span.width();
  Us lost = gained;
  std::vector<Lowest> leads;
  for (const Leg& leg : legs) {
    leads.clear();
    for (const Limit& limit : leg.limits) leads.push_back({limit.lead(), limit.*leg.own_clock()});
    std::ranges::sort(leads, {}, [](const Lowest& one) { return std::pair(one.time, one.lead); });
    // A clock that gains raises the leads of the packets that come to it.
    Us& if_rising = leg.outward ? lost : gained;
    Us& if_falling = leg.outward ? gained : lost;
    if_rising = std::min(if_rising, most_rise(leads, span, drift));
    // A fall is a rise, with time running backwards.
    std::ranges::reverse(leads);
    for (Lowest& one : leads) one.time = -one.time;
    if_falling = std::min(if_falling, most_rise(leads, {-span.high, -span.low}, drift));
  }
  return std::max(gained, lost);
}

}  // namespace sojourn::clock
