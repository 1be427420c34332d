// A collector's result blocks and roll-ups, and the answers drawn from them (docs/formats/archive.md).
#pragma once

#include "base/disk.h"
#include "base/memory.h"
#include "results/query.h"
#include "store/final_ranges.h"

namespace sojourn::store {

using results::Block;
using results::Shard;

class SettledRows;

/// A set of heights up to here can still be stored as a RangeSet.
inline constexpr int64_t greatest_height = 2 * latest_slot - 1;

/// A shard's highest committed block.
struct Tip {
  results::BlockHeader header;
  results::Hash hash{};
  FinalRanges final_ranges;
};

struct BlockName {
  Shard shard = 0;
  uint64_t height = 0;
  results::Hash hash{};

  auto operator<=>(const BlockName&) const = default;
};

/// A piece of a shard's history on its way to a replica that lacks it: blocks, or roll-ups that have outlived theirs.
struct Backfill {
  SharedBytes bytes;  ///< Empty if the giver has nothing that the asker lacks.

  /// The giver has none of it, and says that some has expired. Take that only once no other has it either.
  [[nodiscard]] bool is_word_of_expiry() const;
};

/// Files cover aligned ranges of heights, so two replicas' files are either nested or apart, and one can always replace
/// those inside it. It is part of the format: only tests use another, the same on all replicas.
struct ArchiveLayout {
  int64_t page_blocks = 256;
  int64_t fan = 64;
  int64_t quire_pages = 4;  ///< Pages that are rolled up together. It divides `fan`.

  [[nodiscard]] int64_t quire_blocks() const { return page_blocks * quire_pages; }
  [[nodiscard]] int64_t book_blocks() const { return page_blocks * fan; }
  [[nodiscard]] int64_t volume_blocks() const { return book_blocks() * fan; }
};

/// Calls block, so run them on a pool. Any thread may call, and answer() never holds up stage() or commit().
/// Its files' names start with "results/".
class Archive {
 public:
  [[nodiscard]] static Result<std::unique_ptr<Archive>> open(Disk& disk, ArchiveLayout layout = {});
  ~Archive();

  /// Keeps proposed blocks, unserved, until each or a sibling commits. They are durable on return, after one sync.
  [[nodiscard]] Result<> stage(std::span<const Block> blocks);
  /// A staged or committed block whose body is still held. The tip's body never expires.
  [[nodiscard]] std::optional<Block> find(Shard shard, uint64_t height, const results::Hash& hash) const;
  /// The caller knows this staged block to be the shard's head or an ancestor of it. Serves it and its staged
  /// ancestors from now on. Ancestors that are not held leave a hole. It first syncs a note of the win, if the disk
  /// takes one: should etcd and the power both go, nothing else tells which of two staged blocks readers have had.
  /// Fails if it is neither staged nor committed, or if it contradicts the chain held here.
  [[nodiscard]] Result<> commit(Shard shard, uint64_t height, const results::Hash& hash);
  /// Lets the commits of these share one sync.
  void prepare_commits(std::span<const BlockName> blocks);
  /// The caller knows this block to be on the agreed chain. If the block that is held at its height, or at its
  /// parent's, is another, that is taken out. Chains fork only if etcd has, as when a member is put back in time.
  [[nodiscard]] Result<> yield_to(const results::BlockHeader& header);
  /// Fails if `newer` has written off blocks that are held here, and they can never be part of its chain again.
  [[nodiscard]] Result<> check_successor(const Tip& newer) const;
  /// Null before the first block. Does not block.
  [[nodiscard]] std::shared_ptr<const Tip> tip(Shard shard) const;
  /// The blocks that are staged, with no committed block of their height, in order of height. Does not block.
  [[nodiscard]] std::vector<results::BlockHeader> staged(Shard shard) const;
  /// The latest second that has a committed row, in any shard, unless it has expired. Does not block.
  [[nodiscard]] std::optional<Second> newest_row() const;
  /// Those with anything staged or committed, in order. Does not block.
  [[nodiscard]] std::vector<Shard> shards() const;

  /// Nothing if the shard's history up to the tip is whole; otherwise what to pass to another replica's give(). Damage
  /// that a read met shows here after the next maintain(). Does not block.
  [[nodiscard]] std::optional<Bytes> lacking(Shard shard) const;
  /// Like lacking(), but also asks for what has been written off, and for a roll-up that maintain() is leaving to
  /// another replica. Does not block.
  [[nodiscard]] std::optional<Bytes> wanted(Shard shard) const;
  /// The heights of the blocks among what is lacking. Does not block.
  [[nodiscard]] RangeSet lacking_blocks(Shard shard) const;
  /// The same, with their seconds.
  [[nodiscard]] std::vector<Hole> holes(Shard shard) const;
  /// Does not block.
  [[nodiscard]] RangeSet expired_blocks(Shard shard) const;
  /// By height, the newest block of each hole whose child is held. Where it is only staged, find() has it and give()
  /// does not.
  [[nodiscard]] std::map<uint64_t, results::Hash> missing_parents(Shard shard) const;
  /// While no other collector has what is lacking, answers name lacking roll-ups as lost. Does not block.
  void note_search(Shard shard, bool was_in_vain);
  /// A read has met damage that maintain() has yet to mend, or to count as lacking. Does not block.
  [[nodiscard]] bool suspects_damage(Shard shard) const;
  /// Has maintain() read all of the shard's files, ahead of its slow scrub. A second call starts again. Does not block.
  void verify(Shard shard);
  /// Whether the last verify() has finished, and the damage that it met shows in lacking(). Does not block.
  [[nodiscard]] bool verified(Shard shard) const;
  [[nodiscard]] Result<Backfill> give(Shard shard, ByteView lacking, size_t about_bytes) const;
  /// Waits for a maintain() that is under way. What it has taken whole is durable on return. A roll-up keeps its age,
  /// up to `oldest`.
  [[nodiscard]] Result<> take(Shard shard, const Backfill& backfill, Second oldest = latest_slot);
  /// Deletes a shard that has moved away. A crash may bring parts of it back.
  [[nodiscard]] Result<> drop(Shard shard);

  /// Whether the answer could depend on heights that are lacking.
  [[nodiscard]] bool lacks_for(const results::Query& query, Shard shard) const;
  /// For seconds, minutes and hours: the time from which no shard's rows have expired. Does not block.
  [[nodiscard]] std::vector<Second> kept_from() const;
  /// Whether the answer would call rows expired that an archive with that kept_from() has not expired.
  [[nodiscard]] bool has_expired_sooner(const results::Query& query, Shard shard,
                                        std::span<const Second> kept_from) const;
  /// `verdicts` are the latest uncommitted ones of `shards`; a committed segment beats one of these. From
  /// `losses_before` on, their lost packets are shown as pending. Names in `unavailable` whatever it cannot cover.
  /// So does one of `settled`, which are shown like `verdicts`.
  /// `goes_on` is asked before each read, and can stop the answer. With it, no page ends early for its cost.
  [[nodiscard]] results::Answer answer(const results::Query& query, std::span<const Shard> shards,
                                       std::span<const std::shared_ptr<const match::Verdict>> verdicts,
                                       Second losses_before = latest_slot, std::function<bool()> goes_on = {},
                                       std::span<const std::shared_ptr<const SettledRows>> settled = {}) const;

  /// Does a bounded amount of scrubbing, repairing, rolling up and expiring. Call about once a second. It may compute
  /// for much of that second, so keep it off the thread that stages blocks. Copying a roll-up costs far less than
  /// making it, so those of `followed` are left to another replica for a while, and wanted() asks for them.
  /// `passing_bytes` of the disk hold what will go by itself, and count as free. The default cap leaves `working_bytes`
  /// for that.
  [[nodiscard]] Result<> maintain(Nanos steady_now, const config::Retention& retention,
                                  std::span<const Shard> followed = {}, uint64_t passing_bytes = 0,
                                  uint64_t working_bytes = 0);
  /// Has maintain() keep what reports need for its watches and maintenance windows (pools.h), in new roll-ups and then
  /// in old ones. Waits for a maintain() that is under way.
  void set_watches(const config::History& history);
  /// For an archive that nobody queries: it makes none of the files that only speed up long answers.
  void forgo_shortcuts();
  /// Whether the last maintain() left sums to make that it could have begun at once.
  [[nodiscard]] bool has_work_left() const;
  /// Keeps its caches to their shares of `budget`.
  void limit_caches(MemoryBudget budget);
  /// Makes every commit durable as a commit, which maintain() does only now and then.
  [[nodiscard]] Result<> sync();
  /// Does not block.
  [[nodiscard]] uint64_t stored_bytes() const;
  /// Part of the staged blocks could not be read at the start.
  [[nodiscard]] bool may_have_lost_staged() const;

 private:
  struct State;
  explicit Archive(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::store
