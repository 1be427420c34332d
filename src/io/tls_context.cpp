#include "io/tls_context.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "io/tls_engine.h"

namespace sojourn::io {

namespace ssl = boost::asio::ssl;

Result<TlsContext> make_tls_context(const Credentials& credentials, Dates own_dates) {
  const auto certificate = read_certificate(credentials.certificate);
  if (!certificate) return fail("{}; `sojourn certs` issues it", certificate.error().message);
  const auto key = read_key(credentials.key);
  SOJOURN_TRY(key);
  SOJOURN_TRY(read_certificate(credentials.authority));
  if (const auto verified = verify_certificate(*certificate, credentials.authority, own_dates); !verified) {
    return fail("the certificate {} is not valid under {}: {}; `sojourn certs` issues a new one",
                credentials.certificate.string(), credentials.authority.string(), verified.error().message);
  }

  auto context = std::make_shared<ssl::context>(ssl::context::tls);
  SSL_CTX* native = context->native_handle();
  if (SSL_CTX_use_cert_and_key(native, certificate->get(), key->get(), nullptr, 1) != 1 ||
      SSL_CTX_load_verify_file(native, credentials.authority.c_str()) != 1) {
    ERR_clear_error();
    return fail("the key {} does not belong to the certificate {}", credentials.key.string(),
                credentials.certificate.string());
  }
  context->set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
  SSL_CTX_set_min_proto_version(native, TLS1_2_VERSION);
  SSL_CTX_set_ciphersuites(native, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  // Peers already hold the authority's certificate, and no session is resumed past a check of the peer's own.
  SSL_CTX_set_mode(native, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_options(native, SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(native, 0);
  SSL_CTX_set_session_cache_mode(native, SSL_SESS_CACHE_OFF);
  constexpr long largest_certificate_chain = 16 << 10;
  SSL_CTX_set_max_cert_list(native, largest_certificate_chain);
  TlsEngine::allow_banners(native);
  return context;
}

std::vector<const X509*> authorities_of(const TlsContext& context) {
  std::vector<const X509*> authorities;
  STACK_OF(X509)* all = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context->native_handle()));
  authorities.reserve(sk_X509_num(all));
  for (int i = 0; i < sk_X509_num(all); ++i) authorities.push_back(sk_X509_value(all, i));
  sk_X509_pop_free(all, X509_free);
  return authorities;
}

struct TlsContextSource::State {
  using Versions = std::array<std::filesystem::file_time_type, 3>;

  [[nodiscard]] Versions versions_on_disk() const {
    std::error_code missing;
    return {last_write_time(credentials.authority, missing), last_write_time(credentials.certificate, missing),
            last_write_time(credentials.key, missing)};
  }

  Credentials credentials;
  std::mutex mutex;  // Guards the rest.
  Versions versions{};
  Versions refused{};
  TlsContext context;
};

Result<TlsContextSource> TlsContextSource::open(const Credentials& credentials, Dates own_dates) {
  TlsContextSource source;
  source.state_ = std::make_shared<State>();
  source.state_->credentials = credentials;
  source.state_->versions = source.state_->versions_on_disk();
  auto context = make_tls_context(credentials, own_dates);
  SOJOURN_TRY(context);
  source.state_->context = std::move(*context);

  static std::mutex mutex;
  static std::map<std::array<std::filesystem::path, 3>, std::weak_ptr<State>> in_use;
  const std::scoped_lock lock(mutex);
  std::weak_ptr<State>& shared = in_use[{credentials.authority, credentials.certificate, credentials.key}];
  if (auto earlier = shared.lock()) source.state_ = std::move(earlier);
  shared = source.state_;
  return source;
}

TlsContext TlsContextSource::current() {
  State& state = *state_;
  const std::scoped_lock lock(state.mutex);
  if (const State::Versions versions = state.versions_on_disk(); versions != state.versions) {
    // A failure is tried again, since a change of owner or the passing of time can mend it with the files as they are.
    if (auto renewed = make_tls_context(state.credentials)) {
      state.versions = versions;
      state.context = std::move(*renewed);
      spdlog::info("now using the renewed certificate {}", state.credentials.certificate.string());
    } else if (std::exchange(state.refused, versions) != versions) {
      spdlog::warn("keeping the old certificate: {}", renewed.error().message);
    }
  }
  return state.context;
}

}  // namespace sojourn::io
