#include "match/fate/loss/counted_through.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <map>

#include "batch/headcount.h"
#include "match/fate/loss/suspects.h"

namespace sojourn::match {
namespace {

/// A surplus on either side of a lost sample hides it. Under one gap in so many, that leaves 99% of losses found.
constexpr size_t gaps_for_each_surplus = 200;

/// A block's records in order of time, with their ordinals. It is empty if the block has none.
class NumberedRecords {
 public:
  NumberedRecords(const Block& block, Stage stage) : block_(block) {
    if (block.evidence.headcount.empty()) return;
    ordinals_ = batch::ordinals_in(block.evidence);
    if (ordinals_.empty()) return;
    turns_.reserve(ordinals_.size());
    uint64_t index = 0;
    for_each_group(block.groups, [&](const Group& group) {
      for (const Sighting& seen : group.within(stage, {block.slot, block.slot + 1})) {
        if (block.holds(seen)) turns_.push_back(uint64_t{seen.offset_us} << 32 | index);
      }
      ++index;
    });
    if (turns_.size() != ordinals_.size()) turns_.clear();
    boost::sort::pdqsort_branchless(turns_.begin(), turns_.end());
  }

  [[nodiscard]] size_t size() const { return turns_.size(); }
  [[nodiscard]] const Group& group_at(size_t turn) const { return *block_.groups[static_cast<uint32_t>(turns_[turn])]; }
  [[nodiscard]] size_t turn_of(const Sighting& seen) const {
    return std::ranges::lower_bound(turns_, uint64_t{seen.offset_us} << 32) - turns_.begin();
  }
  /// Nothing if another record has the same time. Nor for an ordinal of 0, which also stands for none.
  [[nodiscard]] std::optional<uint16_t> ordinal_of(const Sighting& seen) const {
    const size_t turn = turn_of(seen);
    if (turn >= size() || (turn + 1 < size() && turns_[turn + 1] >> 32 == seen.offset_us)) return std::nullopt;
    return ordinals_[turn] != 0 ? std::optional(ordinals_[turn]) : std::nullopt;
  }

 private:
  const Block& block_;
  std::vector<uint64_t> turns_;  // Each has a record's offset, and below that its group's place in the block.
  std::vector<uint16_t> ordinals_;
};

/// A sample that each stage saw once.
struct Milestone {
  Node far = 0;
  uint16_t lack = 0;  ///< The near tap's count less the far one's. Only its changes mean anything.

  bool operator==(const Milestone&) const = default;
};

class TapCounts {
 public:
  explicit TapCounts(const Window& window) : window_(window) {}

  [[nodiscard]] bool lack_nothing_around(const Sighting& sent) {
    const std::optional<Milestone> before = next_milestone(sent, -1);
    return before && before == next_milestone(sent, 1) && keep_step(static_cast<Node>(sent.node), before->far);
  }

 private:
  /// Null if the probe has no such block.
  const NumberedRecords* records_of(Stage stage, Slot slot, Node node) {
    const auto blocks = window_.route.track->blocks(stage, {slot, slot + 1});
    const auto block = std::ranges::find(blocks, node, &Block::node);
    return block == blocks.end() ? nullptr : &records_.try_emplace(&*block, *block, stage).first->second;
  }

  std::optional<Milestone> milestone_of(const NumberedRecords& near, size_t turn) {
    const auto sent = near.group_at(turn).within(window_.from, window_.slots);
    const auto came = near.group_at(turn).within(window_.to, window_.slots);
    if (sent.size() != 1 || came.size() != 1) return std::nullopt;
    const auto far = static_cast<Node>(came[0].node);
    const NumberedRecords* arrivals = records_of(window_.to, came[0].slot, far);
    const std::optional<uint16_t> left = near.ordinal_of(sent[0]);
    const std::optional<uint16_t> arrived = arrivals != nullptr ? arrivals->ordinal_of(came[0]) : std::nullopt;
    if (!left || !arrived) return std::nullopt;
    return Milestone{far, static_cast<uint16_t>(*left - *arrived)};
  }

  /// The nearest before that sample, with a `step` of -1, or after it. A long run with none is no rare edit.
  std::optional<Milestone> next_milestone(const Sighting& sent, int step) {
    size_t passed = 0;
    for (Slot slot = sent.slot; window_.slots.contains(slot); slot += step) {
      const NumberedRecords* near = records_of(window_.from, slot, static_cast<Node>(sent.node));
      if (near == nullptr) continue;
      const size_t first = slot == sent.slot ? near->turn_of(sent) + step : step > 0 ? 0 : near->size() - 1;
      // Going back, it wraps round.
      for (size_t turn = first; turn < near->size(); turn += step) {
        if (const auto milestone = milestone_of(*near, turn)) return milestone;
        if (++passed == long_run) return std::nullopt;
      }
    }
    return std::nullopt;
  }

  /// Whether the far tap next to never counts more packets than the near one did.
  bool keep_step(Node near_node, Node far_node) {
    const auto [known, is_new] = keep_step_.try_emplace({near_node, far_node});
    if (!is_new) return known->second;
    const size_t most_gaps = records_in(window_.route.track->blocks(window_.from, window_.slots));
    size_t gaps = 0;
    size_t surpluses = 0;
    std::optional<Milestone> last;
    for (Slot slot = window_.slots.begin; slot < window_.slots.end; ++slot) {
      const NumberedRecords* near = records_of(window_.from, slot, near_node);
      for (size_t turn = 0; near != nullptr && turn < near->size(); ++turn) {
        const std::optional<Milestone> next = milestone_of(*near, turn);
        if (!next || next->far != far_node) continue;
        gaps += last ? 1 : 0;
        surpluses += last && static_cast<int16_t>(next->lack - last->lack) < 0 ? 1 : 0;
        if (surpluses * gaps_for_each_surplus > most_gaps) return false;
        last = next;
      }
    }
    return known->second = gaps >= std::max(long_run, surpluses * gaps_for_each_surplus);
  }

  const Window& window_;
  std::map<const Block*, NumberedRecords> records_;
  std::map<std::pair<Node, Node>, bool> keep_step_;
};

}  // namespace

void excuse_counted_through(const Window& window, std::span<Packet> packets) {
  const auto has_headcount = [](const Block& block) { return !block.evidence.headcount.empty(); };
  if (std::ranges::none_of(window.route.track->blocks(window.from, window.own_slots), has_headcount)) return;
  TapCounts counts(window);
  for (Packet& packet : packets) {
    if (packet.fate == Fate::missing && packet.group->within(window.to, window.slots).empty() &&
        counts.lack_nothing_around(*packet.sent))
      packet.give_up(Reason::inconclusive, window.route.stages[window.to]);
  }
}

}  // namespace sojourn::match
