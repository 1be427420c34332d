#include "match/legs/hop_limits.h"

namespace sojourn::match {

void put_hop_limits_in_checks(batch::SliceView& slice) {
  thread_local std::vector<batch::LikeRuns> stretches;
  thread_local Bytes checks;  // Little-endian.
  checks.assign(slice.digests.size() * sizeof(uint16_t), 0);
  for (const auto [records, hop_limit] : std::exchange(slice.short_lived, {})) {
    for (uint32_t record = records.begin; record < records.end; ++record) checks[record * sizeof(uint16_t)] = hop_limit;
  }
  stretches.assign(slice.stretches.begin(), slice.stretches.end());
  for (batch::LikeRuns& stretch : stretches) stretch.checks = checks.data() + stretch.records.begin * sizeof(uint16_t);
  slice.stretches = stretches;
}

}  // namespace sojourn::match
