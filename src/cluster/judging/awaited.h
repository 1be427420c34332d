// What each of a lane's parked seconds waits for: slots of some probes, or seconds of their reviews.
//
// A record for each second would outgrow memory in an outage. But seconds in a row wait for the same probe at the same
// distance, so those are kept as one range.
#pragma once

#include <functional>
#include <map>

#include "base/range_set.h"
#include "config/network.h"

namespace sojourn::cluster {

[[nodiscard]] RangeSet slots_of(const RangeSet& seconds);

class Awaited {
 public:
  /// What has come of a probe, in slots. A second of a review counts as its first slot.
  using Come = std::function<RangeSet(config::ProbeId)>;

  void add(Second second, config::ProbeId probe, Slot slot);
  void remove(const RangeSet& seconds);

  [[nodiscard]] bool empty() const { return needs_.empty(); }
  [[nodiscard]] RangeSet seconds() const;
  /// Removes and returns the seconds for which something has come.
  [[nodiscard]] RangeSet take_if_any(const Come& come);
  /// The same, if all has.
  [[nodiscard]] RangeSet take_if_all(const Come& come);

 private:
  /// A probe, and how many slots after a second's start.
  using Need = std::pair<config::ProbeId, Slot>;

  /// The seconds for which some need is met, and those for which some need is not.
  [[nodiscard]] std::pair<RangeSet, RangeSet> weigh(const Come& come) const;

  std::map<Need, RangeSet> needs_;
};

}  // namespace sojourn::cluster
