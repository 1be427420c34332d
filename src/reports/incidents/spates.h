// Loss that is spread over a site's thin paths shows on none of them alone. Each then has at most a suspected burst,
// as chance also gives now and then, but chance does not give many at one site and time.
#pragma once

#include "base/range_set.h"
#include "results/row.h"

namespace sojourn::reports {

/// One path's episode, on its way into an incident.
struct Item {
  const results::Row* row = nullptr;
  const results::Episode* episode = nullptr;
  bool taken = false;
  /// For a leg or a transit, `row` is a copy that has the step's own two sites, and this has the path's.
  const results::Row* on_path = nullptr;
  bool is_timed_end_to_end = false;   ///< `episode` is that of the whole path.
  bool may_repeat_its_parts = false;  ///< They are sampled too thinly to tell.

  [[nodiscard]] const results::Row& path() const { return on_path != nullptr ? *on_path : *row; }
  [[nodiscard]] bool touches(const std::string& site) const { return row->src_site == site || row->dst_site == site; }
  /// All that its path crosses, in order of name.
  [[nodiscard]] std::vector<std::string_view> carriers() const;
  /// Otherwise its trouble may be that of a carrier which the other's incident does not name.
  [[nodiscard]] bool has_the_carriers_of(const Item& other) const {
    if (row->other_carriers.empty() && other.row->other_carriers.empty()) return row->carrier == other.row->carrier;
    return carriers() == other.carriers();
  }
  /// That of its episode, but senders that have moved to another circuit are not backing off.
  [[nodiscard]] Second quiet_until() const;
  [[nodiscard]] bool is_delay() const { return episode->trouble == results::Trouble::delay; }
  [[nodiscard]] bool is_faint() const { return episode->trouble == results::Trouble::loss && episode->suspected; }
};
using Items = std::vector<Item*>;

/// Suspected bursts at one site, in one segment and on the same carriers, that are too many for chance.
struct Spate {
  Second start = 0;
  Second end = 0;
  Items items;
};

/// `faint` are suspected bursts, in order of their start. The largest spate comes first. One burst may be in two.
[[nodiscard]] std::vector<Spate> find_spates(const Items& faint);

}  // namespace sojourn::reports
