#include "base/level.h"

#include <fmt/format.h>

namespace sojourn {

// A release that adds a level keeps the one before it, or it could not replace its predecessor without a stop.
// Level 1 stays too, since a cluster of the last release need not have been raised.
Levels levels_of_this_release() { return {.oldest = 1, .newest = 3}; }

std::string format_levels(Levels levels) {
  return levels.oldest == levels.newest ? fmt::format("level {}", levels.newest)
                                        : fmt::format("levels {} to {}", levels.oldest, levels.newest);
}

}  // namespace sojourn
