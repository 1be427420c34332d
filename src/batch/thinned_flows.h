// The flows that a slice keeps at a lower rate than its default (docs/formats/batch.md#rates).
//
// Such a flow may have no record in the slice, so it is named by the first bits of a hash, and not by its key. A flow
// that shares those bits is taken to be thinned too. That costs it samples, and is never wrong.
#pragma once

#include <optional>
#include <vector>

#include "base/bits.h"
#include "base/flow.h"

namespace sojourn::batch {

/// A rate is halved by asking for one more zero at the start of the digest, at most this often.
inline constexpr int most_shed_bits = 16;

/// Of all but the DSCP. Its leading bits are stored, so it must never change.
[[nodiscard]] uint64_t rate_hash(const FlowKey& flow);

struct ThinnedFlows {
  struct Flow {
    uint32_t tag = 0;  ///< The first `tag_bits` of rate_hash().
    uint8_t shed_bits = 0;

    auto operator<=>(const Flow&) const = default;
  };

  uint8_t tag_bits = 0;
  std::vector<Flow> flows;  ///< In order of tag, each once.

  /// `flows` have tags of 32 bits, in any order. They are cut so that under one other flow in 256 shares any.
  [[nodiscard]] static ThinnedFlows of(std::vector<Flow> flows);

  /// 0 if it is not listed.
  [[nodiscard]] uint8_t shed_bits_of(const FlowKey& flow) const;
  [[nodiscard]] uint8_t most_shed() const;
  bool operator==(const ThinnedFlows&) const = default;
};

/// For slices that become one.
void merge_thinned(ThinnedFlows& into, const ThinnedFlows& more);

void write_thinned(BitWriter& out, const ThinnedFlows& thinned);
/// Nothing if they are damaged.
[[nodiscard]] std::optional<ThinnedFlows> read_thinned(BitReader& in);

}  // namespace sojourn::batch
