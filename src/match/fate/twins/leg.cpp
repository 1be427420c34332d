#include "match/fate/twins/leg.h"

#include <algorithm>

#include "match/fate/patience.h"
#include "match/fate/twins/cadence.h"
#include "match/fate/twins/checks.h"
#include "match/fate/twins/strays.h"

namespace sojourn::match {
namespace {

constexpr size_t flows_on_every_carrier = 16;

/// How much a pairing decides: deliveries count most, then delays and losses.
std::pair<size_t, size_t> merit(std::span<const Pairing::Sender> senders) {
  std::pair<size_t, size_t> merit;
  for (const Pairing::Sender& sender : senders) {
    if (sender.fate == Fate::delivered) ++merit.first;
    if (sender.fate == Fate::missing || (sender.fate == Fate::delivered && sender.arrival != Pairing::none)) {
      ++merit.second;
    }
  }
  return merit;
}

/// Whether the arrivals repeat the senders one for one, to within `room`, at a delay outside `delays`.
bool repeat_at_another_delay(std::span<const Passage> senders, std::span<const Passage> arrivals, DelayRange delays,
                             Time room) {
  if (senders.size() != arrivals.size()) return false;
  Spread spread;
  for (size_t index = 0; index < senders.size(); ++index) spread.include(arrivals[index].at - senders[index].at);
  return spread.width() <= room && (spread.range.least > delays.most || spread.range.most < delays.least);
}

PairingRules widest_rules(const Window& window, Stage from, Stage to, const Spells& blind) {
  const Time slack = window.axis_error(from).largest + window.axis_error(to).largest;
  return {.delays = {-slack - 1, window.loss_wait + slack},
          .possible = {-slack - 1, window.loss_wait + slack},
          .senders_known_until = window.end(),
          .blind = &blind,
          .timely = longest_timely_delay(window.loss_wait, slack)};
}

}  // namespace

Leg::Leg(Window& window, Stage from, Stage to)
    : window_(window),
      from_(from),
      to_(to),
      rivals_(window, from, to),
      rules_(widest_rules(window, from, to, rivals_.blind())),
      neighbours_(window, forward_stretch(window, from, to), rules_.possible.most, rivals_.blind()) {
  if (!rivals_.blind().empty()) rivals_.expect(neighbours_.custom_between(Neighbours::all_nodes));
}

bool Leg::crosses_carriers() const {
  const auto& stages = window_.route.stages;
  return std::any_of(&stages[from_] + 1, &stages[to_], [](NodeSet nodes) { return std::popcount(nodes) > 1; });
}

/// A stream that fails over passes several probes, and the witnesses may all be of one that it left, or has yet to
/// join.
bool Leg::left_by_another_probe(std::span<const Passage> senders, SlotRange judged) const {
  NodeSet ways = 0;
  for (const Passage& sender : senders) ways |= judged.contains(sender.sighting->slot) ? sender.seen_by : 0;
  return ways != 0 && neighbours_.spread_between(ways | window_.route.stages[to_]).packets == 0;
}

/// The witnesses of a few flows may all have taken one carrier. Only the stages in between can tell.
bool Leg::took_another_carrier(const Group& group) {
  if (!crosses_carriers() || neighbours_.flows_between(Neighbours::all_nodes) >= flows_on_every_carrier) return false;
  const std::vector<const Group*> examples = neighbours_.examples();
  if (examples.empty() || std::ranges::count(examples, group.flow, &Group::flow) > 0) return false;
  NodeSet own = 0;
  NodeSet theirs = 0;
  for (Stage stage = from_ + 1; stage < to_; ++stage) {
    window_.require(stage);
    for (const Sighting& sighting : group.within(stage, window_.slots)) own |= only(sighting.node);
    for (const Group* example : examples) {
      for (const Sighting& sighting : example->within(stage, window_.slots)) theirs |= only(sighting.node);
    }
  }
  return (own & ~theirs) != 0;
}

bool Leg::may_have_missed_the_first_copy(const Sighting& sent, const Sighting& arrival) {
  if (neighbours_.far_blind().empty()) return false;
  const Custom& custom = neighbours_.custom_between(only(sent.node) | only(arrival.node));
  return !custom.empty() && arrival.at() - sent.at() > custom.hull().most &&
         neighbours_.far_blind().find(sent.at() + custom.hull().least, sent.at() + custom.hull().most,
                                      only(arrival.node)) != nullptr;
}

std::optional<Doubt> Leg::contest(const Group& group, const Sighting& sent, const Sighting& arrival) {
  const NodeSet nodes = only(sent.node) | only(arrival.node);
  const Custom& custom = neighbours_.custom_between(nodes);
  // A way that no neighbour took is as odd as a delay that none had.
  if (neighbours_.is_an_odd_way(nodes)) {
    if (const auto doubt = rivals_.at_an_odd_delay(arrival.at(), custom)) return doubt;
  }
  return rivals_.contest(group, sent, arrival, custom);
}

Spread Leg::spread_between(NodeSet nodes) const {
  const Spread spread = neighbours_.spread_between(nodes);
  // A few witnesses, or those of a few flows, may all have taken the same one of several carriers.
  const bool one_sided = spread.packets < Spread::ample ||
                         (crosses_carriers() && neighbours_.flows_between(nodes) < flows_on_every_carrier);
  return spread.packets >= Spread::fewest && one_sided ? neighbours_.spread_between(Neighbours::all_nodes) : spread;
}

PairingRules Leg::rules_given(const Spread& spread, const Custom& custom) {
  if (!std::exchange(surveyed_, true)) {
    rules_.echo = longest_echo(window_, from_, to_, rules_);
    rules_.overdue = overdue_delays(window_, from_, to_, rules_);
  }
  PairingRules rules = rules_;
  rules.likely_delay = spread.packets < Spread::fewest
                           ? rules.possible.most
                           : 2 * std::abs(spread.range.most) + copy_spacing - rules.possible.least;
  // Where others come near the loss wait, some outlast it, though none may have been seen to.
  const Time slowest = spread.narrow({rules.possible.least, INT64_MAX}).most;
  if (spread.packets >= Spread::fewest && slowest > rules.possible.most)
    rules.overdue = {rules.possible.most + 1, std::max(slowest, rules.overdue.value_or(DelayRange()).most)};
  // Lone packets that agree on arriving before they left show a clock that lies, or an axis that has used up its error.
  // A probe may yet move on the axis by as much again, between them and these packets.
  if (spread.range.least < 0) {
    const Time least = custom.empty() ? spread.range.least : std::max(spread.range.least, custom.hull().least);
    rules.possible.least = rules.delays.least += std::min<Time>(least, 0) - Spread::least_margin;
  }
  return rules;
}

const Pairing& Leg::pair(const Group& group, std::span<const Passage> senders, std::span<Passage> arrivals,
                         SlotRange judged, Time echo) {
  const NodeSet nodes = nodes_of(senders) | nodes_of(arrivals);
  Spread spread = spread_between(nodes);
  if (senders.size() >= fewest_in_a_stream && spread.packets >= Spread::fewest &&
      (left_by_another_probe(senders, judged) || took_another_carrier(group)))
    spread = {};
  const Custom& custom = neighbours_.custom_between(nodes);
  PairingRules rules = rules_given(spread, custom);
  rules.judged = judged;
  rules.echo = std::max(rules.echo, echo);
  // Bytes that nobody saw early in the window are taken to have had no senders before it.
  const auto seen_early = [&](std::span<const Passage> passages) {
    return !passages.empty() && passages.front().at < time_of(window_.witness_slots().begin);
  };
  rules.senders_known_from = (senders.size() > 1 && seen_early(senders)) ||
                                     (seen_early(arrivals) && (senders.size() != 1 || arrivals[0].at < senders[0].at))
                                 ? window_.begin()
                                 : INT64_MIN;

  const Rivals::Contest contest = rivals_.contest(senders, arrivals, rules, custom);
  doubt_ = contest.doubt;
  pair_on_evidence(senders, arrivals, rules, spread);
  if (!contest.has_grossly_odd && !has_late_copy(pairing_, arrivals)) return pairing_;
  if (const auto doubt = rivals_.out_of_sight(group)) {
    rules.unseen_senders = true;
    doubt_ = doubt;
    rivals_.contest(senders, arrivals, rules, custom);
    pair_on_evidence(senders, arrivals, rules, spread);
  }
  return pairing_;
}

void Leg::pair_on_evidence(std::span<const Passage> senders, std::span<const Passage> arrivals,
                           const PairingRules& rules, Spread spread) {
  const auto ties = CheckTies::find(senders, arrivals, rules, spread);
  if (!ties) return pair_by_time(senders, arrivals, rules, spread, pairing_);
  spread.include(ties->delays());
  Pairing others;
  pair_by_time(ties->other_senders(), ties->other_arrivals(), rules, spread, others);
  ties->complete(others, pairing_);
}

void Leg::pair_by_time(std::span<const Passage> senders, std::span<const Passage> arrivals, const PairingRules& rules,
                       const Spread& spread, Pairing& pairing) {
  if (senders.size() < 2 || spread.packets < Spread::fewest) {
    pair_up(senders, arrivals, rules, pairing);
    auto steady = pair_by_cadence(senders, arrivals, rules);
    if (steady && merit(*steady).first > merit(pairing.senders).first) pairing.senders = std::move(*steady);
    return;
  }
  PairingRules narrow = rules;
  narrow.delays = spread.narrow(rules.delays);
  // A stream's earlier packets met other queues, and their arrivals would shift the count.
  if (senders.size() >= fewest_in_a_rhythm)
    narrow.senders_known_from =
        std::max(rules.senders_known_from, std::min(neighbours_.begin(), time_of(rules.judged.begin)));
  // These packets may have taken a carrier that no witness did.
  if (rules.senders_known_from == INT64_MIN && senders.size() >= fewest_in_a_stream &&
      repeat_at_another_delay(senders, arrivals, narrow.delays, spread.width() + Spread::least_margin))
    return pair_up(senders, arrivals, rules, pairing);
  pair_up(senders, arrivals, narrow, pairing);

  const auto judged = [&](const Passage& sender) { return rules.judged.contains(sender.sighting->slot); };
  const auto wanted = static_cast<size_t>(std::ranges::count_if(senders, judged));
  const auto decided = merit(pairing.senders);
  if (decided == std::pair(wanted, wanted)) return;
  // Once a stream is seen to keep to the range, a stray arrival is more likely some other packet's, and late.
  const auto fits =
      std::ranges::count_if(pairing.senders, [](const auto& sender) { return sender.arrival != Pairing::none; });
  if (fits > 1) return;
  // One that closely follows another is more likely its copy.
  for (size_t index = 1; index < arrivals.size(); ++index) {
    const bool follows = arrivals[index].doubtful || arrivals[index].at - arrivals[index - 1].at <= usual_longest_echo;
    if (follows && pairing.arrivals[index] != Pairing::Arrival::packet) return;
  }
  pair_up(senders, arrivals, rules, alternative_);
  if (merit(alternative_.senders) > decided) std::swap(pairing, alternative_);
}

}  // namespace sojourn::match
