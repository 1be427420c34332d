#include "match/rows/group_counts.h"

#include "config/routes.h"
#include "match/ways/chains.h"

namespace sojourn::match {
namespace {

/// A source counts unicast and each table's groups apart, and its budget may have had room for only some of those.
bool may_lack_a_part(const Window& window, Node from) {
  const auto counts_all = [](const Held& held) { return held.header->counts_every_direction; };
  return at_source(window.from) &&
         !std::ranges::all_of(window.route.taps[from].holdings->batches(window.own_slots), counts_all);
}

/// One that the other hand-offs would have kept too.
bool has_a_groups_sample(const Window& window, Node from, const Shedding& shedding) {
  return std::ranges::any_of(window.route.track->blocks(window.from, window.own_slots), [&](const Block& block) {
    return block.node == from && std::ranges::any_of(block.groups, [&](const Group* group) {
             const auto seen = group->within(window.from, window.slots);
             return is_multicast(window.route, group->flow) && !seen.empty() && shedding.keeps(*group, seen.front());
           });
  });
}

}  // namespace

bool may_miscount_groups(const Window& window, Node from, const Shedding& shedding) {
  const Route& route = window.route;
  if (route.network->multicast.empty() || route.departures() == 0 || route.arrivals() == 0) return false;
  const config::SiteId source = route.taps[first_of(route.departures())].probe->site;
  const config::SiteId end = route.taps[first_of(route.arrivals())].probe->site;
  const auto is_beyond_the_end = [&](config::SiteId receiver) {
    return receiver != source && receiver != end &&
           std::ranges::count(config::sites_on_the_way(*route.network, config::Lane::between(source, receiver)), end) >
               0;
  };
  // Only a sample shows whether a hub's hand-off brings a group or takes it on.
  const bool may_be_an_exit = window.from == destination_handoffs && shedding.base_bits > 0 &&
                              !is_single(route.stages[window.from]) && !has_a_groups_sample(window, from, shedding);
  const bool is_partial = may_lack_a_part(window, from);
  return (is_partial || may_be_an_exit) &&
         std::ranges::any_of(route.network->multicast, [&](const config::Multicast& table) {
           return std::ranges::count(table.receivers, end) > 0 &&
                  (is_partial || std::ranges::any_of(table.receivers, is_beyond_the_end));
         });
}

}  // namespace sojourn::match
