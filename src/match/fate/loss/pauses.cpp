#include "match/fate/loss/pauses.h"

#include <cmath>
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

/// When those answers left that would have been strangers, had the tap missed them. One that crosses a NAT or a tunnel
/// may then arrive on no lane.
std::vector<Time> telling_answers(const PacketBalance& back) {
  const Trails by_rewriting(back, [](const Account& account) { return account.is_rewritten ? uint64_t{1} : 0; });
  return by_rewriting.at(0).matched;
}

/// The delays that a packet may have had, going by those of the lane's matches.
DelayRange likely_delays(const PacketBalance& balance, std::span<const Time> more = {}) {
  auto [least, most] = balance.delays();
  if (!more.empty()) most = std::max(most, std::ranges::max(more));
  const Time room = most - least + in_micros(batch::fold_window);
  return {least - room, most + room};
}

/// Such stamps leave slots empty, and pause from each to the next.
bool has_long_ticks(const Held& held) { return 2 * held.header->clock.stamp_lateness >= slot_length; }

/// The runs of slots in which a tap had no frame at all, though it was busy both before and after.
std::vector<SlotRange> dark_slots(const Window& window, Node node) {
  const std::span<const Held> batches = window.route.taps[node].holdings->batches(window.slots);
  Series frames(window.slots);
  for (const Held& held : batches) frames.add(held.slot, std::min<uint64_t>(held.header->frames, long_run));
  const auto is_busy_from = [&](Slot slot) { return frames.sum({slot, slot + slots_per_second}) >= Time{long_run}; };
  std::vector<SlotRange> runs;
  for (const Held& held : batches) {
    if (held.header->frames > 0 || held.troubled || has_long_ticks(held)) continue;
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

bool has_fibres(const Window& window, Node node) {
  return std::ranges::any_of(window.route.taps[node].holdings->batches(window.slots), [](const Held& held) {
    return held.header->later_additions.value.pauses_may_be_a_fibres;
  });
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

/// Had the tap been dark for so long, it would have missed some of the lane's answers, which would be strangers. A
/// pause in which it saw answers is that of another interface than theirs, so they say nothing of it.
void drop_what_answers_rule_out(const PacketBalance& back, std::vector<Blindness>& pauses) {
  const Trail answers{back.all_matches()};
  const auto has_no_answer = [&](const Blindness& pause) {
    const Time edge = (pause.end - pause.begin) / 4;
    // A witness's time is rounded down.
    return answers.matched_within(pause.begin + edge,
                                  pause.end - edge - (back.has_witnesses() ? batch::witness_step_us : 0)) == 0;
  };
  Time dark = 0;
  for (const Blindness& pause : pauses) dark += has_no_answer(pause) ? pause.end - pause.begin : 0;
  if (back.strangers().empty() &&
      std::ssize(telling_answers(back)) * dark >= Time{long_run} * time_of(back.slots().end - back.slots().begin))
    std::erase_if(pauses, has_no_answer);
}

/// A pause may be of one interface, and these packets on another. Empty slots come with a busy one at each end.
bool arrives_throughout(const Trail& arrivals, const Blindness& spell) {
  const Time middle = std::midpoint(spell.begin, spell.end);
  const Time reach = (spell.end - spell.begin) / 8;
  return arrivals.matched_within(middle - reach, middle) > 0 && arrivals.matched_within(middle, middle + reach) > 0;
}

/// What one far tap saw of the lane. A balance has a packet as matched if any tap saw it.
class TapsView {
 public:
  TapsView(const Window& window, Node node) : track_(*window.route.track) {
    for (const Block& block : track_.blocks(window.to, window.slots)) {
      if (block.node == node) add_arrivals(window, block);
    }
    for (auto& [name, trail] : arrivals_) {
      std::ranges::sort(trail.matched);
      all_arrivals_.matched.insert(all_arrivals_.matched.end(), trail.matched.begin(), trail.matched.end());
    }
    std::ranges::sort(all_arrivals_.matched);
    if (!is_single(window.route.stages[window.to])) find_copies(window, node);
  }

  /// When the flow's packets passed it.
  [[nodiscard]] const Trail& arrivals_of(FlowId flow) const {
    const auto found = arrivals_.find(name_of(flow));
    return found != arrivals_.end() ? found->second : Trail::none();
  }
  [[nodiscard]] const Trail& all_arrivals() const { return all_arrivals_; }
  /// Of the packets that left by several carriers: when those were due here that only other taps saw, in order.
  [[nodiscard]] const Trail& missing_copies() const { return missing_copies_; }
  /// And how long those that it saw had taken, in order.
  [[nodiscard]] const std::vector<Time>& delays_of_copies() const { return delays_; }

 private:
  using Name = std::pair<uint16_t, uint16_t>;

  [[nodiscard]] Name name_of(FlowId flow) const {
    return {batch::flow_tag(track_.flow(flow)), batch::server_tag(track_.flow(flow))};
  }

  void add_arrivals(const Window& window, const Block& block) {
    for_each_group(block.groups, [&](const Group& group) {
      for (const Sighting& seen : group.within(window.to, {block.slot, block.slot + 1})) {
        if (seen.node == block.node) arrivals_[name_of(group.flow)].matched.push_back(seen.at());
      }
    });
    for (const batch::Witness& one : block.evidence.witnesses)
      arrivals_[{one.flow, one.server}].matched.push_back(time_of(block.slot) + one.offset_us);
  }

  void find_copies(const Window& window, Node node) {
    std::vector<Time>& left = missing_copies_.matched;
    for (const Block& block : track_.blocks(window.from, window.slots)) {
      for_each_group(block.groups, [&](const Group& group) {
        const auto sent = group.within(window.from, window.slots);
        const auto seen = group.within(window.to, window.slots);
        const bool is_first = sent.front().node == block.node && sent.front().slot == block.slot;
        if (!is_first || sent.back().node == sent.front().node || seen.empty()) return;
        const auto own = std::ranges::find_if(seen, [&](const Sighting& one) { return one.node == node; });
        if (own != seen.end()) delays_.push_back(own->at() - sent.front().at());
        if (own == seen.end() && !arrivals_of(group.flow).matched.empty()) left.push_back(sent.front().at());
      });
    }
    if (delays_.empty()) return left.clear();
    std::ranges::sort(delays_);
    std::ranges::sort(left);
    for (Time& time : left) time += delays_[delays_.size() / 2];
  }

  const Track& track_;
  boost::unordered_flat_map<Name, Trail> arrivals_;
  Trail all_arrivals_;
  Trail missing_copies_;
  std::vector<Time> delays_;
};

/// A pause in which the lane went on arriving is that of one interface. That may be one of a bundle, but not if the
/// lane lacks no more in such pauses than while the whole tap is busy. `spells` has all its pauses and blind times.
void drop_other_interfaces(const PacketBalance& forth, const TapsView& tap, const Spells& spells,
                           std::vector<Blindness>& pauses) {
  if (!tap.missing_copies().matched.empty()) return;
  const auto is_partial = [&](const Blindness& pause) { return arrives_throughout(tap.all_arrivals(), pause); };
  std::vector<Blindness> some;
  std::ranges::copy_if(pauses, std::back_inserter(some), is_partial);
  const Spells partial(std::move(some));
  struct Sum {
    double sent = 0;
    double missing = 0;
  };
  Sum dark;
  Sum light;
  const auto count = [&](Time sent, double missing) {
    const auto has_it = [&, due = sent + forth.median_delay()](const Spells& all) {
      return all.find(due, due, [](const Blindness&) { return true; }) != nullptr;
    };
    if (Sum* sum = has_it(partial) ? &dark : has_it(spells) ? nullptr : &light)
      *sum = {sum->sent + 1, sum->missing + missing};
  };
  for (const Time sent : forth.all_matches()) count(sent, 0);
  for (const Unmatched& one : forth.missing()) count(one.at, 1);
  if (light.missing < more_than_strays) return;
  const double expected = light.missing * dark.sent / light.sent;
  if (dark.missing <= expected + 3 * std::sqrt(expected * (1 + dark.sent / light.sent)))
    std::erase_if(pauses, is_partial);
}

/// Asks of one tap's pauses whether the lane went on sending through them.
class Darkness {
 public:
  /// The tap may have been dark in any of `spells`.
  Darkness(const PacketBalance& balance, const TapsView& tap, const Spells& spells)
      : balance_(balance), tap_(tap), due_(likely_delays(balance, tap.delays_of_copies())) {
    for (const Unmatched& one : balance.missing()) {
      if (spells.find(one.at + due_.least, one.at + due_.most, [](const Blindness&) { return true; }) == nullptr)
        unseen_in_light_[run_of(one)].push_back(one.at);
    }
  }

  /// A connection that times out sends its last packets as a pause begins, so only the later half counts.
  [[nodiscard]] size_t sent_into(const Blindness& pause) const {
    const Time delay = balance_.median_delay();
    const Time middle = std::midpoint(pause.begin, pause.end);
    return tap_.missing_copies().matched_within(middle, pause.end) +
           std::ranges::count_if(between(balance_.unarrived(), middle - delay, pause.end - delay),
                                 [&](const Unmatched& one) { return !is_lost_anyway(one); });
  }

  /// Whether a run of packets was due in any part of it, and none came. A fibre with steady traffic reports such a hole
  /// itself, but not one whose senders stall for the rest of the pause.
  [[nodiscard]] bool leaves_a_hole(const Blindness& pause) const {
    const Time delay = balance_.median_delay();
    const auto due = between(balance_.unarrived(), pause.begin - delay, pause.end - delay);
    const auto missing = std::ranges::count_if(due, [&](const Unmatched& one) { return !is_lost_anyway(one); });
    return std::cmp_greater(missing, more_than_strays) && !arrives_throughout(tap_.all_arrivals(), pause);
  }

  /// For a lane that is too thin to show that in any one pause.
  [[nodiscard]] bool keeps_sending_through(std::span<const Blindness> pauses) const {
    size_t sent = 0;
    Time time = 0;
    for (const Blindness& pause : pauses) {
      sent += sent_into(pause);
      time += (pause.end - pause.begin) / 2;
    }
    const auto packets = static_cast<double>(balance_.matched() + balance_.unarrived().size());
    const auto span = static_cast<double>(time_of(balance_.slots().end - balance_.slots().begin));
    return 2 * sent >= more_than_strays && 2 * static_cast<double>(sent) >= packets * static_cast<double>(time) / span;
  }

  [[nodiscard]] bool may_hide(const Unmatched& one, FlowId flow, const Blindness& spell) const {
    return one.at + due_.most >= spell.begin && one.at + due_.least < spell.end && !is_lost_anyway(one) &&
           !arrives_throughout(tap_.arrivals_of(flow), spell);
  }

 private:
  /// A flow's missing packets between two of its matches.
  using Run = std::pair<const Account*, Time>;

  static Run run_of(const Unmatched& one) {
    return {one.account, one.account->trail.matches_around(one.at).first.value_or(0)};
  }
  /// Its flow stays away while the tap is busy too, both before and after.
  [[nodiscard]] bool is_lost_anyway(const Unmatched& one) const {
    const auto run = unseen_in_light_.find(run_of(one));
    return run != unseen_in_light_.end() && run->second.size() >= more_than_strays && run->second.front() <= one.at &&
           one.at <= run->second.back();
  }

  const PacketBalance& balance_;
  const TapsView& tap_;
  DelayRange due_;
  boost::unordered_flat_map<Run, std::vector<Time>> unseen_in_light_;
};

}  // namespace

std::vector<Blindness> listed_pauses(const Window& window, Node node) {
  std::vector<Blindness> pauses;
  for (const Held& held : window.route.taps[node].holdings->batches(window.slots)) {
    if (has_long_ticks(held)) continue;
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

void discount_pauses(Window& window, Time lead, std::vector<Blindness>& blind) {
  const auto is_brief = [&](const Blindness& span) {
    return span.reason == Reason::tap_silent && span.begin > window.begin() && span.end - span.begin <= longest_pause;
  };
  // A partner's answers say nothing of this tap.
  if (!is_single(window.route.stages[window.to]) || std::ranges::none_of(blind, is_brief)) return;
  const PacketBalance back(window, reverse_stretch(window, window.from, window.to), lead);
  const std::vector<Time> answers = telling_answers(back);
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
    // Nor may they have gone on for some of the silence, as they do beside a dark fibre.
    const Time blur = back.has_witnesses() ? batch::witness_step_us : 0;
    const Time room = usual_gap + blur;
    const auto within =
        std::ranges::lower_bound(answers, span.end - blur) - std::ranges::upper_bound(answers, span.begin);
    const bool fills_it = from <= span.begin + room && (next == answers.end() || to >= span.end - room) &&
                          std::cmp_less_equal(within, more_than_strays);
    return would_show && fills_it && to - from > 2 * usual_gap && to - from <= longest_pause + usual_gap &&
           (arrival == arrivals.end() || *arrival >= to - usual_gap);
  });
}

std::vector<Blindness> take_rests(Window& window, const ClockAgreement& agreement, std::vector<Blindness>& blind) {
  constexpr size_t matches_that_show_delays = 100;
  std::vector<Blindness> rests;
  if (agreement.doubted != 0 || std::ranges::count(blind, Reason::tap_silent, &Blindness::reason) == 0) return rests;
  const PacketBalance forth(window, forward_stretch(window, window.from, window.to),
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

void excuse_due_in_the_dark(const Window& window, const std::function<PacketBalance&()>& forth,
                            const std::function<PacketBalance&()>& back, std::span<Packet> packets) {
  for_each_node(window.route.stages[window.to], [&](Node node) {
    const std::vector<SlotRange> empty_runs = dark_slots(window, node);
    const std::vector<Blindness> listed = listed_pauses(window, node);
    const std::vector<Blindness> of_fibres = has_fibres(window, node) ? isolated(listed) : std::vector<Blindness>();
    std::vector<Blindness> pauses = long_or_recurring(isolated(listed));
    if (!pauses.empty() && is_single(window.route.stages[window.to])) drop_what_answers_rule_out(back(), pauses);
    if (empty_runs.empty() && pauses.empty() && of_fibres.empty()) return;
    const auto around = [](SlotRange run) { return Blindness{time_of(run.begin - 1), time_of(run.end + 1)}; };
    std::vector<Blindness> spells = window.blindness(window.to, window.slots);
    std::ranges::copy(listed, std::back_inserter(spells));
    std::ranges::transform(empty_runs, std::back_inserter(spells), around);
    const TapsView tap(window, node);
    const Spells all_spells(std::move(spells));
    drop_other_interfaces(forth(), tap, all_spells, pauses);
    const Darkness darkness(forth(), tap, all_spells);

    std::vector<Blindness> dark;
    for (const SlotRange run : empty_runs) {
      if (darkness.sent_into({time_of(run.begin), time_of(run.end)}) >= more_than_strays) dark.push_back(around(run));
    }
    const bool in_all = darkness.keeps_sending_through(pauses);
    std::ranges::copy_if(pauses, std::back_inserter(dark), [&](const Blindness& pause) {
      return in_all || darkness.sent_into(pause) >= more_than_strays;
    });
    std::ranges::copy_if(of_fibres, std::back_inserter(dark),
                         [&](const Blindness& pause) { return darkness.leaves_a_hole(pause); });
    for (Packet& packet : packets) {
      if (packet.fate != Fate::missing || !packet.probes.contains(node)) continue;
      const Unmatched one{.at = packet.sent->at(), .account = &forth().account_of(packet.group->flow)};
      if (std::ranges::any_of(
              dark, [&](const Blindness& spell) { return darkness.may_hide(one, packet.group->flow, spell); }))
        packet.mark_unknown(Reason::inconclusive, only(node));
    }
  });
}

}  // namespace sojourn::match
