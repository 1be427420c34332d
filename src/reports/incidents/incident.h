// What happened, with one entry for each cause (docs/incidents.md).
#pragma once

#include "base/range_set.h"
#include "config/network.h"
#include "reports/json_values.h"
#include "results/row.h"

namespace sojourn::reports {

using results::Trouble;
inline constexpr std::array<std::string_view, 6> trouble_names{"outage",    "loss",      "delay",
                                                               "blind_tap", "bad_clock", "moved"};

struct PathHit {
  std::string src_site;
  std::string dst_site;
  std::string from;

  RangeSet troubled;  ///< Its own seconds, which need not be the incident's.
  /// The sites between which the trouble lay, if that is only a part of the path.
  std::optional<std::pair<std::string, std::string>> step;
  Since<3, bool> is_uncounted;  ///< Some of its trouble lay mostly outside the incident's time, and adds to no count.

  [[nodiscard]] const std::string& near_site() const { return step ? step->first : src_site; }
  [[nodiscard]] const std::string& far_site() const { return step ? step->second : dst_site; }
};

struct Incident {
  Trouble kind = Trouble::loss;
  Second start = 0;
  Second end = 0;
  bool ongoing = false;
  bool suspected = false;                   ///< As in results::Episode. Of loss: it may only repeat its paths' parts.
  std::optional<results::Segment> segment;  ///< Unset for taps and clocks.
  std::string carrier;
  std::vector<std::string> other_carriers;  ///< As in a line of a report.
  std::string watch;                        ///< If not empty, only its flows were hit.
  std::string site;                         ///< The one that all its paths share, or its probe's.
  std::vector<std::string> probes;          ///< Of a tap or a clock. Several if any of them may be at fault.
  std::optional<Reason> reason;
  std::vector<PathHit> paths;             ///< The worst first. Never empty.
  std::vector<PathHit> end_to_end_paths;  ///< Others, on which no part shows it. They add to no count.
  uint64_t sent = 0;                      ///< Samples, on all of `paths`.
  uint64_t lost = 0;
  bool lost_before = false;  ///< As in results::Episode.
  bool lost_after = false;
  std::optional<double> loss_percent;  ///< This and the next are the worst path's.
  std::optional<double> added_delay_ms;
  std::optional<std::vector<results::Row>> flows;
  bool flows_partial = false;     ///< The time searched for them was not exactly its own.
  std::string moved_to;           ///< The carrier that took the traffic, or else its probe. Empty if that is not known.
  Since<3, bool> is_provisional;  ///< Seconds that are not yet final may still change it, or take it away.
  Since<3, bool> is_partial;      ///< Of a move: other traffic of its paths stayed.
  Since<3, bool> is_timed_end_to_end;  ///< Its own segment could tell only most of its time.
  Since<3, RangeSet> counted;          ///< The seconds of all that `sent` and `lost` count.
  Since<3, Second> rests_until;        ///< The end of the latest trouble that may change it, if that outlasts it.

  /// Its own time, and the second on either side if that had some of its loss.
  [[nodiscard]] SlotRange with_edges() const { return {start - (lost_before ? 1 : 0), end + (lost_after ? 1 : 0)}; }
  [[nodiscard]] Second counted_start() const { return (counted.value | with_edges()).hull().begin; }
  [[nodiscard]] Second counted_end() const { return (counted.value | with_edges()).hull().end; }
  [[nodiscard]] results::Episode as_an_episode() const {
    return {.trouble = kind, .start = start, .end = end, .sent = sent, .lost = lost};
  }
  void count(const results::Episode& episode) {
    const SlotRange time{episode.start - (episode.lost_before ? 1 : 0), episode.end + (episode.lost_after ? 1 : 0)};
    sent += episode.sent;
    lost += episode.lost;
    lost_before |= time.begin < start;
    lost_after |= time.end > end;
    counted.value |= time;
  }
};

/// `rows` are path rows with their episodes. The newest incident comes first.
[[nodiscard]] std::vector<Incident> group_incidents(std::span<const results::Row> rows, const config::History& history);

[[nodiscard]] std::string summary_of(const Incident& incident);
[[nodiscard]] json::object json_of(const Incident& incident);

}  // namespace sojourn::reports
