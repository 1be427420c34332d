// A cluster that is restored while the original runs on, as for a drill, continues the same chains in another way.
#pragma once

#include "store/archive/archive.h"

namespace sojourn::store {

/// A block that was written off may turn up again, and is welcome unless its seconds would then count twice.
[[nodiscard]] Result<> check_write_offs(const Tip& newer, const Tip& older);

/// Puts `prefix` before the names of the shard's files that begin above `height`. The archive must not be open.
[[nodiscard]] Result<> set_aside_above(Disk& disk, Shard shard, int64_t height, const std::string& prefix);

}  // namespace sojourn::store
