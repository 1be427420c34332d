#include "cluster/recovery/confirmers.h"

#include <algorithm>

namespace sojourn::cluster {

bool has_heard_confirmers(const Agreement& agreement, const Peers& peers, const ProbeRuns& probe_runs,
                          const ProbeLiveness& liveness, bool is_veteran) {
  if (std::ranges::any_of(peers.all(), [](const Peer* peer) { return peer->reachable && peer->condition.synced; }))
    return true;
  if (!agreement.founded()) return false;
  const bool has_results = blocks_in(agreement.records()) > 0;
  size_t at_work = 0;
  size_t heard = 0;
  for (const config::Probe& probe : agreement.timeline()->newest()->probes) {
    const ProbeRuns::Page* page = probe_runs.page(probe.id);
    const bool is_known = page != nullptr && !page->runs.empty();
    const bool may_run =
        is_known ? !ends_a_replay(page->runs) : has_results && !(is_veteran && probe_runs.was_on_disk());
    if (!may_run || agreement.charter().retired.contains(probe.id)) continue;
    ++at_work;
    const ProbeLiveness::Heard* last = liveness.heard(probe.id);
    if (last == nullptr || !agreement.charter().reign.takes(last->status)) continue;
    heard += last->status.milestone.seal != 0 || !has_results ? 1 : 0;
  }
  return 2 * heard >= at_work;
}

}  // namespace sojourn::cluster
