// Which of one probe's slots the matcher holds, as a batch or as a gap.
#pragma once

#include <map>
#include <memory>
#include <span>

#include "batch/batch.h"
#include "batch/traces.h"
#include "match/input/sighting.h"

namespace sojourn::match {

/// A probe whose axis error is larger vouches for nothing. Six hours of drift at 150 ppm fit.
inline constexpr Time most_axis_error = 3'500'000;

/// How far a record may lie from its place on the axis. An error that nothing vouches for is taken generously.
[[nodiscard]] Time error_allowed(Nanos axis_error, bool assumed);

/// The doubt about some probes' places on the axis.
struct AxisError {
  Time largest = 0;
  bool assumed = false;

  void include(AxisError other) { *this = {std::max(largest, other.largest), assumed || other.assumed}; }
};

/// A hop sample that the site's other stage lacks (hop_audit.h).
struct Unshared {
  batch::HopSample sample;
  NodeSet source_at = 0;  ///< The positions, at their site, of that stage's probes that list the same host.
};

/// A batch's header, beside what every verdict asks of it.
struct Held {
  Slot slot = 0;
  int32_t axis_error = 0;  ///< As allowed.
  bool axis_assumed = false;
  bool disputes_collectors = false;
  bool troubled = false;  ///< It does not vouch for all of its slot.
  // So that one lane compares the site's clocks for all (notices/contradictions.h). No row depends on these.
  mutable bool is_compared = false;
  mutable bool is_compared_with_all = false;
  mutable bool keeps_step = true;
  mutable bool has_notice = false;
  mutable Time lie = 0;
  uint8_t one_in_log2 = 0;
  uint64_t fingerprint = 0;
  std::shared_ptr<const batch::Header> header;
  /// Once worked out from batches, which never change. Every lane of the site needs the same.
  mutable std::shared_ptr<const std::vector<Unshared>> unshared;
  mutable std::shared_ptr<const batch::Traces> traces;  ///< The header's, once a verdict has decoded them.

  /// Whether both keep the same packets of a lane whose sites have the same addresses in their network files. Where
  /// they do not, the outdated one is blind (Route::superseded). One site's probes also compare what they see of all
  /// lanes, so theirs must agree in full.
  [[nodiscard]] bool samples_like(const Held& other) const {
    const uint64_t rules = header->additions.value.rules_fingerprint;
    return fingerprint == other.fingerprint ||
           (rules != 0 && rules == other.header->additions.value.rules_fingerprint &&
            header->site != other.header->site && header->network_version != 0 && other.header->network_version != 0 &&
            header->network_version != other.header->network_version);
  }
};

class Holdings {
 public:
  /// False if the slot already has a batch. `site` is the one that the probe should be at.
  bool add(const std::shared_ptr<const batch::Header>& shared, config::SiteId site);
  /// Replaces the gap with the same start. An empty gap only removes it.
  void add(const batch::Gap& gap);
  void forget(SlotRange slots);

  /// In order. Valid until the next change.
  [[nodiscard]] std::span<const Held> batches(SlotRange slots) const {
    return {batches_.begin() + first_from(slots.begin),
            batches_.begin() + first_from(std::max(slots.begin, slots.end))};
  }
  [[nodiscard]] AxisError axis_error(SlotRange slots) const {
    AxisError error;
    for (const Held& held : batches(slots)) error.include({held.axis_error, held.axis_assumed});
    return error;
  }
  /// False if no batch has had shed bits in its header.
  [[nodiscard]] bool may_be_shed() const { return may_be_shed_; }
  /// Why a slot without a batch is unknown. Unset while it is waited for.
  [[nodiscard]] std::optional<Reason> gap_reason(Slot slot) const;
  /// The first of `slots` that is held neither way, or their end.
  [[nodiscard]] Slot first_lacking(SlotRange slots) const;

 private:
  [[nodiscard]] size_t first_from(Slot slot) const {
    if (!unbroken_) return std::ranges::lower_bound(batches_, slot, {}, &Held::slot) - batches_.begin();
    return std::clamp<Slot>(slot - first_, 0, std::ssize(batches_));
  }
  void note_change();

  std::vector<Held> batches_;
  Slot first_ = 0;
  bool may_be_shed_ = false;
  bool unbroken_ = true;             // The batches' slots follow one another from first_, as they nearly always do.
  std::map<Slot, batch::Gap> gaps_;  // By start.
  Slot gaps_end_ = earliest_slot;    // No gap reaches this slot.
};

}  // namespace sojourn::match
