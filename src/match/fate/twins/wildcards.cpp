#include "match/fate/twins/wildcards.h"

#include "match/fate/loss/packet_balance.h"
#include "match/fate/twins/survey.h"

namespace sojourn::match {
namespace {

constexpr size_t most_retransmissions = 6;
constexpr size_t most_between_strays = 8;
/// A tap with no steady frames is silent for this long between packets.
constexpr Time longest_pause = 1'000'000;

bool is_more_than_a_pause(const Blindness& span) {
  return span.reason != Reason::tap_silent || span.end - span.begin > longest_pause;
}

std::optional<Doubt> doubt_of(const Blindness* span) {
  return span != nullptr ? std::optional(Doubt{span->reason, span->nodes}) : std::nullopt;
}

/// How many of the senders would have arrived at `arrived` with one of these delays.
ptrdiff_t senders_at(std::span<const Passage> senders, Time arrived, DelayRange delays) {
  return std::ranges::upper_bound(senders, arrived - delays.least, {}, &Passage::at) -
         std::ranges::lower_bound(senders, arrived - delays.most, {}, &Passage::at);
}

/// An arrival is odd if no sender is left for it at a usual delay. Returns whether one is grossly so.
bool mark_the_odd(std::span<const Passage> senders, std::span<Passage> arrivals, const Custom& custom) {
  // A custom has room for the blur of folded records, though not for that of frames that mingle.
  const auto beyond_folding = [](Time blur) { return blur > in_micros(batch::fold_window) ? blur : 0; };
  const DelayRange blurs{beyond_folding(widest_blur(arrivals)), beyond_folding(widest_blur(senders))};
  const auto blurred = [&](DelayRange delays) -> DelayRange {
    return {delays.least - blurs.least, delays.most + blurs.most};
  };
  const DelayRange hull = blurred(custom.hull());
  bool gross = false;
  auto next = senders.begin();
  for (Passage& arrival : arrivals) {
    const auto fits = [&](DelayRange delays) { return senders_at(senders, arrival.at, blurred(delays)) > 0; };
    while (next != senders.end() && next->at < arrival.at - hull.most) ++next;
    arrival.odd =
        next == senders.end() || next->at > arrival.at - hull.least || std::ranges::none_of(custom.ranges(), fits);
    if (!arrival.odd) ++next;
    gross |= arrival.odd && std::ranges::none_of(custom.ranges(), [&](DelayRange delays) {
               return fits({delays.least - gross_oddness, delays.most + gross_oddness});
             });
  }
  return gross;
}

/// Where a stream strays from the usual delays, or is cut off, an arrival that fits them may do so by chance.
void contest_chance_fits(std::span<const Passage> senders, std::span<Passage> arrivals, DelayRange usual, Time end) {
  const auto unanswered = [&](Time after, Time before) {
    return senders_at(senders, 0, {usual.most - before + 1, usual.least - after - 1});
  };
  std::optional<size_t> last_odd;
  bool skips = false;
  for (size_t index = 0; index < arrivals.size(); ++index) {
    const Time at = arrivals[index].at;
    const ptrdiff_t before = unanswered(index > 0 ? arrivals[index - 1].at : senders.front().at, at);
    const ptrdiff_t after = unanswered(at, index + 1 < arrivals.size() ? arrivals[index + 1].at : end);
    arrivals[index].contested |= std::cmp_greater_equal(std::min(before, after), fewest_in_a_rhythm);
    skips |= before > 0 || after > 0;
  }
  for (size_t index = 0; index < arrivals.size() && skips; ++index) {
    if (!arrivals[index].odd) continue;
    if (last_odd && index - *last_odd <= most_between_strays) {
      for (Passage& arrival : arrivals.first(index).subspan(*last_odd + 1)) arrival.contested = true;
    }
    last_odd = index;
  }
}

/// Whether a twin's arrival may not look odd, as under a slewing clock. Only a stage in between can then show it.
bool has_room_for_a_twin(const Custom& custom) {
  return std::ranges::any_of(custom.ranges(),
                             [](DelayRange delays) { return delays.most - delays.least > 2 * gross_oddness; });
}

/// A few retransmissions, each later than the last, are no stream.
bool back_off(std::span<const Passage> senders) {
  if (senders.size() > most_retransmissions) return false;
  Spread gaps;
  for (size_t index = 1; index < senders.size(); ++index) gaps.include(senders[index].at - senders[index - 1].at);
  return gaps.packets > 0 && 2 * gaps.range.most > 3 * gaps.range.least;
}

}  // namespace

bool drops_frames(const Blindness& span) { return !is_absence(span.reason) && span.reason != Reason::tap_silent; }

Wildcards::Wildcards(Window& window, Survey& survey, Stage from, Stage to)
    : window_(window), survey_(survey), from_(from), to_(to) {
  std::vector<Blindness> spans = window.blindness_to_twins(from);
  if (const auto& leak = survey.leak(from, to)) spans.push_back(*leak);
  is_troubled_ = !std::ranges::all_of(spans, is_absence, &Blindness::reason);
  blind_ = Spells(std::move(spans));
}

std::optional<Doubt> Wildcards::mark(const Group& group, std::span<const Passage> senders, std::span<Passage> arrivals,
                                     const PairingRules& rules, const UsualDelays& customs) {
  const Custom& custom = customs.own;
  const Custom& by_any_way = customs.by_any_way;
  bool gross = custom.empty() ? !arrivals.empty() && arrivals[0].at + window_.slack + gross_oddness < senders[0].at
                              : mark_the_odd(senders, arrivals, custom);
  // With no neighbours, a slow arrival among stragglers may be one too.
  const bool may_straggle = custom.empty() && senders.size() == 1 && arrivals.size() == 1 &&
                            arrivals[0].at - senders[0].at > usual_longest_delay && survey_.has_stragglers();
  gross |= may_straggle;
  gross = gross || (std::ranges::any_of(arrivals, std::bind_front(&Wildcards::is_odd_after_trouble, this)) &&
                    is_seen_more_often(group, senders.size(), to_));

  const bool is_endless = rules.senders_known_from != INT64_MIN;
  // A queue may bring two packets of a run as close together as a tap's copies are.
  const bool has_spare = std::ranges::count(arrivals, false, &Passage::unclear) > std::ssize(senders) ||
                         (arrivals.size() > senders.size() && shortest_gap(senders) <= copy_spacing);
  std::optional<Doubt> doubt;
  if (!is_endless && (gross || has_spare)) doubt = unseen_twin(group, senders, arrivals, has_spare);
  const bool unseen = is_endless || doubt;
  // A long stream that is odd throughout has taken another carrier.
  const bool odd_means_unseen =
      (is_endless || (doubt && (gross || custom.empty()))) && senders.size() < fewest_in_a_rhythm;
  const bool is_stream = std::max(senders.size(), arrivals.size()) >= fewest_in_a_stream;
  const bool goes_on = is_stream && (!custom.empty() || !back_off(senders));
  const NodeSet ways = nodes_of(senders);
  const bool is_any_ones = is_one_rows_only_arrival(senders, arrivals);
  // A wildcard may have taken any carrier.
  DelayRange likely{-window_.slack, window_.loss_wait};
  if (!custom.empty()) likely = custom.hull();
  if (!custom.empty() && !by_any_way.empty())
    likely = {std::min(likely.least, by_any_way.hull().least), std::max(likely.most, by_any_way.hull().most)};

  for (Passage& arrival : arrivals) {
    const auto explains = [&](const Blindness& span) {
      const bool on_its_way = (span.nodes & ways) != 0;
      if (goes_on && on_its_way) return true;
      const Stage witnesses_end = on_its_way && drops_frames(span) && has_room_for_a_twin(custom) ? to_ : from_;
      if (!is_absence(span.reason) && is_seen_more_often(group, senders.size(), witnesses_end)) return true;
      // An arrival too many is as likely a twin's that left just then as a copy.
      if (has_spare && (is_more_than_a_pause(span) || span.end >= window_.end()) &&
          (arrival.odd || custom.empty() || arrival.at < senders[0].at) &&
          span.end > arrival.at - usual_longest_delay - window_.slack)
        return true;
      if (custom.empty()) return let_packets_pass(span);
      if (arrival.odd || customs.is_an_odd_way) return closest_twins() != INT64_MAX || let_packets_pass(span);
      return on_its_way && let_packets_pass(span) &&
             (closest_twins() <= custom.hull().most - custom.hull().least || survey_.sends_runs(from_, group.flow));
    };
    const Blindness* span = blind_.find(arrival.at - likely.most, arrival.at - likely.least, explains);
    const ptrdiff_t left = senders_at(senders, arrival.at, {rules.possible.least, INT32_MAX});
    if (span != nullptr && (left > 0 || arrivals.size() == 1)) doubt = doubt_of(span);
    // With no neighbours to go by, only a delay that is nearer the loss wait than zero is odd, or one below zero.
    const bool is_odd =
        custom.empty()
            ? may_straggle || senders_at(senders, arrival.at, {-window_.slack - gross_oddness, rules.timely / 2}) == 0
            : arrival.odd;
    const bool has_rival =
        senders.front().at < arrival.at - rules.timely || (arrivals.size() == 1 && left > 1 && !is_any_ones);
    const bool may_be_overdue =
        overdue && senders.size() > 1 &&
        (arrival.at - overdue->most < rules.senders_known_from || senders_at(senders, arrival.at, *overdue) > 0);
    arrival.contested =
        span != nullptr || may_be_overdue || (is_odd && (odd_means_unseen || (has_rival && senders.size() > 1)));
    // A tap that has just come back may still leak, and the strangers that would show it are put down to its blindness.
    const auto is_trouble = [](const Blindness& other) {
      return !is_absence(other.reason) && is_more_than_a_pause(other);
    };
    const bool follows_trouble =
        has_spare && blind_.find(arrival.at - usual_longest_delay, arrival.at, is_trouble) != nullptr;
    arrival.shaded =
        unseen || arrival.contested || follows_trouble ||
        blind_.find(arrival.at - 2 * std::abs(likely.most) - copy_spacing, arrival.at + window_.slack,
                    [&](const Blindness& other) {
                      return goes_on || cuts_in(window_.slots, blind_, other) || closest_twins() != INT64_MAX;
                    }) != nullptr;
  }
  if (is_stream && !custom.empty()) contest_chance_fits(senders, arrivals, custom.hull(), window_.end());
  return doubt;
}

/// A tap that misses some packets by its own word may miss others. And just after any blind spell, the strangers that
/// would show a leak are put down to that.
bool Wildcards::is_odd_after_trouble(const Passage& arrival) const {
  return arrival.odd &&
         (is_troubled_ || blind_.find(arrival.at - usual_longest_delay - slot_time, arrival.at) != nullptr);
}

/// For a group with an arrival that is grossly odd, or one too many.
std::optional<Doubt> Wildcards::unseen_twin(const Group& group, std::span<const Passage> senders,
                                            std::span<const Passage> arrivals, bool has_spare) {
  const Doubt twins{Reason::identical_packets, window_.route.stages[from_]};
  // That a packet which seems alone has a twin, and one far past the loss wait at that, is one surprise too many.
  const bool seems_alone = senders.size() == 1 && arrivals.size() == 1;
  const Time since = seems_alone ? arrivals[0].at - window_.loss_wait * 3 / 2 : time_of(window_.deep_slots().begin);
  // The drops may be long past, and twins that are plain to see are the better reason.
  if (const auto doubt = out_of_sight(group, since)) return seems_alone ? doubt : Doubt{twins.reason, doubt->blamed};
  // More at a stage in between may be copies, if they also arrive.
  if (is_seen_more_often(group, senders.size(), has_spare ? from_ : to_)) return twins;
  if ((has_spare || closest_twins() != INT64_MAX) && survey_.noticed_leak(from_)) return survey_.noticed_leak(from_);
  const auto& leak = survey_.leaks(from_, to_).possible;
  // Under other settings no stranger could show a leak, so an odd delay is all the sign that there can be.
  if (leak && (has_spare || leak->reason == Reason::settings_differ) &&
      leak->touches(senders.front().at, arrivals.back().at))
    return doubt_of(&*leak);
  if (!has_spare) return std::nullopt;
  for (Stage stage = 0; stage < from_; ++stage) {
    if (!group.within(stage, window_.slots).empty()) return std::nullopt;
  }
  if (!surplus_may_be_twins_)
    surplus_may_be_twins_ = surplus_may_be_twins(window_, from_, survey_.habits(from_), to_, survey_.habits(to_));
  return *surplus_may_be_twins_ ? std::optional(twins) : std::nullopt;
}

Time Wildcards::closest_twins() {
  if (closest_twins_) return *closest_twins_;
  Time closest = INT64_MAX;
  window_.route.track->groups().for_each_irregular(window_.slots, any_scatter, [&](const Group& group) {
    const auto sent = group.within(from_, window_.slots);
    for (size_t index = 1; index < sent.size(); ++index) {
      const Time apart = std::abs(sent[index].at() - sent[index - 1].at());
      // Closer ones are a tap's copies, split by a slot's edge.
      if (sent[index].node == sent[index - 1].node && apart > in_micros(batch::fold_window))
        closest = std::min(closest, apart);
    }
  });
  return closest_twins_.emplace(closest);
}

bool cuts_in(SlotRange slots, const Spells& blind, const Blindness& span) {
  const auto lasts_to = [&](Time edge) {
    const auto alike = [&](const Blindness& other) { return other.nodes == span.nodes && !drops_frames(other); };
    // One absence may be told in several spans, each with its own reason.
    for (const Blindness* part = &span; part != nullptr;) {
      if (part->touches(edge, edge)) return true;
      const Time next = edge < part->begin ? part->begin - 1 : part->end;
      part = blind.find(next, next, alike);
    }
    return false;
  };
  return drops_frames(span) ||
         (is_absence(span.reason) && !lasts_to(time_of(slots.begin)) && !lasts_to(time_of(slots.end) - 1));
}

/// Whether a probe of another stage before `end` saw the bytes more often than the first stage did.
bool Wildcards::is_seen_more_often(const Group& group, size_t senders, Stage end) {
  for (Stage stage = 0; stage < end; ++stage) {
    if (stage == from_) continue;
    window_.require(stage);
    const auto sightings = group.within(stage, window_.slots);
    if (sightings.size() <= senders) continue;
    if (is_flood(sightings)) return true;
    std::vector<Passage> passages;
    find_passages(window_, group, stage, sightings[0], survey_.habits(stage), false, passages);
    ByNode<size_t> seen;
    for (const Passage& passage : passages) {
      // Closer ones may be a tap's copies, split by a slot's edge.
      for_each_node(passage.seen_by, [&](Node node) { seen[node] += passage.unclear && seen[node] > 0 ? 0 : 1; });
    }
    if (std::ranges::max(seen) > senders) return true;
  }
  return false;
}

bool Wildcards::has_strangers() {
  if (!has_strangers_) {
    const Stretch stretch = forward_stretch(window_, from_, to_);
    has_strangers_ = PacketBalance::may_have_strangers(window_, stretch, window_.witness_slots(), window_.slack) &&
                     !PacketBalance(window_, stretch, window_.slack).strangers().empty();
  }
  return *has_strangers_;
}

/// Whether the group's bytes left before the window, or the first stage has dropped frames `since` then.
std::optional<Doubt> Wildcards::out_of_sight(const Group& group, Time since) {
  if (!window_.require_deep(*window_.route.track, from_)) return std::nullopt;
  const auto earlier = group.within(from_, {window_.deep_slots().begin, window_.slots.begin});
  if (!earlier.empty()) return Doubt{Reason::identical_packets, only(earlier.back().node)};
  if (!deep_blind_) deep_blind_.emplace(window_.blindness(from_, window_.deep_slots()));
  // Where packets are held up, so may one be that passed while the tap was silent.
  return doubt_of(deep_blind_->find(since, window_.end(), [&](const Blindness& span) {
    return drops_frames(span) || (overdue && span.reason == Reason::tap_silent);
  }));
}

}  // namespace sojourn::match
