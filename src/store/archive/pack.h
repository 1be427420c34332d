// A pack is a finished file: the sheets that came from a range of one shard's blocks, at one resolution, and listings
// of where each lies (docs/formats/archive.md).
#pragma once

#include "base/range_set.h"
#include "base/record_file.h"
#include "results/block.h"
#include "store/archive/listing.h"
#include "store/archive/pools.h"

namespace sojourn::store {

using results::Block;
using results::Hash;
using results::Shard;
using results::Table;

/// Seconds or heights.
using Range = RangeSet::Range;

/// Wider than any row's time.
inline constexpr Range all_time{earliest_slot, latest_slot};

/// Those after `hours` are shortcuts (shortcuts.h).
enum class Tier : uint8_t {
  seconds,
  minutes,
  hours,
  path_days,
  pool_days,
  episode_days,
  flow_hours,
  flow_days,
  path_weeks,
  pool_weeks,
  episode_weeks
};
/// Those that hold the history.
inline constexpr std::array all_tiers{Tier::seconds, Tier::minutes, Tier::hours};

template <typename T>
using ByTier = std::array<T, all_tiers.size()>;
template <typename T>
using ByTable = std::array<T, results::table_count>;

constexpr size_t index_of(auto enumerator) { return static_cast<size_t>(enumerator); }
constexpr bool is_shortcut(Tier tier) { return tier > Tier::hours; }
constexpr bool has_episodes(Tier tier) { return tier == Tier::episode_days || tier == Tier::episode_weeks; }
constexpr Second resolution_of(Tier tier) {
  return std::array{1, 60, 3600, 86'400, 86'400, 86'400, 3600, 86'400, 604'800, 604'800, 604'800}[index_of(tier)];
}
inline constexpr std::array tier_names{"seconds",   "minutes",  "hours",     "pathdays",  "pooldays",    "episodedays",
                                       "flowhours", "flowdays", "pathweeks", "poolweeks", "episodeweeks"};
constexpr const char* name_of(Tier tier) { return tier_names[index_of(tier)]; }

constexpr bool overlap(Range a, Range b) { return std::max(a.begin, b.begin) < std::min(a.end, b.end); }
constexpr int64_t round_down(int64_t value, int64_t step) { return value - (value % step + step) % step; }
constexpr int64_t round_up(int64_t value, int64_t step) { return round_down(value + step - 1, step); }
/// The tier's second, minute, hour or day that holds `time`.
constexpr Range period_at(Tier tier, Second time) {
  const Second start = round_down(time, resolution_of(tier));
  return {start, start + resolution_of(tier)};
}
/// Outwards, to multiples of `step`.
[[nodiscard]] RangeSet widened(const RangeSet& times, Second step);

/// All that start-up needs is in the file's name.
struct Pack {
  Shard shard = 0;
  Tier tier = Tier::seconds;
  Range heights;
  Range times;       ///< From its first sheet's start to its last one's end.
  Second stamp = 0;  ///< The archive's clock when its last block was sealed.
  uint64_t bytes = 0;
  uint32_t edition = 0;  ///< Rises when hours are made again with more pools.

  [[nodiscard]] std::string file_name() const;
  [[nodiscard]] static std::optional<Pack> from_file(const FileInfo& file);
};

using PackPtr = std::shared_ptr<const Pack>;

[[nodiscard]] std::string folder_of(Shard shard);

/// A stretch of time in a table's listing. A large network's whole listing would not fit in memory.
struct Slab {
  Range times;
  Range heights;
  Extent extent;
};

/// In order of time.
using Slabs = std::vector<Slab>;

struct BlockPlace {
  int64_t height = 0;
  Hash hash{};
  Extent extent;
};

struct PackSummary {
  RangeSet times;
  uint64_t fingerprint = 0;            ///< Equal if two packs have the same sheets in the same order.
  std::vector<BlockPlace> blocks;      ///< In the tier of seconds: every block, in order of height.
  std::map<Table, Slabs> more_tables;  ///< Those that no block has.
  PoolGaps pools;

  /// Those of its times at which it lacks the pool.
  [[nodiscard]] RangeSet times_without(const FlowPool& pool) const;
  /// In order.
  [[nodiscard]] std::vector<Table> tables() const;
};

/// Ends a file with its listings, syncs it and gives it the pack's name. Fills in the pack's times and bytes, and all
/// of the summary but its blocks and pools.
[[nodiscard]] Result<PackPtr> finish_pack(Disk& disk, File& file, const std::string& draft_name, Pack pack,
                                          const std::map<Table, Listing>& listings, PackSummary summary);

[[nodiscard]] Result<PackSummary> read_summary(const File& file);
[[nodiscard]] Result<Slabs> read_slabs(const File& file, Table table);
[[nodiscard]] Result<Listing> read_listing(const File& file, Table table, const Slab& slab,
                                           const DirectionFilter& wanted = {});
[[nodiscard]] Result<SharedBytes> read_sheet(const File& file, const Entry& entry);

/// Writes a roll-up. Its draft is removed unless it is finished.
class PackWriter {
 public:
  PackWriter(Disk& disk, std::string draft_name, const Pack& pack);
  ~PackWriter();
  PackWriter(const PackWriter&) = delete;
  PackWriter& operator=(const PackWriter&) = delete;

  [[nodiscard]] const Pack& pack() const { return pack_; }
  /// After a failure the writer is of no further use.
  [[nodiscard]] Result<> add(std::span<const results::Sheet> sheets);
  [[nodiscard]] bool empty() const { return listings_.empty(); }
  [[nodiscard]] Result<PackPtr> finish(PoolGaps pools);

 private:
  Result<> flush();

  Disk& disk_;
  std::string draft_name_;
  Pack pack_;
  std::shared_ptr<File> file_;
  uint64_t size_ = 0;
  ByteWriter unwritten_;
  std::map<Table, ListingBuilder> listings_;
};

}  // namespace sojourn::store
