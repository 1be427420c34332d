// One collector (docs/cluster.md). It touches the world only through what it is handed, so a seed can replay it.
#pragma once

#include "base/disk.h"
#include "base/registry.h"
#include "cluster/service.h"

namespace sojourn::cluster {

struct CollectorSettings {
  Member self;  ///< Its address is the one to listen on.
  /// These two found the cluster if the registry has none. After that the registry's members and network count.
  std::vector<Member> founders;
  config::NetworkPtr network;
  unsigned cores = 8;  ///< Matching leaves one of them to the loop.
  /// The loop on which the transport hands over probes' connections, if that is not the collector's own.
  Loop* probe_loop = nullptr;
  /// By founder. The network file gives the zones of those that are not here.
  std::map<std::string, std::string> zones;
  MemoryBudget memory;
  MemoryGauge* gauge = nullptr;  ///< With none, only the queues and caches keep to the budget.
  Levels levels = levels_of_this_release();
};

/// How often to read probes' sockets. Collectors keep the same beat, so that each disk syncs once for all of them.
[[nodiscard]] Nanos input_beat(const config::Network& network);
[[nodiscard]] unsigned matching_threads(const CollectorSettings& settings);

/// Use only on the loop's thread. Stop the loop before destroying it.
class Collector : public Service, public batch::ReportSink {
 public:
  /// Reads the disk, which blocks, then listens for probes, peers and administrators.
  [[nodiscard]] static Result<std::unique_ptr<Collector>> start(Loop& loop, Disk& disk, Transport& transport,
                                                                Registry& registry, const CollectorSettings& settings);

  /// For the status: when its first certificate runs out, and the warning if that is soon.
  virtual void note_certificate(Second expires, std::optional<std::string> warning) = 0;
  /// Likewise, how each of etcd's members fares.
  virtual void note_etcd_members(std::vector<EtcdMember> members) = 0;
};

}  // namespace sojourn::cluster
