// Rows as IPFIX records, through libfixbuf (docs/formats/ipfix.md).
#pragma once

#include <memory>

#include "api/export/group_sums.h"

namespace sojourn::api {

/// A UDP message may be limited to any size between these. The first makes an IPv6 packet of 512 bytes, and the second
/// is all that libfixbuf sends.
inline constexpr size_t least_udp_message_bytes = 464;
inline constexpr size_t most_udp_message_bytes = 1420;

struct IpfixSettings {
  std::string destination;  ///< "udp://HOST:PORT", "tcp://HOST:PORT", or a file, which may be "-".
  bool append = false;      ///< Adds to a file, where the default replaces it.
  /// For the elements that have no standard number. The default is the one set aside for documentation.
  uint32_t enterprise = 32473;
  uint32_t observation_domain = 1;
  /// Over UDP. A receiver that starts later can read nothing until it has the templates.
  Nanos template_interval = 30s;
  size_t udp_message_bytes = most_udp_message_bytes;
  /// Shared by the exporters of one export, which opens another after a broken connection.
  std::shared_ptr<GroupCounts> group_counts = std::make_shared<GroupCounts>();
  std::shared_ptr<GroupSums> group_sums;  ///< Without it, a group's sums count as the largest receiver's.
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
  /// How long ago a TCP receiver's machine last answered. Nothing for other destinations.
  [[nodiscard]] Nanos silent_for() const;

 private:
  struct State;
  explicit IpfixExporter(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::api
