// Every read of a page or a pack goes through here, so that whoever meets damage also gets it repaired.
#pragma once

#include <set>

#include "store/archive/history.h"
#include "store/archive/lru_cache.h"

namespace sojourn::store {

/// A file of results.
using Holder = std::variant<PackPtr, PagePtr>;

struct Suspect {
  Shard shard = 0;
  Tier tier = Tier::seconds;
  int64_t height = 0;  ///< Of a shortcut: its start.

  auto operator<=>(const Suspect&) const = default;
};

[[nodiscard]] Suspect suspect_of(const Holder& holder);

/// Any thread may call. Errors name the file.
class Reader {
 public:
  explicit Reader(Disk& disk) : disk_(disk) {}

  [[nodiscard]] Result<std::shared_ptr<const Slabs>> slabs(const PackPtr& pack, Table table);
  /// May leave out the directions that `wanted`, if given, rejects. That is quicker if it accepts only a few.
  [[nodiscard]] Result<ListingPtr> listing(const PackPtr& pack, Table table, const Slab& slab,
                                           const DirectionFilter& wanted = {});
  [[nodiscard]] Result<std::shared_ptr<const PackSummary>> summary(const PackPtr& pack);
  [[nodiscard]] Result<SharedBytes> sheet(const Holder& holder, const Entry& entry);
  /// Several sheets at once, not checked.
  [[nodiscard]] Result<SharedBytes> stretch(const Holder& holder, Extent extent);
  /// The history must hold a block of that height.
  [[nodiscard]] Result<Hash> hash_at(const History& history, int64_t height);
  [[nodiscard]] Result<Block> block_at(const History& history, int64_t height);

  /// Forgets what has not been read since the last call.
  void drop_idle();
  void limit_cache(MemoryBudget budget) { listings_.set_capacity(budget.listings()); }
  /// Lets go of a pack that is being removed.
  void forget(const PackPtr& pack);

  /// Asks for a file to be checked. Reads that fail do so themselves.
  void suspect(const Suspect& suspect);
  [[nodiscard]] std::set<Suspect> suspects() const;
  /// Its file has been mended, or found intact.
  void acquit(const Suspect& suspect);

 private:
  template <typename Read>
  auto read(const Holder& holder, Read read_file) -> std::invoke_result_t<Read, const File&>;
  Result<std::shared_ptr<File>> file_of(const Holder& holder);
  Result<std::pair<Holder, BlockPlace>> locate(const History& history, int64_t height);

  Disk& disk_;
  /// A minute of every shard is about 250 files at the reference load.
  LruCache<PackPtr, File> files_{512};
  /// In about KiB.
  LruCache<PackPtr, const PackSummary> summaries_{2048};
  LruCache<std::pair<PackPtr, Table>, const Slabs> slabs_{4096};
  /// By offset.
  LruCache<std::pair<PackPtr, uint64_t>, const Listing> listings_{MemoryBudget().listings()};
  mutable std::mutex mutex_;
  std::set<Suspect> suspects_;
};

}  // namespace sojourn::store
