#include "match/rows/undrawn.h"

#include <boost/container/flat_map.hpp>

#include "batch/headcount.h"

namespace sojourn::match {

uint32_t count_undrawn(std::span<const Block> blocks, Node from, uint8_t even_bits, std::span<const Packet> judged) {
  uint64_t undrawn = 0;
  boost::container::flat_map<uint32_t, uint64_t> kept_for_flows;  // By core.
  const Track* track = nullptr;
  for (const Block& block : blocks) {
    if (block.node != from || block.evidence.headcount.empty()) continue;
    track = block.track;
    for (const auto& [core, packets, watch_only] : batch::steady_cores_in(block.evidence)) {
      if (core == 0) {
        undrawn += packets;
      } else if (watch_only || std::countl_zero(core) < even_bits) {
        kept_for_flows[core] += packets;
      }
    }
  }
  for (const Packet& one : judged.first(kept_for_flows.empty() ? 0 : judged.size())) {
    if (one.sent->node != from || one.fate != Fate::delivered) continue;
    const auto left = kept_for_flows.find(packet::core_of(track->groups().digest_of(*one.group, *one.sent)));
    if (left != kept_for_flows.end()) left->second -= std::min<uint64_t>(left->second, one.count + one.sent->copies);
  }
  for (const auto& [core, packets] : kept_for_flows) undrawn += packets;
  return std::min<uint64_t>(undrawn, UINT32_MAX);
}

}  // namespace sojourn::match
