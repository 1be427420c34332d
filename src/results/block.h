// A link in a shard's chain of final results (docs/formats/block.md).
#pragma once

#include <array>
#include <span>

#include "results/sheet.h"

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
/// The hash of its sheets' hashes, so that one path's rows can be proved without showing the others.
[[nodiscard]] Hash hash_of_body(const SharedBytes& body);
/// Of what a report is made from.
[[nodiscard]] Hash hash_of_sums(ByteView sums);

[[nodiscard]] std::string to_hex(const Hash& hash);

/// Keeps the settled segments and leaves out the others.
[[nodiscard]] Bytes encode_body(std::span<const match::Verdict* const> verdicts,
                                Level level = levels_of_this_release().newest);
[[nodiscard]] Bytes encode_body(std::span<const match::Verdict> verdicts);
[[nodiscard]] Bytes body_of(const std::vector<Sheet>& sheets);
/// The sheets share `body`.
[[nodiscard]] Result<std::vector<Sheet>> sheets_of(const SharedBytes& body);
/// Visits what for_each_row() visits in the settled verdicts that the body was made from, in another order.
[[nodiscard]] Result<> for_each_row(const SharedBytes& body, RowKind kind, const RowVisitor& visit);

/// A block with only some of its sheets shown.
struct Evidence {
  BlockHeader header;
  /// Each sheet or its hash. Empty if none is shown: the header then only links the chain.
  std::vector<std::variant<Hash, Sheet>> sheets;
};

[[nodiscard]] Result<Evidence> evidence_of(const Block& block, const std::function<bool(const SheetName&)>& shown);
/// Whether the sheets are those that the header names.
[[nodiscard]] bool is_genuine(const Evidence& evidence);

}  // namespace sojourn::results
