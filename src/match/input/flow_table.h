// Small numbers for the flows of one direction of a lane. DSCP is no part of a flow here, since it may change on the
// way.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstring>
#include <optional>

#include "match/input/group.h"

namespace sojourn::match {

class FlowTable {
 public:
  /// This runs for most records, so it is only three multiplications.
  static uint64_t hash(const FlowKey& flow) {
    std::array<uint64_t, 4> words{};
    std::memcpy(&words[0], &flow.src, sizeof flow.src);
    std::memcpy(&words[2], &flow.dst, sizeof flow.dst);
    const uint64_t rest = flow.src_port | uint64_t{flow.dst_port} << 16 | uint64_t{flow.proto} << 32;
    const uint64_t src = fold(words[0] ^ 0xa0761d6478bd642f, words[1] ^ 0xe7037ed1a0b428db);
    const uint64_t dst = fold(words[2] ^ 0x8ebc6af09c88c6e3, words[3] ^ 0x589965cc75374cc3);
    return fold(src ^ rest, dst ^ 0x1d8e4e27c47d124f);
  }

  FlowId intern(const FlowKey& flow) {
    const auto known = ids_.find(flow);
    return known != ids_.end() ? known->second : add(flow);
  }
  [[nodiscard]] std::optional<FlowId> find(const FlowKey& flow) const;
  /// Frees the ids that are not marked.
  void keep_only(const std::vector<bool>& in_use);

  [[nodiscard]] const FlowKey& operator[](FlowId id) const { return flows_[id]; }
  /// One more than the largest id.
  [[nodiscard]] size_t size() const { return flows_.size(); }

 private:
  struct Hash {
    size_t operator()(const FlowKey& flow) const { return hash(flow); }
  };
  struct SameButForDscp {
    bool operator()(const FlowKey& a, const FlowKey& b) const {
      return std::memcmp(&a, &b, offsetof(FlowKey, dscp)) == 0;
    }
  };

  FlowId add(const FlowKey& flow);
  static uint64_t fold(uint64_t a, uint64_t b) {
    const auto product = static_cast<__uint128_t>(a) * b;
    return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64) ^ a ^ std::rotl(b, 32);
  }

  std::vector<FlowKey> flows_;
  std::vector<FlowId> free_;
  boost::unordered_flat_map<FlowKey, FlowId, Hash, SameButForDscp> ids_;
};

}  // namespace sojourn::match
