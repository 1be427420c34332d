#include "cluster/judging/open_lanes.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

/// From a second's end.
constexpr Nanos first_shown_by = 830ms;
constexpr Second live_margin_seconds = 4;

}  // namespace

OpenLanes::OpenLanes(NetworkTimelinePtr timeline, Shard shard, SurveyMemo& memo, Listeners listeners)
    : timeline_(std::move(timeline)),
      shard_(shard),
      listeners_(std::move(listeners)),
      survey_(*timeline_, shard, memo),
      quiet_(*timeline_, shard, survey_),
      states_(lanes().size()) {
  // With so few lanes, judging all at once is quicker than first skimming what waits. That counts most in a failover.
  if (lanes().size() > timeline_->sites_in(shard).size()) return;
  for (uint32_t index = 0; index < states_.size(); ++index) {
    states_[index] = std::make_unique<LaneState>();
    states_[index]->is_unread = true;
    awake_.push_back(index);
    quiet_.note_lane(index, true);
  }
}

void OpenLanes::review(const Coverage& coverage, const FinalPtr& final, const Climate& climate) {
  const bool wants_more = climate.roll_ups > std::exchange(climate_, climate).roll_ups;
  final_ = final;
  survey_.update(coverage, climate.wall_now, climate.reader_waits);
  wait_slots_ = timeline_->era_at(second_of(survey_.front())).reach(0, Reach::usual).end - slots_per_second;
  overdue_before_ = first_short_of(wait_slots_, survey_.front());
  live_from_ = std::min(overdue_before_ - live_margin_seconds, first_short_of(wait_slots_, survey_.rear()) - 1);

  const Second shown_before = second_of(slot_at(climate.wall_now - first_shown_by));
  const bool sweeping = std::exchange(shown_before_, shown_before) != shown_before || wants_more;
  spares_idle_ &= !sweeping;
  const bool knew_chain = std::exchange(knows_chain_, true);
  if (!knew_chain) quiet_.forget_contents(*final);
  quiet_.review({final, climate.now, second_of(slot_at(climate.wall_now)), overdue_before_ - 1, climate.roll_ups,
                 climate.is_strained},
                sweeping);
  for (const config::Lane lane : knew_chain ? std::span<const config::Lane>() : final->listed())
    note_busy(lane, final->withheld(lane));
  if (!sweeping && !survey_.has_news()) return;
  for (const uint32_t index : awake_) {
    if (!sweeping && std::ranges::none_of(survey_.sites(index), &Survey::Site::has_news)) continue;
    review_open(index);
    listeners_.on_review(index, sweeping);
  }
  wake_odd_lanes();
  if (sweeping) put_lanes_to_sleep();
}

bool OpenLanes::has_opened_older_seconds() {
  opened_older_ |= quiet_.take_oldest_opened() < shown_before_;
  return std::exchange(opened_older_, false);
}

void OpenLanes::note_contents(Contents contents) {
  quiet_.note(contents.batches);
  std::ranges::sort(contents.traffic);
  for (auto next = contents.traffic.begin(); next != contents.traffic.end();) {
    const config::Lane lane = next->first;
    RangeSet slots;
    for (; next != contents.traffic.end() && next->first == lane; ++next) slots.add(next->second);
    note_busy(lane, timeline_->readers(slots, Reach::quiet));
  }
  wake_odd_lanes();
}

void OpenLanes::note_read(size_t lane_index) {
  if (states_[lane_index]) states_[lane_index]->is_unread = false;
}

void OpenLanes::note_busy(config::Lane lane, const RangeSet& seconds) {
  const std::optional<uint32_t> index = seconds.empty() ? std::nullopt : timeline_->index_of(shard_, lane);
  if (index) states_[*index] ? void(states_[*index]->busy |= seconds) : try_waking(*index, seconds);
}

void OpenLanes::try_waking(uint32_t index, RangeSet busy) {
  const bool had_opened_older = opened_older_;
  states_[index] = std::make_unique<LaneState>();
  states_[index]->busy = std::move(busy);
  review_open(index);
  if (!has_work_of_its_own(index)) {
    opened_older_ = had_opened_older;
    states_[index] = nullptr;
    idle_.erase(index);
    return;
  }
  awake_.insert(std::ranges::lower_bound(awake_, index), index);
  quiet_.note_lane(index, true);
  listeners_.on_review(index, false);
}

void OpenLanes::wake_odd_lanes() {
  quiet_.for_each_odd_lane([this](uint32_t index) {
    if (!states_[index]) try_waking(index);
  });
}

bool OpenLanes::has_work_of_its_own(uint32_t index) const {
  const LaneState& lane = *states_[index];
  if (lane.is_unread || !lane.busy.empty()) return true;
  const RangeSet unfinished = idle_.contains(index) ? lane.open | idle_.at(index) : lane.open;
  return !(unfinished & quiet_.odd_seconds(index)).empty();
}

void OpenLanes::put_lanes_to_sleep() {
  std::erase_if(awake_, [this](uint32_t index) {
    if (has_work_of_its_own(index)) return false;
    states_[index] = nullptr;
    idle_.erase(index);
    quiet_.note_lane(index, false);
    listeners_.on_sleep(index);
    return true;
  });
}

void OpenLanes::review_open(size_t index) {
  const Outline& low = survey_.outline(index, 0);
  const Outline& high = survey_.outline(index, 1);
  const LaneLife& life = lanes()[index];
  LaneState& lane = *states_[index];
  const RangeSet near = low.near | high.near;
  const RangeSet finished = final_->seconds(life.lane);
  RangeSet unfinished = life.seconds - finished;
  const RangeSet complete = unfinished & low.complete & high.complete;
  lane.busy &= unfinished;
  const Barred barred = barred_seconds(index, unfinished);
  unfinished -= barred.all;
  RangeSet open = (near & unfinished) | review_idle(index, near, complete - near, finished, barred);
  opened_older_ |=
      open.overlaps(seconds_before(std::min(shown_before_, lane.open.empty() ? latest_slot : lane.open.hull().begin)));
  lane.open = std::move(open);
}

/// An operator who replays a capture into lost time wants its rows, so only what was surely sent is barred from that.
/// Probes that report the present will be given no such files.
OpenLanes::Barred OpenLanes::barred_seconds(size_t index, const RangeSet& unfinished) const {
  const BelowFloors below = timeline_->below_floors(lanes()[index].lane);
  const RangeSet left = below.all & unfinished;
  if (left.empty()) return {};
  const RangeSet replayed = survey_.outline(index, 0).replayed | survey_.outline(index, 1).replayed;
  const RangeSet all = left - (replayed - below.sent);
  const bool is_live = replayed.empty() &&
                       std::max(quiet_.site(index, 0).near_end, quiet_.site(index, 1).near_end) > below.all.hull().end;
  return {all, all - below.settled, all & (is_live ? below.settled : below.sent)};
}

RangeSet OpenLanes::review_idle(size_t index, RangeSet near, RangeSet unseen, const RangeSet& final,
                                const Barred& barred) {
  unseen = (unseen & quiet_.known_hours()) - barred.undecided;
  if (unseen.empty() && barred.closable.empty() && idle_.empty()) return {};
  RangeSet absent;
  for (const size_t end : {0, 1}) {
    for (const RangeSet& some : survey_.outline(index, end).absent) absent |= unseen & some;
  }
  absent -= barred.all;
  // The batches beside an absence may be deleted before all of it has been judged.
  for (const SlotRange range : absent) near |= final & SlotRange{range.begin - 1, range.end + 1};
  // A hub's batches are kept for the lane, so they close its idle seconds as an end's do.
  for (const Survey::Site& site : survey_.sites(index)) near |= site.outline->near;
  const auto closable = [&](RollUps wanted) {
    const Second present = second_of(slot_at(climate_.wall_now));
    const Second spooled_from =
        std::min(survey_.outline(index, 0).may_resume_from, survey_.outline(index, 1).may_resume_from);
    const Nanos quiet_for = climate_.now - quiet_.last_advance(index);
    return unseen & closable_seconds(near, quiet_for, present, wanted, spooled_from);
  };
  RangeSet idle = closable(RollUps::hours);
  if (!idle.empty()) {
    const RangeSet most = std::exchange(idle, closable(climate_.roll_ups));
    spares_idle_ |= idle != most;
  }
  absent &= idle | states_[index]->open;
  idle -= absent;
  idle |= barred.closable;
  if (idle.empty()) {
    idle_.erase(index);
  } else {
    idle_[index] = std::move(idle);
  }
  return absent;
}

bool OpenLanes::has_idle_seconds(const store::FinalRanges& final) const {
  return std::ranges::any_of(
      idle_, [&](const auto& idle) { return !(idle.second - final.seconds(lanes()[idle.first].lane)).empty(); });
}

Rowless OpenLanes::rowless(const FinalPtr& final) const {
  Rowless rowless{.sites = quiet_.gains(final)};
  for (const auto& [index, closable] : idle_) {
    RangeSet seconds = closable - final->seconds(lanes()[index].lane);
    if (!seconds.empty()) rowless.lanes[lanes()[index].lane] = std::move(seconds);
  }
  RangeSet gained;
  for (const auto& [site, seconds] : rowless.sites) gained |= seconds;
  if (gained.empty()) return rowless;
  for (const uint32_t index : awake_) {
    if (RangeSet busy = states_[index]->busy & gained; !busy.empty())
      rowless.withheld.emplace_back(lanes()[index].lane, std::move(busy));
  }
  for (const auto& [fingerprint, seconds] : quiet_.fingerprints()) rowless.fingerprints[fingerprint] = seconds & gained;
  return rowless;
}

}  // namespace sojourn::cluster
