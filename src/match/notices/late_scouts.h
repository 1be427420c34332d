// A collector that falls behind in scouting says so to every probe, since its notices may miss the loss wait. Losses of
// those seconds then wait for the tap's review (journal/late-scouts.md).
#pragma once

#include "batch/batch.h"

namespace sojourn::match {

/// It travels as a notice that names no host, and so doubts no packet. Probes do not prolong that kind.
[[nodiscard]] inline batch::Notice word_of_late_scouts(SlotRange slots) {
  return {slots, batch::Notice::Kind::host_elsewhere};
}

[[nodiscard]] inline bool is_of_late_scouts(const batch::Notice& notice) {
  return notice == word_of_late_scouts(notice.slots);
}

}  // namespace sojourn::match
