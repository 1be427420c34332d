#include "match/fate/twins/trailing.h"

#include <boost/container/flat_set.hpp>
#include <map>

#include "batch/copy_habit.h"
#include "match/fate/lone.h"
#include "match/fate/spells.h"
#include "match/fate/twins/passage.h"

namespace sojourn::match {
namespace {

/// A voter's frames must all lie in the window, which ends no sooner than this after the second.
constexpr Time longest_reach = in_micros(batch::longest_copy_lag);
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

/// What the other stages saw of some packets that have as many frames each.
class Testimony {
 public:
  size_t own_making = 0;  ///< A stage has fewer frames, or has them spaced otherwise than the way between could.
  size_t runs = 0;        ///< Others, which a stage has spaced just as here.
  size_t respaced = 0;    ///< Of the former, those with as many frames there.
  size_t alike = 0;       ///< A stage has as many frames, spaced much as here.
  size_t seen = 0;        ///< By any other stage.

  Testimony(Window& window, Stage stage, std::span<const Voter> voters) : window_(window), stage_(stage) {
    for (const Voter& voter : voters) {
      for_each_other_stage(voter, [&](Stage other, const Frames& there, auto) {
        delays_[{voter.track, other}].push_back(there.first - voter.all.first);
      });
    }
    for (auto& [way, delays] : delays_) std::ranges::sort(delays);
    for (const Voter& voter : voters) hear(voter);
  }

 private:
  void for_each_other_stage(const Voter& voter, auto&& visit) {
    for (Stage apart = 1; apart < stage_count; ++apart) {
      const Stage other = window_.stage_of(*voter.track, stage_) ^ apart;
      if (!window_.require(window_.stage_of(*voter.track, other))) continue;
      const auto sightings = voter.group->within(other, window_.slots);
      if (!sightings.empty() && sightings.size() <= most_records)
        visit(other, Frames(sightings, ~NodeSet{0}), sightings);
    }
  }

  /// Across the WAN, the first frames show how far the way can move one frame against another.
  [[nodiscard]] bool is_spaced_otherwise(const Voter& voter, Stage other, Time span_there) const {
    const Time change = std::abs(span_there - voter.all.span());
    if ((window_.stage_of(*voter.track, stage_) ^ other) == 1) return change > same_spacing;
    if (span_there <= at_once && voter.all.span() > 2 * at_once) return true;
    const std::vector<Time>& delays = delays_.at({voter.track, other});
    const size_t odd = delays.size() / ayes_for_a_no;
    return delays.size() >= 4 * convincing_packets && change > same_spacing + delays.rbegin()[odd] - delays[odd];
  }

  void hear(const Voter& voter) {
    const NodeSet beside =
        Frames(voter.group->within(window_.stage_of(*voter.track, stage_), window_.slots), ~NodeSet{0}).nodes;
    bool is_seen = false;
    bool has_fewer = false;
    bool are_twins = false;
    bool is_respaced = false;
    bool is_run = false;
    bool is_alike = false;
    for_each_other_stage(voter, [&](Stage other, const Frames& there, std::span<const Sighting> sightings) {
      // Where a packet takes two carriers, each probe has its own copy.
      uint32_t most_at_one = 0;
      for_each_node(there.nodes,
                    [&](Node node) { most_at_one = std::max(most_at_one, Frames(sightings, only(node)).count); });
      is_seen = true;
      const bool is_fewer = (size_of(there.nodes) <= size_of(beside) ? most_at_one : there.count) < voter.all.count;
      has_fewer |= is_fewer;
      // Twins that each have a close copy here are fewer frames there, but just as far apart.
      are_twins |= is_fewer && most_at_one > 1 && there.span() > side_by_side &&
                   std::abs(there.span() - voter.all.span()) <= at_once;
      is_respaced |= there.count == voter.all.count && is_spaced_otherwise(voter, other, there.span());
      if (there.count != voter.all.count) return;
      is_run |= std::abs(there.span() - voter.all.span()) <= same_spacing;
      is_alike |= 4 * std::abs(there.span() - voter.all.span()) <= voter.all.span();
    });
    has_fewer &= !are_twins;
    seen += is_seen ? 1 : 0;
    alike += is_alike && !has_fewer ? 1 : 0;
    own_making += has_fewer || is_respaced ? 1 : 0;
    respaced += is_respaced ? 1 : 0;
    runs += is_run && !has_fewer && !is_respaced ? 1 : 0;
  }

  Window& window_;
  Stage stage_;
  std::map<std::pair<const Track*, Stage>, std::vector<Time>> delays_;  // Of the first frames, in rising order.
};

bool are_of_many_flows(std::span<const Voter> voters) {
  boost::container::flat_set<std::pair<const Track*, FlowId>> flows;
  for (const Voter& voter : voters) {
    if (flows.size() < convincing_flows) flows.emplace(voter.track, voter.group->flow);
  }
  return flows.size() == convincing_flows;
}

/// Whether the gaps differ from packet to packet or are all long, and yet the segment's other end has the same ones. No
/// tap made those.
bool bring_their_gaps(const Window& window, Stage stage, std::span<const Voter> voters) {
  constexpr Time precision = 16;
  if (voters.empty()) return false;
  const auto [least, most] = std::ranges::minmax(voters, {}, [](const Voter& one) { return one.frames.span(); });
  // A few cannot show how they differ, but two taps would hardly agree on a long one.
  const Time range = std::max(voters.size() < convincing_packets ? 0 : most.frames.span() - least.frames.span(),
                              least.frames.span() - copy_spacing / 2);
  const Time room = std::min(range / precision, at_once);
  size_t whole = 0;
  size_t alike = 0;
  for (const Voter& voter : voters) {
    const Stage other = window.stage_of(*voter.track, stage == window.from ? window.to : window.from);
    const Frames there(voter.group->within(other, window.slots), ~NodeSet{0});
    whole += there.count == voter.all.count ? 1 : 0;
    alike += there.count == voter.all.count && std::abs(there.span() - voter.all.span()) <= room ? 1 : 0;
  }
  // Under heavy loss few runs arrive whole.
  const bool are_most = 3 * alike > 2 * voters.size() ||
                        (3 * alike > 2 * whole && alike >= std::max(2 * convincing_packets, voters.size() / 8));
  return room >= same_spacing && are_most;
}

/// Senders that get no answer try again, and again, each time later.
bool keep_trying(std::span<const Voter> voters) {
  const auto goes_on = [](const Voter& voter) { return voter.all.count > voter.frames.count; };
  return 2 * std::ranges::count_if(voters, goes_on) > std::ssize(voters);
}

/// Senders try again on a timer, while a queue holds each packet for another time.
bool keep_to_a_timer(std::span<const Voter> voters) {
  std::vector<Time> spans(voters.size());
  std::ranges::transform(voters, spans.begin(), [](const Voter& voter) { return voter.frames.span(); });
  std::ranges::sort(spans);
  const size_t third = spans.size() / 3;
  for (size_t first = 0; first + third < spans.size(); ++first) {
    if (8 * (spans[first + third] - spans[first]) <= spans[first]) return true;
  }
  return false;
}

/// Whether the probe had one frame of nearly every packet that arrived, as far back as a verdict reads.
bool saw_arrivals_once(Window& window, Stage stage, Node node) {
  const Track& track = *window.route.track;
  const Time memory = window.longest_memory();
  if (stage >= window.to || !window.require_deep(track, stage, memory) ||
      !window.require_deep(track, window.to, memory))
    return false;
  const SlotRange deep = window.deep_slots(memory);
  size_t arrived = 0;
  size_t once = 0;
  for_each_sample(track.blocks(stage, {deep.begin + 1, window.own_slots.end}), 4 * enough_voters,
                  [&](const Group& group, const Block& block) {
                    const auto seen = group.within(stage, deep);
                    if (block.node != node || seen.size() > most_records || group.within(window.to, deep).empty())
                      return;
                    ++arrived;
                    once += Frames(seen, only(node)).count == 1 ? 1 : 0;
                  });
  return arrived >= 2 * convincing_packets && 4 * once >= 3 * arrived;
}

/// `ayes` have as many frames each, and hardly any other packet has fewer.
bool are_a_habit(Window& window, Stage stage, Node node, std::span<const Voter> ayes) {
  const size_t inbound =
      std::ranges::count_if(ayes, [&](const Voter& voter) { return !at_source(window.stage_of(*voter.track, stage)); });
  // One way alone, the frames may be lost packets and their retransmissions.
  const bool is_two_way = inbound > 0 && inbound < ayes.size();
  if (is_two_way && are_of_many_flows(ayes)) return true;
  const size_t enough = is_two_way ? convincing_packets - 1 : 4 * convincing_packets;
  if (ayes.size() < enough) return false;
  const Testimony others(window, stage, ayes);
  if (others.own_making >= std::max(enough, 7 * (others.seen - others.own_making))) return true;
  // Jitter hides many a change of spacing, but feigns few.
  if (others.respaced >= 4 * convincing_packets && 2 * others.respaced > others.seen &&
      others.respaced >= 7 * others.runs)
    return true;
  // An outage leaves no other stage a word to say.
  const auto is_quick = [](const Voter& voter) { return voter.frames.span() <= usual_longest_echo; };
  return others.seen < enough && others.own_making == others.seen && are_of_many_flows(ayes) && !keep_trying(ayes) &&
         2 * std::ranges::count_if(ayes, is_quick) > std::ssize(ayes) && !keep_to_a_timer(ayes) &&
         !saw_arrivals_once(window, stage, node);
}

/// For want of a habit: whether so many packets of so many flows repeat that the tap is still the likeliest cause.
/// Loss with one retransmission takes a quarter of the packets at most.
bool hint_at_a_habit(Window& window, Stage stage, Node node, std::span<const Voter> ayes, size_t voters) {
  if (ayes.size() < 4 * convincing_packets || 5 * ayes.size() < 2 * voters || !are_of_many_flows(ayes)) return false;
  const Testimony others(window, stage, ayes);
  // Runs keep their spacing, unless they lose a packet.
  const size_t whole = others.seen - (others.own_making - others.respaced);
  const bool are_runs = 2 * others.alike > whole && 8 * whole > others.seen;
  const bool is_outage = 2 * others.seen < ayes.size();
  return !are_runs && !keep_trying(ayes) && !(is_outage && saw_arrivals_once(window, stage, node));
}

/// Whether the site's hand-offs each brought an edge a copy of most packets that come in.
bool came_by_several_carriers(Window& window, std::span<const Voter> inbound) {
  constexpr Stage handoffs = source_handoffs;
  if (size_of(window.route.stages[handoffs]) < 2 || inbound.empty() || !window.require(handoffs)) return false;
  const auto has_one_by_each = [&](const Voter& voter) {
    const Frames there(voter.group->within(opposite(handoffs), window.slots), ~NodeSet{0});
    return there.count > 1 && voter.all.count % there.count == 0 && std::cmp_equal(size_of(there.nodes), there.count) &&
           (voter.all.count > there.count ||
            std::abs(there.span() - voter.all.span()) <= at_once + 2 * window.axis_error(handoffs).largest);
  };
  return 2 * std::ranges::count_if(inbound, has_one_by_each) > std::ssize(inbound);
}

Trailing trailing_among(Window& window, Stage stage, Node node, std::span<const Voter> voters, bool may_hint) {
  Trailing hint;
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
    // One or two among many may agree by chance.
    hint.are_runs =
        ayes.size() >= std::min(convincing_packets, voters.size() / 2) && bring_their_gaps(window, stage, ayes);
    if (hint.are_runs) break;
    // The fewer the examples, the more of the range they miss.
    const Time room = ayes.empty() ? longest_reach : (widest + at_once) * 12 / std::ssize(ayes) + at_once;
    const Time reach = std::min(widest + room, longest_reach);
    const bool is_late = late * ayes_for_a_no > ayes.size();
    if (is_late && ayes.size() >= ayes_for_a_no * noes && are_a_habit(window, stage, node, ayes))
      return {reach, frames};
    if (may_hint && hint.reach == 0 && is_late && hint_at_a_habit(window, stage, node, ayes, voters.size()))
      hint.reach = reach;
  }
  return hint;
}

/// What the probe says of all its frames, unless some of the direction's own packets, `ours`, pass it once. Where they
/// are many and yet show no habit, or seem to be runs, it is only a hint.
Trailing by_the_probes_word(Time lag, std::span<const Voter> ours, bool are_runs) {
  const size_t singles = std::ranges::count_if(ours, [](const Voter& voter) { return voter.frames.count == 1; });
  if (lag == 0 || singles * ayes_for_a_no > ours.size() || (are_runs && ours.size() >= convincing_packets))
    return {.are_runs = are_runs};
  const bool is_firm = lag < longest_reach && !are_runs && ours.size() < 4 * convincing_packets;
  for (const Voter& voter : ours) lag = std::max(lag, voter.frames.count == 2 ? voter.frames.span() + at_once : 0);
  return {std::min(lag, longest_reach), is_firm ? 2U : 0U};
}

}  // namespace

Time copy_lag_of(const Window& window, Node node) {
  const std::span<const Held> held = window.route.taps[node].holdings->batches(window.slots);
  return held.empty() ? 0 : std::min<Time>(held.back().header->copy_lag_us, longest_reach);
}

Crowd without_stated_copies(const Window& window, std::span<const Sighting> sightings) {
  const auto is_copy = [&](const Sighting& sighting) {
    if (sightings.size() > most_records) return false;
    const Frames frames(sightings, only(sighting.node));
    return frames.count == 2 && sighting.at() > frames.first && frames.span() <= copy_lag_of(window, sighting.node);
  };
  Crowd kept;
  std::ranges::remove_copy_if(sightings, std::back_inserter(kept), is_copy);
  return kept;
}

NodeSet may_trail(const Window& window, Stage stage) {
  const Track& track = *window.route.track;
  ByNode<int> lead;
  NodeSet late = 0;
  for_each_sample(track.blocks(stage, window.witness_slots()), quick_look, [&](const Group& group, const Block& block) {
    if (const Sighting* sole = group.sole_at(stage))
      return static_cast<void>(lead[block.node] += sole->copies > 0 ? 2 : -1);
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
    return !is_absence(span.reason) && (span.nodes & only(node)) != 0;
  };
  Trailing trail = trailing_among(window, stage, node, voters, false);
  // A mirror may take both sides of one direction's queue alone. Further on, so would two carriers' copies seem to,
  // and earlier stages tell those better.
  const auto is_ours = [&](const Voter& voter) { return voter.track == window.route.track; };
  const std::span ours(voters.begin(), std::ranges::find_if_not(voters, is_ours));
  // Such copies say nothing of what goes out.
  if (trail.frames > 0 && stage == source_edges &&
      came_by_several_carriers(window, std::span(voters).subspan(ours.size())))
    trail = {};
  if (trail.frames == 0 && ours.size() >= 4 * convincing_packets && stage == window.route.track->first_stage())
    trail = trailing_among(window, stage, node, ours, true);
  if (trail.reach == 0) trail = by_the_probes_word(copy_lag_of(window, node), ours, trail.are_runs);
  trail.overruns = trail.frames > 0 && std::ranges::any_of(blind.all(), hides_frames);
  return trail;
}

}  // namespace sojourn::match
