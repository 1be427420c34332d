// What a second shows of a path beyond its samples (docs/results.md#availability).
//
// A thin path has no sample in most seconds, and senders back off in an outage, so it can be dead for a minute and lose
// none. Nor does one lost sample show that it was dead. But slices count every packet, and a quiet one lists them all,
// or a share by hash. A listed packet that arrives proves that the path worked. One that does not proves no loss, since
// none of the rules that excuse a missing sample is applied: it only keeps the time from counting as available.
#pragma once

#include "match/input/window.h"

namespace sojourn::match {

struct Followed;

/// As in Entry.
struct Unsampled {
  uint32_t vanished = 0;
  bool passed = false;
  bool untold = false;
  bool deserted = false;
  bool relieves = false;
  bool is_mixed = false;  ///< The probe counted copies for other receivers too, so its entry has no `traffic`.

  /// Whether it needs an entry even if the probe has no row.
  [[nodiscard]] bool shows_anything() const { return vanished > 0 || passed || untold || deserted; }
  void add_to(Entry& entry, bool has_row) const;
};
using UnsampledByNode = ByNode<Unsampled>;

/// For each probe of the near stage. Between sites, the packets of a second with no sample hold the verdict up as
/// samples do, until enough have arrived. The window must lack nothing so far, and losses must have been decided.
[[nodiscard]] UnsampledByNode follow_unsampled(Window& window, const Followed& followed);

/// Sets each entry's `watches`.
void tally_watches(Verdict& verdict, const config::Network& network);

}  // namespace sojourn::match
