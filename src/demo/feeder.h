// Plays an emulation's taps into probes' pipes in real time, as capture streams.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "emulator/emulation.h"
#include "packet/sampler.h"

namespace sojourn::demo {

struct FeedFigures {
  uint64_t frames = 0;
  uint64_t records = 0;
  Nanos worst_lag{};  ///< From a frame's true time until it was in the pipe, over the pipes that stayed open.
  Nanos cpu{};
  std::vector<std::string> abandoned;  ///< Probes that died or fell too far behind, each with the cause.
};

/// The taps whose frames each thread makes: a site's, or a single one of a busy site's.
[[nodiscard]] std::vector<std::vector<size_t>> share_out_taps(const emulator::Emulation& emulation,
                                                              const std::vector<size_t>& all);

/// Runs a thread for each site, or for each tap of a very busy one. A stalled probe's frames wait in memory, up to a
/// limit at which its pipe is closed. Neither delays any other probe.
class Feeder {
 public:
  /// `pipes` has the writing end for each tap to feed, and is closed here. Feeding starts at capture_begin.
  Feeder(const emulator::EmulationPtr& emulation, const config::NetworkPtr& network, const packet::HashSecret& secret,
         const std::map<size_t, int>& pipes);

  /// Every capture has ended and been written.
  [[nodiscard]] bool done() const { return threads_playing_ == 0; }
  /// Closes the pipes that are still open.
  [[nodiscard]] FeedFigures stop();

 private:
  std::atomic<size_t> threads_playing_ = 0;
  std::mutex mutex_;
  FeedFigures figures_;
  std::vector<std::jthread> threads_;
};

}  // namespace sojourn::demo
