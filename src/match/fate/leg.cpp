#include "match/fate/leg.h"

#include <algorithm>

#include "match/fate/lone.h"

namespace sojourn::match {
namespace {

/// Fewer lone packets than this say nothing about the delays of others.
constexpr size_t fewest_witnesses = 8;
/// With fewer than this in the second, the whole window is asked.
constexpr size_t ample_witnesses = 32;
constexpr size_t most_witnesses = 96;
/// Twins of the second's packets may have left a little before or after it, and met other queues.
constexpr Slot neighbouring_slots = 2;
constexpr Time least_margin = 500;

/// How much a pairing decides: deliveries count most, then delays and losses.
std::pair<size_t, size_t> merit(const Pairing& pairing) {
  std::pair<size_t, size_t> merit;
  for (const Pairing::Sender& sender : pairing.senders) {
    if (sender.fate == Fate::delivered) ++merit.first;
    if (sender.fate == Fate::missing || (sender.fate == Fate::delivered && sender.arrival != Pairing::none)) {
      ++merit.second;
    }
  }
  return merit;
}

NodeSet nodes_of(std::span<const Passage> passages) {
  NodeSet nodes = 0;
  for (const Passage& passage : passages) nodes |= only(passage.sighting->node);
  return nodes;
}

/// The passages whose check no other one shares, as (check, index), in order of check.
std::vector<std::pair<uint16_t, uint32_t>> distinct_checks(std::span<const Passage> passages) {
  std::vector<std::pair<uint16_t, uint32_t>> checks;
  for (uint32_t index = 0; index < passages.size(); ++index) {
    if (passages[index].sighting->has_check) checks.emplace_back(passages[index].sighting->check, index);
  }
  std::ranges::sort(checks);
  std::vector<std::pair<uint16_t, uint32_t>> distinct;
  for (size_t index = 0; index < checks.size(); ++index) {
    const auto shares = [&](size_t other) {
      return other < checks.size() && checks[other].first == checks[index].first;
    };
    if (!shares(index - 1) && !shares(index + 1)) distinct.push_back(checks[index]);
  }
  return distinct;
}

/// The passages that no check has tied, and where each came from.
struct Remainder {
  std::vector<Passage> passages;
  std::vector<uint32_t> origins;

  Remainder(std::span<const Passage> all, std::span<const uint32_t> partners) {
    for (uint32_t index = 0; index < all.size(); ++index) {
      if (partners[index] != Pairing::none) continue;
      passages.push_back(all[index]);
      origins.push_back(index);
    }
  }
};

}  // namespace

void Leg::Spread::include(const Spread& other) {
  range = {std::min(range.least, other.range.least), std::max(range.most, other.range.most)};
  packets += other.packets;
}

Leg::Leg(const Window& window, Stage from, Stage to)
    : window_(window), from_(from), to_(to), blind_(window.blindness_to_twins(from)) {
  const Time slack = window.axis_error(from).largest + window.axis_error(to).largest;
  rules_ = {.delays = {-slack - 1, window.loss_wait + slack},
            .possible = {-slack - 1, window.loss_wait + slack},
            .senders_known_until = window.end(),
            .blind = blind_};
  measure({window.own_slots.begin - neighbouring_slots,
           std::min(window.own_slots.end + neighbouring_slots, window.slots.end)});
  if (spread_between(~NodeSet{0}).packets < ample_witnesses) measure(window.witness_slots());
  listen_for_echoes();
  look_for_overdue_packets();
}

void Leg::look_for_overdue_packets() {
  const SlotRange seen_in{window_.own_slots.begin, window_.slots.end};
  const Scatter timely{window_.loss_wait / slot_time - 1, any_scatter.reversal};
  const Time spread = copy_spacing + window_.slack;
  Spread overdue;
  window_.route.track->groups().for_each_irregular(seen_in, timely, [&](const Group& group) {
    const Sighting* arrival = lone_sighting(group.within(to_, window_.slots), spread);
    if (arrival == nullptr || !seen_in.contains(arrival->slot)) return;
    const Sighting* sent = lone_sighting(group.within(from_, window_.slots), spread);
    if (sent != nullptr && same_bytes(*sent, *arrival) && arrival->at() - sent->at() > rules_.possible.most)
      overdue.include(arrival->at() - sent->at());
  });
  if (overdue.packets == 0) return;
  const Time margin = overdue.range.most - overdue.range.least + copy_spacing;
  rules_.overdue = {std::max(overdue.range.least - margin, rules_.possible.most + 1), overdue.range.most + margin};
}

void Leg::listen_for_echoes() {
  const SlotRange sent_in = slots_to_sample(window_, *window_.route.track, from_, 2 * most_witnesses);
  const auto listen = [&](const Group& group) {
    if ((group.crowded >> to_ & 1) == 0) return;
    const auto seen = group.within(to_, window_.slots);
    if (seen.size() != 2 || seen[0].node != seen[1].node || !same_bytes(seen[0], seen[1])) return;
    const auto sent = group.within(from_, window_.slots);
    if (sent.size() != 1 || !sent_in.contains(sent[0].slot) || sent[0].copies > 0 ||
        seen[0].at() < sent[0].at() + rules_.delays.least)
      return;
    const Time apart = std::abs(seen[1].at() - seen[0].at());
    // A few examples rarely include the longest, and closer copies are a tap's, split by a slot's edge.
    if (apart > in_micros(batch::fold_window)) rules_.echo = std::max(rules_.echo, 2 * apart);
  };
  window_.route.track->groups().for_each_irregular(sent_in, any_scatter, listen);
}

Leg::Spread& Leg::spread_of(const Sighting& sent, const Sighting& arrival) {
  const NodeSet ends = only(sent.node) | only(arrival.node);
  const auto hop = std::ranges::find(hops_, ends, &Hop::ends);
  return hop != hops_.end() ? hop->spread : hops_.emplace_back(Hop{ends}).spread;
}

void Leg::stretch_to(const PlainPacket& packet) {
  spread_of(packet.sent, packet.arrival).include({{delay_of(packet), delay_of(packet)}, 0});
}

void Leg::measure(SlotRange sent_in) {
  hops_.clear();
  const auto witness = [&](const Sighting& sent, const Sighting& arrival) {
    const Time delay = arrival.at() - sent.at();
    if (arrival.slot < window_.witness_slots().begin || delay > rules_.possible.most) return;
    spread_of(sent, arrival).include(delay);
  };
  for_each_lone_crossing(forward_stretch(window_, from_, to_), sent_in, most_witnesses, witness);
}

Leg::Spread Leg::spread_between(NodeSet nodes) const {
  Spread spread;
  for (const Hop& hop : hops_) {
    if ((hop.ends & nodes) == hop.ends) spread.include(hop.spread);
  }
  return spread;
}

const Pairing& Leg::pair(std::span<const Passage> senders, std::span<const Passage> arrivals, SlotRange judged,
                         Time echo) {
  Spread spread = spread_between(nodes_of(senders) | nodes_of(arrivals));
  // A few witnesses may all have taken the same one of several carriers.
  if (spread.packets >= fewest_witnesses && spread.packets < ample_witnesses) spread = spread_between(~NodeSet{0});
  PairingRules rules = rules_;
  rules.judged = judged;
  rules.echo = std::max(rules.echo, echo);
  rules.likely_delay = spread.packets < fewest_witnesses
                           ? rules.possible.most
                           : 2 * std::abs(spread.range.most) + copy_spacing - rules.possible.least;
  // Lone packets that arrive before they left show a clock that lies.
  if (spread.range.least < rules.delays.least)
    rules.possible.least = rules.delays.least = spread.range.least - least_margin;
  // Bytes that nobody saw early in the window are taken to have had no senders before it.
  const auto seen_early = [&](std::span<const Passage> passages) {
    return !passages.empty() && passages.front().at < time_of(window_.witness_slots().begin);
  };
  rules.senders_known_from = seen_early(senders) || seen_early(arrivals) ? window_.begin() : INT64_MIN;

  if (senders.size() < 2 || !pair_by_check(senders, arrivals, rules, spread)) {
    pair_by_time(senders, arrivals, rules, spread, pairing_);
  }
  return pairing_;
}

void Leg::pair_by_time(std::span<const Passage> senders, std::span<const Passage> arrivals, const PairingRules& rules,
                       const Spread& spread, Pairing& pairing) {
  if (senders.size() < 2 || spread.packets < fewest_witnesses) return pair_up(senders, arrivals, rules, pairing);
  // The fewer the witnesses, the more of the range they miss, and a queue may grow or drain after the last of them.
  const Time width = spread.range.most - spread.range.least;
  const Time tail = width * (spread.packets < ample_witnesses ? 2 : 1);
  PairingRules narrow = rules;
  narrow.delays = {std::max(rules.delays.least, spread.range.least - tail - least_margin),
                   std::min(rules.delays.most, spread.range.most + tail + least_margin)};
  pair_up(senders, arrivals, narrow, pairing);

  const auto judged = [&](const Passage& sender) { return rules.judged.contains(sender.sighting->slot); };
  const auto wanted = static_cast<size_t>(std::ranges::count_if(senders, judged));
  const auto decided = merit(pairing);
  if (decided == std::pair(wanted, wanted)) return;
  // Once a stream is seen to keep to the range, a stray arrival is more likely some other packet's, and late.
  const auto fits =
      std::ranges::count_if(pairing.senders, [](const auto& sender) { return sender.arrival != Pairing::none; });
  if (fits > 1 || (fits == 1 && senders.size() > 2)) return;
  pair_up(senders, arrivals, rules, alternative_);
  if (merit(alternative_) > decided) std::swap(pairing, alternative_);
}

bool Leg::pair_by_check(std::span<const Passage> senders, std::span<const Passage> arrivals, const PairingRules& rules,
                        Spread spread) {
  const auto sent_checks = distinct_checks(senders);
  if (sent_checks.empty()) return false;
  const auto arrived_checks = distinct_checks(arrivals);
  std::vector<uint32_t> arrival_of(senders.size(), Pairing::none);
  std::vector<uint32_t> sender_of(arrivals.size(), Pairing::none);
  Spread tied;
  for (const auto& [check, arrival] : arrived_checks) {
    const auto sent = std::ranges::lower_bound(sent_checks, std::pair(check, uint32_t{0}));
    if (sent == sent_checks.end() || sent->first != check) continue;
    const Time delay = arrivals[arrival].at - senders[sent->second].at;
    if (delay < rules.delays.least || delay > rules.delays.most) continue;
    arrival_of[sent->second] = arrival;
    sender_of[arrival] = sent->second;
    tied.include(delay);
  }
  // Checksums that change on the way still agree now and then by chance.
  if (2 * tied.packets <= arrived_checks.size()) return false;

  const Remainder other_senders(senders, arrival_of);
  const Remainder other_arrivals(arrivals, sender_of);
  Pairing others;
  spread.include(tied);
  pair_by_time(other_senders.passages, other_arrivals.passages, rules, spread, others);

  pairing_.senders.assign(senders.size(), {});
  pairing_.arrivals.assign(arrivals.size(), Pairing::Arrival::packet);
  for (size_t index = 0; index < others.senders.size(); ++index) {
    Pairing::Sender& sender = pairing_.senders[other_senders.origins[index]] = others.senders[index];
    if (sender.arrival != Pairing::none) sender.arrival = other_arrivals.origins[sender.arrival];
  }
  for (size_t index = 0; index < others.arrivals.size(); ++index) {
    pairing_.arrivals[other_arrivals.origins[index]] = others.arrivals[index];
  }
  for (size_t sender = 0; sender < senders.size(); ++sender) {
    if (arrival_of[sender] == Pairing::none) continue;
    const Passage& arrival = arrivals[arrival_of[sender]];
    pairing_.senders[sender] = {Fate::delivered, arrival_of[sender], false,
                                arrival.seen_by, arrival.copies,     arrival.at};
  }
  return true;
}

}  // namespace sojourn::match
