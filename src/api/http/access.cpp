#include "api/http/access.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cstring>
#include <fstream>
#include <iomanip>

#include "base/bytes.h"

namespace sojourn::api {
namespace {

constexpr size_t shortest_token = 16;
constexpr size_t longest_token = 512;

std::string_view without_port(std::string_view host) {
  if (host.starts_with('[')) return host.substr(1, host.find(']') - 1);
  return host.substr(0, host.find(':'));
}

/// Scripts send the token as a bearer. A browser asks its user, and sends it as the password of any name.
std::string token_offered(std::string_view authorization) {
  const std::string_view value = authorization.substr(authorization.rfind(' ') + 1);
  if (boost::istarts_with(authorization, "Bearer ")) return std::string(value);
  if (!boost::istarts_with(authorization, "Basic ")) return {};
  Bytes decoded(value.size() + 1);
  if (EVP_DecodeBlock(decoded.data(), bytes_of(value).data(), static_cast<int>(value.size())) < 0) return {};
  const std::string_view pair = text_of(decoded).substr(0, text_of(decoded).find('\0'));
  return std::string(pair.substr(pair.find(':') + 1));
}

}  // namespace

std::optional<Response> Access::refuse(const Request& request) const {
  if (!needs_sign_in()) {
    // Any web page can point its own name at 127.0.0.1, but it cannot make the browser send another Host.
    if (request.host.empty() || is_loopback(without_port(request.host))) return std::nullopt;
    return error_response(403, fmt::format("with no token or trusted proxy, this collector answers only as localhost, "
                                           "not as \"{}\"",
                                           request.host));
  }
  if (request.path == "/healthz") return std::nullopt;
  const bool from_proxy =
      std::ranges::any_of(trusted_proxies, [&](const Prefix& proxy) { return proxy.contains(request.peer); });
  if (from_proxy && !request.proxy_user.empty()) return std::nullopt;
  if (token.empty()) {
    return error_response(
        403, from_proxy ? "the proxy did not name its user in Remote-User" : "sign in through the trusted proxy");
  }
  const std::string offered = token_offered(request.authorization);
  if (offered.size() == token.size() && CRYPTO_memcmp(offered.data(), token.data(), token.size()) == 0) {
    return std::nullopt;
  }
  Response refusal = error_response(
      401, offered.empty() ? "send the API token as a bearer token, or as the password" : "the token is wrong");
  refusal.headers.emplace_back("WWW-Authenticate", R"x(Basic realm="Sojourn (any name, and the API token)")x");
  return refusal;
}

Result<std::string> read_token(const std::filesystem::path& file) {
  std::ifstream in(file);
  if (!in) return fail("cannot read the token file {}: {}", file.string(), std::strerror(errno));
  std::string token;
  std::string more;
  in >> std::setw(longest_token + 1) >> token >> std::setw(1) >> more;
  if (token.size() < shortest_token || token.size() > longest_token || !more.empty()) {
    return fail("{0} must hold one word of {1} to {2} characters; make one with: openssl rand -hex 24 > {0}",
                file.string(), shortest_token, longest_token);
  }
  return token;
}

}  // namespace sojourn::api
