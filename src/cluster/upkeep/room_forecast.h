// Foretells when input that waits will have filled the disk, and says whom it waits for.
#pragma once

#include <deque>

#include "cluster/input/probe_liveness.h"

namespace sojourn::cluster {

class RoomForecast {
 public:
  /// `room` is what input may still take. Call about once a second.
  void note(uint64_t input_bytes, uint64_t room, Nanos now);
  /// Unset unless input has been growing.
  [[nodiscard]] std::optional<Nanos> full_in() const;

 private:
  struct Sample {
    Nanos at{};
    uint64_t input_bytes = 0;
  };

  std::deque<Sample> samples_;
  uint64_t room_ = 0;
};

/// A problem for the status, if the disk will be full before the wait for a silent probe, or for etcd, would end.
[[nodiscard]] std::optional<std::string> describe_filling(Nanos full_in, const Agreement& agreement,
                                                          const ProbeLiveness& liveness);

}  // namespace sojourn::cluster
