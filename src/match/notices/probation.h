// A tap that was caught missing packets stays in doubt until later ones could have shown it failing, and did not. An
// outage or a quiet lane may keep those away for any length of time, and a verdict's window then holds no sign.
//
// So the doubt is passed from second to second as saved input (batch/uncleared.h). A scout that finds it there takes it
// up, on any of the tap's lanes and on any collector, and the first lane that checks enough packets ends it. What a
// scout remembers besides only counts towards that (journal/vouching.md).
#pragma once

#include "match/input/window.h"

namespace sojourn::match {

/// A notice about some probes.
struct TapFind {
  NodeSet nodes = 0;
  batch::Notice notice;
};

/// The packets that one look shows a stage to have missed.
struct Leak {
  std::vector<Blindness> misses;  ///< In order. They all name the same probes.
  uint8_t one_in_log2 = 0;        ///< As in a notice.
};

/// What one direction of a lane knows of one stage's leak, as of the end of a second.
class Probation {
 public:
  /// Moves on by the window's second. Returns the notice that carries the doubt on or ends it, if one is due.
  [[nodiscard]] std::optional<TapFind> follow(const Window& window, const Leak& leak);

 private:
  void note(const Leak& leak);
  void take_up_saved(const Window& window, bool has_misses);
  void end();
  [[nodiscard]] size_t checked_in(const Window& window, SlotRange slots) const;

  NodeSet nodes_ = 0;
  uint8_t one_in_log2_ = 0;
  Time last_miss_ = INT64_MIN;
  size_t misses_ = 0;   // Those that this lane has seen.
  size_t checked_ = 0;  // Since the last of them.
  bool is_sure_ = false;
  bool is_told_ = false;  // A notice has carried it on.
};

}  // namespace sojourn::match
