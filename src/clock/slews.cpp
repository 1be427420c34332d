#include "clock/slews.h"

namespace sojourn::clock {
namespace {

/// A slew that only one direction can show must stand clear of a LAN's queues,
constexpr Us least_slew = 200;
/// and to count as more than a suspicion, clear of this many times its usual change from one packet to the next.
constexpr double standing_clear = 4;
/// More than rounding, and than a crystal wanders within a window.
constexpr Us least_bend = 8;
constexpr Us least_hidden = 2000;
/// Where the traffic ends, its last packet's wait passes for a shift. One this small is not worth the whole bound.
constexpr Us largest_jitter = 5000;
constexpr Us largest_bend = 1500;
constexpr size_t enough_round_trips = 16;

struct Direction {
  LimitLists lists;
  Floors floors;

  [[nodiscard]] Span leads_within(Span span, Us Limit::*clock) const {
    Span leads;
    for (const std::span<const Limit> limits : lists) {
      for (const Limit& limit : limits) {
        if (limit.*clock >= span.low && limit.*clock <= span.high) leads.include(limit.lead());
      }
    }
    return leads;
  }

  [[nodiscard]] Us usual_change() const {
    std::vector<Us> changes;
    for (const std::span<const Limit> limits : lists) {
      for (size_t i = 1; i < limits.size(); ++i) changes.push_back(std::abs(limits[i].lead() - limits[i - 1].lead()));
    }
    if (changes.empty()) return 0;
    const auto median = changes.begin() + (std::ssize(changes) - 1) / 2;
    std::ranges::nth_element(changes, median);
    return *median;
  }
};

/// What the traffic says of a slew that makes one direction's leads fall, and the other's rise.
struct Signs {
  Slew slew;
  Span shown;  ///< By both directions.
  Us moved = 0;
  Us agreed = 0;  ///< The most that both show across one instant.
  // What one direction shows within the span in use, where the other has no packets.
  Us lone_fall = 0;
  Us lone_rise = 0;
};

/// Adds what shows across one part. `both` says that each direction has packets on each side of it.
void note(Signs& signs, Shift fall, Shift rise, bool both, Span part, Span used) {
  // A direction that lacks packets on one side clears nothing.
  const Us least = both ? least_step : least_slew;
  const bool falls = fall.rise < 0 && fall.unexplained >= least;
  const bool rises = rise.rise > 0 && rise.unexplained >= least;
  if (both ? !falls || !rises : !falls && !rises) return;
  // It may take a part more for the second direction to show it.
  const Span when = both ? Span{part.low - part.width(), part.high + part.width()} : part;
  if (when.high >= used.low) signs.slew.from = std::min(signs.slew.from, when.low);
  if (when.low <= used.high) signs.slew.until = when.high;
  if (both) {
    signs.agreed = std::max(signs.agreed, std::min(fall.unexplained, rise.unexplained));
    signs.shown.include(when.low);
    signs.shown.include(when.high);
  } else if (when.high + part.width() >= used.low && when.low - part.width() <= used.high) {
    signs.lone_fall = std::max(signs.lone_fall, -fall.rise);
    signs.lone_rise = std::max(signs.lone_rise, rise.rise);
  }
}

/// Of a clock that runs fast, and of one that runs slow.
std::pair<Signs, Signs> signs_of(const Floors& out, const Floors& in, Span window, double drift, Span used) {
  const Us part_width = window.width() / parts;
  Signs fast;
  Signs slow;
  Span outward{0, 0};
  Span inward{0, 0};
  for (size_t part = 0; part < parts; ++part) {
    const Shift leaving = out.shift_across(part, part, drift);
    const Shift arriving = in.shift_across(part, part, drift);
    outward.include(leaving.rise);
    inward.include(arriving.rise);
    if (std::max(leaving.unexplained, arriving.unexplained) < least_step) continue;
    const bool both = out.surrounds(part) && in.surrounds(part);
    const Us start = window.low + part_width * static_cast<double>(part);
    note(fast, leaving, arriving, both, {start, start + part_width}, used);
    note(slow, arriving, leaving, both, {start, start + part_width}, used);
  }
  fast.moved = std::max(-outward.low, inward.high);
  slow.moved = std::max(-inward.low, outward.high);
  return {fast, slow};
}

/// Raises the sizes of `all`.
Slew judge(const Signs& signs, const Direction& falling, const Direction& rising, Span window, Span used, Slews& all) {
  const Slew throughout{std::min(signs.slew.from, used.low), std::max(signs.slew.until, used.high)};
  // A step shows in one place. The start and end of a slew pass for drift, or lie where one direction has no packets.
  const bool is_step = signs.shown.width() <= longest_overlap + 6 * window.width() / parts;
  const bool is_sure =
      !signs.shown.empty() && (!is_step || (signs.shown.low <= used.high && signs.shown.high >= used.low));
  // With no packets at all the other way, every queue would count.
  const bool is_likely = !falling.lists.empty() && !rising.lists.empty() &&
                         ((signs.lone_fall > 0 && signs.lone_fall > standing_clear * falling.usual_change()) ||
                          (signs.lone_rise > 0 && signs.lone_rise > standing_clear * rising.usual_change()));
  if (!is_sure && !is_likely) return signs.slew;
  const Us moved = is_sure ? signs.moved : std::min(signs.moved, fastest_slew * used.width());
  const bool is_sharp = is_sure && is_step && !is_likely;
  // Thin traffic misses the ends, so the variation allows for as much again.
  all.size = std::max(all.size, 2 * moved);
  if (!is_sharp) all.blur = std::max(all.blur, 1.25 * moved);
  // Queues seldom move the two directions alike. What moves faster than any slew is for find_step() to name.
  all.is_sure |= is_sure && 2 * signs.agreed >= moved && moved <= 2 * fastest_slew * signs.shown.width();
  return is_sure ? throughout : signs.slew;
}

/// A change of route elsewhere in the window can lower one direction's floor by more than a slew raised it. So the span
/// in use is also searched by itself, where fewer packets must show more.
void look_closely(const Direction& out, const Direction& in, double drift, Span used, Slews& all) {
  if (out.leads_within(used, &Limit::sent).width() < least_slew ||
      in.leads_within(used, &Limit::received).width() < least_slew)
    return;
  Floors near_out;
  near_out.fill<&Limit::sent>(out.lists, used);
  if (near_out.most_unexplained(0, drift) < least_slew) return;
  Floors near_in;
  near_in.fill<&Limit::received>(in.lists, used);
  const auto [if_fast, if_slow] = signs_of(near_out, near_in, used, drift, used);
  for (const bool fast : {true, false}) {
    const Signs& signs = fast ? if_fast : if_slow;
    if (signs.agreed < least_slew || signs.agreed < standing_clear * std::max(out.usual_change(), in.usual_change()))
      continue;
    Slew& slew = fast ? all.fast : all.slow;
    slew = {std::min(slew.from, used.low), std::max(slew.until, used.high)};
    all.size = std::max(all.size, 2 * signs.moved);
    all.blur = std::max(all.blur, 1.25 * signs.moved);
    all.is_sure |= 2 * signs.agreed >= signs.moved && signs.moved <= fastest_slew * used.width();
  }
}

/// A queue in one direction may hide that direction's part in a slew, so it clears no shift of the other. That widens
/// only the delay's bound, or every congested path would lose its variation.
void suspect_what_queues_hide(const Direction& out, const Direction& in, Span window, double drift, Span used,
                              Slews& all) {
  if (out.lists.empty() || in.lists.empty()) return;
  if (std::max(out.floors.spread(), in.floors.spread()) < least_hidden) return;
  const Us out_queue = out.floors.usual_queue();
  const Us in_queue = in.floors.usual_queue();
  const bool is_out_clearer = out_queue < in_queue;
  const Us queue = std::max(out_queue, in_queue);
  if (queue < least_hidden) return;
  const Direction& clearer = is_out_clearer ? out : in;
  const Us least = std::max(least_hidden, standing_clear * clearer.usual_change());
  const Us part_width = window.width() / parts;
  for (size_t part = 0; part < parts; ++part) {
    const Shift shift = clearer.floors.shift_across(part, part, drift);
    if (shift.unexplained < least) continue;
    Slew& slew = is_out_clearer == (shift.rise < 0) ? all.fast : all.slow;
    const Us start = window.low + part_width * static_cast<double>(part);
    if (start + part_width >= used.low) slew.from = std::min(slew.from, start);
    if (start <= used.high) slew.until = std::max(slew.until, start + part_width);
  }
}

/// With lone dips filled, since those may be records that were wrongly paired. Both ends of each are on one clock.
std::vector<Limit> outline_of(const Floors& floors) {
  std::vector<Lowest> found;
  found.reserve(parts);
  for (size_t part = 0; part < parts; ++part) {
    if (floors.within(part).lead != unbounded) found.push_back(floors.within(part));
  }
  if (found.empty()) return {};
  // Among packets that crossed the WAN, each that made only a hop would be such a dip.
  const Us highest = std::ranges::min(found, {}, &Lowest::lead).lead + 2 * largest_bend;
  std::erase_if(found, [&](const Lowest& lowest) { return lowest.lead > highest; });
  std::vector<Limit> outline;
  outline.reserve(found.size());
  for (size_t i = 1; i + 1 < found.size(); ++i)
    outline.push_back(
        {found[i].time, found[i].time + std::max(found[i].lead, std::min(found[i - 1].lead, found[i + 1].lead))});
  return outline;
}

/// A slow slew passes for drift, but bends the clock. The chords of the two directions then leave less room between
/// them than any round trip took. Gives by how much, or 0.
Us bend_of(const Floors& out, const Floors& in) {
  const std::array outlines{outline_of(out), outline_of(in)};
  if (outlines[0].empty() || outlines[1].empty()) return 0;
  const Freedom chords_only{.drift = 1};
  const Envelope there(outlines[0], chords_only);
  const Envelope back(outlines[1], chords_only);
  Span round_trips;
  for (const Envelope* hull : {&there, &back}) {
    for (const Limit& corner : hull->corners())
      round_trips.include(there.latest_received(corner.sent, Pace::steady) +
                          back.latest_received(corner.sent, Pace::steady) - 2 * corner.sent);
  }
  std::vector<Us> measured;
  measured.reserve(outlines[0].size());
  for (const Limit& limit : outlines[0]) {
    const auto near =
        std::ranges::lower_bound(outlines[1].begin(), outlines[1].end() - 1, limit.sent, {}, &Limit::sent);
    measured.push_back(std::max(limit.lead() + near->lead(), 0.0));
  }
  const Us missing = std::ranges::min(measured) - round_trips.low;
  if (missing <= least_bend) return 0;
  std::ranges::sort(measured);
  // Queues lengthen what is measured, so the shortest counts only if many others come close to it. They never make the
  // room negative.
  const bool is_measured = std::min(outlines[0].size(), outlines[1].size()) >= enough_round_trips &&
                           missing > least_bend + standing_clear * (measured[measured.size() / 4] - measured.front());
  if (round_trips.low < -least_bend) return missing + measured[measured.size() / 2];
  return is_measured ? 2 * missing : 0;
}

}  // namespace

Slews find_slews(LimitLists outward, LimitLists inward, double drift, Span used) {
  Span window;
  include_all<&Limit::sent>(outward, window);
  include_all<&Limit::received>(inward, window);
  if (window.width() <= 0) return {};
  Direction out{outward};
  Direction in{inward};
  out.floors.fill<&Limit::sent>(outward, window);
  in.floors.fill<&Limit::received>(inward, window);
  const auto [fast, slow] = signs_of(out.floors, in.floors, window, drift, used);
  Slews slews;
  slews.widest_shift = std::max(fast.moved, slow.moved);
  slews.fast = judge(fast, out, in, window, used, slews);
  slews.slow = judge(slow, in, out, window, used, slews);
  if (slews.size == 0 && used.width() > 0 && !outward.empty() && !inward.empty())
    look_closely(out, in, drift, used, slews);
  if (slews.size == 0) suspect_what_queues_hide(out, in, window, drift, used, slews);
  // A larger one outruns the drift, and the above has told a step from a slew.
  if (const Us bend = bend_of(out.floors, in.floors); bend > 0 && bend < largest_bend) {
    slews.size = std::max(slews.size, 2 * bend);
    slews.blur = std::max(slews.blur, bend);
  }
  const auto is_suspected = [](const Slew& slew) { return slew.from != unbounded || slew.until != -unbounded; };
  // Round trips are measured from the outward packets, so the other end may see a bend that this one does not.
  slews.has_signs =
      slews.size > 0 || is_suspected(slews.fast) || is_suspected(slews.slow) || bend_of(in.floors, out.floors) > 0;
  return slews;
}

void keep_clear_of(const Slews& slews, Us Limit::*clock, std::vector<Limit>& limits) {
  const Span kept =
      clock == &Limit::sent ? Span{slews.slow.until, slews.fast.from} : Span{slews.fast.until, slews.slow.from};
  const auto is_suspect = [&](const Limit& limit) { return limit.*clock < kept.low || limit.*clock > kept.high; };
  if (slews.widest_shift > largest_jitter || !std::ranges::all_of(limits, is_suspect)) {
    std::erase_if(limits, is_suspect);
    return;
  }
  // On the other clock, so that it keeps its place on this one.
  for (Limit& limit : limits) {
    if (clock == &Limit::sent) limit.received += 2 * slews.widest_shift;
    if (clock != &Limit::sent) limit.sent -= 2 * slews.widest_shift;
  }
}

}  // namespace sojourn::clock
