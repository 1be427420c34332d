// What probes offered and collectors acknowledged, seen between the report link and the collector. From it follows
// what the rows must be, whatever else happened.
#pragma once

#include <map>

#include "base/range_set.h"
#include "batch/link/report_sink.h"

namespace sojourn::simulation {

class Receipts {
 public:
  struct Account {
    std::map<Slot, batch::Batch> offered;
    RangeSet acknowledged;  ///< Batches.
    std::vector<batch::ClockEvidence> acknowledged_clocks;
    RangeSet declared_gone;
    Slot opened_at = latest_slot;  ///< The earliest end of a gap that runs from the start of the axis.
    /// Gaps that run to the end of the axis, by incarnation. Each holds until a later run is acknowledged, and counts
    /// only if all probes have fallen quiet meanwhile.
    std::map<uint64_t, SlotRange> endings;
    /// A gap was declared before the batch was acknowledged, or two runs offered it. Either outcome is right.
    RangeSet contested;
  };

  void offer(const batch::Report& report);
  void acknowledge(const batch::Report& report, Slot now);
  /// Until further notice, collectors may close whatever of the probe's they do not hold.
  void retire(config::ProbeId probe);
  /// From `slot` on, no retirement holds for a probe that runs.
  void end_retirements(Slot slot);
  /// No right clock is left to contradict the fast ones, so endings may close this much time that is yet to come.
  void allow_for_fast_clocks(Nanos lead);
  void order_revision(Second now) { ordered_in_ = now; }
  void note(const batch::Directory& directory, Second now);

  [[nodiscard]] const Account& of(config::ProbeId probe) { return accounts_[probe]; }
  /// It was healthy throughout, and its batches must count.
  [[nodiscard]] bool vouches(config::ProbeId probe, SlotRange slots);
  /// The slots of which nobody can say whether the batch counts.
  [[nodiscard]] RangeSet doubtful(config::ProbeId probe);
  /// Whether all probes fell quiet while this ending held.
  [[nodiscard]] bool may_be_the_end(SlotRange ending) const {
    return ending.end == latest_slot || quiet_.overlaps(ending);
  }
  /// The slots in which some probe did not keep every packet.
  [[nodiscard]] const RangeSet& sampled_sparsely() const { return sampled_sparsely_; }
  /// The one in force. If that was dated ahead, but its swap landed after the second, the one before it is right too.
  [[nodiscard]] std::vector<const config::Revision*> revisions_for(Second second) const;
  /// It was sampled under the probe's own file, and the one in force has other addresses.
  [[nodiscard]] bool follows_an_outdated_file(const batch::Header& header) const;

 private:
  std::map<config::ProbeId, Account> accounts_;
  std::map<config::ProbeId, Slot> retired_until_;
  std::map<uint64_t, config::Revision> revisions_;
  std::map<uint64_t, uint16_t> addresses_;  // By version.
  Second ordered_in_ = latest_slot;
  std::map<uint64_t, Second> landed_in_;  // By version, for those that were not dated before their order.
  RangeSet sampled_sparsely_;
  Slot closed_ahead_ = 0;
  Slot newest_ = earliest_slot;  // Of any probe's acknowledged batches.
  Slot newest_at_ = earliest_slot;
  RangeSet quiet_;  // The times in which that stood still for long.
};

}  // namespace sojourn::simulation
