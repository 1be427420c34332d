// In which seconds a path worked, and each of its watches.
//
// Senders fall silent in an outage, so a share of packets hides it: a path that is dead for half a minute may lose
// seven. As in ITU-T Y.1540, time is unavailable when the share lost in it passes a threshold. But here nobody sends on
// a schedule, so a silent second must take its state from the seconds around it, and those may lie in another roll-up.
// A roll-up therefore keeps each second's state, a few bits, and only the finished row counts seconds.
#pragma once

#include "match/verdict.h"
#include "results/legacy/old_reckoner.h"

namespace sojourn::results {

/// Silent if its samples tell nothing.
[[nodiscard]] Health health_of(const match::WatchTally& watch);

/// The seconds in which one watch had samples on one path.
struct WatchedSeconds {
  struct Failure {
    Second time = 0;
    uint64_t sent = 0;
    uint64_t lost = 0;
  };

  uint32_t id = 0;  ///< As in match::WatchTally.
  SecondStates states;
  std::vector<Failure> failures;  ///< The counts of those that were down, in order.
};

/// Parts may come in any order. After adding, call settle() before reading or writing it.
class Timeline {
 public:
  using Fates = results::Fates;

  void clear(uint64_t unrecorded_seconds = 0) {
    states_.clear();
    watches_.clear();
    old_until_.reset();
    unrecorded_ = unrecorded_seconds;
  }
  void add(Second time, const Fates& fates);
  void add_watch(Second time, const match::WatchTally& watch);
  void add(const Timeline& other);
  void settle();
  [[nodiscard]] bool empty() const { return states_.empty(); }
  [[nodiscard]] bool has_unrecorded() const { return unrecorded_ > 0; }
  [[nodiscard]] bool has_old_time() const { return old_until_.has_value(); }
  [[nodiscard]] const SecondStates& states() const { return states_; }
  /// In order of id.
  [[nodiscard]] std::span<const WatchedSeconds> watches() const { return watches_; }

  /// `end` is that of the row's interval. The silent seconds in `left_out` are cut out of time. `old_rules` apply only
  /// to old time.
  [[nodiscard]] Reckoning reckon(Second end = 0, OldRules old_rules = {}, const RangeSet& left_out = {}) const;
  [[nodiscard]] Availability availability(Second end, uint32_t one_in) const { return reckon(end, {one_in}).sum; }
  [[nodiscard]] std::vector<Outage> outages() const { return reckon().outages; }
  /// A copy in which the silence after each range of `left_out` is suspect, if `there` shows the path down at its end.
  /// It is unknown if traffic had left for another carrier.
  [[nodiscard]] Timeline after(const RangeSet& left_out, const Timeline& there) const;
  /// That of one of its watches, which has the path's state where it has none of its own.
  [[nodiscard]] Timeline of(const WatchedSeconds& watch) const;

  /// `time` is the sheet's.
  void write(ByteWriter& out, Second time) const;
  void read(ByteReader& in, Second time);
  /// From a sheet before version 5.
  void read_old(ByteReader& in, Second time, bool with_vanished);

 private:
  [[nodiscard]] WatchedSeconds& watch_with(uint32_t id);
  [[nodiscard]] bool is_all_old() const;
  [[nodiscard]] bool is_ailing_before(Second time) const;
  /// Whether the circuit was in use as the time began, and traffic had left it by its end.
  [[nodiscard]] bool is_deserted_during(SlotRange time) const;

  SecondStates states_;
  std::vector<WatchedSeconds> watches_;
  /// Just after the last second that turned final under 0.6.0 or earlier. All time before it counts as old.
  std::optional<Second> old_until_;
  uint64_t unrecorded_ = 0;
};

}  // namespace sojourn::results
