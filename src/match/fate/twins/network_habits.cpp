#include "match/fate/twins/network_habits.h"

#include "match/fate/neighbours.h"
#include "match/fate/twins/passage.h"

namespace sojourn::match {
namespace {

/// Echoes are listened for among about this many packets or more.
constexpr size_t enough_for_echoes = 1024;
/// A group with more is not sorted for them.
constexpr size_t most_records = 1024;

/// If a stage saw more than `packets`, the least time between two of them. Otherwise 0. Sightings that are closer than
/// `at_once` are a tap's copies, split by a slot's edge, or two taps' views of one frame.
Time gap_of_a_surplus(std::span<const Sighting> seen, size_t packets, Time at_once) {
  if (seen.size() <= packets) return 0;
  boost::container::small_vector<std::pair<Time, Node>, 8> in_order;
  for (const Sighting& sighting : seen) in_order.emplace_back(sighting.at(), sighting.node);
  std::ranges::sort(in_order);
  size_t count = 1;
  Time least = INT64_MAX;
  for (auto last = in_order.front(); const auto& [at, node] : in_order) {
    if (at - last.first <= (node == last.second ? in_micros(batch::fold_window) : at_once)) continue;
    least = std::min(least, at - last.first);
    last = {at, node};
    ++count;
  }
  return count > packets ? least : 0;
}

size_t packets_among(const Window& window, std::span<const Sighting> sent) {
  const auto packets_in = [&](const Sighting& sighting) -> size_t {
    return sighting.copies > 0 && doubles_other_lanes(window, sighting.node) ? 1 : 1 + sighting.copies;
  };
  if (lone_sighting(sent, in_micros(batch::fold_window) + window.slack) != nullptr) return packets_in(sent[0]);
  size_t packets = 0;
  for (const Sighting& sighting : sent) packets += packets_in(sighting) + window.route.track->unrecorded(sighting);
  return packets;
}

}  // namespace

Time longest_echo(Window& window, Stage from, Stage to, DelayRange possible, bool blind,
                  std::array<const Habits*, 2> trailing) {
  // The second's own packets may be too few, or all lost.
  const Track& track = *window.route.track;
  const bool is_busy = records_in(track.blocks(to, window.own_slots)) >= enough_for_echoes;
  const SlotRange sent_in = is_busy ? window.own_slots : window.witness_slots();
  // In `wan` each carrier's copy is a packet of its own.
  const Time at_once = window.segment == Segment::wan && from == window.from
                           ? INT64_MAX
                           : in_micros(batch::fold_window) + 2 * window.axis_error(to).largest;
  Time longest = 0;
  std::vector<Passage> passages;
  window.route.track->groups().for_each_irregular(sent_in, any_scatter, [&](const Group& group) {
    if ((group.crowded >> to & 1) == 0) return;
    const auto sent = group.within(from, window.slots);
    const auto seen = group.within(to, window.slots);
    if (sent.empty() || seen.size() < 2 || seen.size() > most_records || !sent_in.contains(sent[0].slot) ||
        seen[0].at() < sent[0].at() + possible.least || !same_bytes(seen.front(), seen.back()))
      return;
    // A stream that passed a blind tap has a surplus for that reason.
    if (blind && std::abs(sent.back().at() - sent.front().at()) > copy_spacing) return;
    // The near tap's laps are no packets, and would hide the far one's copies unless those show as laps too.
    const auto laps_at = [&](Stage stage, std::span<const Sighting> sightings) -> size_t {
      return std::ranges::count_if(sightings.subspan(1),
                                   [&](const Sighting& one) { return track.fall_of(group, stage, one).hops > 0; });
    };
    const size_t laps = laps_at(to, seen) == 0 ? laps_at(from, sent) : 0;
    size_t packets = std::max(packets_among(window, sent), laps + 1) - laps;
    const auto past_the_tap = [&](Stage stage, std::span<const Sighting> sightings, const Habits* habits) {
      if (habits == nullptr || is_flood(sightings)) return SIZE_MAX;
      find_passages(window, group, stage, sightings[0], *habits, false, passages);
      return passages.size();
    };
    packets = std::min(packets, past_the_tap(from, sent, trailing[0]));
    if (past_the_tap(to, seen, trailing[1]) <= packets) return;
    // A copy that lands within a close run is folded into one of its records.
    const bool is_folded = packets > 1 && !doubles_other_lanes(window, seen[0].node) &&
                           seen[0].node == seen.back().node && packets_among(window, seen) > packets;
    const Time gap = std::max<Time>(gap_of_a_surplus(seen, packets, at_once), is_folded ? 1 : 0);
    // So has a packet whose twin left while its flow was thinned more, or was held up since before the window.
    if (gap <= longest || !Shedding(track, {from}, window.slots).keeps(group, sent[0])) return;
    if (gap > usual_longest_echo && window.require_deep(track, from) &&
        group.within(from, window.deep_slots()).size() > sent.size())
      return;
    longest = std::max(longest, gap);
  });
  // A few examples rarely include the longest.
  return longest > 0 ? std::max(2 * longest, side_by_side) : 0;
}

std::optional<DelayRange> overdue_delays(const Window& window, Stage from, Stage to, DelayRange possible) {
  const SlotRange seen_in{window.own_slots.begin, window.slots.end};
  const Scatter timely{.slots = window.loss_wait / slot_time - 1, .reversal_of_twins = 0};
  const Time spread = copy_spacing + window.slack;
  Spread overdue;
  window.route.track->groups().for_each_irregular(seen_in, timely, [&](const Group& group) {
    const Sighting* arrival = lone_sighting(group.within(to, window.slots), spread);
    if (arrival == nullptr || !seen_in.contains(arrival->slot)) return;
    const Sighting* sent = lone_sighting(group.within(from, window.slots), spread);
    if (sent != nullptr && same_bytes(*sent, *arrival) && arrival->at() - sent->at() > possible.most &&
        Shedding(*window.route.track, {from, to}, window.slots).keeps(group, *sent))
      overdue.include(arrival->at() - sent->at());
  });
  if (overdue.packets == 0) return std::nullopt;
  const Time margin = overdue.width() + copy_spacing;
  return DelayRange{std::max(overdue.range.least - margin, possible.most + 1), overdue.range.most + margin};
}

}  // namespace sojourn::match
