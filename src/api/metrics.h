// A collector's Prometheus metrics (docs/monitoring.md).
#pragma once

#include <map>

#include "api/cluster_reader.h"

namespace sojourn::api {

inline constexpr std::string_view metrics_type = "text/plain; version=0.0.4; charset=utf-8";

/// The packets in the blocks that this collector committed. Only one proposer wins each block, so the sum over all
/// collectors counts no packet twice, however shards move or fail over.
class PathCounters {
 public:
  struct Path {
    std::string src_site;
    std::string dst_site;
    results::Segment segment{};
    std::string carrier;

    auto operator<=>(const Path&) const = default;
  };

  /// Those about delay are kept for the wan segment only.
  struct Totals {
    uint64_t delivered = 0;
    uint64_t lost = 0;
    uint64_t unknown = 0;
    uint64_t timed = 0;
    uint64_t degraded = 0;
    uint64_t slow = 0;     ///< Certainly above the path's threshold for delay.
    uint64_t bounded = 0;  ///< The timed packets that the next two sums cover.
    double delay_us = 0;
    double error_us = 0;
    double variation_us = 0;
  };

  /// Counts the settled segments.
  void add(const match::Verdict& verdict, const config::Network& network);
  [[nodiscard]] const std::map<Path, Totals>& totals() const { return totals_; }

 private:
  std::map<Path, Totals> totals_;
};

[[nodiscard]] std::string metrics_text(const Overview& overview, const PathCounters& counters);

}  // namespace sojourn::api
