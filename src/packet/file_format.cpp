#include "packet/file_format.h"

#include "packet/pcap.h"

namespace sojourn::packet {

Result<std::unique_ptr<FormatParser>> parser_for(std::span<const uint8_t, magic_bytes> magic) {
  for (const ByteOrder order : {ByteOrder{false}, ByteOrder{true}}) {
    if (order.u32(magic.data()) == 0xa1b2c3d4) return make_pcap_parser(order, 1us);
    if (order.u32(magic.data()) == 0xa1b23c4d) return make_pcap_parser(order, 1ns);
    // Some routers add an interface, a protocol and a packet type to each record.
    if (order.u32(magic.data()) == 0xa1b2cd34) return make_pcap_parser(order, 1us, 24);
  }
  const std::string_view start = text_of(magic);
  if (start == "\n\r\r\n") return make_pcapng_parser();

  constexpr std::array<std::pair<std::string_view, std::string_view>, 6> packers{{{"\x28\xb5\x2f\xfd", "zstd"},
                                                                                  {"\xfd\x37zX", "xz"},
                                                                                  {"BZh", "bzip2"},
                                                                                  {"\x04\x22\x4d\x18", "lz4"},
                                                                                  {"PK\x03\x04", "zip"},
                                                                                  {"\x1f\x8b", "gzip twice"}}};
  for (const auto& [signature, name] : packers) {
    if (start.starts_with(signature)) return fail("it is compressed with {}; unpack it first, or use gzip", name);
  }
  return fail(
      "it is not a pcap or pcapng capture: it starts with the bytes {:02x} {:02x} {:02x} {:02x}. "
      "If another tool made it, convert it with `editcap -F pcapng`",
      magic[0], magic[1], magic[2], magic[3]);
}

}  // namespace sojourn::packet
