// Checks a hand-off's `circuit` against its traffic. A path does not read a hand-off that it cannot use, so what
// arrives there all the same would look lost (docs/routes.md#circuits).
#pragma once

#include <map>

#include "batch/batch.h"

namespace sojourn::probe {

class CircuitWatch {
 public:
  /// Call with each of the probe's batches, and the network file under which it was sealed.
  void note(const batch::Batch& batch, const config::NetworkPtr& network);
  /// Once a minute, a sentence for each of a few lanes that have contradicted the file since.
  [[nodiscard]] std::vector<std::string> take_warnings();

 private:
  struct Seen {
    bool is_in_reach = true;
    Slot last = 0;
    uint64_t batches = 0;
  };

  config::NetworkPtr network_;
  const config::Probe* probe_ = nullptr;  // In network_.
  Slot now_ = 0;
  Slot warned_at_ = earliest_slot;
  std::map<config::Lane, Seen> lanes_;
};

}  // namespace sojourn::probe
