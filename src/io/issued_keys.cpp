#include "io/issued_keys.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <openssl/x509.h>

#include <fstream>
#include <map>
#include <optional>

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

/// The first line has the digest of the rest, in a form that earlier releases take for one more holder's only key.
constexpr std::string_view digest_label = "#sha256";

std::string first_line_for(std::string_view rest) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  EVP_Digest(rest.data(), rest.size(), digest.data(), nullptr, EVP_sha256(), nullptr);
  return fmt::format("{} {:02x}\n", digest_label, fmt::join(digest, ""));
}

/// In the issuer's folder, it tells a list that was lost from one that 0.3.0 never made.
std::filesystem::path mark_of_a_list(const std::filesystem::path& secrets) { return secrets / "keys.begun"; }

Keys read_keys(std::istream&& lines) {
  Keys keys;
  for (std::string holder, fingerprint; lines >> holder >> fingerprint;) keys[holder].push_back(fingerprint);
  keys.erase(std::string(digest_label));
  return keys;
}

std::string lines_of(const Keys& keys) {
  std::string text;
  for (const auto& [name, fingerprints] : keys) {
    for (const std::string& one : fingerprints) text += fmt::format("{} {}\n", name, one);
  }
  return text;
}

/// None if the list is empty or damaged.
std::optional<Keys> read_checked_keys(std::istream& lines) {
  bool is_whole = false;
  Keys keys;
  std::string first_line;
  for (std::string holder, fingerprint; lines >> holder;) {
    is_whole = lines >> fingerprint && fingerprint.size() == size_t{2} * SHA256_DIGEST_LENGTH;
    if (!is_whole) break;
    if (holder == digest_label) {
      first_line = fmt::format("{} {}\n", holder, fingerprint);
    } else {
      keys[holder].push_back(fingerprint);
    }
  }
  if (is_whole && (first_line.empty() || first_line == first_line_for(lines_of(keys)))) return keys;
  return std::nullopt;
}

}  // namespace

std::filesystem::path issued_keys_file(const std::filesystem::path& secrets) { return secrets / "keys.txt"; }

Result<> check_issued_keys(const std::filesystem::path& secrets) {
  const std::filesystem::path file = issued_keys_file(secrets);
  std::ifstream lines(file);
  if (!lines && errno == ENOENT) {
    return fail(
        "{} is missing, which would let replaced keys in; copy it from the newest bundles, or run `sojourn certs` "
        "if they have none",
        file.string());
  }
  if (!lines) return fail("cannot read {}: {}", file.string(), errno_text());
  if (read_checked_keys(lines)) return {};
  return fail("{} is empty or damaged, and would let replaced keys in; copy it again from the newest bundles",
              file.string());
}

Result<> note_issued_key(const std::filesystem::path& secrets, const X509& certificate) {
  const auto holder = identity_in(certificate);
  SOJOURN_TRY(holder);
  Keys keys = read_keys(std::ifstream(issued_keys_file(secrets)));
  std::vector<std::string>& own = keys[label_of(*holder)];
  const std::string fingerprint = fingerprint_of(certificate);
  // A list of an earlier release is written again, to gain its digest.
  if (!own.empty() && own.back() == fingerprint && exists(mark_of_a_list(secrets))) return {};
  std::erase(own, fingerprint);
  own.push_back(fingerprint);
  const std::string lines = lines_of(keys);
  SOJOURN_TRY(replace_file(issued_keys_file(secrets), first_line_for(lines) + lines, 0600));
  return exists(mark_of_a_list(secrets)) ? Result<>() : replace_file(mark_of_a_list(secrets), "", 0600);
}

Result<bool> shut_replaced_keys_out_of_etcd(const std::filesystem::path& secrets, const Holders& holders) {
  if (exists(issued_keys_file(secrets))) {
    SOJOURN_TRY(check_issued_keys(secrets));
  } else if (exists(mark_of_a_list(secrets))) {
    return fail(
        "{} is missing, and a new one would let replaced keys in; copy it back from the newest bundles. If no key "
        "was ever replaced, you may delete {} instead",
        issued_keys_file(secrets).string(), mark_of_a_list(secrets).string());
  }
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
      // The list only grows, and one that was copied badly changes nothing.
      for (const auto& [holder, fingerprints] : read_checked_keys(lines).value_or(Keys()))
        fingerprints_.insert(fingerprints.begin(), std::prev(fingerprints.end()));
    }
  }
  return !fingerprints_.empty() && fingerprints_.contains(fingerprint_of(certificate));
}

}  // namespace sojourn::io
