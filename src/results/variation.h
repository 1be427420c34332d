// A row's variation is above the least of its second's samples, and the least of all that second's packets is lower.
// A lone sample's is always 0.
#pragma once

#include "results/row.h"

namespace sojourn::results {

/// Whether it has so few samples a second that the variation of all packets may be far higher. A sum of a flow does not
/// say in how many seconds its samples fell.
[[nodiscard]] bool understates_variation(const Row& row);

/// From the range of the samples' variation to that of all packets.
void widen_variation(Row& row);

}  // namespace sojourn::results
