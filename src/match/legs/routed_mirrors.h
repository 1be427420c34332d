// A hub's mirror that is routed shows each frame again with a lower hop limit. Its copy of a coming would pass for a
// going by the same hand-off.
#pragma once

#include "match/legs/journey.h"

namespace sojourn::match {

class RoutedMirrors {
 public:
  /// Learns from one packet's sightings, and removes the copies among them.
  void drop_copies(const Route& route, Journey& on_the_way) {
    if (nodes_ == 0 && on_the_way.size() < 4) return;
    Journey all;  // One for each probe and hop limit, however many twins there are.
    const auto saw = [&](Node node, int hop_limit) {
      return std::ranges::any_of(all,
                                 [&](const Visit& one) { return one.node() == node && one.hop_limit == hop_limit; });
    };
    for (const Visit& one : on_the_way) {
      if (!saw(one.node(), one.hop_limit)) all.push_back(one);
    }
    // A packet that truly turns round at such a tap has three hop limits there.
    const auto is_second_of_two = [&](const Visit& one) {
      return saw(one.node(), one.hop_limit + 1) && !saw(one.node(), one.hop_limit + 2) &&
             !saw(one.node(), one.hop_limit - 1);
    };
    // Both sides of a site have two, and the way out begins where the way in ends.
    for (const Visit& in : all) {
      for (const Visit& out : all) {
        if (out.hop_limit + 1 == in.hop_limit && route.taps[in.node()].site.contains(out.node()) &&
            is_second_of_two(in) && is_second_of_two(out))
          nodes_ |= in.nodes | out.nodes;
      }
    }
    const auto is_a_copy = [&](const Visit& one) { return nodes_.contains(one.node()) && is_second_of_two(one); };
    on_the_way.erase(std::remove_if(on_the_way.begin(), on_the_way.end(), is_a_copy), on_the_way.end());
  }

 private:
  NodeSet nodes_ = 0;
};

}  // namespace sojourn::match
