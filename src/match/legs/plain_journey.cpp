#include "match/legs/plain_journey.h"

#include "match/legs/hop_limits.h"

namespace sojourn::match {

bool PlainJourneys::find(GroupPair groups, Stops& stops) {
  if (groups.at_ends == nullptr) return false;
  const auto left = groups.at_ends->within(source_, slots_);
  const auto arrived = groups.at_ends->within(destination_, slots_);
  if (left.empty() || arrived.size() > 1) return false;
  if (!route_.network->multicast.empty() && is_multicast(route_, groups.at_ends->flow))
    return find_own_way(groups, stops);
  if (left.size() > 1) return false;
  const Sighting& sent = left[0];
  const auto is_its_own = [&](const Sighting& seen, const NodeSet& nodes) {
    return nodes.contains(seen.node) && !seen.flooded && same_bytes(sent, seen) && seen.at() >= sent.at();
  };
  if (!is_its_own(sent, route_.stages[source_])) return false;
  stops.clear();
  stops.push_back(&sent);

  if (groups.passing != nullptr) {
    const auto passed = groups.passing->within(passing_stage, slots_);
    if (passed.size() + 2 > Stops::static_capacity) return false;
    for (const Sighting& seen : passed) {
      if (!is_its_own(seen, route_.on_the_way)) return false;
      stops.push_back(&seen);
      for (size_t at = stops.size() - 1; at > 1 && hop_limit_of(*stops[at - 1]) <= hop_limit_of(seen); --at) {
        if (hop_limit_of(*stops[at - 1]) == hop_limit_of(seen)) return false;
        std::swap(stops[at - 1], stops[at]);
      }
    }
    if (stops.size() % 2 == 0) return false;
  }
  if (!arrived.empty()) {
    if (!is_its_own(arrived[0], route_.stages[destination_])) return false;
    stops.push_back(arrived.data());
  }
  for (size_t index = 0; index + 1 < stops.size(); ++index) {
    const Tap& tap = route_.taps[stops[index]->node];
    if (!(role_of_stop(index) == Role::goes ? tap.partners : tap.site).contains(stops[index + 1]->node)) return false;
    // A firewall may have raised its hop limit.
    if (index % 2 == 1 && stops[index + 1]->at() < stops[index]->at() &&
        (stops[index + 1]->at() < stops[index]->at() - slack_ || fit(stops[index - 1]->node, stops[index]->node) < 0))
      return false;
  }
  return true;
}

bool PlainJourneys::find_own_way(GroupPair groups, Stops& stops) {
  const auto left = groups.at_ends->within(source_, slots_);
  const auto arrived = groups.at_ends->within(destination_, slots_);
  if (arrived.empty()) return false;
  const Time left_at = std::ranges::min(left, {}, &Sighting::at).at();
  Journey visits;
  const auto add = [&](std::span<const Sighting> sightings, NodeSet nodes, Time latest) {
    return std::ranges::all_of(sightings, [&](const Sighting& seen) {
      const uint8_t hop_limit = route_.on_the_way.contains(seen.node) ? hop_limit_of(seen) : 0;
      visits.push_back({.seen = &seen, .hop_limit = hop_limit, .nodes = only(seen.node)});
      return nodes.contains(seen.node) && !seen.flooded && same_bytes(left[0], seen) && seen.at() >= left_at &&
             seen.at() <= latest;
    });
  };
  if (!add(left, route_.stages[source_], left_at + copy_spacing) ||
      (groups.passing != nullptr &&
       !add(groups.passing->within(passing_stage, slots_), route_.on_the_way, INT64_MAX)) ||
      !add(arrived, route_.stages[destination_], INT64_MAX) || has_two_alike(visits))
    return false;
  const Way* way = ways_.find_plain(groups.at_ends->flow, {visits.data(), visits.size()});
  if (way == nullptr || way->stops.size() > Stops::static_capacity) return false;
  stops.clear();
  for (const WayStop stop : way->stops) stops.push_back(visits[stop.visit].seen);
  return true;
}

int PlainJourneys::fit(Node from, Node to) {
  fits_.resize(route_.taps.size() * route_.taps.size());
  std::optional<int8_t>& known = fits_[from * route_.taps.size() + to];
  if (!known) known = static_cast<int8_t>(affinity(route_, from, to));
  return *known;
}

}  // namespace sojourn::match
