// Reads a finished run back from the cluster, and compares it with the truth.
#pragma once

#include "demo/cluster_client.h"
#include "demo/readers.h"
#include "demo/record.h"
#include "emulator/check/troubles.h"
#include "emulator/emulation.h"

namespace sojourn::demo {

/// Waits until every row of the run is final and no packet is missing, for at most `patience`. Fails if a row was then
/// still provisional, or could not be read.
Result<> await_final_rows(const emulator::Emulation& emulation, const Apis& apis, Nanos patience,
                          const emulator::Mishaps& mishaps = {});

/// The same, and then for as long as `readers` are still given new rows of the run. A cluster that is far behind is
/// late, which they measure, and its answers must be checked even so.
Result<> await_rows_while_they_come(const emulator::Emulation& emulation, const Apis& apis, Nanos patience,
                                    const Readers& readers, const emulator::Mishaps& mishaps = {});

/// Checks every path row, the flow rows of the last `flow_seconds` of traffic, and the record of earlier readings.
[[nodiscard]] emulator::Score audit(const emulator::Emulation& emulation, const Apis& apis, Record& record,
                                    int64_t flow_seconds, const emulator::Mishaps& mishaps = {});

}  // namespace sojourn::demo
