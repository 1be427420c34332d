// Finds the clock sources that packets contradict, within a site or between two (docs/clocks.md).
#pragma once

#include "match/input/window.h"

namespace sojourn::match {

/// Stands for a lead, either way, that is beyond what scouts read. A device that changes every packet looks the same.
inline constexpr Time unknown_lead = INT8_MAX * slot_time;
/// Stands for an unknown_lead in the last day. A capture that has ended by its stamps may truly have run for longer.
inline constexpr Time earlier_unknown_lead = INT8_MIN * slot_time;
/// Stands for any measured lead that is as large, or larger.
inline constexpr Time largest_lead = unknown_lead - slot_time;

/// What a `wrong_source` notice says in its trait.
struct Contradiction {
  static constexpr int lead_bits = 8;
  static constexpr Time largest_slight_lead = 2 * slot_time - 1;

  uint32_t site = 0;  ///< tag_of() the other site whose clocks contradict the probe's, or 0 if its own site's do.
  /// At least how far it is ahead of that site, or behind if negative. Within a site, only how far off. A notice has it
  /// in whole slots, and a slight one as one in 2^one_in_log2 of two or three slots.
  Time lead = 0;

  [[nodiscard]] static uint32_t tag_of(config::SiteId id) { return std::max(id >> lead_bits, 1U); }
  [[nodiscard]] static Contradiction in(const TapDoubt& doubt) {
    return {doubt.trait >> lead_bits, static_cast<int8_t>(doubt.trait) * slot_time / (Time{1} << doubt.one_in_log2)};
  }
  /// A slight contradiction is between sites, and concerns only delays. A larger lead is cut down to one.
  [[nodiscard]] static Contradiction slight(uint32_t site, Time lead) {
    return {site, std::clamp(lead, -largest_slight_lead, largest_slight_lead)};
  }
  /// Takes back the slight ones by that site, which has been caught elsewhere.
  [[nodiscard]] static Contradiction acquittal(uint32_t site) { return {site, 0}; }
  [[nodiscard]] bool is_acquittal() const { return site != 0 && lead == 0; }
  [[nodiscard]] bool is_slight() const { return site != 0 && std::abs(lead) <= largest_slight_lead; }
  [[nodiscard]] batch::Trait trait() const {
    return site << lead_bits | static_cast<uint8_t>(std::clamp<Time>(lead / slot_time, INT8_MIN, INT8_MAX));
  }
  [[nodiscard]] bool is_by_a_site_of(const Route& route, const NodeSet& probes) const;
  /// The notice, if the packets of `second` show it.
  [[nodiscard]] batch::Notice found_in(Second second) const;
};

/// Whether the probe's site has both edges and hand-offs.
[[nodiscard]] bool has_hops(const Route& route, Node node);

/// How far the hop samples of the probe's site, as far as they are held, contradict its source in `second`, or 0.
[[nodiscard]] Time lie_within_site(const Route& route, Node node, Second second);

/// A live probe checks its source against the collectors' clocks. One that reads a file cannot.
enum class Source : uint8_t { none, checked, unchecked };
/// As of the window's end.
[[nodiscard]] Source source_of(const Window& window, Node node);
/// Whether both stages have sources, and one of those is unchecked.
[[nodiscard]] bool has_unchecked_sources(const Window& window);

/// Whether all probes of the site report on `second`, and have packets in common that pass in time.
[[nodiscard]] bool keeps_step(const Route& route, const NodeSet& site, Second second);

/// For each pair of a near and a far probe whose packets tell: how far the near clock surely leads, or 0 if that is
/// under lie_tolerance. It leaves out what a lie within either site explains. It may be an unknown_lead alone, and may
/// require the deep slots.
[[nodiscard]] std::vector<Time> leads_between_sites(Window& window);

}  // namespace sojourn::match
