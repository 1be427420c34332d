// Joins probes' records into verdicts (docs/matching.md). The cluster and `analyze` both run this.
#pragma once

#include <array>
#include <functional>
#include <memory>

#include "match/notices/review.h"
#include "match/verdict.h"

namespace sojourn::match {

/// A set of a lane's verdicts. Direction 0 runs from the lane's low site to its high site. The low byte has the main
/// segments of both directions, as stored data does.
using SegmentSet = uint16_t;
inline constexpr SegmentSet all_segments = (1U << 2 * segment_count) - 1;
inline constexpr SegmentSet main_segments = (1U << 2 * main_segment_count) - 1;
constexpr SegmentSet segment_bit(int direction, Segment segment) {
  const int index = static_cast<int>(segment);
  return 1U << (is_part_of_wan(segment) ? 2 * index + direction : direction * main_segment_count + index);
}
constexpr SegmentSet segments_in_direction(int direction) {
  SegmentSet segments = 0;
  for (int index = 0; index < segment_count; ++index) segments |= segment_bit(direction, static_cast<Segment>(index));
  return segments;
}

/// The sites whose probes a verdict on `lane` reads: its low end, its high end, and then those on the way.
[[nodiscard]] std::vector<config::SiteId> sites_of(const config::Network& network, config::Lane lane);
/// The segments that the lane's paths have.
[[nodiscard]] SegmentSet segments_of(const config::Network& network, config::Lane lane);

/// What to give for a segment that is not settled.
enum class Unsettled : uint8_t {
  rows,     ///< Provisional rows.
  nothing,  ///< No entries, which costs far less.
};

struct Judgement {
  /// By direction. Each holds the segments that were asked for and that exist.
  std::array<Verdict, 2> verdicts;
  /// Of those asked for. A main segment that does not exist is settled at once. The legs and transits of a lane with
  /// none settle with the last of their direction's others, so that they add no step to what is final.
  SegmentSet settled = 0;
  /// Nothing more can settle until one of these has been added, as a batch or as a gap. For each probe, the first slot
  /// that is lacking.
  std::vector<std::pair<config::ProbeId, Slot>> awaited;
  /// The probes whose reviews it needs, and which have not closed all of `review_seconds`.
  std::vector<config::ProbeId> unreviewed;
  /// Its own second, and any beside it whose open reviews its legs have met.
  SlotRange review_seconds;
  /// By direction: for a degraded path, the probe or hop at fault and what would mend it.
  std::array<std::string, 2> clock_blame;
};

struct Scouting {
  std::vector<TapNotice> notices;
  std::vector<std::pair<config::ProbeId, Slot>> awaited;  ///< With these, as in Judgement, it might find more.
  bool clocks_agree = false;  ///< Its sources are unchecked, and packets show that none is seconds from the others.
};

/// The slots that a verdict on `second` can read, given the largest axis error of its probes around that second.
[[nodiscard]] SlotRange reach(const config::Network& network, Second second, Nanos axis_error);
/// To tell very late packets from strangers, a rare verdict reads back to here, if that is further.
[[nodiscard]] Slot earliest_read(const config::Network& network, Second second);

/// How many slots after its end a second is first worth judging: its rows between sites seldom settle sooner.
[[nodiscard]] Slot slots_to_settle(const config::Network& network);

/// Gives again the bytes of a slice that was added. If it cannot, the matcher and its current judgement are void.
using Reread = std::function<SharedBytes(const batch::Header&, batch::Peer peer, batch::Direction)>;

/// A settled verdict is a pure function of the input in its reach and of the network: the order in which input came,
/// earlier calls and whatever else is held make no difference. What a matcher keeps between calls is only a cache.
/// That cache works best if each lane's seconds are judged in order. One thread at a time may use it.
class Matcher {
 public:
  /// With `reread` it lets go of each slice that it has joined, which saves a third of its memory.
  explicit Matcher(config::NetworkPtr network, Reread reread = {});
  Matcher(Matcher&&) noexcept;
  Matcher& operator=(Matcher&&) noexcept;
  ~Matcher();

  /// `part` holds all of its batch's slices for every lane that will be judged. A second one for its slot is ignored.
  void add(const batch::Batch& part);
  /// The same, with a header that other matchers hold too.
  void add(const std::shared_ptr<const batch::Header>& shared, std::span<const batch::EncodedSlice> slices);
  /// Closes as unknown those of its slots that have no batch. Replaces the probe's earlier gap with the same start.
  void add(const batch::Gap& gap);
  /// The probe's gaps among these slots get rows on every path, and its others only where traffic was seen.
  void expect(config::ProbeId probe, SlotRange term);
  /// That version of the network file gave `sites` other addresses, so its batches in `slots` vouch for none of
  /// their lanes. Call it before such a batch is added.
  void supersede(uint64_t version, SlotRange slots, std::span<const config::SiteId> sites);
  /// From now on, a loss at a probe that was out of touch depends on that probe's review.
  void consult(ReviewsPtr reviews, OpenReview open_review);
  /// Frees the batches of these slots. They may be added again.
  void forget(SlotRange slots);
  /// Frees the joins that only earlier seconds read. Until this is first called, it guesses which will be judged again.
  void keep_joins_from(Second second);

  /// A slot that has been added neither way is waited for.
  [[nodiscard]] Judgement judge(config::Lane lane, Second second, SegmentSet wanted = all_segments,
                                Unsettled unsettled = Unsettled::rows);
  /// What the lane's records of that second show of its taps, as far as they are held. It may repeat a notice.
  [[nodiscard]] Scouting scout(config::Lane lane, Second second);
  /// About how much memory its slices and joins take.
  [[nodiscard]] size_t bytes() const;
  /// Whether any slice of the lane is held.
  [[nodiscard]] bool has_traffic(config::Lane lane) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::match
