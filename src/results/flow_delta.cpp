#include "results/flow_delta.h"

#include <algorithm>

namespace sojourn::results {
namespace {

/// How many of an address's last bytes follow, by its two-bit code.
constexpr std::array<size_t, 4> tail_sizes{0, 2, 4, 16};

enum Changed : uint8_t { src_port_changed = 0x10, dst_port_changed = 0x20, proto_changed = 0x40, dscp_changed = 0x80 };

unsigned tail_code(const Address& previous, const Address& address) {
  if (std::memcmp(previous.data(), address.data(), 12) != 0) return 3;
  if (std::memcmp(&previous[12], &address[12], 2) != 0) return 2;
  return std::memcmp(&previous[14], &address[14], 2) != 0 ? 1 : 0;
}

/// A whole address is a mask of the bytes that differ, then those bytes: IPv6 addresses vary in the middle too.
void write_address(ByteWriter& out, unsigned code, const Address& previous, const Address& address) {
  if (tail_sizes[code] < address.size()) return out.raw(std::span(address).last(tail_sizes[code]));
  uint16_t mask = 0;
  for (size_t i = 0; i < address.size(); ++i) mask |= static_cast<uint16_t>((previous[i] != address[i] ? 1U : 0U) << i);
  out.fixed(mask);
  for (unsigned left = mask; left != 0; left &= left - 1) out.fixed(address[std::countr_zero(left)]);
}

void read_address(ByteReader& in, unsigned code, Address& address) {
  if (tail_sizes[code] < address.size()) {
    const ByteView tail = in.raw(tail_sizes[code]);
    std::ranges::copy_backward(tail, address.end());
    return;
  }
  for (unsigned left = in.fixed<uint16_t>(); left != 0; left &= left - 1) {
    address[std::countr_zero(left)] = in.fixed<uint8_t>();
  }
}

}  // namespace

void write_flow_delta(ByteWriter& out, const FlowKey& previous, const FlowKey& flow) {
  const unsigned src_code = tail_code(previous.src, flow.src);
  const unsigned dst_code = tail_code(previous.dst, flow.dst);
  const unsigned changes = src_code | dst_code << 2 | (flow.src_port != previous.src_port ? src_port_changed : 0) |
                           (flow.dst_port != previous.dst_port ? dst_port_changed : 0) |
                           (flow.proto != previous.proto ? proto_changed : 0) |
                           (flow.dscp != previous.dscp ? dscp_changed : 0);
  out.fixed(static_cast<uint8_t>(changes));
  write_address(out, src_code, previous.src, flow.src);
  write_address(out, dst_code, previous.dst, flow.dst);
  if ((changes & src_port_changed) != 0) out.fixed(flow.src_port);
  if ((changes & dst_port_changed) != 0) out.fixed(flow.dst_port);
  if ((changes & proto_changed) != 0) out.fixed(flow.proto);
  if ((changes & dscp_changed) != 0) out.fixed(flow.dscp);
}

void read_flow_delta(ByteReader& in, FlowKey& flow) {
  const unsigned changes = in.fixed<uint8_t>();
  read_address(in, changes & 3, flow.src);
  read_address(in, changes >> 2 & 3, flow.dst);
  if ((changes & src_port_changed) != 0) flow.src_port = in.fixed<uint16_t>();
  if ((changes & dst_port_changed) != 0) flow.dst_port = in.fixed<uint16_t>();
  if ((changes & proto_changed) != 0) flow.proto = in.fixed<uint8_t>();
  if ((changes & dscp_changed) != 0) flow.dscp = in.fixed<uint8_t>();
}

}  // namespace sojourn::results
