#include "match/fate/loss/clock_agreement.h"

#include "match/fate/neighbours.h"
#include "match/fate/strangers.h"
#include "match/notices/heed.h"

namespace sojourn::match {
namespace {

/// With nothing else to vouch for the clocks, witnesses must also show when one stepped.
constexpr size_t most_witnesses_if_assumed = 256;

struct Witnesses {
  size_t all = 0;
  size_t timely = 0;
  size_t early = 0;           // Seen at the far stage long before the near one.
  size_t early_in_a_row = 0;  // Of those that passed any one probe.
  NodeSet early_at = 0;
  Time fastest = INT64_MAX;
  Time slowest = 0;
  Time last_timely = INT64_MIN;
  Time last_untimely = INT64_MIN;
  ByNode<std::optional<Time>> fastest_at;  // Of the timely ones, by each probe that had a copy.

  Witnesses(Window& window, const Stretch& stretch) {
    ByNode<size_t> runs;
    std::optional<Spells> blind;
    const auto is_a_twins = [&](const Group& group, const Sighting& sent, const Sighting& seen) {
      if (!blind) blind.emplace(window.blindness(window.stage_of(stretch.track, stretch.from), stretch.slots));
      return follows_a_missed_twin(*blind, sent.at(), seen.at(), window.slack) ||
             has_an_earlier_twin(window, stretch, group);
    };
    for_each_lone_group(stretch, stretch.slots,
                        window.assumed ? most_witnesses_if_assumed : ClockAgreement::most_witnesses,
                        [&](const Group& group, const Sighting& sent, const Sighting& seen) {
                          const Time delay = seen.at() - sent.at();
                          const bool too_early = delay < -window.slack - lie_tolerance;
                          if (too_early && is_a_twins(group, sent, seen)) return;
                          const bool untimely = too_early || delay > window.loss_wait;
                          for (const Node node : {static_cast<Node>(sent.node), static_cast<Node>(seen.node)}) {
                            runs[node] = too_early ? runs[node] + 1 : 0;
                            early_in_a_row = std::max(early_in_a_row, runs[node]);
                          }
                          if (!untimely && window.assumed) note_copies(stretch, group);
                          ++all;
                          early += too_early ? 1 : 0;
                          early_at |= too_early ? only(seen.node) : 0;
                          timely += untimely ? 0 : 1;
                          fastest = std::min(fastest, delay);
                          slowest = std::max(slowest, delay);
                          Time& last = untimely ? last_untimely : last_timely;
                          last = std::max(last, sent.at());
                        });
  }

  void note_copies(const Stretch& stretch, const Group& group) {
    for (const Sighting& sent : group.within(stretch.from, stretch.slots)) {
      for (const Sighting& seen : group.within(stretch.to, stretch.slots)) {
        for (const Node node : {static_cast<Node>(sent.node), static_cast<Node>(seen.node)})
          fastest_at[node] = std::min(fastest_at[node].value_or(INT64_MAX), seen.at() - sent.at());
      }
    }
  }

  /// A wrong clock moves every packet that it stamps. Early packets here and there are twins of some that a tap missed.
  [[nodiscard]] bool show_a_lie() const { return early_in_a_row > (timely < 2 * early ? 1 : 2); }
};

/// Packets that begin alike, as a traffic generator's, are no lone witnesses. But if their checksums tell them apart,
/// and most arrive in time, that vouches for the clocks as well.
bool lookalikes_arrive_in_time(const Window& window) {
  constexpr size_t most_groups = 4;
  constexpr size_t most_asked = 16;
  size_t asked = 0;
  size_t timely = 0;
  const auto blocks = window.route.track->blocks(window.from, window.own_slots);
  for_each_sample(blocks, most_groups, [&](const Group& group, const Block& block) {
    const auto own = group.within(window.from, {block.slot, block.slot + 1});
    for (const Sighting& sent : own.first(std::min(own.size(), most_asked))) {
      const auto is_it = [&](const Sighting& seen) {
        return seen.has_check && seen.check == sent.check && same_bytes(sent, seen);
      };
      const auto is_its_arrival = [&](const Sighting& seen) {
        return is_it(seen) && -window.slack <= seen.at() - sent.at() && seen.at() - sent.at() <= window.slack;
      };
      const auto near = group.within(window.from, window.slots);
      const bool is_told_apart = sent.has_check && near.size() > 1 && std::ranges::count_if(near, is_it) == 1;
      ++asked;
      timely += is_told_apart && std::ranges::any_of(group.within(window.to, window.slots), is_its_arrival) ? 1 : 0;
    }
  });
  return timely > 2 && 2 * timely > asked;
}

/// A long blackout leaves only the packets from before it to vouch for the clocks.
bool matched_before_a_blackout(Window& window) {
  const Stretch forth = forward_stretch(window, window.from, window.to);
  if (!Strangers(window, forth, window.slots, window.slack).confirmed().empty()) return false;
  for (Stretch stretch : {forth, reverse_stretch(window, window.from, window.to)}) {
    if (!window.require_deep(stretch.track, stretch.from) || !window.require_deep(stretch.track, stretch.to))
      return false;
    stretch.slots = window.deep_slots();
    const Witnesses witnesses(window, stretch);
    if (witnesses.timely > 1 && witnesses.last_untimely < witnesses.last_timely) return true;
  }
  return false;
}

/// For a window in which no packet matches. A clock that is seconds off makes one direction's
/// packets seem late, and puts the other's arrivals before the window.
bool lies_by_more_than_the_window(Window& window) {
  std::array stretches{forward_stretch(window, window.from, window.to),
                       reverse_stretch(window, window.from, window.to)};
  return std::ranges::any_of(stretches, [&](Stretch& stretch) {
    if (stretch.track.blocks(stretch.from, window.slots).empty() ||
        records_in(stretch.track.blocks(stretch.to, window.slots)) == 0)
      return false;
    if (!window.require_deep(stretch.track, stretch.from, window.memory) ||
        !window.require_deep(stretch.track, stretch.to, window.memory))
      return false;
    stretch.slots = window.deep_slots(window.memory);
    size_t all = 0;
    size_t early = 0;
    for_each_lone_crossing(stretch, window.slots, ClockAgreement::most_witnesses,
                           [&](const Sighting& sent, const Sighting& seen) {
                             ++all;
                             early += seen.at() - sent.at() < -window.slack - lie_tolerance ? 1 : 0;
                           });
    return early > 2 && 2 * early > all;
  });
}

/// Whether a probe restarted within the window. Each run is placed on the axis by itself, so packets of one say nothing
/// of another's error.
bool was_placed_anew(const Window& window) {
  bool restarted = false;
  for_each_node(window.route.stages[window.from] | window.route.stages[window.to], [&](Node node) {
    const std::span<const Held> batches = window.route.taps[node].holdings->batches(window.slots);
    restarted |= std::ranges::any_of(batches, &Held::axis_assumed) &&
                 batches.front().header->incarnation != batches.back().header->incarnation;
  });
  return restarted;
}

/// Whether one of the segment's probes takes its time from collectors that another one's source shows to be wrong.
/// Traffic that arrives, and none in time, says as much, or that its stream's writer is seconds late.
/// A source that disputes the collectors and one that confirms them cannot both be right, unless traffic bears
/// them out.
bool axes_differ(const Window& window, bool is_witnessed) {
  bool borrows = false;
  bool disputes = false;
  bool accepts = false;
  bool is_sure = false;
  bool has_started = false;
  for_each_node(window.route.stages[window.from] | window.route.stages[window.to], [&](Node node) {
    const std::span<const Held> batches = window.route.taps[node].holdings->batches(window.slots);
    for (const Held& held : batches) {
      borrows |= !held.header->clock.anchor;
      (held.disputes_collectors ? disputes : accepts) = true;
      is_sure |= held.header->clock.concord != batch::Concord::unknown;
    }
    has_started |= !batches.empty() && batches.back().header->clock.anchor &&
                   (batches.front().slot > window.slots.begin ||
                    batches.front().header->incarnation != batches.back().header->incarnation);
  });
  if (disputes && accepts && (is_sure || has_started) && !is_witnessed) return true;
  return borrows &&
         (disputes || (!is_witnessed && records_in(window.route.track->blocks(window.to, window.slots)) > 0));
}

}  // namespace

bool has_an_earlier_twin(Window& window, const Stretch& stretch, const Group& group) {
  return window.require_deep(stretch.track, stretch.from) &&
         !group.within(stretch.from, {window.deep_slots().begin, stretch.slots.begin}).empty();
}

ClockAgreement agreement_of(Window& window) {
  const Witnesses forward(window, forward_stretch(window, window.from, window.to));
  const Witnesses reverse(window, reverse_stretch(window, window.from, window.to));
  ClockAgreement agreement{.delays = {-window.slack, window.loss_wait + window.slack},
                           .likely_delay = forward.timely > 0 ? 2 * forward.slowest + copy_spacing : INT64_MAX,
                           .crossed = forward.all - (forward.show_a_lie() ? 0 : forward.early)};
  if (forward.fastest < -window.slack && (forward.early == 0 || forward.show_a_lie())) {
    agreement.delays.least = forward.fastest - copy_spacing;
  }
  if (reverse.fastest < -window.slack) agreement.back_lead = copy_spacing - reverse.fastest;
  const bool unwitnessed = forward.timely + reverse.timely == 0 && !lookalikes_arrive_in_time(window);
  // With none in time, one early packet will do beside a late one the other way.
  const bool is_lopsided = forward.all > forward.early && reverse.early > 0;
  const bool differ =
      axes_differ(window, !unwitnessed) || (unwitnessed && (is_lopsided || lies_by_more_than_the_window(window)));
  agreement.may_lie = std::max(forward.early_in_a_row, reverse.early_in_a_row) > 2 ||
                      (window.assumed && forward.fastest < -window.slack) || differ ||
                      (window.assumed && agreement.crossed == 0) || wrong_sources(window, lie_tolerance) != 0;
  // A far clock that leads cuts the wait short, and shows in packets coming back. One that lags only needs room.
  const Time room = time_of(window.own_slots.begin - window.witness_slots().begin);
  const NodeSet all = window.route.stages[window.from];
  if (reverse.show_a_lie()) agreement.doubted = -reverse.fastest > room ? all : reverse.early_at;
  if (forward.show_a_lie() && -agreement.delays.least > room) agreement.doubted = all;
  if (differ) agreement.doubted = all;
  if (!window.assumed) return agreement;

  const Time last_timely = std::max(forward.last_timely, reverse.last_timely);
  const Time last_untimely = std::max(forward.last_untimely, reverse.last_untimely);
  const bool stepped_since = last_timely < time_of(window.own_slots.end) && last_untimely > last_timely;
  if (stepped_since || (unwitnessed && (forward.all + reverse.all > 0 || !matched_before_a_blackout(window))))
    agreement.doubted = all;
  // Nothing shows how a long round trip divides. So the far clock may lead by all that the fastest packet seems to
  // take, and that alone may put the others beyond the loss wait.
  if (forward.fastest > window.slack && forward.slowest > window.loss_wait + window.slack &&
      forward.slowest - forward.fastest <= window.loss_wait)
    agreement.doubted = all;
  // The far clock leads by no more than the fastest packet seems to take. Each probe is off the axis by an amount of
  // its own, so one that has no such packet keeps all of the slack.
  if (forward.timely > 0 && !was_placed_anew(window)) {
    agreement.delays = {std::min<Time>(forward.fastest - copy_spacing, 0),
                        window.loss_wait + std::clamp<Time>(forward.fastest, 0, window.slack)};
    NodeSet involved = window.route.stages[window.to];
    for (const Block& block : window.route.track->blocks(window.from, window.own_slots)) involved |= only(block.node);
    for_each_node(involved, [&](Node node) {
      const std::optional<Time> fastest = forward.fastest_at[node];
      agreement.delays.least = std::min(agreement.delays.least, fastest ? *fastest - copy_spacing : -window.slack);
      agreement.delays.most = std::max(
          agreement.delays.most, window.loss_wait + std::clamp<Time>(fastest.value_or(window.slack), 0, window.slack));
    });
  }
  return agreement;
}

}  // namespace sojourn::match
