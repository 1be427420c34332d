// The overdue seconds in whose input a collector may yet find a notice.
#pragma once

#include "base/range_set.h"

namespace sojourn::cluster {

struct Unscouted {
  RangeSet all;
  /// Those with unread input that came on time. In a calm cluster its notices would have reached live probes within the
  /// loss wait, as those of a backlog would not.
  RangeSet owed;

  Unscouted& operator|=(const Unscouted& other) {
    all |= other.all;
    owed |= other.owed;
    return *this;
  }

  /// A beat has one set for both (docs/formats/peers.md). The seconds that are not owed are listed again beyond the end
  /// of time, so a release that does not know of this ignores them, and owes all of its own.
  [[nodiscard]] RangeSet for_a_beat() const {
    RangeSet seconds = all;
    for (const SlotRange range : (all - owed) & SlotRange{0, latest_slot - 1})
      seconds.add({range.begin + listed_again_from, range.end + listed_again_from});
    return seconds;
  }

  [[nodiscard]] static Unscouted from_a_beat(const RangeSet& seconds) {
    Unscouted unscouted{.all = seconds & SlotRange{earliest_slot, latest_slot}};
    unscouted.owed = unscouted.all;
    for (const SlotRange range : seconds) {
      if (range.begin >= listed_again_from)
        unscouted.owed -= SlotRange{range.begin - listed_again_from, range.end - listed_again_from};
    }
    return unscouted;
  }

  static constexpr Second listed_again_from = latest_slot + 1;
};

}  // namespace sojourn::cluster
