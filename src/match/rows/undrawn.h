// Sampling draws once for a hash that keeps recurring, so a path's even sample may hold none of its packets. The probe
// counts those (packet/steady_cores.h). The row has them as `undrawn`, and its ranges allow for any fate of theirs.
#pragma once

#include "match/fate/packet.h"

namespace sojourn::match {

/// `blocks` are the second's, of the stage that `from` is in. The path's sample has the digests that begin with
/// `even_bits` zeros. Those of `judged` that only a flow's own rate kept, and that arrived, are in no doubt.
[[nodiscard]] uint32_t count_undrawn(std::span<const Block> blocks, Node from, uint8_t even_bits,
                                     std::span<const Packet> judged);

}  // namespace sojourn::match
