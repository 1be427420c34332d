// Which carriers a row is about. A verdict records their names, so that it keeps them when the network file changes.
#pragma once

#include "config/network.h"
#include "match/verdict.h"

namespace sojourn::match {

struct CarrierNames {
  std::string own;                  ///< That of the probe where the packets entered. Empty if it has none.
  std::vector<std::string> others;  ///< In order. The path crosses these too, so `own` is not to blame alone.
};

/// Empty unless the segment is the circuit between the two sites. `to` are the probes where packets left it.
[[nodiscard]] CarrierNames carriers_of(const config::Network& network, Segment segment, std::string_view from,
                                       std::string_view dst_site, std::span<const std::string> to);

void name_carriers(Verdict& verdict, const config::Network& network);

}  // namespace sojourn::match
