#include "match/notices/sites_at_odds.h"

#include <boost/container/flat_map.hpp>

#include "match/fate/loss/clock_agreement.h"
#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {
namespace {

/// What a sample of the lane's packets shows, in both directions.
struct Crossings {
  Crossings(const Window& window, SlotRange slots) {
    for (const size_t way : {0, 1}) {
      Stretch stretch = (way == 0 ? forward_stretch : reverse_stretch)(window, window.from, window.to);
      stretch.slots = slots;
      for_each_lone_crossing(stretch, slots, ClockAgreement::most_witnesses,
                             [&](const Sighting& sent, const Sighting& seen) {
                               const Time delay = seen.at() - sent.at();
                               any = true;
                               if (-window.slack <= delay && delay <= lead_error)
                                 fastest[way] = std::min(fastest[way], delay);
                             });
    }
  }

  [[nodiscard]] bool has_usual() const { return std::ranges::min(fastest) <= lead_error; }
  /// If the far site had this lead, a usual packet would have arrived before it left, or have been very slow.
  [[nodiscard]] bool rule_out(Time lead) const {
    return fastest[lead > 0 ? 0 : 1] < std::abs(lead) || (has_usual() && std::abs(lead) > lead_error);
  }

  bool any = false;
  std::array<Time, 2> fastest{INT64_MAX, INT64_MAX};  ///< Of those with a usual delay: forward, and back.
};

/// Those that left so long ago that their arrivals would lie in `slots` even with this lead.
size_t packets_due(const Window& window, SlotRange slots, Time lead) {
  const Slot shift = (std::abs(lead) + window.loss_wait) / slot_time;
  const SlotRange left =
      lead > 0 ? SlotRange{slots.begin, slots.end - shift} : SlotRange{slots.begin + shift, slots.end};
  return left.begin < left.end ? records_in(window.route.track->blocks(window.from, left)) : 0;
}

/// Both directions, at both stages.
bool require_deep_slots(Window& window) {
  const std::array stretches{forward_stretch(window, window.from, window.to),
                             reverse_stretch(window, window.from, window.to)};
  return std::ranges::all_of(stretches, [&](const Stretch& stretch) {
    return window.require_deep(stretch.track, stretch.from, window.longest_memory()) &&
           window.require_deep(stretch.track, stretch.to, window.longest_memory());
  });
}

}  // namespace

bool is_outvoted(const Window& window, std::span<const Contradiction> contradictions) {
  const Route& route = window.route;
  return std::ranges::any_of(contradictions, [&](const Contradiction& one) {
    return one.site != contradictions.front().site || one.is_by_a_site_of(route, route.departures() | route.arrivals());
  });
}

bool is_divided(std::span<const Contradiction> contradictions, Time least) {
  boost::container::flat_map<uint32_t, DelayRange> by_site;
  for (const Contradiction& one : contradictions) {
    DelayRange& leads = by_site.try_emplace(one.site, DelayRange{one.lead, one.lead}).first->second;
    leads = {std::min(leads.least, one.lead), std::max(leads.most, one.lead)};
  }
  return by_site.size() > 1 && std::ranges::any_of(by_site, [&](const auto& site) {
           return site.second.most - site.second.least >= least + lead_error;
         });
}

bool may_be_far_apart(Window& window) {
  return !Crossings(window, window.slots).has_usual() &&
         !(require_deep_slots(window) && Crossings(window, window.deep_slots(window.longest_memory())).has_usual());
}

bool may_be_at_odds(Window& window, std::span<const Contradiction> near, std::span<const Contradiction> far,
                    Time least) {
  // Two sites that a third contradicts alike agree with each other.
  const auto are_alike = [](const Contradiction& one, const Contradiction& other) {
    return one.site == other.site && (one.lead > 0) == (other.lead > 0) &&
           std::abs(one.lead - other.lead) <= lead_error && std::abs(one.lead) < largest_lead;
  };
  if (std::ranges::find_first_of(near, far, are_alike) != near.end()) return false;
  std::vector<Time> leads;
  for (const Contradiction& one : near) leads.push_back(-one.lead);
  for (const Contradiction& one : far) leads.push_back(one.lead);
  std::erase_if(leads, [&](Time lead) { return std::abs(lead) < least; });
  if (leads.empty()) return false;
  if (is_outvoted(window, near) || is_outvoted(window, far)) {
    // A clock that is so likely to be the wrong one may have stepped since earlier packets.
    const Crossings crossings(window, window.slots);
    return !std::ranges::all_of(leads, [&](Time lead) { return crossings.rule_out(lead); });
  }
  if (!may_be_far_apart(window)) return false;
  // No lead explains a blackout.
  const SlotRange slots = window.deep_slots(window.longest_memory());
  return !require_deep_slots(window) || Crossings(window, slots).any ||
         std::ranges::any_of(leads, [&](Time lead) { return packets_due(window, slots, lead) <= more_than_strays; });
}

}  // namespace sojourn::match
