#include "packet/quotes.h"

#include <bit>

#include "packet/ip_header.h"

namespace sojourn::packet {
namespace {

constexpr size_t icmp_header_bytes = 8;

bool is_error(uint8_t proto, uint8_t type) {
  enum Type : uint8_t { unreachable = 3, source_quench = 4, redirect = 5, time_exceeded = 11, bad_parameter = 12 };
  constexpr uint8_t last_ipv6_error = 4;
  if (proto == protocol::icmp6) return type >= 1 && type <= last_ipv6_error;
  return proto == protocol::icmp && (type == unreachable || type == source_quench || type == redirect ||
                                     type == time_exceeded || type == bad_parameter);
}

/// As much of it as lies within the hashed bytes.
std::span<uint8_t> field(BareError& error, size_t at, size_t bytes) {
  const size_t begin = std::min(at, error.bytes.size());
  return std::span(error.bytes).subspan(begin, std::min(bytes, error.bytes.size() - begin));
}

void blank(BareError& error, size_t at, size_t bytes) { std::ranges::fill(field(error, at, bytes), 0); }

void move_to_numbers(BareError& error, size_t at, size_t bytes) {
  constexpr uint64_t odd = 0x9e3779b97f4a7c15;
  for (uint8_t& byte : field(error, at, bytes))
    error.numbers = (std::rotl(error.numbers, 32) ^ std::exchange(byte, 0)) * odd;
}

void blank_transport(BareError& error, uint8_t proto, size_t at) {
  if (proto == protocol::tcp) {
    move_to_numbers(error, at, 12);
    // Firewalls edit the window and the options too.
    blank(error, at + 12, most_hashed_bytes);
  } else if (proto == protocol::udp || proto == protocol::udp_lite || proto == protocol::dccp) {
    move_to_numbers(error, at, 4);
    blank(error, at + 6, 2);
  } else if (proto == protocol::sctp) {
    move_to_numbers(error, at, 4);
    blank(error, at + 8, 4);
  } else if (proto == protocol::icmp || proto == protocol::icmp6) {
    blank(error, at + 2, 2);
    move_to_numbers(error, at + 4, 2);
  }
}

}  // namespace

std::optional<BareError> bare_error(uint8_t proto, ByteView hashed) {
  if (hashed.size() <= icmp_header_bytes || !is_error(proto, hashed[0])) return std::nullopt;
  BareError error;
  std::ranges::copy(hashed.first(std::min(hashed.size(), error.bytes.size())), error.bytes.begin());
  constexpr size_t ip = icmp_header_bytes;
  if (proto == protocol::icmp6) {
    blank(error, ip + 8, 32);
    blank_transport(error, error.bytes[ip + 6], ip + ipv6_header_bytes);
  } else {
    blank(error, ip + 10, 10);  // The checksum, and both addresses.
    blank_transport(error, error.bytes[ip + 9],
                    ip + std::max<size_t>(size_t{4} * (error.bytes[ip] & 0x0f), ipv4_header_bytes));
  }
  return error;
}

}  // namespace sojourn::packet
