#include "match/legs/unicast_steps.h"

#include "match/legs/shared_steps.h"

namespace sojourn::match {
namespace {

/// Whether these taps of a hub share a carrier or circuit with a site before it, or for `Role::goes` after it.
bool may_have_role(const Route& route, NodeSet taps, Role role) {
  const Stage end = role == Role::comes ? route.departure_stage() : route.arrival_stage();
  return best_affinity(route, taps,
                       (route.on_the_way & ~route.taps[first_of(taps)].site) | with_standbys(route, end)) >= 0;
}

/// If not, the file says which side its frames are of.
bool is_tapped_on_both_sides(const Route& route, NodeSet hub) {
  return hub != 0 && may_have_role(route, hub, Role::comes) && may_have_role(route, hub, Role::goes);
}

/// Two carriers are taken to meet only if no way does without that.
PossibleWays keeping_to_carriers(const Route& route, PossibleWays ways) {
  const auto changes_carriers = [&](const PossibleWay& way) {
    return std::ranges::any_of(way.seen, [&](const Visit& one) {
      return route.on_the_way.contains(one.node()) && !may_have_role(route, one.nodes, one.role);
    });
  };
  if (!std::ranges::all_of(ways, changes_carriers))
    ways.erase(std::remove_if(ways.begin(), ways.end(), changes_carriers), ways.end());
  return ways;
}

bool is_a_lone_visit(const Route& route, const Journey& journey, const Visit& visit) {
  const NodeSet hub = route.taps[visit.node()].site & route.on_the_way;
  return std::ranges::count_if(journey, [&](const Visit& one) { return hub.contains(one.node()); }) == 1 &&
         is_tapped_on_both_sides(route, hub);
}

/// The journey as a burst of one packet, in which a tap's copies are one sighting.
Burst without_copies(const Route& route, const Burst& burst, const Journey& journey) {
  Burst one{.group = burst.group};
  for (const Visit& visit : journey) {
    (route.on_the_way.contains(visit.node())     ? one.on_the_way
     : route.departures().contains(visit.node()) ? one.sent
                                                 : one.arrived)
        .push_back(visit);
  }
  return one;
}

/// Whether the file lets what leaves a hub by that visit's hand-offs get to a site that it has yet to pass.
bool leads_on(const Route& route, const Journey& journey) {
  NodeSet ahead = route.on_the_way | with_standbys(route, route.arrival_stage());
  for (const Visit& visit : journey) ahead &= ~route.taps[visit.node()].site;
  bool leads = false;
  for_each_node(journey.back().nodes, [&](Node exit) { leads |= (route.taps[exit].partners & ahead) != 0; });
  return leads;
}

/// For a lost packet that seems to have left a hub, which no tap saw it come to, or by a hand-off that leads nowhere.
/// Its last frame may be a coming with an odd hop limit, or a mirror's copy of one.
void book_a_doubtful_exit(StepBook& book, const Route& route, const Burst& burst, const Journey& journey) {
  const Visit& last = journey.back();
  const Blindness why{.reason = Reason::inconclusive, .nodes = only(last.node())};
  const bool came = !is_a_lone_visit(route, journey, last);
  Packet unsure;
  unsure.mark_unknown(why.reason, why.nodes);
  book.add_steps(burst, {journey.begin(), journey.end() - 1}, came ? &unsure : &got_across);
  came ? book.add_doubt(burst, last, why, true, nullptr) : book.add_to_both_segments(burst, last, why);
}

/// For a datagram that left whole, and that a hub saw with a fragment missing. `wan` says nothing of what was left.
void book_a_tear(StepBook& book, const Route& route, const Burst& burst, const Journey& before, const Journey& after,
                 const Packet& ruling) {
  book.add_steps(burst, before, &ruling);
  for (const Visit& visit : after) {
    if (route.on_the_way.contains(visit.node()))
      book.add_doubt(burst, visit, {.reason = Reason::inconclusive, .nodes = only(visit.node())}, true, nullptr);
  }
}

}  // namespace

std::optional<Blindness> doubt_of_its_side(const Itinerary& itinerary, const Burst& twins, const Visit& frame,
                                           Time slack) {
  const Route& route = itinerary.route();
  const NodeSet hub = route.taps[frame.node()].site & route.on_the_way;
  const auto is_its_other_side = [&](const Visit& other) {
    return hub.contains(other.node()) && other.hop_limit != frame.hop_limit;
  };
  if (itinerary.hubs_see_all() || std::ranges::any_of(twins.on_the_way, is_its_other_side) ||
      !is_tapped_on_both_sides(route, hub))
    return std::nullopt;
  const Time reach = slack + copy_spacing;
  if (const Blindness* blind = itinerary.blindness().find(frame.at() - reach, frame.at() + reach, hub)) return *blind;
  const NodeSet leaky = itinerary.leaky() & hub;
  return leaky != 0 ? std::optional(Blindness{.reason = Reason::tap_missed_packets, .nodes = leaky}) : std::nullopt;
}

bool book_unicast(StepBook& book, Itinerary& itinerary, const Burst& burst, const Journey& journey,
                  const Packet* ruling) {
  const Route& route = itinerary.route();
  const auto is_lone = [&](const Visit& visit) { return is_a_lone_visit(route, journey, visit); };
  const bool is_lost = ruling != nullptr && ruling->fate == Fate::lost;
  const auto is_torn = [&](const Visit& visit) {
    return route.on_the_way.contains(visit.node()) && itinerary.is_torn(visit);
  };
  if (const auto torn = is_lost ? std::ranges::find_if(journey, is_torn) : journey.end(); torn != journey.end()) {
    book_a_tear(book, route, burst, {journey.begin(), torn}, {torn, journey.end()}, *ruling);
    return false;
  }
  if (!itinerary.hubs_see_all() && std::ranges::any_of(journey, is_lone)) {
    const Burst one = without_copies(route, burst, journey);
    if (const PossibleWays ways = keeping_to_carriers(route, itinerary.possible_ways(one)); !ways.empty()) {
      book_shared_steps(book, itinerary, one, ways, ruling);
      return false;
    }
  }
  const Visit& last = journey.back();
  const bool is_at_a_hub = route.on_the_way.contains(last.node());
  if (is_lost && last.role == Role::goes && is_at_a_hub && (is_lone(last) || !leads_on(route, journey))) {
    book_a_doubtful_exit(book, route, burst, journey);
    return false;
  }
  book.add_steps(burst, journey, ruling);
  return true;
}

}  // namespace sojourn::match
