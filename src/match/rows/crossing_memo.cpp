#include "match/rows/crossing_memo.h"

#include "match/fate/loss/clock_agreement.h"
#include "match/fate/spells.h"
#include "match/fate/twins/habits.h"
#include "match/input/translation.h"

namespace sojourn::match {
namespace {

/// A stage that dropped the first packet of a close run, or the first of two carriers' copies, stamps it too late.
bool may_lack_its_head(const Window& window, const Stretch& stretch, const Sighting& sent, const Sighting& arrival) {
  // A tap that leaks does not say so, but such a run is then early by no more than it is long.
  const Time lead = sent.at() - arrival.at() - stretch.slack;
  if (arrival.copies > 0 && lead > 0 && lead <= in_micros(batch::fold_window)) return true;
  if (arrival.copies <= sent.copies) return false;
  // No tap's copying makes such a run of so few frames, and others as long pass the stage whole.
  const auto has_as_long_a_run = [&](const Block& block) { return block.most_copies >= arrival.copies; };
  if (arrival.copies != 2 * sent.copies + 1 &&
      std::ranges::any_of(stretch.track.blocks(stretch.from, stretch.slots), has_as_long_a_run))
    return true;
  bool troubled = false;
  for_each_node(window.route.stages[window.stage_of(stretch.track, stretch.from)], [&](Node node) {
    const auto batch = window.route.taps[node].holdings->batches({sent.slot, sent.slot + 1});
    troubled |= batch.empty() || batch.front().troubled;
  });
  return troubled && (arrival.copies > 2 * sent.copies + 1 || !doubles_other_lanes(window, arrival.node));
}

/// Of two arrivals, the first may be that of a twin which the stage missed. It would be a limit that no packet set.
bool may_be_a_missed_twins(const Stretch& stretch, const Group& group, const Spells& blind) {
  const auto near = group.within(stretch.from, stretch.slots);
  const auto far = group.within(stretch.to, stretch.slots);
  if (far.size() <= near.size()) return false;
  const Time apart = std::abs(far.back().at() - far.front().at());
  return apart > side_by_side && blind.find(near[0].at() - apart - copy_spacing, near[0].at()) != nullptr;
}

/// The edge may have had another carrier's faster copy, which a blind hand-off missed.
bool may_be_the_slower_copy(Window& window, const Stretch& stretch, const Group& group, const Sighting& arrival,
                            const Spells& blind) {
  if (stretch.from != destination_handoffs ||
      blind.find(arrival.at() - copy_spacing - stretch.slack, arrival.at() + stretch.slack) == nullptr)
    return false;
  window.require(window.stage_of(stretch.track, source_handoffs));
  const auto left = group.within(source_handoffs, stretch.slots);
  return std::ranges::any_of(left, [&](const Sighting& seen) { return seen.node != left[0].node; });
}

}  // namespace

bool copies_enter_apart(const Window& window, const Stretch& stretch) {
  constexpr size_t most_votes = 64;
  constexpr size_t votes_for_each_doubt = 4;
  size_t apart = 0;
  size_t together = 0;
  for_each_sample(
      stretch.track.blocks(stretch.from, window.witness_slots()), most_votes, [&](const Group& group, const Block&) {
        const auto near = group.within(stretch.from, stretch.slots);
        const auto far = group.within(stretch.to, stretch.slots);
        if (near.size() < 2 || far.empty() || !lone_sighting(near, copy_spacing + stretch.slack)) return;
        size_t frames = 0;
        for (const Sighting& seen : far) frames += seen.node == far[0].node ? 1 + seen.copies : 0;
        // The near tap's own copies do not reach the far one.
        const bool is_one = frames == 1 || (frames <= 1U + near[0].copies && doubles_other_lanes(window, far[0].node));
        ++(is_one ? together : apart);
      });
  return together < votes_for_each_doubt * (apart + 1);
}

std::span<const clock::Crossing> CrossingMemo::witnesses(Window& window, const Stretch& stretch, size_t most) {
  // Each segment pairs rewritten packets for itself.
  const Translation* translation = stretch.track.translation();
  const size_t paired = translation != nullptr ? translation->moves().size() : 0;
  const Question question{&stretch.track, stretch.from, stretch.to, stretch.slots, stretch.slack, most, paired};
  for (const Answer& answer : known_) {
    if (answer.question == question && !answer.reads_deep) return answer.found;
  }
  known_.reserve(16);
  Answer& answer = known_.emplace_back(Answer{question});
  answer.found.reserve(most + most / 2);
  const SlotRange slots = window.witness_slots();
  // A bound holds between witnesses, so they are drawn from a little before the second and after it too.
  const Slot first = slots_to_sample(window, stretch.track, stretch.from, most).begin;
  const Spells blind(window.blindness(window.stage_of(stretch.track, stretch.from), stretch.slots));
  std::optional<bool> is_order_lost;
  const auto may_be_the_later_copy = [&](const Group& group) {
    if (group.within(stretch.from, stretch.slots).size() < 2) return false;
    if (!is_order_lost)
      is_order_lost =
          has_loose_axis(window, window.stage_of(stretch.track, stretch.from)) && copies_enter_apart(window, stretch);
    return *is_order_lost;
  };
  for_each_lone_group(
      stretch, {std::max(first - 1, slots.begin), slots.end}, most,
      [&](const Group& group, const Sighting& sent, const Sighting& arrival) {
        const Time delay = arrival.at() - sent.at();
        if (arrival.slot < slots.begin || delay > window.loss_wait ||
            may_lack_its_head(window, stretch, sent, arrival) || may_be_the_later_copy(group) ||
            (!blind.empty() && may_be_a_missed_twins(stretch, group, blind)))
          return;
        answer.reads_deep |= delay < -stretch.slack;
        if (delay >= -stretch.slack || !(has_an_earlier_twin(window, stretch, group) ||
                                         may_be_the_slower_copy(window, stretch, group, arrival, blind)))
          append(answer.found, sent.node, arrival.node, sent, arrival);
      });
  return answer.found;
}

}  // namespace sojourn::match
