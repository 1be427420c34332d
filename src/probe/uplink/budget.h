// How a link's 1% is divided among probes, and how a probe keeps within its share (docs/probe.md).
#pragma once

#include <span>

#include "config/network.h"

namespace sojourn::probe {

/// Reports stay under this part of a measured link in every window of this length.
inline constexpr double link_fraction = 0.01;
inline constexpr Nanos budget_window = 100ms;
/// A handshake leaves when the collector answers rather than when the pacer allows, so windows near a dial keep room.
inline constexpr double handshake_bytes = 1700;

/// Rates are in bytes a second.
struct Budget {
  double share = 0;        ///< On the wire. The shares of the probes on a link sum to its 1%.
  double paced_rate = 0;   ///< On the wire. Less than the share, by the bursts that a window may hold on top.
  double report_rate = 0;  ///< What headers and pings leave of that for reports.
  /// On the wire, for a backlog while no handshake can leave. Above the paced rate only on a thin link.
  double hurried_rate = 0;
  /// The link is so thin that a handshake fits only if reports pause for it.
  bool pauses_to_dial = false;
  /// A window holds a resend beside the ping that brings it on, that ping's own resend, and acknowledgements.
  bool prompts_resends = false;
  /// On a very thin link both ends send a handshake in pieces, which earns a dial this much more time.
  Nanos handshake_time{};
  /// On a thin link, the least time between two chunks, so that a window holds a whole number of them.
  Nanos chunk_spacing{};
  size_t chunk_bytes = 0;
  /// On a thin link, for a backlog while nothing is lost. Larger only on the thinnest, where headers weigh most.
  size_t hurried_chunk_bytes = 0;
  /// After a window with no report, this much may go at once. It fits even if all of it is then sent again.
  size_t sprint_bytes = 0;
  size_t status_text_bytes = 0;  ///< The most text that a ping may carry.
  size_t batch_bytes = 0;        ///< A larger live batch sheds sampling, so that there is always room to catch up.
  size_t strained_batch_bytes = SIZE_MAX;  ///< The same, while a thin link that loses segments is behind.
};

/// The same for each probe of the site. It depends on the network file alone, so it holds with no collector in reach.
/// Only if the file lacks a link's speed does it matter where the `collectors` are.
[[nodiscard]] Budget budget_of(const config::Network& network, const config::Site& site,
                               std::span<const Member> collectors = {});
/// Whether reports to them cross no link at all.
[[nodiscard]] bool are_on_this_machine(std::span<const Member> collectors);

/// Refuses a network in which some probe's share cannot carry even empty batches.
[[nodiscard]] Result<> check_budgets(const config::Network& network);
/// What would give the site's probes a larger share.
[[nodiscard]] std::string remedy_for(const config::Network& network, const config::Site& site);

/// A token bucket that may run into debt by one chunk. Times are on the steady clock.
class Pacer {
 public:
  void set_rate(double bytes_per_second) { rate_ = bytes_per_second; }
  void spend(uint64_t wire_bytes, Nanos now);
  /// Zero or less if a chunk may go now.
  [[nodiscard]] Nanos wait(Nanos now) const { return free_at_ - now; }

 private:
  double rate_ = 1;
  Nanos free_at_{};
};

}  // namespace sojourn::probe
