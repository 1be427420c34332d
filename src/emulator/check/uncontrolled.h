// A device that changes a datagram's IP ID also changes whether the far tap samples it. So where no sample of a
// service has lately crossed, a few missing ones give the same samples as that device would. They are owed no fate.
#pragma once

#include <deque>

#include "emulator/check/truth.h"

namespace sojourn::emulator {

/// For one segment of one route, second after second.
class UncontrolledLosses {
 public:
  /// Clears `measurable` in such losses among the second's passages, and returns their flows.
  std::vector<FlowKey> mark(Second second, std::span<Passage> passages);

 private:
  struct Service {
    std::optional<Second> last_delivery;
    std::deque<Second> losses;  // The recent ones.
  };

  std::map<uint16_t, Service> services_;  // By the lower port.
};

}  // namespace sojourn::emulator
