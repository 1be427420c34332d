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
  const auto is_likely = [losses](uint64_t tries, uint64_t failed, uint64_t among) {
    constexpr double least_chance = 0.01;
    const double rate = static_cast<double>(failed) / static_cast<double>(among);
    return static_cast<double>(tries) * std::pow(rate, losses) > least_chance;
  };
  // A short row's few clean seconds do not show that the path seldom loses a sample, so it starts from one in three.
  return is_likely(all.seconds + 1, all.lone + 1, all.seconds + 3) ||
         (near.lone > 1 && is_likely(near.seconds, near.lone, near.seconds));
}

}  // namespace sojourn::results
