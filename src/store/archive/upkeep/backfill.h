// Fills the holes in one replica's history from another's (docs/formats/archive.md).
#pragma once

#include "store/archive/library.h"

namespace sojourn::store {

class Backfiller {
 public:
  explicit Backfiller(Library& library) : library_(library) {}

  /// A roll-up that could be made here, but is cheaper to copy.
  struct Wish {
    Tier tier = Tier::minutes;
    Range heights;
  };

  /// Any thread may call these three.
  void set_wish(Shard shard, std::optional<Wish> wish);
  /// What to ask another replica for, if anything.
  [[nodiscard]] std::optional<Bytes> request(Shard shard, bool with_wish) const;
  /// Empty if this replica has nothing that the asker lacks.
  [[nodiscard]] Result<Bytes> give(Shard shard, ByteView lacking, size_t about_bytes, Second now) const;

  /// These two change finished files, so the library's rule of one thread at a time applies.
  [[nodiscard]] Result<> take(Shard shard, const SharedBytes& gift, Second now, Second oldest);
  /// Gives up a roll-up that is on its way.
  void abandon(Shard shard);

  /// How far a roll-up has come across.
  struct Progress {
    Tier tier = Tier::minutes;
    Range heights;
    uint64_t fingerprint = 0;
    uint64_t sheets = 0;

    bool operator==(const Progress&) const = default;
  };
  struct Piece;

 private:
  Result<> take_piece(Shard shard, const Piece& piece, Second stamp);

  Library& library_;
  std::map<Shard, std::unique_ptr<PackWriter>> writers_;
  mutable std::mutex mutex_;
  std::map<Shard, Progress> progress_;
  std::map<Shard, Wish> wishes_;
};

/// Checks what another process sent, before any of it is stored.
[[nodiscard]] Result<> check_block(const Block& block);

}  // namespace sojourn::store
