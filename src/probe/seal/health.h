// The stretches of a probe's own clock for which it will not vouch.
#pragma once

#include "batch/batch.h"

namespace sojourn::probe {

class Health {
 public:
  void add(const packet::Impairment& impairment);
  /// The ranges within a batch, of which there are never many. Forgets all that ends before the batch does.
  [[nodiscard]] std::vector<batch::Unhealthy> take(Nanos start, Nanos length);

 private:
  std::vector<packet::Impairment> impairments_;
};

}  // namespace sojourn::probe
