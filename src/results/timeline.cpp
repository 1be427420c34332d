#include "results/timeline.h"

#include <algorithm>
#include <ranges>

namespace sojourn::results {
namespace {

/// No true one comes near the cut, which keeps sums of damaged ones from overflowing.
Second read_duration(ByteReader& in) { return static_cast<uint32_t>(in.varint()); }

}  // namespace

// Lists do not say which of the unsampled packets were a watch's.
Health health_of(const match::WatchTally& watch) {
  // It was thinned to no sample, so its path's state says nothing of it.
  if (watch.sent == 0 && watch.one_in > 1) return Health::unclear;
  const Health health = health_of(
      Fates{.sent = watch.sent, .delivered = watch.delivered, .lost = watch.lost, .untold = watch.one_in > 1});
  return health == Health::unclear ? Health::silent : health;
}

void Timeline::add(Second time, const Fates& fates) {
  const Health health = health_of(fates);
  states_.add(time, health, std::max(fates.lost, fates.vanished), fates.relieves);
  if (fates.is_old && health != Health::silent) old_until_ = std::max(old_until_, std::optional(time + 1));
}

void Timeline::add_watch(Second time, const match::WatchTally& watch) {
  const Health health = health_of(watch);
  if (health == Health::silent) return;
  WatchedSeconds& own = watch_with(watch.id);
  own.states.add(time, health, watch.lost);
  if (health != Health::good && health != Health::unclear) own.failures.push_back({time, watch.sent, watch.lost});
}

void Timeline::add(const Timeline& other) {
  states_.add(other.states_);
  for (const WatchedSeconds& more : other.watches_) {
    WatchedSeconds& own = watch_with(more.id);
    own.states.add(more.states);
    own.failures.insert(own.failures.end(), more.failures.begin(), more.failures.end());
  }
  old_until_ = std::max(old_until_, other.old_until_);
  unrecorded_ += other.unrecorded_;
}

WatchedSeconds& Timeline::watch_with(uint32_t id) {
  const auto place = std::ranges::lower_bound(watches_, id, {}, &WatchedSeconds::id);
  return place != watches_.end() && place->id == id ? *place : *watches_.insert(place, WatchedSeconds{id});
}

void Timeline::settle() {
  states_.settle();
  for (WatchedSeconds& watch : watches_) {
    watch.states.settle();
    std::ranges::sort(watch.failures, {}, &WatchedSeconds::Failure::time);
  }
}

bool Timeline::is_all_old() const { return !empty() && states_.minutes().back().heard_until() <= old_until_; }

bool Timeline::is_ailing_before(Second time) const {
  for (const Minutes& run : std::views::reverse(states_.minutes())) {
    const uint64_t earlier = (uint64_t{1} << std::clamp<Second>(time - run.start(), 0, Minutes::length)) - 1;
    const uint64_t ailing = (run.failed | (run.vanished & run.proven)) & earlier;
    if (const uint64_t good = run.good & earlier; (good | ailing) != 0) return ailing > good;
  }
  return false;
}

bool Timeline::is_deserted_during(SlotRange time) const {
  const SecondStates during = states_.within(time);
  if (states_.within({time.begin - longest_silence, time.begin}).empty()) return false;
  for (const Minutes& run : std::views::reverse(during.minutes())) {
    if (const uint64_t deserted = run.unclear & run.proven; (run.good | deserted) != 0) return deserted > run.good;
  }
  return false;
}

Timeline Timeline::after(const RangeSet& left_out, const Timeline& there) const {
  Timeline all;
  all.states_ = states_;
  all.old_until_ = old_until_;
  all.add(there);
  all.settle();
  Timeline marked = *this;
  for (const SlotRange& range : left_out) {
    if (states_.silent_among(SlotRange{range.end, range.end + 1}).empty()) continue;
    if (all.is_ailing_before(range.end)) {
      marked.add(range.end, {.vanished = least_proof, .is_old = all.is_all_old()});
    } else if (all.is_deserted_during(range)) {
      marked.add(range.end, {.deserted = true});
    }
  }
  marked.settle();
  return marked;
}

Timeline Timeline::of(const WatchedSeconds& watch) const {
  Timeline own;
  own.states_ = watch.states.laid_over(states_, longest_silence);
  own.old_until_ = old_until_;
  own.unrecorded_ = unrecorded_;
  return own;
}

Reckoning Timeline::reckon(Second end, OldRules old_rules, const RangeSet& left_out) const {
  const RangeSet cut = left_out.empty() ? RangeSet() : states_.silent_among(left_out);
  Reckoning reckoning;
  if (!old_until_ || empty()) {
    reckon_seconds(states_, end, cut, reckoning);
  } else if (is_all_old()) {
    reckoning = reckon_old_seconds(states_, end, cut, old_rules);
  } else {
    const SecondStates newer = states_.within({*old_until_, states_.minutes().back().heard_until()});
    const Minutes& first = newer.minutes().front();
    reckoning = reckon_old_seconds(states_.within({states_.minutes().front().start(), *old_until_}),
                                   first.start() + std::countr_zero(first.heard()), cut, old_rules);
    reckon_seconds(newer, end, cut, reckoning);
  }
  reckoning.sum.unrecorded = unrecorded_;
  return reckoning;
}

void Timeline::write(ByteWriter& out, Second time) const {
  out.varint(unrecorded_);
  states_.write(out, time);
  out.varint(old_until_ ? *old_until_ - time : 0);
  out.varint(watches_.size());
  for (const WatchedSeconds& watch : watches_) {
    out.fixed(watch.id);
    watch.states.write(out, time);
    out.varint(watch.failures.size());
    for (const auto& [second, sent, lost] : watch.failures) {
      out.varint(second - time);
      out.varint(sent);
      out.varint(lost);
    }
  }
}

void Timeline::read(ByteReader& in, Second time) {
  clear(static_cast<uint32_t>(in.varint()));
  states_.read(in, time);
  if (const Second old = read_duration(in); old > 0) old_until_ = time + old;
  for (size_t watches = in.count(); watches > 0 && !in.failed(); --watches) {
    WatchedSeconds& watch = watch_with(in.fixed<uint32_t>());
    watch.states.read(in, time);
    for (size_t left = in.count(); left > 0 && !in.failed(); --left)
      watch.failures.push_back({time + read_duration(in), in.varint(), in.varint()});
  }
}

void Timeline::read_old(ByteReader& in, Second time, bool with_vanished) {
  clear(static_cast<uint32_t>(in.varint()));
  states_.read(in, time, with_vanished);
  if (!empty()) old_until_ = states_.minutes().back().heard_until();
}

}  // namespace sojourn::results
