// An ICMP error quotes the headers of the packet that caused it. A NAT or firewall that changed that packet changes the
// quote back as the error passes (RFC 5508).
#pragma once

#include "packet/invariant.h"

namespace sojourn::packet {

/// The hashed bytes of an error, with zeros for the quoted addresses, ports, checksums, TCP numbers and echo's ID.
struct BareError {
  std::array<uint8_t, most_hashed_bytes> bytes{};
  uint64_t numbers = 0;  ///< A hash of those ports, numbers and ID, which may be all that sets two errors apart.
};

/// Nothing unless it is an error. `hashed` begins with its ICMP header.
[[nodiscard]] std::optional<BareError> bare_error(uint8_t proto, ByteView hashed);

}  // namespace sojourn::packet
