// Every record on the way has a hop limit, and none is told from another by its check. So their sightings keep the
// one in the other's place, which spares each a remark.
#pragma once

#include "batch/slice_reader.h"
#include "match/input/sighting.h"

namespace sojourn::match {

/// The view then lasts only until this thread's next call.
void put_hop_limits_in_checks(batch::SliceView& slice);

/// For a sighting on the way.
inline uint8_t hop_limit_of(const Sighting& seen) { return static_cast<uint8_t>(seen.check); }

}  // namespace sojourn::match
