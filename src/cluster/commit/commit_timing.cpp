#include "cluster/commit/commit_timing.h"

#include <algorithm>
#include <numeric>

namespace sojourn::cluster {
namespace {

constexpr Nanos age_step = 20ms;
/// The counts are then halved.
constexpr Nanos weighing_period = 2s;
constexpr uint64_t slowest_one_in = 33;

}  // namespace

Nanos CommitTiming::wait_for(Nanos age, Nanos now) {
  if (now - weighed_at_ >= weighing_period) {
    weighed_at_ = now;
    const uint64_t all = std::accumulate(counts_.begin(), counts_.end(), uint64_t{0});
    ptrdiff_t step = std::ssize(counts_);
    for (uint64_t slower = 0; step > 0 && slower * slowest_one_in <= all;) slower += counts_[--step];
    age_of_the_slowest_ = step * age_step;
    for (uint32_t& count : counts_) count /= 2;
  }
  // One that is older still is held up by something of its own, and is no reason for the others to wait.
  if (age / age_step < std::ssize(counts_)) ++counts_[std::max<ptrdiff_t>(age / age_step, 0)];
  return std::clamp(age_of_the_slowest_ - age, 0ns, longest_wait);
}

}  // namespace sojourn::cluster
