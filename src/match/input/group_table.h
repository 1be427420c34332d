// The hash join: finds each record's group.
//
// Groups are laid down in order of arrival, in pages that are freed whole once they are old. Nothing is ever deleted
// from the index: its stale entries fail the comparison of keys, and are swept out when it fills up.
#pragma once

#include <forward_list>
#include <memory>

#include "match/input/flow_table.h"

namespace sojourn::match {

using GroupId = uint32_t;

/// How unlike one another the sightings of a group are in time.
struct Scatter {
  Slot slots = 0;     ///< From the earliest slot to the latest.
  Time reversal = 0;  ///< By how much a later stage's sighting precedes an earlier stage's.
};

inline constexpr Scatter any_scatter{INT64_MAX, INT64_MAX};

class GroupTable {
 public:
  explicit GroupTable(StageSet stages) : stages_(stages) {}

  /// Adds a slice's records. `batch` has their slot and node, and nothing else. Returns their groups, each once.

  std::vector<GroupId> add(const batch::Slice& slice, Stage stage, Place batch);
  /// Sightings before `slot` may vanish, and no more may be added.
  void drop_before(Slot slot);

  [[nodiscard]] const Group& operator[](GroupId id) const { return (*pages_[id / page_size].groups)[id % page_size]; }
  /// Starts fetching a group that will soon be read.
  void prefetch(GroupId id) const {
    prefetch_line(&(*this)[id]);
    prefetch_line(&(*this)[id].cells.back());
  }
  template <typename Visit>
  [[gnu::always_inline]] void for_each(std::span<const GroupId> ids, Visit&& visit) const {
    for (const GroupId id : ids.first(std::min(ids.size(), fetch_ahead))) prefetch(id);
    for (size_t index = 0; index < ids.size(); ++index) {
      if (index + fetch_ahead < ids.size()) prefetch(ids[index + fetch_ahead]);
      visit((*this)[ids[index]]);
    }
  }
  [[nodiscard]] const FlowTable& flows() const { return flows_; }

  /// Visits every group seen in `slots` that is not one packet, seen once at each stage, with no more than `scatter`.
  /// It may visit other groups too, and in any order.
  template <typename Visit>
  void for_each_irregular(SlotRange slots, Scatter scatter, Visit&& visit) const {
    for (const Page& page : pages_) {
      if (page.used == 0 || page.last < slots.begin || page.first >= slots.end) continue;
      const bool tidy = page.scatter.slots <= scatter.slots && page.scatter.reversal <= scatter.reversal;
      for (uint32_t left = tidy ? page.used & ~page.regular : page.used; left != 0; left &= left - 1) {
        visit((*page.groups)[std::countr_zero(left)]);
      }
    }
  }

 private:
  static constexpr uint32_t page_size = 32;
  static constexpr size_t fetch_ahead = 24;

  struct Page {
    std::unique_ptr<std::array<Group, page_size>> groups;
    uint32_t used = 0;  // A bit for each group.
    uint32_t regular = 0;
    Slot first = latest_slot;  // Of all sightings.
    Slot last = earliest_slot;
    Scatter scatter;  // The worst of the regular groups.
    std::forward_list<Crowd> crowds;
  };

  void make_room(size_t groups);
  void prefetch_group_of(uint64_t key) const;
  GroupId new_group();
  GroupId find_or_add(uint64_t key, bool& is_new);
  bool put(GroupId id, Stage stage, Sighting sighting);
  bool put_in_crowd(GroupId id, Stage stage, Sighting sighting);
  void note_if_regular(GroupId id);

  StageSet stages_;
  Slot dropped_before_ = earliest_slot;
  std::vector<Page> pages_;
  std::vector<uint32_t> free_pages_;
  GroupId next_group_ = 0;       // A new page is needed when this is the start of one.
  std::vector<uint32_t> index_;  // Open addressing. An entry is a group's id and a few bits of its key, or zero.
  size_t entries_ = 0;
  FlowTable flows_;
};

}  // namespace sojourn::match
