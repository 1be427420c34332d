// The cap on results where the network file sets none: a share of the disk's room. Expiry cannot be undone, so the cap
// rises with the room at once, and falls only when a shortage has lasted for hours.
#pragma once

#include <optional>

#include "base/disk.h"
#include "base/time.h"

namespace sojourn::store {

class DefaultCap {
 public:
  explicit DefaultCap(Disk& disk) : disk_(disk) {}

  /// `room` is what the results take or could take, and `working_bytes` of it are left for input. `now` is on the
  /// archive's clock. Call about once a second.
  [[nodiscard]] uint64_t follow(uint64_t room, uint64_t stored_bytes, Second now, uint64_t working_bytes = 0);

 private:
  Disk& disk_;
  std::optional<uint64_t> cap_;
  uint64_t saved_ = 0;
  Second watch_began_ = 0;
  uint64_t highest_in_watch_ = 0;
};

}  // namespace sojourn::store
