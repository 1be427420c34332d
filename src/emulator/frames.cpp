#include "emulator/frames.h"

#include <boost/endian/conversion.hpp>
#include <cstring>

#include "emulator/layout.h"

namespace sojourn::emulator {
namespace {

using U8 = uint8_t;
using U16 = uint16_t;
using U32 = uint32_t;

constexpr size_t captured_payload = 64;
constexpr std::array<size_t, FrameBytes::fragment_count> fragment_offsets{0, 552, 808};
constexpr size_t merged_payload_length = 20'000;
constexpr size_t least_ethernet_length = 60;
constexpr U16 type_ipv4 = 0x0800;
constexpr U16 type_ipv6 = 0x86dd;
constexpr U16 type_experimental = 0x88b5;
constexpr U16 type_lldp = 0x88cc;
constexpr U8 proto_gre = 47;
constexpr U8 congestion_mark = 3;

template <typename Field>
uint8_t* store(uint8_t* at, Field field) {
  boost::endian::native_to_big_inplace(field);
  std::memcpy(at, &field, sizeof field);
  return at + sizeof field;
}

/// `bytes` must be a multiple of 4 long.
uint64_t sum_of(ByteView bytes) {
  uint64_t sum = 0;
  for (size_t at = 0; at < bytes.size(); at += 4) sum += boost::endian::load_big_u32(&bytes[at]);
  return sum;
}

/// A word and its complement add up to the same sum whatever the word is.
U32 beside_complement(U16 word) { return U32{word} << 16 | static_cast<U16>(~word); }

ByteView address_bytes(const Address& address) { return ByteView(address).subspan(is_ipv4(address) ? 12 : 0); }

}  // namespace

template <typename... Fields>
void FrameBytes::prepend(Fields... fields) {
  begin_ -= (sizeof(Fields) + ...);
  uint8_t* at = &bytes_[begin_];
  ((at = store(at, fields)), ...);
}

void FrameBytes::prepend_bytes(ByteView bytes) {
  begin_ -= bytes.size();
  std::memcpy(&bytes_[begin_], bytes.data(), bytes.size());
}

void FrameBytes::finish_checksum(size_t offset, size_t length, uint64_t other_words) {
  const uint64_t sum = (other_words + sum_of({&bytes_[begin_], length})) % 0xffff;
  store(&bytes_[begin_ + offset], static_cast<U16>(~sum));
}

void FrameBytes::set_nonce(uint16_t nonce) {
  for (const size_t at : nonces_at_) store(&bytes_[at], beside_complement(nonce));
}

void FrameBytes::copy_with_nonce(uint16_t nonce, uint8_t* to) const {
  std::memcpy(to, &bytes_[begin_], end_ - begin_);
  for (const size_t at : nonces_at_) {
    if (at + sizeof(U32) <= end_) store(to + (at - begin_), beside_complement(nonce));
  }
}

FrameBytes::FrameBytes(const Datagram& datagram, const FramingRule& framing, int fragment, Disguise disguise) {
  add_transport(datagram, !framing.unfinished_checksums);
  const bool ipv6 = !is_ipv4(datagram.flow.src);
  const U16 fragment_field = datagram.fragmented ? cut_to_fragment(fragment, ipv6) : 0;
  if (ipv6) {
    add_ipv6_header(datagram, fragment_field);
  } else {
    add_ipv4_header(datagram, fragment_field);
  }
  if (disguise != Disguise::none) prepend(U32{0x00170a0b}, U16{0x0c0d}, ipv6 ? type_ipv6 : type_ipv4);
  if (disguise == Disguise::tag) add_ethernet_header(type_experimental);
  if (disguise == Disguise::none) wrap(framing.wrap, ipv6);
  if (framing.trailer) add_trailer();
  if (end_ - begin_ > framing.snap_length || framing.sliced) cut_to_snap_length(framing);
}

FrameBytes FrameBytes::lldp() {
  FrameBytes frame;
  std::memset(&frame.bytes_[payload_at], 0, captured_payload);
  frame.end_ += 26;
  // Chassis, port and time to live.
  frame.prepend(U16{0x0207}, U8{4}, U16{0x0200}, U32{9}, U16{0x0405}, U8{5}, U32{0x65746830}, U16{0x0602}, U16{120});
  frame.prepend(U16{0x0180}, U32{0xc200000e}, U16{0x0200}, U32{9}, type_lldp);
  return frame;
}

uint16_t FrameBytes::cut_to_fragment(int fragment, bool ipv6) {
  const size_t offset = fragment_offsets[fragment];
  const bool more = fragment + 1 < fragment_count;
  const size_t length = (more ? fragment_offsets[fragment + 1] : wire_length()) - offset;
  if (fragment > 0) begin_ = payload_at;
  uncaptured_ = length - (end_ - begin_);
  return static_cast<U16>(ipv6 ? offset | (more ? 1 : 0) : offset / 8 | (more ? 0x2000 : 0));
}

void FrameBytes::cut_to_snap_length(const FramingRule& framing) {
  const size_t length = wire_length();
  const size_t end = std::min({begin_ + framing.snap_length, begin_ + length, bytes_.size()});
  if (end > end_) std::memset(&bytes_[end_], 0, end - end_);
  end_ = end;
  uncaptured_ = framing.sliced ? 0 : length - (end_ - begin_);
}

/// The payload is a counter, the nonce, the sender and then zeros: as hard on a hash as real telemetry.
void FrameBytes::add_transport(const Datagram& datagram, bool finish) {
  if (datagram.says != Says::nothing) return add_group_message(datagram);
  const FlowKey& flow = datagram.flow;
  const size_t length = datagram.merged ? merged_payload_length : datagram.payload_length;
  std::memset(&bytes_[payload_at], 0, captured_payload);
  store(store(&bytes_[payload_at], datagram.identity) + sizeof(U32), datagram.sender);
  end_ = payload_at + std::min(length, captured_payload);
  uncaptured_ = length - (end_ - begin_);
  nonces_at_.fill(payload_at + sizeof datagram.identity);

  size_t checksum_at = 2;
  bool covers_addresses = true;
  if (flow.proto == proto_tcp) {
    add_tcp_header(datagram);
    checksum_at = 16;
  } else if (flow.proto == proto_udp) {
    prepend(flow.src_port, flow.dst_port, static_cast<U16>(length + 8), U16{0});
    checksum_at = 6;
  } else if (flow.proto == proto_esp) {
    prepend(U32{0x1001}, static_cast<U32>(datagram.identity));
  } else {
    covers_addresses = !is_ipv4(flow.src);
    const U8 type = covers_addresses ? (datagram.is_reply ? 129 : 128) : (datagram.is_reply ? 0 : 8);
    prepend(type, U8{0}, U16{0}, static_cast<U32>(datagram.identity));
  }
  set_nonce(datagram.nonce);
  if (flow.proto == proto_esp) return;

  const uint64_t pseudo_header =
      covers_addresses ? sum_of(address_bytes(flow.src)) + sum_of(address_bytes(flow.dst)) + flow.proto + wire_length()
                       : 0;
  finish_checksum(checksum_at, finish ? end_ - begin_ : 0,
                  pseudo_header + (finish && uncaptured_ > 0 ? datagram.tail : 0));
}

/// IGMPv2, or MLDv1.
void FrameBytes::add_group_message(const Datagram& datagram) {
  const FlowKey& flow = datagram.flow;
  const bool leaves = datagram.says == Says::leave;
  const bool ipv6 = !is_ipv4(flow.src);
  const Address group = group_address(static_cast<uint32_t>(datagram.identity), ipv6);
  prepend_bytes(address_bytes(group));
  if (ipv6) {
    prepend(leaves ? U8{132} : U8{131}, U8{0}, U16{0}, U32{0});
  } else {
    prepend(leaves ? U8{0x17} : U8{0x16}, U8{0}, U16{0});
  }
  finish_checksum(2, wire_length(), ipv6 ? sum_of(flow.src) + sum_of(flow.dst) + flow.proto + wire_length() : 0);
}

void FrameBytes::add_tcp_header(const Datagram& datagram) {
  const auto number = static_cast<U32>(datagram.identity);
  prepend(U32{0x0101080a}, U32{0}, static_cast<U32>(datagram.identity >> 32) + number + datagram.sender);
  const size_t timestamp_at = begin_ + 4;
  if (datagram.syn) prepend(U16{0x0204}, datagram.remarked ? U16{1360} : U16{1460});
  const auto header_words = static_cast<U8>(datagram.syn ? 9 : 8);
  const U8 flags = (datagram.syn ? 0x12 : 0x10) | (datagram.remarked ? 0x40 : 0);
  prepend(datagram.flow.src_port, datagram.flow.dst_port, U32{0}, number + datagram.shift,
          static_cast<U8>(header_words << 4), flags, datagram.remarked ? U16{512} : U16{2048}, U32{0});
  nonces_at_ = {timestamp_at, begin_ + 4};
}

void FrameBytes::add_ipv4_header(const Datagram& datagram, uint16_t fragment_field) {
  const FlowKey& flow = datagram.flow;
  const size_t payload_begin = begin_;
  if (datagram.remarked) prepend(U32{0x94040000});  // Router alert.
  prepend_bytes(ByteView(flow.dst).last(4));
  prepend_bytes(ByteView(flow.src).last(4));
  const size_t header_length = payload_begin - begin_ + 12;
  // Half of all hosts send an ID of 0, and all do in answer to a SYN.
  const auto id = static_cast<U16>((flow.dst[15] & 1) != 0 && !datagram.syn ? datagram.identity >> 8 : 0);
  prepend(static_cast<U8>(0x40 | header_length / 4),
          static_cast<U8>(flow.dscp << 2 | (datagram.remarked ? congestion_mark : 0)),
          static_cast<U16>(wire_length() + 12), id, fragment_field, datagram.ttl, flow.proto, U16{0});
  finish_checksum(10, header_length, 0);
}

void FrameBytes::add_ipv6_header(const Datagram& datagram, uint16_t fragment_field) {
  const FlowKey& flow = datagram.flow;
  U8 next_header = flow.proto;
  if (fragment_field != 0) {
    prepend(next_header, U8{0}, fragment_field, static_cast<U32>(datagram.identity));
    next_header = 44;
  }
  if (datagram.remarked) {
    prepend(next_header, U8{0}, U16{0x0104}, U32{0});  // Hop-by-hop options, holding only padding.
    next_header = 0;
  }
  const auto payload_length = static_cast<U16>(wire_length());
  prepend_bytes(flow.dst);
  prepend_bytes(flow.src);
  const U32 marks = datagram.remarked ? U32{congestion_mark} << 20 | 0xbeef : flow.src_port;
  prepend(U32{6} << 28 | U32{flow.dscp} << 22 | marks, payload_length, next_header, datagram.ttl);
}

void FrameBytes::add_ethernet_header(uint16_t type) { prepend(U16{0x0200}, U32{2}, U16{0x0200}, U32{1}, type); }

void FrameBytes::add_tunnel(uint8_t proto) {
  constexpr Address near_end{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 192, 0, 2, 1};
  constexpr Address far_end{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 192, 0, 2, 2};
  add_ipv4_header({.flow = {.src = near_end, .dst = far_end, .proto = proto}}, 0);
  add_ethernet_header(type_ipv4);
}

void FrameBytes::add_udp_tunnel(uint16_t port) {
  prepend(U16{50000}, port, static_cast<U16>(wire_length() + 8), U16{0});
  add_tunnel(proto_udp);
}

void FrameBytes::wrap(Wrap wrap, bool ipv6) {
  const U16 type = ipv6 ? type_ipv6 : type_ipv4;
  switch (wrap) {
    case Wrap::ethernet:
      return add_ethernet_header(type);
    case Wrap::raw_ip:
      return;
    case Wrap::linux_cooked:
      return prepend(U16{3}, U16{1}, U16{6}, uint64_t{0x0200'0000'0001'0000}, type);
    case Wrap::vlan:
      prepend(U16{0xa064}, type);
      return add_ethernet_header(0x8100);
    case Wrap::qinq:
      prepend(U16{200}, U16{0x8100}, U16{100}, type);
      return add_ethernet_header(0x88a8);
    case Wrap::mpls:
      prepend(U32{16001} << 12 | 0x03f, U32{24} << 12 | 0x13f);
      return add_ethernet_header(0x8847);
    case Wrap::pppoe:
      prepend(U16{0x1100}, U16{7}, static_cast<U16>(wire_length() + 2), ipv6 ? U16{0x57} : U16{0x21});
      return add_ethernet_header(0x8864);
    case Wrap::ip_in_ip:
      return add_tunnel(ipv6 ? 41 : 4);
    case Wrap::gre:
      prepend(U16{0x2000}, type, U32{42});
      return add_tunnel(proto_gre);
    case Wrap::vxlan:
      add_ethernet_header(type);
      prepend(U32{0x08000000}, U32{42 << 8});
      return add_udp_tunnel(4789);
    case Wrap::geneve:
      add_ethernet_header(type);
      prepend(U16{0x0100}, U16{0x6558}, U32{42 << 8}, U32{0xffff0100});
      return add_udp_tunnel(6081);
    case Wrap::erspan:
      add_ethernet_header(type);
      prepend(U16{0x1000}, U16{0x88be}, U32{1}, U32{0x10000001}, U32{0});
      return add_tunnel(proto_gre);
  }
}

void FrameBytes::add_trailer() {
  const size_t length = 4 + least_ethernet_length - std::min<size_t>(wire_length(), least_ethernet_length);
  if (uncaptured_ > 0) {
    uncaptured_ += length;
    return;
  }
  std::memset(&bytes_[end_], 0xa5, length);
  end_ += length;
}

uint16_t link_type_of(const FramingRule& framing) {
  if (framing.wrap == Wrap::raw_ip) return 101;
  return framing.wrap == Wrap::linux_cooked ? 113 : 1;
}

}  // namespace sojourn::emulator
