// A notice that a hub saw packets from a site whose own taps saw none of their path. Those taps miss it unawares, or
// another site uses the site's addresses. An idle path waits for no hub, so its steps have rows only once its source's
// batches carry this word (journal/bugs/B38.md).
#pragma once

#include "batch/batch.h"

namespace sojourn::batch {

/// It passes for a notice of a host that nobody has, so a release that does not know it ignores it.
inline constexpr uint8_t unseen_departures_mark = most_one_in_log2 - 3;

[[nodiscard]] inline Notice word_of_unseen_departures(SlotRange slots) {
  return {slots, Notice::Kind::host_elsewhere, 1, unseen_departures_mark};
}

/// For a notice, or what a review keeps of one.
template <typename Word>
[[nodiscard]] bool is_of_unseen_departures(const Word& word) {
  return word.kind == Notice::Kind::host_elsewhere && word.one_in_log2 == unseen_departures_mark;
}

}  // namespace sojourn::batch
