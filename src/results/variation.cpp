#include "results/variation.h"

#include <algorithm>
#include <cmath>

namespace sojourn::results {
namespace {

double timed_samples(const Row& row) {
  return row.delay ? static_cast<double>(row.delay->count + row.delay->unbounded) : 0;
}

double sighted_seconds(const Row& row) { return row.seconds == 1 ? 1 : row.active_seconds - row.blind_seconds; }

}  // namespace

bool understates_variation(const Row& row) {
  constexpr double fewest_samples = 8;
  constexpr double most_unsampled = 0.002;
  if (row.one_in <= 1 || !row.variation) return false;
  // A busy spell lifts the mean, but the seconds with no sample still show how much of the time was thin.
  const double unsampled =
      static_cast<double>(row.availability.value_or(Availability()).seconds()) - row.active_seconds;
  return sighted_seconds(row) == 0 || timed_samples(row) < fewest_samples * sighted_seconds(row) ||
         unsampled > most_unsampled * timed_samples(row);
}

void widen_variation(Row& row) {
  if (row.one_in <= 1 || !row.variation || !row.variation->p99_range) return;
  double& high = row.variation->p99_range->high;
  const Delay delay = row.delay.value_or(Delay());
  if (!understates_variation(row)) {
    high *= timed_samples(row) / (timed_samples(row) - sighted_seconds(row));
  } else if (delay.p99_range && delay.error_bound && delay.unbounded == 0) {
    // Only the spread of all its delays shows how much. The clocks' offset is in both ends of that.
    high = std::max(high, delay.p99_range->high - *delay.error_bound - delay.min + row.variation->error_bound);
  } else {
    high = std::max(high, row.loss_wait_ms * 1000.0);
  }
  high = std::ceil(high);
}

}  // namespace sojourn::results
