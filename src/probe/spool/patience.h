// How long the spool tries a file that fails to read. A gap cannot be taken back, and a failed read proves nothing
// gone.
#pragma once

#include <spdlog/spdlog.h>

#include <map>

#include "base/result.h"
#include "base/time.h"

namespace sojourn::probe {

/// While the whole disk fails, as when its controller resets or its server is away. Rows then turn unknown.
inline constexpr Nanos disk_patience = 10min;
/// While the rest of the disk works.
inline constexpr Nanos file_patience = 1min;

class ReadPatience {
 public:
  void note_time(Nanos steady) { now_ = steady; }
  void note_success(const std::string& file) { failing_since_.erase(file); }
  /// Returns how long the file has failed.
  Nanos note_failure(const std::string& file, const Error& error) {
    const auto [entry, is_new] = failing_since_.try_emplace(file, now_);
    if (is_new) spdlog::warn("cannot read the spool, and will try again: {}", error.message);
    return now_ - entry->second;
  }

 private:
  Nanos now_{};
  std::map<std::string, Nanos> failing_since_;
};

}  // namespace sojourn::probe
