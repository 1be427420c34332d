// The hash join: finds each record's group.
//
// Groups are laid down in order of arrival, in pages that are freed whole once they are old. A page also knows which of
// its groups are regular, and how far those stray, so that the rules which look for trouble can pass over nearly all.
#pragma once

#include <forward_list>
#include <memory>

#include "match/input/flow_table.h"

namespace sojourn::match {

/// How unlike one another the sightings of a group are in time, and how late.
struct Scatter {
  Slot slots = INT64_MAX;     ///< From the earliest slot to the latest.
  Time reversal = INT64_MAX;  ///< By how much a later stage's sighting precedes an earlier stage's.
  Time latest = INT64_MAX;
  /// The reversal allowed to twins that every stage saw equally often, taken in order. `latest` does not bind those.
  Time reversal_of_twins = -1;
};

inline constexpr Scatter any_scatter;

class GroupTable {
 public:
  explicit GroupTable(StageSet stages) : stages_(stages) {}

  /// Adds a slice's records, and gives their groups, each once. `batch` has their slot and node, and nothing else.
  /// No offset may lie beyond the longest batch. The bytes of the `upcoming` slice are fetched meanwhile.
  void add(const batch::SliceView& slice, Stage stage, Place batch, GroupList& groups, const void* upcoming);
  /// The key of the group that add() puts a record in.
  [[nodiscard]] static uint64_t key_of_record(batch::EncodedFlow flow, uint64_t digest);
  /// Null if there is none. Keys are the same in every table.
  [[nodiscard]] const Group* find(uint64_t key) const;
  /// The same for the keys of another table's groups. Their cache misses overlap.
  void find_like(std::span<const Group* const> others, std::span<const Group*> found) const;
  /// The record's, with zeros for the bits that it did not carry.
  [[nodiscard]] uint64_t digest_of(const Group& group, const Sighting& sighting) const;
  /// Finds out which of the groups added to are now regular.
  void sum_up();
  /// Starts fetching the groups that records from `slot` on will probably join.
  void prepare_for(Slot slot) const;
  /// Sightings before `slot` may vanish, and no more may be added.
  void drop_before(Slot slot);

  /// False if `stage` or an earlier one has every group that was begun from `slot` on.
  [[nodiscard]] bool may_have_strangers(Stage stage, Slot slot) const;
  /// While sightings are in other groups than their own, a page's slots say nothing of its groups'.
  void set_regrouped(bool is_regrouped) { is_regrouped_ = is_regrouped; }

  /// About how much memory it takes.
  [[nodiscard]] size_t bytes() const;
  [[nodiscard]] const FlowTable& flows() const { return flows_; }
  [[nodiscard]] FlowTable& flows() { return flows_; }

  /// Visits every group seen in `slots` that is not one packet, seen once at each stage, with no more than `scatter`.
  /// It may visit other groups too, and in any order.
  template <typename Visit>
  void for_each_irregular(SlotRange slots, Scatter scatter, Visit&& visit) const {
    find_irregular(slots, scatter, [&](const Group& group) {
      visit(group);
      return false;
    });
  }
  /// The same, until `visit` returns true.
  template <typename Visit>
  void find_irregular(SlotRange slots, Scatter scatter, Visit&& visit) const {
    Batch batch;
    if (is_regrouped_) slots = {earliest_slot, latest_slot};
    for (size_t page = 0; page < pages_.size();) {
      for (const Group* group : gather_irregular(slots, scatter, page, batch)) {
        if (visit(*group)) return;
      }
    }
  }

 private:
  static constexpr uint32_t page_size = 64;
  using GroupId = uint32_t;

  using Groups = std::array<Group, page_size>;

  struct Page {
    std::unique_ptr<Groups> groups;
    uint64_t used = 0;  // A bit for each group.
    uint64_t regular = 0;
    uint64_t complete = 0;     // Seen once at every stage, and not yet summed up.
    Slot first = latest_slot;  // No sighting lies outside these two.
    Slot last = earliest_slot - 1;
    int32_t most_slots = 0;  // These three are the scatter of the regular groups.
    int32_t reversal = 0;
    Time latest = INT64_MIN;
    uint64_t grown = 0;   // Crowds that have yet to be summed up.
    uint64_t paired = 0;  // Twins that every stage saw equally often. The next two are their scatter.
    int32_t paired_slots = 0;
    int32_t paired_reversal = 0;
  };
  struct Work;
  using Batch = std::array<const Group*, 2 * size_t{page_size}>;

  /// Gives the irregular groups of the next few pages, whose cache misses then overlap.
  std::span<const Group* const> gather_irregular(SlotRange slots, Scatter scatter, size_t& next_page,
                                                 Batch& batch) const;

  void make_room(size_t groups);
  void rebuild_index(size_t coming);
  GroupId open_page(Work& work);
  void place(size_t record, size_t end, Stage stage, Work& work);
  bool put_in_crowd(GroupId id, Stage stage, Words words);
  void name_flows(Work& work, const batch::SliceView& slice);
  void sum_up(Page& page) const;
  void sum_up_twins(Page& page) const;

  StageSet stages_;
  Slot dropped_before_ = earliest_slot;
  Slot newest_ = earliest_slot;
  Time latest_offset_ = 0;
  std::array<std::optional<Slot>, stage_count> last_begun_;  // The newest slot when each stage last began a group.
  bool is_regrouped_ = false;
  size_t unsummed_ = 0;  // Records.
  std::vector<Page> pages_;
  std::vector<std::forward_list<Crowd>> crowds_;  // Beside the pages.
  std::vector<uint32_t> free_pages_;
  GroupId next_group_ = 0;  // A new page is needed when this is the start of one.
  mutable KeyIndex index_;  // Its entries are lent for reading too.
  FlowTable flows_;
};

}  // namespace sojourn::match
