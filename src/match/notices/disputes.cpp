#include "match/notices/disputes.h"

#include <cmath>
#include <map>
#include <ranges>
#include <set>

#include "clock/site_memo.h"
#include "match/fate/lone.h"
#include "match/fate/loss/clock_agreement.h"
#include "match/fate/loss/ledger.h"
#include "match/input/affinity.h"
#include "match/legs/hop_limits.h"
#include "match/rows/timing.h"
#include "match/ways/chains.h"

namespace sojourn::match {
namespace {

/// One or two may be twins of packets that a tap missed.
constexpr size_t several = 3;
/// The kernel now and then stamps a burst of frames late, but not for this long.
constexpr Time shortest_lie = 100'000;
/// So many packets are enough to see that nothing is amiss, as is usual.
constexpr size_t spot_checks = 24;

/// A packet surely passed it before any stop of a higher rank, unless it is a branch.
struct Stop {
  const Sighting* seen = nullptr;
  int rank = 0;
  bool may_be_a_branch = false;  ///< The later stops may be of another copy.
};
using Stops = boost::container::small_vector<Stop, 8>;

/// Leaves room for every hop limit between two stages.
constexpr int rank_of(Stage stage) { return stage * 2 * UINT8_MAX; }

/// Empty if the packet has a twin.
Stops stops_of(const Window& window, const Group& group) {
  const Route& route = window.route;
  Stops stops;
  bool is_copied = is_multicast(route, group.flow);
  for (Stage stage = 0; stage < stage_count; ++stage) {
    const auto all = route.stages[stage] != 0 ? group.within(stage, window.slots) : std::span<const Sighting>();
    if (all.empty()) continue;
    const Sighting* lone = lone_sighting(all, copy_spacing + window.slack);
    if (lone == nullptr) return {};
    is_copied |= all.size() > 1 && (stage == window.from || stage == window.to);
    stops.push_back({lone, rank_of(stage)});
  }
  const Group* passing = route.through != nullptr ? route.through->groups().find(group.key) : nullptr;
  if (passing == nullptr) return stops;
  const std::span<const Sighting> on_the_way = passing->within(passing_stage, window.slots);
  // A firewall may have raised the hop limit, if the first tap by that is on another carrier than the packet left by.
  const auto first = std::ranges::max_element(on_the_way, {}, hop_limit_of);
  const Node source = group.within(window.from, window.slots).front().node;
  const bool is_in_order = first != on_the_way.end() && affinity(route, source, first->node) >= 0;
  for (const Sighting& seen : on_the_way) {
    const bool was_routed_on = std::ranges::any_of(on_the_way, [&](const Sighting& other) {
      return route.taps[seen.node].site.contains(other.node) && hop_limit_of(other) != hop_limit_of(seen);
    });
    stops.push_back(
        {&seen, rank_of(destination_handoffs) - 1 - hop_limit_of(seen), is_copied || !was_routed_on || !is_in_order});
  }
  return stops;
}

using Pair = std::pair<Node, Node>;

/// Holds some probes' sources against the order in which packets passed them.
class Comparison {
 public:
  Comparison(const Route& route, Second second, const NodeSet& probes)
      : window_(route, route.departure_stage(), route.arrival_stage(), second, first_horizon(second)) {
    route.track->join(second, window_.slots);
    if (route.through != nullptr) route.through->join(second, window_.slots);
    for_each_node(probes, [&](Node node) {
      const Tap& tap = route.taps[node];
      timelines_.emplace(
          node, tap.memo->timeline(tap.probe->id, second, window_.slots, [&] { return clock_of(tap, window_.slots); }));
    });
  }

  [[nodiscard]] const Window& window() const { return window_; }

  /// For each two probes that contradict each other, how far the first is surely ahead.
  [[nodiscard]] std::map<Pair, Time> leads() const {
    std::map<Pair, Time> leads;
    bool is_amiss = false;
    sample(window_.own_slots, spot_checks, [&](Pair, HeadStart one) { is_amiss |= one.size > 0; });
    if (!is_amiss) return leads;
    std::map<Pair, std::vector<HeadStart>> pairs;
    sample(window_.witness_slots(), ClockAgreement::most_witnesses,
           [&](Pair pair, HeadStart one) { pairs[pair].push_back(one); });
    // A thin lane's packets may each pass other probes, so those of two sites bear each other out.
    std::map<std::pair<config::SiteId, config::SiteId>, std::set<Time>> packets;
    const auto packets_beside = [&](Pair pair) -> std::set<Time>& {
      return packets[{window_.route.taps[pair.first].probe->site, window_.route.taps[pair.second].probe->site}];
    };
    for (auto& [pair, head_starts] : pairs) {
      std::ranges::sort(head_starts, {}, &HeadStart::size);
      // A wrong clock moves every packet, so three in four must show it.
      const std::span most = std::span(head_starts).subspan(head_starts.size() / 4);
      if (most.front().size <= 0) continue;
      leads[pair] = most.front().size;
      for (const HeadStart& one : most) packets_beside(pair).insert(one.at);
    }
    std::erase_if(leads, [&](const auto& lead) {
      const std::set<Time>& times = packets_beside(lead.first);
      return times.size() < several || *times.rbegin() - *times.begin() < shortest_lie;
    });
    return leads;
  }

 private:
  /// How long before it left a packet surely arrived. It was first seen `at`.
  struct HeadStart {
    Time at = 0;
    Time size = 0;
  };

  [[nodiscard]] std::optional<clock::Span> true_time(const Sighting& seen) const {
    const auto timeline = timelines_.find(seen.node);
    const batch::Header* header = timeline != timelines_.end() ? timeline->second.header(seen.slot) : nullptr;
    // An early sighting may be of a twin that left before the window.
    if (header == nullptr || !header->unhealthy.empty() || seen.at() < window_.begin() + usual_longest_delay)
      return std::nullopt;
    return timeline->second.true_time(stamp_of(seen));
  }

  void sample(SlotRange slots, size_t most, const std::function<void(Pair, HeadStart)>& visit) const {
    for_each_sample(window_.route.track->blocks(window_.from, slots), most, [&](const Group& group, const Block&) {
      const Stops stops = stops_of(window_, group);
      for (const Stop& near : stops) {
        const auto sent = near.may_be_a_branch ? std::nullopt : true_time(*near.seen);
        for (const Stop& far : stops) {
          if (!sent || far.rank <= near.rank || !same_bytes(*near.seen, *far.seen)) continue;
          if (const auto arrived = true_time(*far.seen)) {
            visit({+near.seen->node, +far.seen->node},
                  {stops.front().seen->at(), static_cast<Time>(std::ceil(sent->low - arrived->high))});
          }
        }
      }
    });
  }

  Window window_;
  boost::container::flat_map<Node, clock::Timeline> timelines_;
};

/// What is known so far against a probe's source: the tags of the sites that contradict it, and 0 for its own site or
/// the collectors.
struct Accusers {
  std::set<uint32_t> all;
  std::set<uint32_t> withdrawn;

  [[nodiscard]] bool has_any_but(uint32_t site) const {
    return std::ranges::any_of(all, [&](uint32_t one) { return one != site && !withdrawn.contains(one); });
  }
};

Accusers accusers_of(const Window& window, Node node) {
  Accusers accusers;
  const auto note = [&](const TapDoubt& doubt) {
    const Contradiction what = Contradiction::in(doubt);
    if (doubt.kind == batch::Notice::Kind::wrong_source && std::abs(what.lead) <= largest_lead)
      (what.is_acquittal() ? accusers.withdrawn : accusers.all).insert(what.site);
  };
  const Route& route = window.route;
  for (const Held& held : route.taps[node].holdings->batches(window.slots)) {
    if (held.lie > 0 || held.header->clock.concord == batch::Concord::differs) accusers.all.insert(0);
    for (const batch::Notice& notice : held.header->notices) note(doubt_of(notice));
  }
  if (route.reviews != nullptr && route.reviews->contains(route.taps[node].probe->id))
    std::ranges::for_each(route.reviews->at(route.taps[node].probe->id).doubts_in(window.second), note);
  return accusers;
}

uint32_t site_tag_of(const Route& route, Node node) { return Contradiction::tag_of(route.taps[node].probe->site); }

/// Those that follow if a probe is `lead` ahead of one at another site. `at_fault` are known to be wrong.
std::vector<Dispute> disputes_between_sites(const Window& window, Pair pair, Time lead, const NodeSet& at_fault) {
  std::vector<Dispute> disputes;
  const Route& route = window.route;
  const auto has_other_accusers = [&](Node node, Node other) {
    return at_fault.contains(node) || accusers_of(window, node).has_any_but(site_tag_of(route, other));
  };
  const auto accuse = [&](Node node, Node other, Time own_lead) {
    // One fault explains all if the other has been caught elsewhere too.
    const bool is_innocent = has_other_accusers(other, node) && !has_other_accusers(node, other);
    const std::set<uint32_t> accusers = accusers_of(window, node).all;
    const uint32_t accuser = site_tag_of(route, other);
    if (is_innocent && !accusers.contains(accuser)) return;
    // Its own site's probes have been told apart already.
    if (at_fault.contains(node) || accusers.contains(0)) return;
    // Otherwise they may share one receiver.
    for_each_node(route.taps[node].site, [&](Node one) {
      if (source_of(window, one) != Source::none)
        disputes.push_back(
            {one, is_innocent ? Contradiction::acquittal(accuser) : Contradiction::slight(accuser, own_lead)});
    });
  };
  accuse(pair.first, pair.second, lead);
  accuse(pair.second, pair.first, -lead);
  return disputes;
}

}  // namespace

std::vector<Dispute> find_disputes(const Route& route, Second second, NodeSet& compared) {
  const SlotRange whole{first_slot_of(second), first_horizon(second)};
  NodeSet all = route.on_the_way;
  for (const NodeSet& stage : route.stages) all |= stage;
  NodeSet reported = 0;
  NodeSet with_sources = 0;
  for_each_node(all, [&](Node node) {
    const Holdings& holdings = *route.taps[node].holdings;
    if (holdings.first_lacking(whole) < whole.end) return;
    reported |= only(node);
    const auto has_anchor = [](const Held& held) { return held.header->clock.anchor.has_value(); };
    if (std::ranges::any_of(holdings.batches(whole), has_anchor)) with_sources |= only(node);
  });
  if (((route.departures() | route.arrivals()) & ~reported) != 0 || (with_sources & ~compared) == 0) return {};
  compared |= with_sources;

  const Comparison forth(route, second, with_sources);
  const Window& window = forth.window();
  std::map<Pair, Time> leads = forth.leads();
  if (leads.empty()) return {};
  // Only one direction's transit shows which of a hub's probes disagree.
  const Route back = route.reversed();
  leads.merge(Comparison(back, second, with_sources).leads());

  std::vector<Dispute> disputes;
  NodeSet at_fault = 0;
  for (const auto& [pair, lead] : leads) {
    // The probes of a path's ends are compared by their hop samples, of all lanes at once.
    if (!route.taps[pair.first].site.contains(pair.second) || !route.on_the_way.contains(pair.first)) continue;
    const bool is_explained =
        lie_within_site(route, pair.first, second) > 0 || lie_within_site(route, pair.second, second) > 0;
    if (is_explained) continue;
    at_fault |= only(pair.first) | only(pair.second);
    for (const Node node : {pair.first, pair.second}) disputes.push_back({node, {.lead = lead}});
  }
  for (const auto& [pair, lead] : leads) {
    const bool is_between_ends = ((only(pair.first) | only(pair.second)) & route.on_the_way) == 0;
    const bool is_measured_elsewhere =  // By leads_between_sites().
        is_between_ends && lead >= lie_tolerance + window.slack && has_unchecked_sources(window);
    if (route.taps[pair.first].site.contains(pair.second)) continue;
    std::ranges::copy_if(disputes_between_sites(window, pair, lead, at_fault), std::back_inserter(disputes),
                         [&](const Dispute& one) { return !is_measured_elsewhere || one.what.is_acquittal(); });
  }
  return disputes;
}

NodeSet still_in_dispute(const Window& window, std::span<const Dispute> disputes, std::span<const PlainPacket> steps) {
  NodeSet nodes = 0;
  for (const Dispute& dispute : disputes) {
    const NodeSet site = window.route.taps[dispute.node].site;
    const Time lead = dispute.what.lead;
    // If one site accuses two others alike, its own fault explains both.
    const auto clears_it = [&](const Dispute& other) {
      if (other.what.site != dispute.what.site) return false;
      return other.what.is_acquittal() || (!site.contains(other.node) && (other.what.lead > 0) == (lead > 0));
    };
    // A clock that is ahead adds as much to the delay of what comes to it, and one that is behind, of what leaves it.
    const auto is_too_fast_for_it = [&](const PlainPacket& step) {
      const auto [own, other] =
          lead > 0 ? Pair(+step.arrival.node, +step.sent.node) : Pair(+step.sent.node, +step.arrival.node);
      // Other seconds' packets may have passed before the clock went wrong, or after it was mended.
      return window.own_slots.contains(step.sent.slot) && own == dispute.node && !site.contains(other) &&
             delay_of(step) >= -window.slack && delay_of(step) + window.slack < std::abs(lead);
    };
    if (std::ranges::none_of(disputes, clears_it) && std::ranges::none_of(steps, is_too_fast_for_it))
      nodes |= only(dispute.node);
  }
  return nodes;
}

}  // namespace sojourn::match
