// Chooses and paces the work that no reader waits for: shortcuts, and the pools that older hours lack. It is the same
// work after an upgrade, after a new watch, on a new replica, and as each hour ends.
#pragma once

#include "store/archive/upkeep/pack_job.h"

namespace sojourn::store {

/// It changes finished files, so the library's rule of one thread at a time applies.
class LongSums {
 public:
  explicit LongSums(Library& library) : library_(library) {}

  [[nodiscard]] const WantedPools& pools() const { return pools_; }
  void set_pools(WantedPools pools);
  void forgo_shortcuts() { makes_shortcuts_ = false; }

  /// Reads about `budget` bytes. `now` is on the archive's clock.
  [[nodiscard]] Result<> work(Second now, int64_t budget);
  /// The part of that which lets minutes expire.
  [[nodiscard]] Result<> make_pools(int64_t& budget);
  /// Whether the last work() stopped only for its budget.
  [[nodiscard]] bool has_work_left() const { return has_work_left_; }
  /// By shard, the heights whose hours may still need their minutes for a pool. A shard that lacks any results gets
  /// no pools for now.
  [[nodiscard]] std::map<Shard, RangeSet> unpooled_heights(bool only_of_whole_shards);
  /// For a shard whose files are taken away.
  void abandon(Shard shard);

 private:
  struct Notes {
    /// The shard is looked at again when these have changed, and once a minute.
    std::weak_ptr<const Shelves> shelves;
    std::weak_ptr<const Shortcuts> shortcuts;
    Second minute = 0;
    /// The times whose rows changed in this minute of the clock, and in the one before. More may be about to.
    std::array<RangeSet, 2> changing;
    /// The packs of hours that have all the pools that they can get.
    std::set<std::weak_ptr<const Pack>, std::owner_less<>> pooled;
    std::weak_ptr<const Shelves> pooled_shelves;
  };
  using Job = std::unique_ptr<PackJob>;

  /// `next` gives null if there is nothing to do.
  Result<> carry_on(Job& job, int64_t& budget, const std::function<Result<Job>()>& next);
  Result<> drop_stale_shortcuts(const History& history, Notes& notes);
  Result<> look_at_shards(Second now);
  Result<Job> next_shortcut();
  /// The packs of hours that may lack a pool which their minutes could give.
  std::vector<PackPtr> unchecked_hours(const History& history);
  Result<Job> next_pooling();
  Result<> note_made(const Pack& pack);

  Library& library_;
  WantedPools pools_;
  bool makes_shortcuts_ = true;
  bool has_work_left_ = false;
  std::map<Shard, Notes> notes_;
  /// The periods that lack a shortcut. None is empty.
  std::map<std::pair<Tier, Shard>, RangeSet> due_;
  std::set<Shard> unsaved_;
  Second last_saved_ = 0;
  Job shortcut_job_;
  Job pooling_job_;
};

}  // namespace sojourn::store
