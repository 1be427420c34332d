// Gives a load's reports to one matcher, a slot at a time, and asks for each lane's second until it has settled.
#pragma once

#include <set>

#include "match/matcher.h"
#include "results/block.h"
#include "sealed_load.h"

namespace sojourn::replay {

struct SettledSegment {
  Second second = 0;
  std::string src_site;
  std::string dst_site;
  match::Segment segment = match::Segment::wan;
  Slot slot = 0;       ///< The last that had been given when it settled.
  results::Hash body;  ///< Of a block that holds only this segment.
  match::Counts counts;
};

struct Outcome {
  std::vector<SettledSegment> segments;
  /// Each second in which scouts found something, and what that was, in words.
  std::set<std::pair<Second, std::string>> notices;
  Nanos judging{};   ///< The thread's CPU time in the matcher.
  Nanos encoding{};  ///< And in making blocks' bodies.
};

/// Throws if a second never settles.
[[nodiscard]] Outcome replay(const SealedLoad& load);

}  // namespace sojourn::replay
