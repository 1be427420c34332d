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

/// The pauses that a tap lists, each in one piece.
std::vector<Blindness> listed_pauses(const Window& window, Node node) {
  std::vector<Blindness> pauses;
  for (const Held& held : window.route.taps[node].holdings->batches(window.slots)) {
    for (const batch::Pause& part : held.header->additions.value.pauses) {
      const Time start = time_of(held.slot);
      const auto goes_on = [&](const Blindness& earlier) { return std::abs(earlier.end - start) <= copy_spacing; };
      const auto earlier = part.begin_us == 0 ? std::ranges::find_if(pauses, goes_on) : pauses.end();
      if (earlier != pauses.end()) {
        earlier->end = start + part.end_us;
      } else {
        pauses.push_back({start + part.begin_us, start + part.end_us});
      }
    }
  }
  return pauses;
}

/// In an outage the tap pauses too, from one of a router's hellos to the next. A mirror that flaps is busy in between.
std::vector<Blindness> isolated(const std::vector<Blindness>& pauses) {
  constexpr Time one_frame = 2000;
  std::vector<Blindness> alone;
  std::ranges::copy_if(pauses, std::back_inserter(alone), [&](const Blindness& pause) {
    return std::ranges::none_of(pauses, [&](const Blindness& other) {
      return std::abs(other.begin - pause.end) <= one_frame || std::abs(pause.begin - other.end) <= one_frame;
    });
  });
  return alone;
}

/// A brief pause that does not soon come again is a brief outage.
std::vector<Blindness> long_or_recurring(const std::vector<Blindness>& pauses) {
  std::vector<Blindness> kept;
  std::ranges::copy_if(pauses, std::back_inserter(kept), [&](const Blindness& pause) {
    const auto is_near = [&](const Blindness& other) {
      const Time apart = std::max(other.begin - pause.end, pause.begin - other.end);
      return apart > 0 && apart < 2 * one_second;
    };
    return pause.end - pause.begin >= one_second || std::ranges::any_of(pauses, is_near);
  });
  return kept;
}

/// Had the tap been dark for so long, it would have missed some of the lane's answers, which would be strangers.
bool answers_rule_out(const Ledger& back, std::span<const Blindness> pauses) {
  Time dark = 0;
  for (const Blindness& pause : pauses) dark += pause.end - pause.begin;
  return back.strangers().empty() &&
         std::ssize(back.all_matches()) * dark >= Time{long_run} * time_of(back.slots().end - back.slots().begin);
}

/// Asks of one tap's pauses whether the lane went on sending through them.
class Darkness {
 public:
  /// The tap may have been dark in any of `spells`.
  Darkness(const Ledger& ledger, const Spells& spells) : ledger_(ledger), due_(likely_delays(ledger)) {
    for (const Loose& one : ledger.missing()) {
      if (spells.find(one.at + due_.least, one.at + due_.most, [](const Blindness&) { return true; }) == nullptr)
        unseen_in_light_[run_of(one)].push_back(one.at);
    }
  }

  /// A connection that times out sends its last packets as a pause begins, so only the later half counts.
  [[nodiscard]] size_t sent_into(const Blindness& pause) const {
    const Time delay = ledger_.median_delay();
    return std::ranges::count_if(
        between(ledger_.unarrived(), std::midpoint(pause.begin, pause.end) - delay, pause.end - delay),
        [&](const Loose& one) { return !is_lost_anyway(one); });
  }

  /// For a lane that is too thin to show that in any one pause.
  [[nodiscard]] bool keeps_sending_through(std::span<const Blindness> pauses) const {
    size_t sent = 0;
    Time time = 0;
    for (const Blindness& pause : pauses) {
      sent += sent_into(pause);
      time += (pause.end - pause.begin) / 2;
    }
    const auto packets = static_cast<double>(ledger_.matched() + ledger_.unarrived().size());
    const auto span = static_cast<double>(time_of(ledger_.slots().end - ledger_.slots().begin));
    return 2 * sent >= more_than_strays && 2 * static_cast<double>(sent) >= packets * static_cast<double>(time) / span;
  }

  [[nodiscard]] bool may_hide(const Loose& one, const Blindness& spell) const {
    return one.at + due_.most >= spell.begin && one.at + due_.least < spell.end && !is_lost_anyway(one) &&
           !arrives_throughout(one, spell);
  }

 private:
  /// A pause may be of one interface, and the flow on another. Empty slots come with a busy one at each end.
  [[nodiscard]] bool arrives_throughout(const Loose& one, const Blindness& spell) const {
    const Time middle = std::midpoint(spell.begin, spell.end) - ledger_.median_delay();
    const Time reach = (spell.end - spell.begin) / 8;
    const Trail& trail = one.account->trail;
    return trail.matched_within(middle - reach, middle) > 0 && trail.matched_within(middle, middle + reach) > 0;
  }

  /// A flow's missing packets between two of its matches.
  using Run = std::pair<const Account*, Time>;

  static Run run_of(const Loose& one) {
    return {one.account, one.account->trail.matches_around(one.at).first.value_or(0)};
  }
  /// Its flow stays away while the tap is busy too, both before and after.
  [[nodiscard]] bool is_lost_anyway(const Loose& one) const {
    const auto run = unseen_in_light_.find(run_of(one));
    return run != unseen_in_light_.end() && run->second.size() >= more_than_strays && run->second.front() <= one.at &&
           one.at <= run->second.back();
  }

  const Ledger& ledger_;
  DelayRange due_;
  boost::unordered_flat_map<Run, std::vector<Time>> unseen_in_light_;
};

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

void excuse_due_in_the_dark(const Window& window, const std::function<Ledger&()>& forth,
                            const std::function<Ledger&()>& back, std::span<Packet> packets) {
  for_each_node(window.route.stages[window.to], [&](Node node) {
    const std::vector<SlotRange> empty_runs = dark_slots(window, node);
    const std::vector<Blindness> listed = listed_pauses(window, node);
    std::vector<Blindness> pauses = long_or_recurring(isolated(listed));
    if (!pauses.empty() && is_single(window.route.stages[window.to]) && answers_rule_out(back(), pauses))
      pauses.clear();
    if (empty_runs.empty() && pauses.empty()) return;
    const auto around = [](SlotRange run) { return Blindness{time_of(run.begin - 1), time_of(run.end + 1)}; };
    std::vector<Blindness> spells = window.blindness(window.to, window.slots);
    std::ranges::copy(listed, std::back_inserter(spells));
    std::ranges::transform(empty_runs, std::back_inserter(spells), around);
    const Darkness darkness(forth(), Spells(std::move(spells)));

    std::vector<Blindness> dark;
    for (const SlotRange run : empty_runs) {
      if (darkness.sent_into({time_of(run.begin), time_of(run.end)}) >= more_than_strays) dark.push_back(around(run));
    }
    const bool in_all = darkness.keeps_sending_through(pauses);
    std::ranges::copy_if(pauses, std::back_inserter(dark), [&](const Blindness& pause) {
      return in_all || darkness.sent_into(pause) >= more_than_strays;
    });
    for (Packet& packet : packets) {
      if (packet.fate != Fate::missing) continue;
      const Loose one{.at = packet.sent->at(), .account = &forth().account_of(packet.group->flow)};
      if (std::ranges::any_of(dark, [&](const Blindness& spell) { return darkness.may_hide(one, spell); }))
        packet.give_up(Reason::inconclusive, only(node));
    }
  });
}

}  // namespace sojourn::match
