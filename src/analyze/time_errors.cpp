#include "analyze/time_errors.h"

#include <algorithm>

namespace sojourn::analyze {

void mark_guessed_seconds(match::Verdict& verdict, const TimeErrors& guessed) {
  for (match::SegmentVerdict& segment : verdict.segments) {
    for (match::Entry& entry : segment.entries) {
      if (!guessed.contains(entry.from)) continue;
      entry.time_error_ms = guessed.at(entry.from).most_ms;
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
