// The matcher's verdicts on some seconds of an emulated scenario, kept on disk because making them takes minutes.
#pragma once

#include "base/disk.h"
#include "match/verdict.h"

namespace sojourn::bench {

/// Visits each second's verdicts. Makes the recording first, unless `disk` already has it.
void replay(Disk& disk, const std::string& scenario, uint64_t seed, Second seconds,
            const std::function<void(const std::vector<match::Verdict>&)>& visit);

}  // namespace sojourn::bench
