#include "match/notices/probation.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "batch/uncleared.h"
#include "match/fate/loss/caught.h"
#include "match/fate/loss/suspects.h"

namespace sojourn::match {
namespace {

/// What a probe's batches and review say of its probation.
struct SavedProbation {
  Second doubted_until = earliest_slot;
  Second cleared_until = earliest_slot;
  uint8_t one_in_log2 = 0;

  /// `seconds` end no later than the one in question.
  void add(const TapDoubt& doubt, SlotRange seconds) {
    if (seconds.empty()) return;
    if (batch::is_a_clearance(doubt)) cleared_until = std::max(cleared_until, seconds.end);
    if (!batch::is_of_an_uncleared_tap(doubt) || seconds.end <= doubted_until) return;
    doubted_until = seconds.end;
    one_in_log2 = doubt.one_in_log2;
  }
};

SavedProbation saved_probation(const Window& window, Node node) {
  SavedProbation saved;
  const Tap& tap = window.route.taps[node];
  for (const Held& held : tap.holdings->batches(window.slots)) {
    for (const batch::Notice& notice : held.header->notices) {
      const SlotRange seconds = seconds_of(notice);
      saved.add(doubt_of(notice), {seconds.begin, std::min(seconds.end, window.second + 1)});
    }
  }
  const Reviews* reviews = window.route.reviews;
  if (reviews == nullptr || !reviews->contains(tap.probe->id)) return saved;
  for (const auto& [doubt, seconds] : reviews->at(tap.probe->id).doubts) {
    if (batch::is_a_clearance(doubt) || batch::is_of_an_uncleared_tap(doubt))
      saved.add(doubt, (seconds & SlotRange{earliest_slot, window.second + 1}).hull());
  }
  return saved;
}

}  // namespace

void Probation::end() {
  const Time last_miss = last_miss_;
  *this = {};
  last_miss_ = last_miss;
}

void Probation::note(const Leak& leak) {
  // Each look reads some seconds again.
  const size_t fresh = std::ranges::count_if(leak.misses, [&](const Blindness& one) { return one.end > last_miss_; });
  if (fresh == 0) return;
  nodes_ |= leak.misses[0].nodes;
  one_in_log2_ = leak.one_in_log2;
  last_miss_ = leak.misses.back().end;
  misses_ += fresh;
  checked_ = 0;
  is_sure_ |= leak.misses[0].reason == Reason::tap_missed_packets || misses_ > more_than_strays;
}

void Probation::take_up_saved(const Window& window, bool has_misses) {
  NodeSet cleared = 0;
  for_each_node(window.route.stages[window.from], [&](Node node) {
    const SavedProbation saved = saved_probation(window, node);
    if (saved.cleared_until > window.second) cleared |= only(node);
    if (saved.doubted_until <= saved.cleared_until) return;
    if (!is_sure_) {
      one_in_log2_ = saved.one_in_log2;
      checked_ = 0;
    }
    nodes_ |= only(node);
    is_sure_ = is_told_ = true;
  });
  if (has_misses) return;
  nodes_ &= ~cleared;
  if (nodes_ == 0) end();
}

/// The packets that passed the doubted probes, and would have been strangers had those missed them.
/// It may stop counting at a long run.
size_t Probation::checked_in(const Window& window, SlotRange slots) const {
  const Track& track = *window.route.track;
  boost::unordered_flat_set<uint32_t> witnessed;
  for (const Block& block : track.blocks(window.from, window.slots)) {
    if (!nodes_.contains(block.node) || (misses_ == 0 && track.has_aliases())) continue;
    for (const batch::Witness& witness : block.evidence.witnesses) witnessed.insert(witness.id);
  }
  size_t checked = 0;
  for (const Block& block : track.blocks(window.to, slots)) {
    for (const batch::Witness& witness : block.evidence.witnesses) checked += witnessed.erase(witness.id);
    for_each_group(block.groups, [&](const Group& group) {
      const auto sent = group.within(window.from, window.slots);
      // A packet that is missed before a public NAT leaves no stranger. This lane's misses show that it has none.
      const bool would_show = misses_ > 0 || !track.has_aliases() || track.aliases_of(group.flow).empty();
      checked += would_show && !sent.empty() && nodes_.contains(sent.front().node) ? 1 : 0;
    });
    if (checked >= long_run) break;
  }
  return checked;
}

std::optional<TapFind> Probation::follow(const Window& window, const Leak& leak) {
  const bool has_misses = !leak.misses.empty();
  note(leak);
  take_up_saved(window, has_misses);
  if (nodes_ == 0) return std::nullopt;
  const bool is_busy = checked_in(window, {window.slots.end - slots_per_second, window.slots.end}) >= long_run;
  if (is_busy && has_misses) return std::nullopt;
  if (time_of(window.own_slots.begin) > last_miss_) checked_ += checked_in(window, window.own_slots);
  // A notice's rate is rounded down, to a half on average.
  const bool is_cleared = is_busy || checked_ >= std::max(long_run, 2 * more_than_strays << one_in_log2_);
  const SlotRange slots{window.own_slots.begin, slot_holding(time_of(window.own_slots.end) + distrust)};
  if (is_cleared) {
    // It outlasts the last notice that any lane has given.
    const TapFind clearance{
        nodes_,
        {{slots.begin, slots.end + slots_per_second}, batch::Notice::Kind::host_elsewhere, 0, batch::clearance_mark}};
    const bool was_told = is_told_;
    end();
    return was_told ? std::optional(clearance) : std::nullopt;
  }
  if (!is_sure_) return std::nullopt;
  is_told_ = true;
  return TapFind{nodes_, {slots, batch::Notice::Kind::seems_to_miss, batch::uncleared_trait, one_in_log2_}};
}

}  // namespace sojourn::match
