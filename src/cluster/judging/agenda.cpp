#include "cluster/judging/agenda.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

/// A reader gets rows for every live second this long after its end, whoever is late.
constexpr Nanos first_shown_by = 830ms;
/// Or at this try, if that is sooner: what has not settled by then has probably lost a packet.
constexpr Slot first_shown_slots = 2;
constexpr Second live_margin_seconds = 4;
/// Every verdict on a site with no clock source reads about this much further back than is likely.
constexpr Slot loose_clock_slots = 4;
/// Working on in order is cheapest. But seconds this late have missed their promise, and newer ones need not.
constexpr Second longest_lag_seconds = 8;
/// Seconds this far overdue can still be on time, or nearly. They are tried once they are likely to settle, and wait
/// neither for company nor for their shard's turn at the backlog.
constexpr Second pressing_seconds = 10;
constexpr Second backlog_seconds = 10;
constexpr Second backlog_seconds_on_a_full_disk = 3;
constexpr Second longest_backlog_run = 30;
constexpr Nanos ripe_backlog_quiet = 300ms;
constexpr Nanos unripe_backlog_quiet = 1500ms;
constexpr Nanos longest_gathering = 8s;
constexpr Nanos gathering_check_period = 100ms;
/// Most batches are skimmed on the way, by a job that judges or scouts.
constexpr Nanos longest_wait_to_skim = 120ms;
/// Lets a backlog that trickles in gather, and a batch that cannot be read be forgotten.
constexpr Nanos skimming_rest = 250ms;
constexpr Slot skimmed_at_once = 4 * slots_per_second;
constexpr size_t most_questions = 16'384;

SlotRange just(Second second) { return {second, second + 1}; }

}  // namespace

Agenda::Agenda(NetworkTimelinePtr timeline, Shard shard, SurveyMemo& memo)
    : timeline_(std::move(timeline)),
      shard_(shard),
      survey_(*timeline_, shard, memo),
      quiet_(*timeline_, shard, survey_),
      states_(lanes().size()) {
  // With so few lanes, judging all at once is quicker than first skimming what waits. That counts most in a failover.
  if (lanes().size() > timeline_->sites_in(shard).size()) return;
  for (uint32_t index = 0; index < states_.size(); ++index) {
    states_[index] = std::make_unique<LaneState>();
    states_[index]->is_untried = true;
    awake_.push_back(index);
    quiet_.note_lane(index, true);
  }
}

void Agenda::review(const Coverage& coverage, const FinalPtr& final, const Climate& climate) {
  // No scouting is owed for seconds that were overdue at the last look, and had no input then.
  const Second first_unseen =
      std::min(std::max(overdue_before_, first_short_of(wait_slots_, slot_at(climate_.wall_now))), skim_owed_from_);
  const bool wants_more = climate.roll_ups > std::exchange(climate_, climate).roll_ups;
  final_ = final;
  survey_.update(coverage, climate.wall_now, climate.reader_waits);
  wait_slots_ = timeline_->era_at(second_of(survey_.front())).reach(0, Reach::usual).end - slots_per_second;
  overdue_before_ = first_short_of(wait_slots_, survey_.front());
  live_from_ = std::min(overdue_before_ - live_margin_seconds, first_awaited());
  if (first_unseen < live_from_) {
    passed_over_.add({first_unseen, overdue_before_});
    to_scout_first_.add({std::max(first_unseen, overdue_before_ - pressing_seconds), overdue_before_});
  }

  const Second shown_before = second_of(slot_at(climate.wall_now - first_shown_by));
  const bool sweeping = std::exchange(shown_before_, shown_before) != shown_before || wants_more;
  spares_idle_ &= !sweeping;
  const bool gathers = is_gathering_ && climate.now - gathering_checked_at_ >= gathering_check_period;
  if (gathers) {
    gathering_checked_at_ = climate.now;
    is_gathering_ = false;
  }
  const bool knew_chain = std::exchange(knows_chain_, true);
  if (!knew_chain) quiet_.forget_contents(*final);
  quiet_.review({final, climate.now, second_of(slot_at(climate.wall_now)), overdue_before_ - 1, climate.roll_ups,
                 climate.thrifty},
                sweeping);
  for (const config::Lane lane : knew_chain ? std::span<const config::Lane>() : final->listed())
    note_busy(lane, final->withheld(lane));
  if (!skim_by_ && quiet_.unread().overlaps({old_slots().end, latest_slot}))
    skim_by_ = climate.now + (knew_chain ? longest_wait_to_skim : 0ns);
  if (skim_by_) skim_owed_from_ = std::min(skim_owed_from_, overdue_before_);
  if (!sweeping && !gathers && !survey_.has_news()) return;
  for (const uint32_t index : awake_) {
    if (sweeping || std::ranges::any_of(survey_.sites(index), &Survey::Site::has_news) ||
        (gathers && states_[index]->stale.overlaps(seconds_before(live_from_))))
      review_lane(index, sweeping);
  }
  wake_odd_lanes();
  if (sweeping) put_lanes_to_sleep();
  if (lag() > longest_lag_seconds) shed_lag();
  if (!to_scout_first_.empty() && climate.commits) press_what_others_wait_for();
  if (climate.thrifty) stop_pressing_late_seconds();
}

bool Agenda::has_opened_older_seconds() {
  opened_older_ |= quiet_.take_oldest_opened() < shown_before_;
  return std::exchange(opened_older_, false);
}

void Agenda::note_contents(Contents contents, bool is_whole) {
  if (!is_whole) old_skims_rest_until_ = skims_rest_until_ = climate_.now + 2 * skimming_rest;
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

void Agenda::note_busy(config::Lane lane, const RangeSet& seconds) {
  const std::optional<uint32_t> index = seconds.empty() ? std::nullopt : timeline_->index_of(shard_, lane);
  if (index) states_[*index] ? void(states_[*index]->busy |= seconds) : try_waking(*index, seconds);
}

void Agenda::try_waking(uint32_t index, RangeSet busy) {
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
  review_lane(index, false);
  press_recent(index, states_[index]->open);
}

void Agenda::wake_odd_lanes() {
  quiet_.for_each_odd_lane([this](uint32_t index) {
    if (!states_[index]) try_waking(index);
  });
}

bool Agenda::has_work_of_its_own(uint32_t index) const {
  const LaneState& lane = *states_[index];
  if (lane.is_untried || !lane.busy.empty()) return true;
  const RangeSet unfinished = idle_.contains(index) ? lane.open | idle_.at(index) : lane.open;
  return !(unfinished & quiet_.odd_seconds(index)).empty();
}

void Agenda::put_lanes_to_sleep() {
  std::erase_if(awake_, [this](uint32_t index) {
    if (has_work_of_its_own(index) || !states_[index]->asked.empty()) return false;
    states_[index] = nullptr;
    idle_.erase(index);
    quiet_.note_lane(index, false);
    return true;
  });
}

void Agenda::review_lane(size_t index, bool sweeping) {
  const Outline& low = survey_.outline(index, 0);
  const Outline& high = survey_.outline(index, 1);
  LaneState& lane = *states_[index];
  review_open(index);
  RangeSet changed;
  for (const Survey::Site& site : survey_.sites(index)) {
    if (!site.has_news) continue;
    const Outline& news = *site.outline;
    changed |= news.changed;
    if (!lane.wide.empty()) changed |= lane.wide & news.changed_widely;
    if (!lane.shown.empty() && (&news == &low || &news == &high)) lane.premature |= news.filled & lane.shown;
  }
  changed &= lane.open;
  lane.stale |= changed;
  lane.unread |= changed;
  if (!lane.resting.empty()) lane.resting -= changed;
  if (changed.overlaps(seconds_before(live_from_))) lane.backlog_grew_at = climate_.now;
  lane.holed = (low.holed | high.holed) & lane.shown;
  const Slot progress = std::min(survey_.site(index, 0).progress, survey_.site(index, 1).progress);
  const RangeSet belated = belated_seconds(index);
  make_due(lane, ((live_due(lane, progress, sweeping) & lane.stale) - belated) | backlog_due(lane));
  press_recent(index, changed - belated);
  if (!belated.empty()) {
    lane.pressing |= belated & changed & low.nearly_complete & high.nearly_complete;
    any_pressing_ |= lane.pressing;
  }
  if (sweeping) lane.resting |= (lane.stale & SlotRange{live_from_, shown_before_}) - lane.due;
  is_gathering_ |= lane.stale.overlaps(seconds_before(live_from_));
}

/// The last seconds of an outage are still among the live ones when a site returns. As the oldest they would go first,
/// and so make every shard late at once.
RangeSet Agenda::belated_seconds(size_t index) const {
  const LaneState& lane = *states_[index];
  const SlotRange long_ago = seconds_before(overdue_before_ - pressing_seconds);
  const bool catches_up = lane.unread.overlaps(long_ago) || survey_.outline(index, 0).holed.overlaps(long_ago) ||
                          survey_.outline(index, 1).holed.overlaps(long_ago);
  if (!climate_.commits || !catches_up) return {};
  const bool is_live_again = !lane.open.contains(SlotRange{long_ago.end - 1, overdue_before_ - 1});
  return is_live_again ? RangeSet() : RangeSet(SlotRange{live_from_, overdue_before_ - 1});
}

void Agenda::review_open(size_t index) {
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
  if (RangeSet open = (near & unfinished) | review_idle(index, near, complete - near, finished, barred);
      open != lane.open) {
    const RangeSet opened = open - lane.open;
    if (opened.overlaps(seconds_before(live_from_))) lane.backlog_grew_at = climate_.now;
    opened_older_ |= opened.overlaps(
        seconds_before(std::min(shown_before_, lane.open.empty() ? latest_slot : lane.open.hull().begin)));
    lane.stale |= opened;
    lane.unread |= opened;
    lane.open = std::move(open);
    for (RangeSet* set :
         {&lane.stale, &lane.due, &lane.pressing, &lane.backlog, &lane.shown, &lane.debut, &lane.asked, &lane.premature,
          &lane.wide, &lane.unread, &lane.resting, &lane.unshown[0], &lane.unshown[1]}) {
      if (!set->empty()) *set &= lane.open;
    }
  }
  lane.ripe = ripe_among(index, lane.open);
}

RangeSet Agenda::ripe_among(size_t index, RangeSet seconds) const {
  for (const Survey::Site& site : survey_.sites(index)) {
    const Outline& outline = *site.outline;
    outline.unlisted.empty() ? seconds &= outline.complete : seconds &= outline.complete | outline.unlisted;
  }
  return seconds;
}

/// An operator who replays a capture into lost time wants its rows, so only what was surely sent is barred from that.
/// Probes that report the present will be given no such files.
Agenda::Barred Agenda::barred_seconds(size_t index, const RangeSet& unfinished) const {
  const BelowFloors below = timeline_->below_floors(lanes()[index].lane);
  const RangeSet left = below.all & unfinished;
  if (left.empty()) return {};
  const RangeSet replayed = survey_.outline(index, 0).replayed | survey_.outline(index, 1).replayed;
  const RangeSet all = left - (replayed - below.sent);
  const bool is_live = replayed.empty() &&
                       std::max(quiet_.site(index, 0).near_end, quiet_.site(index, 1).near_end) > below.all.hull().end;
  return {all, all - below.settled, all & (is_live ? below.settled : below.sent)};
}

RangeSet Agenda::review_idle(size_t index, RangeSet near, RangeSet unseen, const RangeSet& final,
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

RangeSet Agenda::live_due(LaneState& lane, Slot progress, bool sweeping) const {
  const Slot before = std::exchange(lane.progress, progress);
  const Second waited_before = first_short_of(wait_slots_, std::min(progress, slot_at(climate_.wall_now)));
  RangeSet due = lane.ripe;
  if (is_watched(lane)) due |= RangeSet(seconds_before(shown_before_)) - lane.shown;
  if (progress != before && progress != latest_slot) {
    // Trying early gains nothing while no block can be committed. Under strain it takes time from the seconds that are
    // overdue, and most rows between sites wait for notices until then in any case.
    due.add({std::min(first_short_of(wait_slots_, before), waited_before),
             climate_.commits && !climate_.thrifty ? first_short_of(1, progress) : waited_before});
  }
  if (sweeping) {
    RangeSet again = lane.resting;
    if (is_watched(lane) && !climate_.thrifty) again.add(seconds_before(waited_before));
    due |= again - (climate_.thrifty ? lane.shown : lane.holed);
  }
  return due - seconds_before(live_from_);
}

/// A backlog job reads the eight seconds around whatever it judges, so a backlog that trickles in is left to gather.
RangeSet Agenda::backlog_due(LaneState& lane) const {
  const Nanos now = climate_.now;
  RangeSet old = (lane.stale & seconds_before(live_from_)) - lane.due - lane.backlog;
  if (old.empty()) {
    lane.gathered_at = now;
    return {};
  }
  // Under strain a backlog comes in fits and starts, so a short pause is no sign that it is all there.
  const Nanos quiet_for = (now - lane.backlog_grew_at) / (climate_.thrifty ? 4 : 1);
  if (quiet_for >= unripe_backlog_quiet) return old;
  RangeSet due = old & lane.ripe;
  if (now - lane.gathered_at >= longest_gathering) {
    // What waits for another probe never ripens, but it has all that it will get once it has rested.
    due |= old & lane.resting;
    lane.resting |= old;
    lane.gathered_at = now;
    return due;
  }
  const Second run = climate_.disk_fills ? backlog_seconds_on_a_full_disk : backlog_seconds;
  return quiet_for >= ripe_backlog_quiet || due.size() >= run ? due : RangeSet();
}

void Agenda::make_due(LaneState& lane, const RangeSet& seconds) {
  if (seconds.empty()) return;
  const RangeSet live = seconds - seconds_before(live_from_);
  const RangeSet old = seconds - live - lane.due;
  lane.due |= live;
  any_due_ |= live;
  lane.backlog |= old;
  any_backlog_ |= old;
}

void Agenda::press(LaneState& lane, const RangeSet& seconds) {
  // While nothing can be committed, only provisional rows are of use, and a try makes none.
  const RangeSet old = climate_.commits ? (seconds & seconds_before(live_from_)) - lane.due : RangeSet();
  make_due(lane, seconds - old);
  lane.pressing |= old;
  any_pressing_ |= old;
}

void Agenda::press_recent(size_t index, const RangeSet& changed) {
  if (!changed.overlaps(seconds_before(overdue_before_))) return;
  LaneState& lane = *states_[index];
  const RangeSet recent = lane.wide | SlotRange{overdue_before_ - pressing_seconds, overdue_before_};
  press(lane, changed & recent & survey_.outline(index, 0).nearly_complete & survey_.outline(index, 1).nearly_complete);
}

/// Losses in every shard wait until the seconds that were passed over here have been read. As the newest of a backlog,
/// those would come last.
void Agenda::press_what_others_wait_for() {
  to_scout_first_ = (to_scout_first_ & passed_over_) - seconds_before(overdue_before_ - pressing_seconds);
  for (LaneState& lane : states()) {
    const RangeSet unread = (lane.unread & to_scout_first_) - lane.due;
    lane.pressing |= unread;
    any_pressing_ |= unread;
    any_awaited_ |= unread;
    any_passed_over_ |= unread;
  }
}

/// Each try reads a whole window for one second, and makes the live ones join theirs anew. These seconds are still
/// stale, so the backlog gathers them.
void Agenda::stop_pressing_late_seconds() {
  const RangeSet late = (any_pressing_ & seconds_before(overdue_before_ - pressing_seconds)) - any_awaited_;
  if (late.empty()) return;
  for (LaneState& lane : states()) lane.pressing -= late;
  any_pressing_ -= late;
}

void Agenda::shed_lag() {
  const SlotRange late = seconds_before(overdue_before_);
  for (LaneState& lane : states()) {
    lane.backlog |= lane.due & late;
    lane.stale -= lane.due & late;
    lane.due -= late;
  }
  passed_over_.add({overdue_before_ - lag(), overdue_before_});
  to_scout_first_ = any_awaited_ = any_passed_over_ = {};
  any_backlog_ |= any_due_ & late;
  any_due_ -= late;
  skim_owed_from_ = latest_slot;
}

Second Agenda::first_awaited() const { return first_short_of(wait_slots_, survey_.rear()) - 1; }

std::optional<Second> Agenda::next_live() const {
  return any_due_.empty() ? std::nullopt : std::optional(any_due_.hull().begin);
}

Second Agenda::lag() const {
  return overdue_before_ - std::min(next_live().value_or(overdue_before_), skim_owed_from_);
}

SlotRange Agenda::old_slots() const {
  return {earliest_slot, timeline_->era_at(live_from_).reach(live_from_, Reach::quiet).begin};
}

bool Agenda::must_skim(Nanos now) const { return skim_by_ && now >= std::max(*skim_by_, skims_rest_until_); }

std::optional<Docket> Agenda::with_skims(std::optional<Docket> docket) {
  skim_by_.reset();
  skim_owed_from_ = latest_slot;
  std::vector<Skim> skims = quiet_.skims({old_slots().end, latest_slot});
  if (skims.empty()) return docket;
  if (!docket) docket = Docket{timeline_->era_at(overdue_before_), {}};
  docket->skims = std::move(skims);
  return docket;
}

std::optional<Second> Agenda::next_old_skim() const {
  if (climate_.now < old_skims_rest_until_ || !quiet_.unread().overlaps(old_slots())) return std::nullopt;
  return second_of(quiet_.unread().hull().begin);
}

std::optional<Second> Agenda::next_backlog() const {
  if (any_backlog_.empty()) return next_old_skim();
  return std::min(any_backlog_.hull().begin, next_old_skim().value_or(latest_slot));
}

Slot Agenda::oldest_live_slot() const {
  Second oldest = std::min(overdue_before_, next_live().value_or(overdue_before_));
  bool has_waiting = false;
  for (const LaneState& lane : states()) {
    has_waiting |= lane.open.overlaps(seconds_before(first_awaited()));
    if (!lane.stale.overlaps({live_from_, oldest})) continue;
    const RangeSet coming = (lane.stale & SlotRange{live_from_, oldest}) - lane.holed;
    if (!coming.empty()) oldest = coming.hull().begin;
  }
  // Seconds that wait take memory. What few verdicts read makes room for them, if there is time to read it again.
  const Era& era = timeline_->era_at(oldest);
  return has_waiting && !climate_.thrifty ? era.likely_reach(oldest).begin - loose_clock_slots
                                          : era.reach(oldest, Reach::usual).begin;
}

std::optional<Docket> Agenda::take_live(const store::FinalRanges& final) {
  const SlotRange due = any_due_.hull();
  return take(&LaneState::due, any_due_, is_urgent(due.begin) ? just(due.begin) : due, final);
}

std::optional<Docket> Agenda::take_pressing(const store::FinalRanges& final) {
  any_awaited_ &= any_pressing_;
  const SlotRange second = just(any_awaited_.empty() ? any_pressing_.hull().end - 1 : any_awaited_.hull().begin);
  any_awaited_ -= second;
  return take(&LaneState::pressing, any_pressing_, second, final);
}

std::optional<Docket> Agenda::take_passed_over(const store::FinalRanges& final) {
  const SlotRange second = just(any_passed_over_.hull().begin);
  any_passed_over_ -= second;
  SecondsByLane asked;
  for (const uint32_t index : awake_) {
    LaneState& lane = *states_[index];
    if (!lane.pressing.contains(second) || !lane.unread.contains(second)) continue;
    lane.unread -= second;
    asked.emplace_hint(asked.end(), index, second);
  }
  std::optional<Docket> taken = docket(asked, final);
  if (taken) taken->unread = second;
  return taken;
}

std::optional<Docket> Agenda::take_backlog(const store::FinalRanges& final) {
  // Skims keep ahead, so that one run serves all the lanes that have traffic.
  if (const auto first = next_old_skim();
      first && !any_backlog_.overlaps(seconds_before(*first - longest_backlog_run))) {
    const Slot end = std::min(first_slot_of(*first) + skimmed_at_once, old_slots().end);
    if (!quiet_.unread().overlaps({end, old_slots().end})) old_skims_rest_until_ = climate_.now + skimming_rest;
    return Docket{.skims = quiet_.skims({earliest_slot, end})};
  }
  RangeSet ripe;
  any_backlog_ = {};
  for (const LaneState& lane : states()) {
    if (lane.backlog.empty()) continue;
    any_backlog_ |= lane.backlog;
    ripe |= lane.backlog & lane.ripe;
  }
  const Second begin = ripe.empty() ? any_backlog_.hull().end - longest_backlog_run : ripe.hull().begin;
  return take(&LaneState::backlog, any_backlog_, {begin, begin + longest_backlog_run}, final);
}

bool Agenda::is_watched(const LaneState& lane) const { return !climate_.commits || climate_.now < lane.watched_until; }

bool Agenda::needs_rows(const LaneState& lane, Second second) const {
  const bool is_time_to_show = second < std::max(shown_before_, first_short_of(first_shown_slots, lane.progress));
  const bool has_waited = !climate_.thrifty && second < first_short_of(wait_slots_, lane.progress);
  return !climate_.commits || second < live_from_ || lane.ripe.contains(second) || lane.resting.contains(second) ||
         lane.asked.contains(second) ||
         (is_watched(lane) && (has_waited || (is_time_to_show && !lane.shown.contains(second))));
}

std::optional<Docket> Agenda::take(RangeSet LaneState::*queue, RangeSet& any, SlotRange seconds,
                                   const store::FinalRanges& final) {
  SecondsByLane asked;
  for (const uint32_t index : awake_) {
    const RangeSet& queued = *states_[index].*queue;
    if (queued.overlaps(seconds)) asked.emplace_hint(asked.end(), index, queued & seconds);
  }
  auto taken = docket(asked, final);
  if (taken) seconds.end = taken->questions.back().second + 1;
  any -= seconds;
  if (!taken) return taken;
  for (Question& question : taken->questions) {
    LaneState& lane = *states_[question.lane_index];
    const SlotRange second = just(question.second);
    lane.*queue -= second;
    if (lane.unread.contains(second)) taken->unread.add(second);
    lane.unread -= second;
    question.needs_rows = queue == &LaneState::due ? needs_rows(lane, question.second) : queue == &LaneState::backlog;
    if (!question.needs_rows) continue;
    lane.stale -= second;
    if (!lane.shown.contains(second)) lane.debut.add(second);
    lane.shown.add(second);
    lane.in_hand.add(second);
  }
  return taken;
}

std::optional<Docket> Agenda::docket(const SecondsByLane& seconds, const store::FinalRanges& final) const {
  RangeSet any;
  for (const auto& [index, asked] : seconds) any |= asked;
  if (any.empty()) return std::nullopt;
  Docket docket{timeline_->era_at(any.hull().begin), {}};
  for (const SlotRange range : any& docket.era.seconds) {
    for (Second second = range.begin; second < range.end && docket.questions.size() < most_questions; ++second) {
      for (const auto& [index, asked] : seconds) {
        if (!asked.contains(second)) continue;
        const config::Lane lane = lanes()[index].lane;
        docket.questions.push_back(
            {second, index, lane, static_cast<match::SegmentSet>(match::all_segments & ~final.at(lane, second))});
      }
    }
  }
  for (const auto& [index, asked] : seconds) {
    for (const Survey::Site& site : survey_.sites(index)) docket.input.try_emplace(site.id, site.input);
  }
  return docket;
}

void Agenda::note_answer(const Finding& finding) {
  const Question& question = finding.question;
  if (!states_[question.lane_index]) return;
  LaneState& lane = *states_[question.lane_index];
  const SlotRange second = just(question.second);
  lane.is_untried = false;
  if (question.needs_rows) {
    for (RangeSet* set : {&lane.in_hand, &lane.debut, &lane.asked, &lane.unshown[0], &lane.unshown[1]}) {
      if (!set->empty()) *set -= second;
    }
    if (!lane.premature.empty() && !lane.stale.contains(question.second)) lane.premature -= second;
  }
  if (finding.reads_wide && !lane.wide.contains(second)) {
    lane.wide.add(second);
    ask_again(question);  // What it awaits may have come meanwhile.
  }
}

void Agenda::put_back(const Question& question, bool is_unread) {
  if (!states_[question.lane_index]) return;
  LaneState& lane = *states_[question.lane_index];
  lane.in_hand -= just(question.second);
  if (is_unread) lane.unread |= lane.open & just(question.second);
  make_due(lane, lane.open & just(question.second));
}

void Agenda::note_reviewed(size_t lane_index, const RangeSet& seconds) {
  if (!states_[lane_index]) return;
  LaneState& lane = *states_[lane_index];
  const RangeSet open = lane.open & seconds;
  lane.in_hand -= seconds;
  make_due(lane, open);
  press(lane, open - seconds_before(overdue_before_ - pressing_seconds));
  any_awaited_ = (any_awaited_ | open) & any_pressing_;
}

void Agenda::ask_again(const Question& question) {
  if (!states_[question.lane_index]) return;
  LaneState& lane = *states_[question.lane_index];
  for (RangeSet* set : {&lane.stale, &lane.unread}) *set |= lane.open & just(question.second);
  is_gathering_ |= question.second < live_from_;
}

void Agenda::judge_again(size_t lane_index, const RangeSet& seconds) {
  if (!states_[lane_index]) return;
  LaneState& lane = *states_[lane_index];
  for (RangeSet& unshown : lane.unshown) unshown |= lane.open & seconds;
  lane.stale |= lane.open & seconds;
  make_due(lane, lane.open & seconds);
}

void Agenda::note_unshown(size_t lane_index, const RangeSet& seconds, results::RowKind kind) {
  if (!states_[lane_index]) return;
  states_[lane_index]->unshown[static_cast<size_t>(kind)] |= seconds;
}

void Agenda::withdraw(size_t lane_index, const RangeSet& seconds) {
  if (!states_[lane_index]) return;
  LaneState& lane = *states_[lane_index];
  lane.debut |= seconds & lane.in_hand;
  lane.shown -= seconds - lane.in_hand;
}

bool Agenda::has_idle_seconds(const store::FinalRanges& final) const {
  return std::ranges::any_of(
      idle_, [&](const auto& idle) { return !(idle.second - final.seconds(lanes()[idle.first].lane)).empty(); });
}

Rowless Agenda::rowless(const FinalPtr& final) const {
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
