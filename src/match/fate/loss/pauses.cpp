#include "match/fate/loss/pauses.h"

#include <numeric>

#include "match/fate/loss/suspects.h"
#include "match/fate/loss/volumes.h"

namespace sojourn::match {
namespace {

/// A timeout that has doubled twice.
constexpr Time longest_pause = 1'250'000;

/// Of the far stage's records of the lane, in order.
std::vector<Time> arrivals_of(const Window& window) {
  std::vector<Time> arrivals;
  for (const Block& block : window.route.track->blocks(window.to, window.slots)) {
    for_each_group(block.groups, [&](const Group& group) {
      for (const Sighting& seen : group.within(window.to, {block.slot, block.slot + 1})) arrivals.push_back(seen.at());
    });
  }
  std::ranges::sort(arrivals);
  return arrivals;
}

/// The delays that a packet may have had, going by those of the lane's matches.
DelayRange likely_delays(const Ledger& ledger) {
  const auto [least, most] = ledger.delays();
  const Time room = most - least + in_micros(batch::fold_window);
  return {least - room, most + room};
}

/// The runs of slots in which a tap had no frame at all, though it was busy both before and after.
std::vector<SlotRange> dark_slots(const Window& window, Node node) {
  const std::span<const Held> batches = window.route.taps[node].holdings->batches(window.slots);
  Series frames(window.slots);
  for (const Held& held : batches) frames.add(held.slot, std::min<uint64_t>(held.header->frames, long_run));
  const auto is_busy_from = [&](Slot slot) { return frames.sum({slot, slot + slots_per_second}) >= Time{long_run}; };
  std::vector<SlotRange> runs;
  for (const Held& held : batches) {
    // Stamps in long ticks leave slots empty too.
    if (held.header->frames > 0 || held.troubled || 2 * held.header->clock.stamp_lateness >= slot_length) continue;
    if (runs.empty() || runs.back().end != held.slot) runs.push_back({held.slot, held.slot});
    ++runs.back().end;
  }
  // In an outage, the slots between a router's hellos are empty too.
  const auto has_traffic = [&](Slot slot) {
    return std::cmp_greater_equal(frames[slot], more_than_strays) ||
           (window.slots.contains(slot) && records_in(window.route.track->blocks(window.to, {slot, slot + 1})) > 0);
  };
  std::erase_if(runs, [&](SlotRange run) {
    return !is_busy_from(run.begin - slots_per_second) || !is_busy_from(run.end) || !has_traffic(run.begin - 1) ||
           !has_traffic(run.end);
  });
  return runs;
}

}  // namespace

void discount_pauses(Window& window, Time lead, std::vector<Blindness>& blind) {
  const auto is_brief = [&](const Blindness& span) {
    return span.reason == Reason::tap_silent && span.begin > window.begin() && span.end - span.begin <= longest_pause;
  };
  // A partner's answers say nothing of this tap.
  if (!is_single(window.route.stages[window.to]) || std::ranges::none_of(blind, is_brief)) return;
  const Ledger back(window, reverse_stretch(window, window.from, window.to), lead);
  const std::vector<Time>& answers = back.all_matches();
  if (answers.size() < long_run || !back.strangers().empty() || like_numbers * back.missing().size() > answers.size())
    return;

  const Spells silences(blind);
  Time usual_gap = copy_spacing;
  for (size_t next = 1; next < answers.size(); ++next) {
    if (silences.find(answers[next - 1] + slot_time / 2, answers[next] - slot_time / 2) == nullptr ||
        answers[next] - answers[next - 1] < slot_time)
      usual_gap = std::max(usual_gap, answers[next] - answers[next - 1]);
  }
  const Spells near_blind(window.blindness(window.from, window.slots));
  const std::vector<Time> arrivals = arrivals_of(window);
  std::erase_if(blind, [&](const Blindness& span) {
    const auto next = std::ranges::upper_bound(answers, std::midpoint(span.begin, span.end));
    if (!is_brief(span) || next == answers.begin()) return false;
    const Time from = next[-1];
    const Time to = next == answers.end() ? window.end() - back.delays().most - window.slack : *next;
    const bool would_show = (to - from) * std::ssize(answers) >= Time{long_run} * (answers.back() - answers.front()) &&
                            near_blind.find(from - window.slack, to + back.delays().most + window.slack) == nullptr;
    // The answers must not have paused for a reason of their own, while the lane's packets went on arriving.
    const auto arrival = std::ranges::upper_bound(arrivals, from + usual_gap);
    return would_show && to - from > 2 * usual_gap && to - from <= longest_pause + usual_gap &&
           (arrival == arrivals.end() || *arrival >= to - usual_gap);
  });
}

std::vector<Blindness> take_rests(Window& window, const ClockAgreement& agreement, std::vector<Blindness>& blind) {
  constexpr size_t matches_that_show_delays = 100;
  std::vector<Blindness> rests;
  if (agreement.doubted != 0 || std::ranges::count(blind, Reason::tap_silent, &Blindness::reason) == 0) return rests;
  const Ledger forth(window, forward_stretch(window, window.from, window.to),
                     std::max(window.slack, -agreement.delays.least));
  if (forth.matched() < matches_that_show_delays) return rests;
  const DelayRange due{std::max(likely_delays(forth).least, agreement.delays.least),
                       std::min(likely_delays(forth).most, agreement.delays.most)};
  const Trail lane{forth.all_matches()};
  // Of the packets that were due in that time.
  const auto matched = [&](Time from, Time to) {
    return lane.matched_within(from - forth.median_delay(), to - forth.median_delay());
  };
  const auto is_idle_in = [&](const Blindness& span) {
    const auto missing = between(forth.unarrived(), span.begin - forth.median_delay(), span.end - forth.median_delay());
    return span.reason == Reason::tap_silent && matched(span.begin, span.end) + missing.size() < more_than_strays;
  };
  const auto length_of = [&](const Blindness& span) {
    return span.begin > window.begin() && span.end < window.end() ? span.end - span.begin : one_second;
  };
  const auto ends_with_the_rest = [&](const Blindness& span) {
    return is_idle_in(span) && matched(span.end, span.end + length_of(span)) >= long_run;
  };
  NodeSet in_step = 0;
  for (const Blindness& span : blind) in_step |= ends_with_the_rest(span) ? span.nodes : 0;
  const Spells near_blind(window.blindness(window.from, window.slots));
  const auto is_silence = [](const Blindness& span) { return span.reason == Reason::tap_silent; };
  std::erase_if(blind, [&](const Blindness& span) {
    // One that has not ended yet needs another sign that it is no dead mirror.
    const bool begins_with_the_rest =
        is_idle_in(span) && matched(span.begin - length_of(span), span.begin) >= long_run &&
        ((in_step & span.nodes) != 0 || near_blind.find(span.begin, span.begin, is_silence) != nullptr);
    if (!begins_with_the_rest && !ends_with_the_rest(span)) return false;
    rests.push_back({span.begin + agreement.delays.most - due.most, span.end + agreement.delays.least - due.least,
                     span.reason, span.nodes});
    return true;
  });
  return rests;
}

void excuse_due_in_the_dark(const Window& window, const std::function<Ledger&()>& forth, std::span<Packet> packets) {
  for_each_node(window.route.stages[window.to], [&](Node node) {
    for (const SlotRange dark : dark_slots(window, node)) {
      const Time delay = forth().median_delay();
      // A connection that times out sends its last packets as the pause begins.
      const Time middle = std::midpoint(time_of(dark.begin), time_of(dark.end));
      if (between(forth().unarrived(), middle - delay, time_of(dark.end) - delay).size() < more_than_strays) continue;
      const DelayRange due = likely_delays(forth());
      for (Packet& packet : packets) {
        if (packet.fate == Fate::missing && packet.sent->at() + due.most >= time_of(dark.begin - 1) &&
            packet.sent->at() + due.least < time_of(dark.end + 1))
          packet.give_up(Reason::inconclusive, only(node));
      }
    }
  });
}

}  // namespace sojourn::match
