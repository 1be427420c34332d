#include "cluster/gaps/term.h"

#include <algorithm>

namespace sojourn::cluster {

SlotRange term_of(const Runs& runs, const RangeSet& known, bool all_input_is_over) {
  SlotRange term{known.empty() ? latest_slot : known.hull().begin, latest_slot};
  // Batches are deleted once their seconds are final, and the oldest come last. But a gap borders on one.
  for (const auto& [incarnation, run] : runs) {
    for (const auto& [reason, slots] : run.gaps) {
      if (reason == batch::frameless_reason || slots.empty()) continue;
      term.begin = std::min(term.begin, slots.contains(earliest_slot) ? slots.begin()->end : slots.hull().begin);
    }
  }
  if (runs.empty() || !(all_input_is_over || ends_a_replay(runs))) return term;
  for (const auto& [reason, from] : current_run(runs)->second.endings) term.end = std::min(term.end, from);
  return term;
}

}  // namespace sojourn::cluster
