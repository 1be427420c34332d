// The probes that one lane can use, as small numbers, and sets and tables of those.
#pragma once

#include <array>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <compare>
#include <cstdint>

namespace sojourn::match {

/// A probe's place in its lane. The low site's come first, then the high site's, and then those of sites on the way.
using Node = uint8_t;
inline constexpr size_t node_count = 256;

/// A bit for each node, with the operators of an unsigned number. So 0 is the empty set.
class NodeSet {
  // Clang needs these defined before the constant expressions that use them.
  static constexpr size_t words = node_count / 64;

  [[gnu::always_inline]] static constexpr NodeSet each_word(const auto& word) {
    return std::bit_cast<NodeSet>(std::array<uint64_t, words>{word(0), word(1), word(2), word(3)});
  }

 public:
  NodeSet() = default;
  constexpr NodeSet(uint64_t lowest_bits) : words_{lowest_bits} {}  // NOLINT(*-explicit-*): so that 0 converts.

  /// The nodes whose remainder by 16 has its bit set.
  static constexpr NodeSet by_remainder(uint16_t remainders) {
    return each_word([=](size_t) { return remainders * 0x0001'0001'0001'0001U; });
  }

  friend constexpr NodeSet operator~(const NodeSet& a) {
    return each_word([&](size_t at) { return ~a.words_[at]; });
  }
  friend constexpr NodeSet operator|(const NodeSet& a, const NodeSet& b) {
    return each_word([&](size_t at) { return a.words_[at] | b.words_[at]; });
  }
  friend constexpr NodeSet operator&(const NodeSet& a, const NodeSet& b) {
    return each_word([&](size_t at) { return a.words_[at] & b.words_[at]; });
  }
  constexpr NodeSet& operator|=(const NodeSet& other) { return *this = *this | other; }
  constexpr NodeSet& operator&=(const NodeSet& other) { return *this = *this & other; }

  friend constexpr bool operator==(const NodeSet& a, const NodeSet& b) {
    uint64_t unlike = 0;
    for (size_t at = 0; at < words; ++at) unlike |= a.words_[at] ^ b.words_[at];
    return unlike == 0;
  }
  friend constexpr std::strong_ordering operator<=>(const NodeSet& a, const NodeSet& b) {
    size_t at = words - 1;
    while (at > 0 && a.words_[at] == b.words_[at]) --at;
    return a.words_[at] <=> b.words_[at];
  }
  constexpr explicit operator bool() const { return *this != NodeSet{}; }

  [[nodiscard]] constexpr bool contains(Node node) const { return (words_[node / 64] >> node % 64 & 1) != 0; }
  friend constexpr int size_of(const NodeSet& nodes) {
    int size = 0;
    for (uint64_t word : nodes.words_) {
      for (; word != 0; word &= word - 1) ++size;
    }
    return size;
  }
  friend constexpr bool is_single(const NodeSet& nodes) { return size_of(nodes) == 1; }
  /// The lowest. The set must not be empty.
  friend constexpr Node first_of(const NodeSet& nodes) {
    size_t at = 0;
    while (at + 1 < words && nodes.words_[at] == 0) ++at;
    return static_cast<Node>(at * 64 + std::countr_zero(nodes.words_[at]));
  }

  /// In rising order. `visit` may change the caller's set.
  template <typename Visit>
  friend void for_each_node(NodeSet nodes, Visit&& visit) {
    const size_t used = (nodes.words_[1] | nodes.words_[2] | nodes.words_[3]) == 0 ? 1 : words;
    for (size_t at = 0; at < used; ++at) {
      for (uint64_t left = nodes.words_[at]; left != 0; left &= left - 1)
        visit(static_cast<Node>(at * 64 + std::countr_zero(left)));
    }
  }

 private:
  std::array<uint64_t, words> words_;
};

/// Looked up, since a set that has just been put together word by word is slow to read as a whole.
inline constexpr auto sets_of_one_node = [] {
  std::array<std::array<uint64_t, node_count / 64>, node_count> words{};
  for (size_t node = 0; node < node_count; ++node) words[node][node / 64] = uint64_t{1} << node % 64;
  return std::bit_cast<std::array<NodeSet, node_count>>(words);
}();

constexpr NodeSet only(Node node) { return sets_of_one_node[node]; }

/// A value for each node, at first `Value()`. It costs only as far as the highest node used, and most lanes have few.
template <typename Value>
class ByNode {
 public:
  ByNode() : values_(1) {}

  Value& operator[](Node node) {
    if (node >= values_.size()) values_.resize(node + 1);
    return values_[node];
  }
  const Value& operator[](Node node) const {
    static const Value blank{};
    return node < values_.size() ? values_[node] : blank;
  }

  /// From node 0, up to the highest that was written. Never empty.
  [[nodiscard]] auto begin() { return values_.begin(); }
  [[nodiscard]] auto end() { return values_.end(); }
  [[nodiscard]] auto begin() const { return values_.begin(); }
  [[nodiscard]] auto end() const { return values_.end(); }

 private:
  boost::container::static_vector<Value, node_count> values_;
};

}  // namespace sojourn::match
