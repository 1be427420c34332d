#include "match/legs/journey.h"

#include <algorithm>
#include <climits>

namespace sojourn::match {
namespace {

uint64_t key_of(FlowId flow, Node node, uint8_t detail) { return uint64_t{flow} << 16 | node << 8 | detail; }

class Tracer {
 public:
  Tracer(const Route& route, const Customs& customs, FlowId flow, Time slack, Journey on_the_way, const Visit* arrival)
      : route_(route), customs_(customs), flow_(flow), slack_(slack), left_(std::move(on_the_way)), arrival_(arrival) {
    sort_by_hops(left_);
  }

  Journey run(const Visit* sent) {
    if (sent != nullptr) journey_.push_back(*sent);
    while (!left_.empty()) pass_a_site();
    if (arrival_ != nullptr) journey_.push_back(*arrival_);
    return std::move(journey_);
  }

 private:
  [[nodiscard]] int fit_after_last(const Visit& visit) const {
    return journey_.empty() ? 0 : affinity(route_, journey_.back().node(), visit.node());
  }

  /// Removes those that are `wanted`, and gives them in order.
  Journey take(const auto& wanted) {
    Journey taken;
    std::ranges::copy_if(left_, std::back_inserter(taken), wanted);
    left_.erase(std::remove_if(left_.begin(), left_.end(), wanted), left_.end());
    return taken;
  }

  /// Only a router lowers the hop limit. Without one between them, the earliest is next, as far as clocks can tell.
  [[nodiscard]] Visit next_sighting() const {
    const Visit* best = &left_.front();
    for (const Visit& other : std::span(left_.data(), left_.size()).subspan(1)) {
      if (other.hop_limit != best->hop_limit || other.at() > left_.front().at() + slack_) break;
      if (fit_after_last(other) > fit_after_last(*best)) best = &other;
    }
    return *best;
  }

  void pass_a_site() {
    Visit coming = next_sighting();
    const NodeSet site = route_.taps[coming.node()].site;
    Journey alike =
        take([&](const Visit& one) { return site.contains(one.node()) && one.hop_limit == coming.hop_limit; });
    alike.erase(std::ranges::find(alike, coming.seen, &Visit::seen));
    // Up to the next site's first sighting. A mirror may show a frame again with a lower hop limit.
    const auto elsewhere = std::ranges::find_if(left_, [&](const Visit& one) { return !site.contains(one.node()); });
    const uint8_t lowest = elsewhere == left_.end() ? 0 : elsewhere->hop_limit;
    Journey going = take([&](const Visit& one) { return site.contains(one.node()) && one.hop_limit >= lowest; });
    const auto same_probe = std::stable_partition(going.begin(), going.end(),
                                                  [&](const Visit& one) { return one.node() != coming.node(); });
    if (same_probe != going.begin()) going.erase(same_probe, going.end());
    const Visit* next = left_.empty() ? arrival_ : &left_.front();
    const auto is_a_copy = [&](const Visit& one) {
      return customs_.before_the_router(coming.node()).contains(one.node());
    };
    if (going.empty() && !std::ranges::all_of(alike, is_a_copy)) going = take_bridged(coming, alike, next != nullptr);
    for (const Visit& copy : alike) coming.add_copy(copy);
    if (going.empty()) return journey_.push_back(with_role(coming, next));
    journey_.push_back(coming);
    // Of frames on several carriers, the one that went on is the one that fits the next sighting.
    const auto fit = [&](const Visit& one) {
      return next != nullptr && one.hop_limit == going.front().hop_limit ? affinity(route_, one.node(), next->node())
                                                                         : INT_MIN;
    };
    std::swap(going.front(), *std::ranges::max_element(going, {}, fit));
    Visit& leaving = journey_.emplace_back(going.front());
    leaving.role = Role::goes;
    for (const Visit& copy : std::span(going.data(), going.size()).subspan(1)) {
      if (copy.hop_limit == leaving.hop_limit) leaving.add_copy(copy);
    }
    leaving.is_guess = leaving.node() == coming.node() && going.back().hop_limit != leaving.hop_limit;
    if (leaving.is_guess) leaving.extra_copies = 0;
  }

  /// A site that bridges leaves the hop limit alone. A second sighting at the same probe is then a copy, unless the
  /// site sends packets back out by it.
  [[nodiscard]] Journey take_bridged(const Visit& coming, Journey& alike, bool goes_on) const {
    const bool may_bridge_back =
        customs_.mates_of(coming.node()).contains(coming.node()) && customs_.before_the_router(coming.node()) == 0;
    if (customs_.role_of(flow_, coming) == Role::goes && !may_bridge_back) return {};
    auto others = std::stable_partition(alike.begin(), alike.end(),
                                        [&](const Visit& one) { return one.node() == coming.node(); });
    const bool has_no_other_way = goes_on && (unsighted_at(coming) & ~coming.nodes) == 0;
    if (others == alike.end() && (has_no_other_way || customs_.mates_of(coming.node()).contains(coming.node())))
      others = alike.begin();
    Journey going(others, alike.end());
    alike.erase(others, alike.end());
    return going;
  }

  [[nodiscard]] NodeSet unsighted_at(const Visit& visit) const { return customs_.unsighted_at(route_, visit, slack_); }

  /// Whether it last left by a carrier that does not lead to the hub's other side, and passed no other hub unseen.
  [[nodiscard]] bool likely_ends_at(const Visit& visit) const {
    if (fit_after_last(visit) <= 0 || journey_.back().role != Role::goes) return false;
    const Visit& last = journey_.back();
    const NodeSet other_side = customs_.mates_of(visit.node()) | (unsighted_at(visit) & ~visit.nodes);
    const NodeSet between = route_.on_the_way & ~route_.taps[visit.node()].site & ~route_.taps[last.node()].site;
    return other_side != 0 && best_affinity(route_, last.nodes, other_side) < 0 && (customs_.leaky() & between) == 0 &&
           customs_.blind().find(last.at() - slack_, visit.at() + slack_, between) == nullptr;
  }

  /// Whether the carrier by which it last left leads to a blind tap of this site, and not to the one that saw it.
  [[nodiscard]] bool came_by_a_blind_tap(const Visit& visit) const {
    return fit_after_last(visit) < 0 && journey_.back().role == Role::goes &&
           best_affinity(route_, journey_.back().nodes, unsighted_at(visit)) >
               best_affinity(route_, journey_.back().nodes, visit.nodes);
  }

  /// Probes that all run other settings than the source keep other packets than it does, but the same as each other.
  [[nodiscard]] bool is_blind_beside(const Visit& visit, Time since) const {
    const NodeSet site = route_.taps[visit.node()].site;
    if (customs_.blind().find(since, visit.at() + slack_, site) == nullptr) return false;
    bool all_differ = journey_.empty();
    for_each_node(site & route_.on_the_way, [&](Node node) {
      const Blindness* blind = customs_.blind().find(visit.at() - slack_, visit.at() - slack_, only(node));
      all_differ &= blind != nullptr && blind->reason == Reason::settings_differ;
    });
    return !all_differ;
  }

  /// The last probes that saw it before that visit, and the blind ones of other hubs by which it may have left since.
  [[nodiscard]] NodeSet may_have_sent(const Visit& visit) const {
    const Visit& last = journey_.back();
    const NodeSet passed =
        route_.taps[visit.node()].site | (last.role == Role::goes ? route_.taps[last.node()].site : 0);
    return last.nodes | (customs_.blind().nodes(last.at() - slack_, visit.at() + slack_) & ~passed);
  }

  /// The site saw it only once: it ended there, or a tap missed it.
  [[nodiscard]] Visit with_role(Visit visit, const Visit* next) const {
    visit.role = Role::comes;
    // No router passes this on, though the packets that come with one hop more leave looking the same.
    const NodeSet site = route_.taps[visit.node()].site;
    if (visit.hop_limit == 1 && next == nullptr && customs_.mates_of(visit.node()).contains(visit.node()) &&
        (customs_.leaky() & site) == 0)
      return visit;
    std::optional<Role> role = customs_.role_of(flow_, visit);
    // Its flow leaves by this tap at other times. But this packet was sent to it, and not to the site's other side.
    const NodeSet mates = customs_.mates_of(visit.node());
    if (role == Role::goes && next == nullptr && fit_after_last(visit) > 0 && journey_.back().role == Role::goes &&
        mates != 0 && !mates.contains(visit.node()) &&
        (fit_after_last(visit) > 1 || best_affinity(route_, journey_.back().nodes, mates) < 0))
      role = Role::comes;
    // Two carriers may meet between the sites, so other names alone do not show that a packet came some other way.
    if (!role && !journey_.empty() && (may_have_sent(visit) & route_.taps[visit.node()].partners) == 0)
      role = Role::goes;
    if (!role && next != nullptr) {
      int onward = best_affinity(route_, visit.nodes, next->nodes);
      // The next hub may have missed its coming, and shows it leaving by another carrier.
      if (customs_.blind().find(visit.at() - slack_, next->at() + slack_, route_.taps[next->node()].site) != nullptr)
        onward = std::max(onward, 0);
      const int lean = (journey_.empty() ? 0 : best_affinity(route_, may_have_sent(visit), visit.nodes)) - onward;
      if (lean != 0) role = lean > 0 ? Role::comes : Role::goes;
    }
    // For this to be its going, it must have come unseen since it was last seen.
    const Time since = journey_.empty() ? 0 : journey_.back().at() - slack_;
    const bool may_be_missed = next != nullptr || is_blind_beside(visit, since) ||
                               ((customs_.leaky() & site) != 0 && customs_.usual_role_of(visit) == Role::goes);
    visit.is_guess = !role && may_be_missed;
    if (visit.is_guess && next == nullptr && likely_ends_at(visit)) return visit;
    if (visit.is_guess) role = came_by_a_blind_tap(visit) ? Role::goes : customs_.usual_role_of(visit);
    visit.has_either_role = visit.is_guess && !role && (next != nullptr || fit_after_last(visit) <= 0);
    visit.role = role.value_or(Role::comes);
    return visit;
  }

  const Route& route_;
  const Customs& customs_;
  FlowId flow_;
  Time slack_;
  Journey left_;
  const Visit* arrival_;
  Journey journey_;
};

}  // namespace

const Visit* find_at(const Journey& visits, const Place& place) {
  const auto is_there = [&](const Visit& one) { return bits_of<Place>(*one.seen) == bits_of(place); };
  const auto found = std::ranges::find_if(visits, is_there);
  return found != visits.end() ? &*found : nullptr;
}

void sort_by_hops(Journey& on_the_way) {
  std::ranges::sort(on_the_way, {}, [](const Visit& one) { return std::tuple(-one.hop_limit, one.at(), one.node()); });
}

bool runs_forwards(const Journey& journey, Time slack) {
  const auto runs_back = [&](const Visit& near, const Visit& far) { return far.at() < near.at() - slack; };
  return std::ranges::none_of(journey, &Visit::extra_copies) ||
         std::ranges::adjacent_find(journey, runs_back) == journey.end();
}

bool passes_abreast(const Route& route, const Journey& on_the_way) {
  return on_the_way.size() > 2 && std::ranges::any_of(on_the_way, [&](const Visit& one) {
           bool is_routed = false;
           bool has_company = false;
           for (const Visit& other : on_the_way) {
             if (!route.taps[one.node()].site.contains(other.node())) continue;
             is_routed |= other.hop_limit != one.hop_limit;
             has_company |= other.hop_limit == one.hop_limit && other.node() != one.node();
           }
           return is_routed && has_company;
         });
}

bool skips_a_site(const Route& route, Node from, Node to) {
  const Tap& near = route.taps[from];
  const Tap& far = route.taps[to];
  const NodeSet others = route.on_the_way & ~near.site & ~far.site;
  return !near.partners.contains(to) && (near.partners & others) != 0 && (far.partners & others) != 0;
}

void Customs::learn(const Route& route, FlowId flow, const Journey& journey) {
  for (size_t index = 0; index + 1 < journey.size(); ++index) {
    const Visit& visit = journey[index];
    const Visit& next = journey[index + 1];
    if (visit.is_guess || next.is_guess) continue;
    if (visit.role == next.role) continue;
    const bool is_transit = route.taps[visit.node()].site.contains(next.node());
    if (is_transit != (visit.role == Role::comes)) continue;
    Time& latest =
        onward_.try_emplace(key_of(flow, visit.node(), static_cast<uint8_t>(visit.role)), INT64_MIN).first->second;
    latest = std::max(latest, visit.at());
    if (!is_transit) {
      learn_role(flow, visit);
      continue;
    }
    if (next.hop_limit < visit.hop_limit) routed_[visit.node()] |= visit.nodes;
    for (const auto& [one, other] : {std::pair(&visit, &next), std::pair(&next, &visit)}) {
      learn_role(flow, *one);
      std::optional<Role>& usual =
          usual_roles_.try_emplace(key_of(0, one->node(), one->hop_limit), one->role).first->second;
      if (usual != one->role) usual.reset();
      by_role_[static_cast<size_t>(one->role)] |= one->nodes;
      mates_[one->node()] |= other->nodes;
    }
  }
}

void Customs::learn_role(FlowId flow, const Visit& visit) {
  roles_.try_emplace(key_of(flow, visit.node(), visit.hop_limit), visit.role);
}

std::optional<Role> Customs::role_of(FlowId flow, const Visit& visit) const {
  const auto known = roles_.find(key_of(flow, visit.node(), visit.hop_limit));
  return known != roles_.end() ? std::optional(known->second) : std::nullopt;
}

std::optional<Role> Customs::usual_role_of(const Visit& visit) const {
  const auto known = usual_roles_.find(key_of(0, visit.node(), visit.hop_limit));
  return known != usual_roles_.end() ? known->second : role_of(visit.node());
}

std::optional<Role> Customs::role_of(Node node) const {
  const bool comes = by_role_[static_cast<size_t>(Role::comes)].contains(node);
  if (comes == by_role_[static_cast<size_t>(Role::goes)].contains(node)) return std::nullopt;
  return comes ? Role::comes : Role::goes;
}

NodeSet Customs::unsighted_at(const Route& route, const Visit& visit, Time slack) const {
  const Time reach = slack + copy_spacing;
  return blind_.nodes(visit.at() - reach, visit.at() + reach) & route.taps[visit.node()].site;
}

bool Customs::goes_on(FlowId flow, const Visit& visit) const {
  const auto latest = onward_.find(key_of(flow, visit.node(), static_cast<uint8_t>(visit.role)));
  return latest != onward_.end() && latest->second > visit.at();
}

Journey trace_journey(const Route& route, const Customs& customs, FlowId flow, Time slack, const Visit* sent,
                      Journey on_the_way, const Visit* arrival) {
  return Tracer(route, customs, flow, slack, std::move(on_the_way), arrival).run(sent);
}

}  // namespace sojourn::match
