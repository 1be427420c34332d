#include "clock/jumps.h"

#include <algorithm>

namespace sojourn::clock {
namespace {

/// So large a jump need not stand clear. It takes a few limits to know the usual variation.
constexpr Us plain_jump = 20'000;
constexpr size_t enough_to_know_variation = 4;
/// With this many limits on each side, the fastest of each met an empty queue.
constexpr size_t enough_to_know_floor = 12;

/// The leads on one side of a jump, less the slowest tenth.
Span level_of(std::span<const Limit> side) {
  std::vector<Us> leads(side.size());
  std::ranges::transform(side, leads.begin(), &Limit::lead);
  const auto usual = leads.end() - 1 - std::ssize(leads) / 10;
  std::ranges::nth_element(leads, usual);
  return {std::ranges::min(leads), *usual};
}

/// As level_of(), but a long queue far from the jump says nothing of the waits beside it.
Span level_beside(std::span<const Limit> side, bool is_earlier) {
  constexpr size_t beside = 48;
  const Span whole = level_of(side);
  if (side.size() <= beside || whole.width() < plain_jump) return whole;
  return {whole.low, std::min(whole.high, level_of(is_earlier ? side.last(beside) : side.first(beside)).high)};
}

/// Where the lowest lead so far drops most, walking from `first` to `last`: how many limits come before, and by how
/// much.
template <typename Iterator>
std::pair<size_t, Us> largest_drop(Iterator first, Iterator last) {
  std::pair<size_t, Us> largest{0, 0};
  Us lowest = first->lead();
  for (Iterator limit = first; limit != last; ++limit) {
    if (lowest - limit->lead() > largest.second) largest = {limit - first, lowest - limit->lead()};
    lowest = std::min(lowest, limit->lead());
  }
  return largest;
}

}  // namespace

std::vector<Limit> Leg::in_order() const {
  std::vector<Limit> sorted(limits.begin(), limits.end());
  const auto place = [&](const Limit& limit) { return std::pair(limit.*other_clock(), limit.lead()); };
  if (!std::ranges::is_sorted(sorted, {}, place)) std::ranges::sort(sorted, {}, place);
  return sorted;
}

std::optional<Step> find_jump(const Leg& leg, double drift) {
  Span leads;
  for (const Limit& limit : leg.limits) leads.include(limit.lead());
  if (leads.width() < least_jump) return std::nullopt;
  const std::vector<Limit> limits = leg.in_order();
  const auto [before_fall, fall] = largest_drop(limits.begin(), limits.end());
  const auto [after_rise, rise] = largest_drop(limits.rbegin(), limits.rend());
  if (std::max(rise, fall) < least_jump) return std::nullopt;

  const bool rises = rise > fall;
  const size_t split = rises ? limits.size() - after_rise : before_fall;
  const Span earlier = level_beside(std::span(limits).first(split), true);
  const Span later = level_beside(std::span(limits).subspan(split), false);
  const Us variation = (2 * split > limits.size() ? earlier : later).width();
  const bool variation_known = std::max(split, limits.size() - split) >= enough_to_know_variation;
  const Us last_before = limits[split - 1].*leg.own_clock();
  const Us first_after = limits[split].*leg.own_clock();
  const Us gap = (rises ? later.low - earlier.high : earlier.low - later.high) - drift * (first_after - last_before);
  const bool floors_known = std::min(split, limits.size() - split) >= enough_to_know_floor;
  const Us clear = variation_known ? std::min(standing_clear * variation, plain_jump) : plain_jump;
  if (gap < std::max(least_jump, floors_known ? 0 : std::max(clear, variation))) return std::nullopt;

  // The side with few limits may hold none that met an empty queue.
  const Us lasting = limits.back().*leg.other_clock() - limits.front().*leg.other_clock();
  const Us size = std::abs(later.low - earlier.low) + drift * lasting + (variation_known ? 2 * variation : gap / 2);
  const bool forward = rises != leg.outward;
  const Us overlap = forward ? 0 : size;
  return Step{
      .when = {last_before - overlap, first_after + overlap}, .evidence = gap / 2, .size = size, .forward = forward};
}

bool disproves(const Leg& leg, const Step& step) {
  std::vector<Limit> before;
  std::vector<Limit> after;
  for (const Limit& limit : leg.limits) {
    if (limit.*leg.own_clock() <= step.when.low) before.push_back(limit);
    if (limit.*leg.own_clock() >= step.when.high) after.push_back(limit);
  }
  if (before.empty() || after.empty()) return false;
  const Span earlier = level_of(before);
  const Span later = level_of(after);
  const bool floors_known = std::min(before.size(), after.size()) >= enough_to_know_floor;
  // A few limits may all have met a queue, so they count only if they agree.
  const Span both{std::min(earlier.low, later.low), std::max(earlier.high, later.high)};
  if (!floors_known) return both.width() < step.evidence;
  return (step.forward != leg.outward ? later.low - earlier.low : earlier.low - later.low) < step.evidence;
}

}  // namespace sojourn::clock
