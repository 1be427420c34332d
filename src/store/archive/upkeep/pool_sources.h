// Works out where a roll-up finds each pool: in its inputs where they have it, and otherwise in the minutes of flows.
#pragma once

#include "store/archive/walk.h"

namespace sojourn::store {

class PoolSources {
 public:
  /// For the pools that are wanted in `tier`, and those that any of `inputs` has. These are packs of minutes or of
  /// hours. What hours lack is sought in the minutes of their heights only if it `digs`, since there may be a great
  /// many.
  [[nodiscard]] static Result<PoolSources> find(Reader& reader, const History& history, std::span<const PackPtr> inputs,
                                                Tier tier, const WantedPools& wanted, bool digs);

  [[nodiscard]] std::vector<Source> sources() const;
  /// Those sheets of a walk through those that go into the pool.
  [[nodiscard]] std::vector<Walk::Ref> refs_for(const FlowPool& pool, std::span<const Walk::Ref> refs) const;
  /// The times for which nothing can supply each pool.
  [[nodiscard]] const PoolGaps& gaps() const { return gaps_; }
  [[nodiscard]] bool reads_minutes() const;

 private:
  /// The times to take from each table of each pack.
  using Takings = std::map<std::pair<const Pack*, Table>, RangeSet>;

  /// Returns those of `times` that the pack cannot supply.
  Result<RangeSet> take(Reader& reader, const FlowPool& pool, const PackPtr& pack, const RangeSet& times);
  /// The same from the minutes of the heights of `hours`.
  Result<RangeSet> dig(Reader& reader, const History& history, const FlowPool& pool, const Pack& hours,
                       const RangeSet& times);

  std::vector<PackPtr> packs_;
  std::map<FlowPool, Takings> takings_;
  PoolGaps gaps_;
};

}  // namespace sojourn::store
