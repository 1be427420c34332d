// What the metrics say of one path's packets, or of one watch's on a path (docs/monitoring.md).
#pragma once

#include "match/verdict.h"
#include "results/sketch.h"

namespace sojourn::api {

/// The first three count samples, and the others weigh each by its rate.
struct PacketTotals {
  uint64_t delivered = 0;
  uint64_t lost = 0;
  uint64_t unknown = 0;
  uint64_t estimated_delivered = 0;
  uint64_t estimated_lost = 0;
  uint64_t estimated_unknown = 0;
  uint64_t timed = 0;
  uint64_t degraded = 0;
  uint64_t slow = 0;     ///< Certainly above the threshold for delay.
  uint64_t varying = 0;  ///< The same for variation.
  uint64_t bounded = 0;  ///< The timed packets that the next two sums cover.
  double delay_us = 0;
  double error_us = 0;
  double variation_us = 0;
  uint64_t repeats = 0;  ///< Of samples.
  // Each second with packets counts in one of these three, by what it shows itself.
  uint64_t up_seconds = 0;
  uint64_t down_seconds = 0;
  uint64_t unknown_seconds = 0;
  uint64_t unseen = 0;    ///< In `egress`: packets that left the site, and passed no hand-off's tap.
  uint64_t vanished = 0;  ///< As in match::Entry.
  uint64_t compared = 0;  ///< The timed packets but for lone samples, which show nothing of variation.
  uint64_t packets = 0;   ///< This and the next are all that the probe counted, sampled or not.
  uint64_t bytes = 0;

  PacketTotals& operator+=(const PacketTotals& more);
};

[[nodiscard]] PacketTotals counts_of(const match::Entry& entry, const match::Tally& tally);
/// `sla` may be null.
void add_delays(PacketTotals& totals, const match::Entry& entry, const match::Tally& tally, const config::Sla* sla);

/// Such as "Red + Blue" if the path crosses several.
[[nodiscard]] std::string carrier_label_of(const std::string& carrier, const std::vector<std::string>& others);

/// The site on a path's way at which a leg or transit begins. Empty for any other segment, and at the source.
[[nodiscard]] std::string hub_label_of(match::Segment segment, const std::string& from, const std::string& src_site,
                                       const config::Network& network);

/// Those that alerts go by, under their metrics' names.
inline constexpr auto alerting_counters = std::to_array<std::pair<const char*, uint64_t PacketTotals::*>>(
    {{"lost_packets", &PacketTotals::lost},
     {"delivered_packets", &PacketTotals::delivered},
     {"unknown_packets", &PacketTotals::unknown},
     {"estimated_lost_packets", &PacketTotals::estimated_lost},
     {"estimated_delivered_packets", &PacketTotals::estimated_delivered},
     {"slow_packets", &PacketTotals::slow},
     {"bounded_packets", &PacketTotals::bounded},
     {"down_seconds", &PacketTotals::down_seconds},
     {"up_seconds", &PacketTotals::up_seconds},
     {"varying_packets", &PacketTotals::varying},
     {"timed_packets", &PacketTotals::timed},
     {"compared_packets", &PacketTotals::compared}});

struct DelayPercentiles {
  double p50_us = 0;
  double p99_us = 0;
  double error_us = 0;  ///< Of the clocks and the histogram.
};

/// The bounded delays of this minute and the last. A histogram's buckets would be a dozen more series for each path.
class RecentDelays {
 public:
  void add(Second time, const match::Entry& entry, const match::Tally& tally);
  /// Nothing if there were none in the two minutes up to `now`.
  [[nodiscard]] std::optional<DelayPercentiles> percentiles(Second now) const;

 private:
  struct Minute {
    Second number = 0;
    results::Sketch delays;
    Nanos error{};
  };
  std::array<Minute, 2> minutes_;
};

struct Series {
  std::string src_site;
  std::string dst_site;  ///< Empty in a pool.
  match::Segment segment{};
  std::string carrier;
  std::string watch;  ///< Empty for a path.
  PacketTotals totals;
  std::optional<DelayPercentiles> percentiles;
  std::string hub;
  PacketTotals recently_pooled;         ///< What its pool counted of it in the last five minutes.
  bool has_just_left_its_pool = false;  ///< Within those.
  /// Another collector's pool may have had some of those minutes, so only the rows can tell whether to alert.
  bool awaits_recount = false;
};

/// A series as its counters keep it.
struct KeptSeries {
  Series series;
  RecentDelays delays;

  [[nodiscard]] Series as_of(Second now) const {
    Series shown = series;
    shown.percentiles = delays.percentiles(now);
    return shown;
  }
};

}  // namespace sojourn::api
