#include "cli/crossings.h"

#include <fmt/ranges.h>

#include <cmath>

#include "cluster/sizing.h"
#include "probe/uplink/budget.h"

namespace sojourn::cli {
namespace {

using cluster::Crossing;

double mbps(double bytes_per_second) { return bytes_per_second * 8 / 1e6; }

/// A link whose speed is only assumed is never refused.
Result<> check_fit(const Crossing& crossing) {
  const config::Site& site = *crossing.site;
  const double needed_link_mbps = mbps(crossing.bytes_per_second) / probe::link_fraction;
  if (site.link_assumed || needed_link_mbps <= site.link_mbps) return {};
  return fail(
      "{}: the link of site \"{}\" lies between {} and the other collectors, which need {:.2f} Mb/s of it, and that "
      "is over 1%: move them to a link that is not measured, or to one of {:.0f} Mb/s or more",
      site.link_declared_at, site.name, fmt::join(crossing.collectors, ", "), mbps(crossing.bytes_per_second),
      std::ceil(needed_link_mbps));
}

}  // namespace

void print_crossing_notes(const config::Network& network) {
  for (const Crossing& crossing : cluster::size_crossings(network, 0)) {
    fmt::print(
        "note: the link of site \"{}\" lies between {} and the other collectors. They take {:.2f} Mb/s of it with no "
        "traffic. Their copies are not paced, so bursts "
        "and repairs can pass its 1%; `sojourn plan` sizes the average\n",
        crossing.site->name, fmt::join(crossing.collectors, ", "), mbps(crossing.bytes_per_second));
  }
}

Result<> plan_crossings(const config::Network& network, double records_per_second) {
  Result<> fits;
  for (const Crossing& crossing : cluster::size_crossings(network, records_per_second)) {
    const config::Site& site = *crossing.site;
    fmt::print(
        "\nThe link of site \"{}\" lies between {} and the other collectors:\n"
        "  up to {:.2f} Mb/s each way on average, where 1% is {}{:.2f} Mb/s\n"
        "  more in bursts and repairs, since copies are not paced\n",
        site.name, fmt::join(crossing.collectors, ", "), mbps(crossing.bytes_per_second),
        site.link_assumed ? "taken to be " : "", site.link_mbps * probe::link_fraction);
    if (fits) fits = check_fit(crossing);
  }
  return fits;
}

}  // namespace sojourn::cli
