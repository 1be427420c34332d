#include "clock/graph.h"

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <utility>

#include "clock/impossible_packets.h"

namespace sojourn::clock {
namespace {

/// Within a window, a crystal's rate stays this close to some constant.
constexpr double wander = 1e-6;
/// Far above rounding in doubles, and far below what a stamp resolves.
constexpr Us negligible = 0.01;
/// A busy hop's witnesses are a sample of its packets, and may pass over a run that is shorter than this.
constexpr Us briefest_lone_excursion = 100'000;

/// What the probe's clock read while the second's packets left it or reached it.
Span span_in_use(Node node, std::span<const Timeline> timelines, const Traffic& traffic) {
  Span used = timelines[node].second();
  for (const auto& [pair, crossed] : traffic) {
    if (pair.second != node || crossed.leads.empty()) continue;
    used.include(crossed.departures.low + crossed.leads.low);
    used.include(crossed.departures.high + crossed.leads.high);
  }
  return used;
}

/// The same, from the first such packet to the last.
Span span_of_packets(Node node, std::span<const Timeline> /*timelines*/, const Traffic& traffic) {
  Span used;
  for (const auto& [pair, crossed] : traffic) {
    if (pair.first == node) used.include(crossed.departures);
    if (pair.second == node) used.include(crossed.arrivals);
  }
  return used;
}

/// The times of the nearest limits before `span` and after it.
template <Us Limit::*Clock>
Span bracket(LimitLists lists, Span span) {
  Us before = -unbounded;
  Us after = unbounded;
  for (const std::span<const Limit> limits : lists) {
    for (const Limit& limit : limits) {
      if (limit.*Clock <= span.low) before = std::max(before, limit.*Clock);
      if (limit.*Clock >= span.high) after = std::min(after, limit.*Clock);
    }
  }
  return {before == -unbounded ? span.low : before, after == unbounded ? span.high : after};
}

/// The time over which limits are carried to the span in use. Beyond where either direction ends, the other is left to
/// find_slews().
Span reach_of(LimitLists outward, LimitLists inward, Span used) {
  Span out;
  Span in;
  include_all<&Limit::sent>(outward, out);
  include_all<&Limit::received>(inward, in);
  if (out.empty()) out = in;
  if (in.empty()) in = out;
  if (out.empty() || used.empty()) return used;
  Span reach = used;
  reach.include(std::max(out.low, in.low));
  reach.include(std::min(out.high, in.high));
  if (reach.width() < 8 * sampling_gap) {
    // One direction has only a packet or two, and the other's limits are still carried to them.
    reach.include(bracket<&Limit::sent>(outward, used));
    reach.include(bracket<&Limit::received>(inward, used));
  }
  const Span covered{std::min(out.low, in.low), std::max(out.high, in.high)};
  if (std::abs(reach.low - covered.low) < sampling_gap) reach.low = covered.low + sampling_gap;
  if (std::abs(reach.high - covered.high) < sampling_gap) reach.high = covered.high - sampling_gap;
  return reach;
}

/// On true time for a pinned probe, and otherwise on its own clock. Empty if the stamp is of another epoch.
[[gnu::always_inline]] inline Span time_of(const Timeline& timeline, bool pinned, Stamp stamp) {
  if (pinned) return timeline.true_time(stamp).value_or(Span());
  if (!timeline.on_own_clock(stamp)) return {};
  return {timeline.reading(stamp) - timeline.lateness(), timeline.reading(stamp) + 1};
}

/// Whether both clocks put the limits in the same order, so that a search from either end meets the same runs.
bool have_one_order(std::span<const Limit> limits) {
  const auto is_out_of_order = [](const Limit& one, const Limit& next) {
    return next.sent <= one.sent || next.received <= one.received;
  };
  return std::ranges::adjacent_find(limits, is_out_of_order) == limits.end();
}

/// Whether a hop that runs the other way than `leg` shows its excursion, and no usual queue would.
bool some_hop_confirms(const Excursion& excursion, const Leg& leg, std::span<const std::pair<size_t, Leg>> legs) {
  return excursion.depth >= least_jump && std::ranges::any_of(legs, [&](const auto& other) {
           return other.second.is_hop && other.second.outward != leg.outward &&
                  testimony_on(excursion, other.second) == Testimony::confirms;
         });
}

}  // namespace

/// The pairs of free clocks in which a search from one end found nothing. The other end sees the mirror image.
class Graph::QuietHops {
 public:
  void add(size_t node, size_t other) { searched_.emplace_back(node, other); }

  /// Whether `other` has searched these limits, and the two clocks place each of them alike but for one offset.
  [[nodiscard]] bool spares(size_t node, size_t other, LimitLists outward, LimitLists inward) const {
    // Far less than a part of the window.
    constexpr Us alike = 2000;
    if (std::ranges::count(searched_, std::pair(other, node)) == 0) return false;
    Span offsets;
    for (const auto& [lists, sign] : {std::pair(outward, 1.0), std::pair(inward, -1.0)}) {
      for (const std::span<const Limit> limits : lists) {
        for (const Limit& limit : limits) offsets.include(sign * limit.lead());
      }
    }
    return offsets.width() < alike;
  }

 private:
  boost::container::small_vector<std::pair<size_t, size_t>, 16> searched_;
};

Us min_delay_between(const config::Network& network, const Timeline& from, const Timeline& to) {
  const auto declared = std::ranges::find_if(network.min_delays, [&](const config::MinDelay& floor) {
    return floor.from == from.probe().id && floor.to == to.probe().id;
  });
  return declared == network.min_delays.end() ? 0 : in_us(declared->delay);
}

Graph::Graph(const config::Network& network, std::span<const Timeline> timelines, const Traffic& traffic,
             const Doubts& doubts)
    : timelines_(timelines), doubts_(doubts), hidden_steps_(timelines.size()), blurs_(timelines.size()) {
  Limits limits;
  limits.reserve(traffic.size());
  edges_.reserve(traffic.size());
  for (const auto& [pair, crossed] : traffic) {
    if (doubts.rates[pair.first] || doubts.rates[pair.second]) continue;
    limits.emplace_back(pair, limits_of(pair, crossed));
  }
  doubt_odd_ends(traffic, limits);
  allow_for_impossible_packets(traffic, limits);
  clear_of_excursions(traffic, limits);
  std::vector<std::optional<Step>> steps = sift_and_find_steps(limits);
  share_within_sites(steps, limits);
  const std::vector<std::optional<Step>> nearer = nearer_steps(steps, traffic, limits);
  for (size_t node = 0; node < timelines.size(); ++node) {
    if (!may_slew_unseen(node)) continue;
    for (const auto& [other, leg] : legs_of(node, limits)) uncleared_[{node, other}].emplace_back(leg);
  }
  clear_of_slews(steps, traffic, limits);
  for (size_t node = 0; node < steps.size(); ++node) {
    if (!pinned(node)) clear_of(steps[node], node, traffic, limits);
    if (nearer[node]) clear_of(nearer[node], node, traffic, limits);
  }
  for (auto& [pair, found] : limits) {
    // Only now, since a step is placed by what the clock read as packets arrived, and not a delay before.
    const Us min_delay =
        doubts.min_delays ? 0 : min_delay_between(network, timelines[pair.first], timelines[pair.second]);
    for (Limit& limit : found) limit.received -= min_delay * (1 - timelines[pair.second].drift());
    const size_t from = vertex_of(pair.first);
    const size_t to = vertex_of(pair.second);
    if (from != to) {
      edges_.push_back({from, to, Envelope(std::move(found), freedom_along(pair)),
                        min_delay > 0 ? Basis::declared : Basis::traffic});
      // A WAN's own delay leaves room for any quiet slew, unless it is declared.
      has_thin_hop_ |= (share_site(pair.first, pair.second) || min_delay > 0) && edges_.back().envelope.has_gap();
      continue;
    }
    for (const Limit& limit : found) pinned_contradiction_ = std::max(pinned_contradiction_, -limit.lead());
  }
  for (size_t node = 0; node < timelines.size(); ++node) {
    if (timelines[node].has_anchors() && !pinned(node) && !doubts.anchors[node] && !doubts.rates[node])
      add_anchor_edges(node);
  }
}

Freedom Graph::freedom_between(size_t a, size_t b) const {
  Freedom freedom;
  bool any_corrected = false;
  for (const size_t vertex : {a, b}) {
    if (vertex == true_time()) continue;
    // Measured against another crystal, and not against true time, a rate error is a hair larger.
    freedom.drift += timelines_[vertex].drift() * 1.002;
    freedom.wander += wander;
    // Limits are missing beside a step or a plain slew because it was found, and has been allowed for. That says
    // nothing of the other clock.
    const bool is_corrected = (surely_moved_[vertex] && hidden_steps_[vertex] > 0) || timelines_[vertex].stepped();
    if (may_slew_unseen(vertex) && !is_corrected) freedom.slew = quiet_slew;
    any_corrected |= is_corrected;
  }
  // A WAN's own delay leaves room for the other's slew.
  if (any_corrected && (std::max(a, b) == true_time() || !share_site(a, b))) freedom.slew = 0;
  return freedom;
}

Freedom Graph::freedom_along(Pair pair) const {
  const size_t from = vertex_of(pair.first);
  const size_t to = vertex_of(pair.second);
  Freedom freedom = freedom_between(from, to);
  const bool has_epochs = timelines_[pair.first].stepped() || timelines_[pair.second].stepped();
  if (!has_epochs && unsteady_.contains(std::minmax(from, to))) freedom.slew = fastest_slew;
  return freedom;
}

std::vector<Limit> Graph::limits_of(Pair pair, const PairTraffic& traffic) const {
  const Timeline& from = timelines_[pair.first];
  const Timeline& to = timelines_[pair.second];
  const bool from_pinned = pinned(pair.first);
  const bool to_pinned = pinned(pair.second);
  std::vector<Limit> limits(traffic.fastest.size());
  size_t count = 0;
  for (const Crossing& crossing : traffic.fastest) {
    const Span sent = time_of(from, from_pinned, crossing.sent);
    const Span received = time_of(to, to_pinned, crossing.received);
    if (sent.low != unbounded && received.low != unbounded) limits[count++] = {sent.low, received.high};
  }
  limits.resize(count);
  return limits;
}

void Graph::sift(Pair pair, std::vector<Limit>& limits) const {
  drop_strays(limits);
  if (timelines_[pair.first].lateness() == 0 && !doubts_.stamps) return;
  limits = outvote_late_stamps(std::move(limits), freedom_between(vertex_of(pair.first), vertex_of(pair.second)).drift);
}

std::vector<std::pair<size_t, Leg>> Graph::legs_of(Node node, const Limits& limits) const {
  std::vector<std::pair<size_t, Leg>> legs;
  for (const auto& [pair, found] : limits) {
    const bool is_hop = share_site(pair.first, pair.second);
    if (pair.first == node) legs.emplace_back(vertex_of(pair.second), Leg{found, true, is_hop});
    if (pair.second == node) legs.emplace_back(vertex_of(pair.first), Leg{found, false, is_hop});
  }
  return legs;
}

std::span<const Course> Graph::uncleared_legs(Node node, size_t other) const {
  const auto found = uncleared_.find({node, other});
  return found == uncleared_.end() ? std::span<const Course>() : found->second;
}

Us Graph::movement(Node node, size_t other, Span span) const {
  return most_movement(uncleared_legs(node, other), span, freedom_between(node, other).drift);
}

bool Graph::may_have_bent(Node node, Span span) const {
  for (size_t other = 0; other <= true_time(); ++other) {
    if (std::ranges::any_of(uncleared_legs(node, other), &Course::is_hop) &&
        movement(node, other, span) > freedom_between(node, other).drift * span.width() + least_step)
      return true;
  }
  return false;
}

Us Graph::movement_against_outsiders(Node node, Span span) const {
  Us least = movement(node, true_time(), span);
  for (size_t other = 0; other < timelines_.size(); ++other) {
    if (!pinned(other) && !share_site(node, other)) least = std::min(least, movement(node, other, span));
  }
  return least;
}

Us Graph::unrefuted_slew(Node node, Node other, Span span) const {
  if (span.empty() || !may_slew_unseen(node)) return 0;
  const Us direct = movement(node, vertex_of(other), span);
  const Us drifted = freedom_between(node, vertex_of(other)).drift * span.width();
  if (direct <= drifted) return direct;
  // Between edges only one direction is followed. The other shows in the hand-offs' traffic.
  Us indirect = movement_against_outsiders(node, span);
  for (size_t neighbour = 0; neighbour < timelines_.size(); ++neighbour) {
    if (!share_site(node, neighbour) || !may_slew_unseen(neighbour)) continue;
    const Us along_hop = movement(node, neighbour, span);
    for (const Course& hop : uncleared_legs(node, neighbour)) {
      if (hop.leads.empty() || along_hop >= indirect || along_hop + drifted >= direct) continue;
      const Us lead = std::ranges::min(hop.leads, {}, &Lowest::lead).lead * (hop.outward ? 1 : -1);
      indirect =
          std::min(indirect, along_hop + movement_against_outsiders(neighbour, {span.low + lead, span.high + lead}));
    }
  }
  return std::min(direct, indirect + drifted);
}

std::optional<Step> Graph::jump_of(Node node, const Limits& limits) const {
  const std::vector<std::pair<size_t, Leg>> legs = legs_of(node, limits);
  std::optional<Step> clearest;
  for (const auto& leg : legs) {
    const std::optional<Step> step = find_jump(leg.second, freedom_between(node, leg.first).drift);
    if (!step || (clearest && step->evidence <= clearest->evidence)) continue;
    // A third free clock may be the same machine's, and have stepped too.
    const auto clears = [&](const auto& other) {
      return (other.first == leg.first || other.first == true_time()) && disproves(other.second, *step);
    };
    if (std::ranges::none_of(legs, clears)) clearest = step;
  }
  return clearest;
}

template <typename Visit>
void Graph::for_each_peer(Node node, const Limits& limits, Visit visit) const {
  for (size_t other = 0; other <= true_time(); ++other) {
    std::array<boost::container::small_vector<std::span<const Limit>, 8>, 2> legs;
    for (const auto& [pair, found] : limits) {
      if (pair.second == node && vertex_of(pair.first) == other) legs[1].emplace_back(found);
      if (pair.first == node && vertex_of(pair.second) == other) legs[0].emplace_back(found);
    }
    if (!legs[0].empty() || !legs[1].empty())
      visit(other, LimitLists(legs[0].data(), legs[0].size()), LimitLists(legs[1].data(), legs[1].size()));
  }
}

std::optional<Step> Graph::step_of(Node node, const Limits& limits, QuietHops& quiet) const {
  std::optional<Step> clearest;
  for_each_peer(node, limits, [&](size_t other, LimitLists outward, LimitLists inward) {
    if (quiet.spares(node, other, outward, inward)) return;
    const std::optional<Step> step = find_step(outward, inward, freedom_between(node, other).drift);
    if (!step) quiet.add(node, other);
    if (step && (!clearest || step->evidence > clearest->evidence)) clearest = step;
  });
  return clearest;
}

template <typename SpanOf>
Span Graph::span_at_site(SpanOf span_of, Node node, const Traffic& traffic, const Limits& limits) const {
  Span used = span_of(node, timelines_, traffic);
  for (const auto& [pair, found] : limits) {
    const Node neighbour = pair.first == node ? pair.second : pair.first;
    if ((pair.first != node && pair.second != node) || pinned(neighbour) || !share_site(node, neighbour)) continue;
    const Span theirs = span_of(neighbour, timelines_, traffic);
    if (theirs.empty() || found.empty()) continue;
    const Us lead = least_lead(found);
    for (const Us end : {theirs.low, theirs.high}) used.include(pair.second == node ? end + lead : end - lead);
  }
  return used;
}

Span Graph::timed_span(Node node, const Traffic& traffic, const Limits& limits) const {
  const Span passing = span_at_site(span_of_packets, node, traffic, limits);
  return passing.empty() ? span_at_site(span_in_use, node, traffic, limits) : passing;
}

void Graph::doubt_odd_ends(const Traffic& traffic, const Limits& limits) {
  for (size_t node = 0; node < timelines_.size(); ++node) {
    if (!may_slew_unseen(node)) continue;
    const Span timed = timed_span(node, traffic, limits);
    const std::vector<std::pair<size_t, Leg>> legs = legs_of(node, limits);
    for (size_t other = 0; other <= true_time(); ++other) {
      boost::container::small_vector<Leg, 8> hop;
      for (const auto& [end, leg] : legs) {
        if (end == other) hop.push_back(leg);
      }
      if (!hop.empty() && has_an_odd_end({hop.data(), hop.size()}, timed, freedom_between(node, other).drift))
        unsteady_.insert(std::minmax(node, other));
    }
  }
}

void Graph::allow_for(const Slews& slews, Node node, size_t other) {
  const bool is_remote = other == true_time() || !share_site(node, other);
  for (size_t moved = 0; moved < timelines_.size(); ++moved) {
    // A site's free clocks may be one machine's, and only one of them may show it.
    if (moved != node && !(is_remote && share_site(node, moved) && !pinned(moved))) continue;
    hidden_steps_[moved] = std::max(hidden_steps_[moved], slews.size);
    blurs_[moved] = std::max(blurs_[moved], slews.blur);
    if (slews.is_sure) surely_moved_.set(moved);
  }
}

bool Graph::is_the_wans(const Excursion& excursion, bool is_two_way,
                        std::span<const std::pair<size_t, Leg>> legs) const {
  bool is_cleared = false;
  for (const auto& [other, leg] : legs) {
    const bool keeps_time = other == true_time() || (timelines_[other].has_anchors() && !doubts_.anchors[other]);
    if (!leg.is_hop || !keeps_time || leg.limits.empty()) continue;
    const Testimony word = testimony_on(excursion, leg);
    if (word == Testimony::confirms || is_echoed(excursion, leg)) return false;
    is_cleared |= word == Testimony::refutes || (!is_two_way && excursion.surely.width() < briefest_lone_excursion);
  }
  return is_cleared;
}

Graph::Belief Graph::belief_in(const Excursion& excursion, const std::pair<size_t, Leg>& leg,
                               std::span<const std::pair<size_t, Leg>> legs) const {
  const auto is_opposite = [&](const auto& other) { return other.second.outward != leg.second.outward; };
  const auto confirms = [&](const auto& other) {
    return other.first == leg.first && is_opposite(other) &&
           testimony_on(excursion, other.second) == Testimony::confirms;
  };
  const auto refutes = [&](const auto& other) {
    // A third free clock may be the same machine's, and have stepped too.
    return (other.first == leg.first || other.first == true_time()) && &other != &leg &&
           testimony_on(excursion, other.second) == Testimony::refutes;
  };
  if (std::ranges::none_of(legs, refutes)) {
    const bool is_two_way = std::ranges::any_of(legs, confirms);
    const bool is_shown = excursion.is_plain || is_two_way;
    if ((is_shown || some_hop_confirms(excursion, leg.second, legs)) &&
        (leg.second.is_hop || !is_the_wans(excursion, is_two_way && excursion.is_plain, legs)))
      return is_shown && !excursion.is_rough ? Belief::sure : Belief::possible;
  }
  const auto echoes = [&](const auto& other) { return is_opposite(other) && is_echoed(excursion, other.second); };
  return std::ranges::any_of(legs, echoes) ? Belief::possible : Belief::none;
}

void Graph::clear_of_excursions(const Traffic& traffic, Limits& limits) {
  std::vector<std::tuple<Node, size_t, Excursion, bool>> found;
  boost::container::small_vector<const Limit*, 32> level;  // Lists in which one end has found no run.
  for (size_t node = 0; node < timelines_.size(); ++node) {
    if (!may_slew(node)) continue;
    const std::vector<std::pair<size_t, Leg>> legs = legs_of(node, limits);
    for (const auto& leg : legs) {
      const std::span<const Limit> held = leg.second.limits;
      if (std::ranges::count(level, held.data()) > 0 && have_one_order(held)) continue;
      const std::vector<Excursion> excursions = find_excursions(leg.second, freedom_between(node, leg.first).drift);
      if (excursions.empty()) level.push_back(held.data());
      for (const Excursion& excursion : excursions) {
        const Belief belief = belief_in(excursion, leg, legs);
        if (belief != Belief::none) found.emplace_back(node, leg.first, excursion, belief == Belief::sure);
      }
    }
  }
  for (const auto& [node, other, excursion, is_sure] : found) {
    const Span when = excursion.when;
    const Span used = span_at_site(span_in_use, node, traffic, limits);
    if (when.low <= used.high && when.high >= used.low)
      allow_for({.size = excursion.size, .blur = excursion.size}, node, other);
    // It may be a slew, whose search needs these limits.
    if (!is_sure) continue;
    for (auto& [pair, held] : limits) {
      if (pair.first != node && pair.second != node) continue;
      Us Limit::*const clock = pair.first == node ? &Limit::sent : &Limit::received;
      std::erase_if(held, [&](const Limit& limit) { return limit.*clock > when.low && limit.*clock < when.high; });
    }
  }
}

void Graph::allow_for_impossible_packets(const Traffic& traffic, const Limits& limits) {
  for (const auto& [pair, there] : limits) {
    const auto back = std::ranges::find(limits, Pair(pair.second, pair.first), &Limits::value_type::first);
    if (back == limits.end() || (!may_slew_unseen(pair.first) && !may_slew_unseen(pair.second))) continue;
    std::vector<Limit> sifted = back->second;
    sift(back->first, sifted);
    const bool is_hop = share_site(pair.first, pair.second);
    // One machine may stamp both ends of a hop. Its step then moves only the packet that is under way.
    const bool may_step_together = is_hop && may_slew_unseen(pair.first) && may_slew_unseen(pair.second);
    const auto seen_from = [&, &pair = pair, &there = there](bool near_end, Span used) {
      const double drift = freedom_between(vertex_of(pair.first), vertex_of(pair.second)).drift;
      return movement_shown_by_impossible_packets({there, near_end, is_hop}, {sifted, !near_end, is_hop}, drift, used,
                                                  may_step_together ? 0 : sampling_gap);
    };
    for (const auto& [node, other] : {pair, back->first}) {
      const bool is_near = node == pair.first;
      // A clock that steps back for good reads the same twice, which mixes the two sides in its own order alone.
      if (!may_slew_unseen(node) || seen_from(!is_near, {-unbounded, unbounded}) == 0) continue;
      const Us size = seen_from(is_near, span_at_site(span_in_use, node, traffic, limits));
      if (size > 0) allow_for({.size = size, .blur = size}, node, vertex_of(other));
    }
  }
}

void Graph::clear_of_slews(std::span<const std::optional<Step>> steps, const Traffic& traffic, Limits& limits) {
  std::vector<std::tuple<Node, size_t, Slews>> found;
  QuietHops quiet;
  for (size_t node = 0; node < timelines_.size(); ++node) {
    if (!may_slew(node)) continue;
    const Span used = span_at_site(span_in_use, node, traffic, limits);
    const Span timed = timed_span(node, traffic, limits);
    for_each_peer(node, limits, [&](size_t other, LimitLists outward, LimitLists inward) {
      if (!quiet.spares(node, other, outward, inward)) {
        const Slews slews = find_slews(outward, inward, freedom_between(node, other).drift, used);
        if (slews.has_signs) found.emplace_back(node, other, slews);
        if (!slews.has_signs && !used.empty()) quiet.add(node, other);
      }
      if (may_slew_unseen(node) && !is_shown_steady(uncleared_legs(node, other), reach_of(outward, inward, timed),
                                                    steps[node], freedom_between(node, other).drift))
        unsteady_.insert(std::minmax(node, other));
    });
  }
  for (const auto& [node, other, slews] : found) {
    allow_for(slews, node, other);
    for (auto& [pair, held] : limits) {
      if (pair.first == node && vertex_of(pair.second) == other) keep_clear_of(slews, &Limit::sent, held);
      if (pair.second == node && vertex_of(pair.first) == other) keep_clear_of(slews, &Limit::received, held);
    }
  }
}

std::vector<std::optional<Step>> Graph::sift_and_find_steps(Limits& limits) const {
  std::vector<std::optional<Step>> steps(timelines_.size());
  // Before sifting, which would take the few limits beyond a step for strays. Late stamps come from an interface, whose
  // probe notices every step.
  for (size_t node = 0; node < steps.size(); ++node) {
    if (!pinned(node) && !timelines_[node].is_on_crystal()) steps[node] = jump_of(node, limits);
  }
  for (auto& [pair, found] : limits) sift(pair, found);
  QuietHops quiet;
  for (size_t node = 0; node < steps.size(); ++node) {
    const std::optional<Step> step = pinned(node) ? std::nullopt : step_of(node, limits, quiet);
    if (!step) continue;
    // The two searches may have found one and the same.
    if (steps[node] && step->evidence > steps[node]->evidence / 2) steps[node]->shown_both_ways = step->shown_both_ways;
    // Only the search for jumps knows the size of a step back that is longer than `longest_overlap`.
    const Us size = steps[node] && step->within(steps[node]->when) ? std::max(step->size, steps[node]->size) : 0;
    if (!steps[node] || step->evidence > steps[node]->evidence) steps[node] = step;
    steps[node]->size = std::max(steps[node]->size, size);
  }
  return steps;
}

void Graph::share_within_sites(std::span<std::optional<Step>> steps, const Limits& limits) const {
  for (const auto& [pair, found] : limits) {
    if (found.empty() || steps[pair.first].has_value() == steps[pair.second].has_value() ||
        !share_site(pair.first, pair.second))
      continue;
    const auto [shown, node] = steps[pair.first] ? pair : Pair(pair.second, pair.first);
    if (!may_slew_unseen(node)) continue;
    const Us lead = least_lead(found) * (node == pair.second ? 1 : -1);
    Step step = *steps[shown];
    step.when = {step.when.low + lead, step.when.high + lead};
    step.shown_both_ways = false;
    const auto clears = [&](const auto& leg) { return leg.first == true_time() && disproves(leg.second, step); };
    if (std::ranges::none_of(legs_of(node, limits), clears)) steps[node] = step;
  }
}

std::vector<std::optional<Step>> Graph::nearer_steps(std::span<const std::optional<Step>> steps, const Traffic& traffic,
                                                     const Limits& limits) const {
  std::vector<std::optional<Step>> nearer(steps.size());
  for (size_t node = 0; node < steps.size(); ++node) {
    if (!steps[node] || !may_slew(node)) continue;
    const Span used = span_in_use(node, timelines_, traffic);
    if (steps[node]->within(used)) continue;
    Limits rest = limits;
    for (auto& [pair, found] : rest) {
      if (pair.first == node) keep_clear_of(*steps[node], used, &Limit::sent, found);
      if (pair.second == node) keep_clear_of(*steps[node], used, &Limit::received, found);
    }
    QuietHops none;
    nearer[node] = step_of(node, rest, none);
    if (!nearer[node]) nearer[node] = jump_of(node, rest);
  }
  return nearer;
}

void Graph::clear_of(const std::optional<Step>& step, Node node, const Traffic& traffic, Limits& limits) {
  const Span used = span_in_use(node, timelines_, traffic);
  if (step && step->shown_both_ways) surely_moved_.set(node);
  if (step && step->within(used)) hidden_steps_[node] = std::max(hidden_steps_[node], step->size);
  for (auto& [pair, found] : limits) {
    if (pair.first != node && pair.second != node) continue;
    Us Limit::*const clock = pair.first == node ? &Limit::sent : &Limit::received;
    step ? keep_clear_of(*step, used, clock, found) : trim_ends(used, clock, found);
  }
}

void Graph::add_anchor_edges(Node node) {
  const Timeline& timeline = timelines_[node];
  std::vector<Limit> to_true;
  std::vector<Limit> from_true;
  Basis basis = Basis::anchor;
  for (Slot slot = timeline.slots().begin; slot < timeline.slots().end; ++slot) {
    const batch::Header* header = timeline.header(slot);
    if (header == nullptr || !header->clock.anchor || !timeline.on_own_clock({slot})) continue;
    basis = std::max(basis, header->clock.anchor->basis);
    for (const Stamp stamp : {Stamp{slot, 0}, Stamp{slot, static_cast<uint32_t>(header->clock.length / 1us)}}) {
      const std::optional<Span> truth = timeline.true_time(stamp);
      if (!truth) continue;
      to_true.push_back({timeline.reading(stamp), truth->high});
      from_true.push_back({truth->low, timeline.reading(stamp)});
    }
  }
  const Freedom freedom = freedom_between(node, true_time());
  edges_.push_back({node, true_time(), Envelope(std::move(to_true), freedom), basis});
  edges_.push_back({true_time(), node, Envelope(std::move(from_true), freedom), basis});
}

std::vector<Reading> Graph::readings_when(size_t vertex, Us reading, Pace pace) const {
  std::vector<Reading> readings(timelines_.size() + 1);
  readings[vertex].span = {reading, reading};
  // Bellman-Ford, for both ends at once. An edge is read at the time that the path to it gives, so the result does not
  // depend on how well the probes placed themselves on the axis.
  NodeSet high_moved = NodeSet().set(vertex);
  NodeSet low_moved = high_moved;
  for (size_t round = 0; round < readings.size() && (high_moved.any() || low_moved.any()); ++round) {
    const NodeSet highs = std::exchange(high_moved, {});
    const NodeSet lows = std::exchange(low_moved, {});
    for (const Edge& edge : edges_) {
      Reading& from = readings[edge.from];
      Reading& to = readings[edge.to];
      const Us high = highs[edge.from] ? edge.envelope.latest_received(from.span.high, pace, to.span.high) : unbounded;
      if (high < to.span.high - negligible) {
        to.span.high = high;
        to.high_basis = std::max(from.high_basis, edge.basis);
        high_moved.set(edge.to);
      }
      const Us low = lows[edge.to] ? edge.envelope.earliest_sent(to.span.low, pace, from.span.low) : -unbounded;
      if (low > from.span.low + negligible) {
        from.span.low = low;
        from.low_basis = std::max(to.low_basis, edge.basis);
        low_moved.set(edge.from);
      }
    }
    if (readings[vertex].span.empty()) break;
  }
  return readings;
}

Us Graph::contradiction() const {
  Us size = pinned_contradiction_;
  for (size_t node = 0; node < timelines_.size(); ++node) {
    const Span second = timelines_[node].second();
    if (pinned(node) || second.empty()) continue;
    for (const Us instant : {second.low, second.high}) {
      size = std::max(size, -readings_when(node, instant, Pace::steady)[node].span.width() / 2);
    }
  }
  return size > negligible ? size : 0;
}

}  // namespace sojourn::clock
