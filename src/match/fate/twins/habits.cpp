#include "match/fate/twins/habits.h"

#include <algorithm>
#include <boost/container/flat_set.hpp>

#include "batch/copy_habit.h"
#include "match/fate/lone.h"
#include "match/fate/spells.h"

namespace sojourn::match {
namespace {

constexpr size_t most_votes = 32;
constexpr size_t many_votes = 512;
/// So many packets show a tap's habit without help from its other lanes.
constexpr uint32_t convincing_votes = 4;
/// Identical packets sprayed over a stage's probes look mirrored too, but are far rarer than one packet in this many.
constexpr uint32_t mirrored_share = 4;
/// A packet that is lost and sent again at once looks copied too, but is far rarer than one in this many.
constexpr size_t copied_share = 16;
constexpr size_t convincing_copies = 8;

/// A tap that drops frames leaves fewer copies of many packets. So many of those count as one against its habit.
constexpr uint32_t overruns_for_a_vote = 16;
constexpr size_t most_frames = 8;

/// So many flows do not all send runs of one length.
constexpr size_t convincing_flows = 4;

/// How many frames one probe has of a packet.
struct FrameVote {
  Node node = 0;
  FlowId flow = 0;
  uint32_t frames = 0;    ///< Side by side. 0 if no tap's copies would look like them.
  bool in_a_run = false;  ///< More follow closely.
  bool folded = true;
  bool dropping = false;
  bool laps = false;
  bool arrives_once = false;
  uint32_t arrived = 0;  ///< Frames at the far stage. Only a run loses some of its own and not others.

  void count(std::span<const Sighting> sightings, const Sighting& own) {
    uint32_t records = 0;
    uint32_t further = 0;
    for (const Sighting& sighting : sightings) {
      const Time apart = std::abs(sighting.at() - own.at());
      if (sighting.node != own.node || apart > copy_spacing || checks_differ(sighting, own)) continue;
      further += apart > side_by_side ? 1 + sighting.copies : 0;
      if (apart > side_by_side) continue;
      frames += 1 + sighting.copies;
      folded &= apart <= in_micros(batch::fold_window);
      ++records;
    }
    if (frames == 1 && further == 1) {
      frames = 2;
      folded = false;
    } else {
      in_a_run = further > 0;
    }
    // A probe folds a flood into pairs too, but they follow one another.
    if (records > 2) frames = 0;
  }
};

/// For and against a habit of `frames` for each packet. Twins have a multiple of that, and abstain.
struct Ballot {
  uint32_t ayes = 0;
  uint32_t noes = 0;
  uint32_t singles = 0;  ///< The noes with one frame.
  uint32_t apart = 0;
  uint32_t laps = 0;
  uint32_t arrive_once = 0;
  uint32_t arrive_oftener = 0;
  uint32_t arrive_in_part = 0;
  uint32_t arrive_in_full = 0;
  boost::container::flat_set<FlowId> flows;

  Ballot(std::span<const FrameVote> votes, NodeSet nodes, uint32_t frames) {
    uint32_t overruns = 0;
    uint32_t longer = 0;
    for (const FrameVote& vote : votes) {
      if (!nodes.contains(vote.node)) continue;
      if (vote.frames == 0 || vote.frames % frames != 0)
        ++(vote.dropping && vote.frames > 0 && vote.frames < frames ? overruns : noes);
      singles += vote.frames == 1 && !vote.dropping ? 1 : 0;
      longer += vote.frames == frames + 1 && !vote.dropping ? 1 : 0;
      // Twins that are stamped apart must not win for want of a vote against them.
      if (vote.frames != frames || vote.in_a_run || (vote.dropping && !vote.folded)) continue;
      ++ayes;
      apart += vote.folded ? 0 : 1;
      laps += vote.laps ? 1 : 0;
      arrive_once += vote.arrives_once ? 1 : 0;
      arrive_oftener += vote.arrived > 0 && !vote.arrives_once ? 1 : 0;
      arrive_in_part += vote.arrived > 0 && vote.arrived < frames ? 1 : 0;
      arrive_in_full += vote.arrived == frames ? 1 : 0;
      if (flows.size() < convincing_flows) flows.insert(vote.flow);
    }
    // One flow's runs must not win that way either, nor by losing a packet each.
    noes += flows.size() < convincing_flows ? overruns / 3 + convincing_votes * longer : overruns / overruns_for_a_vote;
  }
};

/// Visits (group, block).
template <typename Visit>
void for_each_voter(const Window& window, Stage stage, Visit&& visit) {
  const Track& track = *window.route.track;
  for_each_sample(track.blocks(stage, slots_to_sample(window, track, stage, most_votes)), most_votes, visit);
}

/// Whether one probe of a stage saw the group's bytes more often than its doubling explains.
bool saw_several(const Window& window, const Group& group, Stage stage) {
  ByNode<uint32_t> frames;
  return std::ranges::any_of(group.within(stage, window.slots), [&](const Sighting& sighting) {
    const uint32_t seen = frames[sighting.node] += 1 + sighting.copies;
    if (seen > 2 && seen == 1U + sighting.copies) return !copies_every_frame(window, only(sighting.node), copied_share);
    return seen > 2 ||
           (seen == 2 && !doubles_other_lanes(window, sighting.node) && copy_lag_of(window, sighting.node) == 0);
  });
}

/// A run that is sprayed over two probes leaves pairs at each, as if they doubled.
bool was_a_run_before(Window& window, const Group& group, Stage stage) {
  for (Stage earlier = 0; earlier < std::min(stage, window.from + 1); ++earlier) {
    window.require(earlier);
    const auto is_run = [](const Sighting& sighting) { return sighting.copies > 1; };
    if (std::ranges::any_of(group.within(earlier, window.slots), is_run)) return true;
  }
  return false;
}

/// Notes what later stages saw of a packet that has several frames.
void follow_frames(Window& window, const Group& group, Stage stage, FrameVote& vote) {
  const auto own = group.within(stage, window.slots);
  const auto far = group.within(window.to, window.slots);
  if (own.size() > most_frames || far.size() > 2 * most_frames) return;
  const auto has_one_each = [&](std::span<const Sighting> later) {
    ByNode<ptrdiff_t> frames;
    const auto packets = std::ranges::count_if(own, [&](const Sighting& seen) { return seen.node == vote.node; });
    return !later.empty() && std::ranges::all_of(later, [&](const Sighting& seen) {
      return seen.copies == 0 && ++frames[seen.node] <= packets;
    });
  };
  for (const Sighting& sighting : far) vote.arrived += 1 + sighting.copies;
  // Two carriers make two arrivals of one packet, but each of their hand-offs has it once.
  vote.arrives_once = has_one_each(far) || (stage + 1 < window.to && window.require(stage + 1) &&
                                            has_one_each(group.within(stage + 1, window.slots)));
}

std::vector<FrameVote> frame_votes(Window& window, Stage stage) {
  const Track& track = *window.route.track;
  const Spells blind(window.blindness(stage, window.slots));
  std::vector<FrameVote> votes;
  const auto cast = [&](const Group& group, const Block& block) {
    // Its copy may be yet to come.
    if (block.slot + 1 == window.slots.end &&
        group.within(stage, {block.slot, block.slot + 1}).front().at() + copy_spacing >= window.end())
      return;
    if (const Sighting* sole = group.sole_at(stage); sole != nullptr && sole->copies == 0 && blind.empty())
      return votes.push_back({.node = block.node, .flow = group.flow, .frames = 1});
    const SlotRange around{std::max(block.slot - 1, window.slots.begin), std::min(block.slot + 2, window.slots.end)};
    const auto seen = group.within(stage, around);
    const Sighting& own = *std::ranges::find_if(
        seen, [&](const Sighting& sighting) { return sighting.slot == block.slot && sighting.node == block.node; });
    const auto overruns = [&](const Blindness& span) {
      return span.nodes == only(own.node) && span.reason == Reason::capture_drops;
    };
    FrameVote& vote = votes.emplace_back(FrameVote{
        .node = block.node, .flow = group.flow, .dropping = blind.find(own.at(), own.at(), overruns) != nullptr});
    vote.count(seen, own);
    vote.laps = (seen.size() > 1 || own.copies > 0) && seen.size() <= most_frames &&
                std::ranges::any_of(seen, [&](const Sighting& one) {
                  return one.node == own.node && track.fall_of(group, stage, one) != batch::Fall();
                });
    if (vote.frames > 2) follow_frames(window, group, stage, vote);
    const bool shared = std::ranges::any_of(seen, [&](const Sighting& other) { return other.node != own.node; });
    if (vote.frames == 2 && shared && was_a_run_before(window, group, stage)) vote.frames = 0;
  };
  votes.reserve(2 * most_votes);
  for_each_voter(window, stage, cast);
  // Rare habits need more votes, and so do a thin lane and a tap whose drops leave few copies.
  const auto is_unusual = [](const FrameVote& vote) { return vote.frames > 2 || vote.dropping; };
  if ((4 * std::ranges::count_if(votes, is_unusual) > std::ssize(votes) || votes.size() < convincing_copies) &&
      std::ranges::any_of(track.blocks(stage, window.slots), &Block::has_copies)) {
    votes.clear();
    for_each_sample(track.blocks(stage, window.slots), many_votes, cast);
  }
  return votes;
}

/// How many flows of the other direction pass a probe with this many frames to a packet, up to a convincing number.
size_t flows_coming_back(const Window& window, Stage stage, Node node, uint32_t frames) {
  boost::container::flat_set<FlowId> flows;
  for_each_sample(window.route.reverse->blocks(opposite(stage), window.slots), many_votes,
                  [&](const Group& group, const Block& block) {
                    if (block.node != node || flows.size() == convincing_flows) return;
                    for (const Sighting& seen : group.within(opposite(stage), {block.slot, block.slot + 1})) {
                      if (seen.node == node && seen.copies + 1U == frames) flows.insert(group.flow);
                    }
                  });
  return flows.size();
}

/// Whether a probe has three or more frames of every packet. A flow's runs of identical acknowledgements look the same.
bool makes_frames(const Window& window, Stage stage, std::span<const FrameVote> votes, Node node, uint32_t frames) {
  const Ballot own(votes, only(node), frames);
  // Frames that are stamped apart may be those of a lost packet and its resend.
  if (own.ayes == 0 || own.ayes < copied_share * (own.noes + (2 * own.apart > own.ayes ? 1 : 0))) return false;
  // A run seldom loses all of its packets but one.
  const uint32_t enough = copies_every_frame(window, only(node), convincing_votes) ? 2 : convincing_copies;
  if (own.arrive_once >= enough && own.arrive_once >= copied_share * own.arrive_oftener) return true;
  if (own.ayes < convincing_votes) return false;
  if (own.flows.size() + flows_coming_back(window, stage, node, frames) >= convincing_flows) return true;
  // No packet at either end comes alone, and none loses a frame that others keep. Six may be a doubled run.
  const auto& stages = window.route.stages;
  return frames < 6 && (own.arrive_in_part == 0 || own.arrive_in_full == 0) &&
         Ballot(votes, stages[stage], frames).noes == 0 &&
         std::ranges::all_of(std::array{stage, window.from, window.to},
                             [&](Stage each) { return copies_every_frame(window, stages[each], copied_share); });
}

void learn_copying(Window& window, Stage stage, const NodeSet& may_trail, Habits& habits) {
  const std::vector<FrameVote> votes = frame_votes(window, stage);
  const NodeSet all = window.route.stages[stage];
  const bool is_first = window.route.track->first_stage() == stage;
  habits.copy_gap = in_micros(batch::fold_window);
  habits.laps_once = !is_first && !at_source(stage);
  NodeSet stamped_apart = 0;
  NodeSet hinted = 0;
  for_each_node(all, [&](Node node) {
    const auto laps =
        std::ranges::count_if(votes, [&](const FrameVote& vote) { return vote.node == node && vote.laps; });
    if (laps >= 2 && 2 * laps > std::ranges::count(votes, node, &FrameVote::node)) habits.falling |= only(node);
    const Ballot twice(votes, only(node), 2);
    // Copies that are stamped apart may be the network's, which are not always there. An earlier stage tells those
    // better.
    const bool trails = 2 * twice.apart > twice.ayes;
    const bool are_most =
        twice.ayes >= 2 * twice.noes + (!trails && doubles_other_lanes(window, node) ? 0 : convincing_votes);
    // At the first stage they may be lost packets and their resends, unless hardly any packet passes once.
    const Time lag = copy_lag_of(window, node);
    const bool may_be_resends =
        twice.ayes < copied_share * (twice.singles + 1) && (lag == 0 || lag == in_micros(batch::longest_copy_lag));
    if (are_most && trails && is_first && may_be_resends) {
      hinted |= only(node);
    } else if (are_most && (!trails || is_first)) {
      habits.copies[node] = 1;
      if (trails) habits.copy_gap = copy_spacing;
      if (trails) stamped_apart |= only(node);
    }
    for (uint32_t frames = 3;
         frames <= most_frames && std::ranges::any_of(votes, [](auto& vote) { return vote.frames > 2; }); ++frames) {
      if (makes_frames(window, stage, votes, node, frames)) habits.copies[node] = frames - 1;
    }
    if (habits.copies[node] == 0) return;
    const Ballot usual(votes, only(node), habits.copies[node] + 1);
    habits.lapping |= 2 * usual.laps > usual.ayes ? only(node) & habits.falling : 0;
  });
  for_each_node(may_trail, [&](Node node) {
    const Trailing trail = habits.trails[node] = trailing_of(window, stage, node);
    if (trail.are_runs && (stamped_apart & ~habits.falling & only(node)) != 0) habits.copies[node] = 0;
    if (trail.frames == 0) return;
    habits.trailing |= only(node);
    if ((habits.falling & only(node)) == 0) habits.copies[node] = trail.frames - 1;
  });
  for_each_node(hinted & ~habits.trailing & ~habits.falling, [&](Node node) {
    Trailing& trail = habits.trails[node];
    if (!trail.are_runs) trail.reach = std::max(trail.reach, copy_spacing);
  });
}

/// Of the first sighting at the lowest probe, and at the highest.
Lag lag_of(const Window& window, Stage stage, const Group& group) {
  const auto node_of = [](const Sighting& sighting) -> Node { return sighting.node; };
  const auto sightings = group.within(stage, window.slots);
  return {std::ranges::min(sightings, {}, node_of), std::ranges::max(sightings, {}, node_of)};
}

/// Those whose lag another one shares.
std::vector<const Group*> with_a_steady_lag(const Window& window, Stage stage, std::span<const Group* const> packets) {
  std::vector<const Group*> steady;
  std::ranges::copy_if(packets, std::back_inserter(steady), [&](const Group* group) {
    const Lag lag = lag_of(window, stage, *group);
    return std::ranges::any_of(
        packets, [&](const Group* other) { return other != group && lag_of(window, stage, *other).agrees_with(lag); });
  });
  return steady;
}

/// The sampled packets that passed several of the stage's probes, if that is its habit. Otherwise none.
std::vector<const Group*> mirrored_packets(Window& window, Stage stage, const Habits& habits) {
  const auto is_one_frame = [&](const Sighting& sighting) { return sighting.copies <= habits.copies[sighting.node]; };
  std::vector<const Group*> mirrored;
  size_t all = 0;
  for_each_voter(window, stage, [&](const Group& group, const Block& block) {
    if (group.sole_at(stage) != nullptr) return static_cast<void>(++all);
    if (group.within(stage, window.slots).size() > node_count) return;
    const Crowd sightings = without_trails(group.within(stage, window.slots), habits);
    // Its copy is no second vote.
    if (std::ranges::none_of(sightings, [&](const Sighting& one) { return block.holds(one); })) return;
    const bool is_lone = lone_sighting({sightings.data(), sightings.size()}, habits.spread) != nullptr;
    if (is_lone || sightings.back().slot - sightings.front().slot <= 1) ++all;
    if (is_lone && sightings.size() > 1 && std::ranges::all_of(sightings, is_one_frame)) mirrored.push_back(&group);
  });
  // Probes that are far apart on the path show it with most packets. Each of those votes at both probes.
  if (mirrored.size() / 2 < convincing_votes || mirrored_share * (all - mirrored.size()) > all) {
    std::erase_if(mirrored, [&](const Group* group) {
      const Time doubt = habits.spread - copy_spacing;
      const Crowd sightings = without_trails(group->within(stage, window.slots), habits);
      return lone_sighting({sightings.data(), sightings.size()}, in_micros(batch::fold_window) + doubt) == nullptr;
    });
    if (!habits.at_once) mirrored = with_a_steady_lag(window, stage, mirrored);
  }
  const auto carried = [&] { return !mirrored.empty() && mirrored.size() * mirrored_share >= all; };
  if (mirrored.size() == all && records_in(window.route.track->blocks(stage, window.own_slots)) >= most_votes)
    return mirrored;
  // A sprayed run of two looks mirrored, except to a stage that saw both at one probe.
  for (Stage other = 0; other <= std::max(stage, window.to) && carried(); ++other) {
    if (other == stage || (other > stage && other != window.to)) continue;
    window.require(other);
    std::erase_if(mirrored, [&](const Group* group) { return saw_several(window, *group, other); });
  }
  if (!carried()) mirrored.clear();
  return mirrored;
}

}  // namespace

Crowd without_trails(std::span<const Sighting> sightings, const Habits& habits) {
  Crowd kept;
  ByNode<uint32_t> frames;
  for (const Sighting& sighting : sightings) {
    const Trailing& trail = habits.trails[sighting.node];
    const auto is_its_packet = [&](const Sighting& first) {
      return first.node == sighting.node && std::abs(sighting.at() - first.at()) <= trail.reach;
    };
    frames[sighting.node] += 1 + sighting.copies;
    if (frames[sighting.node] > trail.frames || std::ranges::none_of(kept, is_its_packet)) kept.push_back(sighting);
  }
  return kept;
}

bool copies_every_frame(const Window& window, NodeSet nodes, uint64_t fewest) {
  uint64_t records = 0;
  uint64_t copied = 0;
  uint64_t overrun = 0;
  for_each_node(nodes, [&](Node node) {
    for (const Held& held : window.route.taps[node].holdings->batches(window.slots)) {
      records += held.header->records;
      copied += held.header->doubled_records;
      if (std::ranges::count(held.header->unhealthy, Reason::capture_drops, &batch::Unhealthy::reason) > 0)
        overrun += held.header->records - held.header->doubled_records;
    }
  });
  return copied >= fewest && copied_share * (records - copied - overrun) <= records;
}

bool doubles_other_lanes(const Window& window, Node node) {
  uint64_t records = 0;
  uint64_t doubled = 0;
  for (const Held& held : window.route.taps[node].holdings->batches(window.slots)) {
    records += held.header->records;
    doubled += held.header->doubled_records;
  }
  // A tap that doubles one direction only has copies in about half of its records.
  return doubled >= convincing_votes && 3 * doubled > records;
}

Habits habits_of(Window& window, Stage stage, const NodeSet& may_trail) {
  const Time doubt = 2 * window.axis_error(stage).largest;
  const Time at_once = in_micros(batch::fold_window) + doubt;
  Habits habits;
  habits.spread = copy_spacing + doubt;
  if (at_once <= side_by_side) habits.at_once = at_once;
  learn_copying(window, stage, may_trail, habits);
  const std::vector<const Group*> mirrored = mirrored_packets(window, stage, habits);
  if (!habits.at_once) {
    for (const Group* group : with_a_steady_lag(window, stage, mirrored))
      habits.lags.push_back(lag_of(window, stage, *group));
  }
  std::vector<Time> gaps;
  for (const Group* group : boost::container::flat_set<const Group*>(mirrored.begin(), mirrored.end())) {
    const auto [first, last] =
        std::ranges::minmax(without_trails(group->within(stage, window.slots), habits), {}, &Sighting::at);
    gaps.push_back(last.at() - first.at());
  }
  habits.mirrored = !gaps.empty();
  // Twins that pass two probes must not vouch for their own gap.
  std::ranges::sort(gaps);
  const Time widest = gaps.empty() ? 0 : gaps[gaps.size() - std::min<size_t>(gaps.size(), 2)];
  habits.mirror_gap = habits.mirrored ? 2 * widest + in_micros(batch::fold_window) + doubt : habits.spread;
  return habits;
}

}  // namespace sojourn::match
