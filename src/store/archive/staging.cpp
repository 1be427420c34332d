#include "store/archive/staging.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>

#include "base/salvaged.h"

namespace sojourn::store {
namespace {

constexpr Format winners_format{"a note of blocks that won", 0x82};

std::string log_name(uint64_t number) { return fmt::format("{}{}.v1", Staging::folder, number); }

Result<Scan> scan_log(const File& log, const std::function<void(Extent, const Block&)>& visit,
                      std::vector<BlockName>* winners = nullptr) {
  return scan_records(log, [&](Extent extent, ByteView payload) {
    if (const auto block = decode_block(Bytes(payload.begin(), payload.end()))) return visit(extent, *block);
    if (const auto noted = unpack<std::vector<BlockName>>(winners_format, payload); noted && winners != nullptr)
      winners->insert(winners->end(), noted->begin(), noted->end());
  });
}

}  // namespace

Result<> Staging::load(const std::vector<FileInfo>& files) {
  std::vector<Key> winners;
  for (const FileInfo& info : files) {
    if (!info.name.starts_with(folder)) continue;
    uint64_t number = 0;
    std::from_chars(info.name.data() + folder.size(), info.name.data() + info.name.size(), number);
    if (info.name != log_name(number)) continue;
    const auto log = disk_.open(info.name);
    SOJOURN_TRY(log);
    // A killed process leaves writes that were never synced, and whatever is found here counts as durable.
    SOJOURN_TRY((*log)->sync());
    const Salvaged salvaged(**log);
    const auto scan = scan_log(
        salvaged, [&](Extent extent, const Block& block) { remember(block.header, *log, extent); }, &winners);
    last_number_ = std::max(last_number_, number);
    if (!scan || salvaged.has_holes()) {
      // The fault may pass, and the log may have a last copy. So it is left for the next start.
      spdlog::warn("part of {} cannot be read, so some of its blocks may have to be fetched again", info.name);
      had_unreadable_logs_ = true;
      continue;
    }
    logs_[number] = *log;
    bytes_ += info.size;
  }
  remember_winners(winners);
  return {};
}

Staging::Key Staging::remember(const results::BlockHeader& header, const std::shared_ptr<File>& log, Extent extent) {
  Staged staged{header, log, extent};
  // Copied, or the header would keep its whole block in memory.
  staged.header.final_ranges = Bytes(header.final_ranges.view().begin(), header.final_ranges.view().end());
  const Key key{header.shard, header.height, results::hash_of(header)};
  const std::lock_guard lock(mutex_);
  staged_.insert_or_assign(key, std::move(staged));
  return key;
}

Result<> Staging::add(std::span<const Block* const> blocks) {
  std::vector<const Block*> fresh;
  for (const Block* block : blocks) {
    const Key key{block->header.shard, block->header.height, results::hash_of(block->header)};
    const std::lock_guard lock(mutex_);
    if (const auto found = staged_.find(key); found == staged_.end() || found->second.failed_to_read)
      fresh.push_back(block);
  }
  return write(fresh);
}

Result<> Staging::note_winners(std::span<const Key> blocks) {
  std::vector<Key> fresh;
  for (const Key& key : blocks) {
    const std::lock_guard lock(mutex_);
    if (const auto found = staged_.find(key); found != staged_.end() && !found->second.has_won) fresh.push_back(key);
  }
  return write({}, fresh);
}

void Staging::remember_winners(std::span<const Key> winners) {
  const std::lock_guard lock(mutex_);
  for (const Key& key : winners) {
    if (const auto found = staged_.find(key); found != staged_.end()) found->second.has_won = true;
  }
}

std::vector<BlockName> Staging::winners() const {
  std::vector<Key> winners;
  const std::lock_guard lock(mutex_);
  for (const auto& [key, staged] : staged_) {
    if (staged.has_won) winners.push_back(key);
  }
  return winners;
}

Result<> Staging::write(std::span<const Block* const> blocks, const std::vector<Key>& winners) {
  if (blocks.empty() && winners.empty()) return {};
  ByteWriter out;
  size_t room = 0;
  for (const Block* block : blocks) room += room_for(*block);
  out.reserve(room);
  std::vector<Extent> extents;
  for (const Block* block : blocks) {
    const size_t start = out.view().size();
    frame_block(out, *block);
    extents.push_back({start, static_cast<uint32_t>(out.view().size() - start)});
  }
  if (!winners.empty()) frame_record(out, pack(winners_format, winners));

  const std::lock_guard lock(writing_);
  if (!current_) {
    auto created = disk_.create(log_name(last_number_ + 1));
    SOJOURN_TRY(created);
    current_ = logs_[++last_number_] = std::move(*created);
  }
  const uint64_t start = current_->size();
  SOJOURN_TRY(current_->append(out.view()));
  auto synced = current_->sync();
  // Linux reports a failed sync once and keeps the pages, so after a restart they would pass for durable.
  if (!synced) std::ignore = current_->truncate(start);
  bytes_ += current_->size() - start;
  if (!synced) {
    current_.reset();
    return synced;
  }
  for (size_t i = 0; i < blocks.size(); ++i) {
    const Key key = remember(blocks[i]->header, current_, {start + extents[i].offset, extents[i].size});
    recent_.put(key, std::make_shared<const Block>(*blocks[i]), extents[i].size);
  }
  remember_winners(winners);
  return {};
}

std::optional<Block> Staging::find(Shard shard, uint64_t height, const Hash& hash) {
  std::unique_lock lock(mutex_);
  const auto found = staged_.find({shard, height, hash});
  if (found == staged_.end()) return std::nullopt;
  if (const auto block = recent_.find(found->first)) return *block;
  const Staged staged = found->second;
  lock.unlock();
  auto block = read_block(*staged.log, staged.extent);
  if (block) return std::move(*block);
  lock.lock();
  if (const auto again = staged_.find({shard, height, hash});
      again != staged_.end() && again->second.log == staged.log) {
    again->second.failed_to_read = true;
    if (block.error().is_damage) staged_.erase(again);
  }
  return std::nullopt;
}

Result<std::vector<Block>> Staging::logged(const std::function<bool(const results::BlockHeader&)>& wanted) {
  std::unique_lock lock(writing_);
  const auto logs = logs_;
  lock.unlock();
  std::vector<Block> blocks;
  for (const auto& [number, log] : logs) {
    if (log->size() == 0) continue;
    SOJOURN_TRY(scan_log(Salvaged(*log), [&](Extent, const Block& block) {
      if (wanted(block.header)) blocks.push_back(block);
    }));
  }
  std::ranges::stable_sort(blocks, {}, [](const Block& block) { return block.header.height; });
  return blocks;
}

std::vector<results::BlockHeader> Staging::headers(Shard shard) const {
  std::vector<results::BlockHeader> headers;
  const std::lock_guard lock(mutex_);
  for (auto at = staged_.lower_bound({shard, 0, {}}); at != staged_.end() && at->first.shard == shard; ++at) {
    headers.push_back(at->second.header);
  }
  return headers;
}

std::vector<Shard> Staging::shards() const {
  std::vector<Shard> shards;
  const std::lock_guard lock(mutex_);
  for (const auto& [key, staged] : staged_) {
    if (shards.empty() || shards.back() != staged.header.shard) shards.push_back(staged.header.shard);
  }
  return shards;
}

void Staging::forget(Shard shard, const RangeSet& heights) {
  const std::lock_guard lock(mutex_);
  const auto first_at = [&](int64_t height) { return staged_.lower_bound({shard, static_cast<uint64_t>(height), {}}); };
  for (const Range& range : heights) {
    for (auto at = first_at(range.begin), end = first_at(range.end); at != end; at = staged_.erase(at))
      recent_.erase(at->first);
  }
}

Result<bool> Staging::vacate(const std::shared_ptr<File>& log) {
  std::vector<Key> keys;
  uint64_t live_bytes = 0;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [key, staged] : staged_) {
      if (staged.log != log) continue;
      keys.push_back(key);
      live_bytes += staged.extent.size;
    }
  }
  // Copying a pile of blocks that nobody commits would go on for ever.
  if (live_bytes > log->size() / 2) return false;
  std::vector<Block> blocks;
  std::vector<const Block*> pointers;
  blocks.reserve(keys.size());
  for (const auto& [shard, height, hash] : keys) {
    if (auto block = find(shard, height, hash)) pointers.push_back(&blocks.emplace_back(std::move(*block)));
  }
  SOJOURN_TRY(write(pointers, winners()));
  const std::lock_guard lock(mutex_);
  return std::ranges::none_of(staged_, [&](const auto& entry) { return entry.second.log == log; });
}

Result<> Staging::checkpoint(const std::function<Result<>()>& sync_pages) {
  std::unique_lock lock(writing_);
  const auto old_logs = logs_;
  current_.reset();
  lock.unlock();

  // On a full disk one log's blocks may not fit while another log has none, and removing that one makes room.
  Result<> outcome;
  std::vector<uint64_t> vacated;
  for (const auto& [number, log] : old_logs) {
    const auto done = vacate(log);
    if (!done) outcome = fail(done.error());
    if (done && *done) vacated.push_back(number);
  }
  if (vacated.empty()) return outcome;
  SOJOURN_TRY(sync_pages());
  for (const uint64_t number : vacated) {
    SOJOURN_TRY(disk_.remove(log_name(number)));
    bytes_ -= old_logs.at(number)->size();
    const std::lock_guard relock(writing_);
    logs_.erase(number);
  }
  return outcome;
}

}  // namespace sojourn::store
