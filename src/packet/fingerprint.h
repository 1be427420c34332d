// Level 2 hashes ICMP errors otherwise than level 1, and all other packets alike. So that two probes at different
// levels still measure the rest, a batch's fingerprint has a mark for that, which comparisons leave out.
#pragma once

#include "base/level.h"

namespace sojourn::packet {

/// From this level on, an ICMP error's core lacks what a NAT changes in the headers that it quotes.
inline constexpr Level level_that_spares_quotes = 2;

// These are stored, so they must never change.
inline constexpr uint64_t settings_mask = 0x000000ffffffffff;
inline constexpr uint64_t spared_quotes_mark = 0x1c3be20000000000;

constexpr uint64_t settings_in(uint64_t fingerprint) { return fingerprint & settings_mask; }
constexpr bool spares_quotes(uint64_t fingerprint) { return (fingerprint & ~settings_mask) == spared_quotes_mark; }

/// A batch's, from its sampler's.
constexpr uint64_t fingerprint_at(Level level, uint64_t fingerprint) {
  return level >= level_that_spares_quotes ? settings_in(fingerprint) | spared_quotes_mark : fingerprint;
}

}  // namespace sojourn::packet
