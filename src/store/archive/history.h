// What one collector holds of one shard's chain, at one moment.
//
// Seconds become final in any order, so history is accounted for by height and not by time. At each tier a height is
// held, expired or lacking. A minute that several ranges of heights contribute to has a part in each of their roll-ups,
// and readers add the parts up.
#pragma once

#include "results/omission.h"
#include "store/archive/archive.h"
#include "store/archive/page.h"
#include "store/archive/shortcuts.h"

namespace sojourn::store {

/// The aligned range of `length` heights that holds `height`. Heights start at 1.
constexpr Range aligned_around(int64_t height, int64_t length) {
  const int64_t begin = round_down(height - 1, length) + 1;
  return {begin, begin + length};
}

struct Expired {
  RangeSet heights;
  RangeSet times;  ///< Holds every second that those heights had a row in, and may hold more.
};

/// The finished files, which change only a few times a minute.
struct Shelves {
  ByTier<std::map<int64_t, PackPtr>> packs;  ///< By first height.
  /// The same packs by the end of their times, so that a live query does not look at a whole day's.
  ByTier<std::map<std::pair<Second, int64_t>, PackPtr>> by_end;
  ByTier<RangeSet> held;
  ByTier<uint64_t> bytes{};
  ByTier<Expired> expired;

  /// Null if no pack of the tier has that height.
  [[nodiscard]] PackPtr pack_at(Tier tier, int64_t height) const;
  [[nodiscard]] std::vector<PackPtr> packs_within(Tier tier, Range heights) const;
  /// Those that may have a row in `times`.
  [[nodiscard]] std::vector<PackPtr> packs_during(Tier tier, Range times) const;
  /// Held or expired.
  [[nodiscard]] RangeSet accounted(Tier tier) const;
  void add(const PackPtr& pack);
  void remove(const Pack& pack);
};

struct History {
  Shard shard = 0;
  std::shared_ptr<const Tip> tip;    ///< Null before the first block.
  std::map<int64_t, PagePtr> pages;  ///< By first height.
  std::shared_ptr<const Shelves> shelves = std::make_shared<const Shelves>();
  std::shared_ptr<const Shortcuts> shortcuts = std::make_shared<const Shortcuts>();
  bool is_all_there_is = false;  ///< Every other collector has been asked in vain for what is lacking.

  [[nodiscard]] int64_t height() const { return tip ? static_cast<int64_t>(tip->header.height) : 0; }
  /// Null if no unsealed page covers that height.
  [[nodiscard]] PagePtr page_at(int64_t height) const;
  /// A page has none of its own, and ages with the next pack. Nothing until there is one.
  [[nodiscard]] std::optional<Second> stamp_of(const Page& page) const;
  /// The heights of the blocks in pages and packs.
  [[nodiscard]] RangeSet blocks() const;
  /// What another replica must supply. A roll-up that can still be made here is not lacking, nor is a write-off.
  [[nodiscard]] RangeSet lacking(Tier tier) const;
  [[nodiscard]] std::span<const WriteOff> write_offs() const;
  /// The heights that have been written off, and have not turned up since.
  [[nodiscard]] RangeSet lost() const;
  /// The seconds of those of `heights`.
  [[nodiscard]] RangeSet lost_seconds(Range heights = {1, greatest_height + 1}) const;
  /// `recover` also closes seconds that no lost block had. These are what stays lost of each write-off whose blocks
  /// have all turned up, by the height of the block that made it. Until the rest has been worked out, it is all of it.
  [[nodiscard]] std::map<int64_t, RangeSet> rests_of_write_offs() const;
  /// Those that no block can make final again.
  [[nodiscard]] RangeSet seconds_lost_for_good() const;
  /// Damage took the newest blocks, but not what was made from them.
  [[nodiscard]] bool outruns_tip() const;
  [[nodiscard]] uint64_t bytes() const;
  /// False once that very pack has expired or been replaced.
  [[nodiscard]] bool holds(const Pack& pack) const;

  /// Changes a copy of the shelves.
  void change_shelves(const std::function<void(Shelves&)>& change);
};

/// The entry that records what stays lost of a write-off whose blocks below `end` have turned up, or null. It has no
/// heights.
[[nodiscard]] const WriteOff* rest_of(std::span<const WriteOff> write_offs, int64_t end);

/// Such as "from 2027-01-06 11:00:00 until 2027-01-06 11:05:00 UTC". The set is not empty.
[[nodiscard]] std::string describe_period(const RangeSet& seconds);
/// Those of one direction whose loss leaves the answer short. An `egress` that only serves as a check on `wan` does
/// not.
[[nodiscard]] match::SegmentSet segments_asked_for(const results::Query& query, int direction);
/// For an answer's `unavailable`.
[[nodiscard]] results::Omission lost_results(Shard shard, const RangeSet& seconds);

using HistoryPtr = std::shared_ptr<const History>;

}  // namespace sojourn::store
