// A clock source that turns wrong is first caught by a scout, often on another lane, and the notice takes a while to
// reach the probe's batches. A delay that turned final sooner would trust the source. So timed rows wait for the
// batches in which such a notice would come (docs/settling.md).
#pragma once

#include <boost/container/small_vector.hpp>

#include "match/input/window.h"

namespace sojourn::match {

/// A notice is in a live probe's batches within this time of the second whose packets gave it. Scouts that are slower
/// say so (late_scouts.h).
inline constexpr Second notice_seconds = 2;

/// A short loss wait does not bring a notice any sooner.
constexpr Slot end_of_new_notices(Second second) { return first_slot_of(second + 1 + notice_seconds); }

/// A site's sources are accused together by other sites, and then still agree with each other. So only a delay between
/// sites depends on what a third site finds.
enum class Reach : uint8_t { within_site, between_sites };
[[nodiscard]] Reach reach_of(const Window& window);

/// Whether the probe's batches say that notices could not reach it. They are then in its review.
[[nodiscard]] bool was_out_of_touch(const Window& window, Node node);

/// The slots past the window in which a live probe may yet bring a notice against its source.
struct NoticeRoom {
  Node node = 0;
  SlotRange slots;
};
/// Requires those slots, for each of the probes that has any.
boost::container::small_vector<NoticeRoom, 8> await_new_notices(Window& window, NodeSet probes, Reach reach);

}  // namespace sojourn::match
