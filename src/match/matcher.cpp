#include "match/matcher.h"

#include <algorithm>

#include "match/segment.h"

namespace sojourn::match {
namespace {

using Tracks = std::array<Track, 2>;

Stage stage_of(config::Position position, batch::Direction direction) {
  const Stage at_source = position == config::Position::edge ? 0 : 1;
  return direction == batch::Direction::outbound ? at_source : opposite(at_source);
}

Node node_of(const config::Site& site, config::Lane lane, size_t position) {
  return position + (site.id == lane.low ? 0 : config::most_probes_per_site);
}

}  // namespace

SlotRange reach(const config::Network& network, Second second, Nanos axis_error) {
  const SlotRange slots = full_window(second, in_micros(network.loss_wait), 2 * error_allowed(axis_error, true));
  return {slots.begin - late_memory / slot_time, slots.end};
}

struct Matcher::State {
  config::NetworkPtr network;
  std::map<config::ProbeId, Holdings> holdings;
  std::map<config::Lane, Tracks> lanes;
  Tracks no_tracks;

  /// The direction from `src` to `dst`.
  Route route(const config::Site& src, const config::Site& dst) {
    const auto lane = config::Lane::between(src.id, dst.id);
    const auto held = lanes.find(lane);
    Tracks& tracks = held == lanes.end() ? no_tracks : held->second;
    const size_t direction = src.id == lane.low ? 0 : 1;
    Route route{.network = network.get(), .track = &tracks[direction], .reverse = &tracks[1 - direction]};
    for (const config::Site* site : {&src, &dst}) {
      for (size_t position = 0; position < site->probes.size(); ++position) {
        const config::Probe* probe = network->probe(site->probes[position]);
        const Node node = node_of(*site, lane, position);
        route.taps[node] = {probe, &holdings[probe->id]};
        const auto passing = site == &src ? batch::Direction::outbound : batch::Direction::inbound;
        route.stages[stage_of(probe->position, passing)] |= only(node);
      }
    }
    return route;
  }
};

Matcher::Matcher(config::NetworkPtr network) : state_(std::make_unique<State>(State{std::move(network)})) {}
Matcher::Matcher(Matcher&&) noexcept = default;
Matcher& Matcher::operator=(Matcher&&) noexcept = default;
Matcher::~Matcher() = default;

void Matcher::add(const batch::Batch& part) {
  const batch::Header& header = part.header;
  const config::Probe* probe = state_->network->probe(header.probe);
  if (probe == nullptr || !state_->holdings[probe->id].add(header) || header.site != probe->site) return;
  const config::Site& site = *state_->network->site(probe->site);
  const size_t position = std::ranges::find(site.probes, probe->id) - site.probes.begin();
  for (const batch::EncodedSlice& slice : part.slices) {
    if (slice.peer == site.id || state_->network->site(slice.peer) == nullptr) continue;
    const auto lane = config::Lane::between(site.id, slice.peer);
    const bool from_low = (site.id == lane.low) == (slice.direction == batch::Direction::outbound);
    state_->lanes[lane][from_low ? 0 : 1].add({.slot = header.slot,
                                               .node = node_of(site, lane, position),
                                               .stage = stage_of(probe->position, slice.direction),
                                               .encoded = slice.bytes});
  }
}

void Matcher::add(const batch::Gap& gap) {
  if (state_->network->probe(gap.probe) != nullptr) state_->holdings[gap.probe].add(gap);
}

void Matcher::forget(SlotRange slots) {
  if (slots.empty()) return;
  for (auto& [probe, holdings] : state_->holdings) holdings.forget(slots);
  for (auto lane = state_->lanes.begin(); lane != state_->lanes.end();) {
    for (Track& track : lane->second) track.forget(slots);
    lane = std::ranges::all_of(lane->second, &Track::empty) ? state_->lanes.erase(lane) : std::next(lane);
  }
}

Judgement Matcher::judge(config::Lane lane, Second second, SegmentSet wanted) {
  Judgement judgement{.settled = wanted};
  const config::Network& network = *state_->network;
  const std::array sites{network.site(lane.low), network.site(lane.high)};
  if (sites[0] == nullptr || sites[1] == nullptr || lane.low == lane.high) return judgement;

  for (int direction = 0; direction < 2; ++direction) {
    const config::Site& src = *sites[direction];
    const config::Site& dst = *sites[1 - direction];
    const Route route = state_->route(src, dst);
    Verdict& verdict = judgement.verdicts[direction];
    verdict = {second, src.name, dst.name, static_cast<uint32_t>(network.loss_wait / 1ms)};
    FlowIndex flows(*route.track, verdict.flows);
    for (const Segment segment : {Segment::egress, Segment::wan, Segment::ingress, Segment::end_to_end}) {
      if ((wanted & segment_bit(direction, segment)) == 0 || !ends_of(route, segment)) continue;
      SegmentJudgement judged = judge_segment(route, segment, second, flows);
      if (!judged.verdict.settled) judgement.settled &= ~segment_bit(direction, segment);
      judgement.awaited.insert(judgement.awaited.end(), judged.awaited.begin(), judged.awaited.end());
      if (judgement.clock_blame[direction].empty()) judgement.clock_blame[direction] = std::move(judged.clock_blame);
      verdict.segments.push_back(std::move(judged.verdict));
    }
  }
  std::ranges::sort(judgement.awaited);
  const auto repeats = std::ranges::unique(judgement.awaited, {}, [](const auto& awaited) { return awaited.first; });
  judgement.awaited.erase(repeats.begin(), repeats.end());
  return judgement;
}

}  // namespace sojourn::match
