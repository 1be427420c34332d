// From credentials to an Asio TLS context, for everything in the product that speaks TLS.
#pragma once

#include <boost/asio/ssl/context.hpp>

#include "io/certificate.h"
#include "io/secrets.h"

namespace sojourn::io {

using TlsContext = std::shared_ptr<boost::asio::ssl::context>;

/// Good for client and server. Demands of the peer a certificate from the same authority, but checks no name in it.
/// Allows TLS 1.2, the newest that etcd 3.4 speaks. Refuses files that are unreadable, expired or not of one set.
[[nodiscard]] Result<TlsContext> make_tls_context(const Credentials& credentials, Dates own_dates = Dates::checked);

/// The certificates that it trusts, which live as long as it does.
[[nodiscard]] std::vector<const X509*> authorities_of(const TlsContext& context);

/// Follows renewals. Any thread may use it. A process's sources of the same files all give the same context, so that
/// the warning of expiry speaks of the certificate that peers are shown.
class TlsContextSource {
 public:
  [[nodiscard]] static Result<TlsContextSource> open(const Credentials& credentials, Dates own_dates = Dates::checked);

  /// Call for each new connection. If the files have changed to something unusable, the old context stays.
  [[nodiscard]] TlsContext current();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace sojourn::io
