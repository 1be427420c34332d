// What judging hands over to be committed: the verdicts on one second of one lane.
#pragma once

#include "match/matcher.h"
#include "store/archive/settled_rows.h"
#include "store/final_ranges.h"

namespace sojourn::cluster {

using VerdictPtr = std::shared_ptr<const match::Verdict>;

struct Question {
  Second second = 0;
  uint32_t lane_index = 0;  ///< Among the shard's lanes in the timeline.
  config::Lane lane;
  match::SegmentSet wanted = 0;  ///< With none, the second is only scouted.
  bool needs_rows = true;        ///< Provisional ones, for the segments that do not settle.
};

struct Finding {
  Question question;
  match::SegmentSet settled = 0;
  std::array<VerdictPtr, 2> verdicts;  ///< Null where there is no row and nothing to commit.
  std::array<std::string, 2> clock_blame;
  size_t bytes = 0;
  std::vector<config::ProbeId> unreviewed;  ///< It waits for their reviews,
  SlotRange review_seconds;                 ///< of these seconds.
  bool is_in_touch = false;                 ///< Its probes could all hear notices, so it waits only for late scouts.
  bool is_deferred = false;                 ///< It has not been judged, and will be once they close.
  bool reads_gaps = false;                  ///< A batch may yet take the place of one, and change even what is settled.
  std::vector<std::string> contradictions;  ///< Of the network file's circuits.
  std::array<store::SettledRowsPtr, 2> settled_rows;  ///< By direction, after encode_settled().
};

/// About how much memory it holds.
[[nodiscard]] size_t memory_of(const Finding& finding);
/// Moves the settled segments from `verdicts` to `settled_rows`, so that only a draft is left. It takes a while, so
/// call it off the loop. `network` is the second's.
void encode_settled(Finding& finding, const config::Network& network, Level level);
/// Leaves only the paths' rows in a draft.
void drop_flows(Finding& finding);

/// What turns final with no rows, and with no verdict.
struct Rowless {
  std::map<config::Lane, RangeSet> lanes;
  std::vector<std::pair<config::SiteId, RangeSet>> sites;
  std::vector<std::pair<config::Lane, RangeSet>> withheld;  ///< Their lanes that have traffic about then.
  store::Fingerprints fingerprints;                         ///< That those sites had.
};

}  // namespace sojourn::cluster
