#include "io/secrets.h"

#include <fmt/format.h>
#include <openssl/rand.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <fstream>

#include "base/descriptor.h"
#include "io/certificate.h"
#include "io/issued_keys.h"
#include "io/replace_file.h"

namespace sojourn::io {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::days authority_lifetime{20 * 365};
constexpr mode_t secret_mode = 0600;
constexpr mode_t public_mode = 0644;
constexpr size_t longest_name = 64;  // X.509's limit on a common name.

fs::path hash_secret_file(const fs::path& secrets) { return secrets / "hash.secret"; }
fs::path authority_file(const fs::path& secrets, bool for_etcd) {
  return secrets / (for_etcd ? "etcd-ca.pem" : "ca.pem");
}
fs::path key_of_authority(fs::path authority) { return authority.replace_extension("key"); }

Credentials credentials_in(const fs::path& folder, const std::string& name, fs::path authority) {
  return {std::move(authority), folder / (name + ".pem"), folder / (name + ".key")};
}

bool present(const fs::path& file) {
  std::error_code error;
  return fs::exists(file, error);
}

Result<Key> read_or_create_key(const fs::path& file) {
  if (present(file)) return read_key(file);
  auto key = generate_key();
  SOJOURN_TRY(key);
  SOJOURN_TRY(replace_file(file, to_pem(*key), secret_mode));
  return key;
}

Result<> create_authority(const fs::path& file, const std::string& name) {
  if (present(file)) return {};
  const auto key = read_or_create_key(key_of_authority(file));
  SOJOURN_TRY(key);
  const auto certificate = sign_certificate({"authority", name, {}, authority_lifetime}, *key, {nullptr, *key});
  SOJOURN_TRY(certificate);
  return replace_file(file, to_pem(*certificate), public_mode);
}

Result<> issue(const Credentials& files, const Subject& subject) {
  const auto authority = read_certificate(files.authority);
  SOJOURN_TRY(authority);
  const auto authority_key = read_key(key_of_authority(files.authority));
  SOJOURN_TRY(authority_key);
  const auto key = read_or_create_key(files.key);
  SOJOURN_TRY(key);
  const auto certificate = sign_certificate(subject, *key, {*authority, *authority_key});
  SOJOURN_TRY(certificate);
  return replace_file(files.certificate, to_pem(*certificate), public_mode);
}

bool holds_only(std::string_view text, std::string_view punctuation) {
  return !text.empty() && std::ranges::all_of(text, [&](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter >= 0x80 ||
           punctuation.find(static_cast<char>(letter)) != std::string_view::npos;
  });
}

}  // namespace

std::string_view name_of(Role role) {
  constexpr std::array<std::string_view, 4> names{"probe", "collector", "admin", "etcd"};
  return names.at(static_cast<size_t>(role));
}

Credentials credentials_of(const fs::path& secrets, const Identity& identity) {
  return credentials_in(secrets / name_of(identity.role), identity.name,
                        authority_file(secrets, identity.role == Role::etcd));
}

Credentials etcd_client_credentials(const fs::path& secrets, const std::string& collector) {
  return credentials_in(secrets / "etcd-client", collector, authority_file(secrets, true));
}

std::vector<fs::path> files_needed_by(const fs::path& secrets, const Identity& identity) {
  const Credentials own = credentials_of(secrets, identity);
  std::vector<fs::path> files{own.authority, own.certificate, own.key};
  if (identity.role != Role::etcd) files.push_back(issued_keys_file(secrets));
  if (identity.role == Role::probe) files.push_back(hash_secret_file(secrets));
  if (identity.role == Role::collector) {
    const Credentials for_etcd = etcd_client_credentials(secrets, identity.name);
    files.insert(files.end(), {for_etcd.authority, for_etcd.certificate, for_etcd.key});
  }
  return files;
}

Result<Holders> servers_in(const fs::path& secrets) {
  Holders servers;
  for (const Role role : {Role::collector, Role::etcd}) {
    std::error_code absent;
    for (const fs::path& file : fs::directory_iterator(secrets / name_of(role), absent)) {
      if (file.extension() != ".pem") continue;
      const auto certificate = read_certificate(file);
      if (!certificate) return fail("{}; delete it to have another issued", certificate.error().message);
      servers[{role, file.stem()}] = hosts_in(**certificate);
    }
  }
  return servers;
}

Result<> create_secrets(const fs::path& secrets) {
  std::error_code error;
  if (fs::create_directories(secrets, error)) fs::permissions(secrets, fs::perms::owner_all, error);
  if (error) return fail("cannot create {}: {}", secrets.string(), error.message());
  if (!present(hash_secret_file(secrets))) {
    // Probes with a new secret would match nothing that the others send.
    if (present(authority_file(secrets, false))) {
      return fail("{} is missing; copy it back from any probe's secrets", hash_secret_file(secrets).string());
    }
    std::array<uint8_t, 32> secret{};
    if (RAND_priv_bytes(secret.data(), secret.size()) != 1) return fail("the system gives no random bytes");
    SOJOURN_TRY(replace_file(hash_secret_file(secrets), fmt::format("{:02x}\n", fmt::join(secret, "")), secret_mode));
  }
  SOJOURN_TRY(create_authority(authority_file(secrets, false), "Sojourn authority"));
  return create_authority(authority_file(secrets, true), "Sojourn etcd authority");
}

Result<> issue_certificate(const fs::path& secrets, const Identity& identity, const std::vector<std::string>& hosts,
                           std::chrono::seconds lifetime) {
  if (!holds_only(identity.name, "._-") || identity.name.size() > longest_name) {
    return fail("\"{}\" cannot name a certificate: use up to {} letters, digits, '.', '_' and '-'", identity.name,
                longest_name);
  }
  for (const std::string& host : hosts) {
    if (!holds_only(host, "._-:*")) return fail("\"{}\" is neither a host name nor an IP address", host);
  }
  Subject subject{std::string(name_of(identity.role)), identity.name, hosts, lifetime};
  const Credentials files = credentials_of(secrets, identity);
  // The list lacks the keys of a folder that is older than it.
  if (const auto old = read_certificate(files.certificate)) SOJOURN_TRY(note_issued_key(secrets, **old));
  SOJOURN_TRY(issue(files, subject));
  const auto issued = read_certificate(files.certificate);
  SOJOURN_TRY(issued);
  SOJOURN_TRY(note_issued_key(secrets, **issued));
  if (identity.role != Role::collector) return {};
  subject.hosts.clear();
  return issue(etcd_client_credentials(secrets, identity.name), subject);
}

Result<std::array<uint8_t, 32>> load_hash_secret(const fs::path& secrets) {
  const std::string file = hash_secret_file(secrets);
  std::ifstream in(file);
  if (!in) return fail("cannot read the hash secret {}: {}", file, std::generic_category().message(errno));
  std::array<uint8_t, 32> secret{};
  std::string digits;
  in.width(2 * secret.size() + 1);
  in >> digits;
  if (digits.size() != 2 * secret.size() || digits.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) {
    return fail("{} must hold {} hexadecimal digits", file, 2 * secret.size());
  }
  boost::algorithm::unhex(digits, secret.begin());
  return secret;
}

}  // namespace sojourn::io
