// A row of many hours names every carrier that any of its packets crossed. One stray packet would so take all of a
// path's episodes away from its own carrier, and change incidents that had long ended.
#pragma once

#include "reports/source.h"

namespace sojourn::reports {

/// Nothing arrives in an outage to show the way, so this takes in the time around, to whole minutes or hours.
[[nodiscard]] SlotRange time_around(SlotRange seconds, Second unit);

/// Moves each episode around which its path crossed no other carrier to a row that names none. `answer` has path rows
/// with their episodes.
void narrow_crossings(Source& cluster, const config::History& history, results::Answer answer, const Errand& errand,
                      Source::Answered done);

}  // namespace sojourn::reports
