#include "match/input/thinned_index.h"

namespace sojourn::match {
namespace {

uint64_t key_of(uint32_t tag, unsigned width, bool is_watched) {
  return uint64_t{tag} << 8 | width << 1 | (is_watched ? 1 : 0);
}

}  // namespace

ThinnedIndex::ThinnedIndex(std::span<const Block> blocks) {
  for (const Block& block : blocks) {
    if (block.shared_cores) cores_.insert(block.shared_cores->begin(), block.shared_cores->end());
    if (!block.thinned) continue;
    for (const bool is_watched : {false, true}) {
      const batch::ThinnedFlows& list = (*block.thinned)[is_watched ? 1 : 0];
      if (!list.flows.empty()) widths_ |= uint64_t{1} << list.tag_bits;
      for (const auto [tag, shed_bits] : list.flows) {
        uint8_t& most = by_tag_[key_of(tag, list.tag_bits, is_watched)];
        most = std::max(most, shed_bits);
      }
    }
  }
}

uint8_t ThinnedIndex::shed_bits(FlowId id, const FlowKey& flow, bool is_watched) {
  if (widths_ == 0) return 0;
  const size_t place = 2 * size_t{id} + (is_watched ? 1 : 0);
  if (place >= answers_.size()) answers_.resize(2 * place + 2, not_asked);
  uint8_t& answer = answers_[place];
  if (answer == not_asked) answer = shed_bits(flow, is_watched);
  return answer;
}

uint8_t ThinnedIndex::shed_bits(const FlowKey& flow, bool is_watched) const {
  uint8_t answer = 0;
  const uint64_t hash = batch::rate_hash(flow);
  for (uint64_t rest = widths_; rest != 0; rest &= rest - 1) {
    const unsigned width = std::countr_zero(rest);
    if (const auto found = by_tag_.find(key_of(hash >> (64 - width), width, is_watched)); found != by_tag_.end())
      answer = std::max(answer, found->second);
  }
  return answer;
}

}  // namespace sojourn::match
