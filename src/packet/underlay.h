// The interfaces beneath a VLAN, macvlan, bond, bridge or tunnel. What they miss, it neither sees nor counts.
#pragma once

#include <map>

#include "base/reason.h"
#include "packet/interface.h"
#include "packet/sinks.h"

namespace sojourn::packet {

struct LinkTrouble {
  Reason reason = Reason::capture_drops;
  std::string text;
};

class Underlay {
 public:
  /// Finds what lies beneath `upper` now. Returns a warning for each part of it that cannot be watched.
  std::vector<std::string> survey(const Interface& upper);
  /// What has gone wrong beneath `upper` since the last call.
  [[nodiscard]] std::vector<LinkTrouble> check(const Interface& upper);

 private:
  struct Lower {
    explicit Lower(LinkState link) : link(std::move(link)), sinks(this->link.index) {}

    LinkState link;
    SelfFillingSinks sinks;
  };

  std::map<int, Lower> by_index_;
  bool surveyed_ = false;
};

}  // namespace sojourn::packet
