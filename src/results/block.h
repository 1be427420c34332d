// A link in a shard's chain of final results (docs/formats/block.md).
#pragma once

#include <array>
#include <span>

#include "match/verdict.h"

namespace sojourn::results {

using Shard = uint16_t;
using Hash = std::array<uint8_t, 32>;

struct BlockHeader {
  Shard shard = 0;
  uint64_t height = 0;  ///< The first block has height 1 and a parent of zeros.
  Hash parent{};
  Hash body{};
  SharedBytes final_ranges;  ///< Everything final so far, this block included, in the cluster's encoding.
};

struct Block {
  BlockHeader header;
  SharedBytes body;
};

[[nodiscard]] Hash hash_of(const BlockHeader& header);
[[nodiscard]] Hash hash_of_body(ByteView body);

/// Keeps the settled segments and leaves out the others.
[[nodiscard]] Bytes encode_body(std::span<const match::Verdict> verdicts);
[[nodiscard]] Result<std::vector<match::Verdict>> decode_body(ByteView body);

}  // namespace sojourn::results
