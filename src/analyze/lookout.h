// What every pass over a capture looks out for: frames too short to hash, and things to warn of.
#pragma once

#include <atomic>
#include <mutex>

#include "analyze/analysis.h"

namespace sojourn::analyze {

/// Shared by the threads that read one set of captures with one setting of how much to hash.
class Lookout {
 public:
  /// A capture's frames held only this much from the transport header on.
  struct Cut {
    std::string label;
    uint16_t transport_bytes = 0;
  };

  explicit Lookout(uint16_t hashed_transport_bytes) : hashed_transport_bytes_(hashed_transport_bytes) {}

  /// Call with each block, and the counts from before and after it was sampled. Fails, here and in every later call,
  /// once hashing less would have saved some frame: the pass must then be made again.
  [[nodiscard]] Result<> check(const Capture& capture, const packet::CaptureBlock& block,
                               const packet::FrameCounts& before, const packet::FrameCounts& after);

  void warn(const Capture& capture, std::span<const std::string> warnings);

  [[nodiscard]] std::optional<Cut> cut() const;
  [[nodiscard]] std::vector<std::string> take_warnings();
  [[nodiscard]] uint64_t frames() const { return frames_; }

 private:
  void warn_about(const Capture& capture, const packet::FrameCounts& counts);

  const uint16_t hashed_transport_bytes_;
  std::atomic<uint64_t> frames_ = 0;
  mutable std::mutex mutex_;
  std::optional<Cut> cut_;
  std::vector<std::string> warnings_;
};

}  // namespace sojourn::analyze
