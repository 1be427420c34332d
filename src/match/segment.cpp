#include "match/segment.h"

#include <algorithm>

#include "match/carriers.h"
#include "match/circuits.h"
#include "match/fate/fragment_counts.h"
#include "match/fate/loss/busy_standbys.h"
#include "match/fate/loss/caught.h"
#include "match/fate/loss/loss.h"
#include "match/fate/loss/misplaced_handoffs.h"
#include "match/fate/twins/habits.h"
#include "match/fate/unseen.h"
#include "match/input/translation.h"
#include "match/legs/crossed_copies.h"
#include "match/legs/wan_outcome.h"
#include "match/notices/heed.h"
#include "match/notices/new_notices.h"

namespace sojourn::match {
namespace {

/// A probe is named as late once another probe of its lane is this many slots ahead of it.
constexpr Slot late_after_slots = 2;

bool is_capturing(const Window& window) {
  bool found = false;
  for (const NodeSet nodes : window.route.stages) {
    for_each_node(nodes,
                  [&](Node node) { found |= !window.route.taps[node].holdings->batches(window.own_slots).empty(); });
  }
  return found;
}

/// Whether a probe of the far stage shows that the near one's batch was made under an outdated network file.
bool is_outdated(const Held& near, const Tap& far) {
  return std::ranges::any_of(far.holdings->batches({near.slot, near.slot + 1}), [&](const Held& held) {
    return held.fingerprint == near.fingerprint ? held.header->site != far.probe->site
                                                : near.header->network_version < held.header->network_version;
  });
}

/// A probe whose network file lacks the far site has no slices for it, so its silence proves nothing.
void add_outdated(const Window& window, std::vector<Blindness>& blind) {
  const Route& route = window.route;
  NodeSet silent = route.stages[window.from];
  for (const Block& block : route.track->blocks(window.from, window.own_slots)) silent &= ~only(block.node);
  for_each_node(silent, [&](Node node) {
    for (const Held& held : route.taps[node].holdings->batches(window.own_slots)) {
      bool outdated = false;
      for_each_node(route.stages[window.to], [&](Node far) { outdated |= is_outdated(held, route.taps[far]); });
      if (outdated) blind.push_back({time_of(held.slot), time_of(held.slot + 1), Reason::settings_differ, only(node)});
    }
  });
}

/// When the near stage was blind during the second, by its own word or as the far stage's records show.
std::vector<Blindness> blindness_at_entry(Window& window, NodeSet absent) {
  std::vector<Blindness> blind = window.blindness(window.from, window.own_slots);
  if (!blind.empty()) {
    // Any stage can show that the path is in use, so only all of them together can show that it is not.
    if (has_traffic(window) && is_capturing(window)) return blind;
    for (Stage stage = 0; stage < stage_count; ++stage) window.require(stage);
    // A probe that was off or ran another site's settings has no memory of the paths in use.
    std::erase_if(blind, [&](const Blindness& span) {
      return (span.nodes & absent) == 0 && span.reason != Reason::settings_differ;
    });
    return blind;
  }
  if (!window.require(window.from) || !window.require(window.to)) return blind;
  add_outdated(window, blind);
  std::ranges::copy(misses_at_entry(window), std::back_inserter(blind));
  return blind;
}

/// If shedding left none of a probe's samples, its row must still show that the path was in use, and at what rate.
NodeSet probes_that_had_samples(const Window& window, const Shedding& shedding) {
  NodeSet nodes = 0;
  if (shedding.base_bits == 0) return nodes;
  for (const Block& block : window.route.track->blocks(window.from, window.own_slots))
    nodes |= block.shed_bits > 0 || block.most_thinned > 0 || !block.groups.empty() ? only(block.node) : 0;
  return nodes;
}

/// The probes that are late may be the ones to show that a repeat is a copy.
void leave_pending(const Window& window, Packet& packet) {
  const auto near = packet.group->within(window.from, window.slots);
  const auto is_earlier = [&](const Sighting& other) {
    return std::pair(other.at(), &other) < std::pair(packet.sent->at(), packet.sent) &&
           !checks_differ(other, *packet.sent);
  };
  packet.fate = Fate::pending;
  packet.sight = Sight::seen;
  packet.is_repeat |= std::ranges::any_of(near, is_earlier);
}

class SegmentJudge {
 public:
  SegmentJudge(const Route& route, Segment segment, Second second, NodeSet absent, bool provisional, Progress& progress,
               CrossingMemo& witnesses)
      : whole_route_(route),
        route_(route),
        name_(segment),
        segment_(segment == Segment::leg ? Segment::wan : segment),
        ends_(*ends_of(route.track->stages(), segment)),
        second_(second),
        absent_(absent),
        provisional_(provisional),
        progress_(progress),
        witnesses_(witnesses) {}

  SegmentJudgement run(FlowIndex& flows) {
    while (!attempt()) {
      for (const size_t track : {0, 1}) memory_[track] = std::max(memory_[track], window_->memory_required[track]);
    }
    SegmentJudgement judgement = make_entries(flows);
    // Only the entries show whether their carriers' names must wait for a review.
    if (judgement.verdict.settled && window_->lacking() != 0) judgement = make_entries(flows);
    whole_route_.unreviewed |= route_.unreviewed;
    if (judgement.verdict.settled && has_legs()) keep_outcome();
    return judgement;
  }

 private:
  [[nodiscard]] bool has_legs() const { return name_ == Segment::wan && route_.outcomes != nullptr; }

  void keep_outcome() {
    WanOutcome& outcome = (*route_.outcomes)[second_] = {
        .horizon = window_->slots.end, .blind = blind_, .is_tentative = route_.unreviewed != 0};
    outcome.keep(rulings_);
    for_each_node(route_.departures(), [&](Node node) { outcome.unsampled.emplace_back(node, unsampled_[node]); });
  }

  SegmentJudgement make_entries(FlowIndex& flows) {
    Window& window = *window_;
    unsampled_ = window.lacking() == 0 ? follow_unsampled(window, followed_) : UnsampledByNode();
    SegmentJudgement judgement{.verdict = {.segment = name_, .settled = window.lacking() == 0}};
    NodeSet entries = probes_that_had_samples(window, followed_.shedding) & ~followed_.onward.off_the_way(window);
    for (const Blindness& span : blind_) entries |= span.nodes;
    for (const PlainEntry& plain : followed_.plain.entries()) entries |= only(plain.node);
    for (Packet& packet : followed_.packets) {
      entries |= only(packet.sent->node);
      if (!judgement.verdict.settled && packet.fate != Fate::delivered) leave_pending(window, packet);
    }
    count_fragments(window, followed_.packets);
    if (has_legs()) {
      if (judgement.verdict.settled) rulings_ = followed_.packets;
      doubt_crossed_copies(window, followed_);
    }
    for_each_node(window.lacking(), [&](Node node) {
      judgement.awaited.emplace_back(route_.taps[node].probe->id, window.first_lacking(node));
      const bool is_entry = (route_.stages[ends_.from] & only(node)) != 0;
      if (is_entry && window.first_lacking(node) < window.own_slots.end && may_be_in_use(window)) entries |= only(node);
    });
    if (is_pointless()) return judgement;
    if (!judgement.verdict.settled) judgement.verdict.waiting_for = late_probes(window);
    judgement.verdict.entries.reserve(size_of(entries));
    for_each_node(route_.stages[ends_.from], [&](Node from) {
      const bool has_row = (entries & only(from)) != 0;
      if (!has_row && !unsampled_[from].shows_anything()) return;
      judgement.verdict.entries.push_back(
          tally_entry(window, from, followed_, *timing_, blind_, flows, judgement.clock_blame));
      unsampled_[from].add_to(judgement.verdict.entries.back(), has_row);
    });
    name_carriers(window, judgement.verdict);
    return judgement;
  }

  /// False if it must be made again with more slots joined.
  bool attempt() {
    timing_.reset();
    follow_to_the_first_closed_horizon();
    if (is_pointless()) return true;
    blind_ = blindness_at_entry(*window_, absent_);
    timing_.emplace(*window_, followed_, witnesses_);
    if (window_->lacking() == 0) decide_losses(*window_, followed_.packets);
    if (finds_busy_standbys()) return false;
    if (ends_.to == destination_handoffs) await_misplaced_handoffs(*window_, followed_.packets);
    if (segment_ == Segment::egress) find_unseen(*window_, followed_.packets);
    if (window_->must_join_deep) return false;
    blame_wrong_sources(*window_, blind_, followed_.packets);
    if (window_->must_join_deep) return false;
    // Reading far back is dear, and after an outage it waits for the probes' backlog. So it must be able to matter.
    // But no tap is blamed until it is sure that the packets it lacks were not merely slow.
    using enum Reason;
    if (window_->lacking() != 0) return true;
    const bool may_matter = gives({tap_missed_packets}) ||
                            (window_->strangers_may_be_late && gives({packets_rewritten, address_moved, inconclusive}));
    return !may_matter || std::exchange(looks_far_back_, true);
  }

  bool finds_busy_standbys() {
    if (ends_.to != destination_handoffs || window_->lacking() != 0 || window_->must_join_deep) return false;
    const NodeSet found =
        busy_standbys(*window_, whole_route_.arrivals() & ~route_.arrivals() & ~route_.unusable, followed_.packets);
    busy_standbys_ |= found;
    return found != 0;
  }

  /// A sender that is absent cannot show that the path was idle.
  [[nodiscard]] bool may_be_in_use(const Window& window) const {
    return has_traffic(window) || (segment_ == Segment::ingress &&
                                   (absent_ & (route_.stages[source_edges] | route_.stages[source_handoffs])) != 0);
  }

  [[nodiscard]] bool gives(std::initializer_list<Reason> reasons) const {
    const auto is_one = [&](Reason reason) { return std::ranges::count(reasons, reason) > 0; };
    return std::ranges::any_of(blind_, is_one, &Blindness::reason) ||
           std::ranges::any_of(followed_.packets,
                               [&](const Packet& one) { return one.fate == Fate::unknown && is_one(one.reason); });
  }

  /// The horizons tried depend only on the input before the last of them, so the verdict is the same whenever it is
  /// asked for. Only identical packets can be open at the closing horizon. They get one more slot, then all but
  /// the last of the full window, which is nearly always enough, and then that too.
  void follow_to_the_first_closed_horizon() {
    bool extended = progress_.horizon.has_value();
    bool held = open_window(progress_.horizon.value_or(first_horizon(second_)));
    bool certain = held;
    if (!extended && !is_pointless()) {
      const Slot closing = closing_horizon(*window_, last_useful_horizon(), progress_.straggler);
      if (closing != window_->slots.end) held = open_window(closing);
    }
    for (; !is_pointless(); extended = true) {
      followed_ = follow_packets(*window_);
      if (!held || !followed_.open || window_->must_join_deep) return;
      const Slot next = std::max(window_->slots.end + 1, extended ? full_slots().end - 1 : earliest_slot);
      certain &= window_->lacking() == 0;
      const SlotRange read = window_->deep_slots(std::ranges::max(window_->memory_required));
      if (certain) progress_ = {next, std::min(progress_.read_from, read.begin), {}};
      held = open_window(next);
    }
  }

  /// Whether both stages are held up to `horizon`.
  bool open_window(Slot horizon) {
    translations_.reset();
    NodeSet other_ends = 0;
    if (route_.on_circuits != 0) {
      whole_route_.unreviewed |= route_.unreviewed;
      const RouteInUse in_use = route_in_use(whole_route_, ends_.from, ends_.to, second_, horizon);
      route_ = in_use.route;
      route_.stages[destination_handoffs] |= busy_standbys_;
      other_ends = in_use.awaited;
    }
    Window& window = window_.emplace(route_, ends_.from, ends_.to, second_, horizon);
    window.segment = segment_;
    if (looks_far_back_) window.memory = window.longest_memory();
    const Slot end = std::max(horizon, full_slots().end);
    route_.track->join(second_, {window.deep_slots(memory_[0]).begin, end});
    route_.reverse->join(second_, window.deep_slots(memory_[1]));
    window.require(ends_.from);
    window.require(ends_.to);
    window.require(other_ends, window.slots);
    const bool held = window.lacking() == 0;
    // Timing would find this out too, but only after the packets have been followed.
    if (held && records_in(route_.track->blocks(ends_.from, window.own_slots)) > 0)
      await_new_notices(window, route_.stages[ends_.from] | route_.stages[ends_.to], reach_of(window));
    if (!is_pointless()) translations_.emplace(window);
    return held;
  }

  /// Without provisional rows, it is enough to know that the horizon lies beyond the input.
  [[nodiscard]] Slot last_useful_horizon() const {
    if (provisional_) return latest_slot;
    Slot held_until = full_slots().end;
    for_each_node(route_.stages[ends_.from] | route_.stages[ends_.to], [&](Node node) {
      held_until =
          route_.taps[node].holdings->first_lacking({window_->slots.end, std::max(held_until, window_->slots.end)});
    });
    return held_until == full_slots().end ? latest_slot : held_until;
  }

  [[nodiscard]] bool is_pointless() const { return !provisional_ && window_->lacking() != 0; }
  [[nodiscard]] SlotRange full_slots() const { return full_window(second_, window_->loss_wait, window_->slack); }

  const Route& whole_route_;
  Route route_;
  Segment name_;
  Segment segment_;  // Whose rules apply.
  SegmentEnds ends_;
  Second second_;
  NodeSet absent_;
  bool provisional_;
  Progress& progress_;
  CrossingMemo& witnesses_;
  bool looks_far_back_ = false;
  NodeSet busy_standbys_ = 0;
  std::array<Time, 2> memory_{};  // How far before the window each track is joined.
  std::optional<Window> window_;
  std::optional<Translations> translations_;
  Followed followed_;
  std::vector<Packet> rulings_;  // For the legs, which can tell apart copies that the rows of `wan` cannot.
  std::vector<Blindness> blind_;
  std::optional<Timing> timing_;
  UnsampledByNode unsampled_;
};

}  // namespace

bool has_traffic(const Window& window) {
  for (Stage stage = 0; stage < stage_count; ++stage) {
    if (!window.route.track->blocks(stage, window.slots).empty()) return true;
  }
  return false;
}

std::vector<std::string> late_probes(const Window& window) {
  const Route& route = window.route;
  Slot furthest = window.own_slots.begin;
  for (const NodeSet nodes : route.stages) {
    for_each_node(nodes, [&](Node node) {
      furthest =
          std::max(furthest, route.taps[node].holdings->first_lacking(
                                 {window.own_slots.begin,
                                  full_window(window.second, window.loss_wait, window.slack).end + late_after_slots}));
    });
  }
  std::vector<std::string> names;
  for_each_node(window.lacking(), [&](Node node) {
    const Slot lacking = window.first_lacking(node);
    if (lacking < window.own_slots.end || lacking + late_after_slots <= furthest)
      names.push_back(route.taps[node].probe->name);
  });
  std::ranges::sort(names);
  return names;
}

std::optional<SegmentEnds> ends_of(StageSet stages, Segment segment) {
  const auto has = [&](Stage stage) { return (stages >> stage & 1) != 0; };
  SegmentEnds ends;
  switch (segment) {
    case Segment::egress:
      ends = {0, 1};
      break;
    case Segment::wan:
    case Segment::leg:
    case Segment::transit:
      ends = {has(1) ? 1 : 0, has(2) ? 2 : 3};
      break;
    case Segment::ingress:
      ends = {2, 3};
      break;
    case Segment::end_to_end:
      ends = {has(0) ? 0 : 1, has(3) ? 3 : 2};
      break;
  }
  return has(ends.from) && has(ends.to) ? std::optional(ends) : std::nullopt;
}

SegmentJudgement judge_segment(const Route& route, Segment segment, Second second, NodeSet absent, bool provisional,
                               Progress& progress, CrossingMemo& witnesses, FlowIndex& flows) {
  return SegmentJudge(route, segment, second, absent, provisional, progress, witnesses).run(flows);
}

}  // namespace sojourn::match
