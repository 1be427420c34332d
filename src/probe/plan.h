// What a given traffic would ask of each link, before anything is deployed (docs/probe.md).
#pragma once

#include "probe/uplink/budget.h"

namespace sojourn::probe {

struct Load {
  double packets_per_second = 400'000;  ///< At each probe of a site that states no rate of its own.
  double watched_per_second = 0;        ///< Records that watch lists add at each probe.
  double wire_bytes_per_record = 9.6;   ///< With TLS, TCP and IP.
  double spool_bytes_per_record = 18;
  Nanos outage = 30s;
};

struct LinkPlan {
  const config::Site* site = nullptr;
  double budget_bits_per_second = 0;  ///< This and the next are for all the site's probes, on the wire.
  double load_bits_per_second = 0;
  double directions = 0;                   ///< That its traffic takes, to and from other sites.
  double records_per_second = 0;           ///< At each probe.
  bool fits = false;                       ///< Without shedding.
  Nanos catch_up{};                        ///< From the outage's end until its backlog has been sent.
  uint64_t spool_bytes = 0;                ///< For six hours of one probe.
  std::optional<uint32_t> densest_one_in;  ///< The highest sampling rate that fits, if any does.
};

/// For each site that has probes, in order of name.
[[nodiscard]] std::vector<LinkPlan> plan_links(const config::Network& network, const Load& load);

}  // namespace sojourn::probe
