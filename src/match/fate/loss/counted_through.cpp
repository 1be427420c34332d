#include "match/fate/loss/counted_through.h"

#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <map>

#include "batch/headcount.h"
#include "match/fate/loss/suspects.h"

namespace sojourn::match {
namespace {

/// 99% of losses must be found.
constexpr size_t losses_for_each_hidden = 100;
/// The most milestones on each side of a sample that are averaged.
constexpr size_t widest_span = 64;
/// Counts that differ by more than this are too ragged for even those to show one packet.
constexpr double most_ragged = 8;
/// Halfway between no loss and one.
constexpr double half_a_packet = 0.5;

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
};

/// Where a search for milestones has got to among one probe's records.
struct Walk {
  Node node = 0;
  int step = 0;  ///< -1 or 1.
  Slot slot = 0;
  std::optional<size_t> turn;  ///< The last one read in that slot.
};

/// How often the mean lack of some number of milestones falls by half a packet.
enum class Steadiness : uint8_t {
  ragged,
  steady,   ///< So rarely that next to no loss is hidden.
  flawless  ///< Never.
};

/// The milestones from one near probe to one far probe, from the window's start as far as they have been read.
struct LackHistory {
  Walk walk;
  int64_t lack = 0;
  std::vector<int64_t> sums{0};             ///< Running sums of their lacks.
  std::map<size_t, Steadiness> steadiness;  ///< By span.
};

class TapCounts {
 public:
  explicit TapCounts(const Window& window) : window_(window) {}

  [[nodiscard]] bool lack_nothing_around(const Sighting& sent) {
    const auto node = static_cast<Node>(sent.node);
    const NumberedRecords* own = records_of(window_.from, sent.slot, node);
    if (own == nullptr || own->size() == 0) return false;
    Walk back{node, -1, sent.slot, own->turn_of(sent)};
    Walk on{node, 1, sent.slot, own->turn_of(sent)};
    int64_t rises = 0;
    for (size_t span = 1; span <= widest_span; ++span) {
      const std::optional<Milestone> before = next_milestone(back);
      const std::optional<Milestone> after = next_milestone(on);
      if (!before || !after || before->far != after->far) return false;
      rises += static_cast<int16_t>(after->lack - before->lack);
      const double rise = std::abs(static_cast<double>(rises) / static_cast<double>(span));
      if (rise > most_ragged) return false;
      if (!std::has_single_bit(span) || rise >= half_a_packet) continue;
      // A span that is steady by a hair may only seem so, and twice that has a margin. One milestone has none, so it
      // will do only where no packet is seen to overtake.
      const Steadiness needed = span == 1 ? Steadiness::flawless : Steadiness::steady;
      if (steadiness_of(node, before->far, (span + 1) / 2) >= needed) return true;
    }
    return false;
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

  /// Nothing at the window's end, or after a long run of samples that are none, as in an outage.
  std::optional<Milestone> next_milestone(Walk& walk) {
    for (size_t passed = 0; passed < long_run && window_.slots.contains(walk.slot);) {
      const NumberedRecords* near = records_of(window_.from, walk.slot, walk.node);
      const size_t records = near != nullptr ? near->size() : 0;
      // Going back, it wraps round.
      walk.turn = walk.turn ? *walk.turn + walk.step : walk.step > 0 ? 0 : records - 1;
      if (*walk.turn >= records) {
        walk.slot += walk.step;
        walk.turn.reset();
      } else if (const auto milestone = milestone_of(*near, *walk.turn)) {
        return milestone;
      } else {
        ++passed;
      }
    }
    return std::nullopt;
  }

  /// Reads on until it has so many sums. False if the window ends first.
  bool extend(LackHistory& history, Node far, size_t sums) {
    while (history.sums.size() < sums && window_.slots.contains(history.walk.slot)) {
      const std::optional<Milestone> next = next_milestone(history.walk);
      if (!next || next->far != far) continue;
      history.lack += static_cast<int16_t>(next->lack - history.lack);
      history.sums.push_back(history.sums.back() + history.lack);
    }
    return history.sums.size() >= sums;
  }

  Steadiness steadiness_of(Node near, Node far, size_t span) {
    LackHistory& history = histories_.try_emplace({near, far}, Walk{near, 1, window_.slots.begin}).first->second;
    const auto [known, is_new] = history.steadiness.try_emplace(span);
    if (!is_new) return known->second;
    // A missing sample lies between two gaps, and a fall in either would hide it.
    constexpr size_t places_for_each_fall = 2 * losses_for_each_hidden;
    const size_t most_places = records_in(window_.route.track->blocks(window_.from, window_.slots));
    size_t places = 0;
    size_t falls = 0;
    for (; falls * places_for_each_fall <= most_places && extend(history, far, places + 2 * span + 1); ++places) {
      const std::span sums = std::span(history.sums).subspan(places);
      const auto rise = static_cast<double>(sums[2 * span] - 2 * sums[span] + sums[0]);
      falls += rise <= -half_a_packet * static_cast<double>(span) ? 1 : 0;
    }
    if (places < std::max(long_run * span, falls * places_for_each_fall)) return known->second = Steadiness::ragged;
    return known->second = falls > 0 ? Steadiness::steady : Steadiness::flawless;
  }

  const Window& window_;
  std::map<const Block*, NumberedRecords> records_;
  std::map<std::pair<Node, Node>, LackHistory> histories_;
};

}  // namespace

void excuse_counted_through(const Window& window, std::span<Packet> packets) {
  const auto has_headcount = [](const Block& block) { return !block.evidence.headcount.empty(); };
  if (std::ranges::none_of(window.route.track->blocks(window.from, window.own_slots), has_headcount)) return;
  TapCounts counts(window);
  for (Packet& packet : packets) {
    if (packet.fate == Fate::missing && packet.group->within(window.to, window.slots).empty() &&
        counts.lack_nothing_around(*packet.sent))
      packet.mark_unknown(Reason::inconclusive, window.route.stages[window.to]);
  }
}

}  // namespace sojourn::match
