#pragma once

#include <bit>

#include "packet/dissect.h"
#include "packet/file_format.h"

namespace sojourn::packet {

/// Reads integers in the byte order of the machine that wrote a file.
struct ByteOrder {
  bool swapped = false;

  [[nodiscard]] uint16_t u16(const uint8_t* at) const { return swapped ? load_be16(at) : load<uint16_t>(at); }
  [[nodiscard]] uint32_t u32(const uint8_t* at) const {
    return swapped ? __builtin_bswap32(load<uint32_t>(at)) : load<uint32_t>(at);
  }
  [[nodiscard]] uint64_t u64(const uint8_t* at) const {
    return swapped ? __builtin_bswap64(load<uint64_t>(at)) : load<uint64_t>(at);
  }
};

/// Each record is found through the one before it, so the processor cannot fetch ahead by itself.
[[gnu::always_inline]] inline void prefetch_records(const uint8_t* at) {
  constexpr size_t lookahead_bytes = 1024;
  __builtin_prefetch(at + lookahead_bytes);
  __builtin_prefetch(at + lookahead_bytes + 64);
}

inline constexpr const char* known_link_types =
    "Ethernet, PPP, Cisco HDLC, raw IP, loopback, Linux cooked, NFLOG or ERF";

/// `tick` is the unit of a stamp's fraction.
[[nodiscard]] std::unique_ptr<FormatParser> make_pcap_parser(ByteOrder order, Nanos tick,
                                                             size_t record_header_bytes = 16);
[[nodiscard]] std::unique_ptr<FormatParser> make_pcapng_parser();

}  // namespace sojourn::packet
