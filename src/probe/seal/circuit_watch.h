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
  /// A sentence for each of a few lanes that have lately contradicted the file.
  [[nodiscard]] std::vector<std::string> describe() const;

 private:
  struct Seen {
    bool is_in_reach = true;
    Slot last = 0;
    uint64_t batches = 0;
  };

  config::NetworkPtr network_;
  const config::Probe* probe_ = nullptr;  // In network_.
  Slot now_ = 0;
  std::map<config::Lane, Seen> lanes_;
};

}  // namespace sojourn::probe
