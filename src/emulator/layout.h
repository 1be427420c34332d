// The parts of a scenario that give routes more than two sites, or sites more than their usual taps: hubs, standby
// circuits and multicast (docs/scenarios.md).
#pragma once

#include "emulator/emulation.h"

namespace sojourn::emulator {

inline constexpr uint32_t most_taps_per_stage = 8;

[[nodiscard]] Result<> check_layout(const Scenario& scenario);

/// The ordinal of the hand-offs of a [[standby]], by its index. It follows those of any site's usual hand-offs.
[[nodiscard]] uint8_t standby_ordinal(const Scenario& scenario, size_t standby);
[[nodiscard]] bool ends_at(const StandbyRule& standby, size_t site);

/// Gives each route its detours, and each site the hubs that it lists and the routes that pass through it.
void lay_out_detours(const Scenario& scenario, std::span<Site> sites, std::span<Route> routes);
/// After that, gives the route its standbys and the taps that it can use.
void lay_out_stages(const Scenario& scenario, std::span<const Site> sites, std::span<const Tap> taps, Route& route);

/// The group with this number, from 1.
[[nodiscard]] Address group_address(uint32_t group, bool ipv6);
/// The share of a group's flows, or for group 0 of unicast ones, that take one of the route's detours.
[[nodiscard]] double share_taking(const Route& route, const Detour& detour, uint32_t group);

/// The sites from which a receiver takes a group.
struct Feeders {
  std::set<size_t> hubs;
  bool has_source = false;  ///< Some other site's stream comes direct.
};
/// Unset unless the group's streams have a `fed_by`.
[[nodiscard]] std::optional<Feeders> declared_feeders(const Emulation& emulation, size_t receiver, uint32_t group);

/// The network file's [[multicast]] tables.
[[nodiscard]] std::string multicast_tables(const Emulation& emulation);

}  // namespace sojourn::emulator
