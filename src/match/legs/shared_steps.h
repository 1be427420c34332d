// Books only the steps that all of a packet's possible ways agree on (docs/routes.md#a-receivers-way).
//
// A row's true count lies from `sent` to `sent + repeats`. So a step that every way has is in `sent`, and one that only
// some have is a repeat. It has a fate, or a delay, only if they all give it the same.
#pragma once

#include "match/legs/step_book.h"

namespace sojourn::match {

/// Why the ways are not one: a tap that may have missed the packet if only that makes them several, and otherwise the
/// network file. Its nodes are empty for the latter.
[[nodiscard]] Blindness why_several(Itinerary& itinerary, const PossibleWays& ways);

/// `ruling` is as for StepBook::add_steps().
void book_shared_step(StepBook& book, const Burst& burst, const SharedStep& step, const Packet* ruling, Blindness why);
void book_shared_steps(StepBook& book, Itinerary& itinerary, const Burst& burst, const PossibleWays& ways,
                       const Packet* ruling);

}  // namespace sojourn::match
