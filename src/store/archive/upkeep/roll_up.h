// Makes the packs of minutes and hours.
#pragma once

#include "store/archive/upkeep/pack_job.h"
#include "store/archive/upkeep/pool_sources.h"

namespace sojourn::store {

struct Recipe {
  Tier tier = Tier::minutes;
  Range heights;
  std::vector<PackPtr> inputs;  ///< Together they cover `heights`. None if `page` does.
  PagePtr page;                 ///< One that will never be sealed.
  Second page_stamp = 0;
  bool adds_pools =
      false;  ///< It makes one pack of hours again, with the pools that it lacks and its minutes can give.

  [[nodiscard]] Shard shard() const { return page ? page->shard : inputs.front()->shard; }
  /// On the archive's clock.
  [[nodiscard]] Second stamp() const;
};

/// A pack that the shard should have and can make. One that lets finer data expire comes before one that only joins
/// small packs. A page that spans well under a minute waits for the rest of its quire, unless it was sealed before
/// `overdue_before`. Minutes wait for the rest of their book, unless it can never be whole. Nothing waits `over_cap`.
[[nodiscard]] std::optional<Recipe> next_recipe(const History& history, const ArchiveLayout& layout,
                                                Second overdue_before, bool over_cap);

class RollUp final : public PackJob {
 public:
  [[nodiscard]] static Result<std::unique_ptr<RollUp>> start(Library& library, const Recipe& recipe,
                                                             const WantedPools& wanted);

  /// If not, a recipe that adds pools would add none.
  [[nodiscard]] bool reads_pools_from_minutes() const { return pool_sources_.reads_minutes(); }

 private:
  RollUp(Library& library, const Recipe& recipe, PoolSources pool_sources, PoolGaps pools);

  Result<bool> add_paths(Group group);
  Result<bool> add_flows(Group group);
  Result<> pool_new_minutes(Group group);
  Result<bool> copy_losses(Group group);
  Result<bool> add_pools(Group group);
  Result<> finish() override;

  PoolSources pool_sources_;
  PoolGaps pools_;
  size_t pooled_sheets_ = 0;             ///< Of the group in hand.
  std::map<uint32_t, RangeSet> copied_;  ///< By direction: the minutes whose flows were copied, and not summed.
};

}  // namespace sojourn::store
