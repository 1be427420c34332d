// A row's `time_error_ms` depends on how its capture was placed:
// - By a guess at the WAN's delay: the loss wait, for each guess between it and a sure clock. That assumes that the
//   fastest packets arrived within the loss wait.
// - By traffic in both directions: the longer of their least delays, and as much as its clock is seen to move. The
//   same of each capture between it and a sure clock comes on top. A sum of up to 250 ms is stated only
//   as part of another error.
// - By its own stamps: 2 s. That assumes that it truly started or stopped within a second of the other capture.
// - If its stamps break by over 0.4 s where no shared packet shows the step, the largest break and 0.4 s come on top.
//   That assumes that its clock stepped once at most.
// - Beyond a silence of all its site's taps that no other clock bears out (unchecked_ends.h), that silence comes on
// top.
#include "analyze/time_errors.h"

#include <algorithm>

namespace sojourn::analyze {

void mark_guessed_seconds(match::Verdict& verdict, const TimeErrors& guessed) {
  for (match::SegmentVerdict& segment : verdict.segments) {
    for (match::Entry& entry : segment.entries) {
      if (!guessed.contains(entry.from)) continue;
      entry.time_error_ms = guessed.at(entry.from).most_ms_at(verdict.time);
      if (entry.time_error_ms == 0) continue;
      const match::Cause cause{Reason::clock_uncertain, entry.from};
      for (match::Circumstances& circumstances : entry.circumstances) {
        std::vector<match::Cause>& causes = circumstances.unknown_because;
        if (guessed.at(entry.from).is_idle) std::erase(causes, match::Cause{Reason::not_capturing, entry.from});
        if (!std::ranges::binary_search(causes, cause)) causes.insert(std::ranges::lower_bound(causes, cause), cause);
      }
    }
  }
}

}  // namespace sojourn::analyze
