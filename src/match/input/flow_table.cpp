#include "match/input/flow_table.h"

namespace sojourn::match {

FlowId FlowTable::add(const FlowKey& flow) {
  if (free_.empty()) {
    free_.push_back(flows_.size());
    flows_.emplace_back();
  }
  const FlowId id = ids_[flow] = free_.back();
  free_.pop_back();
  flows_[id] = flow;
  flows_[id].dscp = 0;
  return id;
}

std::optional<FlowId> FlowTable::find(const FlowKey& flow) const {
  const auto known = ids_.find(flow);
  return known == ids_.end() ? std::nullopt : std::optional(known->second);
}

void FlowTable::keep_only(const std::vector<bool>& in_use) {
  boost::unordered::erase_if(ids_, [&](const auto& entry) {
    if (!in_use[entry.second]) free_.push_back(entry.second);
    return !in_use[entry.second];
  });
}

}  // namespace sojourn::match
