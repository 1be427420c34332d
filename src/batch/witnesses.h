// Chooses the unsampled packets that thin directions report (journal/evidence.md).
#pragma once

#include "batch/shedding.h"

namespace sojourn::batch {

/// A slice lists this many if it has them, and more only where few others have any.
inline constexpr size_t usual_witnesses = 8;
inline constexpr size_t witness_bytes = 9;

/// `drafts` have their records and traffic, and their witnesses are all that the slot offers, in any order. Keeps the
/// few with the smallest ids, which the far tap picks too, and no more than `allowance` in all.
void choose_witnesses(std::span<Draft> drafts, size_t allowance);

}  // namespace sojourn::batch
