#include "cluster/judging/term.h"

#include <algorithm>

namespace sojourn::cluster {

SlotRange term_of(const Runs& runs, const RangeSet& known) {
  SlotRange term{known.empty() ? latest_slot : known.hull().begin, latest_slot};
  // Batches are deleted once their seconds are final, but the gap before a run's first one stays.
  for (const auto& [incarnation, run] : runs) {
    for (const auto& [reason, slots] : run.gaps) {
      if (reason != batch::frameless_reason && slots.contains(earliest_slot))
        term.begin = std::min(term.begin, slots.begin()->end);
    }
  }
  if (runs.empty()) return term;
  for (const auto& [reason, from] : current_run(runs)->second.endings) term.end = std::min(term.end, from);
  return term;
}

}  // namespace sojourn::cluster
