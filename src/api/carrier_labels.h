// The `carrier` of a series. Nothing arrives in an outage to show which carriers a path crosses, so such a second goes
// to the series that has had most of the path's last seconds. In any other, a blip would be most of its packets.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "api/packet_totals.h"

namespace sojourn::api {

/// Which way most of one path's deliveries have lately taken.
class UsualWay {
 public:
  /// For each second or minute that had any.
  void note(const std::vector<std::string>& other_carriers) {
    constexpr int longest_memory = 150;
    lead_ = std::clamp(lead_ + (other_carriers.empty() ? -1 : 1), -longest_memory, longest_memory);
    if (!other_carriers.empty()) crossed_ = other_carriers;
  }
  [[nodiscard]] std::vector<std::string> other_carriers() const {
    return lead_ > 0 ? crossed_ : std::vector<std::string>();
  }

 private:
  int lead_ = 0;
  std::vector<std::string> crossed_;
};

class CarrierLabels {
 public:
  /// Call for each second of a path, in order.
  [[nodiscard]] std::string of(const match::Verdict& verdict, match::Segment segment, const match::Entry& entry) {
    if (entry.carrier.empty()) return carrier_label_of(entry.carrier, entry.other_carriers);
    UsualWay& way =
        ways_[{config::id_of(entry.from), config::id_of(verdict.dst_site), segment, config::id_of(entry.carrier)}];
    const bool is_dark = entry.path.counts.delivered == 0;
    if (!is_dark) way.note(entry.other_carriers);
    return carrier_label_of(entry.carrier,
                            is_dark && entry.other_carriers.empty() ? way.other_carriers() : entry.other_carriers);
  }

 private:
  /// The probe, the far site, the segment and the probe's carrier.
  using Key = std::tuple<config::ProbeId, config::SiteId, match::Segment, uint32_t>;
  boost::unordered_flat_map<Key, UsualWay> ways_;
};

}  // namespace sojourn::api
