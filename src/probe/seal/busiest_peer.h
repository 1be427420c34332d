// At a site with a single stage, only the sites that it sends to can show that its tap misses packets. A verdict holds
// just one lane's slices, so the header names the site that would show it best (match/notices/unchecked.h).
#pragma once

#include "packet/sampler.h"

namespace sojourn::probe {

/// The site to which most of the outbound samples go, or 0 if there are none or no verdict would ask.
[[nodiscard]] config::SiteId busiest_peer(const packet::SamplerSettings& settings,
                                          std::span<const packet::Sample> samples);

}  // namespace sojourn::probe
