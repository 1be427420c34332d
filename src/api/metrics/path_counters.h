// The packets in the blocks that this collector committed. Only one proposer wins each block, so the sum over all
// collectors counts no packet twice, however shards move or fail over.
//
// Paths grow with the square of the sites. In a large network they are therefore pooled by source site, and a path is
// counted by itself only while it is in trouble, or if a threshold names it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "api/metrics/carrier_labels.h"
#include "api/metrics/recent_totals.h"
#include "results/row.h"

namespace sojourn::api {

class PathCounters {
 public:
  static constexpr size_t most_sites_unpooled = 50;
  static constexpr size_t most_troubled_paths = 1500;

  /// Counts the settled segments, and for wan their delays.
  void add(const match::Verdict& verdict, const config::Network& network);
  /// In no set order. Percentiles age by the cluster's `newest_final` second, since others may have taken over.
  [[nodiscard]] std::vector<Series> series(Second newest_final = 0) const;

 private:
  /// Source, destination, segment, carrier and hub.
  using Key = std::tuple<uint32_t, uint32_t, match::Segment, uint32_t, uint32_t>;
  /// Lost, unknown, slow and varying packets beyond half of what would raise an alert. Good packets pay them off.
  using Debts = std::array<double, 4>;

  /// What one entry of a verdict adds.
  struct Addition {
    Key key;
    const match::Entry* entry = nullptr;
    const config::Sla* sla = nullptr;
    Series series;
  };

  [[nodiscard]] Addition addition_of(const match::Verdict& verdict, match::Segment segment, const match::Entry& entry,
                                     const config::Network& network);
  [[nodiscard]] bool is_troubled(const Addition& addition, Second time, const config::Network& network);
  void count(Addition addition, Second time, bool is_pooled);
  void pool_calm_paths(Second time);

  boost::unordered_flat_map<Key, KeptSeries> series_;
  boost::unordered_flat_map<Key, Debts> debts_;
  /// By source and destination. The rules set a path's segments against each other, so all leave the pool together.
  boost::unordered_flat_map<std::pair<uint32_t, uint32_t>, SlotRange> troubled_;  // From first to last.
  boost::unordered_flat_map<Key, std::unique_ptr<RecentTotals>> pooled_;
  /// A pooled path's last down seconds. They wait for its next ones to show whether they are the pool's or its own.
  boost::unordered_flat_map<Key, uint64_t> unplaced_;
  std::set<Key> named_;  ///< By a threshold, so that they outlast their path's trouble.
  CarrierLabels carriers_;
  Second next_sweep_ = 0;
  Second newest_ = 0;
};

}  // namespace sojourn::api
