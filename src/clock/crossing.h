// What the solver is given: probes' headers, and packets that two of them saw.
#pragma once

#include <vector>

#include "batch/batch.h"

namespace sojourn::clock {

using batch::Basis;

/// A position in the list of probes given to the solver.
using Node = uint8_t;

/// Where a record lies in its probe's batches.
struct Stamp {
  Slot slot = 0;
  uint32_t offset_us = 0;
};

/// A packet that passed `from` and then `to`, and whose two records surely belong together.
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
  bool is_contradicted = false;  ///< Other packets than those at hand show that its source is wrong.
};

}  // namespace sojourn::clock
