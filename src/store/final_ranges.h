// What is final in one shard, as every block's header records it (docs/formats/input.md).
//
// Most lanes of a large network carry nothing, so each site has seconds of its own. A second is final for a lane if
// both of its sites have it. Only the lanes that differ from that are listed.
#pragma once

#include <map>
#include <vector>

#include "base/range_set.h"
#include "match/matcher.h"
#include "results/block.h"

namespace sojourn::store {

/// Committed blocks that are not held.
struct Hole {
  SlotRange heights;
  RangeSet seconds;        ///< Every second that they may have made final.
  results::Hash parent{};  ///< Of the first of them. Zeros if that is not known.
};

/// A hole that no collector could fill. Nobody waits for it any more, and answers name its seconds.
struct WriteOff {
  Hole hole;
  /// Later seconds may have turned final again, so a block that has any of them can never come back.
  Second closed_before = earliest_slot;
};

/// A write-off's seconds stand for every lane of its shard. But most of the older ones were final already, in all but
/// the lanes and segments that waited for some probe.
struct LostParts {
  struct Part {
    config::Lane lane;
    match::SegmentSet segments = 0;
    RangeSet seconds;
  };

  /// By a write-off's first height. Before this second, it has lost only what `parts` lists.
  std::map<int64_t, Second> listed_before;
  std::vector<Part> parts;
  /// Where written-off blocks have turned up: by the height at which they end, what was final in the last of them.
  /// It outlasts those blocks, but only if it is stored, which takes an entry in `listed_before`.
  std::map<int64_t, SharedBytes> turned_up;
};

/// The seconds of each fingerprint that probes' samplers had. A second is under one at most.
using Fingerprints = std::map<uint64_t, RangeSet>;

class FinalRanges {
 public:
  void add(config::Lane lane, Second second, match::SegmentSet segments);

  /// Makes every segment final.
  void add(config::Lane lane, const RangeSet& seconds);

  /// Those of `seconds` that are open in the lane turn final only by add(), whatever its sites come to have.
  void withhold(config::Lane lane, const RangeSet& seconds);
  /// Each of `seconds` must be final for one of the site's lanes by the time that the ranges are read.
  void add_to_site(uint32_t shard, config::SiteId site, const RangeSet& seconds);
  /// Stops listing what follows from the sites' seconds.
  void shorten();

  /// Segments that have no rows, or do not exist, turn final like any other.
  [[nodiscard]] match::SegmentSet at(config::Lane lane, Second second) const;
  /// The seconds in which every one of `segments` is final.
  [[nodiscard]] RangeSet seconds(config::Lane lane, match::SegmentSet segments = match::all_segments) const;
  [[nodiscard]] const RangeSet& of_site(config::SiteId site) const;
  /// In order. Any other lane has just the seconds that both of its sites have.
  [[nodiscard]] std::span<const config::Lane> listed() const { return lanes_; }
  [[nodiscard]] RangeSet withheld(config::Lane lane) const;

  /// Just past the latest second that is final in any lane.
  [[nodiscard]] Second end() const;

  /// The seconds in which some lane has more that is final than it had `before`.
  [[nodiscard]] RangeSet gained_since(const FinalRanges& before) const;

  /// The write-offs' seconds that `lost_parts` does not narrow down.
  [[nodiscard]] RangeSet written_off_in_all_lanes() const;
  /// The others.
  [[nodiscard]] RangeSet written_off_in_parts() const;
  /// Those of all lanes, and of this lane's parts that have any of these segments.
  [[nodiscard]] RangeSet written_off(config::Lane lane, match::SegmentSet segments) const;

  [[nodiscard]] Bytes encode() const;
  [[nodiscard]] static Result<FinalRanges> decode(ByteView bytes);

  std::vector<WriteOff> write_offs;  ///< Oldest first.
  LostParts lost_parts;              ///< Empty below level 2.
  /// Sites with different settings get rows even with no traffic, so all that gain a second must have had the same.
  Fingerprints fingerprints;

 private:
  struct Seconds {
    RangeSet wholly;
    /// In order of the segments that are final. A second is in one of these or in `wholly` at most.
    std::vector<std::pair<match::SegmentSet, RangeSet>> partly;
    RangeSet withheld;

    void take_from_partly(const RangeSet& taken);
    bool operator==(const Seconds&) const = default;
  };

  /// Adds the site if it is new.
  size_t place_of(config::SiteId site);
  [[nodiscard]] Seconds& seconds_of(config::Lane lane);
  [[nodiscard]] const Seconds* find(config::Lane lane) const;
  [[nodiscard]] RangeSet of_both_sites(config::Lane lane) const;
  void read_sites_and_lanes(ByteReader& in);
  /// Versions 1 and 2.
  void read_every_lane(ByteReader& in);

  uint32_t shard_ = 0;
  // Each pair lies side by side, in order. Every block copies, encodes and decodes them.
  std::vector<config::SiteId> sites_;  // With the ends of every listed lane.
  std::vector<RangeSet> site_seconds_;
  std::vector<config::Lane> lanes_;
  std::vector<Seconds> seconds_;
};

}  // namespace sojourn::store
