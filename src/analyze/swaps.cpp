#include "analyze/swaps.h"

#include <algorithm>
#include <array>
#include <map>

namespace sojourn::analyze {
namespace {

constexpr size_t fewest_witnesses = 3;
constexpr size_t most_landmarks = 200'000;
/// Stamps that are coarse, late, or declared this loosely can turn a LAN's round trip negative.
constexpr Nanos stamp_doubt = 1ms;
/// Ten times a usual crystal's, so that two packets far apart in time say nothing.
constexpr int64_t drift_divisor = 1000;

/// A packet that two captures hold, in the direction that their probes' places give it.
struct Trip {
  Nanos stamp{};  ///< In the capture with the lower index.
  Nanos delay{};
  int hops = 0;  ///< By how much its hop limit fell.
};
/// From the capture with the lower index, and to it.
using Trips = std::array<std::vector<Trip>, 2>;

using TripsByPair = std::map<std::pair<size_t, size_t>, Trips>;
/// With its capture's index.
using Mark = std::pair<const Landmark*, size_t>;

void add_trips(std::span<const Mark> sightings, TripsByPair& trips) {
  // Of copies that took two carriers, the later one may reach a hand-off after the first has passed the edge.
  const auto is_alone = [&](const Mark& mark) {
    return std::ranges::count(sightings, mark.first->stage, [](const Mark& any) { return any.first->stage; }) == 1;
  };
  for (auto one = sightings.begin(); one != sightings.end(); ++one) {
    for (auto other = one + 1; other != sightings.end(); ++other) {
      if (!is_alone(*one) || !is_alone(*other)) continue;
      const bool leaves = one->first->stage < other->first->stage;
      const Landmark& sent = leaves ? *one->first : *other->first;
      const Landmark& arrived = leaves ? *other->first : *one->first;
      const int hops = sent.hop_limit > 0 && arrived.hop_limit > 0 ? sent.hop_limit - arrived.hop_limit : 0;
      trips[{one->second, other->second}]
          .at(leaves ? 0 : 1)
          .push_back({one->first->stamp, arrived.stamp - sent.stamp, hops});
    }
  }
}

TripsByPair trips_between(std::span<const Timeline> timelines) {
  size_t all = 0;
  for (const Timeline& timeline : timelines) all += timeline.landmarks.size();
  std::vector<Mark> marks;
  for (size_t index = 0; index < timelines.size(); ++index) {
    for (const Landmark& mark : timelines[index].landmarks) {
      if (mark.digest % (1 + all / most_landmarks) == 0) marks.emplace_back(&mark, index);
    }
  }
  std::ranges::sort(marks, {}, [](const auto& entry) { return std::pair(entry.first->digest, entry.second); });
  TripsByPair trips;
  for (std::span rest(marks); !rest.empty();) {
    const auto is_other = [&](const Mark& mark) { return mark.first->digest != rest.front().first->digest; };
    const std::span sightings(rest.begin(), std::ranges::find_if(rest, is_other));
    rest = rest.subspan(sightings.size());
    add_trips(sightings, trips);
  }
  return trips;
}

/// A few may be twins, or lie across a step.
bool is_nearly_all(size_t some, size_t all) { return some >= fewest_witnesses && 10 * some >= 9 * all; }

bool run_backwards(Trips trips, Nanos doubt) {
  std::ranges::sort(trips, std::greater(), &std::vector<Trip>::size);
  std::vector<Trip>& many = trips[0];
  std::vector<Trip>& few = trips[1];
  if (is_nearly_all(std::ranges::count_if(many, [](const Trip& trip) { return trip.hops > 0; }), many.size()))
    return false;
  const bool hop_limits_rise =
      is_nearly_all(std::ranges::count_if(many, [](const Trip& trip) { return trip.hops < 0; }), many.size());
  if (few.size() < fewest_witnesses) {
    // A firewall may raise hop limits, and a wrong clock may make one direction negative. Both together are a swap.
    const auto is_negative = [](const Trip& trip) { return trip.delay < 0ns; };
    return hop_limits_rise && is_nearly_all(std::ranges::count_if(many, is_negative), many.size());
  }
  std::ranges::sort(many, {}, &Trip::stamp);
  // Only those with a packet the other way on each side of them count.
  std::erase_if(few,
                [&](const Trip& trip) { return trip.stamp < many.front().stamp || trip.stamp > many.back().stamp; });
  const auto is_impossible = [&](const Trip& trip) {
    const auto is_negative_with = [&](const Trip& back) {
      return trip.delay + back.delay < (hop_limits_rise ? 0ns : -doubt - abs(back.stamp - trip.stamp) / drift_divisor);
    };
    // A clock that steps or slews between two packets can make one of these negative, but not both.
    const auto next = std::ranges::lower_bound(many.begin() + 1, many.end() - 1, trip.stamp, {}, &Trip::stamp);
    return is_negative_with(*next) && is_negative_with(*std::prev(next));
  };
  return is_nearly_all(std::ranges::count_if(few, is_impossible), few.size());
}

}  // namespace

std::optional<std::pair<size_t, size_t>> find_swapped(std::span<const Timeline> timelines) {
  std::optional<std::pair<size_t, size_t>> swapped;
  size_t most_trips = 0;
  for (const auto& [pair, trips] : trips_between(timelines)) {
    const size_t count = trips[0].size() + trips[1].size();
    const Nanos doubt =
        stamp_doubt + 2 * (timelines[pair.first].declared_error + timelines[pair.second].declared_error);
    if (count <= most_trips || !run_backwards(trips, doubt)) continue;
    most_trips = count;
    swapped = pair;
  }
  return swapped;
}

std::vector<Disagreement> find_far_apart(std::span<const Timeline> timelines, Nanos least) {
  std::vector<Disagreement> found;
  for (const auto& [pair, trips] : trips_between(timelines)) {
    if (!timelines[pair.first].declared || !timelines[pair.second].declared) continue;
    std::vector<Nanos> leads;
    for (const Trip& trip : trips[0]) leads.push_back(-trip.delay);
    for (const Trip& trip : trips[1]) leads.push_back(trip.delay);
    if (leads.size() < fewest_witnesses) continue;
    std::ranges::sort(leads);
    const size_t twins = leads.size() / 100;
    const Nanos median = leads[leads.size() / 2];
    if (leads[twins] > least) found.push_back({pair.first, pair.second, median});
    if (leads[leads.size() - 1 - twins] < -least) found.push_back({pair.second, pair.first, -median});
  }
  return found;
}

}  // namespace sojourn::analyze
