#include "match/input/block.h"

namespace sojourn::match {
namespace {

std::pair<Slot, Node> order_of(const Block& block) { return {block.slot, block.node}; }

}  // namespace

bool BlockList::add(Block block) {
  // A list soon reaches the length that it keeps, so doubling would leave much of it unused for good.
  if (blocks_.size() == blocks_.capacity()) blocks_.reserve(blocks_.size() + blocks_.size() / 8 + slots_per_second);
  auto place = blocks_.begin() + static_cast<ptrdiff_t>(first_from(block.slot + 1));
  while (place != blocks_.begin() && order_of(block) <= order_of(place[-1])) --place;
  if (place != blocks_.end() && order_of(*place) == order_of(block)) return false;
  span_ = blocks_.empty() ? SlotRange{block.slot, block.slot + 1}
                          : SlotRange{std::min(span_.begin, block.slot), std::max(span_.end, block.slot + 1)};
  slots_.insert(slots_.begin() + (place - blocks_.begin()), block.slot);
  blocks_.insert(place, std::move(block));
  return true;
}

void BlockList::erase(SlotRange slots) {
  const std::span<Block> gone = within(slots);
  if (gone.empty()) return;
  const auto first = blocks_.begin() + (gone.data() - blocks_.data());
  const auto first_slot = slots_.begin() + (first - blocks_.begin());
  slots_.erase(first_slot, first_slot + std::ssize(gone));
  blocks_.erase(first, first + std::ssize(gone));
  span_ = slots_.empty() ? SlotRange() : SlotRange{slots_.front(), slots_.back() + 1};
}

/// Slots have much the same number of blocks, so a guess is nearly right. A binary search would miss the cache at each
/// step.
size_t BlockList::first_from(Slot slot) const {
  if (slot <= span_.begin) return 0;
  if (slot >= span_.end) return slots_.size();
  constexpr int most_steps = 4;
  // The first block lies before `slot` and the last does not, so no step leaves the list.
  size_t guess = 1 + (slots_.size() - 1) * (slot - span_.begin) / (span_.end - span_.begin);
  for (int step = 0; step < most_steps; ++step) {
    if (slots_[guess] < slot) {
      ++guess;
    } else if (slots_[guess - 1] >= slot) {
      --guess;
    } else {
      return guess;
    }
  }
  return std::ranges::lower_bound(slots_, slot) - slots_.begin();
}

}  // namespace sojourn::match
