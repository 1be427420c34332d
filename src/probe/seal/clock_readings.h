// What a probe can learn about its clock from outside (docs/clocks.md).
#pragma once

#include <optional>
#include <string_view>

#include "config/network.h"

namespace sojourn::probe {

/// The machine's clocks, read together.
struct HostTime {
  Nanos steady{};
  Nanos wall{};
  std::optional<Nanos> raw;  ///< The crystal, which no daemon slews. If unset, `steady` stands in.
};

/// `steady` is std::chrono::steady_clock's. The three are read within about a microsecond.
[[nodiscard]] HostTime read_host_time();

/// A collector read `collector_wall` at some moment between two readings of this machine's steady clock.
struct RoundTrip {
  Nanos sent_steady{};
  Nanos collector_wall{};
  Nanos received_steady{};
  bool is_confirmed = true;  ///< Most collectors bore out that time.
};

/// True time was the stamps' clock plus `offset`, give or take `error`, at the stamp `as_of`.
struct SourceReading {
  Nanos as_of{};
  Nanos offset{};
  Nanos error{};
  std::optional<Nanos> read_at;  ///< For a clock file, whose line may be old by then.
  /// Since the source's last update. Until the next, a lost source and a healthy one answer alike, and `error` may not
  /// allow for the crystal's wander meanwhile.
  Nanos unchecked_for{};
};

/// Asks chrony, or reads the clock file. Blocks for up to a second. Fails if the source has no current time to give.
[[nodiscard]] Result<SourceReading> read_clock_source(const config::ClockSettings& settings);

/// Those that make it ask `address`, quoted for the shell. That is a socket, a host with or without a port, or empty.
[[nodiscard]] std::string chronyc_options(const std::string& address);
/// The output of `chronyc -c tracking`, which ran from `asked` until `answered`. Updates are due no more often than
/// `poll`.
[[nodiscard]] Result<SourceReading> parse_chrony_tracking(std::string_view line, HostTime asked, HostTime answered,
                                                          Nanos poll = {});
/// From the output of `chronyc -c sources`: how often the selected source is asked, or 0 unless it answered last time.
[[nodiscard]] Nanos parse_chrony_poll(std::string_view sources);
[[nodiscard]] Result<SourceReading> parse_clock_file(std::string_view text, Nanos now);

/// How far a clock moves in `time` if its rate is off by `ppm`, rounded up.
[[nodiscard]] inline Nanos drift_over(Nanos time, double ppm) {
  return std::chrono::ceil<Nanos>(std::chrono::abs(time) * (ppm * 1e-6));
}

}  // namespace sojourn::probe
