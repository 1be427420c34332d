#include "results/sheets/flow_delta.h"

#include "results/sheets/address_bytes.h"

namespace sojourn::results {
namespace {

/// An address's code is this, or else half the number of its last bytes that follow.
constexpr unsigned masked = 3;

// Both directions touch up to eight bytes beyond what they use.
constexpr size_t longest_delta = 1 + 2 * (2 + sizeof(Address)) + 6;
using DeltaBuffer = std::array<uint8_t, longest_delta + sizeof(uint64_t)>;

/// Returns the address's code.
unsigned write_address(uint8_t*& at, const Address& previous, const Address& address) {
  const auto end = load<uint64_t>(&address[8]);
  const uint64_t changed = end ^ load<uint64_t>(&previous[8]);
  if (load<uint64_t>(&address[0]) == load<uint64_t>(&previous[0]) && changed << 32 == 0) {
    const unsigned code = (changed != 0 ? 1U : 0U) + (changed << 16 != 0 ? 1U : 0U);
    store(at, end >> 32 >> (32 - 16 * code));
    at += 2 * code;
    return code;
  }
  const uint16_t mask = differing_bytes(previous, address);
  write_mask(at, mask);
  write_masked(at, mask, address);
  return masked;
}

[[gnu::always_inline]] inline void read_address(const uint8_t*& at, unsigned code, Address& address) {
  if (code != masked) {
    const uint64_t kept = load<uint64_t>(&address[8]) & UINT64_MAX >> 16 * code;
    store(&address[8], kept | load<uint64_t>(at) << 32 << (32 - 16 * code));
    at += 2 * code;
    return;
  }
  const uint16_t mask = read_mask(at);
  read_masked(at, mask, address);
}

template <typename T>
unsigned write_field(uint8_t*& at, T previous, T value) {
  const unsigned differs = previous != value ? 1 : 0;
  store(at, value);
  at += sizeof value * differs;
  return differs;
}

template <typename T>
void read_field(const uint8_t*& at, unsigned differs, T& value) {
  value ^= (value ^ load<T>(at)) & -differs;
  at += sizeof value * differs;
}

}  // namespace

void write_flow_delta(ByteWriter& out, const FlowKey& previous, const FlowKey& flow) {
  DeltaBuffer buffer;
  uint8_t* at = &buffer[1];
  unsigned changes = write_address(at, previous.src, flow.src);
  changes |= write_address(at, previous.dst, flow.dst) << 2;
  changes |= write_field(at, previous.src_port, flow.src_port) << 4;
  changes |= write_field(at, previous.dst_port, flow.dst_port) << 5;
  changes |= write_field(at, previous.proto, flow.proto) << 6;
  changes |= write_field(at, previous.dscp, flow.dscp) << 7;
  buffer[0] = static_cast<uint8_t>(changes);
  out.raw({buffer.data(), at});
}

void read_flow_delta(ByteReader& in, FlowKey& flow) {
  DeltaBuffer padded;
  const uint8_t* const start = with_slack(in.rest(), padded);
  const uint8_t* at = start;
  const unsigned changes = *at++;
  read_address(at, changes & 3, flow.src);
  read_address(at, changes >> 2 & 3, flow.dst);
  read_field(at, changes >> 4 & 1, flow.src_port);
  read_field(at, changes >> 5 & 1, flow.dst_port);
  read_field(at, changes >> 6 & 1, flow.proto);
  read_field(at, changes >> 7, flow.dscp);
  in.raw(at - start);
}

}  // namespace sojourn::results
