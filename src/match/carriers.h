// Which carriers a row is about. A verdict records their names, so that it keeps them when the network file changes.
#pragma once

#include <functional>

#include "config/network.h"
#include "match/verdict.h"

namespace sojourn::match {

class Window;

struct CarrierNames {
  std::string own;  ///< That of the probe where the packets entered. Empty if it has none.
  /// In order. The path crosses these too, so `own` is not to blame alone. If it passes a third site and no other
  /// carrier, that site is named here, as "site hub".
  std::vector<std::string> others;
};

/// Empty unless the segment is the circuit to `dst_site`: a leg, or the WAN of a path with none. `to` are the probes
/// where packets left it, and `on_the_way` the third sites' probes that see the path pass.
[[nodiscard]] CarrierNames carriers_of(const config::Network& network, Segment segment, std::string_view from,
                                       std::string_view dst_site, std::span<const std::string> to,
                                       std::span<const config::ProbeId> on_the_way = {});

/// A sentence for each `circuit` or `fed_by` of the network file that the verdict's packets contradict.
[[nodiscard]] std::vector<std::string> contradicted_routes(const Verdict& verdict, const config::Network& network);

/// Gives `on_the_way` for the packets that entered at one probe.
using OnTheWay = std::function<std::vector<config::ProbeId>(config::ProbeId from)>;
void name_carriers(Verdict& verdict, const config::Network& network, const OnTheWay& on_the_way = {});
/// The same for one segment, by what each `from` wrote in its batches (batch/transit.h). If it was out of touch, an
/// entry that would count against its carrier also requires its review.
void name_carriers(Window& window, SegmentVerdict& segment);

}  // namespace sojourn::match
