// A restore loses the versions of the network file that came after its backup, but probes have spooled under the last
// of them. The administrator's file takes their place, before any of that input is judged or deleted.
#pragma once

#include "cluster/charter/charter.h"

namespace sojourn::cluster {

/// Puts `text` in force from `first_open` on. `charter` has its version for after the loss. `followed` is the
/// newest lost version that a probe is heard to follow, which `text` is taken to be.
[[nodiscard]] Result<> make_up_for_lost_file(Charter& charter, const std::string& text,
                                             std::optional<uint64_t> followed, Second first_open, Second now);

}  // namespace sojourn::cluster
