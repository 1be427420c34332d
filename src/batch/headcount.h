// What a probe knows of a direction from counting every packet, beyond the totals (docs/formats/batch.md#headcounts).
// Few verdicts read it, so a slice keeps it encoded, as Evidence::headcount.
#pragma once

#include "batch/evidence.h"
#include "batch/ties.h"
#include "batch/waymarks.h"

namespace sojourn::batch {

/// The packets of a hash that keeps recurring (packet/steady_cores.h).
struct SteadyCore {
  uint32_t core = 0;  ///< 0 stands for all that selection passed over, or that the list had no room to name.
  uint32_t packets = 0;
  bool watch_only = false;

  bool operator==(const SteadyCore&) const = default;
};

struct Headcount {
  std::vector<SteadyCore> steady;
  Bytes servers;   ///< Places, each a packet::host_place(): the senders from the lower of a packet's two ports.
  Bytes ordinals;  ///< From encode_ordinals(), or none.
  Bytes waymarks;  ///< From WaymarkPicker::encode().
  std::vector<Tie> ties;

  bool operator==(const Headcount&) const = default;
};

/// No bytes stand for an empty headcount.
[[nodiscard]] Bytes encode_headcount(const Headcount& headcount);
// Damaged bytes give nothing.
[[nodiscard]] Headcount headcount_in(const Evidence& evidence);
[[nodiscard]] std::vector<SteadyCore> steady_cores_in(const Evidence& evidence);
[[nodiscard]] std::vector<PlaceCount> servers_in(const Evidence& evidence);
[[nodiscard]] std::vector<uint16_t> ordinals_in(const Evidence& evidence);
[[nodiscard]] std::vector<Tie> ties_in(const Evidence& evidence);
/// Appends to `out`.
void read_waymarks(const Evidence& evidence, std::vector<Waymark>& out);

/// Sums the packets of each core, and names only the busiest.
[[nodiscard]] std::vector<SteadyCore> sum_steady_cores(std::vector<SteadyCore> some);

/// For a slice that loses records, or gains those of `other`, whose steady cores it then takes too.
void drop_ordinals(Evidence& evidence, const Evidence& other = {});

/// Of packet::Sample::ordinal, for all of a slice's records in order of time. There must be some.
[[nodiscard]] Bytes encode_ordinals(std::span<const uint16_t> ordinals);

}  // namespace sojourn::batch
