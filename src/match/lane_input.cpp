#include "match/lane_input.h"

#include <algorithm>

namespace sojourn::match {
namespace {

/// A second that has stayed unsettled for this long past its loss wait no longer keeps its input joined.
constexpr Second patience = 3;
/// Once that has run out, the input is not merely late, and the next seconds would only hold memory.
constexpr Second patience_in_an_outage = 1;

}  // namespace

LaneInput::LaneInput(const config::Network& network, std::vector<SiteInput*> sites, const Reread& reread)
    : network_(network), sites_(std::move(sites)), stops_(sites_.size()) {
  for (size_t stop = 0; stop < sites_.size(); ++stop) {
    SiteInput& site = *sites_[stop];
    for (size_t position = 0; position < site.probes.size(); ++position) {
      const NodeSet node = only(taps_.size());
      taps_.push_back({site.probes[position], &site.holdings[position], &site.memo, static_cast<uint8_t>(position)});
      stops_[stop] |= node;
      stages_[stage_of(site.probes[position]->position, stop == 0)] |= node;
    }
  }
  for (const int direction : {0, 1}) tracks_.push_back(make_track(direction, reread));
}

Track LaneInput::make_track(int direction, const Reread& reread) const {
  const StageSet stages =
      stages_of(network_, *sites_[direction]->site, true) | stages_of(network_, *sites_[1 - direction]->site, false);
  if (!reread) return Track(stages);
  return Track(stages, [this, direction, &reread](const Block& block) {
    const bool is_source = stops_[direction].contains(block.node);
    return reread(*taps_[block.node].holdings->batches({block.slot, block.slot + 1}).front().header,
                  sites_[is_source ? 1 - direction : direction]->site->id,
                  is_source ? batch::Direction::outbound : batch::Direction::inbound);
  });
}

void LaneInput::add(const config::Probe& probe, Slot slot, const batch::EncodedSlice& slice) {
  const auto node = static_cast<Node>(std::ranges::find(taps_, &probe, &Tap::probe) - taps_.begin());
  const bool is_source = slice.direction == batch::Direction::outbound;
  tracks_[stops_[0].contains(node) == is_source ? 0 : 1].add(stage_of(probe.position, is_source),
                                                             {.slot = slot, .node = node, .encoded = slice.bytes});
}

void LaneInput::forget(SlotRange slots) {
  for (Track& track : tracks_) track.forget(slots);
  scouted_.erase(scouted_.lower_bound(second_of(slots.begin)), scouted_.upper_bound(second_of(slots.end - 1)));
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
  Route route{.network = &network_,
              .taps = taps_,
              .stages = stages_,
              .track = &tracks_[direction],
              .reverse = &tracks_[1 - direction],
              .superseded = superseded_};
  if (direction != 0) std::ranges::reverse(route.stages);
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
  }
  const auto open = std::ranges::find(unsettled_, second, &OpenSecond::second);
  return open != unsettled_.end() ? *open : OpenSecond{second};
}

void LaneInput::note_judged(const OpenSecond& judged, bool settled) {
  latest_judged_ = std::max(latest_judged_, judged.second);
  const bool in_outage = latest_judged_ <= gave_up_at_ + 1;
  const Second too_old = latest_judged_ - network_.loss_wait / 1s - (in_outage ? patience_in_an_outage : patience);
  if (std::ranges::any_of(unsettled_, [&](const OpenSecond& open) { return open.second < too_old; }))
    gave_up_at_ = latest_judged_;
  std::erase_if(unsettled_,
                [&](const OpenSecond& open) { return open.second == judged.second || open.second < too_old; });
  if (!settled) unsettled_.push_back(judged);
  // The caller may go on to ask for other segments of the same second.
  Second oldest = judged.second;
  for (const OpenSecond& open : unsettled_) oldest = std::min(oldest, open.second);
  for (Track& track : tracks_) track.release_before(oldest);
}

}  // namespace sojourn::match
