// How long after they leave the source's packets are seen at each probe. That tells twins apart, if they left further
// apart than those times vary.
#pragma once

#include <boost/container/flat_map.hpp>

#include "match/legs/burst.h"

namespace sojourn::match {

class Timetable {
 public:
  /// For one packet, which left at `sent`.
  void learn(const Sighting& sent, const Sighting& seen, bool passes_a_hub);

  /// A burst for each departure. Empty unless every sighting clearly belongs to one of them.
  [[nodiscard]] std::vector<Burst> tell_apart(const Burst& twins) const;

 private:
  [[nodiscard]] bool fits(const Visit& sent, const Visit& seen, bool passes_a_hub, Time margin) const;

  boost::container::flat_map<std::tuple<Node, Node, bool>, DelayRange> times_;
};

}  // namespace sojourn::match
