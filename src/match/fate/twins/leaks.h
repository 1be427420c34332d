// When a stage may have missed packets unawares. It takes less to doubt an arrival's sender than to blame a tap.
#pragma once

#include "match/fate/twins/habits.h"

namespace sojourn::match {

struct Leaks {
  /// Any arrival from this time may be a missed twin's.
  std::optional<Blindness> likely;
  /// An arrival too many may. This takes only one stranger in a flow that the stage sees, and includes the other.
  std::optional<Blindness> possible;
};

/// Of the first of two stages, by the packets that only the second has. A thin lane goes by the tap's other
/// lanes too, and if it has twins by its site's hand-offs, which can hold up the verdict.
[[nodiscard]] Leaks leaks_between(Window& window, Stage from, Stage to);

/// Of a stage's records. The others leave no stranger when the tap misses one of their frames.
[[nodiscard]] double share_of_single_frames(const Window& window, Stage stage);

/// Whether the arrivals too many are so few, and twins so common, that a leak may have taken only twins. It would then
/// have left no stranger.
[[nodiscard]] bool surplus_may_be_twins(const Window& window, Stage from, const Habits& near, Stage to,
                                        const Habits& far);

}  // namespace sojourn::match
