#include "batch/ties.h"

#include <map>

namespace sojourn::batch {
namespace {

/// `together` passed in one microsecond.
void add_ties(std::span<const Kept> together, uint32_t offset_us, std::vector<std::pair<Filing, Tie>>& ties) {
  const auto dscp_of = [](const Kept& kept) { return kept.sample->flow.dscp; };
  if (std::ranges::adjacent_find(together, std::not_equal_to(), dscp_of) == together.end()) return;
  std::map<std::pair<Filing, FlowKey>, std::vector<const packet::Sample*>> flows;
  for (const Kept& kept : together) {
    FlowKey flow = kept.sample->flow;
    flow.dscp = 0;
    flows[{{kept.sample->peer, kept.sample->direction}, flow}].push_back(kept.sample);
  }
  for (const auto& [key, samples] : flows) {
    const auto is_marked_otherwise = [first = samples[0]](const auto* one) { return one->flow != first->flow; };
    if (std::ranges::none_of(samples, is_marked_otherwise)) continue;
    Tie& tie = ties.emplace_back(key.first, Tie{offset_us}).second;
    for (const packet::Sample* sample : samples) tie.names.push_back(name_in_tie(sample->digest));
  }
}

}  // namespace

std::vector<std::pair<Filing, Tie>> ties_among(std::span<const Kept> records, const ClockEvidence& clock) {
  std::vector<std::pair<Filing, Tie>> ties;
  for (size_t first = 0, end = 1; end < records.size(); first = end++) {
    if (records[end].sample->stamp - records[first].sample->stamp >= 1us) continue;
    const uint32_t offset_us = offset_in(clock, records[first].sample->stamp);
    while (end < records.size() && offset_in(clock, records[end].sample->stamp) == offset_us) ++end;
    add_ties(records.subspan(first, end - first), offset_us, ties);
  }
  return ties;
}

}  // namespace sojourn::batch
