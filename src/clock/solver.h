// How far apart a lane's clocks can be during one second, from anchors, declared minimum delays and traffic
// (docs/clocks.md). A pure function of its input.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "batch/batch.h"

namespace sojourn::clock {

using batch::Basis;

inline constexpr Nanos degraded_above = 200us;

/// A position in the list of probes given to the solver.
using Node = uint8_t;

/// Where a record lies in its probe's batches.
struct Stamp {
  Slot slot = 0;
  uint32_t offset_us = 0;
};

/// A packet, with no identical twin, that passed `from` and then `to`.
struct Crossing {
  Node from = 0;
  Node to = 0;
  Stamp sent;
  Stamp received;
};

struct ProbeClock {
  const config::Probe* probe = nullptr;
  /// The headers of the window that the verdict reads, in order of slot. Gaps leave holes.
  std::vector<const batch::Header*> headers;
};

/// Holds for every packet that left one probe in the second and reached the other. Rounding is included.
struct PairBound {
  std::optional<Nanos> delay_error;  ///< Unset if no bound is finite.
  Nanos variation_error{};
  Basis basis = Basis::traffic;
  std::string blame;  ///< If degraded: the probe or hop at fault, and what would mend it.
};

class Solution {
 public:
  /// `probes` must outlive the solution. Crossings within a site are also drawn from the headers' hop samples.
  Solution(const config::Network& network, Second second, std::span<const ProbeClock> probes,
           std::span<const Crossing> crossings);
  ~Solution();

  [[nodiscard]] const PairBound& bound(Node from, Node to) const;
  /// The middle of the possible delays. With no finite bound it is off by an unknown constant. Unset if a stamp is
  /// untimed, or lies across a step from those that the bound rests on.
  [[nodiscard]] std::optional<int32_t> delay_us(const Crossing& crossing) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::clock
