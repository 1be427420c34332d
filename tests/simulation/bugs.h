// Planted bugs, which show that the checkers can fail. Each bends what passes through one of the interfaces that the
// product is handed, so the product itself has no switch for any.
#pragma once

#include <set>

#include "base/disk.h"
#include "base/level.h"
#include "batch/batch.h"
#include "fakes/world.h"
#include "results/query.h"
#include "simulation/outcome.h"

namespace sojourn::simulation {

// clang-format off
BOOST_DEFINE_FIXED_ENUM_CLASS(Bug, uint8_t,
    none,
    acknowledge_before_sync,  // A collector never syncs its input.
    acknowledge_on_arrival,   // A collector acknowledges before it has made any copy.
    serve_before_commit,      // A collector calls rows final once nothing in them is pending.
    assume_swaps_win,         // A collector takes every swap to have won.
    dawdle_over_swaps,        // A collector waits some seconds before each swap.
    overrate_links,           // Everyone takes the links to be ten times as fast as they are.
    ignore_health,            // Collectors drop the unhealthy ranges of batches.
    count_a_resend,           // The records of a batch that comes twice count again, with the next batch.
    trust_clocks,             // Collectors take declared clocks to be exact.
    spool_without_sync,       // A probe never syncs its spool.
    misread_as_damage,        // A probe takes a read that fails for damage.
    endings_close_all,        // A stream that has ended speaks for all time until its next run is heard.
    ignore_zones,             // Collectors take each of them to fail alone.
    speak_too_soon,           // A collector uses its newest level before that is in force.
    give_no_milestones)       // Probes cannot tell that the cluster has gone back.
// clang-format on

/// Syncs nothing whose name starts with `prefix`. `disk` must outlive it.
[[nodiscard]] std::unique_ptr<Disk> without_sync(Disk& disk, std::string prefix);
/// Gives zeros where a read fails.
[[nodiscard]] std::unique_ptr<Disk> without_read_errors(Disk& disk);
/// Sends all but the hello at that level.
[[nodiscard]] std::unique_ptr<Connection> speaking_at(Level level, std::unique_ptr<Connection> connection);
[[nodiscard]] std::unique_ptr<Registry> bend_registry(Bug bug, fakes::Host& host);
[[nodiscard]] config::NetworkPtr bend_network(Bug bug, config::NetworkPtr network);
void bend_answer(Bug bug, results::Answer& answer);

/// Bends the batches that collectors receive.
class BatchBender {
 public:
  explicit BatchBender(Bug bug) : bug_(bug) {}
  void bend(batch::Batch& batch);

 private:
  void count_resends(batch::Batch& batch);

  Bug bug_;
  std::set<std::pair<config::ProbeId, Slot>> received_;
  std::map<config::ProbeId, batch::Batch> resent_;
};

}  // namespace sojourn::simulation
