// A shortcut is a pack that holds an hour, day or week of a shard, summed from all heights (docs/formats/archive.md).
//
// It only saves reading: an answer is the same without it. So each replica makes its own, none is ever lacking, and one
// that is damaged or out of date is dropped. Seconds become final in any order, so a shortcut can go out of date at any
// time. What has turned final since a known block shows which have.
#pragma once

#include "store/archive/archive.h"
#include "store/archive/pack.h"

namespace sojourn::store {

struct History;

inline constexpr std::array shortcut_tiers{Tier::path_days, Tier::pool_days,  Tier::episode_days, Tier::flow_hours,
                                           Tier::flow_days, Tier::path_weeks, Tier::pool_weeks,   Tier::episode_weeks};

/// The times whose rows go into the shortcut for `period`. Episodes depend on the hours around them.
[[nodiscard]] Range reach_of(Tier tier, Range period);
/// The tier's periods whose reach overlaps `times`.
[[nodiscard]] RangeSet periods_reaching(Tier tier, const RangeSet& times);

struct Shortcuts {
  struct Shelf {
    std::map<Second, PackPtr> packs;  ///< By start.
    RangeSet done;                    ///< Their times, and the periods that were found to need no pack.
  };

  /// All were up to date at this block, with these heights lost. Null if there are none.
  std::shared_ptr<const Tip> basis;
  RangeSet lost;
  std::map<Tier, Shelf> shelves;
  ByTier<uint64_t> bytes{};  ///< By source_of().

  /// Null if there is none that starts then.
  [[nodiscard]] PackPtr pack_at(Tier tier, Second start) const;
  /// Those that lie wholly in `times`.
  [[nodiscard]] std::vector<PackPtr> packs_within(Tier tier, const RangeSet& times) const;
  [[nodiscard]] std::vector<PackPtr> all_packs() const;
  [[nodiscard]] RangeSet done(Tier tier) const;

  void add(const PackPtr& pack);
  /// `periods` are whole ones. Adds the packs that it takes out to `removed`.
  void forget(Tier tier, const RangeSet& periods, std::vector<PackPtr>& removed);
};

/// The tier that a shortcut is made from, and expires with.
constexpr Tier source_of(Tier shortcut) {
  return shortcut == Tier::flow_hours || shortcut == Tier::flow_days ? Tier::minutes : Tier::hours;
}

/// The times whose rows may differ from what they were at `basis`, with the heights `lost`.
[[nodiscard]] RangeSet changed_since(const History& history, const Tip& basis, const RangeSet& lost);

/// The list of a shard's shortcuts, with their basis.
[[nodiscard]] std::string shortcuts_file_name(Shard shard);
[[nodiscard]] Result<> save_shortcuts(Disk& disk, Shard shard, const Shortcuts& shortcuts);
/// Those of `found` that the list vouches for. There are none if it cannot be read.
[[nodiscard]] Shortcuts load_shortcuts(Disk& disk, Shard shard, std::span<const Pack> found);

}  // namespace sojourn::store
