// The people and programs that read a cluster while it runs (docs/emulator.md, "Readers").
#pragma once

#include <thread>

#include "demo/cluster_client.h"
#include "demo/record.h"
#include "emulator/emulation.h"

namespace sojourn::demo {

/// A reader got the final rows of one second, direction and segment.
struct Arrival {
  int32_t second = 0;       ///< From the start of the traffic.
  float time_to_final = 0;  ///< In seconds, from that second's end.
  uint16_t src = 0;
  uint16_t dst = 0;
  bool tidy = false;  ///< Nothing was lost or unknown, and no delay was degraded.
};

struct ReadFigures {
  std::vector<Arrival> arrivals;
  std::map<std::string, std::vector<float>> poll_seconds;  ///< How long each answer took, by what was asked.
  uint64_t failures = 0;
  std::string last_failure;
  Nanos cpu{};
};

/// Four in five follow one site's final path rows. The others poll the matrix, a site's latest rows, or the worst
/// flows.
class Readers {
 public:
  /// `record` must outlive the readers.
  Readers(const emulator::EmulationPtr& emulation, const Apis& apis, size_t count, Record& record);

  /// The time since any follower last got a row.
  [[nodiscard]] Nanos idle_for() const;
  /// Followers first read all that is final by now.
  [[nodiscard]] ReadFigures stop();

 private:
  std::atomic<Nanos> last_row_at_{};
  std::vector<ReadFigures> figures_;
  std::vector<std::jthread> threads_;
};

}  // namespace sojourn::demo
