#include "io/certificate.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include "base/flow.h"
#include "io/secrets.h"

namespace sojourn::io {
namespace {

/// A probe whose clock is hours slow must still accept a new certificate.
constexpr std::chrono::seconds backdating = std::chrono::days(7);

template <typename T>
auto own(T* pointer, auto free) {
  return std::unique_ptr<T, decltype(free)>(pointer, free);
}

std::string last_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown cause";
}

bool add_name_entry(X509* certificate, int field, const std::string& value) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field, MBSTRING_UTF8, bytes_of(value).data(),
                                    static_cast<int>(value.size()), -1, 0) == 1;
}

std::string name_entry(const X509& certificate, int field) {
  std::array<char, 256> text{};
  const int size = X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), field, text.data(), text.size());
  return {text.data(), static_cast<size_t>(std::max(size, 0))};
}

std::vector<std::pair<int, std::string>> extensions_for(const Subject& subject, bool authority) {
  if (authority) {
    return {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
            {NID_key_usage, "critical,keyCertSign"},
            {NID_subject_key_identifier, "hash"}};
  }
  std::vector<std::pair<int, std::string>> extensions{{NID_basic_constraints, "critical,CA:FALSE"},
                                                      {NID_key_usage, "critical,digitalSignature"},
                                                      {NID_ext_key_usage, "serverAuth,clientAuth"},
                                                      {NID_authority_key_identifier, "keyid"}};
  std::string hosts;
  for (const std::string& host : subject.hosts) {
    hosts += fmt::format("{}{}:{}", hosts.empty() ? "" : ",", parse_address(host) ? "IP" : "DNS", host);
  }
  if (!hosts.empty()) extensions.emplace_back(NID_subject_alt_name, hosts);
  return extensions;
}

template <typename T>
Result<std::shared_ptr<T>> read_pem(const std::filesystem::path& file, std::string_view what,
                                    T* (*read)(FILE*, T**, pem_password_cb*, void*), void (*free)(T*)) {
  const auto stream = own(std::fopen(file.c_str(), "re"), &std::fclose);
  if (!stream) return fail("cannot read the {} {}: {}", what, file.string(), std::generic_category().message(errno));
  T* value = read(
      stream.get(), nullptr, [](char*, int, int, void*) { return -1; }, nullptr);
  if (value == nullptr) return fail("{} is not a {} in PEM form: {}", file.string(), what, last_openssl_error());
  return std::shared_ptr<T>(value, free);
}

std::string capture_text(const auto& write) {
  const auto memory = own(BIO_new(BIO_s_mem()), &BIO_free);
  write(memory.get());
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  return {text, static_cast<size_t>(size)};
}

}  // namespace

Result<Key> generate_key() {
  Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), &EVP_PKEY_free);
  if (!key) return fail("cannot make a key: {}", last_openssl_error());
  return key;
}

Result<Certificate> sign_certificate(const Subject& subject, const Key& key, const Signer& signer) {
  Certificate certificate(X509_new(), &X509_free);
  X509* draft = certificate.get();
  X509* issuer = signer.certificate ? signer.certificate.get() : draft;
  uint64_t serial = 0;
  bool good = RAND_bytes(reinterpret_cast<uint8_t*>(&serial), sizeof serial) == 1 &&
              ASN1_INTEGER_set_uint64(X509_get_serialNumber(draft), serial | 1) == 1 &&
              X509_set_version(draft, X509_VERSION_3) == 1 &&
              X509_gmtime_adj(X509_getm_notBefore(draft), -backdating.count()) != nullptr &&
              X509_gmtime_adj(X509_getm_notAfter(draft), subject.lifetime.count()) != nullptr &&
              add_name_entry(draft, NID_organizationalUnitName, subject.unit) &&
              add_name_entry(draft, NID_commonName, subject.name) &&
              X509_set_issuer_name(draft, X509_get_subject_name(issuer)) == 1 && X509_set_pubkey(draft, key.get()) == 1;
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, draft, nullptr, nullptr, 0);
  for (const auto& [field, value] : extensions_for(subject, issuer == draft)) {
    if (!good) break;
    const auto extension = own(X509V3_EXT_conf_nid(nullptr, &context, field, value.c_str()), &X509_EXTENSION_free);
    good = extension && X509_add_ext(draft, extension.get(), -1) == 1;
  }
  if (!good || X509_sign(draft, signer.key.get(), EVP_sha256()) == 0) {
    return fail("cannot make a certificate for {}: {}", subject.name, last_openssl_error());
  }
  return certificate;
}

Result<Key> read_key(const std::filesystem::path& file) {
  return read_pem(file, "private key", &PEM_read_PrivateKey, &EVP_PKEY_free);
}

Result<Certificate> read_certificate(const std::filesystem::path& file) {
  return read_pem(file, "certificate", &PEM_read_X509, &X509_free);
}

std::string to_pem(const Key& key) {
  return capture_text(
      [&](BIO* out) { PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr); });
}

std::string to_pem(const Certificate& certificate) {
  return capture_text([&](BIO* out) { PEM_write_bio_X509(out, certificate.get()); });
}

Result<Identity> identity_in(const X509& certificate) {
  const std::string unit = name_entry(certificate, NID_organizationalUnitName);
  for (const Role role : {Role::probe, Role::collector, Role::admin, Role::etcd}) {
    if (name_of(role) == unit) return Identity{role, name_entry(certificate, NID_commonName)};
  }
  return fail("the certificate names no role of Sojourn's");
}

std::vector<std::string> hosts_in(const X509& certificate) {
  const auto names =
      own(static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)),
          &GENERAL_NAMES_free);
  std::vector<std::string> hosts;
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    // Printed as "DNS:name" or "IP Address:address".
    const std::string text =
        capture_text([&](BIO* out) { GENERAL_NAME_print(out, sk_GENERAL_NAME_value(names.get(), i)); });
    hosts.push_back(text.substr(text.find(':') + 1));
  }
  return hosts;
}

Result<> verify_certificate(const Certificate& certificate, const std::filesystem::path& authority, Dates dates) {
  const auto store = own(X509_STORE_new(), &X509_STORE_free);
  const auto check = own(X509_STORE_CTX_new(), &X509_STORE_CTX_free);
  if (X509_STORE_load_file(store.get(), authority.c_str()) != 1 ||
      X509_STORE_CTX_init(check.get(), store.get(), certificate.get(), nullptr) != 1) {
    return fail("cannot use the authority {}: {}", authority.string(), last_openssl_error());
  }
  if (dates == Dates::ignored) X509_STORE_CTX_set_flags(check.get(), X509_V_FLAG_NO_CHECK_TIME);
  if (X509_verify_cert(check.get()) == 1) return {};
  ERR_clear_error();
  return fail("{}", X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
}

}  // namespace sojourn::io
