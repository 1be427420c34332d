#include "clock/steadiness.h"

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <ranges>
#include <tuple>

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

std::vector<Lowest> mirror(Leads leads) {
  std::vector<Lowest> mirrored(leads.rbegin(), leads.rend());
  for (Lowest& one : mirrored) one.time = -one.time;
  return mirrored;
}

[[gnu::always_inline]] inline Us lowest_of(Leads leads) {
  // Four at a time, so that no comparison waits for the last.
  Us lowest = unbounded;
  for (; leads.size() >= 4; leads = leads.subspan(4))
    lowest = std::min(lowest, std::min(std::min(leads[0].lead, leads[1].lead), std::min(leads[2].lead, leads[3].lead)));
  for (const Lowest& one : leads) lowest = std::min(lowest, one.lead);
  return lowest;
}

/// The lowest leads in order, as far as any rank that is asked for.
std::array<Us, most_judges / 4 + 1> fastest_of(Leads judges) {
  std::array<Us, most_judges / 4 + 1> fastest{};
  fastest.fill(unbounded);
  // Without branches, which would be a coin's toss.
  for (const Lowest& judge : judges) {
#pragma GCC unroll 8
    for (size_t i = fastest.size() - 1; i > 0; --i)
      fastest[i] = std::min(fastest[i], std::max(fastest[i - 1], judge.lead));
    fastest[0] = std::min(fastest[0], judge.lead);
  }
  return fastest;
}

/// How far a standing queue lifted the floor. It may have hidden a slew, and come back level by chance.
Us bump_of(Leads leads, Us floor) {
  Us bump = 0;
  for (; std::ssize(leads) >= enough_judges; leads = leads.subspan(enough_judges))
    bump = std::max(bump, lowest_of(leads.first(enough_judges)) - floor);
  return bump;
}

/// How far the floor under `leads`, which are in order of time, can have risen within `span`. Any one packet after the
/// span shows that the floor was no higher there. That it was no lower before takes several, which lie close above it.
Us most_rise(Leads leads, Span span, double drift) {
  if (std::ssize(leads) < least_judges) return unbounded;
  const auto start = std::ranges::upper_bound(leads, span.low, {}, &Lowest::time);
  const auto first = start - std::min(start - leads.begin(), most_judges);
  const Leads judges(first, std::max(start, first + std::min(leads.end() - first, enough_judges)));
  const auto fastest = fastest_of(judges);
  const Us floor = fastest.front();
  const auto rank = std::max(std::ssize(judges) / 4, std::min(std::ssize(judges), telling_rank) - 1);
  const Us queue = fastest[rank] - floor;

  const auto end = std::ranges::lower_bound(leads, span.high, {}, &Lowest::time);
  const Leads since(first, end + std::min(leads.end() - end, most_judges));
  const Us lowest = lowest_of(since);
  Us at_end = unbounded;
  for (const Lowest& one : std::views::reverse(since)) {
    const Us to_go = span.high - one.time;
    if (to_go > 0 && lowest + fastest_slew * to_go >= at_end) break;  // Earlier packets say less still.
    at_end = std::min(at_end, one.lead + std::max(fastest_slew * to_go, -drift * to_go));
  }
  const Us rise = at_end - floor;
  const Us fall = std::max(0.0, floor - lowest);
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

/// How far the clock can have gained, or else lost. It stops at the first leg that shows no more than `enough`.
Us most_change(std::span<const Course> legs, bool gained, Span span, double drift, Us enough) {
  Us change = (fastest_slew + drift) * span.width();
  for (const Course& leg : legs) {
    if (change <= enough) break;
    // A clock that gains raises the leads of the packets that come to it.
    change = std::min(change, leg.outward == gained ? most_rise(leg.mirrored, {-span.high, -span.low}, drift)
                                                    : most_rise(leg.leads, span, drift));
  }
  return change;
}

/// A hop's queues are short, so a packet that lies further under its neighbours than drift can put it shows a slew that
/// is too slow, or too near the end of the evidence, to have moved the floor far.
bool outruns_drift(Leads leads, double drift) {
  constexpr size_t beside = 5;
  const auto is_under = [&](const Lowest& one, Leads others) {
    return std::ranges::all_of(others, [&](const Lowest& other) {
      return one.lead + least_step + drift * std::abs(one.time - other.time) < other.lead;
    });
  };
  for (size_t first = 0; first + beside < leads.size(); ++first) {
    const Leads run = leads.subspan(first, beside + 1);
    if (is_under(run.front(), run.last(beside)) || is_under(run.back(), run.first(beside))) return true;
  }
  return false;
}

bool only_drifted(std::span<const Course> legs, Span span, double drift) {
  if (span.empty()) return true;
  if (std::ranges::any_of(legs, [&](const Course& leg) { return leg.is_hop && outruns_drift(leg.leads, drift); }))
    return false;
  const auto is_level = [&](Span part) {
    const Us allowed = drift * part.width() + least_fast_slew;
    return most_change(legs, true, part, drift, allowed) <= allowed &&
           most_change(legs, false, part, drift, allowed) <= allowed;
  };
  // Where traffic begins or ends, no one leg need reach both ends.
  return is_level(span) || (is_level({span.low, span.middle()}) && is_level({span.middle(), span.high}));
}

/// By the limits within `side` alone, and as far as they reach.
bool only_drifted_on(Span side, std::span<const Course> legs, Span span, double drift) {
  std::vector<Course> parts(legs.begin(), legs.end());
  for (Course& part : parts) {
    std::erase_if(part.leads, [&](const Lowest& one) { return one.time <= side.low || one.time >= side.high; });
    part.mirrored = mirror(part.leads);
  }
  return only_drifted(
      parts, {std::max(span.low, side.low + sampling_gap), std::min(span.high, side.high - sampling_gap)}, drift);
}

using FewLeads = boost::container::static_vector<Lowest, enough_judges>;

/// The first leads of whichever leg of a hop begins first. With `backwards`, time runs the other way.
FewLeads outermost(std::span<const Leg> legs, bool backwards) {
  FewLeads first;
  for (const Leg& leg : legs) {
    if (!leg.is_hop || leg.limits.empty()) continue;
    FewLeads leads;
    for (size_t i = 0; i < std::min(leg.limits.size(), FewLeads::capacity()); ++i) {
      const Limit& limit = leg.limits[backwards ? leg.limits.size() - 1 - i : i];
      leads.push_back({limit.lead(), limit.*leg.own_clock() * (backwards ? -1 : 1)});
    }
    if (first.empty() || leads.front().time < first.front().time) first = leads;
  }
  return first;
}

bool begins_oddly(const FewLeads& leads, Span span, double drift) {
  if (leads.size() < 2 || leads.front().time < span.low - least_step || leads.front().time > span.high) return false;
  const auto stands_over = [&](const Lowest& one, const Lowest& other) {
    return one.lead - other.lead > least_fast_slew + drift * std::abs(one.time - other.time);
  };
  // Any one of the others may have met a queue, and the nearest may lie within the slew too.
  const Leads further = Leads(leads.data(), leads.size()).subspan(leads.size() / 2);
  return std::ranges::any_of(leads, [&](const Lowest& next) { return stands_over(leads.front(), next); }) ||
         std::ranges::all_of(further, [&](const Lowest& next) { return stands_over(next, leads.front()); });
}

}  // namespace

Course::Course(const Leg& leg) : leads(leg.limits.size()), outward(leg.outward), is_hop(leg.is_hop) {
  std::ranges::transform(leg.limits, leads.begin(), [clock = leg.own_clock()](const Limit& limit) {
    return Lowest{limit.lead(), limit.*clock};
  });
  const auto earlier = [](const Lowest& a, const Lowest& b) {
    return std::tie(a.time, a.lead) < std::tie(b.time, b.lead);
  };
  if (!std::ranges::is_sorted(leads, earlier)) std::ranges::sort(leads, earlier);
  mirrored = mirror(leads);
}

Us most_movement(std::span<const Course> legs, Span span, double drift) {
  const Us gained = most_change(legs, true, span, drift, -unbounded);
  return std::max(gained, most_change(legs, false, span, drift, gained));
}

bool has_an_odd_end(std::span<const Leg> legs, Span span, double drift) {
  return begins_oddly(outermost(legs, false), span, drift) ||
         begins_oddly(outermost(legs, true), {-span.high, -span.low}, drift);
}

bool is_shown_steady(std::span<const Course> legs, Span span, const std::optional<Step>& step, double drift) {
  if (std::ranges::none_of(legs, [](const Course& leg) { return std::ssize(leg.leads) >= least_judges; })) return false;
  if (!step) return only_drifted(legs, span, drift);
  return only_drifted_on({-unbounded, step->when.low}, legs, span, drift) &&
         only_drifted_on({step->when.high, unbounded}, legs, span, drift);
}

}  // namespace sojourn::clock
