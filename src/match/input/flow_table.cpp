#include "match/input/flow_table.h"

namespace sojourn::match {

FlowId FlowTable::intern(const FlowKey& flow, uint64_t hash) {
  const auto [known, is_new] = ids_.try_emplace(hash, flows_.size());
  if (!is_new) return known->second;
  if (free_.empty()) {
    flows_.emplace_back();
  } else {
    known->second = free_.back();
    free_.pop_back();
  }
  flows_[known->second] = flow;
  flows_[known->second].dscp = 0;
  return known->second;
}

std::optional<FlowId> FlowTable::find(const FlowKey& flow) const {
  const auto known = ids_.find(hash(flow));
  return known == ids_.end() ? std::nullopt : std::optional(known->second);
}

void FlowTable::keep_only(const std::vector<bool>& in_use) {
  boost::unordered::erase_if(ids_, [&](const auto& entry) {
    if (!in_use[entry.second]) free_.push_back(entry.second);
    return !in_use[entry.second];
  });
}

}  // namespace sojourn::match
