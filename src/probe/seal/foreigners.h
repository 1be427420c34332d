// Traffic with neither end at the probe's site shows a subnet that has moved there before the network file says so
// (docs/capture-health.md).
#pragma once

#include <map>

#include "packet/sampler.h"

namespace sojourn::probe {

class Foreigners {
 public:
  void note(std::span<const packet::ForeignFrame> frames);
  /// A sentence for each of the few subnets that were seen most in the time up to `now`.
  [[nodiscard]] std::vector<std::string> describe(const packet::SamplerSettings& settings, Nanos now) const;

 private:
  struct Seen {
    packet::ForeignFrame last;
    uint64_t frames = 0;
  };

  std::map<std::pair<Prefix, Prefix>, Seen> by_subnets_;  // Source, then destination.
  Nanos tidied_at_{};
};

}  // namespace sojourn::probe
