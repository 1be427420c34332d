// A whole path repeats the trouble of its parts. It makes an incident only of what they do not show.
#pragma once

#include "reports/incidents/incident.h"
#include "reports/incidents/spates.h"

namespace sojourn::reports {

[[nodiscard]] bool lists_its_sites(std::span<const PathHit> paths, const results::Row& row);

/// Whether it only repeats the incidents at its sites, and its own path's `parts`. `edges` are its path's items of
/// `end_to_end`. Its edge probe sent `tunnelled` samples past no hand-off.
[[nodiscard]] bool is_explained(const Item& item, std::span<const Incident> incidents, const Items& parts = {},
                                const Items& edges = {}, uint64_t tunnelled = 0);

/// Whether it lost clearly more than its `parts` seem to have, though their samples may be too few to be sure of that.
[[nodiscard]] bool may_exceed_its_parts(const Item& item, const Items& parts);

/// For an item of end_to_end that is left out as a repeat. With a blind hand-off, no other segment shows its path.
void note_its_path(const Item& item, std::span<Incident> incidents);

/// Beside a tunnel, `egress` cannot tell the first and last seconds of its own outage. If that is most of an outage in
/// `end_to_end`, and no other part of the path had trouble, it takes the times and counts of the whole.
void complete_egress_outage(const Item& whole, const Items& parts);

}  // namespace sojourn::reports
