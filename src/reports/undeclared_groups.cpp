#include "reports/undeclared_groups.h"

#include <algorithm>

#include "packet/unmeasured.h"
#include "reports/file_terms.h"

namespace sojourn::reports {

RangeSet undeclared_seconds(const config::History& history, const Prefix& groups, SlotRange period) {
  RangeSet undeclared;
  for (const auto& [network, seconds] : terms_during(history, period)) {
    if (packet::is_undeclared_multicast(*network, groups)) undeclared.add(seconds);
  }
  return undeclared;
}

bool has_later_groups(const config::History& history, SlotRange period) {
  const auto is_later = [&](const Prefix& groups) { return !undeclared_seconds(history, groups, period).empty(); };
  return std::ranges::any_of(history.back().network->multicast, [&](const config::Multicast& table) {
    return std::ranges::any_of(table.groups, is_later);
  });
}

}  // namespace sojourn::reports
