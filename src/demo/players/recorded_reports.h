// One probe's reports as a sealer once made them, in a file (docs/emulator.md#recorded-reports).
#pragma once

#include <filesystem>
#include <fstream>

#include "batch/batch.h"
#include "emulator/emulation.h"

namespace sojourn::demo {

/// Reports are recorded for a run that starts in this second, by a probe whose incarnation is 0.
inline constexpr Second recorded_start = emulator::default_start;

/// What the sealer knew as it finished a report.
struct SealingMoment {
  Nanos time{};  ///< From the start of the traffic.
  packet::FrameCounts frames;
  std::vector<batch::PassingPath> passing;
};

struct RecordedReport {
  SealingMoment sealed;
  batch::Report report;
};

/// A file is these, one after another. Only the build that wrote one need read it, so there are no versions to keep.
[[nodiscard]] Bytes encode_recorded(const RecordedReport& recorded);

class RecordedReportReader {
 public:
  explicit RecordedReportReader(const std::filesystem::path& file) : file_(file), in_(file, std::ios::binary) {}

  /// Blocks. The last report of a whole file is a gap that reaches the end of the axis, and reading on fails.
  [[nodiscard]] Result<RecordedReport> next();

 private:
  [[nodiscard]] Result<SharedBytes> next_piece();

  std::filesystem::path file_;
  std::ifstream in_;
};

/// Makes the report that the probe would have sealed in a run that starts at `start`, but that the sampler's periods
/// keep their phase. That differs between any two probes whose clocks differ.
void move_to_run(batch::Report& report, Second start, uint64_t incarnation);

}  // namespace sojourn::demo
