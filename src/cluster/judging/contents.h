// What a judge saw in the batches that it read, apart from their records. It tells which lanes need judging.
#pragma once

#include "cluster/input/coverage.h"

namespace sojourn::cluster {

/// Batches that are to be read only for their contents.
struct Skim {
  config::SiteId site = 0;
  SiteInputPtr input;
  uint32_t position = 0;  ///< The probe's, in `input`.
  RangeSet slots;
  bool has_lanes_to_judge = false;  ///< The site does, so its headers will be needed again.
};

struct Contents {
  /// Some of one probe's, in a row and alike.
  struct Batches {
    config::SiteId site = 0;
    uint32_t position = 0;
    SlotRange slots;
    uint64_t fingerprint = 0;
    bool are_plain = false;             ///< As match/quiet.h has it, and they follow the network file of their time.
    bool would_see_departures = false;  ///< Likewise.
    bool have_a_loose_clock = false;
  };

  void note(const NetworkTimeline& timeline, config::SiteId site, uint32_t position, const store::Part& part);

  std::vector<Batches> batches;
  /// Each lane that had a slice, or packets that one end saw passing to the other.
  std::vector<std::pair<config::Lane, Slot>> traffic;
};

}  // namespace sojourn::cluster
