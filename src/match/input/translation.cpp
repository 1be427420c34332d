#include "match/input/translation.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/input/lookalikes.h"
#include "match/input/shedding.h"

namespace sojourn::match {
namespace {

constexpr SlotRange all_slots{earliest_slot, latest_slot};
constexpr size_t records_of_a_busy_window = 16'384;
constexpr size_t pairs_of_a_long_log = 4096;

/// An empty list with memory that is already mapped. Page faults would otherwise take a quarter of a busy lane's time.
template <typename List>
List& spare() {
  thread_local List list;
  return list;
}

template <typename List>
void keep_if_larger(List& emptied) {
  if (emptied.capacity() > spare<List>().capacity()) emptied.swap(spare<List>());
}

bool has(const Group& group, Stage stage) { return ((group.sole | group.crowded) >> stage & 1) != 0; }

/// Hands over the mark of a cell, but not its content.
void hand_over(Group& source, Group& target, Stage stage) {
  const auto bit = static_cast<StageSet>(1U << stage);
  target.sole |= source.sole & bit;
  target.crowded |= source.crowded & bit;
  source.sole &= ~bit;
  source.crowded &= ~bit;
}

/// A flood is filed under its digest, and packets that differ only in their last bits would become twins.
bool can_merge(const Group& group, Stage stage) {
  const auto seen = group.within(stage, all_slots);
  return std::ranges::all_of(seen, [&](const Sighting& one) { return !one.flooded && same_bytes(one, seen[0]); });
}

}  // namespace

std::vector<Blindness> unseen_spans(const Window& window, Stage stage) {
  std::vector<Blindness> spans = window.blindness(stage, window.slots);
  for_each_node(window.route.stages[stage], [&](Node node) {
    const Slot lacking = window.route.taps[node].holdings->first_lacking(window.slots);
    if (lacking != window.slots.end) spans.push_back({time_of(lacking), window.end()});
  });
  return spans;
}

Translation::Translation(const Window& window, Track& track)
    : track_(track),
      from_(&track == window.route.track ? window.from : opposite(window.to)),
      to_(&track == window.route.track ? window.to : opposite(window.from)),
      slots_(window.slots),
      slack_(window.slack) {
  if (!has_candidates()) return;
  blind_ = unseen_spans(window, window.stage_of(track, from_));
  // A verdict that cannot settle is asked for again and again, and shows only what has been delivered.
  // The way back only has to bound the clocks.
  is_sketch_ = (window.lacking() != 0 || &track != window.route.track) &&
               records_in(track.blocks(from_, slots_)) >= records_of_a_busy_window;
  if (is_sketch_) slots_.begin = slot_holding(time_of(window.own_slots.begin) - slack_);
  pair({});
  // The other sightings of its packets may lie in any slot.
  slots_.begin = std::clamp(earliest_moved_, window.slots.begin, slots_.begin);
  relist(slots_);
  if (!empty()) track_.translation_ = this;
  track_.groups_.set_regrouped(!empty());
}

Translation::~Translation() {
  if (track_.has_aliases()) {
    track_.aliases_ = decltype(track_.aliases_)();
    track_.origins_ = decltype(track_.origins_)();
  }
  if (empty()) return;
  for (; !remarks_.empty(); remarks_.pop_back()) remarks_.back().first->remarks = std::move(remarks_.back().second);
  for (; !listings_.empty(); listings_.pop_back()) *listings_.back().first = listings_.back().second;
  for (; !moves_.empty(); moves_.pop_back()) {
    const Move& move = moves_.back();
    hand_over(*move.target, *move.source, move.stage);
    move.source->cells[move.stage] = move.cell;
  }
  for (BlockList& blocks : track_.blocks_) {
    for (const Block& block : blocks.within(slots_)) block.rare_groups.clear();
  }
  keep_if_larger(moves_);
  keep_if_larger(listings_);
  track_.translation_ = nullptr;
  track_.groups_.set_regrouped(false);
}

void Translation::reach_back(Slot begin) {
  if (begin >= slots_.begin) return;
  const SlotRange settled = slots_;
  slots_.begin = begin;
  if (!is_sketch_) pair(settled);
  relist({begin, settled.begin});
}

/// Whether a stranger has the core of a missing packet. Most lanes get no further than the first test.
bool Translation::has_candidates() const {
  const GroupTable& table = track_.groups();
  if (!table.may_have_strangers(from_, slots_.begin)) return false;
  const auto find_core = [&](Stage stage, Stage other, auto is_wanted) {
    bool is_found = false;
    table.find_irregular(slots_, any_scatter, [&](const Group& group) {
      const auto seen = has(group, other) ? std::span<const Sighting>() : group.within(stage, slots_);
      return is_found = !seen.empty() && is_wanted(packet::core_of(table.digest_of(group, seen[0])));
    });
    return is_found;
  };
  boost::unordered_flat_set<uint32_t> cores;
  find_core(to_, from_, [&](uint32_t core) {
    cores.insert(core);
    return false;
  });
  return !cores.empty() && find_core(from_, to_, [&](uint32_t core) { return cores.contains(core); });
}

void Translation::look_at(Stage stage, SlotRange slots, auto visit) const {
  for (const Block& block : track_.blocks(stage, slots)) {
    for_each_group(block.groups, [&](const Group& group) {
      const auto left = group.within(from_, slots_);
      const auto came = group.within(to_, slots_);
      // An earlier slot may still list a group whose twins have moved.
      if (!has(group, stage) || !block.holds(left.empty() ? came.front() : left.front())) return;
      const auto sides = left.empty() ? Look::came : came.empty() ? Look::left : Look::crossed;
      if (sides != Look::crossed || track_.aliases_of(group.flow).empty())
        visit(Look(track_.groups(), group, left.empty() ? came.back() : left.front(), sides));
    });
  }
}

void Translation::gather(SlotRange settled, std::vector<Look>& looks) const {
  const auto keep = [&](const Look& look) { looks.push_back(look); };
  if (records_in(track_.blocks(from_, settled)) < records_of_a_busy_window) {
    look_at(from_, slots_, keep);
    return look_at(to_, slots_, keep);
  }
  // A busy window shows by itself which flows cross. From before it, only its strangers' senders are of use.
  look_at(to_, settled, keep);
  boost::unordered_flat_set<uint64_t> wanted;
  for (const Look& look : looks) {
    if (look.sides == Look::came) wanted.insert(look.kinship());
  }
  if (wanted.empty()) return;
  look_at(from_, {slots_.begin, settled.begin}, [&](const Look& look) {
    if (wanted.contains(look.kinship())) keep(look);
  });
}

void Translation::pair(SlotRange settled) {
  // Fresh memory for so many would cost a page fault for every hundred.
  thread_local std::vector<Look> looks;
  looks.clear();
  gather(settled, looks);
  const LookRules rules{slack_, blind_, !settled.empty(), Shedding(track_, {from_, to_}, slots_).base_bits,
                        records_in(track_.blocks(from_, slots_)) + records_in(track_.blocks(to_, slots_))};
  const std::vector<LookPair> pairs = pair_lookalikes(looks, rules);
  if (empty() && pairs.size() >= pairs_of_a_long_log) {
    moves_.swap(spare<decltype(moves_)>());
    listings_.swap(spare<decltype(listings_)>());
  }
  for (const auto [left, came] : pairs) {
    if (has(*left->group, to_) || has(*came->group, from_) || !can_merge(*left->group, from_) ||
        !can_merge(*came->group, to_))
      continue;
    if (settled.empty()) track_.add_alias(left->flow, *left->seen, came->flow, *came->seen);
    if (came->group->within(to_, settled).empty()) {
      merge(*came->group, *left->group, *left->seen, settled);
    } else if (left->group->within(from_, settled).empty()) {
      merge(*left->group, *came->group, *came->seen, settled);
    }
  }
}

/// The sightings of other stages go along, since they have the same headers.
void Translation::merge(const Group& source, const Group& target, const Sighting& model, SlotRange settled) {
  // NOLINTBEGIN(*-const-cast): blocks list their groups for readers, but the track is ours to change.
  auto& giver = const_cast<Group&>(source);
  auto& taker = const_cast<Group&>(target);
  // NOLINTEND(*-const-cast)
  for (Stage stage = 0; stage < stage_count; ++stage) {
    if (!has(giver, stage) || has(taker, stage) || !giver.within(stage, settled).empty()) continue;
    moves_.push_back({&giver, &taker, giver.cells[stage], stage});
    earliest_moved_ = std::min<Slot>(earliest_moved_, giver.within(stage, all_slots).front().slot);
    Group::Cell& cell = taker.cells[stage] = giver.cells[stage];
    if ((giver.sole >> stage & 1) != 0) {
      make_alike(cell.sole, model);
    } else {
      cell.crowd = &crowds_.emplace_front(*cell.crowd);
      for (Sighting& one : *cell.crowd) make_alike(one, model);
    }
    hand_over(giver, taker, stage);
    giver.cells[stage].moved_to = &taker;
  }
}

/// Points the blocks of these slots at the groups that now have their sightings.
void Translation::relist(SlotRange slots) {
  for (Stage stage = 0; stage < stage_count; ++stage) {
    const auto home_of = [&](const Group* group) {
      while (!has(*group, stage)) group = group->cells[stage].moved_to;
      return group;
    };
    if (std::ranges::find(moves_, stage, &Move::stage) == moves_.end()) continue;
    for (Block& block : track_.blocks_[stage].within(slots)) {
      const size_t earlier = listings_.size();
      for (const Group*& group : block.groups) {
        if (!has(*group, stage)) listings_.emplace_back(&group, std::exchange(group, home_of(group)));
      }
      if (listings_.size() == earlier) continue;
      block.rare_groups.clear();
      if (block.remarks.empty()) continue;
      remarks_.emplace_back(&block, block.remarks);
      block.remarks.rekey([&](uint64_t key) { return home_of(track_.groups().find(key))->key; });
    }
  }
}

}  // namespace sojourn::match
