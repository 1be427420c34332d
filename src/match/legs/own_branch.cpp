#include "match/legs/own_branch.h"

namespace sojourn::match {
namespace {

NodeSet nodes_of(const auto& visits) {
  NodeSet nodes = 0;
  for (const Visit& visit : visits) nodes |= visit.nodes;
  return nodes;
}

/// What one hub saw of the packet.
struct Stop {
  NodeSet site = 0;
  NodeSet blind = 0;
  Journey came;
  Journey went;
  bool is_routed = false;  ///< Their hop limits tell the two apart. If not, `came` has all that may be comings.

  [[nodiscard]] const Visit& first() const { return came.empty() ? went.front() : came.front(); }
};

/// A hub's part in a branch. Either side may have been missed.
struct Passage {
  const Stop* stop = nullptr;  ///< Null for the source, and for a hub that saw nothing.
  Journey came;
  const Visit* went = nullptr;
  NodeSet blind_hub = 0;  ///< The probes of such a hub.

  [[nodiscard]] const Visit& last() const { return went != nullptr ? *went : came.front(); }
};

/// Where a branch goes next. The arrival's hop limit is not known, and is 0.
struct Target {
  NodeSet nodes = 0;
  uint8_t hop_limit = 0;
  Time at = 0;
};

/// A branch of a missing packet.
struct DeadEnd {
  Branch branch;
  NodeSet passed = 0;  ///< The source's hand-off, and all the probes of the hubs.
  Node node = 0;
  bool is_in_a_hub = false;
  bool fits_the_signs = true;
  bool passes_others_on = false;
  bool is_before_a_taker = false;  ///< It would next have come to a hub that takes the group, and never saw it.
  bool is_before_the_receiver = false;
  bool is_far_fetched = false;  ///< It would next have come to a hub that has no sign of the group.
  NodeSet idle_exits = 0;  ///< Those towards the receiver that lack it, of its hub or of those that it did not reach.
  bool has_other_exits = false;  ///< By which that hub did send it there.
  NodeSet unreached_exits = 0;   ///< The second kind of idle ones.
};

/// Keeps those for which it holds, unless there are none.
bool narrow(std::vector<DeadEnd>& ends, const auto& holds) {
  if (std::ranges::none_of(ends, holds)) return false;
  std::erase_if(ends, std::not_fn(holds));
  return true;
}

class BranchFinder {
 public:
  BranchFinder(const Route& route, GroupWays& ways, const Customs& customs, Time slack, const BranchQuestion& packet)
      : route_(route), ways_(ways), customs_(customs), slack_(slack), packet_(packet), left_(nodes_of(packet.sent)) {
    Journey visits = packet.on_the_way;
    sort_by_hops(visits);
    for (const Visit& visit : visits) add_to_its_stop(visit);
    for (Stop& stop : stops_) {
      if (!stop.is_routed) set_goings_apart(stop);
    }
    left_at_ = !packet.sent.empty() ? packet.sent.front().at() : !visits.empty() ? visits.front().at() : 0;
  }

  Branch find() {
    const Visit* arrival = packet_.arrival;
    return arrival != nullptr ? branch_to({arrival->nodes, 0, arrival->at()}, {}, 0) : branch_of_a_missing_packet();
  }

 private:
  void add_to_its_stop(const Visit& visit) {
    const NodeSet site = route_.taps[visit.node()].site;
    auto stop = std::ranges::find(stops_, site, &Stop::site);
    if (stop == stops_.end()) stop = stops_.insert(stop, {site, customs_.unsighted_at(route_, visit, slack_)});
    stop->is_routed |= !stop->came.empty() && visit.hop_limit < stop->came.front().hop_limit;
    (stop->is_routed ? stop->went : stop->came).push_back(visit);
  }

  /// A hub that missed a packet's coming shows its goings with one hop limit, as if it had bridged it.
  void set_goings_apart(Stop& stop) const {
    const NodeSet senders = (left_ != 0 ? left_ : route_.departures()) | (route_.on_the_way & ~stop.site);
    const auto may_be_its_coming = [&](const Visit& one) {
      if (const std::optional<Role> role = customs_.role_of(packet_.flow, one)) return role == Role::comes;
      return best_affinity(route_, senders, one.nodes) >= std::min(0, best_affinity(route_, senders, stop.blind));
    };
    const auto goings = std::stable_partition(stop.came.begin(), stop.came.end(), may_be_its_coming);
    stop.went.assign(goings, stop.came.end());
    stop.came.erase(goings, stop.came.end());
  }

  /// With the frame that left by the best of `exits`, if one did.
  [[nodiscard]] Passage passage_by(const Stop& stop, NodeSet exits, NodeSet next) const {
    Passage passage{&stop, stop.came};
    const auto choose_among = [&](const Journey& visits, const auto& may_be_it) {
      for (const Visit& one : visits) {
        if (!exits.contains(one.node()) || !may_be_it(one)) continue;
        if (passage.went == nullptr ||
            best_affinity(route_, one.nodes, next) > best_affinity(route_, passage.went->nodes, next))
          passage.went = &one;
      }
    };
    choose_among(stop.went, [](const Visit&) { return true; });
    if (stop.is_routed || passage.went != nullptr || stop.came.size() < 2) return passage;
    // It may have bridged the packet. Its order is then for the clocks to say.
    const NodeSet together = customs_.before_the_router(stop.came.front().node());
    choose_among(stop.came, [&](const Visit& one) {
      return !together.contains(one.node()) && (&one != &stop.came.front() || (nodes_of(stop.came) & ~exits) != 0);
    });
    if (passage.went != nullptr) passage.came.erase(std::ranges::find(passage.came, passage.went->seen, &Visit::seen));
    return passage;
  }

  [[nodiscard]] static int fall_in(const Passage& passage) {
    return passage.went != nullptr && !passage.came.empty() ? passage.came.front().hop_limit - passage.went->hop_limit
                                                            : 0;
  }

  /// How well a site explains the next sighting. Greater is better.
  struct Rank {
    bool is_allowed = false;
    bool is_seen_to_send = true;
    bool may_have_sent = true;  ///< It was, or its tap may have missed that.
    bool has_the_hops = true;
    int fit = 0;

    auto operator<=>(const Rank&) const = default;
  };

  [[nodiscard]] Rank rank_of(const Passage& passage, NodeSet exits, const Target& next) {
    const Stop& stop = *passage.stop;
    const bool is_seen = passage.went != nullptr;
    const int fit = best_affinity(route_, is_seen ? passage.went->nodes : exits, next.nodes);
    const bool may_miss = (stop.blind | (customs_.leaky() & stop.site)) != 0;
    // The packets before it, or else those after, show whether a hub with a blind tap was to pass it on.
    const auto [before, after] = customs_.ways_around(packet_.flow, left_at_);
    const NodeSet mates = customs_.mates_of(stop.first().node());
    const bool was_to_pass =
        (before.value_or(after.value_or(ShownWay())).taken & stop.site) != 0 && (mates == 0 || (mates & exits) != 0);
    return {fit >= 0, is_seen || (may_miss && was_to_pass), is_seen || may_miss,
            next.hop_limit != 0 || ways_.has_hops_for(packet_.flow, stop.site, next.nodes, fall_in(passage)), fit};
  }

  /// The hub that sent it to the target, or else the source.
  [[nodiscard]] Passage feeder_of(const Target& next, NodeSet passed) {
    const Visit* sent = copy_for(next.nodes);
    const int direct = best_affinity(route_, sent != nullptr ? sent->nodes : route_.departures(), next.nodes);
    Passage best;
    Rank best_rank{.is_allowed = direct >= 0, .fit = direct};
    NodeSet seers = passed;
    for (const Stop& stop : stops_) {
      seers |= stop.site;
      if ((stop.site & passed) != 0) continue;
      NodeSet exits = ways_.feeders(next.nodes) & stop.site;
      if (exits == 0) exits = nodes_of(stop.went);
      Passage passage = passage_by(stop, exits, next.nodes);
      if (exits == 0 || (passage.went == nullptr && passage.came.empty()) || passage.last().hop_limit < next.hop_limit)
        continue;
      const Rank rank = rank_of(passage, exits, next);
      if (rank < best_rank || (rank == best_rank && !wins_a_tie(passage, best, sent, next))) continue;
      best = std::move(passage);
      best_rank = rank;
    }
    if (best_rank.is_allowed && best_rank.may_have_sent) return best;
    const NodeSet blind =
        customs_.blind().nodes(left_at_ - slack_, next.at + slack_) & ways_.feeders(next.nodes) & ~seers;
    return blind != 0 ? Passage{.blind_hub = route_.taps[first_of(blind)].site} : best;
  }

  /// Between two sites that both sent it by the carrier on which it came. So this never chooses between carriers.
  [[nodiscard]] bool wins_a_tie(const Passage& one, const Passage& best, const Visit* sent, const Target& next) const {
    const Visit* other = best.stop != nullptr ? &best.last() : sent;
    if (other == nullptr) return true;
    if (one.stop->is_routed) {
      const bool are_abreast =
          one.last().hop_limit == other->hop_limit && std::max(one.last().at(), other->at()) <= next.at + slack_;
      const int lean = customs_.feeders().compare(route_.track->flow(packet_.flow).dst, one.last().node(),
                                                  other->node(), first_of(next.nodes), are_abreast);
      if (lean != 0) return lean > 0;
      // A wrong clock must not hide a hub.
      if (best.stop == nullptr) return true;
    }
    return one.last().at() <= next.at + slack_;
  }

  [[nodiscard]] const Visit* copy_for(NodeSet next) const {
    const auto fit = [&](const Visit& one) { return best_affinity(route_, only(one.node()), next); };
    return packet_.sent.empty() ? nullptr : &*std::ranges::max_element(packet_.sent, {}, fit);
  }

  /// Adds its sightings, and gives where the branch came to it.
  static Target enter(const Passage& passage, Journey& visits) {
    visits.insert(visits.end(), passage.came.begin(), passage.came.end());
    if (passage.went != nullptr) visits.push_back(*passage.went);
    const Stop& stop = *passage.stop;
    if (passage.came.empty())
      return {stop.blind != 0 ? stop.blind : stop.site, passage.went->hop_limit, passage.went->at()};
    const Visit& came = passage.came.front();
    return {nodes_of(passage.came) | (stop.is_routed ? 0 : stop.blind), came.hop_limit, came.at()};
  }

  [[nodiscard]] Branch branch_to(Target next, Journey visits, NodeSet passed) {
    for (;;) {
      const Passage passage = feeder_of(next, passed);
      if (passage.stop != nullptr) {
        passed |= passage.stop->site;
        next = enter(passage, visits);
      } else if (passage.blind_hub != 0) {
        passed |= passage.blind_hub;
        next.nodes = passage.blind_hub & route_.on_the_way;
      } else {
        return {copy_for(next.nodes), std::move(visits)};
      }
    }
  }

  DeadEnd dead_end_at(const Passage& passage) {
    Journey visits;
    const Target next = enter(passage, visits);
    DeadEnd end{branch_to(next, std::move(visits), passage.stop->site), 0, passage.last().node(),
                passage.went == nullptr};
    if (end.branch.sent != nullptr) end.passed = only(end.branch.sent->node());
    for (const Visit& visit : end.branch.on_the_way) end.passed |= route_.taps[visit.node()].site;
    return end;
  }

  /// Those at a hub that saw the packet, and may feed some of `entries` by these exits.
  void add_dead_ends(const Stop& stop, NodeSet exits, NodeSet entries, std::vector<DeadEnd>& ends) {
    const auto has_hops = [&](NodeSet by, int fall) {
      NodeSet fed = 0;
      for_each_node(entries, [&](Node entry) { fed |= (ways_.feeders(only(entry)) & by) != 0 ? only(entry) : 0; });
      return ways_.has_hops_for(packet_.flow, stop.site, fed, fall);
    };
    NodeSet used = 0;
    for (Passage passage = passage_by(stop, exits, entries); passage.went != nullptr;
         passage = passage_by(stop, stop.is_routed ? exits & ~used : 0, entries)) {
      used |= passage.went->nodes;
      ends.push_back(dead_end_at(passage));
      ends.back().fits_the_signs = has_hops(passage.went->nodes, fall_in(passage));
    }
    if (stop.came.empty()) return;
    // Of its exits that may lead to the receiver, the one that lacks the packet may be the one that does.
    const NodeSet idle = exits & ~used & ~nodes_of(stop.came) & ways_.exits_of_hub(packet_.flow, stop.site, left_at_);
    if (used != 0 && idle == 0) return;
    DeadEnd& end = ends.emplace_back(dead_end_at({&stop, stop.came}));
    end.idle_exits = used != 0 ? idle : exits;
    end.has_other_exits = used != 0;
    const bool may_turn_round = (exits & nodes_of(stop.came)) != 0;
    end.fits_the_signs = (idle != 0 || may_turn_round || !ways_.has_signs(packet_.flow, stop.site)) &&
                         has_hops(exits, idle != 0 ? 0 : 1);
    end.passes_others_on = used == 0 && customs_.role_of(packet_.flow, stop.came.front()) == Role::comes &&
                           (customs_.mates_of(end.node) & exits) != 0;
  }

  /// Works back from those entries, through the hubs that it did not reach.
  std::vector<DeadEnd> dead_ends_before(NodeSet entries) {
    std::vector<DeadEnd> ends;
    NodeSet takers = 0;
    NodeSet unreached_exits = 0;
    for (NodeSet unreached = 0; entries != 0;) {
      const size_t known = ends.size();
      const bool is_before_a_hub = unreached != 0;
      const NodeSet exits = ways_.feeders(entries);
      for (const Visit& sent : packet_.sent) {
        if (exits.contains(sent.node())) ends.push_back({{&sent}, only(sent.node()), sent.node()});
      }
      if (left_ == 0 && (exits & route_.departures()) != 0)
        ends.push_back({.node = first_of(exits & route_.departures())});
      NodeSet earlier = 0;
      const NodeSet before_takers = ways_.feeders(takers);
      const NodeSet idle_further_on = unreached_exits;
      for (NodeSet hubs = exits & route_.on_the_way & ~unreached; hubs != 0;) {
        const NodeSet site = route_.taps[first_of(hubs)].site;
        hubs &= ~site;
        if (const auto stop = std::ranges::find(stops_, site, &Stop::site); stop != stops_.end()) {
          add_dead_ends(*stop, exits & site, entries, ends);
        } else {
          unreached |= site;
          unreached_exits |= exits & site;
          earlier |= ways_.entries_of_hub(packet_.flow, site & route_.on_the_way, left_at_);
          takers |= ways_.has_signs(packet_.flow, site) ? earlier & site : 0;
        }
      }
      for (DeadEnd& end : std::span(ends).subspan(known)) {
        end.is_before_a_taker = before_takers.contains(end.node);
        end.unreached_exits = end.is_before_a_taker ? idle_further_on : 0;
        end.is_before_the_receiver = !is_before_a_hub;
        end.is_far_fetched = is_before_a_hub && !end.is_before_a_taker;
      }
      entries = earlier;
    }
    // A guess at which site fed a further hub can blame the wrong carrier only if there are two.
    const auto carrier_of = [&](const DeadEnd& end) -> const std::string& {
      return route_.taps[end.node].probe->carrier;
    };
    if (std::ranges::adjacent_find(ends, std::not_equal_to(), carrier_of) != ends.end()) {
      for (DeadEnd& end : ends) end.idle_exits |= end.unreached_exits;
    }
    return ends;
  }

  /// Whether a packet that arrived that way would have come to the dead end, for all that the taps saw of this one.
  [[nodiscard]] bool leads_to(const ShownWay& way, const DeadEnd& end) const {
    // Which of two sites fed that packet may be a guess. A hub that sent it this way, and not this one, may be the one.
    if (end.fits_the_signs && (way.seen & end.idle_exits) != 0) return true;
    NodeSet passed = way.taken & left_;
    for (const Stop& stop : stops_) passed |= (way.taken & stop.site) != 0 ? stop.site : 0;
    // A blind source shows no hand-off.
    const NodeSet compared = left_ != 0 && (way.taken & route_.departures()) != 0 ? ~NodeSet{0} : ~route_.departures();
    return (end.passed & compared) == (passed & compared) && !end.has_other_exits;
  }

  /// Each sender may have a tree of its own. But one that has lost only a packet or two has no other guide than the
  /// rest, and is like them for all that chance can show.
  [[nodiscard]] Tree tree() const {
    const FlowKey& flow = route_.track->flow(packet_.flow);
    const Tree own{flow.dst, flow.src};
    const bool borrows =
        customs_.ways_shown(own, packet_.flow, left_at_).empty() && ways_.samples_of(packet_.flow) <= 2;
    return borrows ? Tree(flow.dst, Address()) : own;
  }

  [[nodiscard]] std::vector<ShownWay> ways_shown() const { return customs_.ways_shown(tree(), packet_.flow, left_at_); }

  /// On the way to a hub, the exits of the hubs beyond it are known only as having seen the packets that arrived.
  [[nodiscard]] ShownWay others_copies() const {
    ShownWay others = customs_.others_copies(tree());
    if (may_pass_on(route_, packet_.flow)) others.seen |= others.reached;
    return others;
  }

  /// False if no packet that arrived shows the way.
  bool narrow_to_shown_ways(std::vector<DeadEnd>& ends) const {
    const auto [before, after] = customs_.ways_around(packet_.flow, left_at_);
    std::vector<ShownWay> shown = ways_shown();
    // A blind source shows none of the packets that went direct, before the first that a hub passed on.
    if (left_ == 0 && !shown.empty() && !before) shown.emplace_back();
    const auto is_shown = [&](const DeadEnd& end) {
      return std::ranges::any_of(shown, [&](const ShownWay& way) { return leads_to(way, end); });
    };
    // The way may have changed since the last packet that arrived, or before the next. A hub that sends this one
    // towards the receiver, and did not send those, shows so. So does one that those did not reach.
    const ShownWay others = others_copies();
    const auto is_a_new_way = [&](const DeadEnd& end) {
      const auto passed_there = [&](const ShownWay& way) {
        return (end.is_in_a_hub ? way.reached : way.seen).contains(end.node);
      };
      return end.fits_the_signs && route_.on_the_way.contains(end.node) && std::ranges::none_of(shown, passed_there) &&
             !passed_there(others);
    };
    return std::ranges::any_of(ends, is_shown) &&
           narrow(ends, [&](const DeadEnd& end) { return is_shown(end) || is_a_new_way(end); });
  }

  /// Those that the packet's way may have led to. Empty if no chain fits.
  std::vector<DeadEnd> likely_dead_ends(NodeSet entries) {
    std::vector<DeadEnd> ends = dead_ends_before(entries);
    if (ends.empty()) ends = dead_ends_before(route_.arrivals());
    // A circuit that leads to this receiver alone has lost what entered it, whatever became of other copies.
    const auto is_its_own_circuit = [&](const DeadEnd& end) {
      return !end.is_in_a_hub && end.passed != 0 && ways_.sole_ends(end.node) != 0;
    };
    if (!narrow(ends, is_its_own_circuit) && !narrow_to_shown_ways(ends)) {
      narrow(ends, [](const DeadEnd& end) { return end.fits_the_signs; });
      narrow(ends, [](const DeadEnd& end) { return end.passes_others_on; });
    }
    return ends;
  }

  /// The receiver's other hand-offs to which a hub sent the packet, unless that copy is known to be for other
  /// receivers. The receiver may have moved there with no sign, or too lately for its taps to have listed one.
  NodeSet other_entries(NodeSet entries, const std::vector<DeadEnd>& ends) {
    const std::vector<ShownWay> shown = ways_shown();
    NodeSet exits = 0;
    for (const Stop& stop : stops_) {
      if ((nodes_of(stop.went) & ways_.feeders(entries)) != 0) continue;  // It did leave by the known way.
      // A hub that sent it on is blamed only if it remembers another exit to this receiver.
      const bool is_accused = std::ranges::all_of(
          ends, [&](const DeadEnd& end) { return end.is_in_a_hub && stop.site.contains(end.node); });
      const bool may_be_for_others =
          has_other_receivers(route_, packet_.flow) &&
          (!is_accused || (ways_.exits_of_hub(packet_.flow, stop.site, left_at_) & ways_.feeders(entries)) != 0);
      NodeSet for_others =
          shown.empty() && may_be_for_others ? leading_elsewhere(route_, nodes_of(stop.went)) : others_copies().seen;
      for (const ShownWay& way : shown) for_others &= ~way.own_exits;
      exits |= nodes_of(stop.went) & ~for_others & ~ways_.feeders(entries);
    }
    NodeSet others = 0;
    for_each_node(exits != 0 ? route_.arrivals() & ~entries : 0,
                  [&](Node entry) { others |= (ways_.feeders(only(entry)) & exits) != 0 ? only(entry) : 0; });
    return others;
  }

  Branch branch_of_a_missing_packet() {
    Passed passed{.went = left_, .sent = left_at_};
    for (const Stop& stop : stops_) passed.went |= nodes_of(stop.went);
    const NodeSet entries = ways_.entries(packet_.flow, passed);
    std::vector<DeadEnd> ends = likely_dead_ends(entries);
    if (const NodeSet others = other_entries(entries, ends)) ends = likely_dead_ends(entries | others);
    if (ends.empty()) return off_every_chain();
    const DeadEnd& best = *std::ranges::max_element(ends, {}, [](const DeadEnd& end) {
      return std::tuple(!end.is_in_a_hub, !end.is_far_fetched, end.branch.on_the_way.size());
    });
    const Tap& tap = route_.taps[best.node];
    const auto has_the_same_culprit = [&](const DeadEnd& other) {
      if (other.is_in_a_hub) return best.is_in_a_hub && tap.site.contains(other.node);
      const bool was_seen_to_deliver = (best.branch.sent != nullptr && best.branch.sent->node() == other.node) ||
                                       std::ranges::any_of(best.branch.on_the_way, [&](const Visit& one) {
                                         return one.node() == other.node && &one != &best.branch.on_the_way.front();
                                       });
      // One frame may be for a hub and for the receiver, and the hub's copies for others.
      const bool may_have_forked =
          other.is_before_a_taker ||
          (other.is_before_the_receiver && has_other_receivers(route_, packet_.flow) && ways_shown().empty());
      return (was_seen_to_deliver && !may_have_forked) || route_.taps[other.node].probe->carrier == tap.probe->carrier;
    };
    Branch branch = best.branch;
    branch.is_sure = std::ranges::all_of(ends, has_the_same_culprit);
    return branch;
  }

  /// No chain of the network file fits. With no other copy, it can have been lost only after its last sighting.
  [[nodiscard]] Branch off_every_chain() const {
    const auto is_one_copy = [](const Stop& stop) { return stop.came.size() == 1 && stop.went.size() <= 1; };
    const bool is_sure = packet_.sent.size() == 1 && std::ranges::all_of(stops_, is_one_copy);
    return {packet_.sent.empty() ? nullptr : packet_.sent.data(), is_sure ? packet_.on_the_way : Journey(), is_sure};
  }

  const Route& route_;
  GroupWays& ways_;
  const Customs& customs_;
  Time slack_;
  const BranchQuestion& packet_;
  NodeSet left_;
  Time left_at_ = 0;
  boost::container::small_vector<Stop, 2> stops_;  // Those that it passed first come first.
};

}  // namespace

Branch own_branch(const Route& route, GroupWays& ways, const Customs& customs, Time slack,
                  const BranchQuestion& packet) {
  return BranchFinder(route, ways, customs, slack, packet).find();
}

}  // namespace sojourn::match
