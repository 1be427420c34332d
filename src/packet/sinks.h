// A frame that reached a capture still counts in rx_dropped if no protocol then takes it. Spanning tree on a trunk
// would read as steady drops, so a socket that keeps nothing takes each protocol seen (journal/interface-drops.md).
#pragma once

#include <map>

#include "base/descriptor.h"

struct sockaddr_ll;  // NOLINT(readability-identifier-naming): the kernel's name.

namespace sojourn::packet {

/// For one interface.
class Sinks {
 public:
  /// Takes the protocol of a frame from now on, up to a limit. True if it is new.
  bool claim(const sockaddr_ll& origin);
  /// Makes `socket` receive only frames of protocols that may yet be claimed.
  bool filter_unclaimed(const Descriptor& socket) const;
  [[nodiscard]] size_t size() const { return by_protocol_.size(); }

 private:
  std::map<uint16_t, Descriptor> by_protocol_;  ///< In network order.
};

/// Finds the protocols itself, for an interface that has no ring.
class SelfFillingSinks {
 public:
  explicit SelfFillingSinks(int interface_index);

  /// Claims those that have come since the last call.
  void fill();

 private:
  Descriptor listener_;
  Sinks sinks_;
};

}  // namespace sojourn::packet
