// What a probe knows of one collector, and how it judges that collector's health. Times are on the steady clock.
#pragma once

#include "batch/link/report_client.h"

namespace sojourn::probe {

struct Contact {
  /// From a dial to the first pong, on all but a very long way.
  static constexpr Nanos usual_opening = 2500ms;

  Member member;
  uint64_t rank = 0;  ///< The probe prefers the lowest. Ranks differ from probe to probe, which spreads the load.

  std::unique_ptr<batch::ReportClient> client;  ///< Null between connections.
  Nanos dialled_at{};
  Nanos pinged_at{};
  size_t ping_bytes = 0;          ///< Of the last one, with its framing, until a turn has made room for it.
  std::optional<Nanos> heard_at;  ///< On this connection.
  Nanos round_trip{};             ///< The shortest on this connection, or else on the last.
  Nanos wall_offset{};            ///< Its wall clock is at least the steady clock plus this.
  Slot last_slot = latest_slot;   ///< That its disks have room for.
  uint64_t directory_digest = 0;
  bool downloading = false;
  bool has_hung_up = false;   ///< The connection was ended from the far side.
  bool has_answered = false;  ///< On the last connection that opened.
  batch::ReignId reign = 0;   ///< As in its last pong, or else its banner.
  bool was_closed = false;    ///< It was left for turning the probe away, and has not welcomed it since.
  Nanos status_sent_at{};
  Nanos excused_until{};  ///< Silence before this is not its fault.
  Nanos active_since{};
  Nanos acknowledged_at{};
  Nanos next_remarks{};  ///< Changed ones wait until then.

  unsigned failed_dials = 0;  ///< In a row.
  Nanos next_dial{};
  std::optional<std::string> distrust;  ///< Why the last connection ended, if that was a certificate.
  unsigned disappointments = 0;         ///< Times in a row that it was left for failing.
  Nanos left_at{};
  Nanos shunned_until{};  ///< Until then it is used only if another fails.

  [[nodiscard]] bool dialling() const { return client && !ready(); }
  [[nodiscard]] bool has_shaken_hands() const { return client && client->open(); }
  [[nodiscard]] bool ready() const { return heard_at.has_value(); }
  [[nodiscard]] Nanos silence(Nanos now) const { return now - std::max(*heard_at, excused_until); }
  /// The last slot for which its clock lets it take a report.
  [[nodiscard]] Slot last_due_slot(Nanos now) const { return slot_at(now + wall_offset + batch::future_tolerance) - 1; }
  /// The last slot for which it takes one.
  [[nodiscard]] Slot horizon(Nanos now) const { return std::min(last_due_slot(now), last_slot); }

  /// Whether pongs still come, given how often it is pinged. They come at that pace however long the way is, so the
  /// round trip matters only for the time that TCP takes to repair a loss, and, in slow start, to send a ping at all.
  [[nodiscard]] bool responsive(Nanos now, Nanos ping_interval) const {
    const bool starting = now - active_since < 10 * round_trip;
    return ready() && silence(now) <= ping_interval + 500ms + (starting ? 3 : 1) * round_trip;
  }

  /// Its handshake is long over. It may be busy, or have lost power just then, so others are dialled meanwhile.
  [[nodiscard]] bool is_open_but_mute(Nanos now, Nanos handshake_time) const {
    return dialling() && client->open() && now - dialled_at > usual_opening + handshake_time;
  }

  /// Whether to dial afresh, rather than wait for TCP, whose retries grow ever rarer.
  [[nodiscard]] bool hopeless(Nanos now, Nanos handshake_time, bool backs_off) const {
    if (ready()) return silence(now) > (backs_off ? 12s : 3s) + 3 * round_trip;
    const bool patient = failed_dials % 4 == 3;  // Now and then, for a very long way.
    // A thin link has one dial at a time, which an address that gives no sign of life must not keep for long.
    constexpr uint64_t most_bytes_unanswered = 300;
    if (client->connection().wire_bytes_sent() <= most_bytes_unanswered)
      return now - dialled_at > (patient ? 2500ms : 1200ms);
    if (backs_off && client->open()) return now - dialled_at > 16s;
    return now - dialled_at > (patient || client->open() ? 8s : usual_opening + handshake_time);
  }
};

}  // namespace sojourn::probe
