// What a device changes in a digest when it shifts TCP's numbers or gives an echo a new ID (docs/nat.md).
#pragma once

#include "packet/digest.h"
#include "packet/numbers.h"

namespace sojourn::packet {

/// The only bits that depend on those: the portable ones after the core.
inline constexpr uint64_t numbered_bits = (uint64_t{1} << (64 - core_bits)) - (uint64_t{1} << (64 - portable_bits));

/// Datagrams are not: those that differ in their IP IDs are different packets.
inline bool may_be_renumbered(const FlowKey& flow) {
  return flow.proto == protocol::tcp || flow.proto == protocol::icmp || flow.proto == protocol::icmp6;
}

}  // namespace sojourn::packet
