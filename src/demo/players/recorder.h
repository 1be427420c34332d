// Seals an emulation's frames as live probes would, but on a made-up clock, and so as fast as the cores allow.
#pragma once

#include "demo/players/recorded_reports.h"
#include "packet/sampler.h"

namespace sojourn::demo {

using OnRecorded = std::function<void(size_t tap, const RecordedReport& recorded)>;

/// `taps` must all be of one site. Each one's reports come in order, and depend on the arguments alone. Their probes
/// are in touch with a collector throughout, and are sent no notice.
[[nodiscard]] Result<> seal_reports(const emulator::EmulationPtr& emulation, const config::NetworkPtr& network,
                                    const packet::HashSecret& secret, const std::vector<size_t>& taps,
                                    const OnRecorded& on_recorded);

}  // namespace sojourn::demo
