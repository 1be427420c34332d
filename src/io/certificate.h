// X.509 through OpenSSL.
#pragma once

#include <openssl/types.h>

#include <chrono>
#include <filesystem>
#include <memory>
#include <vector>

#include "base/transport.h"

namespace sojourn::io {

using Key = std::shared_ptr<EVP_PKEY>;
using Certificate = std::shared_ptr<X509>;

enum class Dates : uint8_t { checked, ignored };

struct Signer {
  Certificate certificate;  ///< Null when an authority signs its own.
  Key key;
};

struct Subject {
  std::string unit;  ///< The role.
  std::string name;
  std::vector<std::string> hosts;
  std::chrono::seconds lifetime{};
};

[[nodiscard]] Result<Key> generate_key();
[[nodiscard]] Result<Certificate> sign_certificate(const Subject& subject, const Key& key, const Signer& signer);

[[nodiscard]] Result<Key> read_key(const std::filesystem::path& file);
[[nodiscard]] Result<Certificate> read_certificate(const std::filesystem::path& file);
[[nodiscard]] std::string to_pem(const Key& key);
[[nodiscard]] std::string to_pem(const Certificate& certificate);

[[nodiscard]] Result<Identity> identity_in(const X509& certificate);
/// The host names and addresses that it was issued for.
[[nodiscard]] std::vector<std::string> hosts_in(const X509& certificate);
/// Succeeds if the authority in the file signed `certificate`, and, unless `dates` are ignored, both are valid now.
[[nodiscard]] Result<> verify_certificate(const Certificate& certificate, const std::filesystem::path& authority,
                                          Dates dates);

}  // namespace sojourn::io
