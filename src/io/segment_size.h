// The size of a probe's TCP segments.
//
// A tunnel with a wrong MTU drops large packets and says nothing. Handshakes and pings then pass, and no report does.
// So when fresh connections keep stalling on their first large segment, later ones use smaller segments.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <string>

#include "io/tcp_socket.h"

namespace sojourn::io {

/// Any thread may call.
class SegmentSize {
 public:
  static constexpr int usual_bytes = 1460;

  /// For the next connection.
  [[nodiscard]] int bytes() const { return sizes.at(step_); }
  /// Call as a connection ends whose handshake was done, with what bytes() gave for it.
  void note_end(int segment_bytes, const Flight& flight);
  [[nodiscard]] std::optional<std::string> warning() const;

 private:
  /// Ethernet's, and then what fits the least MTU of IPv6 and of IPv4.
  static constexpr std::array sizes{usual_bytes, 1220, 536};

  std::atomic<size_t> step_ = 0;
  std::atomic<int> stalls_ = 0;  // In a row, at this size.
};

}  // namespace sojourn::io
