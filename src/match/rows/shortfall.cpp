#include "match/rows/shortfall.h"

#include <cmath>

#include "match/input/shedding.h"
#include "match/rows/undrawn.h"

namespace sojourn::match {
namespace {

/// Samples that come in small clumps vary more than chance allows, so a shortfall must be large as well as unlikely.
constexpr double least_missing_share = 0.25;
/// Chance gives this in fewer than one row in a million: e^-14.
constexpr double least_surprise = 14;

/// By Chernoff's bound, for samples that are kept in clumps of the given size.
bool falls_short(uint64_t samples, uint64_t packets, uint8_t bits, double clump) {
  const double expected = std::ldexp(static_cast<double>(packets), -bits);
  const auto found = static_cast<double>(samples);
  if (found >= (1 - least_missing_share) * expected) return false;
  return expected - found + (samples > 0 ? found * std::log(found / expected) : 0) > least_surprise * clump;
}

/// A watch that is thinned may have had packets though it has no sample. Its tally says so (rows/unsampled.h).
void note_thinned_watches(const Window& window, const Track& track, Stage stage, Entry& entry) {
  const config::Network& network = *window.route.network;
  if (network.watches.empty()) return;
  Shedding shedding(track, {stage}, window.slots);
  shedding.include(*window.route.track, window.to);
  for (const config::Watch& watch : network.watches) {
    const bool is_favoured = network.is_auto ? watch.flows != config::FlowFilter() : watch.one_in < network.one_in;
    const uint8_t bits = is_favoured ? shedding.watched_bits() : shedding.unlisted_bits();
    if (bits > 0) tally_of(entry, config::id_of(watch.name)).one_in = 1U << bits;
  }
}

}  // namespace

WatchTally& tally_of(Entry& entry, uint32_t watch) {
  const auto place = std::ranges::lower_bound(entry.watches, watch, {}, &WatchTally::id);
  return place != entry.watches.end() && place->id == watch ? *place : *entry.watches.insert(place, {watch});
}

void own_up_to_shortfall(const Window& window, const Track& track, Stage stage, Node from, uint8_t even_bits,
                         Entry& entry, std::span<const Packet> judged) {
  note_thinned_watches(window, track, stage, entry);
  const auto rate_bits = static_cast<uint8_t>(even_bits + window.one_in_log2(from));
  if (rate_bits == 0) return;
  entry.path.counts.undrawn = count_undrawn(track.blocks(stage, window.own_slots), from, even_bits, judged);
  if (!entry.traffic) return;
  const Counts& counts = entry.path.counts;
  const double clump = 1 + counts.companions / std::max(static_cast<double>(counts.sent()), 1.0);
  if (!falls_short(counts.sent(), entry.traffic->packets, rate_bits, clump)) return;

  // The row leaves out copies, and packets that entered by another probe first. The probe counted those too.
  Shedding shedding(track, {stage}, window.slots);
  shedding.include(*window.route.track, window.to);
  uint64_t samples = 0;
  uint64_t packets = 0;
  for (const Block& block : track.blocks(stage, window.own_slots)) {
    if (block.node != from || !block.evidence.traffic) continue;
    packets += block.evidence.traffic->packets;
    for (const Group* group : block.groups) {
      for (const Sighting& one : group->within(stage, {block.slot, block.slot + 1})) {
        if (one.watch_only || shedding.zeros_of(*group, one) < even_bits) continue;
        if (one.flooded) return;
        if (block.holds(one)) samples += 1 + one.copies;
      }
    }
  }
  if (!falls_short(samples, packets, rate_bits, clump)) return;

  // Flows may share the path's circumstances, and their rows lack nothing.
  Circumstances own = entry.circumstances[entry.path.circumstances];
  const Cause cause{even_bits > 0 ? Reason::over_budget : Reason::inconclusive, entry.from};
  if (std::ranges::binary_search(own.unknown_because, cause)) return;
  own.unknown_because.insert(std::ranges::upper_bound(own.unknown_because, cause), cause);
  entry.path.circumstances = entry.circumstances.size();
  entry.circumstances.push_back(std::move(own));
}

}  // namespace sojourn::match
