// A deployment's folder of certificates and keys (docs/security.md).
#pragma once

#include <array>
#include <filesystem>
#include <vector>

#include "base/transport.h"

namespace sojourn::io {

/// PEM files.
struct Credentials {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path key;
};

[[nodiscard]] Credentials credentials_of(const std::filesystem::path& secrets, const Identity& identity);

/// Creates the folder, the authority and the hash secret if they are absent.
[[nodiscard]] Result<> create_secrets(const std::filesystem::path& secrets);
/// Issues or renews a certificate, good as client and as server, that also names `hosts`.
[[nodiscard]] Result<> issue_certificate(const std::filesystem::path& secrets, const Identity& identity,
                                         const std::vector<std::string>& hosts);
[[nodiscard]] Result<std::array<uint8_t, 32>> load_hash_secret(const std::filesystem::path& secrets);

}  // namespace sojourn::io
