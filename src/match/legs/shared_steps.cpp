#include "match/legs/shared_steps.h"

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

Blindness why_several(Itinerary& itinerary, const PossibleWays& ways) {
  NodeSet missed_by = 0;
  DelayRange seen{INT64_MAX, INT64_MIN};
  for (const PossibleWay& way : ways) {
    missed_by |= way.missed_by;
    for (const Visit& one : way.seen) seen = {std::min(seen.least, one.at()), std::max(seen.most, one.at())};
  }
  const Blindness of_the_file{.reason = Reason::way_unknown};
  if (seen.least > seen.most || std::ranges::count(ways, NodeSet{0}, &PossibleWay::missed_by) > 1) return of_the_file;
  for (const Spells* blind : {&itinerary.blindness(), &itinerary.ends_blind()[0]}) {
    if (const Blindness* span = blind->find(seen.least - usual_longest_delay, seen.most + copy_spacing, missed_by))
      return *span;
  }
  // The packets show that a hub misses some, but not always at which of its taps.
  NodeSet leaky = 0;
  for_each_node(missed_by & itinerary.leaky(),
                [&](Node node) { leaky |= itinerary.route().taps[node].site & itinerary.leaky(); });
  return leaky != 0 ? Blindness{.reason = Reason::tap_missed_packets, .nodes = leaky} : of_the_file;
}

void book_shared_step(StepBook& book, const Burst& burst, const SharedStep& step, const Packet* ruling, Blindness why) {
  using enum SharedStep::Kind;
  const Visit& from = step.from;
  if (!book.is_own(from)) return;
  if (step.kind == timed) return book.add_step(burst, from, &step.to, ruling);
  if (step.kind == last) return book.add_step(burst, from, nullptr, ruling);
  // If it took too long, nothing shows on which step.
  const bool is_across =
      step.kind == crossed ? !book.is_slow(from, step.to) : ruling != nullptr && ruling->fate == Fate::delivered;
  if (step.kind != unshared && is_across) return book.add_step(burst, from, nullptr, &got_across);
  if (why.nodes == 0) why.nodes = only(from.node());
  book.add_doubt(burst, from, why, step.kind == unshared, ruling);
}

void book_shared_steps(StepBook& book, Itinerary& itinerary, const Burst& burst, const PossibleWays& ways,
                       const Packet* ruling) {
  const Blindness why = why_several(itinerary, ways);
  for (const SharedStep& step : shared_steps(itinerary.route(), burst, ways))
    book_shared_step(book, burst, step, ruling, why);
}

}  // namespace sojourn::match
