#include "cluster/judging/lane_plan.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

/// Seconds that are further overdue have missed their promise, and newer ones need not.
constexpr Second longest_lag = 8;
/// A run of old seconds that may still grow is held back until it is this long.
constexpr Second backlog_run = 10;
constexpr Second backlog_run_on_a_full_disk = 3;
/// A hole in a probe's input that stays the same for so many sweeps is no longer waited for.
constexpr int patience_with_a_hole = 8;
/// Nor is one that ends before a second of this age, since reviews wait only so long for that to be scouted.
constexpr Second longest_wait_for_a_hole = 120;
constexpr Nanos watch_lasts = 600ms;

SlotRange seconds_from(Second begin) { return {begin, latest_slot}; }

}  // namespace

void LanePlan::review(Input input, bool sweeping) {
  follow_open(std::move(input.open));
  ready_ = input.ready & open_;
  if (RangeSet holed = input.holed & open_; std::exchange(holed_, holed) != holed) sweeps_since_hole_changed_ = 0;
  scouted_before_ = input.scouted_before;
  tried_before_ = input.tried_before;
  unread_ |= input.changed_for_scouts & open_;
  resting_ -= input.changed;
  rested_ -= input.changed;
  changed_in_hand_ |= input.changed & in_hand_;
  premature_ |= input.filled & (shown_ | in_hand_);
  shown_as_away_ -= input.filled;
  stale_ |= (input.filled & shown_) | (input.changed & read_gaps_) | (unready_ & ready_);
  // Whoever is late, a second gets a try as its loss wait ends, for the rows that do not need them.
  const Second first = std::max(std::exchange(waited_before_, input.waited_before), outlook_.live_from);
  const RangeSet waited = open_ & SlotRange{first, std::max(first, waited_before_)};
  stale_ |= waited & undrafted_ & unready_;
  due_ |= waited & stale_;
  if (is_watched() && !outlook_.is_strained) {
    const RangeSet unseen = (open_ & SlotRange{outlook_.live_from, outlook_.shown_before}) - shown_ - in_hand_;
    due_ |= unseen & stale_;
  }
  if (sweeping) sweep();
}

void LanePlan::follow_open(RangeSet open) {
  if (open == open_) return;
  const RangeSet opened = open - open_;
  const RangeSet closed = std::exchange(open_, open) - open;
  stale_ |= opened;
  unread_ |= opened;
  if (closed.empty()) return;
  for (RangeSet* set : {&unread_, &stale_, &resting_, &rested_, &to_scout_, &due_, &backlog_, &tried_,
                        &changed_in_hand_, &unready_, &read_gaps_, &unreadable_, &undrafted_, &shown_, &shown_as_away_,
                        &premature_, &asked_, &unshown_[0], &unshown_[1]})
    *set -= closed;
  for (Awaited* awaited : {&parked_, &half_scouted_, &unreviewed_}) awaited->remove(closed);
}

void LanePlan::sweep() {
  rested_ = std::exchange(resting_, open_);
  sweeps_since_hole_changed_ = std::min(sweeps_since_hole_changed_ + 1, patience_with_a_hole);
  if (sweeps_since_hole_changed_ < patience_with_a_hole && !outlook_.disk_fills) rested_ -= holed_;
  unread_ |= unreadable_;
  stale_ |= std::exchange(unreadable_, {}) | (undrafted_ & seconds_before(outlook_.live_from));
  // A run that has not grown for a whole sweep is all that there is.
  const RangeSet held = ((stale_ | unread_) & (ready_ | rested_) & seconds_before(outlook_.live_from)) - backlog_;
  for (const SlotRange run : held) {
    if (gathered_.contains(run) && !borders_on_a_hole(run)) backlog_ |= RangeSet(run) - due_;
  }
  gathered_ = held;
}

void LanePlan::wake(const Awaited::Come& covered, const Awaited::Come& closed) {
  stale_ |= parked_.take_if_any(covered) | unreviewed_.take_if_all(closed);
  unread_ |= half_scouted_.take_if_any(covered);
  queue();
}

Second LanePlan::recent_from() const { return std::min(outlook_.live_from, outlook_.overdue_before - longest_lag + 1); }

void LanePlan::queue() {
  const RangeSet work = stale_ | (unread_ & seconds_before(scouts_from()));
  // The last seconds of an outage may be recent, but they wait for the same review as the rest of its backlog.
  const Second recent = std::max(recent_from(), holed_.empty() ? earliest_slot : deferred_before_);
  RangeSet worth_it = work & (ready_ | (rested_ & seconds_before(waited_before_)));
  // On a full disk no more comes until earlier seconds are final, and their reviews wait for these to be scouted.
  if (outlook_.disk_fills) worth_it |= unread_ & seconds_before(recent);
  worth_it -= backlog_;
  due_ |= (worth_it & seconds_from(recent)) | (stale_ & SlotRange{waited_before_, tried_before_});
  due_ &= stale_ | unread_;
  backlog_ &= stale_ | unread_;
  if (due_.overlaps(seconds_before(std::min(recent_from(), outlook_.overdue_before - longest_lag)))) {
    const RangeSet late = RangeSet(*due_.begin()) & seconds_before(std::min(waited_before_, outlook_.overdue_before));
    backlog_ |= late;
    due_ -= late;
    to_scout_ -= late;
  }
  if (worth_it.overlaps(seconds_before(recent))) gather((worth_it & seconds_before(recent)) - due_);
}

bool LanePlan::borders_on_a_hole(SlotRange run) const {
  return sweeps_since_hole_changed_ < patience_with_a_hole && !outlook_.disk_fills &&
         (holed_.contains(run.end) ||
          (holed_.contains(run.begin - 1) && run.begin > outlook_.present - longest_wait_for_a_hole));
}

void LanePlan::gather(const RangeSet& seconds) {
  const Second long_enough = outlook_.disk_fills ? backlog_run_on_a_full_disk : backlog_run;
  for (const SlotRange run : seconds) {
    const bool may_grow = open_.contains(run.end) && run.end < outlook_.overdue_before - longest_lag;
    if ((!may_grow && !borders_on_a_hole(run)) || run.end - run.begin >= long_enough) backlog_.add(run);
  }
}

Second LanePlan::scouts_from() const {
  return std::max(std::min(waited_before_, outlook_.overdue_before), outlook_.present - longest_lag);
}

void LanePlan::call_scouts() { to_scout_ |= unread_ & SlotRange{scouts_from(), outlook_.present + 1}; }

void LanePlan::note_reopened(const RangeSet& seconds) {
  stale_ |= unreviewed_.take_if_any([&](config::ProbeId) { return slots_of(seconds); });
}

void LanePlan::judge_again(const RangeSet& seconds) {
  stale_ |= open_ & seconds;
  for (RangeSet& unshown : unshown_) unshown |= open_ & seconds;
  queue();
}

const RangeSet& LanePlan::queued(Work work) const {
  return work == Work::scouts ? to_scout_ : work == Work::live ? due_ : backlog_;
}

std::optional<Second> LanePlan::next(Work work) const {
  if (queued(work).empty()) return std::nullopt;
  const RangeSet free = work == Work::scouts ? to_scout_ : queued(work) - in_hand_;
  return free.empty() ? std::nullopt : std::optional(free.hull().begin);
}

LanePlan::Share LanePlan::take(Work work, SlotRange seconds) {
  Share share{.seconds = queued(work) & seconds};
  if (work != Work::scouts) share.seconds -= in_hand_;
  share.scouted = unread_ & share.seconds;
  // A verdict may be slow, so it does not stand in for the scouts while their notices can still be in time.
  share.unread = share.scouted & (work == Work::scouts ? all_time : seconds_before(scouts_from()));
  unread_ -= share.unread;
  to_scout_ -= share.unread;
  half_scouted_.remove(share.unread);
  scouting_ |= share.unread;
  if (work == Work::scouts) return share;

  due_ -= share.seconds;
  backlog_ -= share.seconds;
  share.judged = stale_ & share.seconds;
  stale_ -= share.judged;
  in_hand_ |= share.judged;
  changed_in_hand_ -= share.judged;
  const RangeSet old = share.judged & seconds_before(outlook_.live_from);
  const RangeSet waited = share.judged & seconds_before(waited_before_);
  share.with_rows = old | (share.judged & asked_) | ((outlook_.commits ? waited - ready_ : waited) - shown_as_away_);
  if (is_watched()) share.with_rows |= (share.judged & seconds_before(outlook_.shown_before)) - shown_;
  if (outlook_.commits)
    share.deferrable = (old | (holed_.empty() ? waited & tried_ : share.judged & (ready_ | tried_))) - asked_;
  premature_ -= share.with_rows;
  unready_ = (unready_ - share.judged) | (share.judged - ready_);
  return share;
}

void LanePlan::note(Work work, const Share& share, const Findings& findings) {
  scouting_ -= share.unread;
  in_hand_ -= share.judged;
  RangeSet left = share.seconds & open_;
  for (size_t index = 0; index < findings.findings.size(); ++index) {
    const Finding& finding = findings.findings[index];
    const Waits& waits = findings.waits[index];
    const Second second = finding.question.second;
    if (!left.contains(second)) continue;
    left -= SlotRange{second, second + 1};
    if (waits.is_unreadable) unreadable_.add(second);
    for (const auto& [probe, slot] : waits.scouts) half_scouted_.add(second, probe, slot);
    if (share.judged.contains(second)) note_verdict(finding, waits);
  }
  unread_ |= left & share.unread;
  stale_ |= left & share.judged;
  (work == Work::scouts ? to_scout_ : work == Work::live ? due_ : backlog_) |= left;
}

void LanePlan::note_verdict(const Finding& finding, const Waits& waits) {
  const Question& question = finding.question;
  const RangeSet second = SlotRange{question.second, question.second + 1};
  tried_ |= second;
  parked_.remove(second);
  unreviewed_.remove(second);
  for (const auto& [probe, slot] : waits.verdict) parked_.add(question.second, probe, slot);
  for (const config::ProbeId probe : finding.unreviewed) {
    for (Second reviewed = finding.review_seconds.begin; reviewed < finding.review_seconds.end; ++reviewed)
      unreviewed_.add(question.second, probe, first_slot_of(reviewed));
  }
  undrafted_ -= second;
  if (finding.is_deferred) {
    // Its review's end is what it waits for, whatever else comes.
    for (RangeSet* set : {&unready_, &read_gaps_}) *set -= second;
    deferred_before_ = std::max(deferred_before_, question.second + 1);
    return;
  }
  finding.reads_gaps ? read_gaps_ |= second : read_gaps_ -= second;
  stale_ |= second & read_gaps_ & changed_in_hand_;
  const bool has_settled = finding.settled == question.wanted;
  if (has_settled) unready_ -= second;
  const auto lacks_the_second = [&](const auto& one) { return one.second < first_slot_of(question.second + 1); };
  const bool is_away = std::ranges::any_of(waits.verdict, lacks_the_second);
  if (!has_settled && !question.needs_rows) {
    if (!is_away || !shown_as_away_.contains(question.second)) undrafted_ |= second;
    return;
  }
  if (is_away && !premature_.contains(question.second)) shown_as_away_ |= second;
  shown_ |= second;
  for (RangeSet* set : {&asked_, &unshown_[0], &unshown_[1]}) *set -= second;
  has_settled ? premature_ -= second : stale_ |= premature_ & second;
}

/// A second that lacks a silent probe's input may wait for any time, so it holds nothing.
Second LanePlan::kept_from(Second least) const {
  const Second fresh = std::min(waited_before_, outlook_.overdue_before);
  RangeSet waiting = stale_ | parked_.seconds() | unreviewed_.seconds();
  waiting &= (ready_ & seconds_from(recent_from())) | seconds_from(fresh);
  waiting = (waiting | due_ | to_scout_) & seconds_from(least);
  return waiting.empty() ? std::max(fresh, least) : waiting.hull().begin;
}

RangeSet LanePlan::unscouted() const {
  // The second that has only just fallen overdue is about to be tried.
  const Second end = scouts_from() - 1;
  if (!unread_.overlaps(seconds_before(end)) && scouting_.empty()) return {};
  return (unread_ | scouting_) & seconds_before(end);
}

bool LanePlan::postpones() const {
  const SlotRange old = seconds_before(outlook_.live_from);
  return !backlog_.empty() || stale_.overlaps(old) || in_hand_.overlaps(old) || awaits_reviews();
}

bool LanePlan::ask_for_rows(SlotRange seconds, bool again) {
  if (again && seconds.end >= outlook_.shown_before) watched_until_ = outlook_.now + watch_lasts;
  const SlotRange due{std::max(seconds.begin, outlook_.live_from), std::min(seconds.end, outlook_.shown_before)};
  if (due.empty() || !open_.overlaps(due)) return false;
  const RangeSet missing = (open_ & due) - shown_ - asked_ - backlog_;
  asked_ |= missing;
  stale_ |= missing;
  due_ |= missing;
  return asked_.overlaps(due);
}

void LanePlan::note_unshown(const RangeSet& seconds, results::RowKind kind) {
  unshown_.at(static_cast<size_t>(kind)) |= seconds & open_;
}

void LanePlan::withdraw(const RangeSet& seconds) {
  shown_ -= seconds;
  shown_as_away_ -= seconds;
  undrafted_ |= seconds - unreviewed_.seconds();
}

RangeSet LanePlan::unshown(results::RowKind kind) const {
  return unshown_.at(static_cast<size_t>(kind)) | ((open_ - shown_) & seconds_before(outlook_.live_from));
}

}  // namespace sojourn::cluster
