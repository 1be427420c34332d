#include "match/fate/twins/doubling.h"

#include "match/fate/twins/survey.h"

namespace sojourn::match {
namespace {

/// Of a queue between two sightings.
constexpr Time longest_gap = 500'000;
/// No sender's timer is shorter, and few are shorter than usual_longest_echo.
constexpr Time quickest_timeout = 10'000;
constexpr size_t most_records = 16;
constexpr size_t enough_packets = 256;
constexpr size_t convincing_packets = 8;
constexpr size_t convincing_votes = 4;
/// A tap may miss a frame, and the network may copy a packet.
constexpr size_t votes_for_an_exception = 3;

struct Frames {
  uint32_t count = 0;
  Time first = INT64_MAX;
  Time last = INT64_MIN;
  Node first_node = 0;
  NodeSet nodes = 0;

  explicit Frames(std::span<const Sighting> sightings) {
    for (const Sighting& sighting : sightings) {
      count += 1 + sighting.copies;
      nodes |= only(sighting.node);
      if (sighting.at() < first) first_node = sighting.node;
      first = std::min(first, sighting.at());
      last = std::max(last, sighting.at());
    }
  }
};

/// Whether so many pairs would not lose just one packet each, at any rate of loss.
bool is_no_loss(size_t once, size_t twice, size_t never) {
  return once >= votes_for_an_exception * twice && once * once >= 16 * twice * never + 4 * never;
}

/// Whether the tap's own habit makes one packet of a record with so many copies.
bool explains(const Habits& habits, Node node, unsigned copies) {
  return copies == 0 ||
         (copies <= habits.copies[node] && !habits.lapping.contains(node) && !habits.trailing.contains(node));
}

size_t packets_at(Window& window, Survey& survey, const Group& group, Stage stage) {
  const auto sightings = group.within(stage, window.slots);
  if (sightings.empty() || (sightings.size() == 1 && sightings[0].copies == 0) || sightings.size() > most_records)
    return sightings.size();
  if (sightings.size() == 1 && explains(survey.habits(stage), sightings[0].node, sightings[0].copies)) return 1;
  thread_local std::vector<Passage> passages;
  find_passages(window, group, stage, sightings[0], survey.habits(stage), false, passages);
  return passages.size();
}

/// By the far stage, or by the next one if that has fewer: the far site may be tapped like the near one.
size_t arrivals_of(Window& window, Survey& survey, const Group& group) {
  const size_t far = packets_at(window, survey, group, window.to);
  const Stage next = window.from + 1;
  if (far == 1 || next == window.to || (far > 0 && group.within(window.from, window.slots).size() < 2) ||
      !window.require(next))
    return far;
  const size_t between = packets_at(window, survey, group, next);
  return far == 0 ? between : between == 0 ? far : std::min(far, between);
}

/// What passes from then on has not had time to arrive.
Time end_of_survey(const Window& window) {
  return std::max(time_of(window.own_slots.end), window.end() - longest_gap - window.slack);
}

/// Set if the first stage's sightings of a group are few, alike and close, and have had time to arrive.
std::optional<Frames> frames_if_short(const Window& window, std::span<const Sighting> near) {
  if (near.size() > most_records || near.back().at() - near[0].at() > longest_gap || is_flood(near))
    return std::nullopt;
  const auto is_other = [&](const Sighting& one) { return checks_differ(one, near[0]) || !same_bytes(one, near[0]); };
  const Frames frames(near);
  if (frames.last >= end_of_survey(window) || frames.last - frames.first > longest_gap ||
      std::ranges::any_of(near, is_other))
    return std::nullopt;
  return frames;
}

/// The window's first slot may hold the rest of what began before it.
std::span<const Block> blocks_to_survey(const Window& window) {
  return window.route.track->blocks(window.from, {window.slots.begin + 1, window.slots.end});
}

void include(Pattern& pattern, const Frames& frames) {
  const Time gap = frames.last - frames.first;
  pattern = {frames.count,
             {std::min(pattern.gaps.least, gap), std::max(pattern.gaps.most, gap)},
             pattern.firsts | only(frames.first_node),
             (pattern.frames == 0 || pattern.changes_probes) && !is_single(frames.nodes)};
}

/// Makes one packet of the senders that fit a pattern. A few examples show only part of its gaps.
void merge(const Pattern& pattern, std::vector<Passage>& senders) {
  uint32_t frames = 0;
  for (const Passage& sender : senders) frames += 1 + sender.copies;
  const Time longest = std::min(2 * pattern.gaps.most + in_micros(batch::fold_window), longest_gap);
  const Time shortest = frames > pattern.frames ? pattern.gaps.least / 2 - in_micros(batch::fold_window) : 0;
  const auto may_trail = [&](const Passage& earlier, const Passage& later) {
    return shortest <= later.at - earlier.at && later.at - earlier.at <= longest &&
           !checks_differ(*earlier.sighting, *later.sighting);
  };
  if (pattern.changes_probes &&
      std::ranges::all_of(senders, [&](const Passage& one) { return one.seen_by == only(senders[0].sighting->node); }))
    return;
  std::vector<Time> stamps(senders.size());
  std::ranges::transform(senders, stamps.begin(), &Passage::at);
  size_t kept = 0;
  for (const Passage& sender : senders) {
    const auto is_original = [&](const Passage& earlier) {
      return may_trail(earlier, sender) && earlier.copies + sender.copies + 2 <= pattern.frames &&
             (frames <= pattern.frames || (pattern.firsts & only(earlier.sighting->node)) != 0);
    };
    const std::span recent = std::span(senders).first(kept).last(std::min(kept, most_records));
    const auto original = std::ranges::find_if(recent, is_original);
    if (original == recent.end()) {
      senders[kept++] = sender;
      continue;
    }
    original->copies += 1 + sender.copies;
    original->seen_by |= sender.seen_by;
    original->is_slow |= sender.at - original->at > copy_spacing;
  }
  if (kept == senders.size()) return;
  senders.resize(kept);
  for (size_t index = 1; index < kept; ++index) {
    Passage& sender = senders[index];
    const Time apart = sender.sighting->at() - senders[index - 1].sighting->at();
    // The frames of close twins mingle, so a later twin's first one may be any that was taken for a copy.
    if (apart <= longest && !checks_differ(*senders[index - 1].sighting, *sender.sighting)) {
      const auto next = std::ranges::upper_bound(stamps, senders[index - 1].at);
      const Time earliest = next == stamps.end() ? sender.at : std::min(*next, sender.at);
      sender.blur += std::exchange(sender.at, earliest) - earliest;
      sender.lose_stamp();
    }
    sender.doubtful &= apart <= copy_spacing;
    sender.unclear &= apart <= in_micros(batch::fold_window) || sender.copies == 0;
  }
}

/// A stream has no other packets to vote on it, but shows a pattern by itself if it leaves in pairs and they do not
/// arrive in pairs.
Pattern pattern_of_stream(std::span<const Passage> senders, std::span<const Passage> arrivals) {
  const Time beat = 2 * (senders.back().at - senders.front().at) / (std::ssize(senders) - 1);
  const auto are_close = [&](const Passage& a, const Passage& b) { return 5 * (b.at - a.at) < 2 * beat; };
  Pattern pattern;
  size_t pairs = 0;
  for (size_t index = 1; index < senders.size(); ++index) {
    const Passage& first = senders[index - 1];
    if (!are_close(first, senders[index]) || checks_differ(*first.sighting, *senders[index].sighting)) continue;
    const Time gap = senders[index].at - first.at;
    pattern = {2 + first.copies + senders[index].copies,
               {0, std::max(pattern.gaps.most, gap)},
               pattern.firsts | only(first.sighting->node)};
    ++pairs;
    ++index;
  }
  size_t twice = 0;
  for (size_t index = 1; index < arrivals.size(); ++index)
    twice += are_close(arrivals[index - 1], arrivals[index]) ? 1 : 0;
  const size_t once = arrivals.size() - std::min(arrivals.size(), 2 * twice);
  const bool is_in_pairs = senders.size() - 2 * pairs <= 2 + pairs / convincing_packets;
  return is_in_pairs && once >= convincing_packets && 4 * once >= 3 * pairs && once >= convincing_packets * twice
             ? pattern
             : Pattern();
}

}  // namespace

/// Frames of the same bytes that the tap's own habits do not make one packet.
struct Doubling::Repeat {
  const Group* group;
  Frames frames;
  size_t arrivals;

  [[nodiscard]] Time gap() const { return frames.last - frames.first; }
};

bool Doubling::Flow::may_be_doubled() const {
  return votes.ayes >= votes_for_an_exception * votes.noes &&
         (arrived[1] == 0 || is_no_loss(arrived[1], arrived[2], arrived[0]));
}

Doubling::~Doubling() = default;

void Doubling::find_repeats() {
  const auto examine = [&](const Group& group) {
    const auto near = group.within(window_.from, window_.slots);
    if (near.empty() || near[0].slot == window_.slots.begin) return;
    const std::optional<Frames> frames = frames_if_short(window_, near);
    if (frames && frames->count > 1 && overruns_.find(frames->first, frames->last) == nullptr &&
        packets_at(window_, survey_, group, window_.from) > 1)
      repeats_.push_back({&group, *frames, arrivals_of(window_, survey_, group)});
  };
  window_.route.track->groups().for_each_irregular(window_.slots, any_scatter, [&](const Group& group) {
    if (group.sole_at(window_.from) == nullptr) examine(group);
  });
  const Habits& habits = survey_.habits(window_.from);
  for (const Block& block : blocks_to_survey(window_)) {
    if (explains(habits, block.node, block.most_copies)) continue;
    for_each_group(block.groups, [&](const Group& group) {
      const Sighting* sole = group.sole_at(window_.from);
      if (sole != nullptr && !explains(habits, block.node, sole->copies)) examine(group);
    });
  }
}

/// The stage's groups, but for those whose frames the tap's habit makes one packet.
size_t Doubling::unexplained_groups() const {
  size_t groups = records_in(blocks_to_survey(window_)) + repeats_.size();
  for (const Block& block : blocks_to_survey(window_)) {
    for_each_group(block.groups, [&](const Group& group) {
      const auto near = group.within(window_.from, window_.slots);
      const std::optional<Frames> frames = block.holds(near[0]) ? frames_if_short(window_, near) : std::nullopt;
      if (frames && frames->count > 1 && overruns_.find(frames->first, frames->last) == nullptr) --groups;
    });
  }
  return groups;
}

Doubling::Doubling(Window& window, Survey& survey) : window_(window), survey_(survey) {
  std::vector<Blindness> blind = window.blindness(window.from, window.slots);
  std::erase_if(blind, std::not_fn(drops_frames));
  overruns_ = Spells(std::move(blind));
  find_repeats();
  const std::span<Repeat> repeats = repeats_;
  const size_t arrive_once = std::ranges::count(repeats, 1, &Repeat::arrivals);
  if (arrive_once == 0) return;
  std::ranges::sort(repeats, {},
                    [](const Repeat& one) { return std::tuple(one.gap(), one.frames.first, one.group->key); });
  for (const Repeat& repeat : repeats) {
    Pattern& pattern = flows_[repeat.group->flow].pattern;
    if (repeat.arrivals != 1 || (pattern.frames != 0 && repeat.frames.count > pattern.frames)) continue;
    if (repeat.frames.count < pattern.frames) pattern = {};
    include(pattern, repeat.frames);
  }
  for (const Repeat& repeat : repeats) {
    findings_[repeat.group->key].arrivals = repeat.arrivals;
    Flow& flow = flows_.at(repeat.group->flow);
    if (repeat.frames.count <= std::max(flow.pattern.frames, 2U)) ++flow.arrived[std::min<size_t>(repeat.arrivals, 2)];
  }
  // So few show no pattern of the site's. Their votes matter only if one of their flows has such a repeat in the
  // second.
  owes_votes_ = arrive_once < convincing_votes;
  if (owes_votes_) return;
  take_votes(true);
  find_usual_pattern(repeats);
  find_quick_gap(window, repeats);
  find_common_gap(repeats);
  if (usual_.frames > 0 || common_gap_ >= 0) take_votes(false);
}

/// One outage takes all of a flow's packets too, so the voters are those that left outside a repeat's gap.
void Doubling::take_votes(bool with_a_pattern) {
  struct Voter {
    Time first;
    int32_t gap;
    bool is_doubled;

    auto operator<=>(const Voter&) const = default;
  };
  std::vector<uint32_t> list_of(window_.route.track->groups().flows().size());  // By flow. 0 if it is not asked.
  std::vector<std::vector<Voter>> voters(1);
  for (const auto& [id, flow] : flows_) {
    if ((flow.pattern.frames > 0) != with_a_pattern) continue;
    list_of[id] = voters.size();
    voters.emplace_back();
  }
  const auto cast = [&](const Group& group, const Block& block) {
    const auto near = group.within(window_.from, window_.slots);
    const std::optional<Frames> frames = block.holds(near[0]) ? frames_if_short(window_, near) : std::nullopt;
    if (!frames) return;
    const uint32_t usual = std::max(flows_.at(group.flow).pattern.frames, 2U);
    const size_t arrivals = frames->count < usual ? 1 : arrivals_of(window_, survey_, group);
    if (arrivals == 0 || overruns_.find(frames->first, frames->last) != nullptr) return;
    voters[list_of[group.flow]].push_back(
        {frames->first, static_cast<int32_t>(frames->last - frames->first), frames->count >= usual * arrivals});
  };
  const Time plain_until = overruns_.empty() ? end_of_survey(window_) : INT64_MIN;
  for (const Block& block : blocks_to_survey(window_)) {
    for_each_group(block.groups, [&, lists = list_of.data(), stage = window_.from](const Group& group) {
      const uint32_t list = lists[group.flow];
      if (list == 0) return;
      const Sighting* sole = group.sole_at(stage);
      if (sole == nullptr || sole->copies > 0 || sole->flooded || sole->at() >= plain_until) return cast(group, block);
      voters[list].emplace_back(sole->at(), 0, false);
    });
  }
  for (auto& [id, flow] : flows_) {
    if (list_of[id] == 0) continue;
    std::vector<Voter>& its = voters[list_of[id]];
    if (!std::ranges::is_sorted(its)) std::ranges::sort(its);
    const size_t once = std::ranges::count(its, false, &Voter::is_doubled);
    flow.passes_once = once >= convincing_votes && 2 * once > its.size();
  }
  for (const Repeat& repeat : repeats_) {
    if (list_of[repeat.group->flow] == 0) continue;
    const std::vector<Voter>& its = voters[list_of[repeat.group->flow]];
    Votes& votes = findings_.at(repeat.group->key).votes;
    const auto next = std::ranges::upper_bound(its, repeat.frames.last, {}, &Voter::first);
    const auto earlier =
        std::make_reverse_iterator(std::ranges::lower_bound(its, repeat.frames.first, {}, &Voter::first));
    const auto before =
        std::find_if(earlier, its.rend(), [&](const Voter& one) { return one.first + one.gap < repeat.frames.first; });
    if (next != its.end()) ++(next->is_doubled ? votes.ayes : votes.noes);
    if (before != its.rend()) ++(before->is_doubled ? votes.ayes : votes.noes);
    Flow& flow = flows_.at(repeat.group->flow);
    if (repeat.arrivals != 1 || repeat.frames.count != flow.pattern.frames) continue;
    flow.votes = {flow.votes.ayes + votes.ayes, flow.votes.noes + votes.noes};
  }
}

/// Retransmissions take longer than copies, so the pattern's gaps end where the votes stand best.
void Doubling::find_usual_pattern(std::span<const Repeat> repeats) {
  Pattern pattern;
  int64_t lead = 0;
  int64_t best = 2 * convincing_votes - 1;
  for (const Repeat& repeat : repeats) {
    const Flow& flow = flows_.at(repeat.group->flow);
    if (repeat.arrivals != 1 || repeat.frames.count != flow.pattern.frames) continue;
    const auto [ayes, noes] = findings_.at(repeat.group->key).votes;
    const bool is_alike = ayes > 0 && (pattern.frames == 0 || pattern.frames == repeat.frames.count);
    // A way's first packet and its last have one vote each against them.
    if (is_alike) include(pattern, repeat.frames);
    lead += is_alike ? static_cast<int64_t>(ayes) - static_cast<int64_t>(noes) : -static_cast<int64_t>(2 * noes);
    if (lead <= best) continue;
    best = lead;
    usual_ = pattern;
  }
  // Pairs under heavy loss win the vote too, but then the same flows' pairs often arrive whole, or not at all.
  std::array<size_t, 3> arrived{};
  std::array<size_t, 3> of_all{};
  for (const Repeat& repeat : repeats) {
    if (repeat.frames.count != usual_.frames || repeat.gap() > usual_.gaps.most) continue;
    const Votes& votes = flows_.at(repeat.group->flow).votes;
    ++of_all[std::min<size_t>(repeat.arrivals, 2)];
    if (votes.ayes > votes.noes) ++arrived[std::min<size_t>(repeat.arrivals, 2)];
  }
  // Among many flows, some win it by chance. Then all the pairs together fare just as one rate of loss would have it.
  const auto [never, once, twice] = of_all;
  pairs_are_lossy_ = (arrived[2] >= convincing_packets && !is_no_loss(arrived[1], arrived[2], arrived[0])) ||
                     (twice >= convincing_packets && once < 4 * twice && once * once <= 8 * twice * never);
  if (pairs_are_lossy_) usual_ = {};
}

/// For flows that are too quiet to vote.
void Doubling::find_quick_gap(Window& window, std::span<const Repeat> repeats) {
  const auto blocks = window.route.track->blocks(window.from, {window.slots.begin + 1, window.own_slots.end});
  const auto are_copies = [&](Time gap, size_t other_losses) {
    const std::span quick(repeats.begin(), std::ranges::upper_bound(repeats, gap, {}, &Repeat::gap));
    const size_t once = std::ranges::count(quick, 1, &Repeat::arrivals);
    const size_t never = std::ranges::count(quick, 0, &Repeat::arrivals);
    const size_t losses = other_losses + std::ranges::count(repeats.subspan(quick.size()), 1, &Repeat::arrivals);
    const bool are_common = gap <= quickest_timeout && once * 2 * convincing_packets >= records_in(blocks);
    const size_t enough = are_common ? convincing_votes : 2 * convincing_packets;
    return once >= enough + votes_for_an_exception * losses && is_no_loss(once, quick.size() - once - never, never);
  };
  size_t sampled = 1;
  size_t missing = 0;
  for_each_sample(blocks, enough_packets, [&](const Group& group, const Block&) {
    ++sampled;
    missing += group.within(window.to, window.slots).empty() ? 1 : 0;
  });
  const auto longest_within = [&](Time round_trip) {
    const Time slower = std::min(round_trip, usual_longest_echo);
    const Time quick = std::min(round_trip, quickest_timeout);
    return are_copies(slower, missing * records_in(blocks) / sampled) ? slower : are_copies(quick, 0) ? quick : -1;
  };
  // A duplicate acknowledgement can make a sender repeat itself sooner than any timer.
  const Stage last = std::bit_width(window.route.track->stages()) - 1;
  const std::span prompt(repeats.begin(), std::ranges::upper_bound(repeats, usual_longest_echo, {}, &Repeat::gap));
  const bool are_prompt_ones_copies = are_copies(usual_longest_echo, missing * records_in(blocks) / sampled);
  if (longest_within(INT64_MAX) < 0 || !window.require(last)) return;
  const Time slack = window.axis_error(window.from).largest + window.axis_error(last).largest;
  Spread trips;
  std::vector<Time> gaps;
  for (const Repeat& repeat : repeats) {
    if (repeat.arrivals == 1) gaps.push_back(repeat.gap());
    const Frames far(repeat.group->within(last, window.slots));
    if (repeat.arrivals == 1 && far.count > 0 && far.first + slack >= repeat.frames.last)
      trips.include(far.first - repeat.frames.last - slack);
  }
  // The way back may take next to no time, so past one trip they are copies only if their flows say so.
  Time trip = trips.packets > 0 ? trips.range.least : 0;
  // A packet may go on from its first frame, so those that pass once show the trip better.
  Spread lone;
  for_each_lone_crossing(
      forward_stretch(window, window.from, last), window.witness_slots(), enough_packets,
      [&](const Sighting& sent, const Sighting& seen) { lone.include(seen.at() - sent.at() - slack); });
  if (lone.packets >= Spread::ample) trip = std::max(trip, lone.range.least);
  const auto is_slower = [&](const Repeat& one) {
    return one.arrivals == 1 && one.gap() > trip && one.gap() <= 2 * trip;
  };
  Votes slower;
  for (const Repeat& repeat : repeats) {
    if (!is_slower(repeat)) continue;
    const auto [ayes, noes] = findings_.at(repeat.group->key).votes;
    slower = {slower.ayes + ayes, slower.noes + noes};
  }
  const auto longest_for = [&](Time round_trip) {
    return longest_within(std::max(in_micros(batch::fold_window), round_trip));
  };
  quick_gap_ = longest_for(slower.ayes > slower.noes ? 2 * trip : trip);
  // Loss that takes so many first tries would take some retransmissions too.
  const size_t once = std::ranges::count_if(repeats, is_slower);
  const size_t lost_again =
      std::ranges::count_if(repeats, [&](const Repeat& one) { return one.arrivals == 0 || one.frames.count > 2; });
  const bool spares_second_tries =
      once * once >= convincing_packets * (lost_again + 2) * records_in(blocks_to_survey(window));
  if (slower.ayes == slower.noes || spares_second_tries) unclear_gap_ = longest_for(2 * trip);
  // Where many beat the trip, the site makes copies, and the rest of their kind may be some too.
  const auto beats_trip = [&](const Repeat& one) { return one.arrivals == 1 && one.gap() <= trip; };
  if (are_prompt_ones_copies && 3 * std::ranges::count_if(prompt, beats_trip) >= std::ssize(prompt))
    unclear_gap_ = std::max(unclear_gap_, prompt.back().gap());
  // The slowest few of them may be retransmissions all the same.
  const auto quick = std::ranges::upper_bound(gaps, quick_gap_) - gaps.begin();
  if (quick > 0) quick_gap_ = std::min(quick_gap_, std::max(2 * gaps[(quick - 1) * 7 / 8], side_by_side));
}

/// At any rate of loss, no more than a quarter of the packets get through at just their second try.
void Doubling::find_common_gap(std::span<const Repeat> repeats) {
  std::vector<Time> gaps;
  std::array<size_t, 3> arrived{};
  for (const Repeat& repeat : repeats) {
    if (repeat.frames.count != 2) continue;
    ++arrived[std::min<size_t>(repeat.arrivals, 2)];
    if (repeat.arrivals == 1) gaps.push_back(repeat.gap());
  }
  if (gaps.size() >= 4 * convincing_packets && is_no_loss(arrived[1], arrived[2], arrived[0]) &&
      5 * gaps.size() >= 2 * unexplained_groups())
    common_gap_ = gaps[gaps.size() * 7 / 8] * 5 / 4;
}

bool Doubling::may_explain(std::span<const Passage> senders) { return shortest_gap(senders) <= longest_gap; }

/// Whether the next stage saw them as far apart. No tap made those.
bool Doubling::are_on_the_wire(const Group& group, std::span<const Passage> senders) {
  const Stage next = window_.from + 1;
  const bool lack_copies = (nodes_of(senders) & survey_.habits(window_.from).trailing) != 0;
  if (!at_source(next) || next == window_.to || lack_copies || !window_.require(next)) return false;
  const auto seen = group.within(next, window_.slots);
  if (seen.size() < senders.size() || seen.size() > most_records) return false;
  std::vector<Passage> there;
  find_passages(window_, group, next, *senders[0].sighting, survey_.habits(next), false, there);
  const auto keeps_its_place = [&](const Passage& here, const Passage& later) {
    return later.seen_by == there[0].seen_by &&
           std::abs((later.at - there[0].at) - (here.at - senders[0].at)) <= same_spacing + here.blur;
  };
  return std::ranges::equal(senders, there, keeps_its_place);
}

/// Whether its arrival has a usual delay from its first frame, and none from its last.
bool Doubling::goes_on_from_its_first_frame(const Repeat& repeat) {
  const Frames far(repeat.group->within(window_.to, window_.slots));
  const Custom& custom = survey_.segment().neighbours().custom_between(repeat.frames.nodes | far.nodes);
  return far.count > 0 && custom.oddness(far.first - repeat.frames.first) == 0 &&
         custom.oddness(far.first - repeat.frames.last) > 0;
}

void Doubling::add_up_repeats() {
  tallies_.emplace_back();
  for (const Repeat& repeat : repeats_) {
    Tally& tally = tallies_.emplace_back(Tally(tallies_.back()));
    if (repeat.arrivals != 1) continue;
    const Votes votes = findings_.at(repeat.group->key).votes;
    tally.votes = {tally.votes.ayes + votes.ayes, tally.votes.noes + votes.noes};
    ++tally.arrive_once;
    tally.from_the_first += goes_on_from_its_first_frame(repeat) ? 1 : 0;
    fewest_frames_ = std::min(fewest_frames_, repeat.frames.count);
  }
  for_each_sample(blocks_to_survey(window_), enough_packets, [&](const Group& group, const Block& block) {
    const auto near = group.within(window_.from, window_.slots);
    if (!block.holds(near[0]) || !frames_if_short(window_, near)) return;
    ++(packets_at(window_, survey_, group, window_.from) > 1 ? of_all_packets_.ayes : of_all_packets_.noes);
  });
}

/// Loss strikes packets one by one, so it spares many. And no resend arrives when its original was due.
bool Doubling::are_no_resends(FlowId id, uint32_t frames, Time gap) {
  const auto spare_hardly_any = [](Votes votes) {
    return votes.ayes >= convincing_packets * (convincing_votes + votes.noes);
  };
  const auto flow = flows_.find(id);
  if (flow != flows_.end() && frames <= flow->second.pattern.frames && spare_hardly_any(flow->second.votes))
    return true;
  if (tallies_.empty()) add_up_repeats();
  if (frames > fewest_frames_) return false;
  const auto up_to = [&](Time longest) {
    return tallies_[std::ranges::upper_bound(repeats_, longest, {}, &Repeat::gap) - repeats_.begin()];
  };
  // Those with about this gap speak for it.
  const Tally shorter = up_to(gap / 2 - 1);
  const Tally all = up_to(2 * gap + in_micros(batch::fold_window));
  return spare_hardly_any(of_all_packets_) ||
         spare_hardly_any({all.votes.ayes - shorter.votes.ayes, all.votes.noes - shorter.votes.noes}) ||
         2 * (all.from_the_first - shorter.from_the_first) > all.arrive_once - shorter.arrive_once;
}

void Doubling::sort_out(const Group& group, std::span<const Passage> arrivals, std::vector<Passage>& senders) {
  if (senders.size() > most_records) return gather(group, arrivals, senders);
  std::vector<Passage> gathered = senders;
  gather(group, arrivals, gathered);
  if (gathered.size() == senders.size() && std::ranges::none_of(gathered, &Passage::unclear)) return;
  if (are_on_the_wire(group, senders)) {
    for (Passage& sender : senders) sender.unclear &= shortest_gap(senders) <= in_micros(batch::fold_window);
    return;
  }
  const uint32_t frames = 1 + std::ranges::max(gathered, {}, &Passage::copies).copies;
  if (gathered.size() == senders.size() || are_no_resends(group.flow, frames, shortest_gap(senders))) {
    senders = std::move(gathered);
    return;
  }
  for (Passage& sender : senders) {
    if (std::ranges::count(gathered, sender.sighting, &Passage::sighting) == 0) sender.doubtful = sender.unclear = true;
  }
}

void Doubling::gather(const Group& group, std::span<const Passage> arrivals, std::vector<Passage>& senders) {
  if (senders.size() > most_records) {
    if (const Pattern own = pattern_of_stream(senders, arrivals); own.frames > 0) {
      merge(own, senders);
      // A copy that trails by most of a beat seems to lead the next packet.
      const Time beat = (senders.back().at - senders.front().at) / std::ssize(senders);
      if (beat < 8 * own.gaps.most) std::ranges::for_each(senders, &Passage::lose_stamp);
      return;
    }
  } else if (overruns_.find(senders.front().at, senders.back().at) != nullptr) {
    return;
  }
  const auto known = flows_.find(group.flow);
  const auto found = findings_.find(group.key);
  if (known != flows_.end() && known->second.pattern.frames > 0 &&
      (found != findings_.end() ? found->second.arrivals : arrivals.size()) == 1 && std::exchange(owes_votes_, false))
    take_votes(true);
  const Flow flow = known != flows_.end() ? known->second : Flow();
  const auto [votes, arrived] = found != findings_.end() ? found->second : Finding{flow.votes, arrivals.size()};
  const Time gap = senders.back().at - senders.front().at;
  uint32_t frames = 0;
  for (const Passage& sender : senders) frames += 1 + sender.copies;

  const bool is_plausible =
      votes.ayes >= votes.noes && flow.votes.ayes >= flow.votes.noes && (flow.arrived[2] == 0 || flow.may_be_doubled());
  if (is_plausible && !pairs_are_lossy_ && flow.may_be_doubled() && flow.votes.ayes >= 2 * convincing_packets) {
    Pattern pattern = flow.pattern;
    pattern.gaps = {std::min(pattern.gaps.least, usual_.gaps.least), std::max(pattern.gaps.most, usual_.gaps.most)};
    merge(pattern, senders);
  } else if (is_plausible && usual_.frames > 0 && (flow.votes.noes == 0 || flow.votes.ayes > flow.votes.noes)) {
    // With no votes, only its own arrivals show whether it takes the way of the others.
    const bool fits = senders.size() > most_records ? arrived > 0 && 2 * frames > (2 * usual_.frames - 1) * arrived
                                                    : frames >= usual_.frames * arrived;
    if (votes.ayes > votes.noes || fits) merge(usual_, senders);
  }
  if (senders.size() < 2 || senders.size() > most_records || arrived > 1) return;
  const bool is_common = gap <= common_gap_ && frames == 2 && !flow.passes_once;
  if (gap <= quick_gap_ || is_common) return merge({frames, {0, gap}}, senders);
  const bool is_like_its_flow =
      is_plausible && frames == flow.pattern.frames && (gap < quickest_timeout || votes.ayes > 1);
  if (arrived == 1 && (is_like_its_flow || gap <= unclear_gap_)) {
    for (Passage& sender : std::span(senders).subspan(1)) sender.doubtful = sender.unclear = true;
  }
}

}  // namespace sojourn::match
