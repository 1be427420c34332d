// Codes the flow keys that a connection has not carried yet (docs/formats/batch.md).
//
// A new flow is mostly made of old parts: hosts, services and prefixes recur. Both ends keep lists of the parts that
// they have seen, and make the same calls, so a part crosses as its place in a list, or as the bytes in which it is
// new.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "batch/slice_layout.h"

namespace sojourn::batch {

/// Where a key belongs.
struct KeyPlace {
  Peer peer = 0;
  Direction direction = Direction::outbound;
  size_t family = 0;
};

/// One serves for writing, or for reading.
class KeyCoder {
 public:
  void write(BitWriter& out, KeyPlace place, const uint8_t* key);
  template <size_t Family>
  class Reader;

 private:
  using Part = std::array<uint64_t, 2>;

  /// Boost's would take the words one at a time, at several times the cost.
  struct PartHash {
    size_t operator()(const Part& part) const { return part[0] * 0x9e3779b97f4a7c15 + part[1]; }
  };

  /// The newest values of one part of a key.
  struct List {
    Bytes parts;  ///< Each at its field's size, since a collector keeps these for every probe.
    size_t added = 0;
    Part last{};
    uint32_t last_mask = 0;                                      ///< The bytes that were spelt out for it.
    boost::unordered_flat_map<Part, uint32_t, PartHash> places;  ///< For writing only.
  };

  struct Field {
    size_t offset;
    size_t bytes;
    size_t capacity;
    uint64_t list;

    [[nodiscard]] size_t parts_in(const List& values) const { return std::min(values.added, capacity); }
    [[nodiscard]] int place_bits(const List& values) const { return std::bit_width(parts_in(values) - 1); }
    /// Where the next part goes.
    [[nodiscard]] size_t next_byte(const List& values) const { return values.added % capacity * bytes; }
  };

  [[nodiscard]] static std::array<Field, 4> fields_of(KeyPlace place);
  /// Comes before each key. True if it did forget.
  bool forget_if_full();
  static void spell_out(BitWriter& out, const Field& field, List& list, const Part& part);
  /// Appends `list.last`, over the oldest once the list is full.
  void add(const Field& field, List& list);
  void read_part(BitReader& in, const Field& field, List& list, uint8_t* key);

  boost::unordered_flat_map<uint64_t, List> lists_;
  size_t parts_ = 0;
};

/// Reads one slice's new keys of one family. Nothing else may use the coder meanwhile.
template <size_t Family>
class KeyCoder::Reader {
 public:
  Reader(KeyCoder& coder, Peer peer, Direction direction) : coder_(coder), peer_(peer), direction_(direction) {}

  /// Damage makes `in` fail.
  void read(BitReader& in, uint8_t* key);

 private:
  KeyCoder& coder_;
  Peer peer_;
  Direction direction_;
  std::array<List*, 4> lists_{};  // By field, from the first key on.
};

}  // namespace sojourn::batch
