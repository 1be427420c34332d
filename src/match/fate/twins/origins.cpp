#include "match/fate/twins/origins.h"

#include "match/fate/strangers.h"

namespace sojourn::match {
namespace {

/// A second with fewer records may hold nothing but the stragglers of traffic that has stopped.
constexpr size_t most_stragglers = 256;
/// So many records show a loss of one in a hundred at each of two probes.
constexpr size_t enough_records = 2048;
constexpr size_t fewest_mirrored = 4;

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

Stage first_stage(const Window& window) { return std::countr_zero(window.route.track->stages()); }

}  // namespace

bool Origins::look_back_for_copies(std::span<const Group* const> others) {
  const Track& track = *window_.route.track;
  const Stage before = window_.from - 1;
  if (window_.from != stage_count / 2 || first_stage(window_) == window_.from) return false;
  const Stage upstream = window_.route.stages[before] != 0 ? before : first_stage(window_);
  const bool is_thin = records_in(track.blocks(window_.from, window_.own_slots)) < most_stragglers;
  bool across_probes = is_thin && !std::has_single_bit(window_.route.stages[window_.from]);
  bool at_one_probe = false;
  for (const Group* group : others) {
    const auto near = group->within(window_.from, window_.slots);
    if (across_probes || near.size() < 2 || std::abs(near[1].at() - near[0].at()) <= in_micros(batch::fold_window))
      continue;
    window_.require(upstream);
    const auto sent = group->within(upstream, window_.slots);
    if (!sent.empty() && lone_sighting(sent, window_.slack + copy_spacing) == nullptr) continue;
    (std::has_single_bit(probes_of(near)) ? at_one_probe : across_probes) = true;
  }
  if (!(across_probes || at_one_probe) || !window_.require(upstream)) return false;
  // Reading far back is dear, so it needs an arrival that the stage before has not seen leave.
  const Strangers strangers(window_, forward_stretch(window_, upstream, window_.from), window_.own_slots,
                            window_.slack);
  if (strangers.seem_none()) return false;
  const Time memory = across_probes || is_thin ? window_.longest_memory() : late_memory;
  if (window_.require_deep(track, window_.from, memory)) memory_ = memory;
  return memory_ > 0;
}

Origins::Repeat Origins::overdue(const Group& group) {
  if (memory_ == 0 || group.within(window_.from, {slots().begin, window_.own_slots.begin}).empty()) return Repeat::no;
  if (left_once(group)) return Repeat::copy;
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
  return has_surplus || !std::has_single_bit(probes_of(near)) ? Repeat::unclear : Repeat::no;
}

bool Origins::left_once(const Group& group) {
  const Track& track = *window_.route.track;
  const auto shows_twins = [&](Stage stage, SlotRange range) {
    const auto sent = group.within(stage, range);
    return !sent.empty() && !is_one_packet(stage, sent);
  };
  for (Stage stage = 0; stage < window_.from; ++stage) {
    if (!window_.require(stage) || shows_twins(stage, window_.slots)) return false;
  }
  const auto near = group.within(window_.from, slots());
  const DelayRange passed = times_of(near);
  // A twin may have been held up on its way, and arrive after its sibling.
  const Time memory = passed.most - passed.least > window_.loss_wait / 2 ? window_.longest_memory() : late_memory;
  const SlotRange deep = window_.deep_slots(std::max(memory, memory_));
  StageSet vouching = 0;
  for (Stage stage = 0; stage < window_.from; ++stage) {
    if (!window_.require_deep(track, stage, std::max(memory, memory_)) || shows_twins(stage, deep)) return false;
    const auto sent = group.within(stage, deep);
    if (sent.empty()) continue;
    const Time doubt = window_.axis_error(stage).largest + window_.axis_error(window_.from).largest;
    const auto is_alike = [&](const Sighting& sighting) { return same_bytes(sighting, sent[0]); };
    // On a loose axis, a twin may seem to leave after it has passed, and after the window.
    if (sent[0].at() > passed.least + doubt + side_by_side || passed.most + doubt >= window_.end() ||
        !std::ranges::all_of(near, is_alike))
      return false;
    const Time since = sent[0].at() - (sent[0].at() > passed.least ? doubt : 0);
    if (Shedding(track, {stage}, deep).keeps(group, sent[0]) && vouches(stage, since, passed.most + doubt))
      vouching |= 1U << stage;
  }
  // Two stages do not both miss a twin unawares.
  return std::has_single_bit(vouching) ? !survey_.leak(std::countr_zero(vouching), window_.from) : vouching != 0;
}

bool Origins::is_one_packet(Stage stage, std::span<const Sighting> sightings) {
  if (sightings.size() == 1 && sightings[0].copies == 0) return !sightings[0].flooded;
  if (sightings.size() > node_count || is_flood(sightings)) return false;
  const DelayRange times = times_of(sightings);
  if (times.most - times.least > side_by_side + 2 * window_.axis_error(stage).largest) return false;
  // A run that is sprayed over its probes has a frame at each, like the copies for two carriers. But then a stage
  // before them has seen the run.
  const Habits& habits = survey_.habits(stage);
  std::array<uint32_t, node_count> frames{};
  for (const Sighting& sighting : sightings) {
    if ((frames[sighting.node] += 1 + sighting.copies) > 1U + habits.copies[sighting.node]) return false;
  }
  return stage > first_stage(window_) || habits.mirrored || std::has_single_bit(probes_of(sightings));
}

/// Whether no twin can have passed the stage unrecorded by its own word, if the bytes were seen from then to then.
bool Origins::vouches(Stage stage, Time from, Time to) {
  if (!hiding_[stage]) {
    std::vector<Blindness> spans = window_.blindness_to_twins(stage);
    std::ranges::copy(window_.blindness(stage, {window_.deep_slots().begin, window_.slots.begin}),
                      std::back_inserter(spans));
    // A capture ends, or falls silent, with the traffic. If it had hidden a twin, it would have hidden other packets.
    const Stretch stretch = forward_stretch(window_, stage, window_.from);
    if (Strangers(window_, stretch, window_.witness_slots(), window_.slack)
            .confirmed(std::max(memory_, late_memory))
            .empty())
      std::erase_if(spans, [](const Blindness& span) { return span.reason == Reason::tap_silent; });
    hiding_[stage].emplace(std::move(spans));
  }
  return hiding_[stage]->find(INT64_MIN, to, drops_frames) == nullptr && hiding_[stage]->find(from, to) == nullptr;
}

bool Origins::took_several_carriers(const Group& group) {
  const Stage handoffs = window_.from - 1;
  if (window_.from != stage_count / 2 || std::popcount(window_.route.stages[handoffs]) < 2) return false;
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
    match::find_passages(sent, sightings[0], survey_.habits(origin), false, passages_);
    // The gap has room for twice the lag between two copies.
    if (shortest_gap(passages_) > survey_.habits(stage).mirror_gap * 3 / 2) return false;
    // If each probe has a copy of every twin, their order tells.
    std::array<size_t, node_count> frames{};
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
  return separate_[stage].emplace(std::popcount(alone) > 1 ||
                                  (at_once && survey_.habits(stage).mirror_gap > 3 * *at_once));
}

bool Origins::is_mirrored(FlowId flow) {
  if (!mirrored_) {
    const Time at_once = survey_.habits(window_.from).at_once.value_or(-1);
    boost::unordered_flat_map<FlowId, std::pair<size_t, size_t>> records;  // Mirrored, and all.
    size_t mirrored = 0;
    for (const Block& block : window_.route.track->blocks(window_.from, window_.witness_slots())) {
      for_each_group(block.groups, [&](const Group& group) {
        const auto near = group.within(window_.from, window_.slots);
        if (near.size() > 1 && lone_sighting(near, at_once) == nullptr) return;
        ++records[group.flow].second;
        records[group.flow].first += near.size() > 1 ? 1 : 0;
        mirrored += near.size() > 1 ? 1 : 0;
      });
    }
    mirrored_.emplace();
    for (const auto& [id, counts] : records) {
      if (mirrored >= 2 * fewest_mirrored && 4 * counts.first >= 3 * counts.second) mirrored_->insert(id);
    }
  }
  return mirrored_->contains(flow);
}

}  // namespace sojourn::match
