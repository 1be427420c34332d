// The list of the keys that certificates were issued for, by which a replaced key is shut out (docs/security.md).
//
// X.509's revocation lists name certificates, and every renewal makes another for the same key. This names keys.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <mutex>
#include <set>

#include "io/secrets.h"

namespace sojourn::io {

[[nodiscard]] std::filesystem::path issued_keys_file(const std::filesystem::path& secrets);
/// Fails if the list is absent, unreadable or cut short, since it would let replaced keys in.
[[nodiscard]] Result<> check_issued_keys(const std::filesystem::path& secrets);
/// Makes the certificate's key its holder's current one.
[[nodiscard]] Result<> note_issued_key(const std::filesystem::path& secrets, const X509& certificate);

/// Call before issuing to `holders`, who must then include every collector and etcd member. True if one of those is
/// about to get a new key in place of an old one, in which case etcd's authority has been replaced.
///
/// etcd cannot read the list. Its own revocation lists apply neither to open connections nor to the members that it
/// dials, and a member that was not given the list would let the old key write to the whole cluster.
[[nodiscard]] Result<bool> shut_replaced_keys_out_of_etcd(const std::filesystem::path& secrets, const Holders& holders);

/// Follows the list on disk. Any thread may use it.
class ReplacedKeys {
 public:
  explicit ReplacedKeys(const std::filesystem::path& secrets) : file_(issued_keys_file(secrets)) {}

  /// A key that is not listed is newer than this machine's list, and passes.
  [[nodiscard]] bool contains(const X509& certificate);

 private:
  std::filesystem::path file_;
  std::mutex mutex_;  // Guards the next two.
  std::filesystem::file_time_type written_;
  std::set<std::string> fingerprints_;
};

}  // namespace sojourn::io
