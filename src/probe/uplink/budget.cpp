#include "probe/uplink/budget.h"

#include <algorithm>

#include "batch/link/report_client.h"

namespace sojourn::probe {
namespace {

using Seconds = std::chrono::duration<double>;

/// A timer that fires this late costs no rate.
constexpr Nanos timer_slack = 2ms;
constexpr Nanos chunk_time = 5ms;
constexpr size_t least_chunk_wire_bytes = 300;
/// The larger flight of a TLS handshake, which leaves when the collector answers rather than when the pacer allows.
constexpr double handshake_flight_bytes = 900;
/// Pings, statuses and TCP's acknowledgements of the replies, on both connections.
constexpr double upkeep_bytes_per_second = 1200;
constexpr double live_part = 0.85;
/// Collectors at different sites pass each other two copies of a report, each about twice its size on the report link.
constexpr double copying_factor = 4;

double allowance_of(const config::Site& site) { return site.link_mbps * 1e6 / 8 * link_fraction; }

double share_of(const config::Network& network, const config::Site& site) {
  double share = allowance_of(site) / static_cast<double>(std::max<size_t>(site.probes.size(), 1));
  for (const config::Collector& collector : network.collectors) {
    if (!collector.site) continue;
    // With the other collectors out of reach, every probe's reports cross this one's link.
    const bool together = std::ranges::all_of(
        network.collectors, [&](const config::Collector& other) { return other.site == collector.site; });
    const double senders = static_cast<double>(network.probes.size()) * (together ? 1 : copying_factor);
    share = std::min(share, allowance_of(*network.site(*collector.site)) / senders);
  }
  return share;
}

}  // namespace

Budget budget_of(const config::Network& network, const config::Site& site) {
  Budget budget{.share = share_of(network, site)};
  budget.chunk_bytes = batch::chunk_bytes_within(
      std::max(static_cast<size_t>(budget.share * Seconds(chunk_time).count()), least_chunk_wire_bytes));
  const auto chunk_cost = static_cast<double>(batch::chunk_cost(budget.chunk_bytes));

  // A window can hold the pacer's rate for its length and for the slack, one chunk on top, and a handshake.
  const double window_bytes = budget.share * Seconds(budget_window).count();
  budget.paced_rate = std::max((window_bytes - chunk_cost - handshake_flight_bytes), window_bytes / 2) /
                      Seconds(budget_window + timer_slack).count();
  budget.report_rate =
      std::max(budget.paced_rate - upkeep_bytes_per_second, 0.0) * static_cast<double>(budget.chunk_bytes) / chunk_cost;
  budget.batch_bytes = static_cast<size_t>(budget.report_rate * live_part / slots_per_second);
  return budget;
}

void Pacer::spend(uint64_t wire_bytes, Nanos now) {
  const auto duration = std::chrono::ceil<Nanos>(Seconds(static_cast<double>(wire_bytes) / rate_));
  free_at_ = std::max(free_at_, now - timer_slack) + duration;
}

}  // namespace sojourn::probe
