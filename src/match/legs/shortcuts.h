// A hub whose taps miss both sides of a packet leaves two legs looking like one, and nothing at the hub shows it. But
// the packet still takes as long as those that were seen to pass there. So a leg that skips a hub is doubted if it has
// their delay, unless more packets share that delay than a leak explains.
#pragma once

#include <boost/container/flat_map.hpp>

#include "match/legs/plain_journey.h"

namespace sojourn::match {

/// The delays that are not unusual beside a sample which spans these.
[[nodiscard]] inline DelayRange with_a_margin(DelayRange sample, Time slack) {
  const Time margin = 2 * (sample.most - sample.least) + std::min(slack, in_micros(batch::fold_window));
  return {sample.least - margin, sample.most + margin};
}

class Shortcuts {
 public:
  /// For a whole journey.
  void learn(const Stops& stops);
  /// Call it once, after the last learn(). `legs` are a sample of those that were timed.
  void close(std::span<const PlainPacket> legs, Time slack);

  /// The hubs' taps that may have missed a packet between these two sightings.
  [[nodiscard]] NodeSet may_hide(const Sighting& from, const Sighting& to) const {
    return starts_.contains(from.node) && ends_.contains(to.node) ? skipped_by(from, to) : 0;
  }

 private:
  struct Detour {
    DelayRange delays;
    NodeSet taps = 0;
    ptrdiff_t skipped_by = 0;  // So many legs that take as long.

    [[nodiscard]] bool takes(Time delay) const { return delays.least <= delay && delay <= delays.most; }
  };

  [[nodiscard]] NodeSet skipped_by(const Sighting& from, const Sighting& to) const;

  boost::container::flat_map<std::pair<Node, Node>, Detour> detours_;
  NodeSet starts_ = 0;
  NodeSet ends_ = 0;
};

}  // namespace sojourn::match
