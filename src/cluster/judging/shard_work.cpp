#include "cluster/judging/shard_work.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

constexpr Nanos late_after = 1s;
/// From the start of a slot until its batches can be read.
constexpr Nanos usual_input_lag = 500ms;
/// Word that scouting is late must itself reach probes within the loss wait.
constexpr Nanos longest_scouting_pause = 1s;
/// A shard's last collector may have been silent for this long before another stepped in.
constexpr Nanos time_to_step_in = 700ms;
/// A hub that is later than this behind a lane's ends holds up only the legs.
constexpr Slot longest_wait_for_hubs = 2;
/// Scouts of a shard with no room for its joins read 3 s of input each time, so they come only at one call in so many.
constexpr uint64_t calls_for_scouts_without_joins = 3;

constexpr size_t old_shelf_bytes = 2 << 20;

/// The probes that keep up have reported through this. `latest_slot` if none does.
Slot progress_of(const Survey::Route& sites) {
  const Slot ends = std::min(sites[0].get().progress, sites[1].get().progress);
  Slot all = ends;
  for (const Survey::Site& site : sites) all = std::min(all, site.progress);
  return ends == latest_slot ? all : std::max(all, ends - longest_wait_for_hubs);
}

}  // namespace

void ShardWork::set_acting(bool acting) {
  if (std::exchange(acting_, acting) == acting) return;
  scouts_called_at_ = context_.wall_now() - time_to_step_in;
  start_afresh();
  context_.on_room();
}

void ShardWork::start_afresh() {
  first_valid_errand_ = ++errands_;
  const NetworkTimelinePtr& timeline = context_.agreement.timeline();
  open_.emplace(timeline, shard_, context_.survey_memo,
                OpenLanes::Listeners{std::bind_front(&ShardWork::review_lane, this),
                                     std::bind_front(&ShardWork::forget_lane, this)});
  const Outbox::Judging judging{
      timeline, std::bind_front(&OpenLanes::rowless, &*open_), std::bind_front(&OpenLanes::has_idle_seconds, &*open_),
      std::bind_front(&OpenLanes::has_quiet_seconds, &*open_), std::bind_front(&OpenLanes::live_from, &*open_)};
  outbox_.start_afresh(acting_ ? std::optional(judging) : std::nullopt);
  lanes_.clear();
  lines_ = {};
  live_in_hand_.clear();
  shelf_ = std::make_shared<Shelf>();
  old_shelf_ = std::make_shared<Shelf>(old_shelf_bytes);
  keeps_joins_ = true;
  live_bytes_ = 0;
  live_skims_ = old_skims_ = {};
  skims_called_at_ = skimming_since_ = std::nullopt;
  skims_owed_from_ = latest_slot;
  once_read_ = {};
  blame_.clear();
  free_at_ = context_.loop.steady_now();
  if (!acting_) return;
  survey();
  call_scouts();
}

void ShardWork::survey(bool reader_waits) {
  if (!open_ || &open_->timeline() != context_.agreement.timeline().get()) start_afresh();
  outlook_.now = context_.loop.steady_now();
  outlook_.present = second_of(slot_at(context_.wall_now()));
  outlook_.commits = outbox_.committing();
  outlook_.is_strained = context_.scheduler.is_strained();
  outlook_.disk_fills = context_.store.is_filling();
  open_->review(context_.coverage, tip().final,
                {outlook_.now, context_.wall_now(), outlook_.is_strained, context_.roll_ups, reader_waits});
  follow_the_input();
  if (acting_ && open_->has_opened_older_seconds()) context_.on_older_seconds.raise();
}

void ShardWork::follow_the_input() {
  outlook_.shown_before = open_->shown_before();
  outlook_.overdue_before = open_->overdue_before();
  outlook_.live_from = open_->live_from();
}

void ShardWork::review_lane(uint32_t index, bool sweeping) {
  if (!acting_) return;
  follow_the_input();
  LanePtr& lane = lanes_[index];
  const bool is_new = !lane;
  if (is_new) lane = std::make_shared<LaneWork>(outlook_);
  const Survey::Route sites = open_->survey().sites(index);
  LanePlan::Input input{.open = open_->open(index)};
  input.ready = input.open;
  for (size_t stop = 0; stop < sites.size(); ++stop) {
    const Outline& outline = *sites[stop].get().outline;
    input.ready &= outline.unlisted.empty() ? outline.nearly_complete : outline.nearly_complete | outline.unlisted;
    input.holed |= outline.holed;
    if (!sites[stop].get().has_news) continue;
    input.changed |= outline.changed;
    input.changed_for_scouts |= outline.changed_for_scouts;
    if (stop < 2) input.filled |= outline.filled;
  }
  const Slot progress = progress_of(sites);
  input.scouted_before = first_short_of(1, std::min(progress, slot_at(context_.wall_now()) - slots_per_second));
  input.tried_before = input.waited_before =
      first_short_of(open_->wait_slots(), std::min(progress, slot_at(context_.wall_now())));
  if (progress != latest_slot) {
    const config::Network& network = *open_->timeline().era_at(second_of(progress)).network;
    input.tried_before = std::max(input.tried_before, first_short_of(match::slots_to_settle(network), progress));
  }
  lane->plan.review(std::move(input), sweeping);
  if (is_new) call_scouts(*lane);
  follow_plan(index, *lane);
}

void ShardWork::follow_plan(uint32_t index, LaneWork& lane) {
  const auto covered = [&](config::ProbeId id) {
    for (const Survey::Site& site : open_->survey().sites(index)) {
      for (const auto& [probe, usable] : site.outline->input->probes) {
        if (probe == id) return usable.covered;
      }
    }
    return RangeSet();
  };
  const auto closed = [this](config::ProbeId probe) {
    const auto review = reviews()->find(probe);
    return review != reviews()->end() ? slots_of(review->second.closed) : RangeSet();
  };
  lane.plan.wake(covered, closed);
  line_up(index, lane);
}

void ShardWork::line_up(uint32_t index, LaneWork& lane) {
  for (const Work work : {Work::scouts, Work::live, Work::backlog}) {
    std::optional<Second> next = lane.plan.next(work);
    // A run that has begun holds its input in memory, so it goes on before another begins.
    if (work == Work::backlog && lane.backlog.judge) next ? void(next = earliest_slot) : lane.backlog.judge.reset();
    if (work == Work::live && next.value_or(latest_slot) >= lane.joined_from) lane.latecomers.judge.reset();
    const std::optional<Second> before = std::exchange(lane.queued_at.at(static_cast<size_t>(work)), next);
    if (before == next) continue;
    if (before) line(work).erase({*before, index});
    if (next) line(work).emplace(*next, index);
  }
  if (!lane.plan.next(Work::scouts)) lane.scouts_called_at.reset();
}

void ShardWork::forget_lane(uint32_t index) {
  const auto lane = lanes_.extract(index);
  if (!lane) return;
  live_bytes_ -= lane.mapped()->live.bytes;
  for (size_t work = 0; work < lines_.size(); ++work) {
    if (const std::optional<Second> second = lane.mapped()->queued_at.at(work)) lines_.at(work).erase({*second, index});
  }
}

LaneWork* ShardWork::lane_at(uint32_t index) const {
  const auto found = lanes_.find(index);
  return found != lanes_.end() ? found->second.get() : nullptr;
}

bool ShardWork::has_ripe_seconds() {
  survey();
  return open_->has_ripe_seconds();
}

void ShardWork::review() {
  if (!acting_) return;
  note_if_free();
  survey();
}

void ShardWork::carry_on() {
  if (!acting_) return;
  const Outbox::News news = outbox_.carry_on();
  if (news.is_foreign) {
    open_->note_foreign_block();
    survey();
    call_for_skims(context_.wall_now());
  }
  for (const auto& [index, seconds] : news.dropped) {
    if (LaneWork* lane = lane_at(index)) {
      lane->plan.judge_again(seconds);
      follow_plan(index, *lane);
    }
  }
  for (const auto kind : {results::RowKind::path, results::RowKind::flow}) {
    for (const auto& [index, seconds] : news.unshown.at(static_cast<size_t>(kind))) {
      if (LaneWork* lane = lane_at(index)) lane->plan.note_unshown(seconds, kind);
    }
  }
  if (seen_reviews_ != reviews()) follow_reviews();
}

void ShardWork::follow_reviews() {
  const match::ReviewsPtr before = std::exchange(seen_reviews_, reviews());
  RangeSet reopened;
  for (const auto& [probe, review] : *(before ? before : reviews()))
    reopened |= reviews()->contains(probe) ? review.closed - reviews()->at(probe).closed : review.closed;
  for (const auto& [index, lane] : lanes_) {
    if (!lane->plan.awaits_reviews()) continue;
    if (!reopened.empty()) lane->plan.note_reopened(reopened);
    follow_plan(index, *lane);
  }
}

/// Skims count, since the lanes that are asleep wait for them.
Second ShardWork::seconds_behind() const {
  const Line& due = line(Work::live);
  const Second oldest = std::min({due.empty() ? latest_slot : due.begin()->first,
                                  live_in_hand_.empty() ? latest_slot : *live_in_hand_.begin(), skims_owed_from_});
  return std::max<Second>(outlook_.overdue_before - oldest, 0);
}

void ShardWork::note_if_free() {
  if (seconds_behind() == 0) free_at_ = context_.loop.steady_now();
}

bool ShardWork::is_late() const {
  return outbox_.can_judge() && seconds_behind() > 0 && context_.loop.steady_now() - free_at_ > late_after;
}

/// A second that has waited for a review is old when it falls due, through no fault of this collector's.
Second ShardWork::lag() const {
  return is_late() ? std::min<Second>(seconds_behind(), (context_.loop.steady_now() - free_at_) / 1s + 1) : 0;
}

bool ShardWork::has_old_seconds_in_view() const {
  return acting_ && outbox_.committing() &&
         (open_->quiet().unread().overlaps(old_slots()) ||
          std::ranges::any_of(lanes_, [](const auto& lane) { return lane.second->plan.postpones(); }));
}

void ShardWork::call_scouts() {
  if (!acting_) return;
  if (++calls_ % slots_per_second == 0) {
    shelf_->age();
    if (!has_old_seconds_in_view()) old_shelf_->clear();
  }
  if (!keeps_joins_ && calls_ % calls_for_scouts_without_joins != 0) return;
  for (const auto& [index, lane] : lanes_) {
    call_scouts(*lane);
    line_up(index, *lane);
  }
  call_for_skims(std::exchange(scouts_called_at_, context_.wall_now()));
}

void ShardWork::call_scouts(LaneWork& lane) {
  lane.plan.call_scouts();
  if (!lane.scouts_called_at) lane.scouts_called_at = scouts_called_at_;
  if (outlook_.now - lane.deputy_left_at > longest_scouting_pause && !lane.deputy.away_since) lane.deputy = {};
}

void ShardWork::call_for_skims(Nanos since) {
  if (!open_->quiet().unread().overlaps({old_slots().end, latest_slot})) {
    skims_called_at_.reset();
    skims_owed_from_ = latest_slot;
  } else if (!skims_called_at_) {
    skims_called_at_ = since;
    skims_owed_from_ = outlook_.overdue_before;
  }
}

std::optional<Slot> ShardWork::overdue_to_scout() const {
  if (!acting_) return std::nullopt;
  Nanos since =
      std::min({scouts_called_at_, skims_called_at_.value_or(Nanos::max()), skimming_since_.value_or(Nanos::max())});
  for (const auto& [index, lane] : lanes_) {
    since = std::min(since, lane->scouting_since.value_or(since));
    if (const std::optional<Second> first = lane->queued_at.at(static_cast<size_t>(Work::scouts)))
      since = std::min(since, std::max<Nanos>(lane->scouts_called_at.value_or(since), *first * 1s + usual_input_lag));
  }
  const Nanos due = context_.wall_now() - longest_scouting_pause;
  if (since >= due) return std::nullopt;
  // A shard that has only just had input owes nothing for the time before.
  const Slot unread = slot_at(since - usual_input_lag);
  const SlotRange seconds{second_of(unread), second_of(slot_at(due - usual_input_lag)) + 1};
  const Second first = open_->first_to_scout(seconds);
  if (first == seconds.end) return std::nullopt;
  return std::max(first_slot_of(first), unread);
}

Unscouted ShardWork::unscouted() {
  if (!acting_) return {};
  RangeSet seconds = (open_->survey().unannounced() & seconds_before(outlook_.live_from)) |
                     (seconds_with(open_->quiet().unread()) & seconds_before(outlook_.overdue_before));
  for (const auto& [index, lane] : lanes_) seconds |= lane->plan.unscouted();
  RangeSet late;
  if (const std::optional<Slot> live = overdue_to_scout()) late = SlotRange{second_of(*live), latest_slot};
  seconds |= late;
  // While no input comes, seconds fall overdue by the clock.
  once_read_ |=
      RangeSet(seconds_before(first_short_of(open_->wait_slots(), slot_at(context_.wall_now())) - 2)) - seconds;
  return {seconds, late | (seconds - once_read_)};
}

size_t ShardWork::largest_lane_bytes() const {
  size_t bytes = 0;
  for (const auto& [index, lane] : lanes_) bytes = std::max(bytes, lane->live.bytes + lane->deputy.bytes);
  return bytes;
}

void ShardWork::set_keeping_joins(bool keeps_joins) {
  keeps_joins_ = keeps_joins;
  if (keeps_joins) return;
  for (const auto& [index, lane] : lanes_) lane->live.judge = lane->deputy.judge = nullptr;
}

}  // namespace sojourn::cluster
