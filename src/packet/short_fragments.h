// A router may cut a datagram so that its first fragment holds fewer bytes than are hashed. That fragment alone would
// pass for another packet, so it is joined with the next ones first.
#pragma once

#include <vector>

#include "packet/dissect.h"

namespace sojourn::packet {

/// For one tap's outermost packets. Routers cut only IPv4.
class ShortFragments {
 public:
  /// Whether it is a fragment that begins or ends within the hashed bytes.
  [[nodiscard]] static bool is_one(const Frame& frame);

  /// For such a frame. False if there is no room to keep it.
  [[nodiscard]] bool keep(const Frame& frame);
  [[nodiscard]] bool empty() const { return waiting_.empty() && ready_.empty(); }
  /// The joined frames, and those that have waited in vain until then. They last until the next call.
  [[nodiscard]] std::vector<Frame> release(Nanos now);

 private:
  struct Piece {
    Frame frame;  ///< Its bytes are not set.
    Bytes bytes;  ///< With no padding or trailer.
    size_t header_at = 0;
    size_t data_at = 0;
    uint64_t datagram = 0;
    uint32_t begin = 0;
    uint32_t end = 0;

    [[nodiscard]] bool is_last() const;
    void append(const Piece& next);
  };

  std::vector<Piece> waiting_;
  std::vector<Piece> ready_;
  std::vector<Piece> released_;
};

}  // namespace sojourn::packet
