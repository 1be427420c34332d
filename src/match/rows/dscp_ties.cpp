#include "match/rows/dscp_ties.h"

#include <map>
#include <ranges>

#include "batch/headcount.h"

namespace sojourn::match {
namespace {

/// By a tied record's microsecond and name: its place among those of its flow. Names that recur there have none.
using TieRanks = std::map<std::pair<uint32_t, uint16_t>, std::optional<size_t>>;

TieRanks tie_ranks_in(const Block& block) {
  TieRanks ranks;
  for (const batch::Tie& tie : batch::ties_in(block.evidence)) {
    for (size_t rank = 0; const uint16_t name : tie.names) {
      const auto [entry, is_new] = ranks.try_emplace({tie.offset_us, name}, rank++);
      if (!is_new) entry->second.reset();
    }
  }
  return ranks;
}

struct TiedTrip {
  const Sighting* sent;
  const Sighting* arrival;
  std::optional<size_t> arrival_rank;

  /// Two probes' arrivals have an order only if they are more than `doubt` apart.
  [[nodiscard]] bool comes_before(const TiedTrip& other, Time doubt) const {
    if (arrival->node != other.arrival->node) return arrival->at() + doubt < other.arrival->at();
    const auto turn_of = [](const Sighting* seen) { return std::pair<Slot, uint64_t>(+seen->slot, +seen->offset_us); };
    if (turn_of(arrival) != turn_of(other.arrival)) return turn_of(arrival) < turn_of(other.arrival);
    return arrival_rank && other.arrival_rank && arrival_rank < other.arrival_rank;
  }
};

/// By flow and microsecond of leaving, and then by rank.
using TiedTrips = std::map<std::pair<FlowId, uint32_t>, std::map<size_t, TiedTrip>>;

TiedTrips tied_trips_in(const Window& window, const Block& block) {
  const TieRanks ranks = tie_ranks_in(block);
  if (ranks.empty()) return {};
  const Track& track = *window.route.track;
  const auto rank_in = [&](const TieRanks& listed, const Group& group, const Sighting& seen) {
    const auto found = listed.find({+seen.offset_us, batch::name_in_tie(track.groups().digest_of(group, seen))});
    return found != listed.end() ? found->second : std::nullopt;
  };
  std::map<const Block*, TieRanks> far_ranks;
  TiedTrips trips;
  for_each_group(block.groups, [&](const Group& group) {
    const auto near = group.within(window.from, window.slots);
    const auto far = group.within(window.to, window.slots);
    const auto rank = near.size() == 1 && far.size() == 1 ? rank_in(ranks, group, near[0]) : std::nullopt;
    if (!rank || far[0].at() - near[0].at() > window.loss_wait) return;
    const auto blocks = track.blocks(window.to, {far[0].slot, far[0].slot + 1});
    const Block& came_in = *std::ranges::find(blocks, static_cast<Node>(far[0].node), &Block::node);
    const auto [listed, is_new] = far_ranks.try_emplace(&came_in);
    if (is_new) listed->second = tie_ranks_in(came_in);
    trips[{group.flow, +near[0].offset_us}][*rank] = {near.data(), far.data(), rank_in(listed->second, group, far[0])};
  });
  return trips;
}

}  // namespace

DscpTies::DscpTies(const Window& window, Node from) {
  // A step's arrivals are not the far stage's.
  if (window.pursuers != nullptr) return;
  for (const Block& block : window.route.track->blocks(window.from, window.own_slots)) {
    if (block.node != from || block.evidence.headcount.empty()) continue;
    for (const auto& [key, trips] : tied_trips_in(window, block)) {
      const Time doubt = 2 * window.axis_error(window.to).largest;
      const TiedTrip* lead = nullptr;
      for (const TiedTrip& trip : trips | std::views::reverse | std::views::values) {
        if (lead != nullptr && lead->comes_before(trip, doubt)) {
          overtaken_.emplace(MarkedFlow(key.first, trip.sent->dscp).bits(), trip.sent->at(), trip.arrival->at());
        } else {
          lead = &trip;
        }
      }
    }
  }
}

bool DscpTies::take(MarkedFlow flow, const Place& sent, const Place& arrival) {
  return !overtaken_.extract({flow.bits(), sent.at(), arrival.at()}).empty();
}

}  // namespace sojourn::match
