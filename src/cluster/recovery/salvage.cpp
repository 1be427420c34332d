#include "cluster/recovery/salvage.h"

#include <algorithm>

#include "cluster/charter/quorum.h"

namespace sojourn::cluster {

std::map<Shard, ShardRecord> salvage_heads(const ShardRecords& records, std::span<const StagedBlock> staged,
                                           bool all_remember) {
  struct Found {
    results::Hash parent{};
    size_t copies = 0;
    bool descends = false;
  };
  std::map<std::tuple<Shard, uint64_t, results::Hash>, Found> blocks;
  for (const StagedBlock& block : staged) {
    if (block.shard >= shard_count) continue;
    Found& found = blocks[{block.shard, block.head.height, block.head.hash}];
    found = {block.parent, found.copies + 1};
  }
  std::map<Shard, ShardRecord> advanced;
  std::map<Shard, std::pair<uint64_t, size_t>> best;  // Height, then copies.
  for (auto& [key, found] : blocks) {
    const auto& [shard, height, hash] = key;
    if (all_remember && found.copies < std::min<size_t>(2, records[shard].placement.replicas.size())) continue;
    const auto parent = blocks.find({shard, height - 1, found.parent});
    found.descends =
        records[shard].head == Head{height - 1, found.parent} || (parent != blocks.end() && parent->second.descends);
    if (!found.descends || std::pair(height, found.copies) <= best[shard]) continue;
    best[shard] = {height, found.copies};
    advanced[shard] = {{height, hash}, records[shard].placement};
  }
  return advanced;
}

std::vector<StagedBlock> single_copies(const std::map<Shard, ShardRecord>& heads, std::span<const StagedBlock> staged) {
  std::vector<StagedBlock> single;
  for (const auto& [shard, record] : heads) {
    for (Head head = record.head;;) {
      const auto block = std::ranges::find(staged, head, &StagedBlock::head);
      if (block == staged.end()) break;
      if (std::cmp_less(std::ranges::count(staged, head, &StagedBlock::head), Quorum::copies)) single.push_back(*block);
      head = {head.height - 1, block->parent};
    }
  }
  return single;
}

Restored weigh_backup(std::span<const Stock> stocks, const ShardRecord& record) {
  std::optional<uint64_t> backed_up;
  for (const Stock& stock : stocks) {
    if (stock.from_backup) backed_up = std::max(backed_up, stock.own_height);
  }
  if (!backed_up && record.head.height == 0) return Restored::spare;
  const auto kept = static_cast<size_t>(std::ranges::count_if(
      stocks, [&](const Stock& stock) { return !stock.from_backup && stock.own_height >= backed_up.value_or(0); }));
  if (kept == 0) return backed_up ? Restored::furthest : Restored::doubtful;
  return kept + 1 < record.placement.replicas.size() ? Restored::doubtful : Restored::spare;
}

}  // namespace sojourn::cluster
