// A shard's settled rows on their way into a block. While none can be committed they wait in files, so that an outage
// of etcd takes next to no memory, and nothing is judged twice.
#pragma once

#include "cluster/commit/finding.h"

namespace sojourn::cluster {

/// What one job settled of one lane's second. It turns final whole, or is judged again.
struct Settlement {
  Question question;
  match::SegmentSet segments = 0;
  bool reads_gaps = false;
  uint64_t job = 0;
  std::array<store::SettledRowsPtr, 2> rows;  ///< By direction. Null where there are none.
};

using SecondsByLaneIndex = std::map<uint32_t, RangeSet>;

class SettledQueue {
 public:
  /// Takes the place of what older jobs found for the segments that it was asked. `job` grows with the time at which
  /// the finding's input was surveyed. The `final` segments have turned so since.
  void add(const Finding& finding, uint64_t job, match::SegmentSet final);
  void remove_final(const store::FinalRanges& final);
  /// Gives up whatever has any of these rows, which cannot be read.
  void drop(std::span<const store::SettledRowsPtr> rows);
  /// Gives up the oldest that are not live, until the rest fit their share of memory.
  void trim(Second live_from);
  /// Gives up all that are in files.
  void drop_spilled();
  /// The seconds of all that was given up since the last call, and must be judged again.
  [[nodiscard]] SecondsByLaneIndex take_dropped() { return std::exchange(dropped_, {}); }
  [[nodiscard]] const SecondsByLaneIndex& dropped() const { return dropped_; }

  [[nodiscard]] std::vector<store::SettledRowsPtr> in_memory() const;
  /// Puts each value in the place of its key.
  void replace(const std::map<store::SettledRowsPtr, store::SettledRowsPtr>& rows);

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  /// So much awaits a commit that judging more of the backlog would only fill memory.
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] uint64_t spilled_bytes() const { return spilled_bytes_; }
  /// Calls `visit` with the lane's, in order of time.
  void for_each(uint32_t lane_index, SlotRange seconds, const std::function<void(const Settlement&)>& visit) const;
  /// The same with every lane's.
  void for_each(SlotRange seconds, const std::function<void(const Settlement&)>& visit) const;
  /// The newest first: all live ones that are in memory, and about `backlog_bytes` of the others. One for a lane and
  /// second.
  [[nodiscard]] std::vector<Settlement> next_block(Second live_from, int64_t backlog_bytes = 1 << 20) const;

 private:
  using Entries = std::multimap<std::pair<uint32_t, Second>, Settlement>;

  /// Adds its bytes to the sums, or with a `sign` of -1 takes them off.
  void count(const Settlement& settlement, int sign);
  /// Unless all of it is `replaced`, it counts as given up, with the later ones of its second, which may rest on it.
  Entries::iterator erase(Entries::iterator entry, match::SegmentSet replaced = 0);

  Entries entries_;
  SecondsByLaneIndex dropped_;
  int64_t encoded_bytes_ = 0;  // In memory.
  int64_t spilled_bytes_ = 0;
};

}  // namespace sojourn::cluster
