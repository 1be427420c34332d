#include "cluster/judging/contents.h"

#include "cluster/judging/followed_file.h"
#include "match/quiet.h"

namespace sojourn::cluster {

void Contents::note(const NetworkTimeline& timeline, config::SiteId site, uint32_t position, const store::Part& part) {
  const Slot slot = part.header->slot;
  const Era& era = timeline.era_at(second_of(slot));
  const std::shared_ptr<const batch::Header> header = with_followed_file(part.header, timeline, era.version);
  const config::Probe* probe = era.network->probe(header->probe);
  const bool is_plain = match::is_plain(*header) && (probe == nullptr || probe->site == header->site) &&
                        (header->network_version == 0 || header->network_version == era.version);
  const bool sees = match::would_see_departures(*era.network, *header);
  const bool is_loose = match::has_a_loose_clock(*header);
  Batches* last = batches.empty() ? nullptr : &batches.back();
  if (last != nullptr && std::tie(last->site, last->position, last->slots.end, last->fingerprint, last->are_plain,
                                  last->would_see_departures, last->have_a_loose_clock) ==
                             std::tie(site, position, slot, header->fingerprint, is_plain, sees, is_loose)) {
    ++last->slots.end;
  } else {
    batches.push_back({site, position, {slot, slot + 1}, header->fingerprint, is_plain, sees, is_loose});
  }
  for (const batch::EncodedSlice& slice : part.slices) {
    if (slice.direction != batch::Direction::multicast) traffic.emplace_back(batch::lane_of(header->site, slice), slot);
  }
  for (const batch::Passing& passing : header->passing)
    traffic.emplace_back(config::Lane::between(header->site, passing.dst), slot);
}

}  // namespace sojourn::cluster
