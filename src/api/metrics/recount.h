// What a collector counted since its last scrape goes with it when it stops, and no other can know how much that was.
// So for five minutes after one has gone or started, the final rows themselves are held against the alerts' thresholds.
// So they are while a path has just left its pool, and another collector's pool may have had its earlier packets.
// The counters are left alone, so they still count no packet twice (docs/monitoring.md).
#pragma once

#include <set>

#include "api/cluster_reader.h"
#include "api/metrics/packet_totals.h"

namespace sojourn::api {

/// The rows of the last five minutes meet the condition of an alert in deploy/prometheus/rules.yml.
struct Breach {
  std::string_view kind;  ///< "loss", "suspected", "delay" or "variation".
  std::string watch;      ///< Empty for a path.
  std::string src_site;
  std::string dst_site;
  results::Segment segment{};
  std::string carrier;
  std::string hub;

  auto operator<=>(const Breach&) const = default;
};

/// `rows` each sum those minutes, for paths or for one watch. `seconds` are parts of them, which may show more packets
/// to be beyond a limit than the sums' percentiles do.
[[nodiscard]] std::vector<Breach> breaches_in(std::span<const results::Row> rows, const config::Network& network,
                                              const std::string& watch, std::span<const results::Row> seconds = {});

/// A sum names every carrier that any of its packets crossed, where the counters go second by second. This gives rows
/// for each way that one path's `minutes` took. A minute may have had packets of both, so it counts as clean in the
/// other.
[[nodiscard]] std::vector<results::Row> by_way(std::vector<results::Row> minutes);

/// Use only on the loop's thread.
class Recount {
 public:
  Recount(Loop& loop, ClusterReader& cluster, Nanos started);

  /// Call at each scrape, before breaches(). Sets `awaits_recount`.
  void take_over(const Overview& overview, std::span<Series> paths);
  /// Call at each scrape. It never waits, so it gives what an earlier call set out to read.
  [[nodiscard]] std::vector<Breach> breaches(const Overview& overview);

 private:
  struct Reading {
    std::string watch;
    results::Query query;
  };

  using Readings = std::shared_ptr<std::vector<Reading>>;

  void read_all(const config::NetworkPtr& network, const results::Query& paths);
  void read(const config::NetworkPtr& network, const Readings& readings, std::set<Breach> so_far);
  void split_crossings(const Reading& reading, results::Answer sums, ClusterReader::Answered done);

  Loop& loop_;
  ClusterReader& cluster_;
  Nanos needed_until_;
  std::set<std::string> reachable_;
  std::map<results::Shard, Nanos> led_elsewhere_at_;
  std::set<std::array<std::string, 4>> seldom_crossing_;  ///< By crossing_key(), at the last reading of paths.
  std::vector<Breach> found_;
  Nanos read_at_;
  Nanos looking_left_{};  ///< Of this round of readings, for paths that are read second by second.
  bool reading_ = false;
};

}  // namespace sojourn::api
