// Shortens slices' lists of thinned flows for the report link (docs/formats/batch.md).
//
// A stored slice stands alone, so it names each thinned flow. But one list is much like the last. So both ends of a
// connection remember the recent entries, and each of those then takes one bit.
#pragma once

#include <map>

#include "batch/batch.h"

namespace sojourn::batch {

/// One end of a connection. Unpack everything that was packed, in the same order.
class ListCoder {
 public:
  /// A slice's shape if it has lists, packed or not, and otherwise nothing. `rest` is SliceFront's.
  [[nodiscard]] static std::optional<ByteView> shape_with_lists(ByteView rest);

  // Their results are valid until the next call.
  /// Nothing, and no change, if the shape is damaged.
  [[nodiscard]] std::optional<ByteView> pack(Filing way, ByteView shape);
  /// Gives exactly the shape that was packed. After a failure, close the connection.
  [[nodiscard]] std::optional<ByteView> unpack(Filing way, ByteView packed);

 private:
  struct Entry {
    uint32_t tag = 0;
    uint8_t shed_bits = 0;
    uint8_t absences = 0;  ///< From so many lists in a row.
  };
  using Known = std::vector<Entry>;

  Known& known_for(Filing way, size_t list, uint8_t tag_bits);
  void remember(Known& known, const ThinnedFlows& listed);

  std::map<std::tuple<Filing, size_t, uint8_t>, Known> known_;  // Each in order of tag.
  size_t weight_ = 0;                                           // Of those, in entries.
  Known merged_;
  Bytes memory_;
};

}  // namespace sojourn::batch
