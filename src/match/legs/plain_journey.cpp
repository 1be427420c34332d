#include "match/legs/plain_journey.h"

#include "match/legs/hop_limits.h"

namespace sojourn::match {

PlainJourneys::PlainJourneys(const Route& route, SlotRange slots, const Customs& customs, GroupWays& ways)
    : route_(route), slots_(slots), customs_(customs), ways_(ways) {}

bool PlainJourneys::find(GroupPair groups, Stops& stops) {
  if (groups.at_ends == nullptr) return false;
  const auto left = groups.at_ends->within(source_, slots_);
  const auto arrived = groups.at_ends->within(destination_, slots_);
  if (left.size() != 1 || arrived.size() > 1) return false;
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
    const FlowId flow = groups.at_ends->flow;
    if (!passed.empty() && !route_.network->multicast.empty() && is_multicast(route_, flow) &&
        (arrived.empty() || !keep_own_branch(flow, arrived[0], stops)))
      return false;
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
        fit(stops[index - 1]->node, stops[index]->node) < 0)
      return false;
  }
  return true;
}

/// For a group on a route with one hub, which either passed it on to this receiver or only got its own copy.
bool PlainJourneys::keep_own_branch(FlowId flow, const Sighting& arrival, Stops& stops) {
  const int direct = fit(stops[0]->node, arrival.node);
  if (stops.size() > 3 || (route_.on_the_way & ~route_.taps[stops[1]->node].site) != 0) return false;
  if (stops.size() == 3) {
    const int onward = fit(stops[2]->node, arrival.node);
    if (fit(stops[0]->node, stops[1]->node) < direct || onward < direct) return false;
    // The hub may have passed it on for another receiver, over the carrier that also brings it here direct.
    const int fall = hop_limit_of(*stops[1]) - hop_limit_of(*stops[2]);
    return onward > direct || (stops[2]->at() <= arrival.at() &&
                               ways_.has_hops_for(flow, route_.taps[stops[1]->node].site, only(arrival.node), fall) &&
                               customs_.feeders().compare(route_.track->flow(flow).dst, stops[2]->node, stops[0]->node,
                                                          arrival.node, false) >= 0);
  }
  const Visit copy{.seen = stops[1], .hop_limit = hop_limit_of(*stops[1])};
  stops.pop_back();
  return fit(stops[0]->node, copy.seen->node) <= direct && !customs_.role_of(flow, copy) &&
         customs_.usual_role_of(copy) != Role::goes;
}

int PlainJourneys::fit(Node from, Node to) {
  fits_.resize(route_.taps.size() * route_.taps.size());
  std::optional<int8_t>& known = fits_[from * route_.taps.size() + to];
  if (!known) known = static_cast<int8_t>(affinity(route_, from, to));
  return *known;
}

}  // namespace sojourn::match
