// What a given traffic would ask of the collectors, before anything is deployed (docs/deploying.md).
#pragma once

#include "config/network.h"

namespace sojourn::cluster {

/// For each collector, with one of the others down. Rates are per second.
struct Sizing {
  double cores = 0;
  double disk_bytes_written = 0;
  double input_bytes = 0;  ///< On disk.
  /// The disk that results need for the file's retention, under the default cap.
  double second_bytes = 0;
  double minute_bytes = 0;
  double hour_bytes = 0;
  double bytes_to_peers = 0;
};

/// `records_per_second` is for all probes together. The cores and rates leave room to catch up at twice the live rate.
[[nodiscard]] Sizing size_collectors(const config::Network& network, double records_per_second, size_t collectors);

/// What collectors and etcd send each other over a measured link that lies between them.
struct Crossing {
  const config::Site* site = nullptr;
  std::vector<std::string> collectors;  ///< Those behind its link.
  /// In the busier direction, with every report arriving at one side, and room to catch up.
  double bytes_per_second = 0;
};

/// One for each site that has some of the collectors but not all.
[[nodiscard]] std::vector<Crossing> size_crossings(const config::Network& network, double records_per_second);

}  // namespace sojourn::cluster
