// Cuts a file where its stamps show that other files were joined to make it.
#pragma once

#include "analyze/analysis.h"

namespace sojourn::analyze {

/// The sealer sorts frames that are no later than this, in any file.
inline constexpr Nanos least_setback = 400ms;

/// Consecutive frames of one file.
struct Piece {
  uint64_t first_frame = 0;
  uint64_t end_frame = 0;
  Nanos first{};  ///< The first and last frames' stamps.
  Nanos last{};
  Nanos longest_pause{};

  /// Whether `next` starts about when this ends, with no file missing between them.
  [[nodiscard]] bool leads_to(const Piece& next) const {
    return next.first - last <= 2 * std::max({longest_pause, next.longest_pause, Nanos(10ms)});
  }
  /// Frames that two threads or queues stamped may be a little out of order at a joint.
  [[nodiscard]] bool ends_before(const Piece& next) const { return last - next.first <= 10ms; }
};

/// In order of stamp. A file whose stamps run backwards because its clock was set stays whole, and an empty one has
/// none.
[[nodiscard]] Result<std::vector<Piece>> pieces_of(const Capture& file, bool clock_is_declared);

}  // namespace sojourn::analyze
