// The stretches of a probe's own clock for which it will not vouch.
#pragma once

#include "batch/batch.h"

namespace sojourn::probe {

/// Marks a silence that the tap vouches for, though it may have been blind (batch::Pause). No row gives it.
inline constexpr auto mere_pause = static_cast<Reason>(UINT8_MAX);

class Health {
 public:
  void add(const packet::Impairment& impairment);
  void forget_before(Nanos time);
  /// The ranges within a batch, of which there are never many.
  [[nodiscard]] std::vector<batch::Unhealthy> within(Nanos start, Nanos length) const;
  [[nodiscard]] std::vector<batch::Pause> pauses_within(Nanos start, Nanos length) const;
  /// What is known of why no frames came in that time.
  [[nodiscard]] Reason reason_for_silence(Nanos from, Nanos to) const;

 private:
  std::vector<packet::Impairment> impairments_;
  std::vector<packet::Impairment> pauses_;
};

}  // namespace sojourn::probe
