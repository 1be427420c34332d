// Input as append-only segments. Nearly all input is dead within seconds, so a segment is usually deleted whole,
// having been written once and never read. One that outlives that is rewritten with only the lanes that wait.
#include <algorithm>
#include <atomic>
#include <charconv>
#include <deque>
#include <mutex>

#include "store/segment.h"

namespace sojourn::store {
namespace {

constexpr uint64_t largest_segment_bytes = 64 << 20;
constexpr uint64_t largest_reserve_bytes = 1 << 30;
constexpr size_t largest_cache_bytes = 192 << 20;
constexpr size_t rewrite_piece_bytes = 1 << 20;
constexpr size_t most_old_indexes = 16;
// Ages count sweeps.
constexpr uint64_t sealed_at_age = 4;
constexpr uint64_t uncached_at_age = 3;
constexpr uint64_t thinned_at_age = 20;
constexpr size_t most_weighed_per_sweep = 32;
constexpr size_t most_thinned_per_sweep = 3;

struct Segment {
  std::string name;
  uint64_t born = 0;
  uint64_t last_append = 0;
  uint64_t bytes = 0;
  RangeSet slots;
  /// How many lanes needed it when it was last thinned.
  std::optional<size_t> lanes_kept;
  /// Null for most old segments, so that a long outage takes neither memory nor descriptors.
  std::shared_ptr<SegmentIndex> index;

  void note(const std::multimap<BatchId, SegmentEntry>& entries) {
    for (const auto& [id, entry] : entries) slots.add(id.slot);
    index->entries.insert(entries.begin(), entries.end());
    bytes = index->file->size();
  }
};
using SegmentPtr = std::shared_ptr<Segment>;

/// Adds the slices of those of `held` that `loaded` wants and lacks.
void gather(LoadedPart& loaded, ShardSet wanted, const batch::Batch& batch, ShardSet held, bool copy) {
  const ShardSet fresh = wanted & held & ~loaded.shards;
  if (loaded.shards == 0) loaded.batch.header = batch.header;
  auto& slices = loaded.batch.slices;
  for (const batch::EncodedSlice& slice : batch.slices) {
    if (!has(fresh, shard_of(config::Lane::between(batch.header.site, slice.peer)))) continue;
    slices.push_back(slice);
    if (copy) slices.back().bytes = Bytes(slice.bytes.view().begin(), slice.bytes.view().end());
  }
  if (loaded.shards != 0)
    std::ranges::sort(slices, {}, [](const auto& slice) { return std::pair(slice.peer, slice.direction); });
  loaded.shards |= fresh;
}

class SegmentStore final : public InputStore {
 public:
  explicit SegmentStore(Disk& disk) : disk_(disk) {}

  Result<> recover(Opened& opened) {
    const auto files = disk_.list("input/");
    SOJOURN_TRY(files);
    for (const FileInfo& file : *files) {
      uint64_t number = 0;
      std::from_chars(file.name.data() + file.name.find('/') + 1, file.name.data() + file.name.size(), number);
      next_number_ = std::max(next_number_, number + 1);
      const auto index = SegmentIndex::read(disk_, file.name);
      SOJOURN_TRY(index);
      const auto segment = std::make_shared<Segment>(Segment{.name = file.name, .bytes = file.size});
      // What a killed process wrote may be only in the kernel's cache.
      const bool durable = index->file->sync().has_value();
      opened.damaged |= index->damaged || !durable;
      for (const auto& [id, entry] : index->entries) {
        segment->slots.add(id.slot);
        if (durable) opened.inventory.add(Part{id, entry.shards, {}}.holding());
      }
      segments_.push_back(segment);
      stored_bytes_ += file.size;
    }
    return {};
  }

  Result<> append(std::span<const Part> parts) override {
    const std::scoped_lock writing(write_mutex_);
    ++appends_;
    const uint64_t free = disk_.free_bytes();
    if (free < std::min(largest_reserve_bytes, (free + stored_bytes_) / 8)) return fail("the disk is full");
    if (!active_ || active_->bytes >= largest_segment_bytes) {
      const auto created = create_segment();
      SOJOURN_TRY(created);
      const std::scoped_lock lock(mutex_);
      segments_.push_back(active_ = *created);
    }
    File& file = *active_->index->file;
    const auto entries = write_parts(file, parts);
    SOJOURN_TRY(entries);
    const Result<> synced = file.sync();
    std::vector<std::pair<BatchId, Cached>> decoded;
    for (const Part& part : parts) {
      if (auto batch = decode_part(part); batch && synced) {
        decoded.emplace_back(
            part.id, Cached{part.shards, std::make_shared<batch::Batch>(std::move(*batch)), part.encoded.size()});
      }
    }

    const std::scoped_lock lock(mutex_);
    stored_bytes_ += file.size() - active_->bytes;
    active_->note(synced ? *entries : decltype(SegmentIndex::entries)());
    active_->last_append = appends_;
    if (!synced) active_ = nullptr;
    for (auto& [id, cached] : decoded) {
      cache_bytes_ += cached.bytes;
      cache_order_.emplace_back(sweeps_, cache_.emplace(id, std::move(cached)));
    }
    trim_cache();
    return synced;
  }

  Result<LoadedPart> load(const BatchId& id, ShardSet shards) override {
    LoadedPart loaded;
    std::unique_lock lock(mutex_);
    for (auto [next, end] = cache_.equal_range(id); next != end; ++next) {
      if ((shards & ~next->second.shards) != 0) continue;
      const auto batch = next->second.batch;
      lock.unlock();
      gather(loaded, shards, *batch, shards, false);
      return loaded;
    }
    lock.unlock();
    // A sweep may move the part to a new segment meanwhile.
    for (;;) {
      const uint64_t moves = moves_;
      const Result<> read = read_into(loaded, id, shards);
      if (loaded.shards == shards) return loaded;
      if (moves == moves_) return read.map([&] { return std::move(loaded); });
    }
  }

  Result<> sweep(const Needs& needs) override {
    std::vector<SegmentPtr> sealed;
    {
      const std::scoped_lock lock(write_mutex_, mutex_);
      ++sweeps_;
      trim_cache();
      if (active_ && sweeps_ - active_->born >= sealed_at_age) active_ = nullptr;
      std::ranges::copy_if(segments_, std::back_inserter(sealed), [&](const SegmentPtr& segment) {
        return segment != active_ && segment->last_append <= needs.appends;
      });
    }
    std::vector<SegmentPtr> old;
    for (const SegmentPtr& segment : sealed) {
      if ((segment->slots & needs.any).empty()) {
        SOJOURN_TRY(retire(segment));
      } else if (sweeps_ - segment->born >= thinned_at_age || segment->lanes_kept) {
        old.push_back(segment);
      }
    }
    return thin_some(std::move(old), needs);
  }

  [[nodiscard]] uint64_t stored_bytes() const override { return stored_bytes_; }

 private:
  struct Cached {
    ShardSet shards = 0;
    std::shared_ptr<const batch::Batch> batch;
    size_t bytes = 0;
  };
  using Cache = std::multimap<BatchId, Cached>;

  void trim_cache() {
    for (; !cache_order_.empty(); cache_order_.pop_front()) {
      const auto [born, entry] = cache_order_.front();
      if (cache_bytes_ <= largest_cache_bytes && sweeps_ - born < uncached_at_age) return;
      cache_bytes_ -= entry->second.bytes;
      cache_.erase(entry);
    }
  }

  Result<SegmentPtr> create_segment() {
    std::unique_lock lock(mutex_);
    const auto segment =
        std::make_shared<Segment>(Segment{.name = fmt::format("input/{:012}", next_number_++), .born = sweeps_});
    lock.unlock();
    const auto file = disk_.create(segment->name);
    SOJOURN_TRY(file);
    segment->index = std::make_shared<SegmentIndex>(SegmentIndex{*file, {}, false});
    return segment;
  }

  Result<std::shared_ptr<SegmentIndex>> index_of(const SegmentPtr& segment) {
    std::unique_lock lock(mutex_);
    if (segment->index) return segment->index;
    lock.unlock();
    auto read = SegmentIndex::read(disk_, segment->name);
    SOJOURN_TRY(read);
    const auto index = std::make_shared<SegmentIndex>(std::move(*read));
    lock.lock();
    segment->index = index;
    keep_index_awhile(segment);
    return index;
  }

  void keep_index_awhile(const SegmentPtr& segment) {
    old_indexes_.push_back(segment);
    if (old_indexes_.size() <= most_old_indexes) return;
    if (const SegmentPtr oldest = old_indexes_.front().lock()) oldest->index = nullptr;
    old_indexes_.pop_front();
  }

  /// Carries on past damage, since a part that was pulled again lies in a later segment.
  Result<> read_into(LoadedPart& loaded, const BatchId& id, ShardSet shards) {
    std::vector<SegmentPtr> candidates;
    std::unique_lock lock(mutex_);
    std::copy_if(segments_.rbegin(), segments_.rend(), std::back_inserter(candidates),
                 [&](const SegmentPtr& segment) { return segment->slots.contains(id.slot); });
    lock.unlock();
    Result<> outcome;
    for (const SegmentPtr& segment : candidates) {
      if (loaded.shards == shards) break;
      const auto index = index_of(segment);
      if (!index) {
        outcome = fail(index.error());
        continue;
      }
      if ((*index)->damaged) outcome = fail("{} is damaged", segment->name);
      lock.lock();
      const auto [first, last] = (*index)->entries.equal_range(id);
      const std::vector<std::pair<BatchId, SegmentEntry>> entries(first, last);
      lock.unlock();
      for (const auto& [same, entry] : entries) {
        if ((entry.shards & shards & ~loaded.shards) == 0) continue;
        const auto batch = read_part(*(*index)->file, entry.extent);
        // The slices are copied, or one shard's few would keep the whole record in memory.
        if (batch) gather(loaded, shards, *batch, entry.shards, true);
        if (!batch) outcome = fail("{}: {}", segment->name, batch.error().message);
      }
    }
    return outcome;
  }

  Result<> retire(const SegmentPtr& segment) {
    {
      const std::scoped_lock lock(mutex_);
      ++moves_;
      stored_bytes_ -= std::erase(segments_, segment) * segment->bytes;
    }
    return disk_.remove(segment->name);
  }

  /// Rewrites segments that were never thinned, or that half as many lanes need as last time.
  Result<> thin_some(std::vector<SegmentPtr> old, const Needs& needs) {
    if (old.empty()) return {};
    std::ranges::rotate(old, old.begin() + static_cast<ptrdiff_t>(sweeps_ * most_weighed_per_sweep % old.size()));
    std::ranges::stable_partition(old, [](const SegmentPtr& segment) { return !segment->lanes_kept; });
    old.resize(std::min(old.size(), most_weighed_per_sweep));
    size_t thinned = 0;
    for (const SegmentPtr& segment : old) {
      const size_t lanes =
          std::ranges::count_if(needs.lanes, [&](const auto& lane) { return !(lane.second & segment->slots).empty(); });
      if (segment->lanes_kept && lanes > *segment->lanes_kept / 2) continue;
      SOJOURN_TRY(rewrite(segment, needs, lanes));
      if (++thinned == most_thinned_per_sweep) break;
    }
    return {};
  }

  Result<> rewrite(const SegmentPtr& segment, const Needs& needs, size_t lanes) {
    const auto index = index_of(segment);
    SOJOURN_TRY(index);
    const auto fresh = create_segment();
    SOJOURN_TRY(fresh);
    if (const Result<> copied = copy_needed(**index, **fresh, needs); !copied) {
      std::ignore = disk_.remove((*fresh)->name);
      return copied;
    }
    (*fresh)->lanes_kept = lanes;
    {
      const std::scoped_lock lock(mutex_);
      segments_.push_back(*fresh);
      stored_bytes_ += (*fresh)->bytes;
      keep_index_awhile(*fresh);
    }
    return retire(segment);
  }

  /// A damaged part is left out. The load that misses it has it pulled again.
  static Result<> copy_needed(const SegmentIndex& from, Segment& to, const Needs& needs) {
    std::vector<Part> piece;
    size_t piece_bytes = 0;
    size_t left = from.entries.size();
    for (const auto& [id, entry] : from.entries) {
      if (auto batch = needs.any.contains(id.slot) ? read_part(*from.file, entry.extent) : fail("not needed")) {
        Part part = needs.thin(std::move(*batch), entry.shards);
        piece_bytes += part.encoded.size();
        if (part.shards != 0) piece.push_back(std::move(part));
      }
      if (--left > 0 && piece_bytes < rewrite_piece_bytes) continue;
      const auto entries = write_parts(*to.index->file, std::exchange(piece, {}));
      SOJOURN_TRY(entries);
      to.note(*entries);
      piece_bytes = 0;
    }
    return to.index->file->sync();
  }

  Disk& disk_;
  std::atomic<uint64_t> stored_bytes_ = 0;
  std::atomic<uint64_t> moves_ = 0;

  std::mutex write_mutex_;  // Taken first. Guards the next two.
  uint64_t appends_ = 0;
  SegmentPtr active_;

  std::mutex mutex_;  // Guards the rest, and every listed segment. Never held while the disk works.
  uint64_t next_number_ = 1;
  uint64_t sweeps_ = 0;
  std::vector<SegmentPtr> segments_;
  std::deque<std::weak_ptr<Segment>> old_indexes_;
  Cache cache_;
  std::deque<std::pair<uint64_t, Cache::iterator>> cache_order_;
  size_t cache_bytes_ = 0;
};

}  // namespace

Result<InputStore::Opened> InputStore::open(Disk& disk) {
  auto store = std::make_unique<SegmentStore>(disk);
  Opened opened;
  SOJOURN_TRY(store->recover(opened));
  opened.store = std::move(store);
  return opened;
}

}  // namespace sojourn::store
