// Whether samples that were lost in a row show an outage, or only a sampled path's scattered loss.
#pragma once

#include <cmath>
#include <cstdint>

namespace sojourn::results {

/// Chance seldom loses this many samples in a row. A second that lost so many counts for no more.
inline constexpr uint64_t least_proof = 3;

/// Seconds with samples, beside a run of failed ones.
struct Scatter {
  static constexpr uint64_t neighbours = 64;  ///< So many to either side of a run are near it.

  uint64_t seconds = 0;
  uint64_t lone = 0;  ///< Those of them that failed, and are in no outage.
};

[[nodiscard]] inline bool may_be_chance(uint64_t losses, bool has_a_proven_second, Scatter near, Scatter all) {
  // A second that is proof by itself may have lost far more than three, unless the path was thin and lossy just then.
  if (has_a_proven_second && near.lone == 0) return false;
  constexpr double least_chance = 0.01;
  const auto share = [](uint64_t part, uint64_t whole) {
    return static_cast<double>(part) / static_cast<double>(whole);
  };
  // A short row says little of the path's rate of loss. So that starts from one in three, and where the row has lone
  // losses, each of the run's raises it.
  auto chance = static_cast<double>(all.seconds + 1);
  for (uint64_t loss = 0; loss < losses && chance > least_chance; ++loss) {
    const uint64_t before = all.lone > 0 ? loss : 0;
    chance *= share(all.lone + 1 + before, all.seconds + 3 + before);
  }
  return chance > least_chance ||
         (near.lone > 1 &&
          static_cast<double>(near.seconds) * std::pow(share(near.lone, near.seconds), losses) > least_chance);
}

}  // namespace sojourn::results
