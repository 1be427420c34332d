// About how many of a direction's packets, kept or not, had each place (docs/formats/batch.md).
#pragma once

#include <boost/container/small_vector.hpp>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "packet/places.h"

namespace sojourn::batch {

struct PlaceCount {
  packet::Place place = 0;
  uint32_t packets = 0;

  bool operator==(const PlaceCount&) const = default;
};

/// Few verdicts read them, so they stay encoded.
class Places {
 public:
  Places() = default;
  /// Sorts `counts`, in which a place may recur and no count is zero.
  explicit Places(std::span<PlaceCount> counts);
  [[nodiscard]] static Places from_bytes(ByteView bytes);

  [[nodiscard]] bool empty() const { return bytes_.empty(); }
  [[nodiscard]] ByteView bytes() const { return {bytes_.data(), bytes_.size()}; }
  /// In order of place. Counts are rounded down: a destination's to a power of 2, others to one of 4. Damaged bytes
  /// give some other such list.
  [[nodiscard]] std::vector<PlaceCount> counts() const;

  bool operator==(const Places&) const = default;

 private:
  boost::container::small_vector<uint8_t, 24> bytes_;
};

}  // namespace sojourn::batch
