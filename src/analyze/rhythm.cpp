#include "analyze/rhythm.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace sojourn::analyze {
namespace {

constexpr Nanos bin = 2ms;
constexpr ptrdiff_t most_lag = 2s / bin;
constexpr ptrdiff_t most_bins = 30s / bin;
/// Slower swings of traffic agree at many lags, and queues spread one lag by less.
constexpr ptrdiff_t blur = 40ms / bin;
/// In multiples of the other lags' spread, and of the best of them.
constexpr double least_prominence = 10;
constexpr double least_lead_over_rivals = 2;
/// A few packets agree at some lag by chance.
constexpr ptrdiff_t least_busy_bins = 16;

/// How far each bin's packets exceed the mean of those around it. Empty if there are too few.
std::vector<double> beats_of(std::span<const Landmark> marks, bool leaving, Nanos begin, ptrdiff_t bins) {
  std::vector<double> counts(bins);
  for (const Landmark& mark : marks) {
    if ((mark.stage < 2) == leaving && mark.stamp >= begin && mark.stamp < begin + bins * bin)
      ++counts[(mark.stamp - begin) / bin];
  }
  if (bins - std::ranges::count(counts, 0.0) < least_busy_bins) return {};
  std::vector<double> beats(bins);
  for (ptrdiff_t i = blur; i + blur < bins; ++i)
    beats[i] = counts[i] - std::reduce(counts.begin() + i - blur, counts.begin() + i + blur + 1) / (2 * blur + 1);
  return beats;
}

/// `own`'s stamps less `other`'s, for the packets that leave its site, or else enter it.
std::optional<Nanos> lead_of(std::span<const Landmark> own, std::span<const Landmark> other, Nanos other_shift,
                             bool leaving) {
  const Nanos begin = std::max(own.front().stamp, other.front().stamp + other_shift) - most_lag * bin;
  const ptrdiff_t bins = std::min((own.back().stamp - begin) / bin + most_lag, most_bins);
  if (bins <= 0) return std::nullopt;
  const std::vector<double> theirs = beats_of(other, !leaving, begin - other_shift, bins);
  const std::vector<double> ours = beats_of(own, leaving, begin - most_lag * bin, bins + 2 * most_lag);
  if (theirs.empty() || ours.empty()) return std::nullopt;
  std::vector<double> fits(2 * most_lag + 1);
  for (ptrdiff_t lag = 0; lag < std::ssize(fits); ++lag)
    fits[lag] = std::transform_reduce(theirs.begin(), theirs.end(), ours.begin() + lag, 0.0);

  const ptrdiff_t best = std::ranges::max_element(fits) - fits.begin();
  double rival = 0;
  double squares = 0;
  for (ptrdiff_t lag = 0; lag < std::ssize(fits); ++lag) {
    if (std::abs(lag - best) <= blur) continue;
    rival = std::max(rival, fits[lag]);
    squares += fits[lag] * fits[lag];
  }
  const double spread = std::sqrt(squares / static_cast<double>(fits.size()));
  if (fits[best] <= std::max(least_prominence * spread, least_lead_over_rivals * rival)) return std::nullopt;
  return (best - most_lag) * bin;
}

}  // namespace

std::optional<Nanos> shift_by_rhythm(std::span<const Landmark> own, std::span<const Landmark> other,
                                     Nanos other_shift) {
  if (own.empty() || other.empty()) return std::nullopt;
  const std::optional<Nanos> at_least = lead_of(own, other, other_shift, true);
  const std::optional<Nanos> at_most = at_least ? lead_of(own, other, other_shift, false) : std::nullopt;
  // Two sites that both answer a third keep time with each other too, but with no round trip between them.
  if (!at_most || *at_most <= *at_least + bin) return std::nullopt;
  return *at_least <= bin && *at_most >= -bin ? 0ns : -(*at_least + *at_most) / 2;
}

}  // namespace sojourn::analyze
