#include "match/input/remarks.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "match/input/group_table.h"

namespace sojourn::match {
namespace {

std::pair<uint64_t, uint32_t> order_of(const Remark& remark) { return {remark.group_key, remark.offset_us}; }

}  // namespace

Remarks::Remarks(const batch::SliceView& slice) {
  std::span fallen = slice.fallen;
  if (slice.short_lived.empty() && fallen.empty() && slice.evidence.incomplete.empty()) return;
  boost::unordered_flat_map<std::pair<uint32_t, uint32_t>, batch::Incomplete> datagrams;
  for (const batch::Incomplete& one : slice.evidence.incomplete) datagrams[{one.digest_lead, one.offset_us}] = one;
  auto low = slice.short_lived.begin();
  for (const batch::LikeRuns& stretch : slice.stretches) {
    for (uint32_t record = stretch.records.begin; record < stretch.records.end; ++record) {
      Remark remark{.offset_us = slice.offsets_us[record]};
      if (low != slice.short_lived.end() && low->records.end == record) ++low;
      if (low != slice.short_lived.end() && low->records.begin <= record) remark.hop_limit = low->hop_limit;
      if (!fallen.empty() && fallen.front().records.end == record) fallen = fallen.subspan(1);
      if (!fallen.empty() && fallen.front().records.begin <= record) remark.fall = fallen.front().fall;
      const auto incomplete = datagrams.find({slice.digests[record] >> 32, remark.offset_us});
      if (incomplete != datagrams.end()) remark.incomplete = incomplete->second;
      if (remark.hop_limit == 0 && remark.fall == batch::Fall() && !remark.incomplete) continue;
      remark.group_key = GroupTable::key_of_record(stretch.flow(slice.run_of[record]), slice.digests[record]);
      remarks_.push_back(remark);
    }
  }
  std::ranges::sort(remarks_, {}, order_of);
}

const Remark* Remarks::on(const Group& group, const Sighting& sighting) const {
  const std::pair<uint64_t, uint32_t> wanted(group.key, +sighting.offset_us);
  const auto found = std::ranges::lower_bound(remarks_, wanted, {}, order_of);
  return found != remarks_.end() && order_of(*found) == wanted ? &*found : nullptr;
}

}  // namespace sojourn::match
