// The notices and vias of a tap whose probe could not write them down itself (docs/leaky-taps.md).
#pragma once

#include <map>
#include <memory>

#include "base/range_set.h"
#include "batch/batch.h"
#include "batch/traits.h"

namespace sojourn::match {

/// What a notice says, apart from when.
struct TapDoubt {
  batch::Notice::Kind kind = batch::Notice::Kind::seems_to_miss;
  batch::Trait trait = 0;
  uint8_t one_in_log2 = 0;

  auto operator<=>(const TapDoubt&) const = default;
};

inline TapDoubt doubt_of(const batch::Notice& notice) { return {notice.kind, notice.trait, notice.one_in_log2}; }
/// Those whose verdicts heed it.
[[nodiscard]] SlotRange seconds_of(const batch::Notice& notice);

/// A notice, and the probe whose tap it is about.
struct TapNotice {
  config::ProbeId probe = 0;
  batch::Notice notice;
  bool for_review = false;  ///< The probe was out of touch about then.
};

/// It is saved input: what it says of a second never changes once that second is closed.
struct Review {
  RangeSet closed;
  std::map<TapDoubt, RangeSet> doubts;  ///< The seconds of each.
  /// The third sites that the probe's paths passed (batch/transit.h), with the seconds of each list. All are closed.
  std::vector<std::pair<batch::Vias, RangeSet>> vias;

  /// Leaves the closed seconds as they are.
  void add(TapDoubt doubt, const RangeSet& seconds);
  void add(const batch::Notice& notice) { add(doubt_of(notice), seconds_of(notice)); }
  [[nodiscard]] std::vector<TapDoubt> doubts_in(Second second) const;
  /// Those that were open get these vias.
  void close(const RangeSet& seconds, const batch::Vias& their_vias);
  [[nodiscard]] std::span<const batch::Via> vias_in(Second second) const;
  /// The seconds for which adding it would change nothing.
  [[nodiscard]] RangeSet covered(TapDoubt doubt) const;
  /// Forgets all other seconds.
  void keep(SlotRange seconds);

  bool operator==(const Review&) const = default;
};

/// What a verdict does about a review that has not closed its second.
enum class OpenReview : uint8_t {
  await,    ///< It does not settle.
  presume,  ///< It settles on what the review says so far, and the caller must see to it that this stays so.
  none,     ///< The caller scouts ahead of every verdict, so no review is open and any verdict may read them.
};

using Reviews = std::map<config::ProbeId, Review>;
using ReviewsPtr = std::shared_ptr<const Reviews>;

}  // namespace sojourn::match
