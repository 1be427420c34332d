// Loss that is spread over a site's thin paths shows on none of them alone. Each then has at most a suspected burst,
// as chance also gives now and then, but chance does not give many at one site and time.
#pragma once

#include "base/range_set.h"
#include "results/row.h"

namespace sojourn::api {

/// One path's episode, on its way into an incident.
struct Item {
  const results::Row* row = nullptr;
  const results::Episode* episode = nullptr;
  bool taken = false;

  [[nodiscard]] bool touches(const std::string& site) const { return row->src_site == site || row->dst_site == site; }
  [[nodiscard]] bool is_delay() const { return episode->trouble == results::Trouble::delay; }
  [[nodiscard]] bool is_faint() const { return episode->trouble == results::Trouble::loss && episode->suspected; }
};
using Items = std::vector<Item*>;

/// Suspected bursts at one site, in one segment and on one carrier, that are too many for chance.
struct Spate {
  Second start = 0;
  Second end = 0;
  Items items;
};

/// `faint` are suspected bursts, in order of their start. The largest spate comes first. One burst may be in two.
[[nodiscard]] std::vector<Spate> find_spates(const Items& faint);

}  // namespace sojourn::api
