// Proposed blocks of all shards, in one log, so that a group of them costs one sync. The log also stands in for
// committed blocks until their pages have been synced, and says which proposals won.
#pragma once

#include <atomic>
#include <mutex>

#include "store/archive/archive.h"
#include "store/archive/lru_cache.h"
#include "store/archive/page.h"

namespace sojourn::store {

/// Any thread may call, but only one at a time may call checkpoint(). Only add(), note_winners() and checkpoint() wait
/// for a sync.
class Staging {
 public:
  explicit Staging(Disk& disk) : disk_(disk) {}

  void limit_cache(MemoryBudget budget) { recent_.set_capacity(budget.staged_blocks()); }

  [[nodiscard]] Result<> load(const std::vector<FileInfo>& files);

  /// Durable on return.
  [[nodiscard]] Result<> add(std::span<const Block* const> blocks);
  /// Durable on return. Passes over those that are not staged, or have been noted.
  [[nodiscard]] Result<> note_winners(std::span<const BlockName> blocks);
  /// Those that are still staged, in order.
  [[nodiscard]] std::vector<BlockName> winners() const;
  /// Nothing if it is not staged. One that cannot be read can be staged again, and is forgotten if it is damaged.
  [[nodiscard]] std::optional<Block> find(Shard shard, uint64_t height, const Hash& hash);
  /// In order of height.
  [[nodiscard]] std::vector<results::BlockHeader> headers(Shard shard) const;
  [[nodiscard]] std::vector<Shard> shards() const;
  void forget(Shard shard, const RangeSet& heights);

  /// Reads the logs through, for the blocks that `wanted` accepts, forgotten or not. In order of height.
  [[nodiscard]] Result<std::vector<Block>> logged(const std::function<bool(const results::BlockHeader&)>& wanted);
  /// Removes the logs that hold mostly forgotten blocks, once `sync_pages` has made those durable elsewhere.
  [[nodiscard]] Result<> checkpoint(const std::function<Result<>()>& sync_pages);
  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  [[nodiscard]] bool had_unreadable_logs() const { return had_unreadable_logs_; }

  static constexpr std::string_view folder = "results/staged/";

 private:
  using Key = BlockName;
  struct Staged {
    results::BlockHeader header;
    std::shared_ptr<File> log;
    Extent extent;
    bool failed_to_read = false;
    bool has_won = false;
  };

  Result<> write(std::span<const Block* const> blocks, const std::vector<Key>& winners = {});
  void remember_winners(std::span<const Key> winners);
  Key remember(const results::BlockHeader& header, const std::shared_ptr<File>& log, Extent extent);
  /// Copies the log's blocks to the current log if they are few. Returns whether it did.
  Result<bool> vacate(const std::shared_ptr<File>& log);

  Disk& disk_;
  std::atomic<uint64_t> bytes_ = 0;
  bool had_unreadable_logs_ = false;

  std::mutex writing_;  // Guards the next three.
  std::map<uint64_t, std::shared_ptr<File>> logs_;
  std::shared_ptr<File> current_;
  uint64_t last_number_ = 0;

  mutable std::mutex mutex_;
  std::map<Key, Staged> staged_;
  /// Nearly every block is committed moments after it was staged, and need not be read back for that.
  LruCache<Key, const Block> recent_{MemoryBudget().staged_blocks()};
};

}  // namespace sojourn::store
