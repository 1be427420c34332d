// Three collectors and three live sites, of which a backup can be taken at any moment.
#pragma once

#include "base/record_file.h"
#include "cluster/rig_test.h"
#include "cluster/upkeep/disk_upkeep.h"

namespace sojourn::cluster {

struct Restoring : Rig {
  explicit Restoring(const std::function<void(Rig&)>& first = [](Rig&) {}) : Rig(1, 3, 3) {
    first(*this);
    all_go_live();
    world.run_for(12s);
  }

  /// What `restore` would make of a backup that is taken now.
  std::unique_ptr<fakes::FakeDisk> backup() {
    auto disk = servers["c1"].disk->clone();
    const Charter charter = or_throw(decode_charter(or_throw(load_whole(*disk, "charter"))->view()));
    for (const FileInfo& file : or_throw(disk->list(""))) {
      if (!file.name.starts_with("results/")) or_throw(disk->remove(file.name));
    }
    or_throw(finish_restoring(*disk, charter));
    return disk;
  }

  void lose_etcd_and_power() {
    for (const auto& [name, server] : servers) crash(name, false);
    world.etcd().entries.clear();
  }

  void start_all() {
    for (const auto& [name, server] : servers) start(name);
  }

  const std::string dead = "s2-h";
};

}  // namespace sojourn::cluster
