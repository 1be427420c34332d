// A pool is the sum of the flows that one definition of a watch takes. It rolls up as a path does, so that a report on
// the watch reads no flow's rows, and outlives them (docs/formats/archive.md).
//
// A report cuts an hour in two where a maintenance window begins or ends in it, or a watch was redefined. So that the
// report stays the same once minutes have expired, such an hour has pools that are kept minute by minute: one for each
// watch, and one for the paths themselves.
#pragma once

#include "results/query.h"

namespace sojourn::store {

struct FlowPool {
  /// These two are as in a query, but in order and with no repeats.
  std::vector<config::FlowFilter> flows;
  std::vector<uint8_t> dscps;
  bool is_of_paths = false;
  std::optional<Second> cut_hour;  ///< If set, it has only that hour, by the minute.

  [[nodiscard]] SlotRange times() const;
  [[nodiscard]] bool takes(const FlowKey& flow) const;
  /// The flow under which its rows are stored.
  [[nodiscard]] FlowKey key() const;
  auto operator<=>(const FlowPool&) const = default;
};

/// Whether the flow meets one of `flows` and has one of `dscps`. An empty list takes all.
[[nodiscard]] bool is_among(const FlowKey& flow, std::span<const config::FlowFilter> flows,
                            std::span<const uint8_t> dscps);

/// Nothing unless the query pools flows.
[[nodiscard]] std::optional<FlowPool> pool_of(const results::Query& query);

/// The pools that a pack has, each with the times at which it lacks them.
using PoolGaps = std::map<FlowPool, RangeSet>;

/// The pools to keep, each with the time from which new rows need no longer go into it.
using WantedPools = std::map<FlowPool, Second>;
[[nodiscard]] WantedPools pools_wanted_by(const config::History& history);
/// Those for a pack with these times, with no gaps. Only a pack of hours has cut hours.
[[nodiscard]] PoolGaps pools_wanted_in(const WantedPools& wanted, SlotRange times, bool with_cut_hours = false);
/// By its key. Its sheets are those of paths, with no flow.
[[nodiscard]] inline bool is_pool_of_paths(const FlowKey& key) { return key.proto != 0; }

}  // namespace sojourn::store
