// Removes results by age and by the room that they take. Nothing goes before the next tier has it.
#pragma once

#include "config/network.h"
#include "store/archive/library.h"

namespace sojourn::store {

/// `now` is on the archive's clock, and `stored_bytes` is all that the archive holds. The minutes of the heights in
/// `unpooled` stay for now, and nothing goes in their place. Returns whether what is left is still above the cap.
[[nodiscard]] Result<bool> expire_some(Library& library, const config::Retention& retention, uint64_t cap, Second now,
                                       uint64_t stored_bytes, const std::map<Shard, RangeSet>& unpooled);

}  // namespace sojourn::store
