// The stretches of a probe's own clock for which it will not vouch.
#pragma once

#include "batch/batch.h"

namespace sojourn::probe {

class Health {
 public:
  void add(const packet::Impairment& impairment);
  void forget_before(Nanos time);
  /// The ranges within a batch, of which there are never many.
  [[nodiscard]] std::vector<batch::Unhealthy> within(Nanos start, Nanos length) const;
  /// What is known of why no frames came in that time.
  [[nodiscard]] Reason reason_for_silence(Nanos from, Nanos to) const;

 private:
  std::vector<packet::Impairment> impairments_;
};

}  // namespace sojourn::probe
