// etcd reads its certificate and key at each handshake, so a faulty renewal would shut everyone out. It is given a
// copy instead, which changes only to files that have been checked. The copy is in memory, and outlives an exec.
#pragma once

#include "base/descriptor.h"
#include "io/tls_context.h"

namespace sojourn::etcd {

class CheckedKey {
 public:
  [[nodiscard]] static Result<CheckedKey> open(const io::Credentials& credentials);

  /// One PEM file with both the certificate and the key.
  [[nodiscard]] std::filesystem::path path() const;
  /// Takes up a sound renewal. A child of the process that opened it may call this.
  [[nodiscard]] Result<> refresh();
  /// True once `refresh` has taken up files from another authority. etcd reads that only when it starts.
  [[nodiscard]] bool has_new_authority() const;

 private:
  CheckedKey(io::TlsContextSource source, Descriptor file)
      : source_(std::move(source)), first_(source_.current()), file_(std::move(file)) {}

  io::TlsContextSource source_;
  io::TlsContext first_;
  io::TlsContext copied_;
  Descriptor file_;
};

}  // namespace sojourn::etcd
