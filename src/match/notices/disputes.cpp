#include "match/notices/disputes.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <map>
#include <ranges>
#include <set>

#include "clock/graph.h"
#include "clock/site_memo.h"
#include "match/fate/lone.h"
#include "match/fate/loss/clock_agreement.h"
#include "match/fate/loss/packet_balance.h"
#include "match/input/affinity.h"
#include "match/input/translation.h"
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
  Sighting seen;
  int rank = 0;
  bool may_be_a_branch = false;  ///< The later stops may be of another copy.
};
using Stops = boost::container::small_vector<Stop, 8>;

/// Leaves room for every hop limit between two stages.
constexpr int rank_of(Stage stage) { return stage * 2 * UINT8_MAX; }

/// The usual one with which its sender began, if any.
std::optional<int> first_hop_limit(const Sighting& seen) {
  const std::optional<uint8_t> hops = packet::hops_taken(hop_limit_of(seen));
  return hops ? std::optional(hop_limit_of(seen) + *hops) : std::nullopt;
}

/// Empty if the packet has a twin. `far_key` is that of its arrival, which differs behind a NAT.
Stops stops_of(const Window& window, const Group& group, uint64_t far_key) {
  const Route& route = window.route;
  Stops stops;
  bool is_copied = is_multicast(route, group.flow);
  for (Stage stage = 0; stage < stage_count; ++stage) {
    const auto all = route.stages[stage] != 0 ? group.within(stage, window.slots) : std::span<const Sighting>();
    if (all.empty()) continue;
    const Sighting* lone = lone_sighting(all, copy_spacing + window.slack);
    if (lone == nullptr) return {};
    is_copied |= all.size() > 1 && (stage == route.departure_stage() || stage == route.arrival_stage());
    stops.push_back({*lone, rank_of(stage)});
  }
  const auto departures = group.within(route.departure_stage(), window.slots);
  if (route.through == nullptr || departures.empty()) return stops;
  Crowd on_the_way;
  for (const uint64_t key : std::set{group.key, far_key}) {
    const Group* passing = route.through->groups().find(key);
    if (passing == nullptr) continue;
    for (const Sighting& seen : passing->within(passing_stage, window.slots)) {
      on_the_way.push_back(seen);
      if (key != group.key) make_alike(on_the_way.back(), departures.front());
    }
  }
  // A firewall may have raised the hop limit, if the first tap by that is on another carrier than the packet left by,
  // or has it further from its sender than a later one.
  const auto first = std::ranges::max_element(on_the_way, {}, hop_limit_of);
  const Node source = departures.front().node;
  const bool is_in_order = first != on_the_way.end() && affinity(route, source, first->node) >= 0 &&
                           std::ranges::all_of(on_the_way, [&](const Sighting& seen) {
                             return first_hop_limit(seen) == first_hop_limit(*first);
                           });
  // Two sightings on one side of a hub's router are two copies, and later stops may be of either.
  is_copied |= std::ranges::any_of(on_the_way, [&](const Sighting& seen) {
    const auto is_there = [&](const Sighting& other) { return route.taps[seen.node].site.contains(other.node); };
    return std::ranges::count_if(on_the_way, is_there) > 2;
  });
  for (const Sighting& seen : on_the_way) {
    const bool was_routed_on = std::ranges::any_of(on_the_way, [&](const Sighting& other) {
      return route.taps[seen.node].site.contains(other.node) && hop_limit_of(other) != hop_limit_of(seen);
    });
    stops.push_back(
        {seen, rank_of(destination_handoffs) - 1 - hop_limit_of(seen), is_copied || !was_routed_on || !is_in_order});
  }
  return stops;
}

using Pair = std::pair<Node, Node>;

/// From the source's hand-offs to the destination's. An end whose hand-offs have no source is stood for by its edges.
Window between_sources(const Route& route, Second second, const NodeSet& with_sources) {
  const auto choose = [&](Stage inner, Stage edges) {
    return (route.stages[inner] & with_sources) == 0 && (route.stages[edges] & with_sources) != 0 ? edges : inner;
  };
  return {route, choose(route.departure_stage(), source_edges), choose(route.arrival_stage(), destination_edges),
          second, first_horizon(second)};
}

bool is_thin(const Window& window) {
  return records_in(window.route.track->blocks(window.from, window.slots)) <= spot_checks;
}

/// Holds some probes' sources against the order in which packets passed them.
class Comparison {
 public:
  Comparison(const Window& window, const NodeSet& probes) : window_(window) {
    const Route& route = window_.route;
    const Second second = window_.second;
    route.track->join(second, window_.slots);
    if (route.through != nullptr) route.through->join(second, window_.slots);
    for_each_node(probes, [&](Node node) {
      const Tap& tap = route.taps[node];
      timelines_.emplace(
          node, tap.memo->timeline(tap.probe->id, second, window_.slots, [&] { return clock_of(tap, window_.slots); }));
    });
  }

  /// Whether some packet of the second arrived too soon. Those that a NAT renamed are paired only where there are
  /// several or a probe has no others, since that is dear. Multicast stands for no others: it times no hub.
  [[nodiscard]] bool is_amiss() {
    bool found = false;
    size_t missing = 0;
    NodeSet lacking = 0;
    NodeSet crossing = 0;
    for_each_sample(window_.route.track->blocks(window_.from, window_.own_slots), spot_checks,
                    [&](const Group& group, const Block& block) {
                      if (group.within(window_.to, window_.slots).empty()) {
                        ++missing;
                        lacking |= only(block.node);
                      } else if (!is_multicast(window_.route, group.flow)) {
                        crossing |= only(block.node);
                      }
                    });
    if (missing >= several || (lacking & ~crossing) != 0) {
      for (const Translation::Move& move : translation_.emplace(window_, *window_.route.track).moves())
        far_keys_[move.target] = move.source->key;
    }
    sample(window_.own_slots, spot_checks, [&](Pair, HeadStart one) { found |= one.size > 0; });
    return found;
  }

  /// For each two probes that the packets of `slots` set at odds, how far the first is surely ahead.
  /// `is_all_there_is` if no more packets can be had by reading further back.
  [[nodiscard]] std::map<Pair, Time> leads(SlotRange slots, bool is_all_there_is) const {
    std::map<Pair, Time> leads;
    std::map<Pair, std::vector<HeadStart>> pairs;
    sample(slots, ClockAgreement::most_witnesses, [&](Pair pair, HeadStart one) { pairs[pair].push_back(one); });
    // A thin lane's packets may each pass other probes, so those of two sites bear each other out.
    using Sites = std::pair<config::SiteId, config::SiteId>;
    const auto sites_of = [&](Pair pair) {
      return Sites(window_.route.taps[pair.first].probe->site, window_.route.taps[pair.second].probe->site);
    };
    std::map<Sites, std::set<Time>> early_packets;
    std::set<Sites> with_timely_packets;
    for (auto& [pair, head_starts] : pairs) {
      std::ranges::sort(head_starts, {}, &HeadStart::size);
      // A wrong clock moves every packet, so three in four must show it.
      const std::span most = std::span(head_starts).subspan(head_starts.size() / 4);
      if (head_starts.front().size <= 0) with_timely_packets.insert(sites_of(pair));
      if (most.front().size <= 0) continue;
      leads[pair] = most.front().size;
      for (const HeadStart& one : most) early_packets[sites_of(pair)].insert(one.at);
    }
    std::erase_if(leads, [&](const auto& lead) {
      const std::set<Time>& times = early_packets[sites_of(lead.first)];
      // Where every packet that there is shows it, a wrong source fits as well as a missed twin does.
      if (is_all_there_is && !with_timely_packets.contains(sites_of(lead.first))) return false;
      return times.size() < several || *times.rbegin() - *times.begin() < shortest_lie;
    });
    return leads;
  }

 private:
  /// How much sooner a packet surely arrived than it could have. It was first seen `at`.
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
      const auto renamed = far_keys_.find(&group);
      const Stops stops = stops_of(window_, group, renamed != far_keys_.end() ? renamed->second : group.key);
      for (const Stop& near : stops) {
        const auto sent = near.may_be_a_branch ? std::nullopt : true_time(near.seen);
        for (const Stop& far : stops) {
          if (!sent || far.rank <= near.rank || !same_bytes(near.seen, far.seen)) continue;
          if (const auto arrived = true_time(far.seen)) {
            const Pair pair(+near.seen.node, +far.seen.node);
            const clock::Us least =
                clock::min_delay_between(*window_.route.network, timelines_.at(pair.first), timelines_.at(pair.second));
            visit(pair, {stops.front().seen.at(), static_cast<Time>(std::ceil(sent->low + least - arrived->high))});
          }
        }
      }
    });
  }

  Window window_;
  boost::container::flat_map<Node, clock::Timeline> timelines_;
  std::optional<Translation> translation_;
  boost::unordered_flat_map<const Group*, uint64_t> far_keys_;
};

std::map<Pair, Time> leads_on(const Route& route, Second second, const NodeSet& probes) {
  Window window = between_sources(route, second, probes);
  {
    Comparison lately(window, probes);
    if (!lately.is_amiss()) return {};
    std::map<Pair, Time> leads = lately.leads(window.witness_slots(), false);
    if (!leads.empty() || !is_thin(window)) return leads;
  }
  // A thin lane takes longer to show it several times.
  window.slots = window.deep_slots(window.longest_memory());
  Comparison far_back(window, probes);
  return far_back.is_amiss() ? far_back.leads(window.slots, true) : std::map<Pair, Time>();
}

/// The notices against a probe's source that are known so far.
std::vector<Contradiction> charges_against(const Route& route, Node node, Second second) {
  std::vector<Contradiction> charges;
  const auto note = [&](const TapDoubt& doubt) {
    if (doubt.kind == batch::Notice::Kind::wrong_source && std::abs(Contradiction::in(doubt).lead) <= largest_lead)
      charges.push_back(Contradiction::in(doubt));
  };
  // A probe writes each notice once a second, if it has room.
  for (const Held& held : route.taps[node].holdings->batches({first_slot_of(second - 2), first_horizon(second)})) {
    for (const batch::Notice& notice : held.header->notices) note(doubt_of(notice));
  }
  if (route.reviews != nullptr && route.reviews->contains(route.taps[node].probe->id))
    std::ranges::for_each(route.reviews->at(route.taps[node].probe->id).doubts_in(second), note);
  return charges;
}

uint32_t site_tag_of(const Route& route, Node node) { return Contradiction::tag_of(route.taps[node].probe->site); }

/// Turns the leads between a lane's probes into disputes.
class Court {
 public:
  Court(const Window& window, std::map<Pair, Time> leads) : window_(window), leads_(std::move(leads)) {
    // No clock is both ahead of another and behind it, so the order of those two stops is wrong.
    std::erase_if(leads_, [all = leads_](const auto& one) {
      return all.contains({one.first.second, one.first.first});
    });
  }

  std::vector<Dispute> run() {
    for (const auto& [pair, lead] : leads_) {
      // The probes of a path's ends are compared by their hop samples, of all lanes at once.
      if (!route_.taps[pair.first].site.contains(pair.second) || !route_.on_the_way.contains(pair.first)) continue;
      for (const Node node : {pair.first, pair.second}) {
        lies_at_hubs_[node] = std::max(lies_at_hubs_[node], lead);
        disputes_.push_back({node, {.lead = lead}});
      }
    }
    for (const auto& [pair, lead] : leads_) {
      if (route_.taps[pair.first].site.contains(pair.second)) continue;
      judge(pair.first, pair.second, lead);
      judge(pair.second, pair.first, -lead);
    }
    return std::move(disputes_);
  }

 private:
  /// Whether its own site or the collectors show that the probe can have this lead.
  [[nodiscard]] bool is_caught_at_home(Node node, Time lead) const {
    const auto held = route_.taps[node].holdings->batches(window_.slots);
    Time lie = lies_at_hubs_[node];
    for (const Held& one : held) lie = std::max(lie, one.lie);
    // A hub's edges are not at hand, and a notice rounds its lead down.
    for (const Contradiction& charge : charges_against(route_, node, window_.second)) {
      if (lie == 0 && charge.site == 0) lie = charge.lead + slot_time;
    }
    // A lie is understated by its hop's delay.
    return (lie > 0 && lie + in_micros(batch::fold_window) >= std::abs(lead)) ||
           std::ranges::any_of(held, &Held::disputes_collectors);
  }

  /// Whether anyone but `accuser` shows that.
  [[nodiscard]] bool is_caught_elsewhere(Node node, Time lead, Node accuser) const {
    const std::vector<Contradiction> charges = charges_against(route_, node, window_.second);
    const auto stands = [&](const Contradiction& charge) {
      const auto withdraws_it = [&](const Contradiction& other) {
        return other.site == charge.site && other.is_acquittal();
      };
      return charge.site != 0 && charge.site != site_tag_of(route_, accuser) && (charge.lead > 0) == (lead > 0) &&
             std::ranges::none_of(charges, withdraws_it);
    };
    return is_caught_at_home(node, lead) || std::ranges::any_of(charges, stands);
  }

  /// For a probe that is `lead` ahead of one at another site.
  void judge(Node node, Node other, Time lead) {
    // Its own site's probes have been told apart already.
    if (is_caught_at_home(node, lead)) return;
    const uint32_t accuser = site_tag_of(route_, other);
    const bool is_between_ends = ((only(node) | only(other)) & route_.on_the_way) == 0;
    const bool is_measured_elsewhere =  // By leads_between_sites().
        is_between_ends && std::abs(lead) >= lie_tolerance + window_.slack && has_unchecked_sources(window_);
    // One fault explains all if only the other has been caught elsewhere too.
    if (is_caught_elsewhere(other, -lead, node) && !is_caught_elsewhere(node, lead, other)) {
      if (std::ranges::count(charges_against(route_, node, window_.second), accuser, &Contradiction::site) > 0)
        tell_site(node, Contradiction::acquittal(accuser));
    } else if (!is_measured_elsewhere) {
      tell_site(node, Contradiction::slight(accuser, lead));
    }
  }

  /// A site's probes may share one receiver.
  void tell_site(Node node, Contradiction what) {
    for_each_node(route_.taps[node].site, [&](Node one) {
      if (source_of(window_, one) != Source::none) disputes_.push_back({one, what});
    });
  }

  const Window& window_;
  const Route& route_ = window_.route;
  std::map<Pair, Time> leads_;
  ByNode<Time> lies_at_hubs_;
  std::vector<Dispute> disputes_;
};

/// Silence clears nobody: what a site has said of the `reported` probes stands while one of its own sends no batches.
std::vector<Dispute> upheld(const Route& route, Second second, const NodeSet& reported) {
  NodeSet silent = 0;
  for_each_node(route.departures() | route.on_the_way | route.arrivals(), [&](Node node) {
    if (route.taps[node].holdings->batches({first_slot_of(second - 1), first_horizon(second)}).empty())
      silent |= only(node);
  });
  std::vector<Dispute> disputes;
  for_each_node(silent != 0 ? reported : 0, [&](Node node) {
    for (const Contradiction& charge : charges_against(route, node, second)) {
      if (charge.is_slight() && charge.is_by_a_site_of(route, silent)) disputes.push_back({node, charge});
    }
  });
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
  if (with_sources == 0 || (reported & ~compared) == 0) return {};
  std::vector<Dispute> disputes = upheld(route, second, with_sources & ~compared);
  compared |= reported;
  if (((route.departures() | route.arrivals()) & ~reported) != 0) return disputes;

  std::map<Pair, Time> leads = leads_on(route, second, with_sources);
  if (leads.empty()) return disputes;
  // Only one direction's transit shows which of a hub's probes disagree.
  leads.merge(leads_on(route.reversed(), second, with_sources));
  const Window window = between_sources(route, second, route.departures() | route.arrivals());
  for (Dispute dispute : Court(window, std::move(leads)).run()) {
    if (is_thin(window) && !dispute.what.is_acquittal()) dispute.stands_for = window.longest_memory() / slot_time;
    disputes.push_back(dispute);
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
