// What the solver has worked out from one site's headers. Every lane of the site needs the same, for each segment.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <tuple>

#include "clock/timeline.h"

namespace sojourn::clock {

/// It changes no answer. Its owner must clear it whenever a header of the site comes or goes.
class SiteMemo {
 public:
  /// Names some of the site's windows, and what was asked of them.
  struct Key {
    Second second = 0;
    size_t depth = 0;
    boost::container::small_vector<std::pair<config::ProbeId, SlotRange>, 4> windows;

    bool operator==(const Key&) const = default;
  };

  void clear() {
    timelines_.clear();
    hops_.clear();
  }

  // What they return lasts until the next call.
  /// `window` gives the probe's headers of `slots`.
  template <typename Window>
  const Timeline& timeline(config::ProbeId probe, Second second, SlotRange slots, Window&& window) {
    return recall(timelines_, std::tuple(second, probe, slots), [&] { return Timeline(window(), second, this); });
  }
  template <typename Make>
  const std::vector<Crossing>& hops(const Key& key, Make&& make) {
    return recall(hops_, key, make);
  }

 private:
  static constexpr size_t most_kept = 128;

  template <typename Name, typename Value, typename Make>
  static const Value& recall(std::vector<std::pair<Name, Value>>& known, const Name& name, Make&& make) {
    const auto found = std::find_if(known.rbegin(), known.rend(), [&](const auto& one) { return one.first == name; });
    if (found != known.rend()) return found->second;
    if (known.size() == most_kept) known.erase(known.begin(), known.begin() + most_kept / 2);
    return known.emplace_back(name, make()).second;
  }

  std::vector<std::pair<std::tuple<Second, config::ProbeId, SlotRange>, Timeline>> timelines_;
  std::vector<std::pair<Key, std::vector<Crossing>>> hops_;
};

}  // namespace sojourn::clock
