// A list with no incident says little of a path on which the search could hardly have found one. So the list names
// those paths (docs/incidents.md).
#pragma once

#include "reports/json_values.h"
#include "reports/source.h"

namespace sojourn::reports {

struct UnjudgedPath {
  enum class Why : uint8_t {
    few_samples,  ///< Brief or mild trouble looks like chance.
    forked_leg,   ///< It led to several sites, so it has no one usual delay.
  };

  Why why = Why::few_samples;
  std::string src_site;
  std::string dst_site;

  auto operator<=>(const UnjudgedPath&) const = default;
};

/// `paths` are sums of the period. `legs` are sums of the time from which its usual delay is learnt. Each path is named
/// once for each reason. The thin paths that lost the most come first.
[[nodiscard]] std::vector<UnjudgedPath> unjudged_paths(std::span<const results::Row> paths,
                                                       std::span<const results::Row> legs,
                                                       const config::Network& network);

[[nodiscard]] json::object json_of(const UnjudgedPath& path);

}  // namespace sojourn::reports
