#include "probe/uplink/budget.h"

#include <algorithm>
#include <cmath>

#include "base/loopback.h"
#include "batch/link/report_client.h"

namespace sojourn::probe {
namespace {

using Seconds = std::chrono::duration<double>;

/// A timer that fires this late costs no rate.
constexpr Nanos timer_slack = 2ms;
/// Queues on the way bunch packets up, and the limit should hold wherever it is measured.
constexpr Nanos jitter_allowance = 6ms;
constexpr double chunk_part_of_window = 0.05;
/// Enough for a batch's header, so that a probe can at least say that it is over its budget.
constexpr size_t least_batch_bytes = 160;
/// Pings, statuses and TCP's acknowledgements of the replies, on both connections.
constexpr double upkeep_bytes_per_second = 1200;
/// A hello, pings and a dial do not wait for the pacer, and may leave beside a handshake.
constexpr double unpaced_bytes = 400;
/// A thin link's pings take their room from its chunks, so with no loss only bare acknowledgements come on top.
constexpr double hurried_part_of_thin_window = 0.6;
constexpr double segment_bytes = 1500;
/// No more than the token bucket gives the thinnest link that it serves.
constexpr double most_thin_window_bytes = 2700;
constexpr double live_part = 0.92;
constexpr double strained_part = 0.6;
/// With less, a batch's header and evidence would leave next to no record.
constexpr size_t least_strained_batch_bytes = 700;
/// On a fast link a handshake's room is small, and worth more as a margin than as speed.
constexpr double most_hurried_part = 0.8;
/// Collectors at different sites pass each other two copies of a report, each about twice its size on the report link.
constexpr double copying_factor = 4;

/// In place of a link's unknown speed, where reports do not leave the machine.
constexpr double loopback_mbps = 2000;
/// In bytes a second. A guess at a link's speed must not leave a probe too little to report at all.
constexpr double least_assumed_share = 50'000.0 / 8;

/// What each of those that send over the site's link may have of it.
double share_of_link(const config::Site& site, double senders, bool local) {
  const double mbps = site.link_assumed && local ? loopback_mbps : site.link_mbps;
  return std::max(mbps * 1e6 / 8 * link_fraction / senders, site.link_assumed ? least_assumed_share : 0);
}

double own_share_of(const config::Site& site, bool local) {
  return share_of_link(site, static_cast<double>(std::max<size_t>(site.probes.size(), 1)), local);
}

double share_of(const config::Network& network, const config::Site& site, bool local) {
  double share = own_share_of(site, local);
  for (const config::Collector& collector : network.collectors) {
    if (!collector.site) continue;
    // With the other collectors out of reach, every probe's reports cross this one's link.
    const bool together = std::ranges::all_of(
        network.collectors, [&](const config::Collector& other) { return other.site == collector.site; });
    const double senders = static_cast<double>(network.probes.size()) * (together ? 1 : copying_factor);
    share = std::min(share, share_of_link(*network.site(*collector.site), senders, local));
  }
  return share;
}

/// A token bucket would spend most of a thin link on headers and on room for bursts. One or two chunks fill each window
/// instead.
Budget thin_budget(double share) {
  const double window_bytes = share * Seconds(budget_window).count();
  const double room = std::min(std::max(window_bytes - unpaced_bytes, window_bytes / 2), most_thin_window_bytes);
  const int chunks = room > segment_bytes ? 2 : 1;
  Budget budget{
      .share = share,
      .pauses_to_dial = true,
      .prompts_resends = window_bytes - room >= unpaced_bytes,
      .chunk_spacing = (budget_window + jitter_allowance) / chunks,
      .chunk_bytes = batch::chunk_bytes_within(std::max(static_cast<size_t>(room / chunks), batch::chunk_cost(1)))};
  const double chunks_per_second = 1s / Seconds(budget.chunk_spacing + timer_slack);
  budget.paced_rate = budget.hurried_rate = chunks_per_second * room / chunks + upkeep_bytes_per_second;
  if (window_bytes < 2 * handshake_bytes)
    budget.handshake_time = std::chrono::ceil<Nanos>(Seconds(2 * handshake_bytes / budget.paced_rate));
  budget.report_rate = chunks_per_second * static_cast<double>(budget.chunk_bytes);
  // A batch's last chunk is half empty on average.
  budget.batch_bytes = static_cast<size_t>(budget.report_rate * live_part / slots_per_second) - budget.chunk_bytes / 2;
  budget.strained_batch_bytes = std::max(static_cast<size_t>(static_cast<double>(budget.batch_bytes) * strained_part),
                                         least_strained_batch_bytes);
  const double hurried_room = std::min(window_bytes * hurried_part_of_thin_window, most_thin_window_bytes) / chunks;
  budget.hurried_chunk_bytes =
      batch::chunk_bytes_within(std::max(static_cast<size_t>(hurried_room), batch::chunk_cost(budget.chunk_bytes)));
  return budget;
}

}  // namespace

bool are_on_this_machine(std::span<const Member> collectors) {
  return !collectors.empty() &&
         std::ranges::all_of(collectors, [](const Member& collector) { return is_loopback(collector.address.host); });
}

Budget budget_of(const config::Network& network, const config::Site& site, std::span<const Member> collectors) {
  Budget budget{.share = share_of(network, site, are_on_this_machine(collectors))};
  const double window_bytes = budget.share * Seconds(budget_window).count();

  // Each chunk pays for headers, and each window for one chunk's burst. On a thin link the root balances the two.
  const auto header_bytes = static_cast<double>(batch::chunk_cost(0));
  budget.chunk_bytes = batch::chunk_bytes_within(static_cast<size_t>(
      std::max({window_bytes * chunk_part_of_window, std::sqrt(window_bytes * header_bytes), 2 * header_bytes})));
  const auto chunk_cost = static_cast<double>(batch::chunk_cost(budget.chunk_bytes));

  // A window can hold the pacer's rate for its length and for the slack, one chunk on top, and a handshake.
  const double burst_bytes = chunk_cost + handshake_bytes + unpaced_bytes;
  const double window_seconds = Seconds(budget_window + timer_slack + jitter_allowance).count();
  if (window_bytes - burst_bytes < window_bytes / 2) return thin_budget(budget.share);
  budget.paced_rate = (window_bytes - burst_bytes) / window_seconds;
  const double rate_without_handshake = (window_bytes - burst_bytes + handshake_bytes) / window_seconds;
  budget.hurried_rate = std::max(budget.paced_rate, std::min(rate_without_handshake, budget.share * most_hurried_part));
  budget.report_rate =
      std::max(budget.paced_rate - upkeep_bytes_per_second, 0.0) * static_cast<double>(budget.chunk_bytes) / chunk_cost;
  budget.batch_bytes = static_cast<size_t>(budget.report_rate * live_part / slots_per_second);
  budget.sprint_bytes =
      batch::chunk_bytes_within(static_cast<size_t>(budget.paced_rate * Seconds(budget_window).count() / 2));
  budget.status_text_bytes = budget.sprint_bytes / 8;
  return budget;
}

Result<> check_budgets(const config::Network& network) {
  for (const config::Site& site : network.sites) {
    const Budget budget = budget_of(network, site);
    if (site.probes.empty() || budget.batch_bytes >= least_batch_bytes) continue;
    return fail("{}: each probe of site \"{}\" may send {:.1f} kb/s, which cannot carry even empty batches: {}",
                site.link_declared_at, site.name, budget.share * 8 / 1000, remedy_for(network, site));
  }
  return {};
}

std::string remedy_for(const config::Network& network, const config::Site& site) {
  const bool own_link_binds = share_of(network, site, false) == own_share_of(site, false);
  return own_link_binds ? "raise its link_mbps if the link is faster"
                        : "move the collectors to a link that is not measured, since all reports cross theirs";
}

void Pacer::spend(uint64_t wire_bytes, Nanos now) {
  const auto duration = std::chrono::ceil<Nanos>(Seconds(static_cast<double>(wire_bytes) / rate_));
  free_at_ = std::max(free_at_, now - timer_slack) + duration;
}

}  // namespace sojourn::probe
