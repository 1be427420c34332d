// Flow keys in sorted order, each written as its difference from the one before (docs/formats/block.md).
#pragma once

#include "base/codec.h"
#include "base/flow.h"

namespace sojourn::results {

void write_flow_delta(ByteWriter& out, const FlowKey& previous, const FlowKey& flow);
/// `flow` holds the previous key on entry.
void read_flow_delta(ByteReader& in, FlowKey& flow);

}  // namespace sojourn::results
