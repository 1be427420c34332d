// Carries a shard's chain on across blocks that no collector holds (docs/cluster.md).
//
// Moving the head back would reuse heights and make seconds final twice, and neither readers nor replicas could tell.
// So the chain moves on instead, by a block with no rows whose final ranges record what is gone.
#pragma once

#include <map>

#include "cluster/charter/unfinished.h"
#include "cluster/peers/messages.h"

namespace sojourn::cluster {

/// What etcd and the probes say about the blocks that are gone.
struct Aftermath {
  /// Slots that no collector holds and that their probe will not send: it saw them acknowledged.
  RangeSet lost_slots;
  bool all_heard = true;  ///< Each of the shard's probes has shown where its lost slots end.
  /// The seconds that had anything final at the head. Empty if etcd went with the blocks.
  RangeSet span;
  std::vector<Unfinished> unfinished;  ///< In the span.
  /// The charter's newest. If heights were skipped, it stands in for all of the above.
  const LostTime* lost_time = nullptr;
  Level level = first_level;
};

/// Whether a head with this hash is no block, but the height to which `recover` has skipped.
[[nodiscard]] bool is_skip(const results::Hash& hash);

/// Those that any of `slots` lies in.
[[nodiscard]] RangeSet seconds_of(const RangeSet& slots);

struct Bridge {
  results::Block block;
  RangeSet seconds;  ///< Those that it adds to what answers name as lost.
  RangeSet span;
};

/// From the first second that any shard has made final or waits for, to the last that is final. Empty if none is.
[[nodiscard]] RangeSet kept_seconds(const ShardRecords& records, std::span<const std::vector<Stock>> stocks,
                                    const NetworkTimeline& timeline);

/// Those that any shard's chain has written off.
[[nodiscard]] RangeSet seconds_written_off(std::span<const std::vector<Stock>> stocks);

/// Reports from before this may have gone with a loss that is written off already.
[[nodiscard]] Slot end_of_earlier_losses(std::span<const std::vector<Stock>> stocks);

/// Whether any collector has that block.
[[nodiscard]] bool is_held(const Head& head, std::span<const Stock> stocks);

/// Empty if no collector has that block.
[[nodiscard]] RangeSet span_at(const Head& head, std::span<const Stock> stocks);

/// `stocks` come from every collector, and were taken after `head` was known. Holes below a head that is held are
/// written off only if the replicas have `searched` for them. Nothing if the shard needs nothing.
[[nodiscard]] Result<std::optional<Bridge>> plan_bridge(Shard shard, const Head& head, std::span<const Stock> stocks,
                                                        bool searched, const NetworkTimeline& timeline,
                                                        const Aftermath& aftermath);

}  // namespace sojourn::cluster
