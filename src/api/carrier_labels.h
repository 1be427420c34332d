// The `carrier` of a series. Nothing arrives in an outage to show which carriers a path crosses, so such a second goes
// to the series of the last that did. In a series of its own, a blip would be 100% loss, and on one carrier alone.
#pragma once

#include <map>

#include "api/packet_totals.h"

namespace sojourn::api {

class CarrierLabels {
 public:
  /// Call for each second of a path, in order.
  [[nodiscard]] std::string of(const match::Verdict& verdict, match::Segment segment, const match::Entry& entry) {
    if (crossed_.empty() && entry.other_carriers.empty()) return entry.carrier;
    const Key key{config::id_of(entry.from), config::id_of(verdict.dst_site), segment, config::id_of(entry.carrier)};
    if (entry.path.counts.delivered > 0 && entry.other_carriers.empty()) crossed_.erase(key);
    if (entry.path.counts.delivered > 0 && !entry.other_carriers.empty()) crossed_[key] = entry.other_carriers;
    const auto last = crossed_.find(key);
    return carrier_label_of(
        entry.carrier, entry.other_carriers.empty() && last != crossed_.end() ? last->second : entry.other_carriers);
  }

 private:
  /// The probe, the far site, the segment and the probe's carrier.
  using Key = std::tuple<config::ProbeId, config::SiteId, match::Segment, uint32_t>;
  std::map<Key, std::vector<std::string>> crossed_;
};

}  // namespace sojourn::api
