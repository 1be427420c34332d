#include "batch/columns.h"

#include <algorithm>

namespace sojourn::batch {

Bytes sizes_of(std::vector<const packet::Sample*> samples, const ClockEvidence& clock) {
  if (std::ranges::count(samples, 0, &packet::Sample::size) == std::ssize(samples)) return {};
  // Each is a sample's order in one word, above its size.
  std::vector<uint64_t> words(samples.size());
  std::ranges::transform(samples, words.begin(), [&](const packet::Sample* sample) {
    const auto [offset_us, zeros, bits] =
        column_order(offset_in(clock, sample->stamp), std::countl_zero(sample->digest), sample->digest);
    return uint64_t{offset_us} << 24 | static_cast<uint64_t>(zeros) << 16 | bits << 8 | sample->size;
  });
  if (!std::ranges::is_sorted(words)) std::ranges::sort(words);
  Bytes sizes(words.begin(), words.end());
  for (size_t index = 1; index < words.size(); ++index) {
    if (words[index - 1] >> 8 == words[index] >> 8) sizes[index - 1] = sizes[index] = 0;
  }
  return sizes;
}

}  // namespace sojourn::batch
