// Datagrams that differ only in their IP IDs (docs/rates.md#flows-with-one-core, journal/automatic-rates.md).
//
// They share a core, and with it their digests' leading zeros, so thinning by those would keep all of them or none. A
// slice lists such cores, and their datagrams are thinned by their IDs instead. Others are not, since the two sides of
// a proxy would then keep different ones.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "batch/batch.h"
#include "packet/numbers.h"

namespace sojourn::batch {

[[nodiscard]] inline bool has_id_outside_core(const FlowKey& flow) {
  return flow.proto == packet::protocol::udp && is_ipv4(flow.src);
}

/// Stands in for the leading zeros of a digest whose core is listed. It is stored, so it must never change.
[[nodiscard]] constexpr int zeros_by_id(uint64_t digest) {
  uint64_t hash = packet::portable_part_of(digest);
  for (int round = 0; round < 3; ++round) hash = (hash ^ hash >> 29) * 0xbf58476d1ce4e5b9;
  return std::countl_zero(hash);
}

/// Finds the cores that one probe lists, slot after slot.
class SharedCores {
 public:
  /// What came last, of one flow or of the cores with one hash.
  struct Streak {
    uint32_t core = 0;
    uint16_t id_bits = 0;
    uint8_t length = 0;
  };

  void begin_slot(size_t budget_bytes, Nanos loss_wait);
  /// Call it for each sample that has_id_outside_core(), before the calls below.
  void note(const packet::Sample& sample, Streak& of_flow);

  [[nodiscard]] bool has(const packet::Sample& sample) const {
    return !last_seen_.empty() && last_seen_.contains(packet::core_of(sample.digest)) &&
           has_id_outside_core(sample.flow);
  }
  /// Each direction's, in rising order.
  [[nodiscard]] boost::container::flat_map<Filing, std::vector<uint32_t>> lists() const;

 private:
  uint32_t slot_ = 0;
  size_t room_ = 0;  // For more cores.
  std::vector<Streak> streaks_;
  boost::unordered_flat_map<uint32_t, boost::container::flat_map<Filing, uint32_t>> last_seen_;  // By core: slots.
};

}  // namespace sojourn::batch
