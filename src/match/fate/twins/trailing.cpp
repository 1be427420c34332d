#include "match/fate/twins/trailing.h"

#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "match/fate/lone.h"
#include "match/fate/spells.h"
#include "match/fate/twins/habits.h"

namespace sojourn::match {
namespace {

/// A voter's frames must all lie in the window, which ends no sooner than this after the second.
constexpr Time longest_reach = slot_time;
constexpr size_t quick_look = 32;
constexpr size_t enough_voters = 256;
constexpr size_t most_records = 16;
constexpr uint32_t most_frames = 4;
/// Where more packets than this pass once, the tap does not treat all flows alike.
constexpr size_t ayes_for_a_no = 32;
/// So many flows do not all send runs of one length.
constexpr size_t convincing_flows = 8;
/// Failing those, so many packets must be seen to have got their copies at this tap.
constexpr size_t convincing_packets = 4;
constexpr Time at_once = in_micros(batch::fold_window);

/// Some probes' frames of the same bytes.
struct Frames {
  uint32_t count = 0;
  Time first = INT64_MAX;
  Time last = INT64_MIN;
  NodeSet nodes = 0;
  bool are_alike = true;

  Frames(std::span<const Sighting> sightings, NodeSet wanted) {
    for (const Sighting& sighting : sightings) {
      if ((only(sighting.node) & wanted) == 0) continue;
      nodes |= only(sighting.node);
      count += 1 + sighting.copies;
      first = std::min(first, sighting.at());
      last = std::max(last, sighting.at());
      are_alike &= !sighting.flooded && same_bytes(sighting, sightings[0]) && !checks_differ(sighting, sightings[0]);
    }
  }
  [[nodiscard]] Time span() const { return last - first; }
};

struct Voter {
  const Track* track;
  const Group* group;
  Frames frames;  // Without those of twins that passed long before or after.
  Frames all;
};

std::vector<Voter> voters_at(const Window& window, Stage stage, Node node, const Spells& blind) {
  std::vector<Voter> voters;
  for (const Track* track : {window.route.track, window.route.reverse}) {
    const Stage own = window.stage_of(*track, stage);
    const auto cast = [&](const Group& group, const Block& block) {
      const auto seen = group.within(own, window.slots);
      if (block.node != node || seen.size() > most_records) return;
      const Frames frames(group.within(own, {block.slot - 1, std::min(block.slot + 3, window.slots.end)}), only(node));
      // Copies of a packet that passed as the tap came or went may be in no record.
      if (frames.are_alike && frames.first >= time_of(block.slot) && frames.last < time_of(block.slot + 2) &&
          frames.first + longest_reach <= window.end() &&
          blind.find(frames.first - copy_spacing, frames.last + copy_spacing, only(node)) == nullptr)
        voters.push_back({track, &group, frames, Frames(seen, only(node))});
    };
    for_each_sample(track->blocks(own, {window.slots.begin + 1, window.slots.end}), enough_voters, cast);
  }
  return voters;
}

/// Whether another stage shows that a packet's frames are not those of a run: it has fewer, or has them spaced
/// otherwise than the way between could make them. Unset if no other stage saw the packet.
std::optional<bool> is_own_making(Window& window, Stage stage, const Voter& voter) {
  const Stage own = window.stage_of(*voter.track, stage);
  std::optional<bool> verdict;
  for (Stage apart = 1; apart < stage_count; ++apart) {
    const Stage other = own ^ apart;
    const bool is_same_site = apart == 1;
    if (!window.require(window.stage_of(*voter.track, other))) continue;
    const auto seen = voter.group->within(other, window.slots);
    if (seen.empty() || seen.size() > most_records) continue;
    const Frames there(seen, ~NodeSet{0});
    const Time span = voter.all.span();
    const bool is_spaced_otherwise =
        is_same_site ? std::abs(there.span() - span) > at_once / 4 : there.span() <= at_once && span > 2 * at_once;
    // Where a packet takes two carriers, each probe has its own copy.
    uint32_t most_at_one = 0;
    for_each_node(there.nodes, [&](Node node) { most_at_one = std::max(most_at_one, Frames(seen, only(node)).count); });
    const NodeSet beside = Frames(voter.group->within(own, window.slots), ~NodeSet{0}).nodes;
    if ((std::popcount(there.nodes) <= std::popcount(beside) ? most_at_one : there.count) < voter.all.count ||
        (there.count == voter.all.count && is_spaced_otherwise))
      return true;
    verdict = false;
  }
  return verdict;
}

/// `ayes` have as many frames each, and hardly any other packet has fewer.
bool are_a_habit(Window& window, Stage stage, std::span<const Voter> ayes) {
  boost::container::flat_set<std::pair<const Track*, FlowId>> flows;
  size_t inbound = 0;
  for (const Voter& voter : ayes) {
    if (flows.size() < convincing_flows) flows.emplace(voter.track, voter.group->flow);
    inbound += window.stage_of(*voter.track, stage) >= stage_count / 2 ? 1 : 0;
  }
  // One way alone, the frames may be lost packets and their retransmissions.
  const bool is_two_way = inbound > 0 && inbound < ayes.size();
  if (is_two_way && flows.size() == convincing_flows) return true;
  const size_t enough = is_two_way ? convincing_packets - 1 : 4 * convincing_packets;
  if (ayes.size() < enough) return false;
  std::array<size_t, 2> verdicts{};
  for (const Voter& voter : ayes) {
    if (const auto verdict = is_own_making(window, stage, voter)) ++verdicts[*verdict ? 1 : 0];
  }
  return verdicts[1] >= std::max(enough, 7 * verdicts[0]);
}

}  // namespace

bool repeats_on_other_lanes(const Window& window, Node node) {
  struct Sample {
    size_t batches = 0;
    bool repeated = false;
    uint32_t flow = 0;
  };
  boost::unordered_flat_map<uint64_t, Sample> samples;
  for (const Held& held : window.route.taps[node].holdings->batches(window.slots)) {
    for (const batch::HopSample& hop : held.header->hop_samples) {
      Sample& sample = samples[hop.digest];
      sample = {sample.batches + 1, sample.repeated || hop.repeated, hop.flow};
    }
  }
  size_t ayes = 0;
  size_t noes = 0;
  boost::container::flat_set<uint32_t> flows;
  for (const auto& [digest, sample] : samples) {
    // Heartbeats abstain.
    if (sample.batches > 2) continue;
    ++(sample.repeated ? ayes : noes);
    if (sample.repeated) flows.insert(sample.flow);
  }
  // A copy that is folded into its packet's record goes unmarked.
  return ayes >= std::max(2 * convincing_packets, 2 * noes) && flows.size() >= convincing_packets;
}

NodeSet may_trail(const Window& window, Stage stage) {
  const Track& track = *window.route.track;
  std::array<int, node_count> lead{};
  NodeSet late = 0;
  for_each_sample(track.blocks(stage, window.witness_slots()), quick_look, [&](const Group& group, const Block& block) {
    const auto seen = group.within(stage, window.slots);
    // Behind a stream, the few other packets may all have been passed over.
    if (seen.size() > most_records) return static_cast<void>(late |= only(block.node));
    const Frames frames(seen, only(block.node));
    // An overrun leaves many packets one frame.
    lead[block.node] += frames.count > 1 ? 2 : -1;
    late |= frames.span() > at_once ? only(block.node) : 0;
  });
  NodeSet nodes = 0;
  for_each_node(late, [&](Node node) { nodes |= lead[node] >= 0 ? only(node) : 0; });
  return nodes;
}

Trailing trailing_of(Window& window, Stage stage, Node node) {
  const Spells blind(window.blindness(stage, window.slots));
  const std::vector<Voter> voters = voters_at(window, stage, node, blind);
  const auto hides_frames = [&](const Blindness& span) {
    return span.reason != Reason::not_capturing && (span.nodes & only(node)) != 0;
  };
  for (uint32_t frames = 2; frames <= most_frames; ++frames) {
    std::vector<Voter> ayes;
    size_t noes = 0;
    size_t late = 0;
    Time widest = 0;
    for (const Voter& voter : voters) {
      // Twins have a multiple of that, and abstain.
      if (voter.frames.count != frames || voter.frames.span() > longest_reach) {
        noes += voter.frames.count == frames || voter.frames.count % frames != 0 ? 1 : 0;
        continue;
      }
      ayes.push_back(voter);
      widest = std::max(widest, voter.frames.span());
      late += voter.frames.span() > at_once ? 1 : 0;
    }
    // The fewer the examples, the more of the range they miss.
    const Time room = ayes.empty() ? longest_reach : (widest + at_once) * 12 / std::ssize(ayes) + at_once;
    const Time reach = std::min(widest + room, longest_reach);
    const bool is_thin = frames == 2 && noes == 0 && ayes.size() < 4 * convincing_packets;
    const bool is_late = late * ayes_for_a_no > ayes.size();
    if ((is_thin && (is_late || ayes.empty()) && repeats_on_other_lanes(window, node)) ||
        (is_late && ayes.size() >= ayes_for_a_no * noes && are_a_habit(window, stage, ayes)))
      return {frames, reach, std::ranges::any_of(blind.all(), hides_frames)};
    const auto other_flow = [&](const Voter& voter) {
      return voter.track != ayes[0].track || voter.group->flow != ayes[0].group->flow;
    };
    if (is_thin && is_late && std::ranges::any_of(ayes, other_flow)) return {.reach = reach};
  }
  return {};
}

}  // namespace sojourn::match
