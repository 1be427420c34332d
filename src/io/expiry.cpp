#include "io/expiry.h"

#include <fmt/chrono.h>
#include <openssl/x509.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/tls_context.h"

namespace sojourn::io {
namespace {

constexpr Second longest_notice = std::chrono::days(30) / 1s;
constexpr Nanos look_period = 1min;
constexpr Nanos warning_period = 24h;

Second second_of(const ASN1_TIME* time) {
  std::tm fields{};
  ASN1_TIME_to_tm(time, &fields);
  return ::timegm(&fields);
}

Expiry expiry_of(const std::string& name, const X509& certificate, Second now) {
  Expiry expiry{second_of(X509_get0_notAfter(&certificate))};
  const Second life = expiry.at - second_of(X509_get0_notBefore(&certificate));
  if (expiry.at - now < std::min(longest_notice, life / 4)) {
    expiry.warning = fmt::format("the certificate {} {} at {:%F %R} UTC; `sojourn certs` renews it", name,
                                 expiry.at > now ? "expires" : "expired", fmt::gmtime(expiry.at));
  }
  return expiry;
}

}  // namespace

Expiry expiry_of(const Certificates& all, Nanos wall_now) {
  Expiry first{INT64_MAX};
  for (const auto& [name, certificate] : all) {
    Expiry expiry = expiry_of(name, *certificate, wall_now / 1s);
    if (expiry.warning && (!first.warning || expiry.at < first.at)) first.warning = std::move(expiry.warning);
    first.at = std::min(first.at, expiry.at);
  }
  return first;
}

ExpiryWatch::ExpiryWatch(Loop& loop, const std::vector<Credentials>& all, std::function<void(const Expiry&)> on_read,
                         AskServers ask_servers)
    : loop_(loop), files_(all), on_read_(std::move(on_read)), ask_servers_(std::move(ask_servers)) {
  for (const Credentials& files : all) sources_.push_back(or_throw(TlsContextSource::open(files, Dates::ignored)));
  look();
}

ExpiryWatch::~ExpiryWatch() = default;

void ExpiryWatch::look() {
  timer_ = loop_.after(look_period, [this] { look(); });
  report();
  if (!ask_servers_) return;
  ask_servers_([this](Certificates shown) {
    servers_ = std::move(shown);
    report();
  });
}

void ExpiryWatch::report() {
  Certificates all = servers_;
  for (size_t i = 0; i < files_.size(); ++i) {
    const TlsContext context = sources_[i].current();
    all[fmt::format("loaded from {}", files_[i].certificate.string())] = {
        context, SSL_CTX_get0_certificate(context->native_handle())};
    // Of several authorities in one file, the last to expire is the one that is meant to stay.
    const auto expires = [](const X509* authority) { return second_of(X509_get0_notAfter(authority)); };
    all[fmt::format("loaded from {}", files_[i].authority.string())] = {
        context, std::ranges::max(authorities_of(context), {}, expires)};
  }
  const Expiry expiry = expiry_of(all, loop_.wall_now());
  if (expiry.warning && (!warned_at_ || loop_.steady_now() - *warned_at_ >= warning_period)) {
    warned_at_ = loop_.steady_now();
    spdlog::warn(*expiry.warning);
  }
  on_read_(expiry);
}

}  // namespace sojourn::io
