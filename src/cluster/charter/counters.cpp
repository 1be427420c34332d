#include "cluster/charter/counters.h"

#include <algorithm>

#include "store/archive/archive.h"

namespace sojourn::cluster {
namespace {

/// A version is the Unix second of the last loss, and below it the count of changes since.
constexpr int change_bits = 20;
/// Rounds of blocks are at least 30 ms apart.
constexpr int64_t most_blocks_a_second = 40;
constexpr Nanos heights_begin = 1'735'689'600s;  // 2025-01-01
/// A wrong clock must leave room to grow.
constexpr int64_t greatest_height_from_time = store::greatest_height / 4 * 3;
/// Where the clock is of no help. It is more than a year adds to a chain under live traffic.
constexpr uint64_t blind_skip = uint64_t{1} << 27;

}  // namespace

uint64_t height_after_loss(uint64_t known, Nanos wall_now) {
  const auto height = static_cast<uint64_t>(
      std::clamp<int64_t>((wall_now - heights_begin) / (1000ms / most_blocks_a_second), 0, greatest_height_from_time));
  return height > known ? height : known + blind_skip;
}

uint64_t version_after_loss(uint64_t known, Nanos wall_now) {
  return std::max<uint64_t>((known >> change_bits) + 1, std::max(0ns, wall_now) / 1s) << change_bits | 1;
}

Second last_loss_before(uint64_t version) { return static_cast<Second>(version >> change_bits); }

bool is_first_version(uint64_t version) { return version % (uint64_t{1} << change_bits) == 1; }

uint64_t next_file_version(uint64_t last, uint64_t charter_version) {
  return std::max(last + 1, charter_version >> change_bits);
}

uint64_t next_generation(uint64_t last, Nanos wall_now) {
  return std::max<uint64_t>(last + 1, std::max(0ns, wall_now) / 1ms);
}

}  // namespace sojourn::cluster
