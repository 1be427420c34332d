// Who may read. The API changes nothing, so one level of access is enough.
#pragma once

#include <filesystem>
#include <optional>

#include "api/http/message.h"
#include "base/loopback.h"

namespace sojourn::api {

/// With neither a token nor a proxy, the server must be listening on loopback.
struct Access {
  std::string token;
  std::vector<Prefix> trusted_proxies;

  [[nodiscard]] bool needs_sign_in() const { return !token.empty() || !trusted_proxies.empty(); }
  /// Nothing if the request may go ahead.
  [[nodiscard]] std::optional<Response> refuse(const Request& request) const;
};

/// The file's one word, which must be long enough to rule out guessing.
[[nodiscard]] Result<std::string> read_token(const std::filesystem::path& file);

}  // namespace sojourn::api
