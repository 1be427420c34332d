// What the matcher knows of one site's probes, whatever the lane: their headers, and what follows from those alone.
#pragma once

#include "clock/site_memo.h"
#include "match/input/route.h"

namespace sojourn::match {

/// Those that the site has, as a path's source or as its destination.
[[nodiscard]] StageSet stages_of(const config::Network& network, const config::Site& site, bool is_source);

struct SiteInput {
  SiteInput(const config::Network& network, const config::Site& site);

  [[nodiscard]] Time largest_axis_error(SlotRange slots) const;
  /// Whether that probe was off, or shed even the slices that say which paths are in use.
  [[nodiscard]] bool is_absent(size_t position, Second second) const;
  [[nodiscard]] bool has_absent_probe(Second second) const;
  [[nodiscard]] bool sees_passing(Second second) const;
  [[nodiscard]] bool holds(SlotRange slots) const;

  const config::Site* site;
  std::vector<const config::Probe*> probes;  ///< In the site's order, which gives each its position.
  std::vector<Holdings> holdings;            ///< For each of them.
  std::vector<SlotRange> terms;              ///< Likewise: when it is expected to see.
  clock::SiteMemo memo;
  std::vector<Superseded> superseded;
};

}  // namespace sojourn::match
