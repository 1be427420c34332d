#include "match/matcher.h"

#include <algorithm>

#include "base/blame.h"
#include "config/routes.h"
#include "match/circuits.h"
#include "match/lane_input.h"
#include "match/legs/idle.h"
#include "match/legs/legs.h"
#include "match/notices/new_notices.h"
#include "match/quiet.h"
#include "match/rows/unsampled.h"

namespace sojourn::match {
namespace {

struct Seat {
  SiteInput* site = nullptr;
  size_t position = 0;
};

/// Whether every probe has reported on all that a verdict reads when it finds no traffic.
bool have_reported(const config::Network& network, const SiteInput& low, const SiteInput& high, Second second) {
  const SlotRange first_look{first_slot_of(second), first_horizon(second)};
  const Time slack = 2 * std::max(low.largest_axis_error(first_look), high.largest_axis_error(first_look));
  const Slot closing = slot_holding(time_of(first_look.begin) + slack + copy_spacing) + 1;
  const SlotRange slots{full_window(second, in_micros(network.loss_wait), slack).begin,
                        std::max(first_look.end, closing)};
  return low.holds(slots) && high.holds(slots);
}

/// Otherwise the lane's hubs may have seen packets that neither end did.
bool ends_would_see(const config::Network& network, std::span<SiteInput* const> ends, Second second) {
  const auto sees = [&](const Holdings& probe) { return would_see_departures(network, probe, second); };
  return std::ranges::all_of(ends, [](const SiteInput* end) { return end->site->via.empty(); }) ||
         std::ranges::all_of(ends, [&](const SiteInput* end) { return std::ranges::all_of(end->holdings, sees); });
}

bool has_other_settings(const batch::Header& header) {
  return std::ranges::count(header.unhealthy, Reason::settings_differ, &batch::Unhealthy::reason) > 0;
}

/// Otherwise a probe may have filed the lane's packets under another.
bool run_one_file(std::span<SiteInput* const> sites, Second second) {
  std::optional<uint64_t> fingerprint;
  for (const SiteInput* site : sites) {
    for (const Holdings& probe : site->holdings) {
      for (const Held& held : probe.batches({first_slot_of(second), first_slot_of(second + 1)})) {
        if (fingerprint.value_or(held.fingerprint) != held.fingerprint) return false;
        if (held.troubled && (held.header->site != site->site->id || has_other_settings(*held.header))) return false;
        fingerprint = held.fingerprint;
      }
    }
  }
  return true;
}

/// Leaves each probe's first slot.
void tidy(std::vector<std::pair<config::ProbeId, Slot>>& awaited) {
  std::ranges::sort(awaited);
  const auto repeats = std::ranges::unique(awaited, {}, [](const auto& one) { return one.first; });
  awaited.erase(repeats.begin(), repeats.end());
}

uint64_t key_of(config::Lane lane) { return uint64_t{lane.low} << 32 | lane.high; }

}  // namespace

SlotRange reach(const config::Network& network, Second second, Nanos axis_error) {
  const SlotRange slots = full_window(second, in_micros(network.loss_wait), 2 * error_allowed(axis_error, true));
  return {slots.begin - late_memory / slot_time, std::max(slots.end, end_of_new_notices(second))};
}

Slot slots_to_settle(const config::Network& network) {
  return network.sites.size() > 2 ? end_of_new_notices(-1) : first_horizon(-1);
}

std::vector<config::SiteId> sites_of(const config::Network& network, config::Lane lane) {
  std::vector<config::SiteId> sites = config::sites_on_the_way(network, lane);
  sites.insert(sites.begin(), {lane.low, lane.high});
  return sites;
}

SegmentSet segments_of(const config::Network& network, config::Lane lane) {
  const std::array sites{network.site(lane.low), network.site(lane.high)};
  if (sites[0] == nullptr || sites[1] == nullptr) return 0;
  SegmentSet segments = 0;
  for (const int direction : {0, 1}) {
    const StageSet stages =
        stages_of(network, *sites[direction], true) | stages_of(network, *sites[1 - direction], false);
    for (const Segment segment : {Segment::egress, Segment::wan, Segment::ingress, Segment::end_to_end})
      segments |= ends_of(stages, segment) ? segment_bit(direction, segment) : 0;
  }
  const bool has_legs = (segments & segment_bit(0, Segment::wan)) != 0 && config::has_legs(network, lane);
  return has_legs ? segments | (all_segments & ~main_segments) : segments;
}

struct Matcher::State {
  config::NetworkPtr network;
  Reread reread;
  boost::unordered_flat_map<config::SiteId, std::unique_ptr<SiteInput>> sites;
  boost::unordered_flat_map<config::ProbeId, Seat> seats;
  boost::unordered_flat_map<uint64_t, std::unique_ptr<LaneInput>> lanes;
  uint64_t revisions = 0;  // Counts the changes to input that a verdict may have read. Only gaps allow any.
  bool is_told_what_to_keep = false;
  ReviewsPtr reviews;
  OpenReview open_review = OpenReview::await;

  /// Null if the network has no such site.
  SiteInput* site(config::SiteId id) {
    if (const auto known = sites.find(id); known != sites.end()) return known->second.get();
    const config::Site* site = network->site(id);
    if (site == nullptr) return nullptr;
    return sites.emplace(id, std::make_unique<SiteInput>(*network, *site)).first->second.get();
  }

  /// Its site is null if the network has no such probe.
  Seat seat(config::ProbeId id) {
    if (const auto known = seats.find(id); known != seats.end()) return known->second;
    const config::Probe* probe = network->probe(id);
    if (probe == nullptr) return {};
    SiteInput* input = site(probe->site);
    const size_t position = std::ranges::find(input->probes, probe) - input->probes.begin();
    return seats[id] = {input, position};
  }

  bool hubs_have_reported(config::Lane lane, Second second) {
    return std::ranges::all_of(config::sites_on_the_way(*network, lane), [&](config::SiteId hub) {
      return site(hub)->holds({first_slot_of(second), first_slot_of(second + 1)});
    });
  }

  /// Null if the network has no such lane.
  LaneInput* lane(config::Lane lane) {
    if (const auto known = lanes.find(key_of(lane)); known != lanes.end()) return known->second.get();
    SiteInput* low = site(lane.low);
    SiteInput* high = site(lane.high);
    if (low == nullptr || high == nullptr || lane.low >= lane.high) return nullptr;
    std::vector<SiteInput*> route;
    for (const config::SiteId id : sites_of(*network, lane)) route.push_back(site(id));
    return lanes.emplace(key_of(lane), std::make_unique<LaneInput>(*network, std::move(route), reread))
        .first->second.get();
  }
};

Matcher::Matcher(config::NetworkPtr network, Reread reread)
    : state_(std::make_unique<State>(State{std::move(network), std::move(reread)})) {}
Matcher::Matcher(Matcher&&) noexcept = default;
Matcher& Matcher::operator=(Matcher&&) noexcept = default;
Matcher::~Matcher() = default;

void Matcher::add(const batch::Batch& part) { add(std::make_shared<const batch::Header>(part.header), part.slices); }

void Matcher::add(const std::shared_ptr<const batch::Header>& shared, std::span<const batch::EncodedSlice> slices) {
  const batch::Header& header = *shared;
  const auto [known_site, position] = state_->seat(header.probe);
  if (known_site == nullptr) return;
  SiteInput& site = *known_site;
  const config::Probe* probe = site.probes[position];
  if (site.holdings[position].gap_reason(header.slot)) ++state_->revisions;
  site.memo.clear();
  if (!site.holdings[position].add(shared, probe->site) || header.site != probe->site) return;
  for (const batch::EncodedSlice& slice : slices) {
    if (slice.direction == batch::Direction::multicast) continue;
    if (LaneInput* input = state_->lane(batch::lane_of(probe->site, slice))) input->add(*probe, header.slot, slice);
  }
}

void Matcher::add(const batch::Gap& gap) {
  const auto [site, position] = state_->seat(gap.probe);
  if (site == nullptr) return;
  site->holdings[position].add(gap);
  ++state_->revisions;
}

void Matcher::expect(config::ProbeId probe, SlotRange term) {
  if (const auto [site, position] = state_->seat(probe); site != nullptr) site->terms[position] = term;
}

void Matcher::supersede(uint64_t version, SlotRange slots, std::span<const config::SiteId> sites) {
  for (const config::SiteId id : sites) {
    if (SiteInput* site = state_->site(id)) site->superseded.push_back({version, slots});
  }
}

void Matcher::consult(ReviewsPtr reviews, OpenReview open_review) {
  state_->reviews = std::move(reviews);
  state_->open_review = open_review;
}

void Matcher::forget(SlotRange slots) {
  if (slots.empty()) return;
  for (auto& [id, site] : state_->sites) {
    site->memo.clear();
    for (Holdings& holdings : site->holdings) holdings.forget(slots);
  }
  for (auto& [key, lane] : state_->lanes) lane->forget(slots);
  erase_if(state_->lanes, [](const auto& lane) { return lane.second->empty(); });
}

void Matcher::keep_joins_from(Second second) {
  state_->is_told_what_to_keep = true;
  for (auto& [key, lane] : state_->lanes) lane->keep_joins_from(second);
}

Judgement Matcher::judge(config::Lane lane, Second second, SegmentSet wanted, Unsettled unsettled) {
  Judgement judgement{.settled = wanted, .review_seconds = {second, second + 1}};
  const config::Network& network = *state_->network;
  const std::array sites{state_->site(lane.low), state_->site(lane.high)};
  if (sites[0] == nullptr || sites[1] == nullptr || lane.low >= lane.high) return judgement;
  const SegmentSet existing = segments_of(network, lane);
  // In a large network most lanes have no slice at all.
  const auto is_troubled = [&](const SiteInput* site) {
    return !site->superseded.empty() || site->has_absent_probe(second);
  };
  const bool is_idle = !has_traffic(lane) && std::ranges::none_of(sites, is_troubled) && run_one_file(sites, second) &&
                       have_reported(network, *sites[0], *sites[1], second) && ends_would_see(network, sites, second) &&
                       ((existing & ~main_segments) == 0 || state_->hubs_have_reported(lane, second));
  for (int direction = 0; direction < 2; ++direction) {
    Verdict& verdict = judgement.verdicts[direction];
    verdict = {second, sites[direction]->site->name, sites[1 - direction]->site->name,
               static_cast<uint32_t>(network.loss_wait / 1ms)};
    verdict.segments.reserve(std::popcount<unsigned>(wanted & existing & segments_in_direction(direction)));
    for (int index = 0; index < segment_count; ++index) {
      const auto segment = static_cast<Segment>(index);
      if ((wanted & existing & segment_bit(direction, segment)) != 0)
        verdict.segments.push_back({.segment = segment, .settled = true});
    }
  }
  if (is_idle) return judgement;

  LaneInput* input = state_->lane(lane);
  OpenSecond open = input->resume(second, state_->revisions);
  const NodeSet absent = input->absent_probes(second);
  CrossingMemo witnesses;
  for (int direction = 0; direction < 2; ++direction) {
    Route route = input->route(direction);
    route.reviews = state_->reviews.get();
    route.open_review = state_->open_review;
    FlowIndex flows(*route.track, judgement.verdicts[direction].flows);
    const bool provisional = unsettled == Unsettled::rows;
    std::optional<std::array<SegmentJudgement, 2>> legs;
    std::vector<std::pair<config::ProbeId, Slot>> wan_awaits;
    for (SegmentVerdict& verdict : judgement.verdicts[direction].segments) {
      const Segment segment = verdict.segment;
      Progress& progress = open.progress[direction][static_cast<int>(segment)];
      if (is_part_of_wan(segment) && !legs) {
        legs = judge_legs(route, second, absent, provisional, progress, witnesses, flows, wan_awaits,
                          judgement.review_seconds);
      }
      SegmentJudgement judged = is_part_of_wan(segment) ? std::move((*legs)[segment == Segment::leg ? 0 : 1])
                                                        : judge_segment(route, segment, second, absent, provisional,
                                                                        progress, witnesses, flows);
      if (segment == Segment::wan && route.on_the_way != 0) wan_awaits = judged.awaited;
      if (!judged.verdict.settled) judgement.settled &= ~segment_bit(direction, segment);
      judgement.awaited.insert(judgement.awaited.end(), judged.awaited.begin(), judged.awaited.end());
      // Where records are still missing, so may be the source that a good clock borrows.
      if (judged.verdict.settled) add_blame(judgement.clock_blame[direction], judged.clock_blame);
      verdict = std::move(judged.verdict);
    }
    const SegmentSet own = segments_in_direction(direction);
    if ((wanted & own & ~judgement.settled) != 0) judgement.settled &= ~own | main_segments | existing;
    for_each_node(route.unreviewed, [&](Node node) { judgement.unreviewed.push_back(route.taps[node].probe->id); });
    tally_watches(judgement.verdicts[direction], network);
  }
  input->note_judged(open, judgement.settled == wanted);
  if (!state_->is_told_what_to_keep) input->keep_likely_joins(second);
  tidy(judgement.awaited);
  std::erase_if(judgement.awaited, [&](const auto& awaited) { return awaited.second == latest_slot; });
  return judgement;
}

Scouting Matcher::scout(config::Lane lane, Second second) {
  Scouting found;
  const std::array sites{state_->site(lane.low), state_->site(lane.high)};
  if (sites[0] == nullptr || sites[1] == nullptr || lane.low >= lane.high) return found;
  if (!has_traffic(lane) && !sites[0]->sees_passing(second) && !sites[1]->sees_passing(second)) return found;
  LaneInput& input = *state_->lane(lane);
  for (int direction = 0; direction < 2; ++direction) {
    Route route = without_idle_circuits(input.route(direction), second, first_horizon(second));
    scout_passing(route, second, found);
    scout_hubs(input.route(direction), second, found);
    if (route.track->empty()) continue;
    route.reviews = state_->reviews.get();
    scout_taps(route, second, input.scouted(second - 1, direction), input.scouted(second, direction), found);
    scout_sources(route, second, input.scouted(second, direction), found);
  }
  tidy(found.awaited);
  return found;
}

size_t Matcher::bytes() const {
  size_t bytes = 0;
  for (const auto& [key, lane] : state_->lanes) bytes += lane->bytes();
  return bytes;
}

bool Matcher::has_traffic(config::Lane lane) const { return state_->lanes.contains(key_of(lane)); }

}  // namespace sojourn::match
