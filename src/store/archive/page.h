// A page is the file that committed blocks are appended to, in any order. Once it has every block of its heights it is
// sealed into a pack of seconds, without copying.
#pragma once

#include <deque>

#include "store/archive/pack.h"

namespace sojourn::store {

/// Adds a block's record, which is the same in a page and in the staging log.
void frame_block(ByteWriter& out, const Block& block);
/// At least the size of that record.
[[nodiscard]] size_t room_for(const Block& block);
/// The block shares `payload`.
[[nodiscard]] Result<Block> decode_block(const SharedBytes& payload);
[[nodiscard]] Result<Block> read_block(const File& file, Extent extent);

struct PagedBlock {
  BlockPlace place;
  Range times;
  /// Encoded, which takes a sixth of the memory. Empty for a table with no sheet.
  ByTable<Bytes> listings;

  /// May leave out the directions that `wanted`, if given, rejects.
  [[nodiscard]] Result<Listing> listing(Table table, const DirectionFilter& wanted = {}) const;
};

/// A value: readers keep the copy that they started with, while the writer adds to a new one.
struct Page {
  struct Held {
    int64_t height = 0;
    Range times;
    const PagedBlock* block = nullptr;
  };

  Shard shard = 0;
  Range heights;
  RangeSet held;
  std::shared_ptr<File> file;
  std::vector<Held> blocks;  ///< In order of height.
  /// Owns the blocks of all copies, so that a copy is cheap. Only the writer looks into it.
  std::shared_ptr<std::deque<PagedBlock>> owner = std::make_shared<std::deque<PagedBlock>>();

  [[nodiscard]] static std::string file_name(Shard shard, int64_t first_height);
  /// What a repair writes first. While it is there, the page is not known to be on the disk.
  [[nodiscard]] static std::string draft_name(Shard shard, int64_t first_height);
  [[nodiscard]] static Result<Page> create(Disk& disk, Shard shard, Range heights);
  /// Finds the intact blocks of an unsealed file, and cuts off a torn end. Fails if part of it cannot be read.
  [[nodiscard]] static Result<Page> load(Disk& disk, Shard shard, Range heights);
  /// Visits the intact blocks of `source`, a page or a pack. Returns whether every sector could be read, and fails if
  /// none.
  [[nodiscard]] static Result<bool> scan_what_reads(Shard shard, Range heights, const File& source,
                                                    const std::function<void(const Block&)>& visit);

  /// Does not sync.
  [[nodiscard]] Result<> append(const Block& block);
  [[nodiscard]] bool is_full() const { return held.contains(heights); }
  [[nodiscard]] const PagedBlock* find(int64_t height) const;
  [[nodiscard]] Result<PackPtr> seal(Disk& disk, Second stamp) const;
};

using PagePtr = std::shared_ptr<const Page>;

}  // namespace sojourn::store
