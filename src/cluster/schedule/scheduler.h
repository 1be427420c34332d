// Hands out a collector's threads and memory, in one fixed order (docs/load.md). Every part that has work to start asks
// here, and none judges for itself how busy the collector is. Use only on the loop's thread.
#pragma once

#include <array>
#include <map>
#include <string>

#include "base/loop.h"
#include "batch/link/allowance.h"
#include "cluster/schedule/busy_time.h"
#include "cluster/schedule/overload.h"
#include "cluster/schedule/piece_size.h"

namespace sojourn::cluster {

/// The first three share the matching threads, in this order.
enum class Work : uint8_t {
  scouts,   ///< Searching live input for what other lanes must know within the loss wait.
  live,     ///< Matching and committing the seconds that can still be on time.
  backlog,  ///< Saving and matching older seconds.
  stream,   ///< Readers who follow final rows.
  repair,   ///< Copying input and history to other collectors, and to backups.
  queries,  ///< All other readers.
};

/// Each has places of its own, so that no scan holds up the newest rows.
enum class QueryWeight : uint8_t { path_stream, light, heavy, survey };

/// While the process holds more than this, such work goes one piece at a time.
[[nodiscard]] size_t memory_ceiling(Work work, MemoryBudget budget);

struct Resources {
  size_t matching_threads = 2;
  MemoryBudget memory;
  MemoryGauge* gauge = nullptr;
  size_t survey_threads = 2;
};

class Scheduler {
 public:
  /// The peers in reach.
  struct Others {
    /// The next five are of its trio: the peers that share a shard with it.
    int count = 0;
    bool strained = false;
    bool late = false;
    Second lag = 0;
    bool has_backlog = false;
    batch::Thinning thinning;  ///< The most that any needs, since every probe feeds them all.
  };

  Scheduler(Loop& loop, const Resources& resources);

  static constexpr Nanos tick_period = 50ms;

  // What it is told.

  /// Call every `tick_period`. A late call shows that the loop is overloaded.
  void tick();
  /// Live seconds wait for `late_shards`, the slowest of which is `lag` behind.
  void note_matching(int late_shards, Second lag, bool has_backlog = false);
  void note_others(const Others& others);
  /// A live report was answered this long after it came.
  void note_live_save(Nanos took);

  // Threads for matching.

  [[nodiscard]] size_t matching_threads() const { return resources_.matching_threads; }
  [[nodiscard]] bool has_thread_for(Work work) const;
  /// Of those for verdicts. Scouts have one more, so that verdicts cannot hold them up.
  [[nodiscard]] size_t free_threads() const;
  void begin_job(Work work);
  /// `line` numbers the live jobs that can only run one after another.
  void end_job(Work work, uint64_t line, Nanos took);
  /// Its loop or some shard is late, or has just been. Provisional rows are then made only when asked for.
  [[nodiscard]] bool is_strained() const { return now() < strained_until_; }
  /// Whether it has had time to spare for long enough to take a shard off a peer.
  [[nodiscard]] bool can_take_more() const;
  /// Whether it may match a shard beside the replica that acts, which has made nothing final for a while.
  [[nodiscard]] bool can_step_in(bool actor_is_late) const;
  /// Whether input from the rest of the trio may well be late, with nothing wrong here.
  [[nodiscard]] bool expects_slow_peers() const { return others_.strained; }

  // Probes.

  [[nodiscard]] batch::Allowance allowance() const;

  // Repairs and readers.

  [[nodiscard]] bool gives_way(Work work) const;
  /// Sizes the next piece from a peer whose load is `source`, and returns how long to rest before asking for it.
  [[nodiscard]] Nanos end_piece(PieceSize& size, Nanos took, const Load& source) const;
  [[nodiscard]] Nanos rest_before_backup_piece() const;
  [[nodiscard]] bool has_place_for(Work work, QueryWeight weight, Nanos waited) const;
  /// How many shards all surveys together may read at once. It leaves a place for the first shard of another.
  [[nodiscard]] size_t threads_for_surveys() const;
  void begin_query(QueryWeight weight, Work work = Work::queries);
  void end_query(QueryWeight weight, Nanos took, Work work = Work::queries);
  /// The most rows that there is room for in one page.
  [[nodiscard]] uint32_t rows_for_a_page() const;
  /// Whether a query may have provisional rows made from the disk.
  [[nodiscard]] bool matches_for_queries() const;

  // Memory.

  [[nodiscard]] const MemoryBudget& budget() const { return resources_.memory; }
  /// What live work has the time for. The process passes its budget rather than do more.
  [[nodiscard]] Saving saving() const;
  /// Less while memory is short, unless time is too.
  [[nodiscard]] MemoryBudget budget_for_caches() const;
  [[nodiscard]] size_t resident_bytes() const { return resident_bytes_; }
  /// Whether `work` may take this much more.
  [[nodiscard]] bool has_bytes_for(Work work, size_t bytes = 0) const;
  /// They count as resident until the next tick measures them.
  void take_bytes(size_t bytes) { resident_bytes_ += bytes; }
  /// Whether joins of this size that were dropped could stay in memory again, with a margin.
  [[nodiscard]] bool has_lasting_room_for(size_t bytes) const;
  [[nodiscard]] bool is_large(size_t join_bytes) const { return join_bytes > budget().bytes / 4; }
  /// `largest_bytes` are those of the lane whose live joins take the most.
  void note_joins(uint32_t shards_without_memory, size_t largest_bytes);
  [[nodiscard]] uint32_t shards_without_memory() const { return shards_without_memory_; }
  /// Is to drop joins of about this many bytes. Returns how many it could.
  std::function<size_t(size_t)> make_room = [](size_t) { return 0; };

  // What others are told.

  [[nodiscard]] Load load() const;
  /// For the status, to follow the collector's name.
  [[nodiscard]] std::vector<std::string> problems() const;

 private:
  struct Places {
    size_t taken = 0;
    Nanos rested_at{};
  };

  [[nodiscard]] Nanos now() const { return loop_.steady_now(); }
  void note_strain(const std::string& why);
  [[nodiscard]] bool stream_needs_the_threads() const;
  void watch_memory();
  void free_scratch();
  [[nodiscard]] size_t bytes_promised_to_queries() const;
  void weigh_overload();

  Loop& loop_;
  Resources resources_;
  Others others_;
  Nanos ticked_at_;
  Nanos strained_until_{};
  Nanos full_until_{};
  Nanos trio_late_until_{};
  Nanos quiet_until_{};
  Second lag_ = 0;
  bool has_backlog_ = false;
  std::optional<Nanos> saves_slow_since_;  // Every live report since has been slow to save.
  Nanos saves_slow_until_{};
  size_t scout_jobs_ = 0;
  size_t live_jobs_ = 0;  // With those.
  size_t backlog_jobs_ = 0;
  Nanos backlog_job_began_{};
  size_t streams_ = 0;
  Nanos stream_slow_until_{};
  std::array<Places, 4> places_{};  // By QueryWeight.

  size_t resident_bytes_ = 0;
  size_t largest_join_bytes_ = 0;
  bool giving_back_ = false;
  Nanos short_of_time_until_{};
  Nanos busy_until_{};
  Nanos gave_back_at_{};
  Nanos made_room_at_{};
  Nanos freed_scratch_at_{};
  Nanos large_joins_until_{};
  uint32_t shards_without_memory_ = 0;

  Overload overload_;
  // These are since it was last given a reading.
  Nanos weighed_at_;
  Second worst_lag_ = 0;
  std::optional<Nanos> quickest_save_;
  bool lacked_memory_ = false;
  bool was_without_backlog_ = false;
  BusyTime all_threads_live_;
  std::map<uint64_t, Nanos> line_times_;
  size_t unbroken_live_jobs_ = 0;  // They have run for all of that time.
  int ticks_ = 0;
  int delayed_ticks_ = 0;
};

}  // namespace sojourn::cluster
