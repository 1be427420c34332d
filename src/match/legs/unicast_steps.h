// Books a unicast packet's journey, but no step that its sightings leave in doubt
// (docs/routes.md#where-a-packet-was-lost).
//
// A hub that saw one frame of a packet either saw it come, or missed that and saw it go. Where its taps may miss
// frames, the packet's ways are listed as a group's are. Where they are sound, a leg from it needs a coming to be
// believed.
#pragma once

#include "match/legs/step_book.h"

namespace sojourn::match {

/// `journey` is the whole of the packet's, and `ruling` is as for StepBook::add_steps(). False if it booked other steps
/// than the journey's.
bool book_unicast(StepBook& book, Itinerary& itinerary, const Burst& burst, const Journey& journey,
                  const Packet* ruling);

/// For a frame of identical packets at a hub that saw only one side of them: why it may be of either side.
[[nodiscard]] std::optional<Blindness> doubt_of_its_side(const Itinerary& itinerary, const Burst& twins,
                                                         const Visit& frame, Time slack);

}  // namespace sojourn::match
