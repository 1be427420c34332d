// Zones are collectors that can fail together (docs/zones.md). One that names no zone is a zone by itself.
#pragma once

#include "cluster/charter/charter.h"

namespace sojourn::cluster {

/// The same for the seats of one zone. It holds only for one list of seats.
using ZoneNumber = uint8_t;

/// `most_collectors` for one that has no seat.
[[nodiscard]] ZoneNumber zone_number(std::span<const Seat> seats, const std::string& collector);
[[nodiscard]] size_t count_zones(std::span<const Seat> seats, std::span<const std::string> collectors);

/// Empty if the file does not list the collector, or gives it no zone.
[[nodiscard]] std::string zone_in(const config::Network& network, const std::string& collector);
/// For one from a command line. The network file has the same rule.
[[nodiscard]] Result<> check_zone_name(const std::string& zone);

/// Gives the seats the zones in `next`. One that it lists without the zone that it had in `before` loses its zone.
/// Returns whether any changed.
bool follow_zones(std::span<Seat> seats, const config::Network& before, const config::Network& next);

/// Why these collectors would not carry on without one of their zones, a sentence each. Empty if none names a zone.
[[nodiscard]] std::vector<std::string> layout_flaws(std::span<const Seat> seats);
[[nodiscard]] std::vector<std::string> layout_flaws(const config::Network& network);

/// For the status: the layout's flaws, the shards that have yet to spread out, and the zones with nobody in reach.
[[nodiscard]] std::vector<std::string> zone_problems(std::span<const Seat> seats, const ShardRecords& records,
                                                     std::span<const std::string> out_of_reach);

}  // namespace sojourn::cluster
