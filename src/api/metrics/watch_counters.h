// The packets of each watch's flows, counted like those of paths (path_counters.h) but never pooled.
#pragma once

#include <map>

#include "api/metrics/carrier_labels.h"

namespace sojourn::api {

class WatchCounters {
 public:
  static constexpr size_t most_series = 5000;

  /// Counts the settled `wan` and `end_to_end` segments.
  void add(const match::Verdict& verdict, const config::Network& network);
  /// In order of their labels. Percentiles age by the cluster's `newest_final` second, since others may have taken
  /// over.
  [[nodiscard]] std::vector<Series> series(Second newest_final = 0) const;

 private:
  void add(const match::Verdict& verdict, const config::Network& network, const std::string& watch,
           const std::vector<bool>& watched);

  /// By watch, source, destination, segment, carrier and hub.
  std::map<std::tuple<std::string, std::string, std::string, match::Segment, std::string, std::string>, KeptSeries>
      series_;
  CarrierLabels carriers_;
  Second newest_ = 0;
};

}  // namespace sojourn::api
