// The files of every shard, and the only code that adds or removes them.
#pragma once

#include "store/archive/reader.h"

namespace sojourn::store {

/// history() and add_blocks() may be called by any thread. The calls below them change finished files, and are for one
/// thread at a time.
class Library {
 public:
  Library(Disk& disk, ArchiveLayout layout) : disk_(disk), layout_(layout), reader_(disk) {}

  /// Takes in the files that start-up found, and removes those that a crash left behind.
  [[nodiscard]] Result<> load(const std::vector<FileInfo>& files);

  [[nodiscard]] const ArchiveLayout& layout() const { return layout_; }
  [[nodiscard]] Reader& reader() { return reader_; }
  [[nodiscard]] Disk& disk() { return disk_; }
  /// Never null, and never waits for the disk.
  [[nodiscard]] HistoryPtr history(Shard shard) const;
  [[nodiscard]] std::vector<HistoryPtr> histories() const;

  /// Adds committed blocks, skipping heights that are held or expired. Refuses one that its held neighbours disown.
  /// Does not sync. Blocks before a failure stay added.
  [[nodiscard]] Result<> add_blocks(Shard shard, std::span<const Block> blocks);

  /// Leaves the file that keeps an earlier release from taking this one's files for damaged.
  [[nodiscard]] Result<> mark_version();
  [[nodiscard]] Result<> sync_pages(Shard shard);
  [[nodiscard]] Result<> seal(const Page& page, Second stamp);
  /// Replaces the packs inside its heights, or removes it if it is no longer needed.
  [[nodiscard]] Result<> install(const PackPtr& pack);
  /// Records that heights have expired, and removes the files that hold no others.
  [[nodiscard]] Result<> expire(Shard shard, const ByTier<Expired>& more);
  /// `change` is given a copy to alter, and a list for the packs that it takes out, which are then removed.
  using ShortcutChange = std::function<void(Shortcuts&, std::vector<PackPtr>& removed)>;
  [[nodiscard]] Result<> change_shortcuts(Shard shard, const ShortcutChange& change);
  /// Checks a file and takes out what is damaged, which then counts as lacking.
  [[nodiscard]] Result<> repair(const Suspect& suspect);
  /// Tries again, less and less often, the files that repair() could not read.
  void try_those_aside(Second now);
  /// Takes out a block of a chain that has lost to another, and the roll-ups that count it.
  [[nodiscard]] Result<> disown(Shard shard, int64_t height);
  /// Works out what stays lost of write-offs whose blocks have all turned up, and adds it to the tip's final ranges.
  /// The next block thus records it, and it outlives the blocks that show it.
  void note_rests_of_write_offs(Shard shard);
  void note_search(Shard shard, bool was_in_vain);
  /// Grows whenever a repair takes out a block.
  [[nodiscard]] uint64_t losses() const { return losses_; }
  [[nodiscard]] Result<> drop(Shard shard);
  [[nodiscard]] std::unique_ptr<PackWriter> start_pack(const Pack& pack);

 private:
  /// Held while a shard's pages are appended to or replaced.
  std::mutex& page_mutex(Shard shard) { return page_mutexes_[shard % page_mutexes_.size()]; }
  void publish(Shard shard, const std::function<void(History&)>& change);

  Result<> load_tip(Shard shard);
  Result<> check_links(const History& history, const results::BlockHeader& header, const Hash& hash);
  Result<> add_block(const Block& block);
  Result<> remove(const std::vector<PackPtr>& packs);
  Result<Page> load_page(Shard shard, Range heights);
  /// Copies the intact blocks of the file `name`, except `disowned`, to a new page.
  Result<Page> salvage(Shard shard, Range heights, const std::string& name, const File& source, int64_t disowned);
  Result<> repair_blocks(Shard shard, Range heights, int64_t disowned = 0);
  Result<> repair_roll_up(const PackPtr& pack);
  Result<> set_aside(const std::string& name);
  /// These succeed once the file is no longer needed, and is gone.
  Result<> take_back(const std::string& aside);
  Result<> take_back(const std::string& aside, const PackPtr& roll_up);
  Result<bool> exists(const std::string& name) const;

  Disk& disk_;
  ArchiveLayout layout_;
  Reader reader_;
  std::array<std::mutex, 64> page_mutexes_;
  bool version_marked_ = false;
  uint64_t drafts_ = 0;
  uint64_t losses_ = 0;
  struct Retry {
    Second at = 0;
    Second wait = 1;
    std::optional<uint64_t> awaited_room;  ///< Its size, if the disk had less room at the last try.
  };
  std::map<std::string, Retry> aside_;
  /// Pages whose sync failed. A later sync of the same file proves nothing, so they are copied.
  std::set<std::pair<Shard, int64_t>> unsafe_pages_;

  mutable std::mutex mutex_;
  std::map<Shard, HistoryPtr> histories_;
};

[[nodiscard]] Result<std::shared_ptr<const Tip>> tip_of(const results::BlockHeader& header);

inline constexpr std::string_view aside_ending = ".aside";
inline constexpr Format expired_format{"the record of expired results", 1};
[[nodiscard]] inline std::string expired_file_name(Shard shard) { return folder_of(shard) + "expired.v1"; }

}  // namespace sojourn::store
