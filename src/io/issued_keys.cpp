#include "io/issued_keys.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <openssl/x509.h>

#include <fstream>
#include <map>

#include "io/certificate.h"
#include "io/replace_file.h"
#include "io/secrets.h"

namespace sojourn::io {
namespace {

/// For each holder, the fingerprints of its keys, oldest first.
using Keys = std::map<std::string, std::vector<std::string>>;

std::string fingerprint_of(const X509& certificate) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  X509_pubkey_digest(&certificate, EVP_sha256(), digest.data(), nullptr);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

Keys read_keys(std::istream&& lines) {
  Keys keys;
  for (std::string holder, fingerprint; lines >> holder >> fingerprint;) keys[holder].push_back(fingerprint);
  return keys;
}

}  // namespace

std::filesystem::path issued_keys_file(const std::filesystem::path& secrets) { return secrets / "keys.txt"; }

Result<> note_issued_key(const std::filesystem::path& secrets, const X509& certificate) {
  const auto holder = identity_in(certificate);
  SOJOURN_TRY(holder);
  Keys keys = read_keys(std::ifstream(issued_keys_file(secrets)));
  std::vector<std::string>& own = keys[fmt::format("{}/{}", name_of(holder->role), holder->name)];
  const std::string fingerprint = fingerprint_of(certificate);
  if (!own.empty() && own.back() == fingerprint) return {};
  std::erase(own, fingerprint);
  own.push_back(fingerprint);
  std::string text;
  for (const auto& [name, fingerprints] : keys) {
    for (const std::string& one : fingerprints) text += fmt::format("{} {}\n", name, one);
  }
  return replace_file(issued_keys_file(secrets), text, 0600);
}

bool ReplacedKeys::contains(const X509& certificate) {
  const std::scoped_lock lock(mutex_);
  std::error_code absent;
  if (const auto written = last_write_time(file_, absent); written != written_) {
    // A list that cannot be read yet, as before chown, leaves the old one in use and is tried again.
    if (std::ifstream lines(file_); lines) {
      written_ = written;
      // The list only grows, so one that was copied badly takes nothing off it.
      for (const auto& [holder, fingerprints] : read_keys(std::move(lines)))
        fingerprints_.insert(fingerprints.begin(), std::prev(fingerprints.end()));
    }
  }
  return !fingerprints_.empty() && fingerprints_.contains(fingerprint_of(certificate));
}

}  // namespace sojourn::io
