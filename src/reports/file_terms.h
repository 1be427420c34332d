// Splits a period among the versions of the network file.
#pragma once

#include "base/range_set.h"
#include "config/history.h"

namespace sojourn::reports {

struct FileTerm {
  const config::Network* network = nullptr;
  SlotRange seconds;
};

/// In order of time. There is always one, and they are valid for as long as `history` is.
[[nodiscard]] inline std::vector<FileTerm> terms_during(const config::History& history, SlotRange period) {
  std::vector<FileTerm> terms;
  for (const config::Version& version : config::versions_during(history, period.begin, period.end)) {
    if (!terms.empty()) terms.back().seconds.end = period.begin = version.since;
    terms.push_back({version.network.get(), period});
  }
  return terms;
}

}  // namespace sojourn::reports
