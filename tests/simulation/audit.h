// The checks on a run's last reading, in which every row is final.
#pragma once

#include "simulation/history.h"
#include "simulation/probe_machine.h"

namespace sojourn::simulation {

/// No false loss, nothing twice, and true delays within their bounds, by what the emulator knows.
void check_against_truth(Stage& stage, const Groups& rows);

/// The rows are those of one matcher that is given every acknowledged batch and meets no fault.
void check_against_receipts(Stage& stage, const Groups& rows);

/// Whatever a probe spooled was acknowledged in the end.
void check_spools(Stage& stage, const Probes& probes);

/// Calm seconds reached a reader within 10 s.
void check_time_to_final(Stage& stage, const History& history);

}  // namespace sojourn::simulation
