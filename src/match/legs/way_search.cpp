#include "match/legs/way_search.h"

namespace sojourn::match {
namespace {

/// Hubs that all bridge a packet within their clocks' errors could have passed it on in any order.
constexpr int most_tries_of_a_search = 4096;

/// What one search may use to rule ways out. A later one does without some of it, once nothing has fitted.
struct Trust {
  bool signs = true;  ///< With `fed_by`.
  bool times = true;
  bool carriers = true;  ///< If not, two of them may meet between sites.
};

/// The end of a way, from some stop onwards.
struct WayTail {
  Way way;              ///< Its stops are last first. It has none until the packet is known to have got so far.
  bool is_gap = false;  ///< A tap missed it just before the last that was added.
  NodeSet passed = 0;   ///< The taps of the hubs that have a stop in it.

  [[nodiscard]] bool is_reached() const { return !way.stops.empty(); }
};

/// What one hub saw of the packet.
struct HubSights {
  NodeSet taps = 0;
  int top = 0;             ///< The highest hop limit, or 0 if it saw nothing.
  bool is_routed = false;  ///< Some have a lower one, and so are goings.
};

class WaySearch {
 public:
  WaySearch(const Route& route, GroupWays& ways, TreeSigns& signs, Time slack, const WayQuestion& question)
      : route_(route), ways_(ways), signs_(signs), slack_(slack), question_(question) {
    passed_.sent = visits_.front().at();
    for (const Visit& one : visits_) {
      if (route.departures().contains(one.node()) || one.hop_limit < sights_at(one.node()).top)
        passed_.went |= only(one.node());
      seers_ |= route.taps[one.node()].site & route.on_the_way;
    }
  }

  Ways run() {
    if (!is_group_) {
      for (const bool carriers : {true, false}) search({.signs = false, .carriers = carriers});
      return std::move(found_);
    }
    if (has_arrived_ || question_.is_overdue) search({});
    search({.signs = false});
    search({.signs = false, .times = false});
    // The packets show that a hub misses some, but not always at which of its taps.
    for_each_node(unsure_ & route_.on_the_way, [&](Node tap) { unsure_ |= sights_at(tap).taps; });
    if (unsure_ != question_.unsure) search({.signs = false, .times = false});
    // Either the file's carriers meet, or a hub missed one side of it.
    unsure_ |= seers_;
    search({.signs = false, .times = false, .carriers = false});
    keep_own_copies();
    add_ways_of_stray_comings();
    return std::move(found_);
  }

 private:
  /// A packet that arrived also came to a hub which has no other receiver to get it for. Its tap may have missed the
  /// going, unless the flow's packets usually end there, as on a carrier that floods them to all its sites.
  void add_ways_of_stray_comings() {
    if (!has_arrived_ || found_.empty()) return;
    NodeSet hubs = 0;
    for (size_t visit = 0; visit < visits_.size(); ++visit) {
      const Node tap = visits_[visit].node();
      if (route_.on_the_way.contains(tap) && !is_on_a_way(visit) && !sights_at(tap).is_routed &&
          signs_.is_its_own(question_.flow, tap, Role::comes) && !signs_.usually_ends_at(question_.flow, tap))
        hubs |= sights_at(tap).taps;
    }
    if (hubs == 0) return;
    unsure_ = question_.unsure | hubs;
    walk_back(question_.entries, last_stop());
    if (tries_left_ < 0) found_.clear();
  }

  [[nodiscard]] WayTail last_stop() const {
    WayTail tail{.is_gap = has_arrived_ && question_.has_loose_arrival};
    if (has_arrived_) tail.way.stops.push_back({static_cast<uint8_t>(visits_.size() - 1)});
    return tail;
  }

  [[nodiscard]] bool is_on_a_way(size_t visit) const {
    return std::ranges::any_of(found_, [&](const Way& way) { return way.has(visit); });
  }

  /// Does nothing if an earlier one found a way.
  void search(Trust trust) {
    if (!found_.empty() || tries_left_ < 0) return;
    trust_ = trust;
    trust_.times &= question_.trusts_clocks;
    heeds_fed_by_ = trust.signs && (has_arrived_ || !signs_.belies_fed_by(question_.flow));
    NodeSet entries = question_.entries;
    if (!has_arrived_ && trust.signs) entries &= signs_.entries_due(question_.flow, passed_, unsure_);
    walk_back(entries, last_stop());
    if (tries_left_ < 0) found_.clear();
  }

  [[nodiscard]] NodeSet feeders(Node entry) {
    if (!trust_.carriers) return route_.taps[entry].partners & (route_.departures() | route_.on_the_way);
    return heeds_fed_by_ ? ways_.feeders(question_.flow, only(entry)) : ways_.feeders(only(entry));
  }

  /// From the hand-offs by which it came to a site. Hubs that leave no sighting in a way make no new one, in whichever
  /// order, so each of their entrances is tried only once.
  void walk_back(NodeSet entries, WayTail tail) {
    for (NodeSet tried = 0; entries != 0 && --tries_left_ >= 0;) {
      NodeSet unseen = 0;
      for_each_node(entries, [&](Node entry) {
        for_each_node(feeders(entry) & ~tail.passed, [&](Node exit) {
          route_.on_the_way.contains(exit) ? void(unseen |= cross_a_hub(exit, entry, tail)) : begin_at(exit, tail);
        });
      });
      entries = unseen & ~tried;
      tried |= unseen;
      tail.is_gap = tail.is_reached();
      if (tail.is_gap) tail.way.missed_by |= unseen;
    }
  }

  /// Follows the ways on which the hub saw it. Gives the entrances by which it may have crossed, or been due to cross,
  /// with no sighting.
  NodeSet cross_a_hub(Node exit, Node next, const WayTail& tail) {
    const HubSights hub = sights_at(exit);
    const bool reads_signs = trust_.signs && (unsure_ & hub.taps) == 0;
    const NodeSet due = reads_signs && !tail.is_reached() && hub.top == 0
                            ? signs_.entrances_due(question_.flow, hub.taps, passed_)
                            : hub.taps;
    NodeSet unseen = 0;
    const auto cross = [&](Node entrance, const Visit* came, const Visit* went) {
      WayTail longer = tail;
      if (!add(went, exit, Role::goes, longer) || !add(came, entrance, Role::comes, longer)) return;
      if (reads_signs && !fits_the_signs(entrance, exit, next, came, went, tail)) return;
      if (came == nullptr && went == nullptr) return void(unseen |= only(entrance));
      longer.passed |= hub.taps;
      walk_back(only(entrance), std::move(longer));
    };
    for_each_node(due, [&](Node entrance) {
      const Visit* came = seen_at(entrance, hub.top);
      if (!hub.is_routed) {
        // With one hop limit, the hub bridged it, or kept it, or missed its coming.
        const Visit* level = seen_at(exit, hub.top);
        if (came != nullptr) cross(entrance, came, exit != entrance ? level : nullptr);
        const bool may_come_unseen = (came == nullptr || exit == entrance) &&
                                     (unsure_.contains(entrance) || (level != nullptr && may_be_a_going(*level)));
        if (hub.top == 0 || may_come_unseen) cross(entrance, nullptr, level);
      } else if (came != nullptr) {
        const auto is_a_going = [&](const Visit& one) { return one.node() == exit && one.hop_limit < hub.top; };
        for (const Visit& one : visits_) {
          if (is_a_going(one)) cross(entrance, came, &one);
        }
        if (std::ranges::none_of(visits_, is_a_going)) cross(entrance, came, nullptr);
      }
    });
    return unseen;
  }

  [[nodiscard]] bool fits_the_signs(Node entrance, Node exit, Node next, const Visit* came, const Visit* went,
                                    const WayTail& tail) {
    if (!tail.is_reached() && went == nullptr && exit != entrance &&
        !signs_.may_leave_by(question_.flow, exit, passed_.sent))
      return false;
    // Only hubs give a packet's own hop limit. Elsewhere the one with which its group arrives must do.
    if ((tail.is_reached() && next_of(tail).hop_limit != 0) || ways_.sole_ends(exit) != 0) return true;
    const int fall = went == nullptr ? 1 : came == nullptr ? 0 : came->hop_limit - went->hop_limit;
    return ways_.has_hops_for(question_.flow, route_.taps[exit].site, only(next), fall);
  }

  void begin_at(Node exit, WayTail tail) {
    const Visit* sent = seen_at(exit, 0);
    if ((sent == nullptr && !unsure_.contains(exit)) || !add(sent, exit, Role::goes, tail)) return;
    Way& way = tail.way;
    if (!is_group_ && way.stops.size() != visits_.size()) return;
    if (sent == nullptr) way.missed_by |= only(exit);
    std::ranges::reverse(way.stops);
    const auto are_alike = [](WayStop one, WayStop other) {
      return one.visit == other.visit && one.role == other.role;
    };
    const auto known = std::ranges::find_if(
        found_, [&](const Way& other) { return std::ranges::equal(other.stops, way.stops, are_alike); });
    if (known == found_.end()) return found_.push_back(std::move(way));
    if (known->missed_by == 0 || way.missed_by == 0) way.missed_by = known->missed_by = 0;
    known->missed_by |= way.missed_by;
    for (size_t at = 0; at < way.stops.size(); ++at) known->stops[at].is_before_a_gap |= way.stops[at].is_before_a_gap;
  }

  /// Adds the stop before those of the tail, which was not seen if `visit` is null. False if it rules the way out.
  [[nodiscard]] bool add(const Visit* visit, Node node, Role role, WayTail& tail) {
    if (visit == nullptr) {
      if (!tail.is_reached()) return true;
      tail.is_gap = true;
      tail.way.missed_by |= only(node);
      return may_miss(node, role);
    }
    if (tail.is_reached()) {
      const Visit& next = next_of(tail);
      if ((trust_.times && is_too_late_for(*visit, next, slack_)) ||
          (visit->hop_limit != 0 && visit->hop_limit < next.hop_limit))
        return false;
    }
    tail.way.stops.push_back({static_cast<uint8_t>(visit - visits_.data()), role, std::exchange(tail.is_gap, false)});
    return true;
  }

  /// For a packet that was seen beyond the tap. A sound one is doubted only if it sees the flow's other packets, and
  /// its hub saw this one or seems to have missed another.
  [[nodiscard]] bool may_miss(Node node, Role role) {
    if (unsure_.contains(node) || !is_group_) return unsure_.contains(node);
    return (seers_.contains(node) || signs_.seems_to_leak(question_.flow, route_.taps[node].site)) &&
           signs_.usual_taps(question_.flow, role).contains(node);
  }

  [[nodiscard]] bool may_be_a_going(const Visit& visit) {
    return is_group_ && signs_.looks_like_a_going(question_.flow, visit);
  }

  /// A copy that can be for no other receiver is on this one's way.
  void keep_own_copies() {
    if (found_.size() < 2) return;
    boost::container::small_vector<size_t, 8> own;
    for (size_t visit = 0; visit + (has_arrived_ ? 1 : 0) < visits_.size(); ++visit) {
      const Visit& one = visits_[visit];
      const bool goes = !route_.on_the_way.contains(one.node()) || one.hop_limit < sights_at(one.node()).top;
      if (is_on_a_way(visit) && signs_.is_its_own(question_.flow, one.node(), goes ? Role::goes : Role::comes))
        own.push_back(visit);
    }
    const auto lacks_one = [&](const Way& way) { return !std::ranges::all_of(own, std::bind_front(&Way::has, &way)); };
    if (!std::ranges::all_of(found_, lacks_one)) std::erase_if(found_, lacks_one);
  }

  [[nodiscard]] HubSights sights_at(Node node) const {
    HubSights hub{route_.taps[node].site & route_.on_the_way};
    int lowest = UINT8_MAX;
    for (const Visit& one : visits_) {
      if (!hub.taps.contains(one.node())) continue;
      hub.top = std::max<int>(hub.top, one.hop_limit);
      lowest = std::min<int>(lowest, one.hop_limit);
    }
    hub.is_routed = lowest < hub.top;
    return hub;
  }

  [[nodiscard]] const Visit* seen_at(Node node, int hop_limit) const {
    const auto is_it = [&](const Visit& one) { return one.node() == node && one.hop_limit == hop_limit; };
    const auto found = std::ranges::find_if(visits_, is_it);
    return found != visits_.end() ? &*found : nullptr;
  }

  [[nodiscard]] const Visit& next_of(const WayTail& tail) const { return visits_[tail.way.stops.back().visit]; }

  const Route& route_;
  GroupWays& ways_;
  TreeSigns& signs_;
  Time slack_;
  const WayQuestion& question_;
  std::span<const Visit> visits_ = question_.visits;
  bool is_group_ = is_multicast(route_, question_.flow);
  bool has_arrived_ = route_.arrivals().contains(visits_.back().node());
  NodeSet unsure_ = question_.unsure;
  NodeSet seers_ = 0;  // All the taps of the hubs that saw it.
  Passed passed_;
  Trust trust_;
  bool heeds_fed_by_ = false;
  int tries_left_ = most_tries_of_a_search;
  Ways found_;
};

}  // namespace

Ways search_ways(const Route& route, GroupWays& ways, TreeSigns& signs, Time slack, const WayQuestion& question) {
  return question.visits.size() > UINT8_MAX ? Ways() : WaySearch(route, ways, signs, slack, question).run();
}

}  // namespace sojourn::match
