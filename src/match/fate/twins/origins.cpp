#include "match/fate/twins/origins.h"

#include "match/fate/loss/packet_balance.h"
#include "match/fate/strangers.h"

namespace sojourn::match {
namespace {

/// So many strangers in a second are taken for late packets only on some other sign.
constexpr size_t most_stragglers = 256;
/// So many records show a loss of one in a hundred at each of two probes.
constexpr size_t enough_records = 2048;
constexpr size_t fewest_for_a_habit = 4;

NodeSet probes_of(std::span<const Sighting> sightings) {
  NodeSet nodes = 0;
  for (const Sighting& sighting : sightings) nodes |= only(sighting.node);
  return nodes;
}

/// Of at least one.
DelayRange times_of(std::span<const Sighting> sightings) {
  const auto [first, last] = std::ranges::minmax(sightings, {}, &Sighting::at);
  return {first.at(), last.at()};
}

Stage first_stage(const Window& window) { return window.route.track->first_stage(); }

/// The near site's hand-offs that the verdict leaves out, since their circuits are idle in the window.
NodeSet idle_handoffs(const Window& window) {
  const Route& route = window.route;
  const NodeSet near = route.stages[window.from];
  return route.taps[first_of(near)].site & route.on_circuits & ~near & ~route.unusable;
}

/// Awaits the `idle` hand-offs if an edge got some of the second's bytes before the window, and no other hand-off did.
void await_earlier_copies(Window& window, const NodeSet& idle, Time memory) {
  const Track& track = *window.route.track;
  if (idle == 0 || !window.require_deep(track, window.to, memory)) return;
  const SlotRange before{window.deep_slots(memory).begin, window.slots.begin};
  const auto came_by_one = [&](const Group* group) {
    return !group->within(window.to, before).empty() && (probes_of(group->within(window.from, before)) & ~idle) == 0;
  };
  const auto has_such = [&](const Block& block) { return std::ranges::any_of(block.groups, came_by_one); };
  if (std::ranges::any_of(track.blocks(window.from, window.own_slots), has_such)) window.require(idle, before);
}

}  // namespace

bool Origins::look_back_for_copies(std::span<const Group* const> others) {
  const Track& track = *window_.route.track;
  const Stage before = window_.from - 1;
  if (window_.from != destination_handoffs || first_stage(window_) == window_.from) return false;
  const Stage upstream = window_.route.stages[before] != 0 ? before : first_stage(window_);
  // A probe marks the bytes that pass it again. It cannot know of those that passed another.
  const auto blocks = track.blocks(window_.from, window_.own_slots);
  const bool is_marked = std::ranges::any_of(blocks, [](const Block& one) { return one.remarks.has_late_repeat(); });
  const NodeSet idle = idle_handoffs(window_);
  if ((!is_marked && is_single(window_.route.stages[window_.from] | idle)) || !window_.require(upstream)) return false;
  const auto came_by_several = [&](const Group* group) {
    const auto near = group->within(window_.from, window_.slots);
    if (is_single(probes_of(near))) return false;
    const bool at_once = std::abs(near[1].at() - near[0].at()) <= in_micros(batch::fold_window);
    // Sightings at once are taps that see each other's frames, unless the bytes also left by several.
    const auto sent = group->within(upstream, window_.slots);
    if (at_once && sent.size() < 2) return false;
    return sent.empty() || lone_sighting(sent, window_.slack + copy_spacing) != nullptr;
  };
  // Reading far back is dear, so it needs an arrival that no earlier stage has seen leave.
  const Shedding shedding(track, {upstream}, window_.slots);
  // On a loose axis, what left before the window may seem to have left in it.
  const auto begin_at = [&](Stage stage) { return window_.begin() + window_.axis_error(stage).largest; };
  const Time upstream_begin = begin_at(upstream);
  const auto is_stranger = [&](const Group* group) {
    const auto lacks_it = [&](Stage stage, Time since) {
      const auto sent = group->within(stage, window_.slots);
      return sent.empty() || times_of(sent).most < since;
    };
    return lacks_it(upstream, upstream_begin) && window_.require(first_stage(window_)) &&
           lacks_it(first_stage(window_), begin_at(first_stage(window_))) &&
           shedding.keeps(*group, group->within(window_.from, window_.own_slots).front());
  };
  size_t strangers = 0;
  const Scatter harmless{.slots = window_.own_slots.begin - slot_holding(upstream_begin) - 1,
                         .latest = window_.end() - 1};
  track.groups().find_irregular(window_.own_slots, harmless, [&](const Group& group) {
    const auto seen = group.within(window_.from, window_.own_slots);
    if (seen.empty() || !is_stranger(&group)) return false;
    strangers += std::ranges::count_if(blocks, [&](const Block& block) {
      return std::ranges::any_of(seen, [&](const Sighting& one) { return block.holds(one); });
    });
    return strangers >= most_stragglers;
  });
  // Behind a NAT every arrival is one.
  if (strangers == 0 || (strangers >= most_stragglers && !is_marked && std::ranges::none_of(others, came_by_several)))
    return false;
  const Time memory = window_.longest_memory();
  if (window_.require_deep(track, window_.from, memory)) memory_ = memory;
  await_earlier_copies(window_, idle, memory);
  return memory_ > 0;
}

Origins::Repeat Origins::overdue(const Group& group) {
  if (memory_ == 0 || group.within(window_.from, {slots().begin, window_.own_slots.begin}).empty()) return Repeat::no;
  if (left_once(group)) {
    // If its first sighting was overdue too, that may be a twin's which left before all that is read.
    const auto sent = group.within(first_stage(window_), slots());
    const Time passed = times_of(group.within(window_.from, slots())).least;
    const Time wait = window_.loss_wait + window_.slack + window_.axis_error(first_stage(window_)).largest;
    return sent.empty() || passed - times_of(sent).least <= wait ? Repeat::copy : Repeat::unclear;
  }
  const auto near = group.within(window_.from, slots());
  size_t sent = 0;
  for (Stage stage = 0; stage < window_.from; ++stage) {
    if (!window_.require_deep(*window_.route.track, stage, memory_)) return Repeat::no;
    const auto seen = group.within(stage, slots());
    // The pairing sees to what has left since the first sighting, and lately enough.
    if (!seen.empty() && seen.back().slot >= window_.slots.begin && times_of(seen).most > times_of(near).least)
      return Repeat::no;
    sent = std::max(sent, seen.size());
  }
  const bool has_surplus = sent > 0 && near.size() > sent;
  return has_surplus || !is_single(probes_of(near)) ? Repeat::unclear : Repeat::no;
}

bool Origins::left_once(const Group& group) {
  for (Stage stage = 0; stage < window_.from; ++stage) {
    if (!window_.require(stage) || !are_side_by_side(stage, group.within(stage, window_.slots))) return false;
  }
  const auto near = group.within(window_.from, slots());
  const DelayRange passed = times_of(near);
  // A twin may have been held up on its way, and arrive after its sibling.
  const Time memory = passed.most - passed.least > window_.loss_wait / 2 ? window_.longest_memory() : late_memory;
  const SlotRange deep = window_.deep_slots(std::max(memory, memory_));
  int firm = 0;
  int likely = 0;
  int leaky = 0;
  bool is_seen = false;
  bool is_one = false;
  for (Stage stage = 0; stage < window_.from; ++stage) {
    if (!window_.require_deep(*window_.route.track, stage, std::max(memory, memory_))) return false;
    const auto sent = group.within(stage, deep);
    if (sent.empty()) continue;
    const Time doubt = window_.axis_error(stage).largest + window_.axis_error(window_.from).largest;
    const auto is_alike = [&](const Sighting& sighting) { return same_bytes(sighting, sent[0]); };
    const Time left = times_of(sent).least;
    // On a loose axis, a twin may seem to leave after it has passed, and after the window.
    if (!are_side_by_side(stage, sent) || !std::ranges::all_of(near, is_alike) || left > passed.least + doubt + 1 ||
        passed.most + doubt >= window_.end())
      return false;
    const bool is_earliest = !std::exchange(is_seen, true);
    // A run that a later stage saw only one of has as many frames again here.
    if (is_earliest && !has_one_each(stage, sent) && !has_one_each(window_.from, near)) return false;
    // Nothing shows whether an earlier stage leaked so long ago, and saw only one of these.
    if (!is_earliest && left < window_.begin() && !has_one_each(stage, sent)) return false;
    if (!has_one_each(stage, sent) ||
        !(is_one || is_single(probes_of(sent)) || (is_earliest && are_images(group, stage, sent))))
      continue;
    is_one = true;
    if (stage == window_.from - 1 && (sent.size() > 1 || !survey_.sends_runs(stage, group.flow)) &&
        came_by_each_carrier(left, near))
      return true;
    if (!Shedding(*window_.route.track, {stage}, deep).keeps(group, sent[0])) continue;
    // A twin that the stage missed long ago may be as late as a copy would be.
    const auto hides_a_twin = [&](const Blindness& span) {
      return drops_frames(span) || (is_absence(span.reason) && span.begin > left);
    };
    if (std::ranges::any_of(window_.blindness(stage, {deep.begin, window_.deep_slots().begin}), hides_a_twin)) continue;
    const Word word = word_of(stage, left > passed.least ? passed.least - doubt : left, passed.most + doubt);
    firm += word == Word::firm ? 1 : 0;
    likely += word != Word::none ? 1 : 0;
    leaky += word == Word::likely && (survey_.leak(stage, window_.from) || survey_.noticed_leak(stage)) ? 1 : 0;
  }
  // Two stages do not both miss a twin unawares, unless both are seen to leak.
  return (likely > 1 && leaky < likely) || (firm > 0 && !may_be_missed_twins(group));
}

/// A run that is sprayed over several probes has a frame at each, like one packet that they all see.
bool Origins::are_images(const Group& group, Stage stage, std::span<const Sighting> sightings) {
  const Habits& habits = survey_.habits(stage);
  if (habits.mirrored || is_mirrored(stage, group.flow)) return true;
  // A tunnel mixes such packets with others. A flow that sent runs would leave some whole at one probe.
  return stage > first_stage(window_) && habits.at_once && lone_sighting(sightings, *habits.at_once) != nullptr &&
         !survey_.sends_runs(stage, group.flow);
}

/// Whether each near probe has one sighting, as long after the bytes left as other packets take by its carrier. A twin
/// would have to pass unseen, and just then.
bool Origins::came_by_each_carrier(Time left, std::span<const Sighting> near) {
  if (window_.from != destination_handoffs || !has_one_each(window_.from, near)) return false;
  return std::ranges::all_of(near, [&](const Sighting& seen) {
    const Custom& delays = delays_to(seen.node);
    return !delays.empty() && delays.oddness(seen.at() - left) == 0;
  });
}

const Custom& Origins::delays_to(Node node) {
  if (carriers_delays_.empty()) {
    ByNode<std::vector<Witness>> witnesses;
    const Track& track = *window_.route.track;
    const auto witness = [&](const Group& group, const Block& block) {
      const auto sent = group.within(source_handoffs, window_.slots);
      if (sent.empty() || !are_side_by_side(source_handoffs, sent)) return;
      for (const Sighting& seen : group.within(destination_handoffs, {block.slot, block.slot + 1})) {
        if (seen.node == block.node) witnesses[seen.node].push_back({seen.at() - times_of(sent).least, group.flow});
      }
    };
    for_each_sample(track.blocks(destination_handoffs, window_.witness_slots()), most_stragglers, witness);
    for (std::vector<Witness>& each : witnesses)
      carriers_delays_.emplace_back(each.size() >= Spread::fewest ? std::move(each) : std::vector<Witness>());
  }
  static const Custom unknown({});
  return node < carriers_delays_.size() ? carriers_delays_[node] : unknown;
}

std::vector<Passage> Origins::departures(const Group& group, const Sighting& kind) {
  const Stage handoffs = window_.from - 1;
  std::vector<Passage> copies;
  if (!is_flood(group.within(handoffs, window_.slots))) find_passages(group, handoffs, kind, copies);
  const Time at_once = side_by_side + 2 * window_.axis_error(handoffs).largest;
  std::vector<Passage> left;
  for (const Passage& copy : copies) {
    if (left.empty() || copy.at - left.back().at > at_once) {
      left.push_back({.at = copy.at, .sighting = copy.sighting, .blur = copy.blur});
    }
    left.back().unclear |= (left.back().seen_by & copy.seen_by) != 0;
    left.back().seen_by |= copy.seen_by;
  }
  // Close twins that each take a carrier look the same there, and on a loose axis so do twins that are far apart.
  const Stage first = first_stage(window_);
  std::vector<Passage> packets;
  if (first < handoffs && window_.require(first) && !is_flood(group.within(first, window_.slots)))
    find_passages(group, first, kind, packets);
  const Time doubt = at_once + window_.axis_error(first).largest;
  const bool are_usual = packets.empty() && survey_.habits(handoffs).at_once &&
                         (survey_.habits(handoffs).mirrored || is_mirrored(handoffs, group.flow));
  for (Passage& one : left) {
    const auto begin = std::ranges::lower_bound(packets, one.at - doubt, {}, &Passage::at);
    one.unclear |= !are_usual && std::ranges::upper_bound(packets, one.at + doubt, {}, &Passage::at) - begin != 1;
  }
  return left;
}

std::vector<std::optional<size_t>> Origins::first_copies(const Group& group, const Sighting& kind,
                                                         std::span<const Passage> passages) {
  std::vector<Passage> left = departures(group, kind);
  // For each that left, its first passage, and the probes that have one.
  std::vector<std::pair<size_t, NodeSet>> traced(left.size());
  std::vector<std::optional<size_t>> firsts(passages.size());
  for (size_t index = 0; index < passages.size(); ++index) {
    const Passage& passage = passages[index];
    const Custom& delays = delays_to(passage.sighting->node);
    if (delays.empty()) continue;
    const std::span senders(std::ranges::lower_bound(left, passage.at - delays.hull().most, {}, &Passage::at),
                            std::ranges::upper_bound(left, passage.at - delays.hull().least, {}, &Passage::at));
    // It may be the first copy of any of them, so no later one surely is.
    for (Passage& sender : senders.first(std::min(senders.size(), most_stragglers)))
      sender.unclear |= senders.size() > 1;
    if (senders.size() != 1 || senders[0].unclear || senders[0].blur + passage.blur > 0 ||
        checks_differ(*senders[0].sighting, *passage.sighting))
      continue;
    auto& [first, nodes] = traced[senders.data() - left.data()];
    if (nodes == 0) first = index;
    if ((nodes & passage.seen_by) == 0 && size_of(nodes) < size_of(senders[0].seen_by)) firsts[index] = first;
    nodes |= passage.seen_by;
  }
  return firsts;
}

bool Origins::may_be_missed_twins(const Group& group) {
  const Stage handoffs = source_handoffs;
  const auto repeats = [&](const Group& other) {
    const auto seen = other.within(handoffs, window_.slots);
    return seen.size() > other.within(source_edges, window_.slots).size() && is_single(probes_of(seen)) &&
           !are_side_by_side(handoffs, seen);
  };
  if (window_.from < handoffs || !window_.require(handoffs) || !repeats(group)) return false;
  if (!site_repeats_) {
    site_repeats_ = 0;
    window_.route.track->groups().for_each_irregular(window_.slots, any_scatter, [&](const Group& other) {
      *site_repeats_ += !other.within(source_edges, window_.slots).empty() && repeats(other) ? 1 : 0;
    });
  }
  // A first stage that misses many packets leaves many such repeats too.
  return *site_repeats_ < fewest_for_a_habit || !window_.require_deep(*window_.route.track, 0) ||
         watch_of(0).has_strangers;
}

bool Origins::are_side_by_side(Stage stage, std::span<const Sighting> sightings) {
  if (sightings.empty()) return true;
  if (sightings.size() > node_count || is_flood(sightings)) return false;
  const auto are_close = [&](std::span<const Sighting> some) {
    const DelayRange times = times_of(some);
    const Time excess = times.most - times.least - side_by_side;
    if (excess <= 0) return true;
    // A loose axis parts two probes' frames, and a step a tap's copies. One probe's further frames are twins.
    return excess <= 2 * window_.axis_error(stage).largest &&
           (!is_single(probes_of(some)) || has_one_each(stage, some));
  };
  if (are_close(sightings)) return true;
  if (survey_.may_trail(stage) == 0) return false;
  const Crowd firsts = without_trails(sightings, survey_.habits(stage));
  return are_close({firsts.data(), firsts.size()});
}

/// Whether no probe has more frames than it makes of one packet.
bool Origins::has_one_each(Stage stage, std::span<const Sighting> sightings) {
  ByNode<uint32_t> frames;
  return std::ranges::all_of(sightings, [&](const Sighting& sighting) {
    const uint32_t seen = frames[sighting.node] += 1 + sighting.copies;
    return seen == 1 || seen <= 1U + survey_.habits(stage).copies[sighting.node];
  });
}

const Origins::Watch& Origins::watch_of(Stage stage) {
  if (watches_[stage]) return *watches_[stage];
  std::vector<Blindness> spans = window_.blindness_to_twins(stage);
  std::ranges::copy(window_.blindness(stage, {window_.deep_slots().begin, window_.slots.begin}),
                    std::back_inserter(spans));
  const Strangers strangers(window_, forward_stretch(window_, stage, window_.from), window_.witness_slots(),
                            window_.slack);
  return watches_[stage].emplace(
      Watch{Spells(std::move(spans)), !strangers.confirmed(std::max(memory_, late_memory)).empty()});
}

/// How sure a stage is that it missed no twin of bytes that were seen from then to then.
Origins::Word Origins::word_of(Stage stage, Time from, Time to) {
  const Spells& blind = watch_of(stage).blind;
  // A tap that hides a twin hides other packets too, which are then strangers.
  const bool has_strangers = watch_of(stage).has_strangers || survey_.noticed_leak(stage);
  // A twin that left in a break of the capture may still have been under way.
  const auto hides = [&](const Blindness& span) { return cuts_in(window_.deep_slots(), blind, span); };
  const bool was_blind = blind.find(from, to) != nullptr;
  // So may one that left just before the capture began.
  const auto is_off = [](const Blindness& span) { return is_absence(span.reason); };
  if (blind.find(INT64_MIN, to, hides) != nullptr || blind.find(from - usual_longest_delay, from, is_off) != nullptr ||
      (has_strangers && was_blind))
    return Word::none;
  return has_strangers || was_blind ? Word::likely : Word::firm;
}

bool Origins::took_several_carriers(const Group& group) {
  return window_.from == destination_handoffs && passed_several_at_once(group, source_handoffs);
}

bool Origins::copies_may_pass_for_twins(const Group& group, std::span<const Passage> senders) {
  if (window_.from > source_handoffs || window_.to <= destination_handoffs || senders.size() < 2) return false;
  // The hand-offs are awaited only where something arrives twice.
  size_t frames = 0;
  for (const Sighting& seen : group.within(window_.to, window_.slots)) frames += 1 + seen.copies;
  if (std::cmp_less_equal(frames, std::ranges::count(senders, false, &Passage::unclear)) &&
      survey_.habits(window_.to).trailing == 0)
    return false;
  if (!passed_several_at_once(group, source_handoffs) || !window_.require(destination_handoffs)) return false;
  Spread delays;
  for_each_node(window_.route.stages[destination_handoffs], [&](Node node) {
    if (!delays_to(node).empty()) delays.include({delays_to(node).hull(), 1});
  });
  if (delays.packets > 1) return shortest_gap(senders) <= delays.width();
  return shortest_gap(senders) <= usual_longest_delay && passed_several_at_once(group, destination_handoffs);
}

bool Origins::may_be_one_twins_copies(const Group& group, std::span<const Passage> senders) {
  return at_source(window_.from) && window_.to == destination_edges && senders.size() == 2 &&
         shortest_gap(senders) <= usual_longest_delay &&
         survey_.segment().neighbours().spread_between(Neighbours::all_nodes).packets < Spread::fewest &&
         passed_several_at_once(group, source_handoffs) && window_.require(destination_handoffs) &&
         size_of(probes_of(group.within(destination_handoffs, window_.slots))) > 1;
}

bool Origins::passed_several_at_once(const Group& group, Stage handoffs) {
  if (size_of(window_.route.stages[handoffs]) < 2) return false;
  window_.require(handoffs);
  const auto sent = group.within(handoffs, window_.slots)
                        .first(std::min(group.within(handoffs, window_.slots).size(), most_stragglers));
  const Time at_once = side_by_side + 2 * window_.axis_error(handoffs).largest;
  const auto side_by_side = [&](const Sighting& a, const Sighting& b) {
    return window_.route.taps[a.node].probe->carrier != window_.route.taps[b.node].probe->carrier &&
           std::abs(a.at() - b.at()) <= at_once;
  };
  return std::ranges::find_first_of(sent, sent, side_by_side) != sent.end();
}

bool Origins::twins_mingle(const Group& group, Stage stage) {
  const auto sightings = group.within(stage, window_.slots);
  if (sightings.size() < 2 || !survey_.habits(stage).mirrored || !has_separate_ways(stage)) return false;
  for (Stage origin = 0; origin <= std::min(stage, window_.from); ++origin) {
    window_.require(origin);
    const auto sent = group.within(origin, window_.slots);
    if (sent.empty()) continue;
    if (is_flood(sent)) return true;
    match::find_passages(window_, group, origin, sightings[0], survey_.habits(origin), false, passages_);
    // The gap has room for twice the lag between two copies.
    const Time jitter = at_source(origin) && !at_source(stage) ? side_by_side : 0;
    if (shortest_gap(passages_) > std::max(survey_.habits(stage).mirror_gap * 3 / 2, jitter)) return false;
    // If each probe has a copy of every twin, their order tells.
    ByNode<size_t> frames;
    for (const Sighting& sighting : sightings) frames[sighting.node] += 1 + sighting.copies;
    return origin == stage || std::ranges::any_of(sightings, [&](const Sighting& sighting) {
             return frames[sighting.node] != passages_.size() * (1 + survey_.habits(stage).copies[sighting.node]);
           });
  }
  return false;
}

/// A tap that sees another's frames leaves that one no packet to itself.
bool Origins::has_separate_ways(Stage stage) {
  if (separate_[stage]) return *separate_[stage];
  const Track& track = *window_.route.track;
  const Time inner_end = window_.end() - survey_.habits(stage).mirror_gap;
  NodeSet alone = 0;
  for_each_sample(track.blocks(stage, slots_to_sample(window_, track, stage, enough_records)), enough_records,
                  [&](const Group& group, const Block&) {
                    const auto sightings = group.within(stage, window_.slots);
                    if (sightings.size() == 1 && sightings[0].at() < inner_end) alone |= only(sightings[0].node);
                  });
  const std::optional<Time> at_once = survey_.habits(stage).at_once;
  return separate_[stage].emplace(size_of(alone) > 1 || (at_once && survey_.habits(stage).mirror_gap > 3 * *at_once));
}

bool Origins::is_mirrored(Stage stage, FlowId flow) {
  if (!mirrored_[stage]) {
    const Time at_once = survey_.habits(stage).at_once.value_or(-1);
    boost::unordered_flat_map<FlowId, std::pair<size_t, size_t>> records;  // Mirrored, and all.
    size_t mirrored = 0;
    for (const Block& block : window_.route.track->blocks(stage, window_.witness_slots())) {
      for_each_group(block.groups, [&](const Group& group) {
        const auto near = group.within(stage, window_.slots);
        if (near.size() > 1 && lone_sighting(near, at_once) == nullptr) return;
        ++records[group.flow].second;
        records[group.flow].first += near.size() > 1 ? 1 : 0;
        mirrored += near.size() > 1 ? 1 : 0;
      });
    }
    mirrored_[stage].emplace();
    for (const auto& [id, counts] : records) {
      if (mirrored >= 2 * fewest_for_a_habit && 4 * counts.first >= 3 * counts.second) mirrored_[stage]->insert(id);
    }
  }
  return mirrored_[stage]->contains(flow);
}

}  // namespace sojourn::match
