#include "analyze/alignment.h"

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>

namespace sojourn::analyze {
namespace {

constexpr Nanos most_jitter = 2s;
/// What one-way traffic is taken to need across the WAN, when its stamps cannot be right as they are.
constexpr Nanos usual_wan_delay = 20ms;
constexpr Nanos longest_lan_delay = 5ms;
/// Beyond this it is a clock that stepped.
constexpr Nanos latest_packet = 10s;
/// No slew moves a clock far within this.
constexpr Nanos last_moments = 1s;
constexpr ptrdiff_t meetings_for_each_twin = 20;
/// Fewer strays in a row than this are late packets, not a step.
constexpr size_t strays_that_make_a_step = 8;

/// A landmark of the capture being aligned that an aligned capture also holds.
struct Meeting {
  uint64_t frame = 0;
  Nanos lead{};  ///< This capture's stamp less the other's aligned stamp.
  Nanos other_stamp{};
  bool downstream = false;  ///< If so the clock is ahead by at most `lead`, and otherwise by at least that.
  bool same_site = false;
  Nanos leeway{};  ///< The other capture's.

  [[nodiscard]] Nanos stamp() const { return other_stamp + lead; }
};

/// A hop within the site says far more than one across the WAN. Among many such hops, the WAN's meetings are the few
/// packets that the site's other tap lacks, and are mostly twins of others.
std::vector<Meeting> without_outshone(std::span<const Meeting> meetings) {
  std::vector<Nanos> hops;
  for (const Meeting& meeting : meetings) {
    if (meeting.same_site) hops.push_back(meeting.stamp());
  }
  std::ranges::sort(hops);
  // One way alone, the packets of a slower carrier would pass for a step.
  const auto runs_back = [&](const Meeting& meeting) { return meeting.downstream != meetings.front().downstream; };
  const bool hops_suffice = hops.size() >= strays_that_make_a_step && std::ranges::none_of(meetings, runs_back);
  std::vector<Meeting> kept;
  std::ranges::copy_if(meetings, std::back_inserter(kept), [&](const Meeting& meeting) {
    const auto first = std::ranges::lower_bound(hops, meeting.stamp() - most_wander);
    const std::span near(first, std::ranges::upper_bound(hops, meeting.stamp() + most_wander));
    return meeting.same_site || (!hops_suffice && near.size() < strays_that_make_a_step);
  });
  return kept;
}

/// A clock moves every packet from some moment on. So a meeting that is far from both those before it and those after
/// it, in its own direction, is a late packet or a twin.
std::vector<Meeting> without_outliers(std::span<const Meeting> meetings) {
  constexpr size_t neighbours = 5;
  std::array<std::vector<Nanos>, 2> leads;
  for (const Meeting& meeting : meetings) leads.at(meeting.downstream ? 1 : 0).push_back(meeting.lead);
  const auto is_far = [](Nanos lead, std::span<const Nanos> side) {
    const auto is_near = [&](Nanos other) { return abs(other - lead) <= most_wander; };
    return 2 * std::ranges::count_if(side, is_near) < std::ssize(side);
  };
  std::array<size_t, 2> passed{};
  std::vector<Meeting> kept;
  std::ranges::copy_if(meetings, std::back_inserter(kept), [&](const Meeting& meeting) {
    const std::span own(leads.at(meeting.downstream ? 1 : 0));
    const size_t place = passed.at(meeting.downstream ? 1 : 0)++;
    const auto before = own.first(place).last(std::min(place, neighbours));
    const auto after = own.subspan(place + 1).first(std::min(own.size() - place - 1, neighbours));
    return !is_far(meeting.lead, before) || !is_far(meeting.lead, after);
  });
  return kept;
}

/// A step keeps packets in order and lateness does not, so one that was overtaken by far says nothing of the clock.
std::vector<Meeting> without_overtaken(std::span<const Meeting> meetings) {
  constexpr Nanos usual_disorder = 20ms;
  std::vector<bool> overtaken(meetings.size());
  // Arrivals are walked forwards and departures backwards, so that each is met after those that could pass it.
  for (const bool downstream : {true, false}) {
    std::optional<Nanos> front;
    Nanos front_lead{};
    for (size_t turn = 0; turn < meetings.size(); ++turn) {
      const size_t i = downstream ? turn : meetings.size() - 1 - turn;
      if (meetings[i].downstream != downstream) continue;
      const Nanos place = downstream ? meetings[i].other_stamp : -meetings[i].other_stamp;
      if (!front || place > *front || *front - place > latest_packet) front = place;
      if (place == *front) front_lead = meetings[i].lead;
      overtaken[i] = *front - place > usual_disorder || abs(meetings[i].lead - front_lead) > most_wander;
    }
  }
  std::vector<Meeting> kept;
  for (size_t i = 0; i < meetings.size(); ++i) {
    if (!overtaken[i]) kept.push_back(meetings[i]);
  }
  return kept;
}

/// How far queues move this capture's leads. Changes within a direction show it, and a step makes only one in each.
Nanos wander_of(std::span<const Meeting> meetings) {
  std::vector<Nanos> changes;
  std::array<std::optional<Nanos>, 2> previous_leads;
  for (const Meeting& meeting : meetings) {
    std::optional<Nanos>& previous = previous_leads.at(meeting.downstream ? 1 : 0);
    if (previous) changes.push_back(abs(meeting.lead - *previous));
    previous = meeting.lead;
  }
  if (changes.size() < 4) return most_wander;
  // A large change counts, but not the very largest: jitter that is rarer than this makes no run of strays.
  const auto large = changes.end() - 3 - std::ssize(changes) / 10;
  std::ranges::nth_element(changes, large);
  return std::clamp(2 * *large, most_wander, most_jitter);
}

/// What one stretch's meetings allow the clock's lead to be.
class Limits {
 public:
  explicit Limits(Nanos wander) : wander_(wander) {}

  [[nodiscard]] bool admits(const Meeting& meeting) const {
    const auto& own = meeting.downstream ? at_most_ : at_least_;
    if (own) return abs(meeting.lead - own->tightest) <= wander_ && abs(meeting.lead - own->first) <= wander_;
    const auto& other = meeting.downstream ? at_least_ : at_most_;
    if (!other) return true;
    const Nanos round_trip = other->round_trip_with(meeting);
    return round_trip >= -most_wander && round_trip <= (meeting.same_site && same_site_ ? 1 : 4) * wander_;
  }

  /// The first meeting in a direction fits almost any limits, and so does not show that they still hold.
  [[nodiscard]] bool is_confirmed_by(const Meeting& meeting) const {
    return (meeting.downstream ? at_most_ : at_least_) && admits(meeting);
  }

  /// Whether both directions agree as closely as a hop's do, which late packets and twins would not.
  [[nodiscard]] bool is_pinned() const {
    return at_most_ && at_least_ && abs(at_most_->tightest - at_least_->tightest) <= longest_lan_delay;
  }

  /// A clock moves the leads of both directions alike, and a queue moves only its own. `answer` runs the other way.
  [[nodiscard]] bool is_queued(const Meeting& stray, const Meeting& answer) const {
    const auto& own = stray.downstream ? at_most_ : at_least_;
    const auto& other = stray.downstream ? at_least_ : at_most_;
    if (!other || stray.same_site) return false;
    const Nanos round_trip = other->round_trip_with(stray);
    if (round_trip < 0ns || round_trip > latest_packet) return false;
    const Nanos answer_moved = answer.lead - other->first;
    if (!own) return abs(answer_moved) <= wander_ / 2;
    return (stray.lead > own->first ? answer_moved : -answer_moved) <= wander_ / 2;
  }

  /// How far the clock would have stepped, to give this lead.
  [[nodiscard]] Nanos jump_to(const Meeting& meeting) const {
    const auto& own = meeting.downstream ? at_most_ : at_least_;
    return meeting.lead - (own ? own->tightest : -shift());
  }

  void add(const Meeting& meeting) {
    auto& own = meeting.downstream ? at_most_ : at_least_;
    if (!own) own = Side{meeting.lead, meeting.lead};
    // It takes two in a row to tighten it. One alone may be a twin, and would make the slowest peer look like a step.
    const Nanos previous = own->leads.empty() ? meeting.lead : own->leads.back();
    own->tightest = meeting.downstream ? std::min(own->tightest, std::max(meeting.lead, previous))
                                       : std::max(own->tightest, std::min(meeting.lead, previous));
    own->leads.push_back(meeting.lead);
    same_site_ = same_site_ || meeting.same_site;
  }

  /// Stamps that could be right as they are stay as they are.
  [[nodiscard]] Nanos shift() const {
    const auto count = [](const std::optional<Side>& side) { return side ? std::ssize(side->leads) : 0; };
    const auto [fewer, more] = std::minmax({count(at_most_), count(at_least_)});
    // Beside a hop within the site, a few meetings the other way add nothing, and may all be twins.
    if (fewer > (same_site_ ? more / meetings_for_each_twin : 0)) {
      const Nanos low = at_least_->limit(std::greater());
      const Nanos high = at_most_->limit(std::less());
      if (low <= 0ns && high >= 0ns) return 0ns;
      // It is moved little further than it must be, however long one direction's queue is.
      const Nanos middle = low + (high - low) / 2;
      return middle > 0ns ? -std::min(middle, low + most_wander) : -std::max(middle, high - most_wander);
    }
    const bool downstream = count(at_most_) == more;
    const Nanos delay = downstream ? at_most_->limit(std::less()) : -at_least_->limit(std::greater());
    if (delay >= 0ns && delay <= (same_site_ ? longest_lan_delay : most_wander)) return 0ns;
    const Nanos excess = delay - (same_site_ ? 0ns : usual_wan_delay);
    return downstream ? -excess : excess;
  }

 private:
  struct Side {
    Nanos first{};
    Nanos tightest{};
    std::vector<Nanos> leads;

    /// Not the very tightest: two captures may each hold a different one of two identical packets.
    [[nodiscard]] Nanos limit(auto is_tighter) const {
      std::vector<Nanos> ranked = leads;
      const auto trusted = ranked.begin() + std::ssize(ranked) / meetings_for_each_twin;
      std::ranges::nth_element(ranked, trusted, is_tighter);
      return *trusted;
    }

    /// `meeting` runs the other way.
    [[nodiscard]] Nanos round_trip_with(const Meeting& meeting) const {
      return meeting.downstream ? meeting.lead - tightest : tightest - meeting.lead;
    }
  };
  Nanos wander_;
  std::optional<Side> at_most_;
  std::optional<Side> at_least_;
  bool same_site_ = false;
};

/// For each meeting, the next that runs the other way, or null.
std::vector<const Meeting*> answers_to(std::span<const Meeting> meetings) {
  std::vector<const Meeting*> answers(meetings.size());
  std::array<const Meeting*, 2> next{};
  for (size_t i = meetings.size(); i-- > 0;) {
    next.at(meetings[i].downstream ? 1 : 0) = &meetings[i];
    const Meeting* answer = next.at(meetings[i].downstream ? 0 : 1);
    if (answer != nullptr && abs(answer->stamp() - meetings[i].stamp()) <= latest_packet) answers[i] = answer;
  }
  return answers;
}

using Breaks = std::optional<std::span<const Break>>;

std::span<const Break> breaks_between(const Meeting& before, const Meeting& after, std::span<const Break> breaks) {
  const auto past = [&](const Meeting& meeting) {
    return std::ranges::upper_bound(breaks, meeting.frame, {}, &Break::frame);
  };
  return {past(before), past(after)};
}

/// Whether the capture's own stamps leave room for a step between two meetings. One forward leaves a hole of its own
/// size. One back may fall in a silence, but is unlikely to fill it.
bool may_step_between(const Meeting& before, const Meeting& after, Nanos size, const Breaks& breaks) {
  return !breaks || std::ranges::any_of(breaks_between(before, after, *breaks),
                                        [&](const Break& one) { return size < 0ns || one.size >= size - most_wander; });
}

/// The frames between two meetings that cannot be placed on either side of a step. There are none if just one break
/// could hold the step, and has its size.
std::pair<uint64_t, uint64_t> frames_around_step(const Meeting& before, const Meeting& after, Nanos size,
                                                 const Breaks& breaks) {
  const std::pair all(before.frame + 1, after.frame);
  if (!breaks) return all;
  const std::span between = breaks_between(before, after, *breaks);
  const auto may_hold = [&](const Break& one) { return size < 0ns ? one.size < 0ns : one.size >= size - most_wander; };
  if (std::ranges::count_if(between, may_hold) != 1) return all;
  const Break& only = *std::ranges::find_if(between, may_hold);
  return abs(only.size - size) <= most_wander / 2 ? std::pair(only.frame, only.frame) : all;
}

/// Whether the meetings from `first` on may be the slowest packets, which come last. Any number may in the last
/// moments. A trickle may go on for as long as the last one is late, where a step would leave the traffic as busy as
/// before.
bool may_be_the_slowest(std::span<const Meeting> meetings, size_t first, Nanos lateness) {
  const Nanos tail = meetings.back().stamp() - meetings[first].stamp();
  if (tail <= last_moments) return true;
  const Nanos usual_gap = (meetings.back().stamp() - meetings.front().stamp()) / std::ssize(meetings);
  return tail <= std::min(lateness, latest_packet) &&
         usual_gap * std::ssize(meetings.subspan(first)) * meetings_for_each_twin <= tail;
}

Alignment cut_into_stretches(std::span<const Meeting> all_meetings, const Breaks& breaks, Nanos tick) {
  const std::vector<Meeting> in_order = without_overtaken(all_meetings);
  const std::span meetings(in_order);
  Alignment stretches;
  Stretch stretch;
  const Nanos wander = std::max(wander_of(all_meetings), 2 * tick);
  Limits limits(wander);
  Meeting last_admitted;
  const std::vector<const Meeting*> answers = answers_to(meetings);
  const Meeting* queued = nullptr;  // The last that was, and its answer.
  const Meeting* queued_answer = nullptr;
  const auto is_queued = [&](size_t i) {
    if (answers[i] != nullptr) {
      if (!limits.is_queued(meetings[i], *answers[i])) return false;
      queued = &meetings[i];
      queued_answer = answers[i];
      return true;
    }
    // A queue goes on draining after the other direction has ended.
    return queued != nullptr && queued->downstream == meetings[i].downstream &&
           abs(meetings[i].stamp() - queued->stamp()) <= latest_packet && limits.is_queued(meetings[i], *queued_answer);
  };
  for (size_t i = 0; i < meetings.size(); ++i) {
    if (!limits.admits(meetings[i]) && !is_queued(i)) {
      // A lone slow stray is a late packet, unless the file's own stamps ran backwards to it.
      const bool set_back = meetings[i].stamp() < last_admitted.stamp() - most_wander;
      const bool slow = (meetings[i].lead + limits.shift() > 0ns) == meetings[i].downstream;
      if (i + 1 == meetings.size() && slow && !set_back) continue;
      const auto next = meetings.subspan(i, std::min(strays_that_make_a_step, meetings.size() - i));
      if (std::ranges::any_of(next, [&](const Meeting& meeting) { return limits.is_confirmed_by(meeting); })) continue;
      // A few at the very end may be late packets, twins or a step. Where nothing tells which, the rest is not used.
      const bool is_few = next.size() < strays_that_make_a_step && !set_back;
      const Nanos jump = limits.jump_to(meetings[i]);
      const bool may_step = may_step_between(last_admitted, meetings[i], jump, breaks);
      const bool straggles = slow && !set_back && may_be_the_slowest(meetings, i, abs(limits.jump_to(meetings.back())));
      if ((is_few || straggles) && !may_step) continue;
      // A few at the very start are as doubtful.
      const bool drops_start = stretches.empty() && i < strays_that_make_a_step && !may_step && !limits.is_pinned();
      const auto [end, resumption] = frames_around_step(last_admitted, meetings[i], jump, is_few ? Breaks() : breaks);
      if (!drops_start) stretches.push_back({stretch.first_frame, end, limits.shift()});
      if (is_few) {
        stretches.push_back({.first_frame = UINT64_MAX});
        return stretches;
      }
      stretch.first_frame = drops_start ? 0 : resumption;
      limits = Limits(wander);
      queued = nullptr;
    }
    limits.add(meetings[i]);
    last_admitted = meetings[i];
  }
  stretch.shift = limits.shift();
  stretches.push_back(stretch);
  return stretches;
}

/// Slow and fast carriers can together spread leads as far as a step would. A cut that changes little only costs
/// frames.
Alignment without_idle_cuts(const Alignment& stretches) {
  Alignment kept;
  for (const Stretch& stretch : stretches) {
    if (kept.empty() || stretch.first_frame == UINT64_MAX || abs(stretch.shift - kept.back().shift) > most_wander / 2) {
      kept.push_back(stretch);
    } else {
      kept.back().end_frame = stretch.end_frame;
    }
  }
  return kept;
}

/// A step forward leaves a hole, which may be part of a longer silence. If just one between two stretches is long
/// enough to hold it, the frames on either side can be placed.
Alignment with_steps_in_silences(Alignment stretches, std::span<const Break> silences) {
  for (size_t next = 1; next < stretches.size() && stretches[next].first_frame != UINT64_MAX; ++next) {
    Stretch& before = stretches[next - 1];
    Stretch& after = stretches[next];
    const Nanos step = before.shift - after.shift;
    const std::span between(std::ranges::lower_bound(silences, before.end_frame, {}, &Break::frame),
                            std::ranges::upper_bound(silences, after.first_frame, {}, &Break::frame));
    const auto may_hold = [&](const Break& one) { return one.size >= step - most_wander; };
    if (step <= most_wander || std::ranges::count_if(between, may_hold) != 1) continue;
    const Break& only = *std::ranges::find_if(between, may_hold);
    if (only.size >= step) before.end_frame = after.first_frame = only.frame;
  }
  return stretches;
}

/// Meetings show only the steps between them. Before the first and after the last, the capture's own stamps must.
Alignment with_outer_setback(Alignment stretches, std::span<const Meeting> meetings, std::optional<Setback> setback) {
  if (setback && setback->frame <= meetings.front().frame) {
    stretches.front().first_frame = setback->frame;
    stretches.insert(stretches.begin(), {0, setback->frame, stretches.front().shift - setback->size});
  } else if (setback && setback->frame > std::max(meetings.back().frame, stretches.back().first_frame)) {
    stretches.back().end_frame = setback->frame;
    stretches.push_back({setback->frame, UINT64_MAX, stretches.back().shift + setback->size});
  }
  return stretches;
}

/// Packets that left just before a step forward look late, and are set aside if faster ones overtook them. At the
/// capture's start that may be all of them, but then every one is late by just the size of the hole that follows.
Alignment with_early_step(Alignment stretches, std::span<const Meeting> meetings, const Breaks& breaks) {
  constexpr ptrdiff_t several = 3;
  if (!breaks) return stretches;
  const Stretch first = stretches.front();
  const auto hole = std::ranges::find_if(
      *breaks, [&](const Break& one) { return one.frame > meetings.front().frame && one.size > most_wander; });
  if (hole == breaks->end() || hole->frame >= first.end_frame || hole->frame > meetings.back().frame) return stretches;
  const std::span before(meetings.begin(), std::ranges::lower_bound(meetings, hole->frame, {}, &Meeting::frame));
  const auto fits_a_step = [&](const Meeting& meeting) {
    const Nanos lead = meeting.lead + first.shift;
    return abs(lead) > most_wander && abs(lead + hole->size) <= most_wander;
  };
  if (std::ssize(before) < several || !std::ranges::all_of(before, fits_a_step)) return stretches;
  stretches.front().first_frame = hole->frame;
  stretches.insert(stretches.begin(), {0, hole->frame, first.shift + hole->size});
  return stretches;
}

/// A hole in a capture's stamps that could hold a step.
struct Hole {
  uint64_t frame = 0;
  Nanos steady_until{};  ///< The aligned time of the last meeting that shows no step.
};

/// The first after which no meeting shows that it holds none.
std::optional<Hole> unrefuted_hole(std::span<const Meeting> meetings, Nanos shift, const Breaks& breaks) {
  if (!breaks) return std::nullopt;
  Meeting confirmed;
  for (const Meeting& meeting : meetings) {
    if (abs(meeting.lead + shift) <= most_wander) confirmed = meeting;
  }
  const auto hole = std::ranges::find_if(
      *breaks, [&](const Break& one) { return one.frame > confirmed.frame && one.size > most_wander; });
  if (confirmed.frame == 0 || hole == breaks->end()) return std::nullopt;
  return Hole{hole->frame, confirmed.stamp() + shift};
}

/// The aligned time by which a capture's last step was surely over.
Nanos end_of_steps(std::span<const Landmark> landmarks, const Alignment& alignment) {
  if (alignment.size() == 1) return Nanos::min();
  const auto next = std::ranges::lower_bound(landmarks, alignment.back().first_frame, {}, &Landmark::frame);
  return next == landmarks.end() ? Nanos::max() : next->stamp + alignment.back().shift + most_wander / 4;
}

/// A site's captures may be stamped by one machine. So where one stepped, another's last frames may lie past that step.
void cut_beside_steps(std::span<const Timeline> timelines, std::span<const std::optional<Hole>> holes,
                      std::span<Alignment> alignments) {
  std::map<config::SiteId, Nanos> steady_from;
  for (size_t index = 0; index < timelines.size(); ++index) {
    Nanos& latest = steady_from.try_emplace(timelines[index].site, Nanos::min()).first->second;
    latest = std::max(latest, end_of_steps(timelines[index].landmarks, alignments[index]));
  }
  for (size_t index = 0; index < timelines.size(); ++index) {
    if (!holes[index] || alignments[index].size() > 1) continue;
    if (holes[index]->steady_until > steady_from.at(timelines[index].site)) continue;
    alignments[index].back().end_frame = holes[index]->frame;
    alignments[index].push_back({.first_frame = UINT64_MAX});
  }
}

/// Whether the meetings place a capture with no guess at a WAN's delay.
bool need_no_guess(std::span<const Meeting> meetings) {
  return std::ranges::any_of(meetings, [&](const Meeting& meeting) {
    return meeting.same_site || meeting.downstream != meetings.front().downstream;
  });
}

/// The packet's delay by that placing. Unset if its frame is not used.
std::optional<Nanos> delay_of(const Meeting& meeting, const Alignment& alignment) {
  const auto stretch = std::ranges::upper_bound(alignment, meeting.frame, {}, &Stretch::end_frame);
  if (meeting.frame < stretch->first_frame) return std::nullopt;
  const Nanos lead = meeting.lead + stretch->shift;
  return meeting.downstream ? lead : -lead;
}

/// How far a clock has moved from its first packets to its last: one direction has slowed by so much, and the other has
/// sped up. Each direction's delays are in order of time.
Nanos movement_in(const std::array<std::vector<Nanos>, 2>& delays) {
  if (delays[0].empty() || delays[1].empty()) return 0ns;
  const auto rise_of = [](std::span<const Nanos> way) {
    const size_t few = std::min(strays_that_make_a_step, (way.size() + 1) / 2);
    return std::ranges::min(way.last(few)) - std::ranges::min(way.first(few));
  };
  const auto [fall, rise] = std::minmax({rise_of(delays[0]), rise_of(delays[1])});
  return std::max(std::min(rise, -fall), 0ns);
}

/// How far the capture could truly lie from that place, with no packet arriving before it left. Nothing shows how a
/// round trip divides. A hop that seems as short as a LAN's is taken to be so.
Nanos leeway_of(std::span<const Meeting> meetings, const Alignment& alignment) {
  const bool is_guess = !need_no_guess(meetings);
  std::array<std::vector<Nanos>, 2> rooms;
  for (const Meeting& meeting : meetings) {
    const std::optional<Nanos> delay = delay_of(meeting, alignment);
    if (!delay) continue;
    if (is_guess || (meeting.same_site && *delay <= longest_lan_delay)) {
      for (std::vector<Nanos>& way : rooms) way.push_back(meeting.leeway);
    } else {
      rooms.at(meeting.downstream ? 1 : 0).push_back(*delay + meeting.leeway);
    }
  }
  const Nanos movement = movement_in(rooms);
  Nanos leeway{};
  for (std::vector<Nanos>& way : rooms) {
    if (way.empty()) continue;
    const auto trusted = way.begin() + std::ssize(way) / meetings_for_each_twin;
    std::ranges::nth_element(way, trusted);
    leeway = std::max(leeway, *trusted);
  }
  return leeway + movement;
}

/// A hand-off has one carrier's delays.
int fitness_for_a_guess(const Timeline& timeline, std::span<const Meeting> meetings) {
  return meetings.empty() ? 0 : timeline.landmarks.front().stage % 3 == 0 ? 1 : 2;
}

/// The least delays, by a guess's placing, of the packets that come from the captures placed before it and that go to
/// them. The guess may have fallen on a slow carrier, and then another's packets arrive before they leave.
class GuessCheck {
 public:
  void add(std::span<const Meeting> meetings, const Alignment& alignment) {
    std::array<std::vector<Nanos>, 2> delays;
    for (const Meeting& meeting : meetings) {
      if (const auto delay = delay_of(meeting, alignment)) delays.at(meeting.downstream ? 1 : 0).push_back(*delay);
    }
    for (size_t way = 0; way < delays.size(); ++way) {
      if (delays.at(way).size() < strays_that_make_a_step) continue;
      const auto trusted = delays.at(way).begin() + 1 + std::ssize(delays.at(way)) / meetings_for_each_twin;
      std::ranges::nth_element(delays.at(way), trusted);
      least_.at(way) = std::min(least_.at(way), *trusted);
    }
  }

  /// To add to the guess's shifts.
  [[nodiscard]] Nanos correction() const {
    const auto [out, in] = least_;
    const Nanos size = std::min(usual_wan_delay - std::min(out, in), abs(out - in) / 2);
    return std::min(out, in) >= 0ns ? 0ns : in < out ? size : -size;
  }

 private:
  std::array<Nanos, 2> least_{24h, 24h};
};

/// The landmarks of the captures aligned so far, with their stamps moved.
class Chart {
 public:
  void add(const Timeline& timeline, const Alignment& alignment, Nanos leeway = 0ns) {
    auto stretch = alignment.begin();
    for (const Landmark& mark : timeline.landmarks) {
      while (mark.frame >= stretch->end_frame) ++stretch;
      if (mark.frame < stretch->first_frame) continue;
      const Entry entry{mark.stamp + stretch->shift, leeway, timeline.site, mark.stage};
      // Of copies that took two carriers, the faster one says more of the sender's clock.
      Entry& known = marks_[site_of(mark)].try_emplace(mark.digest, entry).first->second;
      if (known.stage == entry.stage && entry.stamp < known.stamp) known = entry;
    }
  }

  [[nodiscard]] bool empty() const { return std::ranges::all_of(marks_, std::ranges::empty); }

  [[nodiscard]] std::vector<Meeting> meet(const Timeline& timeline) const {
    std::vector<Meeting> meetings;
    for (const Landmark& mark : timeline.landmarks) {
      if (mark.stage == in_transit) {
        meet_in_transit(mark, meetings);
        continue;
      }
      for (const size_t site : {site_of(mark), 1 - site_of(mark), on_the_way}) {
        const auto found = marks_[site].find(mark.digest);
        if (found == marks_[site].end() || found->second.stage == mark.stage) continue;
        const Entry& other = found->second;
        const bool is_hop = site == site_of(mark);
        // Two sites may both get the same data, and neither has it from the other.
        if (is_hop && other.site != timeline.site) continue;
        const bool downstream = site == on_the_way ? site_of(mark) == 1 : mark.stage > other.stage;
        meetings.push_back({mark.frame, mark.stamp - other.stamp, other.stamp, downstream, is_hop, other.leeway});
        break;
      }
    }
    return without_outliers(without_outshone(meetings));
  }

 private:
  struct Entry {
    Nanos stamp{};
    Nanos leeway{};
    config::SiteId site = 0;
    uint8_t stage = 0;
  };

  static constexpr size_t on_the_way = in_transit / 2;

  /// 0 for the packet's source, 1 for its destination, or `on_the_way`.
  static size_t site_of(const Landmark& mark) { return mark.stage / 2; }

  /// It passed after it left its source, and before it came to its destination.
  void meet_in_transit(const Landmark& mark, std::vector<Meeting>& meetings) const {
    for (size_t end = 0; end < on_the_way; ++end) {
      const auto found = marks_.at(end).find(mark.digest);
      if (found == marks_.at(end).end()) continue;
      const Entry& other = found->second;
      meetings.push_back({mark.frame, mark.stamp - other.stamp, other.stamp, end == 0, false, other.leeway});
    }
  }

  std::array<boost::unordered_flat_map<uint64_t, Entry>, on_the_way + 1> marks_;
};

/// For the first of `waiting`, which is to stand for true time. If its stamps run back, the others would follow it, and
/// each would have some seconds twice. Only their meetings can tell such a step from two files that were joined.
void prefer_a_steady_one(std::vector<size_t>& waiting, std::span<const Timeline> timelines) {
  const auto is_steady = [&](size_t index) { return !timelines[index].setback && !timelines[index].landmarks.empty(); };
  const auto steady = std::ranges::find_if(waiting, is_steady);
  if (timelines[waiting.front()].setback && steady != waiting.end()) std::rotate(waiting.begin(), steady, steady + 1);
}

/// Tries out the guessed capture and those of `waiting` that it ties. `met` has their meetings with those placed.
Nanos correction_of_guess(size_t guessed, std::vector<size_t> waiting, std::span<const Timeline> timelines,
                          const std::map<size_t, std::vector<Meeting>>& met, const auto& fit) {
  GuessCheck check;
  Chart tied;
  const auto try_out = [&](size_t index, std::span<const Meeting> meetings) {
    const Alignment alignment = fit(index, meetings);
    tied.add(timelines[index], alignment);
    check.add(met.at(index), alignment);
  };
  try_out(guessed, met.at(guessed));
  const auto try_out_if_tied = [&](size_t index) {
    const std::vector<Meeting> meetings = tied.meet(timelines[index]);
    if (need_no_guess(meetings)) try_out(index, meetings);
    return need_no_guess(meetings);
  };
  while (std::erase_if(waiting, try_out_if_tied) > 0) continue;
  return check.correction();
}

}  // namespace

std::vector<Alignment> align(std::span<const Timeline> timelines, const std::function<void(size_t)>& on_adrift,
                             const std::function<void(size_t, int)>& on_guess,
                             const std::function<void(size_t, Nanos)>& on_leeway) {
  std::vector<Alignment> alignments(timelines.size());
  std::vector<std::optional<Hole>> holes(timelines.size());
  std::vector<size_t> waiting;
  Chart chart;
  bool is_adrift = false;  // All that are tied to the first have been placed.
  int guesses = 0;         // The most in a row, of which each rests on the one before.
  std::map<size_t, int> guesses_to_reach;
  bool chart_may_step = false;  // One that stands for true time passes its steps on to all that follow it.
  const auto settle = [&](size_t index, Alignment alignment, Nanos leeway = 0ns) {
    chart.add(timelines[index], alignment, leeway);
    alignments[index] = std::move(alignment);
  };

  for (size_t index = 0; index < timelines.size(); ++index) {
    if (timelines[index].declared || timelines[index].placed) {
      settle(index, timelines[index].placed.value_or(Alignment{Stretch{}}), timelines[index].leeway);
    } else {
      waiting.push_back(index);
    }
  }
  Nanos tick{};
  for (const Timeline& timeline : timelines) tick = std::max(tick, timeline.tick);
  const auto fit = [&](size_t index, std::span<const Meeting> meetings) {
    const Breaks breaks = chart_may_step ? Breaks() : timelines[index].breaks;
    Alignment stretches = without_idle_cuts(cut_into_stretches(meetings, breaks, tick));
    if (breaks) stretches = with_steps_in_silences(std::move(stretches), timelines[index].all_breaks);
    stretches = with_early_step(std::move(stretches), meetings, breaks);
    return with_outer_setback(stretches, meetings, timelines[index].setback);
  };
  const auto place = [&](size_t index, std::span<const Meeting> meetings, Nanos correction = 0ns) {
    Alignment alignment = fit(index, meetings);
    holes[index] = unrefuted_hole(meetings, alignment.back().shift, timelines[index].breaks);
    if (holes[index]) holes[index]->steady_until += correction;
    for (Stretch& stretch : alignment) stretch.shift += correction;
    const Nanos leeway = leeway_of(meetings, alignment);
    settle(index, std::move(alignment), leeway);
    on_leeway(index, leeway);
    if (is_adrift) on_adrift(index);
    if (guesses > 0) on_guess(index, guesses);
  };
  const auto place_if_tied = [&](size_t index) {
    const std::vector<Meeting> meetings = chart.meet(timelines[index]);
    if (need_no_guess(meetings)) place(index, meetings);
    return need_no_guess(meetings);
  };
  // Only one is guessed, since two guesses would contradict the hops between them.
  const auto place_by_a_guess = [&] {
    std::map<size_t, std::vector<Meeting>> met;
    for (const size_t index : waiting) {
      met[index] = chart.meet(timelines[index]);
      if (!met[index].empty()) guesses_to_reach.try_emplace(index, guesses + 1);
    }
    const size_t guessed =
        std::ranges::max(waiting, {}, [&](size_t index) { return fitness_for_a_guess(timelines[index], met[index]); });
    if (met[guessed].empty()) return false;
    std::erase(waiting, guessed);
    guesses = std::max(guesses, guesses_to_reach.at(guessed));
    place(guessed, met[guessed], correction_of_guess(guessed, waiting, timelines, met, fit));
    return true;
  };
  while (!waiting.empty()) {
    if (std::erase_if(waiting, place_if_tied) == 0 && !place_by_a_guess()) {
      is_adrift = !chart.empty();
      if (!is_adrift) prefer_a_steady_one(waiting, timelines);
      if (is_adrift && !timelines[waiting.front()].landmarks.empty()) on_adrift(waiting.front());
      const Breaks& breaks = timelines[waiting.front()].breaks;
      chart_may_step |= !breaks || !breaks->empty();
      settle(waiting.front(), {Stretch{}});
      waiting.erase(waiting.begin());
    }
  }
  cut_beside_steps(timelines, holes, alignments);
  return alignments;
}

}  // namespace sojourn::analyze
