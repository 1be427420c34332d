#include "base/transport.h"

#include <charconv>

namespace sojourn {

Result<Endpoint> parse_endpoint(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos || colon == 0) return fail("\"{}\" must have the form HOST:PORT", text);
  Endpoint endpoint;
  const auto [end, problem] = std::from_chars(text.begin() + colon + 1, text.end(), endpoint.port);
  if (problem != std::errc() || end != text.end()) return fail("the port in \"{}\" must be a number up to 65535", text);
  const std::string_view host = text.substr(0, colon);
  endpoint.host = host.starts_with('[') && host.ends_with(']') ? host.substr(1, host.size() - 2) : host;
  return endpoint;
}

std::string format_endpoint(const Endpoint& endpoint) {
  if (endpoint.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", endpoint.host, endpoint.port);
  return fmt::format("{}:{}", endpoint.host, endpoint.port);
}

Result<Member> parse_member(std::string_view text) {
  const size_t equals = text.find('=');
  if (equals == std::string_view::npos || equals == 0) return fail("\"{}\" must have the form NAME=HOST:PORT", text);
  const auto address = parse_endpoint(text.substr(equals + 1));
  SOJOURN_TRY(address);
  return Member{std::string(text.substr(0, equals)), *address};
}

}  // namespace sojourn
