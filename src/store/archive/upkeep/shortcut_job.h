// Makes the shortcuts (../shortcuts.h).
#pragma once

#include "store/archive/upkeep/pack_job.h"

namespace sojourn::store {

class ShortcutJob : public PackJob {
 public:
  /// `history` lacks nothing, and has all that the period's shortcut is made from.
  [[nodiscard]] static Result<std::unique_ptr<PackJob>> start(Library& library, const HistoryPtr& history, Tier tier,
                                                              Range period, const WantedPools& pools);

  ShortcutJob(Library& library, const HistoryPtr& history, Tier tier, Range period);

 protected:
  [[nodiscard]] virtual Result<> add_stages(const WantedPools& pools) = 0;

  [[nodiscard]] const History& history() const { return *history_; }
  /// What a reader would take for the query over the shortcut's reach, without shortcuts. Nothing if some has expired.
  [[nodiscard]] Result<std::optional<std::vector<Source>>> sources_for(results::Query query) const;
  /// Adds a stage that goes through those.
  [[nodiscard]] Result<> add_stage_for(const results::Query& query, Walk::Rules rules, Step step);
  /// The period then has no shortcut.
  void give_up() { has_given_up_ = true; }
  [[nodiscard]] PoolGaps& pools() { return pools_; }

 private:
  Result<> finish() final;

  HistoryPtr history_;
  PoolGaps pools_;
  bool has_given_up_ = false;
};

/// For `flow_hours` and `flow_days`.
[[nodiscard]] std::unique_ptr<ShortcutJob> job_for_flows(Library& library, const HistoryPtr& history, Tier tier,
                                                         Range period);

}  // namespace sojourn::store
