// The header that Endace cards put before each frame.
#pragma once

#include "packet/dissect.h"

namespace sojourn::packet::erf {

inline constexpr uint32_t header_bytes = 16;
inline constexpr uint32_t extension_bytes = 8;
inline constexpr size_t type_at = 8;
inline constexpr size_t losses_at = 12;
inline constexpr size_t wire_length_at = 14;
/// In the type, and in the first byte of each extension.
inline constexpr uint8_t extension_follows = 0x80;

enum Type : uint8_t {
  hdlc = 1,
  ethernet = 2,
  coloured_ethernet = 11,
  steered_ethernet = 16,
  hashed_ethernet = 20,
  ipv4 = 22,
  ipv6 = 23,
  metadata = 27,
  padding = 48
};

/// How many frames the card dropped just before this record. The other types keep a colour in that field.
inline uint16_t losses_before(ByteView record) {
  if (record.size() < header_bytes) return 0;
  const int type = record[type_at] & ~extension_follows;
  return type == hdlc || type == ethernet || type == ipv4 || type == ipv6 ? load_be16(&record[losses_at]) : 0;
}

}  // namespace sojourn::packet::erf
