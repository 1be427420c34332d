#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/time.h"

namespace sojourn::probe {

/// Hands out items in order of their `stamp`. It is quick for items that come in order, or nearly so.
template <typename Item>
class StampQueue {
 public:
  /// Append here. Spans handed out earlier are then no longer valid.
  std::vector<Item>& tail() {
    if (taken_ > items_.size() / 2) {
      items_.erase(items_.begin(), items_.begin() + taken_);
      sorted_ -= taken_;
      taken_ = 0;
    }
    return items_;
  }

  [[nodiscard]] size_t size() const { return items_.size() - taken_; }

  std::span<Item> all() {
    sort();
    return std::span(items_).subspan(taken_);
  }

  std::span<Item> take_before(Nanos end) {
    const std::span<Item> held = all();
    const std::span<Item> taken(held.begin(), std::ranges::lower_bound(held, end, {}, &Item::stamp));
    taken_ += taken.size();
    return taken;
  }

 private:
  void sort() {
    const auto first = items_.begin() + taken_;
    const auto checked = items_.begin() + (sorted_ > taken_ ? sorted_ - 1 : taken_);
    const auto rest = std::ranges::is_sorted_until(checked, items_.end(), {}, &Item::stamp);
    sorted_ = items_.size();
    if (rest == items_.end()) return;
    std::ranges::stable_sort(rest, items_.end(), {}, &Item::stamp);
    const auto overlap = std::ranges::upper_bound(first, rest, rest->stamp, {}, &Item::stamp);
    std::ranges::inplace_merge(overlap, rest, items_.end(), {}, &Item::stamp);
  }

  std::vector<Item> items_;
  size_t taken_ = 0;
  size_t sorted_ = 0;
};

}  // namespace sojourn::probe
