// Rows as IPFIX records, through libfixbuf (docs/formats/ipfix.md).
#pragma once

#include <memory>

#include "results/row.h"

namespace sojourn::api {

struct IpfixSettings {
  std::string destination;  ///< "udp://HOST:PORT", "tcp://HOST:PORT", or a file, which may be "-".
  bool append = false;      ///< Adds to a file, where the default replaces it.
  /// For the elements that have no standard number. The default is the one set aside for documentation.
  uint32_t enterprise = 32473;
  uint32_t observation_domain = 1;
};

class IpfixExporter {
 public:
  /// Sends the templates.
  [[nodiscard]] static Result<std::unique_ptr<IpfixExporter>> open(const IpfixSettings& settings);
  ~IpfixExporter();

  /// On success every row has left this process. With `append` it is on disk, and over TCP the receiver's machine has
  /// it.
  [[nodiscard]] Result<> send(std::span<const results::Row> rows);
  /// A TCP receiver has closed its end with nothing unread.
  [[nodiscard]] bool is_closed_by_receiver() const;

 private:
  struct State;
  explicit IpfixExporter(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::api
