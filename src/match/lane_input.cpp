#include "match/lane_input.h"

#include <algorithm>

#include "config/routes.h"
#include "match/legs/hop_limits.h"

namespace sojourn::match {
namespace {

/// A second that has stayed unsettled for this long past its loss wait no longer keeps its input joined.
constexpr Second patience = 3;

static_assert(config::most_probes_per_route <= node_count);

}  // namespace

LaneInput::LaneInput(const config::Network& network, std::vector<SiteInput*> sites, const Reread& reread)
    : network_(network), sites_(std::move(sites)), stops_(sites_.size()) {
  seat_probes();
  for (const int direction : {0, 1}) {
    tracks_.push_back(make_track(
        direction,
        stages_of(network, *sites_[direction]->site, true) | stages_of(network, *sites_[1 - direction]->site, false),
        reread));
  }
  if (route_.on_the_way != 0) {
    for (const int direction : {0, 1}) tracks_.push_back(make_track(direction, 1U << passing_stage, reread));
    route_.through = &tracks_[2];
    route_.through_back = &tracks_[3];
  }
  for (Stage stage = 0; stage < stage_count; ++stage) {
    for_each_node(route_.stages[stage], [&](Node node) {
      tracks_[0].add(stage, *taps_[node].holdings);
      tracks_[1].add(opposite(stage), *taps_[node].holdings);
    });
  }
  for (Track& track : std::span(tracks_).subspan(2)) {
    track.edit_slices_with(put_hop_limits_in_checks);
    for_each_node(route_.on_the_way, [&](Node node) { track.add(passing_stage, *taps_[node].holdings); });
  }
  route_.network = &network;
  route_.taps = taps_;
  route_.track = tracks_.data();
  route_.reverse = &tracks_[1];
}

void LaneInput::seat_probes() {
  const config::Lane lane{sites_[0]->site->id, sites_[1]->site->id};
  size_t probes = 0;
  for (const SiteInput* site : sites_) probes += site->probes.size();
  // The network file makes sure that those which the lane can use do fit.
  const bool seats_all = probes <= node_count;
  for (size_t stop = 0; stop < sites_.size(); ++stop) {
    SiteInput& site = *sites_[stop];
    const bool is_end = stop < 2;
    const std::vector<config::ProbeId> usable = config::probes_of(network_, lane, site.site->id);
    for (size_t position = 0; position < site.probes.size(); ++position) {
      const config::Probe& probe = *site.probes[position];
      const bool is_usable = std::ranges::count(usable, probe.id) > 0;
      if (!is_usable && (!seats_all || probe.position == config::Position::edge)) continue;
      const NodeSet node = only(taps_.size());
      taps_.push_back({&probe, &site.holdings[position], &site.memo, static_cast<uint8_t>(position)});
      stops_[stop] |= node;
      (is_end ? route_.stages[stage_of(probe.position, stop == 0)] : route_.on_the_way) |= node;
      if (!probe.circuit.empty()) route_.on_circuits |= node;
      if (!is_usable) route_.unusable |= node;
    }
    for_each_node(stops_[stop], [&](Node node) { taps_[node].site = stops_[stop]; });
  }
  if (seats_all) route_.whole_stages = route_.stages;
  for (Tap& tap : taps_) {
    for_each_node(route_.departures() | route_.on_the_way | route_.arrivals(), [&](Node node) {
      tap.partners |= config::may_exchange(*tap.probe, *taps_[node].probe) ? only(node) : 0;
    });
  }
  // A hub's edges come last, and with no site. They are in no stage, and only their traces and clocks are ever read.
  for (SiteInput* hub : std::span(sites_).subspan(2)) {
    for (size_t position = 0; position < hub->probes.size() && taps_.size() < node_count; ++position) {
      if (hub->probes[position]->position == config::Position::edge)
        taps_.push_back({hub->probes[position], &hub->holdings[position], &hub->memo, static_cast<uint8_t>(position)});
    }
  }
}

Track LaneInput::make_track(int direction, StageSet stages, const Reread& reread) const {
  if (!reread) return Track(stages);
  const config::SiteId src = sites_[direction]->site->id;
  const config::SiteId dst = sites_[1 - direction]->site->id;
  return Track(stages, [this, src, dst, &reread](const Block& block) {
    const batch::Header& header = *taps_[block.node].holdings->batches({block.slot, block.slot + 1}).front().header;
    if (header.site == src) return reread(header, dst, batch::Direction::outbound);
    if (header.site == dst) return reread(header, src, batch::Direction::inbound);
    return reread(header, packet::peer_between(src, dst), batch::Direction::through);
  });
}

void LaneInput::add(const config::Probe& probe, Slot slot, const batch::EncodedSlice& slice) {
  const auto tap = std::ranges::find(taps_, &probe, &Tap::probe);
  const auto node = static_cast<Node>(tap - taps_.begin());
  const bool passes = slice.direction == batch::Direction::through;
  if (tap == taps_.end() || passes != route_.on_the_way.contains(node)) return;
  const size_t direction = batch::path_of(probe.site, slice).src == sites_[0]->site->id ? 0 : 1;
  const Stage stage = passes ? passing_stage : stage_of(probe.position, slice.direction == batch::Direction::outbound);
  tracks_[direction + (passes ? 2 : 0)].add(stage, {.slot = slot, .node = node, .encoded = slice.bytes});
}

void LaneInput::forget(SlotRange slots) {
  for (Track& track : tracks_) track.forget(slots);
  scouted_.erase(scouted_.lower_bound(second_of(slots.begin)), scouted_.upper_bound(second_of(slots.end - 1)));
  for (WanOutcomes& outcomes : outcomes_)
    outcomes.erase(outcomes.lower_bound(second_of(slots.begin)), outcomes.upper_bound(second_of(slots.end - 1)));
  for (OpenSecond& open : unsettled_) {
    for (auto& direction : open.progress) {
      for (Progress& progress : direction) progress = progress.read_from < slots.end ? Progress() : progress;
    }
  }
}

size_t LaneInput::bytes() const {
  size_t bytes = sizeof *this;
  for (const Track& track : tracks_) bytes += sizeof track + track.bytes();
  return bytes;
}

Route LaneInput::route(int direction) {
  superseded_ = sites_[0]->superseded;
  std::ranges::copy(sites_[1]->superseded, std::back_inserter(superseded_));
  Route route = direction == 0 ? route_ : route_.reversed();
  route.superseded = superseded_;
  if (route.on_the_way != 0) route.outcomes = &outcomes_[direction];
  return route;
}

NodeSet LaneInput::absent_probes(Second second) const {
  NodeSet absent = 0;
  for (size_t stop = 0; stop < sites_.size(); ++stop) {
    for_each_node(stops_[stop], [&](Node node) {
      if (sites_[stop]->is_absent(taps_[node].position, second)) absent |= only(node);
    });
  }
  return absent;
}

OpenSecond LaneInput::resume(Second second, uint64_t revisions) {
  if (std::exchange(revisions_, revisions) != revisions) {
    for (OpenSecond& open : unsettled_) open.progress = {};
    outcomes_ = {};
  }
  const auto open = std::ranges::find(unsettled_, second, &OpenSecond::second);
  return open != unsettled_.end() ? *open : OpenSecond{second};
}

void LaneInput::note_judged(const OpenSecond& judged, bool settled) {
  std::erase_if(unsettled_, [&](const OpenSecond& open) { return open.second == judged.second; });
  if (!settled) unsettled_.push_back(judged);
  for (WanOutcomes& outcomes : outcomes_)
    std::erase_if(outcomes, [](const auto& one) { return one.second.is_tentative; });
}

void LaneInput::keep_joins_from(Second second) {
  std::erase_if(unsettled_, [&](const OpenSecond& open) { return open.second < second; });
  for (Track& track : tracks_) track.release_before(second);
  // A second's legs read how the `wan` of the seconds before it ended.
  for (WanOutcomes& outcomes : outcomes_)
    outcomes.erase(outcomes.begin(), outcomes.lower_bound(second - network_.loss_wait / 1s - 2 * patience));
}

void LaneInput::keep_likely_joins(Second judged) {
  Second oldest = judged;
  for (const OpenSecond& open : unsettled_) {
    if (open.second >= judged - network_.loss_wait / 1s - patience) oldest = std::min(oldest, open.second);
  }
  keep_joins_from(oldest);
}

}  // namespace sojourn::match
