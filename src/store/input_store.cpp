#include "store/input_store.h"

namespace sojourn::store {

Needs Needs::within(const RangeSet& slots) const {
  Needs some{.any = any & slots, .appends = appends, .moved = moved, .on_the_way = on_the_way};
  for (const auto& [lane, needed] : lanes) {
    if (RangeSet common = needed & slots; !common.empty()) some.lanes.emplace(lane, std::move(common));
  }
  return some;
}

std::span<const config::SiteId> Needs::sites_of(const batch::Header& header) const {
  const auto found = moved.find(header.probe);
  return found != moved.end() ? std::span(found->second) : std::span(&header.site, 1);
}

void Needs::thin(batch::Batch& batch) const {
  const batch::Header& header = batch.header;
  std::erase_if(batch.slices, [&](const batch::EncodedSlice& slice) {
    return std::ranges::none_of(sites_of(header), [&](config::SiteId site) {
      const auto lane = lanes.find(batch::lane_of(site, slice));
      return lane != lanes.end() && lane->second.contains(header.slot);
    });
  });
}

}  // namespace sojourn::store
