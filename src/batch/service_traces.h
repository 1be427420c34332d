// Seals the traces of quiet services (packet/quiet_services.h). They are listed only where they cost little and crowd
// nothing out, so a batch says whether it has them all.
#pragma once

#include <vector>

#include "base/level.h"
#include "packet/digest.h"

namespace sojourn::batch {

/// Leaves in `traces` those of the quietest services, or none of them if `room_bytes` may not hold all kinds.
void seal_service_traces(std::vector<packet::Trace>& traces, size_t room_bytes, Level level);

}  // namespace sojourn::batch
