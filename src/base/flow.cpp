#include "base/flow.h"

#include <arpa/inet.h>
#include <fmt/compile.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <charconv>

namespace sojourn {
namespace {

constexpr std::array<uint8_t, 12> mapped_start{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
constexpr unsigned mapped_bits = 96;

Address keep_leading_bits(Address address, unsigned bits) {
  for (uint8_t& byte : address) {
    const unsigned kept = std::min(bits, 8U);
    byte &= static_cast<uint8_t>(0xff00U >> kept);
    bits -= kept;
  }
  return address;
}

}  // namespace

bool is_ipv4(const Address& address) { return std::equal(mapped_start.begin(), mapped_start.end(), address.begin()); }

std::string format_address(const Address& address) {
  if (is_ipv4(address))
    return fmt::format(FMT_COMPILE("{}.{}.{}.{}"), address[12], address[13], address[14], address[15]);
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET6, address.data(), text.data(), text.size());
}

Result<Address> parse_address(std::string_view text) {
  const std::string terminated(text);
  Address address{};
  if (text.find('\0') == std::string_view::npos) {
    if (inet_pton(AF_INET6, terminated.c_str(), address.data()) == 1) return address;
    std::ranges::copy(mapped_start, address.begin());
    if (inet_pton(AF_INET, terminated.c_str(), &address[mapped_start.size()]) == 1) return address;
  }
  return fail("\"{}\" is not an IPv4 or IPv6 address", text);
}

bool Prefix::contains(const Address& candidate) const {
  return is_ipv4(candidate) == is_ipv4(address) && keep_leading_bits(candidate, length) == address;
}

std::string format_prefix(const Prefix& prefix) {
  return fmt::format("{}/{}", format_address(prefix.address),
                     prefix.length - (is_ipv4(prefix.address) ? mapped_bits : 0));
}

Result<Prefix> parse_prefix(std::string_view text) {
  const size_t slash = text.find('/');
  const std::string_view host = text.substr(0, slash);
  const auto address = parse_address(host);
  SOJOURN_TRY(address);
  if (slash == std::string_view::npos) return Prefix{*address, 128};

  const unsigned longest = host.find(':') == std::string_view::npos ? 32 : 128;
  unsigned length = 0;
  const auto [end, problem] = std::from_chars(text.begin() + slash + 1, text.end(), length);
  if (problem != std::errc() || end != text.end() || length > longest) {
    return fail("the length in \"{}\" must be a number from 0 to {}", text, longest);
  }
  length += 128 - longest;
  const Prefix prefix{keep_leading_bits(*address, length), static_cast<uint8_t>(length)};
  if (prefix.address != *address)
    return fail("\"{}\" has bits set beyond its length; write {}", text, format_prefix(prefix));
  return prefix;
}

size_t hash_value(const FlowKey& flow) {
  static_assert(std::has_unique_object_representations_v<FlowKey>);
  return XXH3_64bits(&flow, sizeof flow);
}

}  // namespace sojourn
