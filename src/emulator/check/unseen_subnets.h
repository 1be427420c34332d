// A router may end a ping before the far tap, and need not answer. So a missing ping, to a subnet that nothing has been
// seen to reach, gives the same captures as that router would.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "emulator/check/truth.h"

namespace sojourn::emulator {

/// For one segment of one route, second after second.
class UnseenSubnets {
 public:
  /// Notes the second's deliveries, and returns the flows of such pings.
  [[nodiscard]] std::vector<FlowKey> pinged_in_vain(std::span<const Passage> passages);

 private:
  boost::unordered_flat_set<Address> reached_;
};

}  // namespace sojourn::emulator
