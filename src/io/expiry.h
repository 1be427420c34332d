// Warns before a certificate runs out, since the first sign would otherwise be a connection that cannot be made again.
#pragma once

#include <openssl/types.h>

#include "base/loop.h"
#include "io/secrets.h"

namespace sojourn::io {

struct Expiry {
  Second at = 0;
  /// Set in the last 30 days, or the last quarter of a shorter life. Names the file and the remedy.
  std::optional<std::string> warning;
};

class TlsContextSource;

/// Certificates, each under the words that name it in a warning.
using Certificates = std::map<std::string, std::shared_ptr<const X509>>;

/// Of whichever runs out first.
[[nodiscard]] Expiry expiry_of(const Certificates& all, Nanos wall_now);

/// Looks at once and then every minute at the certificates and authorities that this process uses, which are not those
/// on the disk after a faulty renewal. Logs the warning once a day.
class ExpiryWatch {
 public:
  /// Finds the certificates of servers that have no way to warn of their own, and calls back on the loop.
  using AskServers = std::function<void(std::function<void(Certificates)>)>;

  /// `on_read` is called on the loop, and first from this constructor.
  ExpiryWatch(Loop& loop, const std::vector<Credentials>& all, std::function<void(const Expiry&)> on_read,
              AskServers ask_servers = {});
  ~ExpiryWatch();

 private:
  void look();
  void report();

  Loop& loop_;
  std::vector<Credentials> files_;
  std::vector<TlsContextSource> sources_;  // One for each of the files.
  std::function<void(const Expiry&)> on_read_;
  AskServers ask_servers_;
  Certificates servers_;
  std::optional<Nanos> warned_at_;
  Timer timer_;
};

}  // namespace sojourn::io
