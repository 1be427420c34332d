// Sampling mostly leaves out the whole of a fast flow whose packets are identical (docs/rates.md).
// The path's samples then say nothing of it. But probes count every packet, so the row can tell that it has too few.
#pragma once

#include "match/fate/packet.h"
#include "match/verdict.h"

namespace sojourn::match {

/// Makes one if the entry has none. `watch` is config::id_of() its name.
WatchTally& tally_of(Entry& entry, uint32_t watch);

/// Adds a reason to the path's row if the probe's records at `even_bits` stand for far fewer packets than it counted.
/// Counts the packets that had no draw, for which it takes `judged` as count_undrawn() does.
/// Gives each watch that was thinned a tally. The probe's slices are those of `stage` in `track`.
void own_up_to_shortfall(const Window& window, const Track& track, Stage stage, Node from, uint8_t even_bits,
                         Entry& entry, std::span<const Packet> judged = {});

}  // namespace sojourn::match
