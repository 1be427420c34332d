#include "match/rows/timing.h"

#include <algorithm>
#include <map>

#include "clock/site_memo.h"
#include "match/circuits.h"
#include "match/fate/neighbours.h"
#include "match/fate/twins/wildcards.h"
#include "match/notices/heed.h"

namespace sojourn::match {
namespace {

/// Between good anchors, packets coming back only check that no clock lies.
constexpr size_t most_checks = 24;
constexpr size_t most_witnesses = 192;

Time at(clock::Stamp stamp) { return time_of(stamp.slot) + stamp.offset_us; }
Time delay_on_axis(const clock::Crossing& witness) { return at(witness.received) - at(witness.sent); }

/// An overdue packet can land before its twin leaves. A clock that lied would also move the packets after it.
void drop_a_lone_early_witness(std::vector<clock::Crossing>& crossings, ptrdiff_t first, Time slack) {
  const auto is_early = [&](const clock::Crossing& witness) { return delay_on_axis(witness) < -slack - copy_spacing; };
  const auto early = std::find_if(crossings.begin() + first, crossings.end(), is_early);
  if (early == crossings.end() || std::any_of(early + 1, crossings.end(), is_early)) return;
  const auto refutes_it = [&](const clock::Crossing& witness) {
    return witness.from == early->from && witness.to == early->to && at(witness.sent) > at(early->sent);
  };
  if (std::any_of(crossings.begin() + first, crossings.end(), refutes_it)) crossings.erase(early);
}

/// Missed twins come among other packets, each early by its own amount. Those that agree, and that all arrive before
/// the rest, may have passed before a clock stepped. Both are in order of delay.
bool precede_a_step(std::span<const clock::Crossing> early, std::span<const clock::Crossing> rest) {
  constexpr Time agreement = 2000;
  const auto arrival = [](const clock::Crossing& witness) { return at(witness.received); };
  return !early.empty() && !rest.empty() && delay_on_axis(early.back()) - delay_on_axis(early.front()) <= agreement &&
         arrival(std::ranges::max(early, {}, arrival)) < arrival(std::ranges::min(rest, {}, arrival));
}

/// Whether a twin that passed while the tap was off could have arrived that late. One that misses frames may leak at
/// any time.
bool may_follow(const Spells& blind, const clock::Crossing& witness, Time usual_delay) {
  const Time arrived = at(witness.received);
  return std::ranges::any_of(blind.all(), drops_frames) ||
         blind.find(arrived - 2 * std::abs(usual_delay) - copy_spacing, arrived) != nullptr;
}

/// A tap that was blind may have missed a twin, whose arrival would then seem to disprove a good clock, or be the
/// tightest limit on a free one. Missed twins are few, while a wrong clock moves every packet that it stamps.
void drop_early_witnesses(std::vector<clock::Crossing>& crossings, ptrdiff_t first, const Spells& blind, Time slack,
                          bool is_anchored) {
  constexpr Time usual_head_start = 2000;
  // Between anchors there are only a few, and one that is left must still prompt a closer look.
  const ptrdiff_t fewest = is_anchored ? 1 : 2;
  std::map<std::pair<clock::Node, clock::Node>, std::vector<clock::Crossing>> hops;
  for (const clock::Crossing& witness : std::span(crossings).subspan(first)) {
    if (!follows_a_missed_twin(blind, at(witness.sent), at(witness.received), slack))
      hops[{witness.from, witness.to}].push_back(witness);
  }
  crossings.resize(first);
  for (auto& [hop, witnesses] : hops) {
    std::ranges::sort(witnesses, {}, delay_on_axis);
    const ptrdiff_t few = std::max(fewest, (std::ssize(witnesses) + 4) / 5);
    if (few >= std::ssize(witnesses)) continue;
    const auto after_a_few = witnesses.begin() + few;
    const Time usual = delay_on_axis(*after_a_few);
    const auto kept = std::ranges::lower_bound(witnesses.begin(), after_a_few,
                                               std::max(-slack, usual - usual_head_start), {}, delay_on_axis);
    const std::span early(witnesses.begin(), kept);
    const auto may_be_a_twin = [&](const clock::Crossing& witness) { return may_follow(blind, witness, usual); };
    const bool are_credible = (early.size() > 1 && delay_on_axis(early.front()) >= -slack) ||
                              (!is_anchored && std::ranges::none_of(early, may_be_a_twin));
    const bool is_step = are_credible && precede_a_step(early, {kept, witnesses.end()});
    crossings.insert(crossings.end(), is_step ? witnesses.begin() : kept, witnesses.end());
  }
}

/// Such an arrival would accuse good clocks. It may be of a faster copy, which passed a tap just before it could see.
void forget_missed_twins_arrivals(const Window& window, std::span<Packet> packets) {
  std::optional<Spells> blind;
  for (Packet& packet : packets) {
    if (packet.fate != Fate::delivered || packet.arrival == nullptr ||
        packet.arrival->at() >= packet.sent->at() - window.slack)
      continue;
    if (!blind) blind.emplace(window.blindness(window.from, window.slots));
    if (follows_a_missed_twin(*blind, packet.sent->at(), packet.arrival->at(), window.slack)) packet.arrival = nullptr;
  }
}

void forget_arrival(Packet& packet) {
  if (packet.fate == Fate::borderline) packet.mark_unknown(Reason::clock_uncertain, packet.to);
  packet.arrival = nullptr;
}

}  // namespace

clock::ProbeClock clock_of(const Tap& tap, SlotRange slots) {
  const std::span<const Held> batches = tap.holdings->batches(slots);
  clock::ProbeClock clock{tap.probe};
  clock.headers.reserve(batches.size());
  for (const Held& held : batches) {
    clock.headers.push_back(held.header.get());
    prefetch_line(held.header.get());
    prefetch_line(&held.header->clock.axis_error);
    prefetch_line(&held.header->hop_samples);
  }
  return clock;
}

Timing::Timing(Window& window, Followed& followed, CrossingMemo& memo) : window_(window), memo_(memo) {
  const auto has_arrival = [](const Packet& packet) { return packet.arrival != nullptr; };
  if (followed.plain.size() == 0 && std::ranges::none_of(followed.packets, has_arrival)) return;
  wrong_sources_ = wrong_sources(window, 0, ~NodeSet{0});
  include(window.from);
  include(window.to);
  is_anchored_ = std::ranges::all_of(timelines_, &clock::Timeline::stands_alone);
  for (Packet& packet : followed.packets) {
    if (!is_anchored_ && packet.fate == Fate::delivered && packet.arrival != nullptr && has_no_first_departure(packet))
      packet.arrival = nullptr;
  }
  forget_missed_twins_arrivals(window, followed.packets);
  if (is_anchored_) {
    add_witnesses(window.to, window.from, most_checks);
    for (const PlainPacket& packet : followed.plain.extremes()) add_crossing(packet.sent, packet.arrival);
    solve(followed.packets);
    if (!solution_->anchors_sufficed()) {
      crossings_.clear();
      add_witnesses(window.to, window.from, most_witnesses);
      add_crossings(followed.plain);
      solve(followed.packets);
    }
  } else {
    add_witnesses_from_sites();
    add_crossings(followed.plain);
    solve(followed.packets);
  }
  if (!solution_->anchors_sufficed()) align_unbounded_delays(followed);
  time_packets(followed);
  decide_borderline(followed);
}

Timing::Timing(Window& window, Followed& followed, CrossingMemo& memo, std::span<const PlainPacket> witnesses)
    : window_(window), memo_(memo) {
  NodeSet nodes = 0;
  for (const Packet& packet : followed.packets) {
    if (packet.arrival != nullptr) nodes |= only(packet.sent->node) | only(packet.arrival->node);
  }
  for (const PlainEntry& plain : followed.plain.entries()) nodes |= only(plain.node) | plain.to;
  if (nodes == 0) return;
  for (const PlainPacket& witness : witnesses) nodes |= only(witness.sent.node) | only(witness.arrival.node);
  const auto include_heeding_notices = [&](const NodeSet& some) {
    wrong_sources_ = wrong_sources_among(window, some, 0, some) | in_dispute_on_steps(window, some, witnesses);
    include_nodes(some);
  };
  include_heeding_notices(nodes);
  if (const NodeSet lenders = lenders_on_steps(); lenders != 0) {
    window.require(lenders, window.slots);
    include_heeding_notices(nodes | lenders);
  }
  for (const PlainPacket& witness : witnesses) add_crossing(witness.sent, witness.arrival);
  if (std::ranges::all_of(timelines_, &clock::Timeline::stands_alone)) {
    for (const PlainPacket& packet : followed.plain.extremes()) add_crossing(packet.sent, packet.arrival);
    solve(followed.packets);
  }
  if (!solution_ || !solution_->anchors_sufficed()) {
    crossings_.resize(witnesses.size());
    add_crossings(followed.plain);
    solve(followed.packets);
  }
  if (!solution_->anchors_sufficed()) align_unbounded_delays(followed);
  time_packets(followed);
  decide_borderline(followed);
}

void Timing::time_packets(Followed& followed) {
  ByNode<NodeSet> contested;
  for (Packet& packet : followed.packets) {
    if (packet.arrival == nullptr) continue;
    const bool is_first = (is_anchored_ && solution_->anchors_sufficed()) || choose_first_arrival(packet);
    if (packet.arrival == nullptr) continue;
    if (!is_first) contested[packet.sent->node] |= packet.to;
    packet.delay_us =
        stopwatch(packet.sent->node, packet.arrival->node).delay_us(stamp_of(*packet.sent), stamp_of(*packet.arrival));
  }
  for_each_node(window_.route.stages[window_.from],
                [&](Node from) { widen_variation(followed, from, contested[from]); });
}

/// Its sighting at each far probe, if several saw it, and the axis can tell it from a twin's.
boost::container::small_vector<const Sighting*, 2> Timing::copies_of(const Packet& packet) const {
  boost::container::small_vector<const Sighting*, 2> copies;
  if (is_single(packet.to) || packet.arrival == nullptr) return copies;
  const auto far = packet.group->within(window_.to, window_.slots);
  const Time doubt = 2 * window_.axis_error(window_.to).largest;
  for_each_node(packet.to, [&](Node node) {
    const auto distance = [&](const Sighting& seen) {
      return seen.node == node ? std::abs(seen.at() - packet.arrival->at()) : INT64_MAX;
    };
    const auto copy = std::ranges::min_element(far, {}, distance);
    const auto is_as_near = [&](const Sighting& seen) { return distance(seen) <= doubt; };
    if (copy != far.end() && copy->node == node &&
        (node == packet.arrival->node || std::ranges::count_if(far, is_as_near) < 2))
      copies.push_back(&*copy);
  });
  return copies;
}

/// Whether copies of it entered at several probes, so close together on a loose axis that the first may be any of them.
bool Timing::has_no_first_departure(const Packet& packet) {
  if (!has_loose_axis(window_, window_.from)) return false;
  const Time doubt = 2 * window_.axis_error(window_.from).largest;
  const auto is_beside_it = [&](const Sighting& seen) {
    return seen.node != packet.sent->node && std::abs(seen.at() - packet.sent->at()) <= doubt;
  };
  if (std::ranges::none_of(packet.group->within(window_.from, window_.slots), is_beside_it)) return false;
  if (packet.group->within(window_.to, window_.slots).size() > 1 || packet.arrival->copies > packet.sent->copies)
    return true;
  if (!copies_enter_apart_)
    copies_enter_apart_ = copies_enter_apart(window_, forward_stretch(window_, window_.from, window_.to));
  return *copies_enter_apart_;
}

std::optional<clock::Span> Timing::possible_delays(const Sighting& sent, const Sighting& arrival) const {
  const auto delay = stopwatch(sent.node, arrival.node).delay_us(stamp_of(sent), stamp_of(arrival));
  const auto error = bound(sent.node, arrival.node).delay_error;
  if (!delay || !error) return std::nullopt;
  return clock::Span{*delay - clock::in_us(*error), *delay + clock::in_us(*error)};
}

/// The axis cannot tell which of two copies came first. The one that can have been fastest has a bound that holds for
/// both. Returns whether it surely was.
bool Timing::choose_first_arrival(Packet& packet) const {
  if (size_of(packet.to) < 2) return true;
  const auto copies = copies_of(packet);
  if (std::ssize(copies) < size_of(packet.to)) {
    forget_arrival(packet);
    return false;
  }
  boost::container::small_vector<std::pair<clock::Span, const Sighting*>, 2> bounded;
  for (const Sighting* copy : copies) {
    if (const auto delays = possible_delays(*packet.sent, *copy)) bounded.emplace_back(*delays, copy);
  }
  if (bounded.size() < copies.size()) {
    // A copy that may have come at any time leaves no bound to the others.
    if (bound(packet.sent->node, packet.arrival->node).delay_error) forget_arrival(packet);
    return false;
  }
  std::ranges::stable_sort(bounded, {}, [](const auto& one) { return one.first.low; });
  packet.arrival = bounded[0].second;
  return bounded[0].first.high <= bounded[1].first.low;
}

/// Where another probe may have had a packet first, the offset between the clocks no longer cancels. Unless the same
/// two probes have every packet: then it matters only how far apart they have them.
void Timing::widen_variation(const Followed& followed, Node from, NodeSet to) {
  if (to == 0) return;
  bool is_mirrored = size_of(to) == 2 && std::ranges::count(followed.plain.entries(), from, &PlainEntry::node) == 0;
  clock::Span lags;
  for (const Packet& packet : followed.packets) {
    if (!is_mirrored || !packet.delay_us || packet.sent->node != from) continue;
    const auto copies = copies_of(packet);
    is_mirrored = packet.to == to && copies.size() == 2;
    if (is_mirrored) lags.include(static_cast<clock::Us>(copies[1]->at() - copies[0]->at()));
  }
  for_each_node(to, [&](Node node) {
    clock::PairBound wider = bound(from, node);
    const Nanos whole = wider.delay_error ? 2 * *wider.delay_error : Micros(window_.loss_wait);
    const Nanos apart = is_mirrored && !lags.empty() ? Micros(static_cast<Time>(lags.width()) + 2) : whole;
    Nanos largest{};
    for_each_node(to, [&](Node any) {
      largest = std::max(largest, solution_->bound(places_[from], places_[any]).variation_error);
    });
    wider.variation_error = std::max(wider.variation_error, std::min(whole, largest + apart));
    widened_.emplace(std::pair(from, node), std::move(wider));
  });
}

Timing::Fastest Timing::fastest_delays(const Followed& followed) const {
  Fastest fastest;
  const auto note = [&](const Place& sent, const Place& arrival) {
    const auto delay = stopwatch(sent.node, arrival.node).delay_us(stamp_of(sent), stamp_of(arrival));
    if (!delay) return;
    int32_t& least = fastest.try_emplace({sent.node, arrival.node}, *delay).first->second;
    least = std::min(least, *delay);
  };
  for (const PlainPacket& packet : followed.plain.extremes()) note(packet.sent, packet.arrival);
  for (const Packet& packet : followed.packets) {
    if (packet.arrival != nullptr) note(*packet.sent, *packet.arrival);
  }
  return fastest;
}

/// Moves each such stopwatch into line with the first from the same probe.
void Timing::align_unbounded_delays(const Followed& followed) {
  std::optional<std::pair<std::pair<Node, Node>, int32_t>> first;
  for (const auto& [ends, fastest_us] : fastest_delays(followed)) {
    const auto [from, to] = ends;
    if (bound(from, to).delay_error) continue;
    if (!first || first->first.first != from) first = {ends, fastest_us};
    // With nothing to tie the far clocks, the fastest packets are taken to be equal. Both were within the loss wait.
    const Shift shift = to == first->first.second
                            ? Shift()
                            : shift_between(from, first->first.second, to)
                                  .value_or(Shift{int64_t{first->second} - fastest_us, Micros(window_.loss_wait)});
    const clock::Stopwatch own = stopwatch(from, to);
    Aligned& aligned = aligned_.emplace_front(Aligned{from, to, shift.error, *own.arrival, own});
    for (clock::Ruler::Line& line : aligned.arrival.lines) line.start += shift.us << clock::Ruler::fraction_bits;
    aligned.stopwatch.arrival = &aligned.arrival;
    for (int32_t* limit : {&aligned.stopwatch.least_us, &aligned.stopwatch.most_us})
      *limit = static_cast<int32_t>(std::clamp<int64_t>(*limit + shift.us, INT32_MIN, INT32_MAX));
  }
}

/// Takes one stamp of each probe, in the middle of the second. The two far ones are a known time apart, so the two
/// delays from the near one must differ by that.
std::optional<Timing::Shift> Timing::shift_between(Node from, Node first, Node to) const {
  const auto elapsed = [&](Node earlier, Node later) -> std::optional<int64_t> {
    const clock::Stopwatch& watch = solution_->stopwatch(places_[earlier], places_[later]);
    const clock::Stamp middle{window_.own_slots.begin + slots_per_second / 2, 0};
    const auto left = watch.departure->read(middle);
    const auto arrived = watch.arrival->read(middle);
    return left && arrived ? std::optional(*arrived - *left) : std::nullopt;
  };
  const auto tie = bound(first, to).delay_error;
  const auto [to_first, between, direct] = std::array{elapsed(from, first), elapsed(first, to), elapsed(from, to)};
  if (!tie || !to_first || !between || !direct) return std::nullopt;
  // Each pair's bound covers drift among its own packets. This covers it from those stamps to any of them.
  double drift_ppm = 0;
  for (const Node node : {from, first, to}) {
    const clock::Timeline& timeline = timelines_[places_[node]];
    drift_ppm += timeline.stands_alone() ? 0 : timeline.probe().clock.max_drift_ppm;
  }
  const auto span = static_cast<double>(window_.end() - time_of(window_.own_slots.begin));
  return Shift{(*to_first + *between - *direct) >> clock::Ruler::fraction_bits,
               *tie + Micros(static_cast<int64_t>(2e-6 * drift_ppm * span) + 2)};
}

Nanos Timing::variation_error_across(Node from, NodeSet to) const {
  Nanos error{};
  for (const Aligned& aligned : aligned_) {
    if (aligned.from != from || (to & only(aligned.to)) == 0) continue;
    error += aligned.error + bound(from, aligned.to).variation_error;
    to &= ~only(aligned.to);
  }
  // The stopwatch took neither the fastest nor the slowest packet to these, so they were not moved.
  return to == 0 ? error : error + Micros(window_.loss_wait + 2 * window_.slack);
}

clock::Timeline Timing::timeline_of(Node node, SlotRange slots) const {
  const Tap& tap = window_.route.taps[node];
  if (wrong_sources_.contains(node)) {
    clock::ProbeClock clock = clock_of(tap, slots);
    clock.is_contradicted = true;
    return {clock, window_.second, tap.memo};
  }
  return tap.memo->timeline(tap.probe->id, window_.second, slots, [&] { return clock_of(tap, slots); });
}

/// The packets that expose a wrong source may be yet to come, as where traffic begins. So a hop that seems far too slow
/// waits for them as long as a missing packet would.
void Timing::read_on_if_suspect() {
  const SlotRange longer{window_.slots.begin, full_window(window_.second, window_.loss_wait, window_.slack).end};
  if (!is_anchored_ || at_source(window_.from) != at_source(window_.to) || longer.end <= window_.slots.end ||
      !clock::has_unanswered_slow_hop({timelines_.data(), timelines_.size()}, crossings_))
    return;
  if (!window_.require(included_, longer)) return;
  solution_.reset();
  for_each_node(included_, [&](Node node) {
    // A source that is lost later says nothing against this second.
    if (clock::Timeline timeline = timeline_of(node, longer); timeline.stands_alone())
      timelines_[places_[node]] = std::move(timeline);
  });
}

void Timing::include_nodes(NodeSet nodes) {
  for_each_node(nodes & ~included_, [&](Node node) {
    places_[node] = timelines_.size();
    timelines_.push_back(timeline_of(node, window_.slots));
  });
  included_ |= nodes;
}

/// Packets from one stage's probes to another's, in whichever direction of the lane that is.
void Timing::add_witnesses(Stage from, Stage to, size_t most) {
  const Stretch stretch = from > to ? reverse_stretch(window_, to, from) : forward_stretch(window_, from, to);
  const auto known = std::ssize(crossings_);
  const std::span<const clock::Crossing> witnesses = memo_.witnesses(window_, stretch, most);
  crossings_.reserve(std::bit_ceil(known + 2 * most));
  crossings_.insert(crossings_.end(), witnesses.begin(), witnesses.end());
  for (clock::Crossing& crossing : std::span(crossings_).subspan(known)) {
    crossing.from = places_[crossing.from];
    crossing.to = places_[crossing.to];
  }
  drop_a_lone_early_witness(crossings_, known, window_.slack);
  if (auto blind = window_.blindness_to_twins(from); !blind.empty())
    drop_early_witnesses(crossings_, known, Spells(std::move(blind)), window_.slack, is_anchored_);
}

void Timing::add_witnesses_from_sites() {
  std::optional<Stage> previous;
  for (Stage stage = 0; stage < stage_count; ++stage) {
    const bool site_involved = at_source(stage) == at_source(window_.from) || at_source(stage) == at_source(window_.to);
    if (window_.route.stages[stage] == 0 || !site_involved) continue;
    window_.require(stage);
    wrong_sources_ |= wrong_lenders(window_, window_.route.stages[stage] & ~included_);
    include(stage);
    if (previous) {
      add_witnesses(*previous, stage, most_witnesses);
      add_witnesses(stage, *previous, most_witnesses);
    }
    previous = stage;
  }
}

/// The other probes of each site that has a source, if a step there has none. Hop samples tie their clocks to it.
NodeSet Timing::lenders_on_steps() const {
  const std::span<const Tap> taps = window_.route.taps;
  const NodeSet in_use = window_.route.stages[window_.from] | window_.route.stages[window_.to];
  NodeSet lenders = 0;
  for_each_node(included_, [&](Node node) {
    if (timelines_[places_[node]].stands_alone()) return;
    NodeSet others = 0;
    bool has_source = false;
    for_each_node((taps[node].site | edges_beside(window_.route, node)) & ~only(node), [&](Node other) {
      // A hand-off that the path does not use must not hold it up.
      if (taps[other].probe->position != config::Position::edge && !in_use.contains(other)) return;
      others |= only(other);
      has_source |= taps[other].probe->clock.source != config::ClockSource::none;
    });
    if (has_source) lenders |= others;
  });
  return lenders & ~included_;
}

inline void Timing::add_crossing(const Place& sent, const Place& arrival) {
  append(crossings_, places_[sent.node], places_[arrival.node], sent, arrival);
}

void Timing::add_crossings(const PlainPackets& plain) {
  crossings_.reserve(crossings_.size() + plain.size());
  for (const PlainEntry& entry : plain.entries()) {
    for (const auto& [slot, trips] : entry.runs) {
      for (const PlainTrip& trip : trips)
        add_crossing({.node = entry.node, .offset_us = trip.sent_us(), .slot = slot}, trip.arrival());
    }
  }
}

void Timing::solve(std::span<const Packet> packets) {
  for (const Packet& packet : packets) {
    if (packet.arrival == nullptr) continue;
    add_crossing(*packet.sent, *packet.arrival);
    if (!is_anchored_) {
      for (const Sighting* copy : copies_of(packet)) add_crossing(*packet.sent, *copy);
    }
  }
  read_on_if_suspect();
  solution_.emplace(*window_.route.network, window_.second, std::span(timelines_.data(), timelines_.size()),
                    crossings_);
}

void Timing::decide_borderline(Followed& followed) const {
  if (std::ranges::find(followed.packets, Fate::borderline, &Packet::fate) == followed.packets.end()) return;
  // With no finite bound, a delay is still known to exceed the fastest one between the same two clocks.
  const Fastest fastest = fastest_delays(followed);
  for (Packet& packet : followed.packets) {
    if (packet.fate != Fate::borderline) continue;
    const clock::PairBound& pair = bound(packet.sent->node, packet.arrival->node);
    const auto least_delay = [&] {
      if (pair.delay_error) return *packet.delay_us - in_micros(*pair.delay_error);
      return Time{*packet.delay_us} - fastest.at({packet.sent->node, packet.arrival->node}) -
             in_micros(pair.variation_error);
    };
    if (packet.delay_us && pair.delay_error && *packet.delay_us + in_micros(*pair.delay_error) <= window_.loss_wait) {
      packet.fate = Fate::delivered;
    } else if (packet.delay_us && least_delay() > window_.loss_wait) {
      packet.fate = Fate::late;
    } else {
      packet.mark_unknown(Reason::clock_uncertain, only(packet.arrival->node));
    }
  }
}

}  // namespace sojourn::match
