// Reading far back fetches input from disk, and after an outage waits for the probes' backlog. Ordinary loss must not
// ask for that, so the usual deep slots first show whether a host keeps losing packets and gets none through.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "match/fate/packet.h"

namespace sojourn::match {

class QuietHosts {
 public:
  /// `end` is the flows' source or destination. It is empty if the verdict must be tried again.
  QuietHosts(Window& window, Address FlowKey::*end);

  /// A host's packets that went missing while others arrived. Zero if any of its own matched.
  [[nodiscard]] size_t missing(const Address& host) const;
  /// Whether such hosts lose more together than the others' loss explains.
  [[nodiscard]] bool are_singled_out() const;

 private:
  struct Host {
    size_t matched = 0;
    size_t missing = 0;
  };

  boost::unordered_flat_map<Address, Host> hosts_;
};

}  // namespace sojourn::match
