// Carries a shard's chain on across blocks that no collector holds (docs/cluster.md).
//
// Moving the head back would reuse heights and make seconds final twice, and neither readers nor replicas could tell.
// So the chain moves on instead, by a block with no rows whose final ranges record what is gone.
#pragma once

#include <map>

#include "cluster/charter/unfinished.h"
#include "cluster/peers/messages.h"

namespace sojourn::cluster {

/// What etcd and the collectors' input say about when the loss was.
struct Aftermath {
  /// Slots that no collector holds and that their probe will not send: it saw them acknowledged.
  RangeSet lost_slots;
  /// The same, and the time before each probe's first run that is known. No later second can have been final.
  RangeSet forgotten_slots;
  /// The seconds that had anything final at the head. Empty if etcd went with the blocks.
  RangeSet span;
  std::vector<Unfinished> unfinished;  ///< In the span.
  bool all_heard = false;              ///< Each of the shard's probes has shown where its lost slots end.
  /// The seconds that lanes may have had which only a lost network file knew.
  RangeSet unlisted;
  /// A probe of the site has a folder that may have begun only after these slots. Its gap would give blind rows to
  /// seconds that were final.
  std::map<config::SiteId, RangeSet> untold;
  /// The slots that were on the disks before the loss. If heights were skipped, their seconds may have turned final
  /// since, whatever a probe still owes.
  std::map<config::SiteId, RangeSet> inherited;
  /// If the loss is a former cluster's, `lost_slots` also has what this one has deleted in the usual way.
  bool is_former = false;
  std::map<config::SiteId, RangeSet> lost_at_site;  ///< `lost_slots`, by whose they are.
};

/// Those that any of `slots` lies in.
[[nodiscard]] RangeSet seconds_of(const RangeSet& slots);

struct Bridge {
  results::Block block;
  RangeSet seconds;  ///< Those that it adds to what answers name as lost.
  RangeSet span;
};

/// The seconds that the shards with lanes name for the newest skip of heights, in `bridges` or in earlier ones.
[[nodiscard]] RangeSet time_of_loss(std::span<const Bridge> bridges, std::span<const std::vector<Stock>> stocks);

/// For each site, its lanes' seconds which are named as lost and yet left open, by `bridges` or by earlier ones.
[[nodiscard]] std::map<config::SiteId, RangeSet> open_holes(std::span<const Bridge> bridges,
                                                            std::span<const std::vector<Stock>> stocks,
                                                            const Atlas& atlas);

/// Empty if no collector has that block.
[[nodiscard]] RangeSet span_at(const Head& head, std::span<const Stock> stocks);

/// `stocks` come from every collector, and were taken after `head` was known. Holes below a head that is held are
/// written off only if the replicas have `searched` for them. Nothing if the shard needs nothing.
[[nodiscard]] Result<std::optional<Bridge>> plan_bridge(Shard shard, const Head& head, std::span<const Stock> stocks,
                                                        bool searched, const Atlas& atlas, const Aftermath& aftermath);

}  // namespace sojourn::cluster
