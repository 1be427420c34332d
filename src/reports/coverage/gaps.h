// What it means that an answer has no row for some path and time. "No traffic", "not known" and "not yet" are three
// different answers, and only the collector can tell them apart.
#pragma once

#include <boost/json/fwd.hpp>

#include "reports/source.h"
#include "results/coverage.h"

namespace sojourn::reports {

/// Rows may be missing within all of these limits. An empty or unset one limits nothing.
struct Gap {
  results::Fullness fullness = results::Fullness::not_known;
  std::string why;
  RangeSet seconds;
  std::optional<std::vector<results::Omission::Lane>> lanes;  ///< In order.
  std::string site;                                           ///< At either end.
  std::string src_site;
  std::string dst_site;
  std::optional<results::Segment> segment;
  std::string from;
  std::string stopped_probe;  ///< No limit, but the cause: a probe of `site` whose reports end at these seconds.

  [[nodiscard]] bool touches(const std::string& src, const std::string& dst) const;
};

/// The seconds for which each probe has yet to report.
using Unreported = std::map<std::string, RangeSet>;
[[nodiscard]] Unreported unreported_in(const cluster::Status& status);
/// For a probe that a row of `period` waits for. That is at least its last second.
[[nodiscard]] RangeSet unreported_by(const Unreported& all, const std::string& probe, SlotRange period);

/// The rows that a cluster in this state has yet to give for the query, or never will. The most telling come first.
/// The overview must be from before the query was asked: what it calls final was then final in the answer.
[[nodiscard]] std::vector<Gap> gaps_in_the_cluster(const Overview& overview, const results::Query& query);
/// For the part of `period` that it names.
[[nodiscard]] Gap gap_of(const results::Omission& omission, SlotRange period);

/// Such as "waiting for a, b and 3 more".
[[nodiscard]] std::string waiting_for(std::span<const std::string> probes);

[[nodiscard]] boost::json::array gaps_json(std::span<const Gap> gaps);

}  // namespace sojourn::reports
