#include "match/fate/loss/calm_spell.h"

#include <cmath>
#include <ranges>

#include "match/fate/loss/suspects.h"

namespace sojourn::match {
namespace {

/// In a calm spell, packets go missing this many times less often.
constexpr double contrast = 8;
constexpr Slot trip_slots = usual_longest_delay / slot_time + 1;

/// From the first of `slots` that has packets. `share` of them are missing now.
SlotRange calm_part_of(const Window& window, SlotRange read, double share, auto slots) {
  SlotRange busy;
  SlotRange calm;
  double expected = 0;
  double missing = 0;
  for (const Slot slot : slots) {
    const auto blocks = window.route.track->blocks(window.from, {slot, slot + 1});
    if (blocks.empty()) continue;
    busy =
        busy.empty() ? SlotRange{slot, slot + 1} : SlotRange{std::min(busy.begin, slot), std::max(busy.end, slot + 1)};
    const double due = share * static_cast<double>(records_in(blocks));
    double lacked = 0;
    for (const Block& block : blocks)
      for_each_group(block.groups,
                     [&](const Group& group) { lacked += group.within(window.to, read).empty() ? 1 : 0; });
    expected += due;
    missing += lacked;
    if (expected >= long_run && contrast * missing <= expected && like_numbers * lacked <= due) calm = busy;
  }
  return calm;
}

}  // namespace

CalmSpell::CalmSpell(Window& window, Stage stage, const Missed& missed)
    : one_in_(window.route.network->one_in), end_(window.slots.end) {
  const Track& track = *window.route.track;
  const Time memory = window.longest_memory();
  if (missed.samples < more_than_strays || !window.require_deep(track, window.from, memory) ||
      !window.require_deep(track, window.to, memory))
    return;
  const SlotRange deep = window.deep_slots(memory);
  const double share = static_cast<double>(missed.samples) /
                       static_cast<double>(records_in(track.blocks(window.from, missed.slots)) + 1);
  const auto slots = std::views::iota(deep.begin, deep.end - trip_slots);
  slots_ = calm_part_of(window, deep, share, slots);
  if (slots_.empty()) slots_ = calm_part_of(window, deep, share, std::views::reverse(slots));
  if (slots_.empty()) return;
  outside_.emplace(window, stage, deep);
  for (const Block& block : track.blocks(window.from, slots_)) {
    for_each_group(block.groups, [&](const Group& group) {
      const FlowKey& flow = track.flow(group.flow);
      const bool arrived = !group.within(window.to, deep).empty();
      if (arrived) reached_.insert(Ends(flow).server);
      got_through_[{flow.src, Ends(flow).server}] |= arrived;
    });
  }
}

bool CalmSpell::explains(const Missed& missed, auto heard_in) const {
  if (!outside_) return false;
  const auto mean_in = [&](SlotRange slots) {
    return static_cast<double>(heard_in(slots).frames) / static_cast<double>(slots.end - slots.begin);
  };
  const SlotRange due{missed.slots.begin, std::min(missed.slots.end + trip_slots, end_)};
  const auto slots = static_cast<double>(due.end - due.begin);
  const double usual = mean_in(slots_) * slots;
  // A few packets more would not show.
  return like_numbers * std::max(mean_in(due) * slots - usual, std::sqrt(usual)) <
         static_cast<double>(missed.samples * one_in_);
}

bool CalmSpell::explains_encrypted(const Missed& missed) const {
  return explains(missed, [&](SlotRange slots) { return outside_->encrypted(slots); });
}

bool CalmSpell::explains_visitors(const FlowKey& flow, const Missed& missed) const {
  const auto sender = got_through_.find({flow.src, Ends(flow).server});
  return reached_.contains(Ends(flow).server) && (sender == got_through_.end() || sender->second) &&
         explains(missed, [&](SlotRange slots) { return outside_->at(Ends(flow), slots); });
}

}  // namespace sojourn::match
