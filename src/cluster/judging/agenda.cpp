#include "cluster/judging/agenda.h"

#include <algorithm>

#include "config/routes.h"

namespace sojourn::cluster {
namespace {

/// A reader gets rows for every live second this long after its end, whoever is late.
constexpr Nanos first_shown_by = 830ms;
/// Or at this try, if that is sooner: what has not settled by then has probably lost a packet.
constexpr Slot first_shown_slots = 2;
constexpr Nanos watch_lasts = 600ms;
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
constexpr size_t most_questions = 16'384;

SlotRange seconds_before(Second end) { return {earliest_slot, end}; }
SlotRange just(Second second) { return {second, second + 1}; }
/// The first second whose end is not yet `slots` behind when the probes have reported through `progress`.
Second first_short_of(Slot slots, Slot progress) { return second_of(progress - slots); }

/// The position of the probes that first see the segment's packets.
size_t entry_of(match::Segment segment) {
  const bool is_first = segment == match::Segment::egress || segment == match::Segment::end_to_end;
  return static_cast<size_t>(is_first ? config::Position::edge : config::Position::handoff);
}

}  // namespace

Agenda::Agenda(AtlasPtr atlas, Shard shard)
    : atlas_(std::move(atlas)), shard_(shard), survey_(*atlas_, shard), states_(lanes().size()) {}

void Agenda::review(const Coverage& coverage, const store::FinalRanges& final, const Climate& climate) {
  const bool wants_more = climate.roll_ups > std::exchange(climate_, climate).roll_ups;
  opened_older_ = false;
  survey_.update(coverage, climate.wall_now, climate.reader_waits);
  wait_slots_ = atlas_->era_at(second_of(survey_.front())).reach(0, Reach::usual).end - slots_per_second;
  overdue_before_ = first_short_of(wait_slots_, survey_.front());
  live_from_ = std::min(overdue_before_ - live_margin_seconds, first_awaited());

  const Second shown_before = second_of(slot_at(climate.wall_now - first_shown_by));
  const bool sweeping = std::exchange(shown_before_, shown_before) != shown_before || wants_more;
  spares_idle_ &= !sweeping;
  const bool gathers = is_gathering_ && climate.now - gathering_checked_at_ >= gathering_check_period;
  if (gathers) {
    gathering_checked_at_ = climate.now;
    is_gathering_ = false;
  }
  if (!sweeping && !gathers && !survey_.has_news()) return;
  for (size_t index = 0; index < states_.size(); ++index) {
    if (sweeping || std::ranges::any_of(survey_.sites(index), &Survey::Site::has_news) ||
        (gathers && states_[index].stale.overlaps(seconds_before(live_from_))))
      review_lane(index, final, sweeping);
  }
  if (lag() > longest_lag_seconds) shed_lag();
  if (climate.thrifty) stop_pressing_late_seconds();
}

void Agenda::review_lane(size_t index, const store::FinalRanges& final, bool sweeping) {
  const Survey::Site& low = survey_.site(index, 0);
  const Survey::Site& high = survey_.site(index, 1);
  LaneState& lane = states_[index];
  review_open(index, final);
  RangeSet changed;
  for (const Survey::Site& site : survey_.sites(index)) {
    changed |= site.changed;
    if (!lane.wide.empty()) changed |= lane.wide & site.changed_widely;
  }
  changed &= lane.open;
  lane.stale |= changed;
  if (!lane.shown.empty()) lane.premature |= (low.filled | high.filled) & lane.shown;
  if (!lane.resting.empty()) lane.resting -= changed;
  if (changed.overlaps(seconds_before(live_from_))) lane.backlog_grew_at = climate_.now;
  lane.holed = (low.holed | high.holed) & lane.shown;
  make_due(lane, (live_due(lane, std::min(low.progress, high.progress), sweeping) & lane.stale) | backlog_due(lane));
  if (changed.overlaps(seconds_before(overdue_before_))) {
    const RangeSet recent = lane.wide | SlotRange{overdue_before_ - pressing_seconds, overdue_before_};
    press(lane, changed & recent & low.nearly_complete & high.nearly_complete);
  }
  if (sweeping) lane.resting |= (lane.stale & SlotRange{live_from_, shown_before_}) - lane.due;
  is_gathering_ |= lane.stale.overlaps(seconds_before(live_from_));
}

void Agenda::review_open(size_t index, const store::FinalRanges& final) {
  const Survey::Site& low = survey_.site(index, 0);
  const Survey::Site& high = survey_.site(index, 1);
  const LaneLife& life = lanes()[index];
  LaneState& lane = states_[index];
  const RangeSet near = low.near | high.near;
  const RangeSet finished = final.seconds(life.lane);
  RangeSet unfinished = life.seconds - finished;
  const RangeSet complete = unfinished & low.complete & high.complete;
  if (std::exchange(lane.near_end, near.hull().end) != near.hull().end) lane.near_end_at = climate_.now;
  const Barred barred = barred_seconds(index, unfinished);
  unfinished -= barred.all;
  if (RangeSet open = (near & unfinished) | review_idle(index, near, complete - near, finished, barred);
      open != lane.open) {
    const RangeSet opened = open - lane.open;
    if (opened.overlaps(seconds_before(live_from_))) lane.backlog_grew_at = climate_.now;
    opened_older_ |= opened.overlaps(
        seconds_before(std::min(shown_before_, lane.open.empty() ? latest_slot : lane.open.hull().begin)));
    lane.stale |= opened;
    lane.open = std::move(open);
    for (RangeSet* set :
         {&lane.stale, &lane.due, &lane.pressing, &lane.backlog, &lane.shown, &lane.debut, &lane.asked, &lane.premature,
          &lane.wide, &lane.reviewed, &lane.shelved, &lane.resting, &lane.unshown[0], &lane.unshown[1]}) {
      if (!set->empty()) *set &= lane.open;
    }
  }
  lane.ripe = complete & lane.open;
  for (const Survey::Site& site : survey_.on_the_way(index)) lane.ripe &= site.complete | site.unlisted;
}

/// An operator who replays a capture into lost time wants its rows, so only what was surely sent is barred from that.
/// Probes that report the present will be given no such files.
Agenda::Barred Agenda::barred_seconds(size_t index, const RangeSet& unfinished) const {
  const BelowFloors below = atlas_->below_floors(lanes()[index].lane);
  const RangeSet left = below.all & unfinished;
  if (left.empty()) return {};
  const RangeSet replayed = survey_.site(index, 0).replayed | survey_.site(index, 1).replayed;
  const RangeSet all = left - (replayed - below.sent);
  const bool is_live = replayed.empty() && states_[index].near_end > below.all.hull().end;
  return {all, all - below.settled, all & (is_live ? below.settled : below.sent)};
}

RangeSet Agenda::review_idle(size_t index, RangeSet near, RangeSet unseen, const RangeSet& final,
                             const Barred& barred) {
  unseen -= barred.undecided;
  RangeSet absent;
  for (const size_t end : {0, 1}) {
    for (const RangeSet& some : survey_.site(index, end).absent) absent |= unseen & some;
  }
  absent -= barred.all;
  // The batches beside an absence may be deleted before all of it has been judged.
  for (const SlotRange range : absent) near |= final & SlotRange{range.begin - 1, range.end + 1};
  const auto closable = [&](RollUps wanted) {
    const Second present = second_of(slot_at(climate_.wall_now));
    const Second spooled_from =
        std::min(survey_.site(index, 0).may_resume_from, survey_.site(index, 1).may_resume_from);
    return unseen & closable_seconds(near, climate_.now - states_[index].near_end_at, present, wanted, spooled_from);
  };
  RangeSet idle = closable(RollUps::hours);
  if (!idle.empty()) {
    const RangeSet most = std::exchange(idle, closable(climate_.roll_ups));
    spares_idle_ |= idle != most;
  }
  absent &= idle | states_[index].open;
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
    // Trying early gains nothing while no block can be committed.
    due.add({std::min(first_short_of(wait_slots_, before), waited_before),
             climate_.commits ? first_short_of(1, progress) : waited_before});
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

/// Each try reads a whole window for one second, and makes the live ones join theirs anew. These seconds are still
/// stale, so the backlog gathers them.
void Agenda::stop_pressing_late_seconds() {
  const SlotRange late = seconds_before(overdue_before_ - pressing_seconds);
  if (!any_pressing_.overlaps(late)) return;
  for (LaneState& lane : states_) lane.pressing -= late;
  any_pressing_ -= late;
}

void Agenda::shed_lag() {
  const SlotRange late = seconds_before(overdue_before_);
  for (LaneState& lane : states_) {
    lane.backlog |= lane.due & late;
    lane.stale -= lane.due & late;
    lane.due -= late;
  }
  any_backlog_ |= any_due_ & late;
  any_due_ -= late;
}

Second Agenda::first_awaited() const { return first_short_of(wait_slots_, survey_.rear()) - 1; }

std::optional<Second> Agenda::next_live() const {
  return any_due_.empty() ? std::nullopt : std::optional(any_due_.hull().begin);
}

RangeSet Agenda::unread() const {
  const SlotRange old = seconds_before(live_from_);
  RangeSet unread = survey_.unannounced() & old;
  const bool has_overdue = has_backlog() || lag() > 1;
  for (const LaneState& lane : states_) {
    if (lane.stale.overlaps(old)) unread |= lane.stale & old;
    if (has_overdue) unread |= (lane.backlog | (lane.due & seconds_before(overdue_before_ - 1))) - lane.reviewed;
  }
  return unread;
}

Slot Agenda::oldest_live_slot() const {
  Second oldest = std::min(overdue_before_, next_live().value_or(overdue_before_));
  bool has_waiting = false;
  for (const LaneState& lane : states_) {
    has_waiting |= lane.open.overlaps(seconds_before(first_awaited()));
    if (!lane.stale.overlaps({live_from_, oldest})) continue;
    const RangeSet coming = (lane.stale & SlotRange{live_from_, oldest}) - lane.holed;
    if (!coming.empty()) oldest = coming.hull().begin;
  }
  // Seconds that wait take memory. What few verdicts read makes room for them, if there is time to read it again.
  const Era& era = atlas_->era_at(oldest);
  return has_waiting && !climate_.thrifty ? era.likely_reach(oldest).begin - loose_clock_slots
                                          : era.reach(oldest, Reach::usual).begin;
}

std::optional<Docket> Agenda::take_live(const store::FinalRanges& final) {
  const SlotRange due = any_due_.hull();
  return take(&LaneState::due, any_due_, is_urgent(due.begin) ? just(due.begin) : due, final);
}

std::optional<Docket> Agenda::take_pressing(const store::FinalRanges& final) {
  return take(&LaneState::pressing, any_pressing_, just(any_pressing_.hull().end - 1), final);
}

std::optional<Docket> Agenda::take_backlog(const store::FinalRanges& final) {
  RangeSet ripe;
  any_backlog_ = {};
  for (const LaneState& lane : states_) {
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
  std::vector<RangeSet> asked(states_.size());
  for (size_t index = 0; index < states_.size(); ++index) {
    if ((states_[index].*queue).overlaps(seconds)) asked[index] = states_[index].*queue & seconds;
  }
  auto taken = docket(asked, final);
  if (taken) seconds.end = taken->questions.back().second + 1;
  any -= seconds;
  if (!taken) return taken;
  for (Question& question : taken->questions) {
    LaneState& lane = states_[question.lane_index];
    const SlotRange second = just(question.second);
    lane.*queue -= second;
    question.needs_rows = queue == &LaneState::due ? needs_rows(lane, question.second) : queue == &LaneState::backlog;
    if (!question.needs_rows) continue;
    lane.stale -= second;
    if (!lane.shown.contains(second)) lane.debut.add(second);
    lane.shown.add(second);
    lane.in_hand.add(second);
  }
  return taken;
}

std::optional<Docket> Agenda::docket(std::span<const RangeSet> seconds, const store::FinalRanges& final) const {
  RangeSet any;
  std::vector<uint32_t> asked;
  for (uint32_t index = 0; index < seconds.size(); ++index) {
    if (seconds[index].empty()) continue;
    any |= seconds[index];
    asked.push_back(index);
  }
  if (any.empty()) return std::nullopt;
  Docket docket{atlas_->era_at(any.hull().begin), {}};
  for (const SlotRange range : any& docket.era.seconds) {
    for (Second second = range.begin; second < range.end && docket.questions.size() < most_questions; ++second) {
      for (const uint32_t index : asked) {
        if (!seconds[index].contains(second)) continue;
        const config::Lane lane = lanes()[index].lane;
        docket.questions.push_back(
            {second, index, lane, static_cast<match::SegmentSet>(match::all_segments & ~final.at(lane, second))});
      }
    }
  }
  for (const uint32_t index : asked) {
    for (const Survey::Site& site : survey_.sites(index)) docket.input.try_emplace(site.id, site.input);
  }
  return docket;
}

void Agenda::note_answer(const Finding& finding) {
  const Question& question = finding.question;
  LaneState& lane = states_[question.lane_index];
  const SlotRange second = just(question.second);
  if (question.needs_rows) {
    for (RangeSet* set : {&lane.in_hand, &lane.debut, &lane.asked, &lane.unshown[0], &lane.unshown[1], &lane.shelved}) {
      if (!set->empty()) *set -= second;
    }
    if (!lane.premature.empty() && !lane.stale.contains(question.second)) lane.premature -= second;
  }
  if (finding.reads_wide && !lane.wide.contains(second)) {
    lane.wide.add(second);
    ask_again(question);  // What it awaits may have come meanwhile.
  }
}

void Agenda::put_back(const Question& question) {
  LaneState& lane = states_[question.lane_index];
  lane.in_hand -= just(question.second);
  make_due(lane, lane.open & just(question.second));
}

void Agenda::note_reviewed(size_t lane_index, const RangeSet& seconds) {
  LaneState& lane = states_[lane_index];
  const RangeSet open = lane.open & seconds;
  lane.in_hand -= seconds;
  lane.reviewed |= open;
  make_due(lane, open);
  press(lane, open - seconds_before(overdue_before_ - pressing_seconds));
}

void Agenda::ask_again(const Question& question) {
  LaneState& lane = states_[question.lane_index];
  lane.stale |= lane.open & just(question.second);
  is_gathering_ |= question.second < live_from_;
}

void Agenda::shelve(const Question& question) {
  states_[question.lane_index].shelved.add(question.second);
  has_shelved_ = true;
}

void Agenda::unshelve() {
  if (!std::exchange(has_shelved_, false)) return;
  for (LaneState& lane : states_) make_due(lane, std::exchange(lane.shelved, {}));
}

void Agenda::note_unshown(size_t lane_index, const RangeSet& seconds, results::RowKind kind) {
  states_[lane_index].unshown[static_cast<size_t>(kind)] |= seconds;
}

void Agenda::withdraw(size_t lane_index, const RangeSet& seconds) {
  LaneState& lane = states_[lane_index];
  lane.debut |= seconds & lane.in_hand;
  lane.shown -= seconds - lane.in_hand;
}

bool Agenda::ask_for_rows(size_t lane_index, SlotRange seconds, bool again) {
  LaneState& lane = states_[lane_index];
  if (again && seconds.end >= shown_before_) lane.watched_until = climate_.now + watch_lasts;
  const SlotRange due{std::max(seconds.begin, live_from_), std::min(seconds.end, shown_before_)};
  if (due.empty() || !lane.open.overlaps(due)) return false;
  const RangeSet missing = (lane.open & due) - lane.shown - lane.asked;
  lane.asked |= missing | (lane.debut & due);
  make_due(lane, missing);
  return lane.asked.overlaps(due);
}

std::map<config::Lane, RangeSet> Agenda::idle_seconds(const store::FinalRanges& final) const {
  std::map<config::Lane, RangeSet> idle;
  for (const auto& [index, closable] : idle_) {
    RangeSet seconds = closable - final.seconds(lanes()[index].lane);
    if (!seconds.empty()) idle[lanes()[index].lane] = std::move(seconds);
  }
  return idle;
}

bool Agenda::has_ripe_seconds() const {
  return std::ranges::any_of(states_, [](const LaneState& lane) { return !lane.ripe.empty(); });
}

RangeSet Agenda::unshown(size_t lane_index, results::RowKind kind) const {
  const LaneState& lane = states_[lane_index];
  const RangeSet& dropped = lane.unshown[static_cast<size_t>(kind)];
  if (!lane.open.overlaps(seconds_before(live_from_))) return dropped;
  return dropped | ((lane.open - (lane.shown - lane.debut)) & seconds_before(live_from_));
}

RangeSet Agenda::outdated(size_t lane_index) const {
  const LaneState& lane = states_[lane_index];
  RangeSet added;
  for (const Survey::Site& site : survey_.sites(lane_index)) added |= site.added;
  return lane.stale | lane.due | lane.backlog | lane.in_hand | (lane.open & atlas_->readers(added, Reach::usual));
}

RangeSet Agenda::outdated_and_overdue(size_t lane_index, SlotRange seconds) const {
  const LaneState& lane = states_[lane_index];
  const SlotRange overdue{seconds.begin,
                          std::min(seconds.end, first_short_of(wait_slots_, first_slot_of(shown_before_)))};
  if ((overdue.empty() || !lane.shown.overlaps(overdue)) && !lane.premature.overlaps(seconds)) return {};
  return outdated(lane_index) & lane.shown & ((lane.premature & seconds) | overdue);
}

RangeSet Agenda::overdue_to_show(size_t lane_index, SlotRange seconds) const {
  const LaneState& lane = states_[lane_index];
  const SlotRange live{std::max(seconds.begin, live_from_), std::min(seconds.end, shown_before_)};
  return lane.open.overlaps(live) ? (lane.open & live) - (lane.shown - lane.debut) : RangeSet();
}

RangeSet Agenda::unheard(size_t lane_index, int direction, match::Segment segment, SlotRange seconds) const {
  const Survey::Site& source = survey_.site(lane_index, direction);
  // A path in use has rows that wait for longer than this, and an idle one need not be named for every slow batch.
  // One that is late already gets no such grace for its newest second.
  const bool is_late = source.unheard[0].contains(shown_before_ - 2) || source.unheard[1].contains(shown_before_ - 2);
  const SlotRange overdue{seconds.begin, std::min(seconds.end, shown_before_ - (is_late ? 0 : 1))};
  if (!source.unheard[0].overlaps(overdue) && !source.unheard[1].overlaps(overdue)) return {};
  return source.unheard.at(entry_of(segment)) & overdue & lanes()[lane_index].seconds;
}

RangeSet Agenda::unwatched(size_t lane_index, int direction, match::Segment segment, SlotRange seconds) const {
  const Survey::Site& source = survey_.site(lane_index, direction);
  if (!source.absent[0].overlaps(seconds) && !source.absent[1].overlaps(seconds)) return {};
  return (source.absent.at(entry_of(segment)) & seconds & lanes()[lane_index].seconds) - open(lane_index);
}

bool Agenda::may_have_lost_input(size_t lane_index, SlotRange seconds) const {
  const RangeSet slots = atlas_->reach(states_[lane_index].open & seconds, Reach::widest);
  const auto has_lost = [&](const auto& probe) {
    return (slots - probe.second.covered).overlaps({earliest_slot, probe.second.claimed_through});
  };
  return std::ranges::any_of(survey_.sites(lane_index), [&](const Survey::Site& site) {
    return std::ranges::any_of(site.input->probes, has_lost);
  });
}

std::vector<std::string> Agenda::lacking(size_t lane_index, Second second) const {
  const Era& era = atlas_->era_at(second);
  std::vector<std::string> names;
  const config::Lane lane = lanes()[lane_index].lane;
  const std::vector<config::SiteId> route = match::sites_of(*era.network, lane);
  for (const Survey::Site& site : survey_.sites(lane_index)) {
    if (std::ranges::count(route, site.id) == 0) continue;
    const std::vector<config::ProbeId> used = config::probes_of(*era.network, lane, site.id);
    for (const auto& [id, usable] : site.input->probes) {
      if (std::ranges::count(used, id) > 0 && !usable.covered.contains(era.reach(second, Reach::usual)))
        names.push_back(era.network->probe(id)->name);
    }
  }
  return names;
}

}  // namespace sojourn::cluster
