// What a collector offers its readers.
#pragma once

#include <atomic>
#include <functional>
#include <set>

#include "base/etcd_member.h"
#include "batch/link/report_sink.h"
#include "cluster/former_files.h"
#include "cluster/schedule/load.h"
#include "results/query.h"

namespace sojourn::cluster {

struct ProbeView {
  std::string name;
  std::string site;
  bool retired = false;
  std::string collector;                 ///< The one that last heard from it.
  std::optional<Nanos> silent_for;       ///< Unset if it was never heard.
  std::optional<Slot> reported_through;  ///< The end of its newest batch.
  batch::ProbeStatus status;
};

struct CollectorView {
  std::string name;
  Endpoint address;
  bool reachable = false;
  bool ready = false;
  bool reaches_etcd = false;
  uint32_t shards_held = 0;
  uint32_t shards_led = 0;
  uint32_t shards_catching_up = 0;
  uint64_t input_bytes = 0;  ///< On disk.
  uint64_t result_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t batches_saved = 0;  ///< This and what follows count from the process's start.
  uint64_t batches_refused = 0;
  uint64_t batches_too_late = 0;  ///< Their seconds were final before they came.
  uint64_t records_received = 0;
  uint64_t blocks_committed = 0;
  uint64_t swaps_lost = 0;
  std::optional<Second> certificate_expires;  ///< The first of its certificates and authorities.
  std::string zone;                           ///< Empty if it has none.
  Load load;
  uint64_t memory_bytes = 0;  ///< Resident.
  uint64_t memory_budget_bytes = 0;
  uint32_t shards_without_memory = 0;  ///< Their joins are dropped, and read again every few seconds.
  std::string release;                 ///< This and the next are known only if it is reachable.
  Levels levels;
};

/// Why a lane has seconds that are overdue.
struct Holdup {
  std::string site;
  std::string other_site;
  Second since = 0;
  std::vector<std::string> waiting_for;
  std::string why;
};

struct DegradedPath {
  std::string src_site;
  std::string dst_site;
  std::string blame;
};

/// The first two say how many more may fail, whichever they are. Below 0 too many have. Unset while it is not known.
struct Margin {
  std::optional<int> collectors;
  std::optional<int> etcd_members;
  std::vector<uint32_t> shards_short_of_copies;  ///< A replica is out of reach, cannot save or is catching up.
  std::vector<std::string> problems;             ///< Those of the status's that name what is spent.
};

/// How far an upgrade has come (docs/formats/levels.md).
struct LevelView {
  Level in_force = first_level;
  std::optional<Level> next;  ///< Once some collector or probe has it.
  /// Those not known to have `next`. With no next, the probes that lack the one in force.
  std::vector<std::string> lagging_collectors;
  std::vector<std::string> lagging_probes;
};

struct Status {
  std::string answered_by;
  Nanos now{};
  uint64_t network_version = 0;
  std::optional<Second> newest_final;       ///< On any path.
  std::optional<Second> newest_row;         ///< The latest second that has a final row.
  std::optional<Second> oldest_unfinished;  ///< On any path.
  std::vector<ProbeView> probes;
  std::vector<CollectorView> collectors;
  std::vector<Holdup> holdups;
  std::vector<DegradedPath> degraded;
  std::vector<std::string> problems;
  uint64_t unlisted_holdups = 0;  ///< This and the next count what the lists have no room for.
  uint64_t unlisted_degraded = 0;
  std::vector<EtcdMember> etcd_members;
  Margin margin;
  batch::Thinning thinning;  ///< What probes are asked for.
  LevelView level;
  /// Too few of the others have just echoed it for it to know what the probes have reported.
  bool is_out_of_touch = false;
  /// Another collector may have committed to these in the last two minutes.
  std::set<results::Shard> shards_lately_led_elsewhere;
  /// On the steady clock. All that it has from other collectors was said after this.
  Nanos others_heard_after = Nanos::max();
  RangeSet multicast_seconds;  ///< In which some probe warned of multicast that is not measured.
};

/// Whether it sums or ranks a long period, all in one page. That may take any time.
[[nodiscard]] inline bool is_survey(const results::Query& query) {
  constexpr Second longest_glance = 600;
  return !query.after && (query.step == 0 || query.step > longest_glance || query.order != results::Order::time) &&
         query.end - longest_glance > query.start;
}

/// Of one survey. Any thread may use it.
struct Progress {
  std::atomic<double> share = 0;         ///< Of the work, from 0 to 1.
  std::atomic<bool> is_dropped = false;  ///< Set it to get an unfinished answer soon.
};
using ProgressPtr = std::shared_ptr<Progress>;

[[nodiscard]] inline results::Omission dropped_reading() {
  return {"what was still to be read when its reader left; ask again", results::Omission::Kind::unfinished};
}

/// Called on the loop.
struct CommitEvents {
  /// Some shard, held here or not, has a new head.
  std::function<void()> on_final;
  /// The verdicts of a block that this collector proposed and saw commit. They have the newly final segments, and of
  /// flows only those of watches.
  std::function<void(std::vector<std::shared_ptr<const match::Verdict>>)> on_own_commit;
};

/// Use only on the loop's thread. Every call is answered once, and but for a long query within a few seconds.
class Service {
 public:
  virtual ~Service() = default;

  /// Covers the whole cluster, and names what it could not reach.
  virtual void query(results::Query query, std::function<void(results::Answer)> done,
                     ProgressPtr progress = nullptr) = 0;
  virtual void status(std::function<void(Status)> done) = 0;
  [[nodiscard]] virtual CollectorView self() const = 0;
  /// The newest version.
  [[nodiscard]] virtual config::NetworkPtr network() const = 0;
  /// Every version that the cluster still keeps.
  [[nodiscard]] virtual config::History history() const = 0;
  /// Those, and the ones that only old reports need.
  [[nodiscard]] virtual NetworkFiles network_files() const = 0;
  /// Replaces the one listener.
  virtual void watch_commits(CommitEvents events) = 0;
};

}  // namespace sojourn::cluster
