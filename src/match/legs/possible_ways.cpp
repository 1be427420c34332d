#include "match/legs/possible_ways.h"

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {
namespace {

SharedStep step_shared_from(const Visit& from, const PossibleWays& ways) {
  using enum SharedStep::Kind;
  SharedStep step{from};
  size_t going_on = 0;
  for (const PossibleWay& way : ways) {
    const auto found = std::ranges::find_if(way.seen, [&](const Visit& one) { return one.is_the_same(from); });
    if (found == way.seen.end()) return {.from = from, .kind = unshared};
    if (found + 1 == way.seen.end()) continue;
    const bool has_another_end = going_on++ > 0 && !step.to.is_the_same(found[1]);
    if (has_another_end || (way.gaps >> (found - way.seen.begin()) % 64 & 1) != 0) step.kind = crossed;
    if (step.to.seen == nullptr || found[1].at() > step.to.at()) step.to = found[1];
  }
  if (going_on < ways.size()) step.kind = going_on == 0 ? last : uncertain;
  return step;
}

}  // namespace

SharedSteps shared_steps(const Route& route, const Burst& burst, const PossibleWays& ways) {
  SharedSteps steps;
  for (const PossibleWay& way : ways) {
    for (const Visit& from : way.seen) {
      const auto is_known = [&](const SharedStep& step) { return step.from.is_the_same(from); };
      if (!route.arrivals().contains(from.node()) && std::ranges::none_of(steps, is_known))
        steps.push_back(step_shared_from(from, ways));
    }
  }
  if (!ways.empty()) return steps;
  for (const Visit& sent : burst.sent) steps.push_back({.from = sent, .kind = SharedStep::Kind::unshared});
  for (const Visit& passing : burst.on_the_way) {
    for (const Role role : {Role::comes, Role::goes})
      steps.emplace_back(SharedStep{.from = passing, .kind = SharedStep::Kind::unshared}).from.role = role;
  }
  return steps;
}

PossibleWays WayFinder::find(const Burst& burst) {
  boost::container::small_vector<Visit, 12> visits(burst.sent.begin(), burst.sent.end());
  visits.insert(visits.end(), burst.on_the_way.begin(), burst.on_the_way.end());
  if (!burst.arrived.empty()) visits.push_back(burst.arrived.front());
  WayQuestion question = question_on(burst.group->flow, {visits.data(), visits.size()});
  question.has_loose_arrival = burst.has_loose_arrival;
  // A receiver that is a hub may have seen it only go out.
  if (burst.has_loose_arrival && may_pass_on(route_, question.flow))
    question.entries = with_standbys(route_, route_.arrival_stage());
  if ((question.entries & ~burst.served) != 0) question.entries &= ~burst.served;

  PossibleWays ways;
  for (const Way& way : answer(question)) {
    PossibleWay& possible = ways.emplace_back(PossibleWay{.missed_by = way.missed_by});
    for (const WayStop stop : way.stops) {
      possible.gaps |= uint64_t{stop.is_before_a_gap} << possible.seen.size() % 64;
      possible.seen.emplace_back(visits[stop.visit]).role = stop.role;
    }
  }
  return ways;
}

const Way* WayFinder::find_plain(FlowId flow, std::span<const Visit> visits) {
  const auto is_second = [&](const Visit& one) { return may_be_a_second_copy(flow, one, visits, visits.back().nodes); };
  if (std::ranges::any_of(visits, is_second)) return nullptr;
  const Ways& ways = answer(question_on(flow, visits));
  const bool is_plain =
      ways.size() == 1 && ways[0].missed_by == 0 && std::ranges::none_of(ways[0].stops, &WayStop::is_before_a_gap);
  return is_plain ? ways.data() : nullptr;
}

bool WayFinder::may_be_a_second_copy(FlowId flow, const Visit& one, std::span<const Visit> visits, NodeSet served) {
  const auto is_its_coming = [&](const Visit& other) {
    return other.hop_limit > one.hop_limit && route_.taps[one.node()].site.contains(other.node());
  };
  if (std::ranges::none_of(visits, is_its_coming)) return false;
  bool is_owed = false;
  for_each_node(route_.arrivals() & ~served, [&](Node entry) {
    is_owed |= group_ways_.feeders(flow, only(entry)).contains(one.node()) && signs_.has_joined(flow, entry, one.at());
  });
  return is_owed && !group_ways_.feeders(flow, served).contains(one.node());
}

bool WayFinder::left_only_for_others(const Burst& burst) {
  Passed passed{.sent = burst.sent.front().at()};
  for (const Visit& sent : burst.sent) passed.went |= sent.nodes;
  const FlowId flow = burst.group->flow;
  return group_ways_.way(flow, group_ways_.entries(flow, passed), passed) == 0;
}

WayQuestion WayFinder::question_on(FlowId flow, std::span<const Visit> visits) const {
  const Visit& first = visits.front();
  const bool has_arrived = route_.arrivals().contains(visits.back().node());
  // Nothing can be seen before the source has sent it, so such a sighting shows a wrong clock.
  const auto precedes_the_source = [&](const Visit& one) { return is_too_late_for(first, one, window_.slack); };
  return {.flow = flow,
          .visits = visits,
          .unsure = may_have_missed(visits),
          .entries = has_arrived ? visits.back().nodes : with_standbys(route_, route_.arrival_stage()),
          .is_overdue = !has_arrived && first.at() + std::min(usual_longest_delay, window_.loss_wait) < window_.end(),
          .trusts_clocks = !route_.departures().contains(first.node()) ||
                           std::ranges::none_of(visits.subspan(1), precedes_the_source)};
}

NodeSet WayFinder::may_have_missed(std::span<const Visit> visits) const {
  const bool has_left = route_.departures().contains(visits.front().node());
  NodeSet unsure = customs_.leaky() | (has_left ? 0 : route_.departures());
  if (customs_.blind().empty() && std::ranges::all_of(ends_blind_, &Spells::empty)) return unsure;
  const auto [first, last] = std::ranges::minmax_element(visits, {}, &Visit::at);
  const Time reach = window_.slack + copy_spacing;
  const Time since = first->at() - reach - (has_left ? 0 : usual_longest_delay);
  const Time until = last->at() + reach + (route_.arrivals().contains(visits.back().node()) ? 0 : usual_longest_delay);
  NodeSet at_the_source = ends_blind_[0].nodes(visits.front().at() - reach, visits.front().at() + reach);
  for (const Visit& one : visits) at_the_source &= ~one.nodes;
  return unsure | at_the_source | customs_.blind().nodes(since, until) | ends_blind_[1].nodes(since, until);
}

const Ways& WayFinder::answer(const WayQuestion& question) {
  const auto search = [&] { return search_ways(route_, group_ways_, signs_, window_.slack, question); };
  constexpr size_t most_visits_in_a_shape = 16;
  // The taps' signs change with time.
  if (question.is_overdue || question.visits.size() > most_visits_in_a_shape) return latest_ = search();
  // Unicast flows all have the same ways.
  Shape shape{is_multicast(route_, question.flow) ? question.flow : UINT32_MAX,
              static_cast<uint32_t>(question.visits.size() << 1 | (question.has_loose_arrival ? 1 : 0))};
  shape[1] |= question.trusts_clocks ? 1U << 16 : 0;
  for (const Visit& one : question.visits) {
    uint32_t is_too_late = 0;
    for (const Visit& next : question.visits)
      is_too_late = is_too_late << 1 | (is_too_late_for(one, next, window_.slack) ? 1 : 0);
    shape.push_back(is_too_late << 16 | one.node() << 8 | one.hop_limit);
  }
  for_each_node(question.entries, [&](Node node) { shape.push_back(node); });
  for_each_node(question.unsure, [&](Node node) { shape.push_back(node_count + node); });
  const auto known = answers_.find(shape);
  return known != answers_.end() ? known->second : answers_.emplace(std::move(shape), search()).first->second;
}

}  // namespace sojourn::match
