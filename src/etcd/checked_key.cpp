#include "etcd/checked_key.h"

#include <openssl/pem.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

namespace sojourn::etcd {

Result<CheckedKey> CheckedKey::open(const io::Credentials& credentials) {
  auto source = io::TlsContextSource::open(credentials);
  SOJOURN_TRY(source);
  CheckedKey key(std::move(*source), Descriptor(memfd_create("etcd-key", 0)));
  SOJOURN_TRY(key.refresh());
  return key;
}

std::filesystem::path CheckedKey::path() const { return fmt::format("/proc/self/fd/{}", file_.get()); }

Result<> CheckedKey::refresh() {
  // Every copy has the same size, so that one write replaces the last.
  constexpr size_t copy_bytes = 16 << 10;
  const io::TlsContext context = source_.current();
  if (context == copied_) return {};
  const std::unique_ptr<BIO, decltype(&BIO_free)> pem(BIO_new(BIO_s_mem()), &BIO_free);
  PEM_write_bio_X509(pem.get(), SSL_CTX_get0_certificate(context->native_handle()));
  PEM_write_bio_PrivateKey(pem.get(), SSL_CTX_get0_privatekey(context->native_handle()), nullptr, nullptr, 0, nullptr,
                           nullptr);
  std::string text(copy_bytes, '\n');
  BIO_read(pem.get(), text.data(), copy_bytes);
  if (pwrite(file_.get(), text.data(), copy_bytes, 0) != copy_bytes)
    return fail("cannot copy the certificate for etcd: {}", errno_text());
  copied_ = context;
  return {};
}

bool CheckedKey::has_new_authority() const {
  return !std::ranges::equal(io::authorities_of(first_), io::authorities_of(copied_),
                             [](const X509* one, const X509* other) { return X509_cmp(one, other) == 0; });
}

}  // namespace sojourn::etcd
