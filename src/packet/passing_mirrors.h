// A mirror within a site may feed a tap, alone or beside a plain port. Or it may pass the tap on its way to somebody's
// analyser, with copies from another point of the path. Only then does the tap also see the same packets unmirrored.
#pragma once

#include <vector>

#include "packet/dissect.h"

namespace sojourn::packet {

/// For one tap. Give it the packets of the lanes.
class PassingMirrors {
 public:
  void note_unmirrored(const IpPacket& packet);
  /// Notes the packet, and says whether its mirror only passes the tap.
  [[nodiscard]] bool is_passing(const IpPacket& mirror, const IpPacket& packet);

 private:
  static constexpr uint8_t unmirrored = UINT8_MAX;

  struct Mirror {
    std::pair<Address, Address> ends;
    int news = 0;  ///< Rises with each of its packets, and falls further with each that is also seen unmirrored.
    uint32_t last_copy = 0;
  };
  struct Seen {
    uint32_t tag = 0;
    uint8_t mirror = unmirrored;
  };

  void note(const IpPacket& packet, uint8_t mirror);

  std::vector<Mirror> mirrors_;
  std::vector<Seen> recent_;  // By hash.
};

}  // namespace sojourn::packet
