// Looks after the disk about once a second: saves what the collector must remember, then deletes what it need not.
#pragma once

#include "cluster/judging/shard_roles.h"
#include "cluster/upkeep/room_forecast.h"

namespace sojourn::cluster {

/// What a collector knows when it starts with neither etcd nor a peer in reach (docs/formats/input.md).
struct Memory {
  std::string name;
  std::map<Shard, ShardRecord> records;
  /// Grows with every save, and is then written to the registry. A disk with a lower one has been put back in time.
  uint64_t generation = 0;
  ShardSet intact = 0;
  Second losses_before = earliest_slot;
  Nanos running_for{};
  std::vector<ProbeLiveness::Wait> waits;
};

struct Recalled {
  Memory memory;
  SharedBytes charter;  ///< Empty on a new disk.
};

/// Blocks. Refuses another collector's disk. Damage counts as an empty disk that is not intact. A disk that was
/// restored from a backup has no members of its own, and takes `founders`.
[[nodiscard]] Result<Recalled> recall(Disk& disk, const std::string& name, const std::vector<Seat>& founders);

/// Fails if neither of the two small files reads. What a start cannot read stays unknown until the next, so it must not
/// go on while the whole disk fails.
[[nodiscard]] Result<> check_that_it_reads(Disk& disk);
/// Whether a collector vouches for anything on the strength of this file. Others may lie in its folder too.
[[nodiscard]] bool holds_saved_data(const std::string& name);
/// Makes the next collector that starts on this disk catch up before it vouches for anything.
[[nodiscard]] Result<> doubt_disk(Disk& disk);

/// No collector starts on a disk that has this file.
inline const std::string restoring_file = "restoring";
/// Gives a disk that holds a backup's results its charter, and lets a collector start on it.
[[nodiscard]] Result<> finish_restoring(Disk& disk, Charter charter);
/// Whether finish_restoring() gave it this charter, and no collector has run on it since.
[[nodiscard]] bool is_just_restored(Disk& disk, Charter charter);

class DiskUpkeep {
 public:
  struct Parts {
    Loop& loop;
    Disk& disk;
    store::InputStore& store;
    store::Archive& archive;
    Agreement& agreement;
    Peers& peers;
    Intake& intake;
    Chains& chains;
    ProbeLiveness& liveness;
    ShardRoles& roles;
    const Outboxes& outboxes;
  };

  /// `own_cap_bytes` is the cap on results in the network file with which this collector was started.
  DiskUpkeep(const Parts& parts, Memory memory, std::optional<uint64_t> own_cap_bytes);

  [[nodiscard]] uint64_t free_bytes() const { return free_bytes_; }
  [[nodiscard]] const std::vector<std::string>& problems() const { return problems_; }

 private:
  void check_generation();
  [[nodiscard]] bool knows_its_shards() const;
  void hurry();
  void keep_after(Nanos delay);
  void keep();
  void forecast_room();
  /// Those that are no longer held here, and whose replicas have caught up.
  [[nodiscard]] ShardSet moved_shards() const;
  void drop_moved_shards();
  [[nodiscard]] bool knows_newest_charter() const;
  [[nodiscard]] config::Retention retention() const;
  void maintain_archive();

  Parts the_;
  Memory memory_;
  std::optional<uint64_t> own_cap_bytes_;
  uint64_t restored_version_ = 0;  // The newest network file when this disk was restored from a backup, if it was.
  Timer next_;                     // Unset while a save is under way.
  bool hurried_ = false;
  bool checked_ = false;
  bool put_back_ = false;
  bool marked_ = false;  // As restored from a backup.
  bool offering_ = false;
  Nanos kept_at_{};
  Nanos current_until_{};  // By the last read of etcd.
  uint64_t free_bytes_ = 0;
  RoomForecast forecast_;
  std::vector<std::string> problems_;
  std::optional<Error> archive_problem_;
};

}  // namespace sojourn::cluster
