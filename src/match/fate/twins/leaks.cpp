#include "match/fate/twins/leaks.h"

#include <cmath>

#include "match/fate/loss/caught.h"
#include "match/fate/loss/clock_agreement.h"
#include "match/fate/loss/suspects.h"
#include "match/fate/strangers.h"
#include "match/fate/twins/carriers.h"
#include "match/notices/heed.h"

namespace sojourn::match {
namespace {

/// Reading far back is dear, and only so many strangers can be that late.
constexpr size_t most_late_packets = 256;
/// One packet in this many.
constexpr Time sparsest_leak = 100;
/// Of the chance that a leak took only twins. A leak is itself rare.
constexpr int64_t convincing_halvings = 6;
constexpr size_t enough_groups = 256;
/// A leak may well leave no stranger among fewer packets a second, not counting runs.
constexpr size_t fewest_to_show_a_leak = 32;

struct TwinShare {
  double packets = 0;
  double twins = 0;

  void add(bool has_twins) {
    ++packets;
    twins += has_twins ? 1 : 0;
  }
};

void include(std::optional<Blindness>& leak, const Blindness& miss) {
  if (!leak) leak = {miss.begin, miss.end, Reason::inconclusive};
  if (miss.reason == Reason::tap_missed_packets) leak->reason = miss.reason;
  leak->nodes |= miss.nodes;
  leak->begin = std::min(leak->begin, miss.begin - distrust);
  leak->end = std::max(leak->end, miss.end + distrust);
}

Leaks leaks_of(std::span<const Blindness> misses) {
  std::optional<Blindness> leak;
  for (const Blindness& miss : misses) include(leak, miss);
  return {leak, leak};
}

/// Such strangers are no sign of a leak, and reading back for their senders would wait for a probe's backlog.
bool all_follow_blindness(Window& window, const Stretch& stretch) {
  const Spells blind(window.blindness_to_twins(stretch.from));
  const SlotRange seen_in = window.witness_slots();
  Slot clear_from = seen_in.begin;
  for (Slot slot = seen_in.begin; slot <= seen_in.end; ++slot) {
    const Time left = time_of(slot) - usual_longest_delay;
    if (slot < seen_in.end && blind.find(left, left) == nullptr) continue;
    if (clear_from < slot && !Strangers(window, stretch, {clear_from, slot}, stretch.slack).seem_none()) return false;
    clear_from = slot + 1;
  }
  return true;
}

/// The segment's clocks may agree, while that of a stage beyond it lies.
bool most_arrive_before_they_leave(const Stretch& stretch) {
  ptrdiff_t votes = 0;
  for_each_lone_crossing(stretch, stretch.slots, ClockAgreement::most_witnesses,
                         [&](const Sighting& sent, const Sighting& seen) {
                           votes += seen.at() < sent.at() - stretch.slack - copy_spacing ? 1 : -1;
                         });
  return votes > 1;
}

/// `signs` is set to the number of strangers on which the answer rests.
Leaks shown_by_strangers(Window& window, const Stretch& stretch, Time memory, size_t& signs) {
  const Time usual_memory = std::exchange(window.memory, memory);
  // Where a clock lies, every packet seems to arrive before it left.
  const ClockAgreement agreement = agreement_of(window);
  const PacketBalance balance(window, stretch, std::max(stretch.slack, -agreement.delays.least));
  window.memory = usual_memory;
  const std::vector<Blindness> misses = misses_in(window, stretch, balance, 0);
  Leaks leaks = leaks_of(misses);
  // Strays from a known host are too sparse to hide a twin at just the time when another was lost.
  if (leaks.likely && leaks.likely->reason == Reason::inconclusive &&
      std::ssize(misses) * sparsest_leak * (window.end() - window.begin()) <
          static_cast<Time>(balance.matched()) * (misses.back().end - misses.front().end))
    leaks.likely.reset();
  const Time spread = std::min(balance.delays().most - balance.delays().least, usual_longest_delay) + copy_spacing;
  signs = 0;
  for (const Unmatched& stranger : balance.strangers()) {
    const Time left = stranger.at - balance.delays().least;
    const Trail& flow = stranger.account->trail;
    if (flow.nodes == 0 || stranger.is_elsewhere || balance.was_blind(left - spread, left + copy_spacing)) continue;
    const Blindness miss{left - spread, left, Reason::inconclusive, flow.nodes};
    ++signs;
    include(leaks.possible, miss);
    // One that a blind spell explains only if it was slow is no sign against the tap, but a twin may be as slow.
    if (stranger.hidden_by != nullptr) include(leaks.likely, miss);
  }
  // Beside as much real loss, a leak passes for a gateway that edits some packets. It hides twins all the same.
  if (misses.empty() && signs >= long_run && signs * sparsest_leak >= balance.matched() &&
      2 * signs < balance.matched())
    leaks.likely = leaks.possible;
  // There, a stranger may also have left after the window.
  for (std::optional<Blindness>* leak : {&leaks.likely, &leaks.possible}) {
    if (*leak && (agreement.may_lie || most_arrive_before_they_leave(stretch)))
      (*leak)->reason = Reason::clock_uncertain;
  }
  return leaks;
}

Leaks shown_by_any_strangers(Window& window, const Stretch& stretch) {
  const Strangers strangers(window, stretch, window.witness_slots(), stretch.slack);
  if (strangers.seem_none() || all_follow_blindness(window, stretch)) return {};
  const size_t seeming = strangers.confirmed(window.memory).size();
  if (seeming == 0) return {};
  size_t signs = 0;
  const Leaks leaks = shown_by_strangers(window, stretch, window.memory, signs);
  if (!leaks.possible || signs > most_late_packets) return leaks;
  // If most were late, the rest are later still.
  if (strangers.confirmed(window.longest_memory()).size() * like_numbers <= seeming) return {};
  return shown_by_strangers(window, stretch, window.longest_memory(), signs);
}

bool is_too_thin_to_show_a_leak(const Window& window, Stage stage) {
  const Track& track = *window.route.track;
  size_t singles = 0;
  for (const Block& block : track.blocks(stage, window.own_slots)) {
    for (const Group* group : block.groups) {
      singles += !block.has_copies || group->within(stage, window.own_slots)[0].copies < 2 ? 1 : 0;
      if (singles == fewest_to_show_a_leak) return false;
    }
  }
  return true;
}

bool has_any_twins(const Window& window, Stage stage) {
  bool has_twins = false;
  for_each_sample(window.route.track->blocks(stage, window.slots), enough_groups,
                  [&](const Group& group, const Block& block) {
                    const auto seen = group.within(stage, window.slots);
                    has_twins = has_twins || (seen[0].copies > 0 && !doubles_other_lanes(window, seen[0].node)) ||
                                std::ranges::count_if(without_stated_copies(window, seen),
                                                      [&](const Sighting& one) { return one.node == block.node; }) > 1;
                  });
  return has_twins;
}

/// No stranger shows a leak then, so nothing rules one out. A change that both stages make at once does not count.
std::optional<Blindness> while_settings_differ(const Window& window, Stage from, Stage to) {
  const auto& stages = window.route.stages;
  std::optional<Blindness> span;
  for (Slot slot = window.slots.begin; slot < window.slots.end; ++slot) {
    if (window.run_alike(stages[from] | stages[to], {slot, slot + 1})) continue;
    span = {span ? span->begin : time_of(slot), time_of(slot + 1), Reason::settings_differ, stages[from]};
  }
  return span;
}

bool has_much_loss(const Stretch& stretch) {
  size_t sent = 0;
  size_t missing = 0;
  for_each_sample(stretch.track.blocks(stretch.from, stretch.slots), enough_groups,
                  [&](const Group& group, const Block&) {
                    ++sent;
                    missing += group.within(stretch.to, stretch.slots).empty() ? 1 : 0;
                  });
  return like_numbers * missing > sent;
}

}  // namespace

double share_of_single_frames(const Window& window, Stage stage) {
  TwinShare runs;
  for_each_sample(window.route.track->blocks(stage, window.slots), enough_groups,
                  [&](const Group& group, const Block&) { runs.add(group.within(stage, window.slots)[0].copies > 0); });
  return 1 - runs.twins / std::max(runs.packets, 1.0);
}

bool surplus_may_be_twins(const Window& window, Stage from, const Habits& near, Stage to, const Habits& far) {
  const Track& track = *window.route.track;
  const auto packets_in = [](std::span<const Sighting> sightings, const Habits& habits) {
    ByNode<size_t> frames;
    size_t most = 0;
    for (const Sighting& sighting : sightings) {
      frames[sighting.node] += 1 + sighting.copies;
      most = std::max(most, 1 + (frames[sighting.node] - 1) / (1 + habits.copies[sighting.node]));
    }
    return most;
  };
  TwinShare of_all;
  boost::unordered_flat_map<FlowId, TwinShare> by_flow;
  for_each_sample(track.blocks(from, window.slots), enough_groups, [&](const Group& group, const Block&) {
    const bool has_twins = packets_in(group.within(from, window.slots), near) > 1;
    for (TwinShare* share : {&of_all, &by_flow[group.flow]}) share->add(has_twins);
  });
  if (of_all.twins == 0) return false;
  const Spells blind(window.blindness_to_twins(from));
  // Whole numbers, since the order of the groups must not matter.
  int64_t halvings = 0;
  track.groups().for_each_irregular(window.witness_slots(), any_scatter, [&](const Group& group) {
    const auto sent = group.within(from, window.slots);
    const auto seen = group.within(to, window.slots);
    if (sent.empty() || packets_in(seen, far) <= packets_in(sent, near) ||
        blind.find(sent.front().at(), seen.back().at()) != nullptr)
      return;
    const TwinShare& flow = by_flow[group.flow];
    halvings += std::ilogb((flow.packets + 1) / (flow.twins + of_all.twins / of_all.packets));
  });
  return halvings < convincing_halvings;
}

Leaks leaks_between(Window& window, Stage from, Stage to) {
  // What a probe has yet to report would all seem missed, and the verdict cannot settle anyway.
  if (window.lacking() != 0) return {};
  // Under other keys every packet is a stranger. A balance knows that only of the segment's own stages.
  const auto& stages = window.route.stages;
  const bool run_alike = window.run_alike(stages[from] | stages[to], window.slots);
  const std::optional<Blindness> unchecked = run_alike ? std::nullopt : while_settings_differ(window, from, to);
  if ((from != window.from || to != window.to) && !run_alike) return {.possible = unchecked};
  Stretch stretch = forward_stretch(window, from, to);
  stretch.slack = window.axis_error(from).largest + window.axis_error(to).largest;
  // Missed copies show a leak only while packets take two carriers, and it may have begun before.
  Leaks leaks = shown_by_any_strangers(window, stretch);
  for (const Blindness& miss : missed_copies(window, stretch)) {
    include(leaks.likely, miss);
    include(leaks.possible, miss);
  }
  if (!leaks.possible) leaks.possible = unchecked;
  if (leaks.likely || !is_too_thin_to_show_a_leak(window, from)) return leaks;
  const Leaks noticed = leaks_of(noticed_leaks(window, from));
  if (noticed.likely) return noticed;
  // Loss on the WAN may have taken the few strangers, which the site's own hand-offs still saw.
  if (from != source_edges || to == source_handoffs || stages[source_handoffs] == 0 || !has_any_twins(window, from) ||
      !has_much_loss(stretch) || !window.require(source_handoffs))
    return leaks;
  const Leaks nearby = leaks_between(window, from, source_handoffs);
  return nearby.likely ? nearby : leaks;
}

}  // namespace sojourn::match
