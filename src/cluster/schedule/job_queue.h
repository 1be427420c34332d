// Hands the matching threads their work, in one strict order: scouts, live seconds, and then the backlog. Within each,
// the oldest second goes first (docs/load.md).
//
// The unit of work is an errand, which is some seconds of one lane. A thin lane's takes microseconds, so a job is as
// many errands as make a few milliseconds. No job runs for long, so nothing needs to be held back for what may come
// next. Use only on the loop's thread.
#pragma once

#include <map>

#include "cluster/schedule/scheduler.h"
#include "store/inventory.h"

namespace sojourn::cluster {

using store::all_shards;
using store::each;
using store::has;
using store::only;
using store::Shard;
using store::ShardSet;

using IsTimeUp = std::function<bool()>;

struct Errand {
  uint32_t lane_index = 0;
  Nanos expected{};  ///< That it takes.
  /// Runs off the loop, unless the errands before it have used up the job's time.
  std::function<void(const IsTimeUp&)> work;
  Task done;  ///< Runs on the loop in any case.
};

/// One shard's errands.
class ErrandSource {
 public:
  struct Offer {
    Second second = 0;
    Nanos least_expected{};
    bool is_slow = false;  ///< The lane's last errand of this kind held its thread for long.
  };

  virtual ~ErrandSource() = default;

  /// The first that could start now.
  [[nodiscard]] virtual std::optional<Offer> offer(Work work) const = 0;
  /// That one, with no more than fits in `room` unless it cannot be less.
  [[nodiscard]] virtual Errand take(Work work, Nanos room) = 0;
};

class JobQueue {
 public:
  /// A job that takes this long has lost its disk.
  static constexpr Nanos hung_after = 10s;

  /// `sources` are by shard. `on_room` is called when a job has ended.
  JobQueue(Loop& loop, Scheduler& scheduler, std::vector<ErrandSource*> sources, Task on_room)
      : loop_(loop), scheduler_(scheduler), sources_(std::move(sources)), on_room_(std::move(on_room)) {}

  /// Starts jobs until the threads or the errands run out.
  void hand_out();
  /// Those with an errand in a job that has not come back. If no thread is left, all.
  [[nodiscard]] ShardSet hung() const;

 private:
  struct Job {
    Work work{};
    ShardSet shards = 0;
    Nanos began{};
  };

  /// The shard among these whose errand is next.
  [[nodiscard]] std::optional<Shard> next(Work work, ShardSet shards, Nanos room) const;
  [[nodiscard]] bool would_take_the_last_thread(Work work, Shard shard) const;
  void start(Work work, Shard first);

  Loop& loop_;
  Scheduler& scheduler_;
  std::vector<ErrandSource*> sources_;
  Task on_room_;
  std::map<uint64_t, Job> running_;
  uint64_t jobs_ = 0;
  int patience_ = 1;  // In multiples of `hung_after`.
};

}  // namespace sojourn::cluster
