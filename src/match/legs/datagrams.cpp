#include "match/legs/datagrams.h"

namespace sojourn::match {

void DatagramFollower::follow(const Burst& burst, const Journey& journey, const Packet& ruling) {
  const bool has_arrived_torn = !burst.arrived.empty() && !route_.arrivals().contains(journey.back().node());
  Packet unsure;
  Journey part;
  bool is_placed = false;
  for (const Visit& visit : journey) {
    // One tap's pieces of a datagram are listed once, however often it passes.
    const bool turns_round = !part.empty() && part.back().node() == visit.node() && has_arrived_torn;
    const bool is_torn = !part.empty() && !turns_round && route_.on_the_way.contains(visit.node()) &&
                         book_.later_fragments(visit) < book_.later_fragments(part.back()) && itinerary_.is_torn(visit);
    if (turns_round) unsure.mark_unknown(Reason::inconclusive, only(visit.node()));
    if (is_torn || turns_round) book_.add_steps(burst, std::exchange(part, {}), unsure.blamed != 0 ? &unsure : &ruling);
    is_placed |= is_torn;
    part.push_back(visit);
  }
  if (has_arrived_torn && is_placed &&
      book_.later_fragments(burst.arrived.front()) >= book_.later_fragments(part.back()))
    part.push_back(burst.arrived.front());
  book_.add_steps(burst, part, unsure.blamed != 0 ? &unsure : &ruling);
}

bool DatagramFollower::arrives_torn(const Burst& burst, const Visit& arrival) {
  const uint8_t came = book_.later_fragments(arrival);
  const uint8_t passed = burst.on_the_way.empty() ? 0 : burst.on_the_way.front().later_fragments;
  // A leg before the hub may have done both.
  if (passed > 0 && came <= passed)
    return came < passed || (!burst.sent.empty() && itinerary_.is_torn(burst.on_the_way.front()));
  if (!fragments_) fragments_.emplace(window_);
  return fragments_->is_torn(route_.arrival_stage(), *arrival.group, *arrival.seen);
}

}  // namespace sojourn::match
