// From credentials to an Asio TLS context, for everything in the product that speaks TLS.
#pragma once

#include <boost/asio/ssl/context.hpp>

#include "io/secrets.h"

namespace sojourn::io {

using TlsContext = std::shared_ptr<boost::asio::ssl::context>;

/// Good for client and server. Demands of the peer a certificate from the same authority, but checks no name in it.
/// Allows TLS 1.2, the newest that etcd 3.4 speaks. Refuses files that are unreadable, expired or not of one set.
[[nodiscard]] Result<TlsContext> make_tls_context(const Credentials& credentials);

/// Follows renewals. One thread at a time may use it.
class TlsContextSource {
 public:
  [[nodiscard]] static Result<TlsContextSource> open(const Credentials& credentials);

  /// Call for each new connection. If the files have changed to something unusable, the old context stays.
  [[nodiscard]] TlsContext current();

 private:
  using Versions = std::array<std::filesystem::file_time_type, 3>;
  [[nodiscard]] Versions versions_on_disk() const;

  Credentials credentials_;
  Versions versions_{};
  Versions refused_{};
  TlsContext context_;
};

}  // namespace sojourn::io
