// Lowers sampling until a batch fits its budget, in a way that the far side can repeat (docs/selection.md).
#pragma once

#include <span>

#include "batch/slice.h"

namespace sojourn::batch {

/// Sets each slice's shed bits and removes the records that fail them, so that sending the slices takes no more than
/// `budget_bytes`. False, with nothing changed, if even most_shed_bits is not enough.
[[nodiscard]] bool shed_to_fit(std::span<Slice* const> slices, size_t budget_bytes);

}  // namespace sojourn::batch
