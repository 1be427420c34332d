// Seconds in which packets entered a segment, none was sampled, and none came out.
//
// Senders back off in an outage, so a thin path can be dead for a minute and lose no sample. Slices count every packet,
// and a quiet one names them all, or a share by hash. That proves no loss, since none of the rules that excuse a
// missing sample is applied. It only keeps the time from counting as available.
#pragma once

#include "match/input/window.h"

namespace sojourn::match {

/// For each probe of the near stage: its packets of the second if all of them vanished, and otherwise 0. Like a sample,
/// they hold the verdict up until one of them may have arrived. The window must lack nothing so far.
[[nodiscard]] std::array<uint32_t, node_count> vanished_packets(Window& window);

}  // namespace sojourn::match
