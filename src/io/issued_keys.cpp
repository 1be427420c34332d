#include "io/issued_keys.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <openssl/x509.h>

#include <fstream>
#include <map>

#include "base/descriptor.h"
#include "io/certificate.h"
#include "io/replace_file.h"

namespace sojourn::io {
namespace {

/// For each holder, the fingerprints of its keys, oldest first.
using Keys = std::map<std::string, std::vector<std::string>>;

std::string fingerprint_of(const X509& certificate) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  X509_pubkey_digest(&certificate, EVP_sha256(), digest.data(), nullptr);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string label_of(const Identity& holder) { return fmt::format("{}/{}", name_of(holder.role), holder.name); }

Keys read_keys(std::istream&& lines) {
  Keys keys;
  for (std::string holder, fingerprint; lines >> holder >> fingerprint;) keys[holder].push_back(fingerprint);
  return keys;
}

}  // namespace

std::filesystem::path issued_keys_file(const std::filesystem::path& secrets) { return secrets / "keys.txt"; }

Result<> check_issued_keys(const std::filesystem::path& secrets) {
  const std::filesystem::path file = issued_keys_file(secrets);
  std::ifstream lines(file);
  if (!lines && errno == ENOENT) return {};
  if (!lines) return fail("cannot read {}: {}", file.string(), errno_text());
  bool is_whole = false;
  for (std::string holder, fingerprint; lines >> holder;) {
    is_whole = lines >> fingerprint && fingerprint.size() == size_t{2} * SHA256_DIGEST_LENGTH;
    if (!is_whole) break;
  }
  if (is_whole) return {};
  return fail("{} is empty or damaged, and would let replaced keys in; copy it again from the newest bundles",
              file.string());
}

Result<> note_issued_key(const std::filesystem::path& secrets, const X509& certificate) {
  const auto holder = identity_in(certificate);
  SOJOURN_TRY(holder);
  Keys keys = read_keys(std::ifstream(issued_keys_file(secrets)));
  std::vector<std::string>& own = keys[label_of(*holder)];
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

Result<bool> shut_replaced_keys_out_of_etcd(const std::filesystem::path& secrets, const Holders& holders) {
  SOJOURN_TRY(check_issued_keys(secrets));
  const Keys keys = read_keys(std::ifstream(issued_keys_file(secrets)));
  std::vector<std::filesystem::path> old_files;
  for (const auto& [holder, hosts] : holders) {
    if (holder.role != Role::collector && holder.role != Role::etcd) continue;
    const Credentials own = credentials_of(secrets, holder);
    const Credentials for_etcd = holder.role == Role::etcd ? own : etcd_client_credentials(secrets, holder.name);
    const bool had_keys = exists(own.certificate) || keys.contains(label_of(holder));
    // Whoever has a collector's one key has its other too.
    if (had_keys && !(exists(own.key) && exists(for_etcd.key))) old_files.push_back(for_etcd.key);
  }
  if (old_files.empty()) return false;
  const auto key_of = [&](Role role) { return credentials_of(secrets, {role, ""}).authority.replace_extension("key"); };
  // A bundle cannot issue, and must not lose its files.
  SOJOURN_TRY(read_key(key_of(Role::collector)));
  old_files.insert(old_files.end(), {credentials_of(secrets, {Role::etcd, ""}).authority, key_of(Role::etcd)});
  for (const std::filesystem::path& file : old_files) std::filesystem::remove(file);
  SOJOURN_TRY(create_secrets(secrets));
  return true;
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
