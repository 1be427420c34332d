// The versions of the network file, for code that knows nothing of the cluster.
#pragma once

#include "cluster/charter/network_timeline.h"

namespace sojourn::cluster {

[[nodiscard]] inline config::History history_of(const NetworkTimeline& timeline) {
  config::History history;
  for (const Era& era : timeline.eras()) history.push_back({era.seconds.begin, era.network});
  return history;
}

}  // namespace sojourn::cluster
