// A collector's result blocks and roll-ups, and the answers drawn from them (docs/formats/archive.md).
#pragma once

#include "base/disk.h"
#include "results/query.h"

namespace sojourn::store {

using results::Block;
using results::Shard;

/// A piece of a shard's history on its way to a replica that lacks it: blocks, or roll-ups that have outlived theirs.
struct Backfill {
  SharedBytes bytes;  ///< Empty if the giver has nothing that the asker lacks.
};

/// Calls block, so run them on a pool. Any thread may call, and answer() never holds up stage() or commit().
/// Its files' names start with "results/".
class Archive {
 public:
  [[nodiscard]] static Result<std::unique_ptr<Archive>> open(Disk& disk);
  ~Archive();

  /// Keeps proposed blocks, unserved, until each or a sibling commits. They are durable on return.
  [[nodiscard]] Result<> stage(std::span<const Block> blocks);
  /// A staged or committed block whose body is still held, or the tip.
  [[nodiscard]] std::optional<Block> find(Shard shard, uint64_t height, const results::Hash& hash) const;
  /// The caller knows this staged block to be the shard's head or an ancestor of it. Serves it and its staged
  /// ancestors from now on. Ancestors that are not held leave a hole. After a crash they may be merely staged again.
  [[nodiscard]] Result<> commit(Shard shard, uint64_t height, const results::Hash& hash);
  /// The highest committed block. Does not block.
  [[nodiscard]] std::optional<results::BlockHeader> tip(Shard shard) const;

  /// Nothing if the shard's history up to the tip is whole; otherwise what to pass to another replica's give().
  /// Does not block.
  [[nodiscard]] std::optional<Bytes> lacking(Shard shard) const;
  [[nodiscard]] Result<Backfill> give(Shard shard, ByteView lacking, size_t about_bytes) const;
  [[nodiscard]] Result<> take(Shard shard, const Backfill& backfill);
  /// Deletes a shard that has moved away.
  [[nodiscard]] Result<> drop(Shard shard);

  /// `provisional` holds the latest uncommitted verdicts of `shards`; a committed segment beats one of these. Names in
  /// `unavailable` whatever it cannot cover.
  [[nodiscard]] results::Answer answer(const results::Query& query, std::span<const Shard> shards,
                                       std::span<const std::shared_ptr<const match::Verdict>> provisional) const;

  /// Does a bounded amount of rolling up and expiring. Call about once a second.
  [[nodiscard]] Result<> maintain(Nanos wall_now, const config::Retention& retention);
  /// Does not block.
  [[nodiscard]] uint64_t stored_bytes() const;

 private:
  struct State;
  explicit Archive(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::store
