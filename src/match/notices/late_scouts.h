// A collector that falls behind in scouting says so to every probe, since its notices may miss the loss wait. Losses of
// those seconds then wait for the tap's review (journal/late-scouts.md).
#pragma once

#include "batch/batch.h"

namespace sojourn::match {

[[nodiscard]] inline batch::Notice word_of_late_scouts(SlotRange slots) {
  return {slots, batch::Notice::Kind::late_scouts};
}

[[nodiscard]] inline bool is_of_late_scouts(const batch::Notice& notice) {
  return notice.kind == batch::Notice::Kind::late_scouts;
}

}  // namespace sojourn::match
