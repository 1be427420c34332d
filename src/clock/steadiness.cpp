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
/// A LAN's queues move its floor by less.
constexpr Us least_fast_slew = 200;

using Leads = std::span<const Lowest>;

/// How far a standing queue lifted the floor. It may have hidden a slew, and come back level by chance.
Us bump_of(Leads leads, Us floor) {
  Us bump = 0;
  for (; std::ssize(leads) >= enough_judges; leads = leads.subspan(enough_judges))
    bump = std::max(bump, std::ranges::min(leads.first(enough_judges), {}, &Lowest::lead).lead - floor);
  return bump;
}

/// How far the floor under `leads`, which are in order of time, can have risen within `span`. Any one packet after the
/// span shows that the floor was no higher there. That it was no lower before takes several, which lie close above it.
Us most_rise(Leads leads, Span span, double drift) {
  if (std::ssize(leads) < least_judges) return unbounded;
  const auto start = std::ranges::upper_bound(leads, span.low, {}, &Lowest::time);
  const auto first = start - std::min(start - leads.begin(), most_judges);
  std::vector<Lowest> judges(first, std::max(start, first + std::min(leads.end() - first, enough_judges)));
  std::ranges::sort(judges, {}, &Lowest::lead);
  const Us floor = judges.front().lead;
  const auto rank = std::max(std::ssize(judges) / 4, std::min(std::ssize(judges), telling_rank) - 1);
  const Us queue = judges[rank].lead - floor;

  const auto end = std::ranges::lower_bound(leads, span.high, {}, &Lowest::time);
  const Leads since(first, end + std::min(leads.end() - end, most_judges));
  Us rise = unbounded;
  Us fall = 0;
  for (const Lowest& one : since) {
    const Us to_go = span.high - one.time;
    rise = std::min(rise, one.lead + std::max(fastest_slew * to_go, -drift * to_go) - floor);
    fall = std::max(fall, floor - one.lead);
  }
  const Us explained = queue + drift * (since.back().time - since.front().time);
  const Us moved = std::max({rise, fall, start < end ? bump_of(Leads(start, end), floor) : 0});
  const Us unjudged = start == first ? fastest_slew * (first->time - span.low) : drift * (span.low - (start - 1)->time);
  // With too few packets before the span, a slew may have ended just inside it, and their own waits hide that.
  Us hidden = 0;
  if (start - first < least_judges) {
    const Leads near(first, first + std::min(leads.end() - first, most_judges));
    hidden = std::min(std::ranges::max(near, {}, &Lowest::lead).lead - floor,
                      fastest_slew * (near[least_judges - 1].time - span.low));
  }
  return std::max(queue, hidden) + moved + (distrust_of_a_shift - 1) * std::max(0.0, moved - explained) + unjudged;
}

std::vector<Lowest> leads_of(const Leg& leg) {
  std::vector<Lowest> leads;
  leads.reserve(leg.limits.size());
  for (const Limit& limit : leg.limits) leads.push_back({limit.lead(), limit.*leg.own_clock()});
  std::ranges::sort(leads, {}, [](const Lowest& one) { return std::pair(one.time, one.lead); });
  return leads;
}

/// A hop's queues are short, so a packet that lies further under its neighbours than drift can put it shows a slew that
/// is too slow, or too near the end of the evidence, to have moved the floor far.
bool outruns_drift(const Leg& hop, double drift) {
  constexpr size_t beside = 5;
  const std::vector<Lowest> leads = leads_of(hop);
  const auto is_under = [&](const Lowest& one, Leads others) {
    return std::ranges::all_of(others, [&](const Lowest& other) {
      return one.lead + least_step + drift * std::abs(one.time - other.time) < other.lead;
    });
  };
  for (size_t first = 0; first + beside < leads.size(); ++first) {
    const Leads run = Leads(leads).subspan(first, beside + 1);
    if (is_under(run.front(), run.last(beside)) || is_under(run.back(), run.first(beside))) return true;
  }
  return false;
}

bool only_drifted(std::span<const Leg> legs, Span span, double drift) {
  if (span.empty()) return true;
  if (std::ranges::any_of(legs, [&](const Leg& leg) { return leg.is_hop && outruns_drift(leg, drift); })) return false;
  const auto is_level = [&](Span part) {
    return most_movement(legs, part, drift) <= drift * part.width() + least_fast_slew;
  };
  // Where traffic begins or ends, no one leg need reach both ends.
  return is_level(span) || (is_level({span.low, span.middle()}) && is_level({span.middle(), span.high}));
}

/// By the limits within `side` alone, and as far as they reach.
bool only_drifted_on(Span side, std::span<const Leg> legs, Span span, double drift) {
  std::vector<std::vector<Limit>> limits(legs.size());
  std::vector<Leg> parts(legs.begin(), legs.end());
  for (size_t i = 0; i < legs.size(); ++i) {
    std::ranges::copy_if(legs[i].limits, std::back_inserter(limits[i]), [&](const Limit& limit) {
      return side.low < limit.*legs[i].own_clock() && limit.*legs[i].own_clock() < side.high;
    });
    parts[i].limits = limits[i];
  }
  return only_drifted(
      parts, {std::max(span.low, side.low + sampling_gap), std::min(span.high, side.high - sampling_gap)}, drift);
}

}  // namespace

Us most_movement(std::span<const Leg> legs, Span span, double drift) {
  Us gained = (fastest_slew + drift) * span.width();
  Us lost = gained;
  for (const Leg& leg : legs) {
    std::vector<Lowest> leads = leads_of(leg);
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

bool is_shown_steady(std::span<const Leg> legs, Span span, const std::optional<Step>& step, double drift) {
  if (std::ranges::none_of(legs, [](const Leg& leg) { return std::ssize(leg.limits) >= least_judges; })) return false;
  if (!step) return only_drifted(legs, span, drift);
  return only_drifted_on({-unbounded, step->when.low}, legs, span, drift) &&
         only_drifted_on({step->when.high, unbounded}, legs, span, drift);
}

}  // namespace sojourn::clock
