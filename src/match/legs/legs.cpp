#include "match/legs/legs.h"

#include "match/carriers.h"
#include "match/circuits.h"
#include "match/fate/loss/renamed_at_hubs.h"
#include "match/input/translation.h"
#include "match/legs/counts.h"
#include "match/legs/idle.h"
#include "match/legs/steps.h"
#include "match/matcher.h"
#include "match/rows/shortfall.h"

namespace sojourn::match {
namespace {

/// The route as the rules for clocks and rows see it: from every probe where a step can begin, to all where one can
/// end.
Route as_one_step(const Route& route) {
  Route step = route;
  step.stages = {};
  step.stages[route.departure_stage()] = route.departures() | route.on_the_way;
  step.stages[route.arrival_stage()] = route.on_the_way | route.arrivals();
  return step;
}

class LegJudge {
 public:
  LegJudge(const Route& route, Second second, NodeSet absent, bool provisional, Progress& progress,
           CrossingMemo& witnesses, SlotRange& review_seconds)
      : whole_route_(route),
        second_(second),
        absent_(absent),
        provisional_(provisional),
        progress_(progress),
        memo_(witnesses),
        review_seconds_(review_seconds) {}

  std::array<SegmentJudgement, 2> run(FlowIndex& flows, std::vector<std::pair<config::ProbeId, Slot>> wan_awaits) {
    awaited_ = std::move(wan_awaits);
    if (awaited_.empty()) hear_wan(second_);
    const auto wan = whole_route_.outcomes->find(second_);
    WanOutcome* const own = wan != whole_route_.outcomes->end() ? &wan->second : nullptr;
    if (own != nullptr) {
      for (const Second second : own->legs_need) hear_wan(second);
    }
    const Slot first = std::max(first_horizon(second_), own != nullptr ? own->horizon : earliest_slot);
    for (Slot horizon = progress_.horizon.value_or(first); open_window(horizon);) {
      itinerary_.emplace(route_, *window_);
      steps_ = follow_steps(route_, *window_, *itinerary_, *route_.outcomes);
      for (Followed& followed : steps_.by_role) doubt_steps_off_the_lane(*window_, followed.packets);
      if (const auto& renamed = itinerary_->renamed()) {
        // Naming adds aliases, which would be a cause for doubt.
        for (Followed& followed : steps_.by_role) renamed->doubt_unruled_losses(followed.packets);
        for (Followed& followed : steps_.by_role) renamed->name_flows(followed.packets);
        for (std::vector<Packet>& pursuers : steps_.pursuers) renamed->name_flows(pursuers);
      }
      const Slot closing =
          std::min(slot_holding(std::max(steps_.open_until, window_->begin()) + window_->slack + copy_spacing) + 1,
                   full_window(second_, window_->loss_wait, window_->slack).end);
      if (window_->lacking() != 0 || !awaited_.empty()) break;
      if (!steps_.unheard.empty()) {
        if (own != nullptr) own->legs_need.insert(steps_.unheard.begin(), steps_.unheard.end());
        for (const Second second : std::exchange(steps_.unheard, {})) hear_wan(second);
      } else if (closing > horizon) {
        progress_ = {horizon = closing, window_->slots.begin};
      } else {
        break;
      }
    }
    std::array judgements{make_entries(Segment::leg, flows), make_entries(Segment::transit, flows)};
    // Only the entries show whether their carriers' names must wait for a review.
    if (judgements[0].verdict.settled && !is_settled())
      judgements = {make_entries(Segment::leg, flows), make_entries(Segment::transit, flows)};
    whole_route_.unreviewed |= step_.unreviewed;
    return judgements;
  }

 private:
  [[nodiscard]] bool is_settled() const { return awaited_.empty() && window_->lacking() == 0; }

  /// Gets the outcome of `wan` in a second, or notes what that waits for. It may join the tracks anew.
  void hear_wan(Second second) {
    if (whole_route_.outcomes->contains(second)) return;
    translations_.reset();
    Progress progress;
    CrossingMemo memo;
    std::vector<FlowKey> keys;
    FlowIndex flows(*whole_route_.track, keys);
    const NodeSet unreviewed = std::exchange(whole_route_.unreviewed, 0);
    const SegmentJudgement wan = judge_segment(whole_route_, Segment::wan, second, second == second_ ? absent_ : 0,
                                               false, progress, memo, flows);
    if (whole_route_.unreviewed != 0)
      review_seconds_ = {std::min(review_seconds_.begin, second), std::max(review_seconds_.end, second + 1)};
    whole_route_.unreviewed |= unreviewed;
    // Input beyond this second's own reach is not kept for it.
    const SlotRange kept = reach(*whole_route_.network, second_, Micros(most_axis_error));
    const auto is_beyond = [&](const auto& one) { return one.second != latest_slot && !kept.contains(one.second); };
    if (std::ranges::any_of(wan.awaited, is_beyond)) return void((*whole_route_.outcomes)[second].is_tentative = true);
    std::ranges::copy(wan.awaited, std::back_inserter(awaited_));
    // Its blind spells were found without knowing which probes were absent.
    if (wan.verdict.settled && second != second_) whole_route_.outcomes->at(second).is_tentative = true;
  }

  /// False if there is no point in following packets.
  bool open_window(Slot horizon) {
    itinerary_.reset();
    translations_.reset();
    steps_ = {};
    const RouteInUse in_use =
        route_in_use(whole_route_, whole_route_.departure_stage(), whole_route_.arrival_stage(), second_, horizon);
    route_ = in_use.route;
    // The source's only circuit may look idle because its tap is dead.
    if (route_.on_the_way == 0 && !source_would_see(whole_route_, second_))
      route_.on_the_way = whole_route_.on_the_way & ~whole_route_.unusable;
    step_ = as_one_step(route_);
    Window& window = window_.emplace(step_, route_.departure_stage(), route_.arrival_stage(), second_, horizon);
    window.require(window.from);
    window.require(window.to);
    window.require(in_use.awaited, window.slots);
    if (!provisional_ && !is_settled()) return false;
    for (Track* track : {route_.track, route_.reverse, route_.through, route_.through_back})
      track->join(second_, window.slots);
    translations_.emplace(window);
    return true;
  }

  /// Packets that come back bound the clocks from the other side.
  std::span<const PlainPacket> witnesses() {
    if (!witnesses_.empty()) return witnesses_;
    const Route back = route_.reversed();
    const Itinerary coming_back(back, *window_);
    for (const Itinerary* some : {&std::as_const(*itinerary_), &coming_back})
      std::ranges::copy(some->witnesses(), std::back_inserter(witnesses_));
    return witnesses_;
  }

  /// Unless both the packets and the network file speak against it.
  [[nodiscard]] bool may_have(Node node, Role role) const {
    bool fits = itinerary_->customs().role_of(node).value_or(role) == role;
    for_each_node(route_.on_the_way | (role == Role::goes ? route_.arrivals() : route_.departures()),
                  [&](Node other) { fits |= affinity(route_, node, other) >= 0; });
    return fits;
  }

  /// When the probes at which the segment's steps begin were blind, if the path may have been in use.
  [[nodiscard]] std::vector<Blindness> blindness_at_entry(Segment segment, const WanOutcome& wan) const {
    std::vector<Blindness> blind = segment == Segment::leg ? wan.blind : std::vector<Blindness>();
    if (wan.blind.empty() && !has_traffic(*window_)) return blind;
    const Role role = role_in(segment);
    for (const Blindness& span : itinerary_->blindness().all()) {
      const Slot slot = slot_holding(span.begin);
      const bool is_late = route_.taps[first_of(span.nodes)].holdings->first_lacking({slot, slot + 1}) == slot;
      if (!is_late && span.touches(time_of(window_->own_slots.begin), time_of(window_->own_slots.end) - 1) &&
          may_have(first_of(span.nodes), role))
        blind.push_back(span);
    }
    return blind;
  }

  SegmentJudgement make_entries(Segment segment, FlowIndex& flows) {
    Window& window = *window_;
    window.segment = segment;
    SegmentJudgement judgement{.verdict = {.segment = segment, .settled = is_settled()}, .awaited = awaited_};
    for_each_node(window.lacking(), [&](Node node) {
      judgement.awaited.emplace_back(route_.taps[node].probe->id, window.first_lacking(node));
    });
    if (!itinerary_ || (!provisional_ && !is_settled())) return judgement;

    const auto role = static_cast<size_t>(role_in(segment));
    Followed& followed = steps_.by_role[role];
    window.pursuers = &steps_.pursuers[role];
    const Timing timing(
        window, followed, memo_,
        followed.packets.size() + followed.plain.size() == 0 ? std::span<const PlainPacket>() : witnesses());
    const auto outcome = route_.outcomes->find(second_);
    static const WanOutcome unheard;
    const WanOutcome& wan = outcome != route_.outcomes->end() ? outcome->second : unheard;
    const std::vector<Blindness> blind = blindness_at_entry(segment, wan);
    const NodeSet entrances = route_.on_the_way | (segment == Segment::leg ? route_.departures() : 0);
    NodeSet entries = 0;
    for (const Blindness& span : blind) entries |= span.nodes;
    for (const PlainEntry& plain : followed.plain.entries()) entries |= only(plain.node);
    for (Packet& packet : followed.packets) {
      entries |= only(packet.sent->node);
      if (packet.fate == Fate::late) packet.fate = Fate::lost;
      if (packet.fate != Fate::delivered && !is_settled()) packet.fate = Fate::pending;
      if (packet.arrival != nullptr) packet.to = packet.probes;
    }
    if (!is_settled()) judgement.verdict.waiting_for = late_probes(window);
    for_each_node(window.lacking(), [&](Node node) {
      if (window.first_lacking(node) < window.own_slots.end && has_traffic(window)) entries |= only(node);
    });

    const PassingCounts counts(route_, window, *itinerary_);
    // If thinning left a step no sample, its row must still show that it was in use, and at what rate.
    if (followed.shedding.base_bits > 0) entries |= counts.entrances_in_use(segment);
    const UnsampledByNode unsampled = is_settled() ? counts.place(wan, segment) : UnsampledByNode();
    for_each_node(entrances, [&](Node from) {
      if (!entries.contains(from) && !unsampled[from].shows_anything()) return;
      Entry& entry = judgement.verdict.entries.emplace_back(
          tally_entry(window, from, followed, timing, blind, flows, judgement.clock_blame));
      unsampled[from].add_to(entry, entries.contains(from));
      if (!route_.on_the_way.contains(from)) return;
      entry.traffic = counts.traffic_at(from, segment);
      own_up_to_shortfall(window, *route_.through, passing_stage, from, followed.shedding.base_bits, entry);
    });
    std::ranges::sort(judgement.verdict.entries, {}, &Entry::from);
    name_carriers(window, judgement.verdict);
    for (Packet& packet : followed.packets) packet.to = packet.arrival != nullptr ? only(packet.arrival->node) : 0;
    return judgement;
  }

  const Route& whole_route_;
  Second second_;
  NodeSet absent_;
  bool provisional_;
  Progress& progress_;
  CrossingMemo& memo_;
  SlotRange& review_seconds_;
  std::vector<std::pair<config::ProbeId, Slot>> awaited_;  // By `wan`.
  Route route_;
  Route step_;
  std::optional<Window> window_;
  std::optional<Translations> translations_;
  std::optional<Itinerary> itinerary_;
  Steps steps_;
  std::vector<PlainPacket> witnesses_;
};

}  // namespace

std::array<SegmentJudgement, 2> judge_legs(const Route& route, Second second, NodeSet absent, bool provisional,
                                           Progress& progress, CrossingMemo& witnesses, FlowIndex& flows,
                                           std::vector<std::pair<config::ProbeId, Slot>> wan_awaits,
                                           SlotRange& review_seconds) {
  const Idleness idleness = route.on_the_way != 0 ? idleness_of(route, second) : Idleness();
  if (!idleness.awaited.empty()) {
    return {SegmentJudgement{{Segment::leg}, idleness.awaited}, SegmentJudgement{{Segment::transit}, idleness.awaited}};
  }
  if (route.on_the_way != 0 && !idleness.is_idle) {
    return LegJudge(route, second, absent, provisional, progress, witnesses, review_seconds)
        .run(flows, std::move(wan_awaits));
  }
  // The one leg is all of `wan`.
  Progress afresh;  // A path with hubs may yet turn out not to be idle.
  SegmentJudgement leg = judge_segment(route, Segment::leg, second, absent, provisional,
                                       route.on_the_way != 0 ? afresh : progress, witnesses, flows);
  SegmentJudgement transit{.verdict = {.segment = Segment::transit, .settled = leg.verdict.settled}};
  return {std::move(leg), std::move(transit)};
}

}  // namespace sojourn::match
