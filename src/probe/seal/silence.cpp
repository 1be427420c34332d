// Random traffic leaves a hole that passes for a blink about once in 10^11 frames. Nothing tells that from a tap that
// did blink, so such time is unknown.
#include "probe/seal/silence.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "probe/seal/health.h"

namespace sojourn::probe {
namespace {

constexpr Nanos rate_window = 2s;
/// One burst does not make a tap busy.
constexpr Nanos least_busy_time = 250ms;
/// A silence is suspect if it is this long and this many frames are missing, by either of two measures.
constexpr Nanos long_silence = 300ms;
constexpr int64_t frames_missing_in_long = 25;
constexpr Nanos short_silence = 50ms;
constexpr int64_t frames_missing_in_short = 2000;
/// A tap that needs longer than this to tell is not busy. It also limits how long sealing is held back.
constexpr Nanos most_tolerance = 3s;
constexpr Nanos habit_window = 10s;
/// A pause shows that traffic is bursty only if it follows this many frames, and as many are missing from it.
constexpr int64_t frames_in_a_burst = 15;
constexpr Nanos least_pause = 25ms;
/// A bursty tap may be silent for twice its usual pause. Short ones say less where a TCP timeout may follow them.
constexpr ptrdiff_t pauses_in_a_habit = 6;
constexpr int short_pause_factor = 8;
constexpr Nanos longest_short_pause = 1250ms;
/// More than a stalled connection sends again.
constexpr uint64_t frames_of_going_on = 4;
/// Where the traffic runs one way, a briefer silence is taken for a burst of loss.
constexpr Nanos least_one_way_pause = 100ms;
constexpr Nanos standby_after = 30s;
/// Traffic has resumed if this many frames have come, no more than this many times as far apart as before.
constexpr int64_t frames_in_a_return = 4;
constexpr int64_t most_slowing = 4;

/// A shorter silence is just what a burst of loss looks like, unless both directions lack frames.
constexpr Nanos least_blink = 5ms;
constexpr int64_t frames_missing_each_way = 12;
/// The hole must be beyond chance at the rate that follows it too, since one direction may just have stopped.
constexpr double clumps_after_a_blink = 20;
/// Only samples show a frame's direction. One that is sampled too seldom to tell in time is taken to go on.
constexpr int64_t samples_missing_in_a_stop = 20;
constexpr Nanos longest_wait_for_samples = 1s;
constexpr Nanos least_brief_pause = 2ms;
/// A tap of any rate is overdue after a few times its longest recent gap, and this long.
constexpr Nanos least_overdue = 4s;
constexpr Nanos rhythm_window = 60s;
constexpr size_t ticks_in_a_rhythm = 4;
/// Before the first frame, and between those that begin a rhythm.
constexpr Nanos longest_start = 1s;
constexpr Nanos longest_first_gap = 30s;

Nanos tolerance_at(Nanos spacing) {
  return std::min(std::max(long_silence, frames_missing_in_long * spacing),
                  std::max(short_silence, frames_missing_in_short * spacing));
}

}  // namespace

void SilenceWatch::Habit::forget_before(Nanos time) {
  while (!pauses_.empty() && pauses_.front().ended < time) pauses_.pop_front();
}

void SilenceWatch::Habit::distrust(Nanos ended, bool may_recur) {
  const auto pause = std::ranges::find(pauses_, ended, &Pause::ended);
  if (pause == pauses_.end()) return;
  pause->suspect = true;
  if (!may_recur) pauses_.erase(pause);
}

Nanos SilenceWatch::Habit::usual_pause() const {
  // A suspect pause becomes a habit only when it comes again.
  Nanos usual{};
  Nanos longest_suspect{};
  for (const Pause& pause : pauses_) {
    usual = std::max(usual, pause.suspect ? std::min(pause.length, longest_suspect) : pause.length);
    if (pause.suspect) longest_suspect = std::max(longest_suspect, pause.length);
  }
  return usual;
}

bool SilenceWatch::Habit::is_settled() const {
  const Nanos usual = usual_pause();
  return std::ranges::count_if(pauses_, [&](const Pause& pause) { return 2 * pause.length >= usual; }) >=
         pauses_in_a_habit;
}

Nanos SilenceWatch::recent_time() const { return std::min(rate_window, last_frame_ - *first_frame_); }

std::optional<Nanos> SilenceWatch::busy_spacing() const {
  if (recent_.empty() || last_frame_ - recent_.front().stamp < least_busy_time) return std::nullopt;
  return tolerance_at(recent_spacing()) <= most_tolerance ? std::optional(recent_spacing()) : std::nullopt;
}

std::optional<Nanos> SilenceWatch::resumed_spacing() const {
  if (!return_ || return_->frames < frames_in_a_return) return std::nullopt;
  const bool keeps_pace = last_frame_ - return_->at <= most_slowing * return_->frames * return_->spacing_before;
  return keeps_pace ? std::optional(return_->spacing_before) : std::nullopt;
}

std::optional<Nanos> SilenceWatch::tolerance() const {
  const std::optional<Nanos> spacing = busy_spacing() ? busy_spacing() : resumed_spacing();
  if (!spacing) return std::nullopt;
  const Nanos by_rate = tolerance_at(*spacing);
  const Nanos usual = pauses_.usual_pause();
  // Traffic both ways may be a connection that waits for a timeout. If the tap is blind instead, what it misses on the
  // way out shows that, but only on its own lane, and if it misses enough.
  const bool would_show = recent_new_senders_ == 0 && would_miss_many(recent_answers_, 2 * usual);
  const bool is_known = pauses_.is_settled() && !would_show;
  const Nanos by_habit = std::clamp(2 * usual, by_rate, most_tolerance);
  const Nanos hiccup = std::max(usual, reported_blinks_.usual_pause());
  const Nanos if_timeout = is_known ? 0ns : std::min(short_pause_factor * hiccup, longest_short_pause);
  // A timeout stills both directions. A dark fibre leaves the other one whole, so nothing else would show it.
  return if_timeout <= by_habit || others_go_on(by_habit) ? by_habit : if_timeout;
}

bool SilenceWatch::others_go_on(Nanos silence) const {
  uint64_t frames = 0;
  for (const Tick& tick : others_)
    frames += tick.stamp > last_frame_ + silence / 2 && tick.stamp <= last_frame_ + silence ? tick.frames : 0;
  return frames >= frames_of_going_on;
}

Nanos SilenceWatch::time_alone(Nanos until) const {
  std::vector<Nanos> heard;
  for (const Tick& tick : others_) {
    if (tick.stamp > last_frame_ && tick.stamp < until) heard.push_back(tick.stamp);
  }
  std::ranges::sort(heard);
  Nanos alone{};
  for (size_t next = 1; next < heard.size(); ++next) {
    if (const Nanos gap = heard[next] - heard[next - 1]; gap < least_pause) alone += gap;
  }
  return alone;
}

bool SilenceWatch::is_dark_among_stalls(Nanos silence, Nanos alone) const {
  const Nanos usual = lone_pauses_.usual_pause();
  const bool stalls = std::max(silence - alone, pauses_.usual_pause() - usual) >= 2 * least_pause;
  return stalls && alone >= frames_missing_in_long * recent_spacing() && alone > 2 * std::max(usual, least_pause);
}

bool SilenceWatch::would_miss_many(int64_t recent, Nanos silence) const {
  return recent * silence >= frames_missing_each_way * recent_time();
}

bool SilenceWatch::is_blink(Nanos silence) const {
  if (silence < least_blink || recent_time() < least_busy_time) return false;
  const int64_t missing = silence / std::max(recent_spacing(), 1ns);
  const bool both_ways = would_miss_many(std::ranges::min(recent_by_direction_), silence);
  // Nothing else would show what a dark fibre misses, so any hole in one counts that chance does not explain.
  return (kind_.is_fibre || missing >= (both_ways ? frames_missing_in_long : frames_missing_in_short)) &&
         silence > short_pause_factor * brief_pauses_.usual_pause() && clumps_in(silence) >= frames_missing_in_long;
}

bool SilenceWatch::may_be_a_flap(Nanos silence) const {
  const bool both_ways = would_miss_many(std::ranges::min(recent_by_direction_), silence);
  return silence >= (both_ways || kind_.is_fibre ? least_pause : least_one_way_pause) &&
         silence >= frames_missing_in_long * recent_spacing();
}

double SilenceWatch::clumps_in(Nanos time) const {
  const int64_t millis = recent_time() / 1ms + 1;
  const int64_t empty = std::max<int64_t>(millis - recent_millis_, 1);
  return std::log(static_cast<double>(millis) / static_cast<double>(empty)) * static_cast<double>(time / 1us) / 1e3;
}

Nanos SilenceWatch::overdue_after() const {
  if (!first_frame_) return longest_start;
  const bool has_heard_hello = std::min(first_hello_, first_beat_) <= last_frame_;
  // A dead port gets the odd stray frame.
  if (!has_heard_hello && ticks_seen_ < ticks_in_a_rhythm) return least_overdue;
  // A busy tap whose writer stalls just after its start has shown no more than one burst.
  const bool may_be_busy = kind_.is_stream && std::cmp_greater_equal(recent_frames_, frames_in_a_burst);
  const bool is_young = ticks_seen_ < ticks_in_a_rhythm || recent_time() < rate_window;
  // A whole tap may be a standby's, which hears nothing but slow hellos.
  if (is_young && !may_be_busy && has_heard_hello) return longest_first_gap;
  // The beats may be the measured packets, of which two in a row may be lost. But a stream's writer may be stalled.
  const Nanos usual = sparse_gaps_.usual_pause();
  return std::max(least_overdue, kind_.is_stream ? 2 * usual : 3 * usual + usual / 2);
}

void SilenceWatch::watch_from(Nanos time) {
  if (!std::exchange(is_watching_, true)) last_frame_ = time - 1ns;
}

void SilenceWatch::list_unproven(Nanos until, std::vector<packet::Impairment>& out) {
  if (!first_frame_ || ticks_seen_ >= ticks_in_a_rhythm || first_beat_ > last_frame_ || first_hello_ <= last_frame_)
    return;
  const Nanos begin = std::max(unproven_until_, *first_frame_);
  unproven_until_ = std::max(begin, until);
  if (begin < until) out.push_back({begin, until - 1ns, mere_pause});
}

void SilenceWatch::report(Nanos until, std::vector<packet::Impairment>& out) {
  const Nanos begin = std::max(last_frame_ + 1ns, reported_until_);
  reported_until_ = std::max(reported_until_, until);
  if (begin < reported_until_) out.push_back({begin, reported_until_ - 1ns, Reason::tap_silent});
}

void SilenceWatch::judge_pause(Nanos until, std::vector<packet::Impairment>& out) {
  const Nanos silence = until - last_frame_;
  const bool was_overdue = reported_until_ > last_frame_ || silence > overdue_after();
  const bool is_flapping = silence > least_overdue / 2 && !busy_spacing() && resumed_spacing();
  const std::optional<Nanos> tolerated = silence >= least_pause ? tolerance() : std::nullopt;
  const Nanos alone = tolerated ? time_alone(until) : 0ns;
  const bool suspect = tolerated && (silence > *tolerated || is_dark_among_stalls(silence, alone));
  if (silence > least_overdue / 2 && !is_flapping) sparse_gaps_.add(until, silence, suspect || was_overdue);
  if (suspect || was_overdue) report(until, out);
  if (suspect) return_ = {until, busy_spacing().value_or(return_ ? return_->spacing_before : 0ns)};
  const bool after_burst = std::cmp_greater_equal(recent_frames_, frames_in_a_burst) &&
                           (silence >= frames_in_a_burst * recent_spacing() || (kind_.is_fibre && is_blink(silence)));
  // An idle spell says nothing about the rhythm of the traffic that follows it.
  if (after_burst && silence <= most_tolerance) {
    if (silence >= least_pause) pauses_.add(until, silence, suspect);
    if (alone >= least_pause) lone_pauses_.add(until, alone, suspect);
    const bool blink = !suspect && silence <= long_silence && is_blink(silence);
    if (blink) blinks_.push_back(blink_until(until));
    brief_pauses_.add(until, silence, suspect || blink);
    if (!suspect && may_be_a_flap(silence)) out.push_back({last_frame_ + 1ns, until - 1ns, mere_pause});
  }
  if (suspect) distrust_pause(last_frame_, until);
  if (silence > long_silence) flowing_since_ = until;
}

void SilenceWatch::distrust_pause(Nanos begin, Nanos end) {
  if (begin - flowing_since_ > most_tolerance) steady_until_ = begin;
  flowing_since_ = std::max(flowing_since_, end);
  // A bursty tap's first pauses are reported too, and it has no other way to show its habit.
  const bool may_be_bursty = steady_until_ < end - rhythm_window;
  for (Habit* habit : {&pauses_, &brief_pauses_, &lone_pauses_}) habit->distrust(end, may_be_bursty);
}

SilenceWatch::Blink SilenceWatch::blink_until(Nanos end) const {
  const Nanos silence = end - last_frame_;
  const int64_t missing = silence / std::max(recent_spacing(), 1ns);
  const auto enough = static_cast<int64_t>(clumps_after_a_blink * static_cast<double>(missing) / clumps_in(silence));
  Blink blink{last_frame_, end, end + silence, missing, std::max(enough, missing / 2)};
  // So large a hole is suspect in one direction alone.
  if (missing >= frames_missing_in_short) return blink;
  for (size_t way = 0; way < 2; ++way) {
    if (recent_sampled_[way] * longest_wait_for_samples < samples_missing_in_a_stop * recent_time()) continue;
    blink.awaited[way] = true;
    blink.wait = std::max(blink.wait, samples_missing_in_a_stop * recent_time() / recent_sampled_[way]);
  }
  return blink;
}

bool SilenceWatch::goes_on_as_before(const Blink& blink) const {
  // One clump may hold enough frames, though the traffic has ebbed.
  const bool is_as_dense = 3 * blink.millis_after * recent_time() >= 2 * recent_millis_ * (blink.end - blink.begin);
  return is_as_dense && blink.frames_after >= blink.frames_expected &&
         4 * blink.frames_after < 7 * blink.frames_missing;
}

void SilenceWatch::judge_blinks(Nanos now, std::vector<packet::Impairment>& out) {
  for (Blink& blink : blinks_)
    blink.is_as_before = blink.is_as_before || (blink.judged_at <= now && goes_on_as_before(blink));
  std::erase_if(blinks_, [&](const Blink& blink) {
    if (!blink.is_as_before) return blink.judged_at <= now;
    // If one direction has stopped, the hole is the other's alone. A tap that goes dark again cannot show that.
    const bool is_dark_again = now - last_frame_ > std::max(least_pause, blink.wait / 4);
    if ((blink.awaited[0] || blink.awaited[1]) && !is_dark_again) return last_frame_ > blink.end + blink.wait;
    out.push_back({blink.begin + 1ns, blink.end - 1ns, Reason::tap_silent});
    distrust_pause(blink.begin, blink.end);
    if (blink.end - blink.begin >= least_pause) reported_blinks_.add(blink.end, blink.end - blink.begin, false);
    return true;
  });
}

void SilenceWatch::add(const Tick& tick, std::vector<packet::Impairment>& out) {
  watch_from(tick.stamp);
  if (tick.frames == 0) return;
  if (!first_frame_) {
    if (tick.stamp - last_frame_ > longest_start) report(tick.stamp, out);
    first_frame_ = flowing_since_ = last_frame_ = tick.stamp;
  }
  list_unproven(tick.stamp, out);
  judge_blinks(tick.stamp, out);
  if (tick.stamp - last_frame_ >= least_brief_pause) judge_pause(tick.stamp, out);
  for (Blink& blink : blinks_) {
    blink.frames_after += tick.frames;
    blink.millis_after += tick.stamp / 1ms != last_frame_ / 1ms ? 1 : 0;
    for (size_t way = 0; way < 2; ++way) blink.awaited[way] = blink.awaited[way] && tick.by_direction[way] == 0;
  }
  last_frame_ = std::max(last_frame_, tick.last);
  ++ticks_seen_;
  if (return_) return_->frames += tick.frames;
  if (return_ && last_frame_ - return_->at > rate_window) return_.reset();
  const auto count = [this](const Tick& counted, int64_t sign) {
    recent_frames_ += sign * counted.frames;
    for (size_t way = 0; way < 2; ++way) {
      recent_by_direction_[way] += sign * counted.by_direction[way];
      recent_sampled_[way] += counted.by_direction[way] > 0 ? sign : 0;
    }
    recent_answers_ += sign * counted.answers;
    recent_new_senders_ += sign * counted.new_senders;
  };
  // The end of a block of frames may cut a millisecond in two.
  const auto are_apart = [](const Tick& one, const Tick& other) { return one.stamp / 1ms != other.stamp / 1ms; };
  recent_millis_ += recent_.empty() || are_apart(recent_.back(), tick) ? 1 : 0;
  count(recent_.emplace_back(tick), 1);
  for (; !recent_.empty() && recent_.front().stamp < last_frame_ - rate_window; recent_.pop_front()) {
    recent_millis_ -= recent_.size() == 1 || are_apart(recent_[0], recent_[1]) ? 1 : 0;
    count(recent_.front(), -1);
  }
  for (Habit* habit : {&pauses_, &brief_pauses_, &lone_pauses_, &reported_blinks_})
    habit->forget_before(last_frame_ - habit_window);
  sparse_gaps_.forget_before(last_frame_ - rhythm_window);
}

Nanos SilenceWatch::advance(std::span<const Tick> ticks, Nanos through, std::optional<Nanos> awaited_from,
                            Nanos harmless, std::vector<packet::Impairment>& out) {
  for (const Tick& tick : ticks) add(tick, out);
  std::erase_if(others_, [this](const Tick& tick) {
    return tick.stamp <= last_frame_ || tick.stamp > last_frame_ + longest_short_pause;
  });
  list_unproven(through, out);
  judge_blinks(through, out);
  if (!blinks_.empty()) return blinks_.front().begin + 1ns;
  if (!is_watching_) return through;
  const std::optional<Nanos> tolerated = tolerance();
  if (tolerated && through - last_frame_ <= *tolerated) return std::min(through, last_frame_ + 1ns);
  if (const Nanos patience = overdue_after(); !tolerated && through - last_frame_ <= patience) {
    // The tap would vouch for this silence, so a stalled writer's frames are waited for, even a standby's.
    if (kind_.is_stream) return std::min(through, awaited_from.value_or(through));
    return patience > least_overdue ? through : std::min(through, last_frame_ + harmless);
  }
  const bool is_standby = kind_.has_partner && through - last_frame_ > standby_after;
  const Nanos until = awaited_from && !is_standby ? std::clamp(*awaited_from, last_frame_, through) : through;
  report(until, out);
  return until;
}

}  // namespace sojourn::probe
