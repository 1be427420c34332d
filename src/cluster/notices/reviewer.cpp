#include "cluster/notices/reviewer.h"

#include <spdlog/spdlog.h>

#include "cluster/notices/unscouted.h"
#include "config/stages.h"
#include "match/notices/unchecked.h"

namespace sojourn::cluster {
namespace {

constexpr Format review_format{"a tap's review", 1};
const std::string key_prefix = "review/";

constexpr Nanos look_period = 100ms;
constexpr Nanos retry_period = 500ms;
/// Well within the time for which a status lists a path that has passed.
constexpr Nanos logging_period = 10s;
/// Input that has just come shows in every collector's condition within this time.
constexpr Nanos news_time = 400ms;
/// A second this young can still be final on time, or nearly, so it waits for no silent probe.
constexpr Nanos young_age = 13s;
/// A probe that is not heard may be about to return too, or to be replayed next. It is waited for until no old input
/// has come for `lull`, and no longer than `patience_with_silence`.
constexpr Nanos lull = 5s;
constexpr Nanos patience_with_silence = 30s;
/// For the backlog of a probe that is heard, and for collectors to read it.
constexpr Nanos review_patience = 5min;
/// A short outage is to be final within a minute of its end, however long another site takes to catch up.
constexpr Nanos recent_age = 10min;
constexpr Nanos patience_of_recent = 30s;
/// A probe that is never further behind than this is still live, as when it changes collectors. Its seconds wait only
/// while they can be final on time.
constexpr Nanos longest_live_lag = 6s;
constexpr Nanos live_deadline = 7s;
/// By this long after a second, whoever has yet to scout the next one says so.
constexpr Nanos scouting_time = 3s;
constexpr Nanos longest_handover = 5s;
constexpr Nanos lag_check_period = 250ms;
/// What passes a tap this many seconds before or after a second can put that in doubt.
constexpr Second notice_reach = 3;
/// The same, for a notice that reaches a live probe within the loss wait.
constexpr Second live_notice_reach = 1;
/// A notice is backdated by this much.
constexpr Second notice_lead = 2;
/// Scouting reads this far back, to tell slow packets from missed ones.
constexpr Second look_back = 15;
/// A review keeps what lies this close to the seconds that are being written, which is far more than a spool holds.
constexpr Second kept_seconds = 24h / 1s;
/// etcd limits a transaction to 128 operations and 1.5 MiB.
constexpr size_t most_reads = 120;
constexpr size_t most_swaps = 64;
constexpr size_t most_swapped_bytes = 128 << 10;
/// A collector reads all reviews this often while it writes any, so that it can write back what etcd may lose.
constexpr Nanos busy_survey_period = 10s;
constexpr Nanos idle_survey_period = 1h;
/// A removed probe's last seconds may still be waiting for another site's.
constexpr Nanos kept_after_removal = 7 * 24h;

std::string key_of(config::ProbeId probe) { return fmt::format("{}{}", key_prefix, probe); }

/// The first second that the packets of `second` can put in doubt. A clock that is seconds behind shows only that much
/// later, which the `recent` seconds cannot wait for.
Second first_in_doubt(Second second, SlotRange recent) {
  return second - (recent.contains(second) ? notice_reach : look_back);
}

/// Of a backlog that `is_held_back`, the later slots come only once the earlier seconds are final.
RangeSet within_reach_of(const RangeSet& slots, SlotRange recent, bool is_held_back) {
  RangeSet seconds;
  for (const SlotRange range : slots) {
    const Second first = second_of(range.begin);
    seconds.add({is_held_back ? first - live_notice_reach : first_in_doubt(first, recent),
                 second_of(range.end - 1) + look_back + notice_reach + 1});
  }
  return seconds;
}

SlotRange in_live_reach_of(SlotRange seconds) {
  return {seconds.begin - live_notice_reach, seconds.end + notice_reach};
}

RangeSet checked_by(const RangeSet& slots) {
  RangeSet seconds;
  for (const SlotRange range : slots) seconds.add({second_of(range.begin) - notice_lead, second_of(range.end - 1) + 1});
  return seconds;
}

RangeSet seconds_in(const match::Review& review) {
  RangeSet seconds;
  for (const auto& [doubt, doubted] : review.doubts) seconds |= doubted;
  return seconds;
}

/// By the probe's own word. Collectors that had them may have deleted them since.
SlotRange acknowledged_slots(const Reviewer::Parts& parts, config::ProbeId probe, const RangeSet& known) {
  constexpr Nanos status_travels = 1s;
  const ProbeLiveness::Heard* heard = parts.liveness.heard(probe);
  if (heard == nullptr || known.empty()) return {};
  const Slot sealed = slot_at(parts.peers.wall_now() - (parts.loop.steady_now() - heard->at) - status_travels);
  return {earliest_slot, heard->status.oldest_unacknowledged.value_or(std::min(known.hull().end, sealed))};
}

}  // namespace

std::optional<std::pair<config::ProbeId, match::Review>> review_in(const std::string& value) {
  auto entry = unpack<std::pair<config::ProbeId, match::Review>>(review_format, Bytes(value.begin(), value.end()));
  if (entry) return std::move(*entry);
  spdlog::warn("{}; it will be made again", entry.error().message);
  return std::nullopt;
}

bool Reviewer::is_closed(config::ProbeId probe, Second second) const {
  const auto review = reviews_->find(probe);
  return review != reviews_->end() && review->second.closed.contains(second);
}

void Reviewer::file(config::ProbeId probe, const batch::Notice& notice) { unfiled_[probe].add(notice); }

void Reviewer::want(config::ProbeId probe, Second second, bool in_touch) {
  if (is_closed(probe, second)) return;
  // One such lane shows that the probe itself was in touch, so its other lanes too wait only because scouts were late.
  if (in_touch) in_touch_[probe].add(second);
  if (wanted_[probe].contains(second)) return;
  wanted_[probe].add(second);
  stirred_at_ = parts_.loop.steady_now();
  if (waits_.empty() || stirred_at_ - waits_.back().since > 1s) waits_.push_back({stirred_at_});
  waits_.back().seconds.add(second);
}

RangeSet Reviewer::unfiled_seconds() const {
  RangeSet seconds;
  for (const auto& [probe, review] : unfiled_) seconds |= seconds_in(review);
  return seconds;
}

RangeSet Reviewer::wanted_for(Nanos time) const {
  RangeSet seconds;
  for (const Wait& wait : waits_) {
    if (parts_.loop.steady_now() - wait.since >= time) seconds |= wait.seconds;
  }
  return seconds;
}

SlotRange Reviewer::younger_than(Nanos age) const {
  return {second_of(slot_at(parts_.peers.wall_now() - age)), latest_slot};
}

void Reviewer::note_backlogs() {
  const Nanos now = parts_.loop.steady_now();
  next_lag_check_ = now + lag_check_period;
  const Slot oldest_live = slot_at(parts_.peers.wall_now() - longest_live_lag);
  const Second present = younger_than(0s).begin;
  for (const config::Probe& probe : parts_.agreement.timeline()->newest()->probes) {
    const ProbeLiveness::Heard* heard = parts_.liveness.heard(probe.id);
    if (heard == nullptr || now - heard->at > longest_live_lag ||
        heard->status.oldest_unacknowledged.value_or(latest_slot) < oldest_live)
      backlog_ends_[probe.id] = present + 1;
  }
}

void Reviewer::note_scouts() {
  const Nanos now = parts_.loop.steady_now();
  ShardSet led = parts_.peers.condition().acting;
  for (const Peer* peer : parts_.peers.all()) led |= peer->reachable ? peer->condition.acting : 0;
  if (led == all_shards) all_led_at_ = now;
  if (led != all_shards && now - all_led_at_ < longest_handover) unled_at_ = now;
  // What a shard's last collector left unread is in nobody's condition until the next has looked at it.
  if (now - unled_at_ >= news_time) unscouted_ = awaiting_scouts_ = awaiting_late_scouts_ = awaiting_owed_scouts_ = {};
  unscouted_ |= unfiled_seconds();
  const auto include = [&](const Condition& condition) {
    // A calm collector scouts young seconds ahead of its backlog. One that was overloaded leaves what it shed for
    // later.
    const SlotRange owed = younger_than(condition.load.thinning.steps > 0 ? review_patience : longest_live_lag);
    const Unscouted unscouted = Unscouted::from_a_beat(condition.unscouted);
    unscouted_ |= unscouted.all;
    for (const SlotRange seconds : unscouted.all) {
      awaiting_scouts_.add(in_live_reach_of(seconds));
      if (condition.load.strained || seconds.end > owed.begin) awaiting_late_scouts_.add(in_live_reach_of(seconds));
    }
    for (const SlotRange seconds : unscouted.owed) awaiting_owed_scouts_.add(in_live_reach_of(seconds));
  };
  include(parts_.peers.condition());
  for (const Peer* peer : parts_.peers.all()) {
    if (peer->reachable) include(peer->condition);
  }
}

bool Reviewer::has_one_stage(config::ProbeId probe) const {
  const config::Network& network = *parts_.agreement.timeline()->newest();
  return network.probe(probe) != nullptr && config::has_one_stage(network, network.probe(probe)->site);
}

RangeSet Reviewer::closable_for(config::ProbeId probe) const {
  SlotRange due{younger_than(young_age).begin, younger_than(live_deadline).begin};
  if (backlog_ends_.contains(probe)) due.begin = std::max(due.begin, backlog_ends_.at(probe));
  RangeSet closable = closable_ | (due - awaiting_late_scouts_);
  if (in_touch_.contains(probe)) {
    const RangeSet scouted = in_touch_.at(probe) - younger_than(scouting_time) - awaiting_owed_scouts_;
    closable |= has_one_stage(probe) ? scouted - soon_checked_ : scouted;
  }
  return wanted_.contains(probe) ? wanted_.at(probe) & closable : RangeSet();
}

RangeSet Reviewer::scouted_seconds() {
  const Nanos now = parts_.loop.steady_now();
  const RangeSet wanted = wanted_for(0ns);
  unchecked_.clear();
  soon_checked_ = {};
  if (wanted.empty() || parts_.agreement.held() == 0) return {};
  const SlotRange slots{first_slot_of(wanted.hull().begin - notice_reach - look_back),
                        first_slot_of(wanted.hull().end + look_back)};
  const SlotRange young = younger_than(young_age);
  const bool is_held_back = parts_.intake.holds_backlogs_back();
  RangeSet coming;
  RangeSet unheard;
  const Coverage::Vantage vantage = parts_.coverage.vantage(std::countr_zero(parts_.agreement.held()));
  for (const auto& [site, probes] : parts_.agreement.timeline()->sites()) {
    for (const auto& [probe, usable] : parts_.coverage.site(vantage, site)->probes) {
      // A batch that has come need never be usable in this one shard, which may not read it.
      RangeSet unreported = slots - usable.covered - usable.known;
      if (!unreported.empty()) unreported -= acknowledged_slots(parts_, probe, usable.known);
      if (unreported.empty() || usable.may_resume || parts_.agreement.timeline()->newest()->probe(probe) == nullptr)
        continue;
      const bool is_heard = !parts_.liveness.origins_in_touch(probe).empty();
      (is_heard ? coming : unheard) |= within_reach_of(unreported, young, is_held_back);
      const RangeSet unchecked = checked_by(unreported) & wanted;
      if (!unchecked.empty()) unchecked_[site] |= unchecked;
      if (is_heard) soon_checked_ |= unchecked;
    }
  }
  if (!(coming & wanted).empty()) stirred_at_ = now;
  RangeSet held_up = now - stirred_at_ < lull ? unheard - wanted_for(patience_with_silence) : RangeSet();
  held_up -= young;
  if (!unscouted_.empty()) held_up.add({first_in_doubt(unscouted_.hull().begin, young), latest_slot});
  return wanted - coming - held_up;
}

void Reviewer::log_passings() {
  next_logging_ = parts_.loop.steady_now() + logging_period;
  const Second present = second_of(slot_at(parts_.peers.wall_now()));
  passings_.forget_before(present - kept_seconds);
  for (const config::Probe& probe : parts_.agreement.timeline()->newest()->probes) {
    if (const ProbeLiveness::Heard* heard = parts_.liveness.heard(probe.id))
      passings_.note(probe.id, heard->status.passing, present);
  }
}

void Reviewer::tick() {
  const Nanos now = parts_.loop.steady_now();
  if (now >= next_logging_ && parts_.agreement.founded()) log_passings();
  if (now >= next_lag_check_ && parts_.agreement.founded()) note_backlogs();
  note_scouts();
  const bool has_upkeep = !lost_.empty() || now - surveyed_at_ >= idle_survey_period;
  if ((wanted_.empty() && unfiled_.empty() && !has_upkeep) || now < next_look_) return;
  next_look_ = now + look_period;
  RangeSet scouted = scouted_seconds();
  scouted_ &= scouted;
  if (scouted_.empty() || now - scouted_since_ >= news_time) {
    closable_ |= std::exchange(scouted_, std::move(scouted));
    scouted_since_ = now;
  }
  // Input is deleted only once it is final, so full disks cannot wait for more. Scouting takes no room.
  const RangeSet tired =
      parts_.intake.is_short_of_disks() ? wanted_for(0ns) : wanted_for(patience_of_recent) & younger_than(recent_age);
  closable_ |= (tired - awaiting_scouts_) | wanted_for(review_patience);
  if (calling_ || now < next_call_ || !parts_.agreement.can_commit()) return;
  const auto must_wait = [this](const auto& entry) { return closable_for(entry.first).empty(); };
  if (has_upkeep || !unfiled_.empty() || !std::ranges::all_of(wanted_, must_wait)) read(next_turns());
}

/// Probes take turns, or the last would wait for as long as the first have news. Any room that is left goes to those
/// that must still wait here, since another collector may have closed their seconds.
std::vector<config::ProbeId> Reviewer::next_turns() const {
  std::set<config::ProbeId> probes = lost_;
  for (const auto& [probe, review] : unfiled_) probes.insert(probe);
  for (const auto& [probe, seconds] : wanted_) probes.insert(probe);
  std::vector<config::ProbeId> turns(probes.size());
  std::ranges::rotate_copy(probes, probes.upper_bound(last_turn_), turns.begin());
  if (turns.size() <= most_reads) return turns;
  std::ranges::stable_partition(turns, [this](config::ProbeId probe) {
    return lost_.contains(probe) || unfiled_.contains(probe) || !closable_for(probe).empty();
  });
  turns.resize(most_reads);
  return turns;
}

void Reviewer::read(std::vector<config::ProbeId> turns) {
  const Nanos now = parts_.loop.steady_now();
  const bool is_survey = std::exchange(wants_survey_, false) || now - surveyed_at_ >= busy_survey_period;
  std::vector<std::string> keys(turns.size());
  std::ranges::transform(turns, keys.begin(), key_of);
  auto done = [this, is_survey, turns = std::move(turns)](const Result<Registry::Entries>& entries) {
    if (entries) return write(*entries, turns, is_survey);
    calling_ = false;
    next_call_ = parts_.loop.steady_now() + retry_period;
    // etcd may come back empty. But a survey may also fail for its size, and must not then hold up the writes.
    wants_survey_ = !is_survey;
  };
  calling_ = true;
  if (!is_survey) return parts_.registry.read_keys(std::move(keys), std::move(done));
  surveyed_at_ = now;
  parts_.registry.read(key_prefix, std::move(done));
}

bool Reviewer::has_expired(config::ProbeId probe, const match::Review& review) const {
  const SlotRange kept = younger_than(kept_after_removal);
  const auto keeps_it = [&](const Era& era) {
    return era.seconds.end > kept.begin && era.network->probe(probe) != nullptr;
  };
  return std::ranges::none_of(parts_.agreement.timeline()->eras(), keeps_it) && !wanted_.contains(probe) &&
         !unfiled_.contains(probe) && !(review.closed | seconds_in(review)).overlaps(kept);
}

std::vector<Swap> Reviewer::survey(const Registry::Entries& entries, match::Reviews& reviews) {
  std::vector<Swap> deletions;
  lost_.clear();
  std::erase_if(reviews, [&](const auto& entry) {
    const auto saved = entries.find(key_of(entry.first));
    if (!has_expired(entry.first, entry.second)) {
      // A new etcd has no reviews. The lanes that gave their notices may be final, and would never be scouted again.
      if (saved == entries.end() && entry.second != match::Review()) lost_.insert(entry.first);
      return false;
    }
    if (saved != entries.end()) deletions.push_back({{*saved}, {{saved->first, std::nullopt}}});
    backlog_ends_.erase(entry.first);
    return true;
  });
  return deletions;
}

match::Review Reviewer::updated(config::ProbeId probe, match::Review review, const batch::Passings& passings) const {
  const match::Review before = review;
  RangeSet touched = wanted_.contains(probe) ? wanted_.at(probe) : RangeSet();
  if (const auto unfiled = unfiled_.find(probe); unfiled != unfiled_.end()) {
    for (const auto& [doubt, doubted] : unfiled->second.doubts) review.add(doubt, doubted);
    touched |= seconds_in(unfiled->second);
  }
  if (const RangeSet closing = closable_for(probe); !closing.empty()) {
    // Saved input that nobody has read may show a leak, so these seconds give no loss.
    review.add({batch::Notice::Kind::seems_to_miss}, closing & awaiting_scouts_ & wanted_for(review_patience));
    for (const auto& [site, seconds] : unchecked_) {
      if (has_one_stage(probe) && site != parts_.agreement.timeline()->newest()->probe(probe)->site)
        review.add(match::unchecked_by(site), closing & seconds);
    }
    review.close(closing, batch::vias_of(*parts_.agreement.timeline()->newest(), passings, probe));
  }
  if (review != before && !lost_.contains(probe))
    review.keep({touched.hull().begin - kept_seconds, touched.hull().end + kept_seconds});
  return review;
}

void Reviewer::write(const Registry::Entries& entries, std::span<const config::ProbeId> turns, bool is_survey) {
  match::Reviews known = *reviews_;
  std::set<config::ProbeId> saved;
  for (const auto& [key, value] : entries) {
    if (auto entry = review_in(value)) known[*saved.insert(entry->first).first] = std::move(entry->second);
  }
  std::vector<Swap> deletions = is_survey ? survey(entries, known) : std::vector<Swap>();

  RangeSet closable;
  for (const config::ProbeId probe : turns) closable |= closable_for(probe);
  log_passings();
  const batch::Passings passings = closable.empty() ? batch::Passings() : passings_.since(closable.hull().begin);
  std::vector<Swap> swaps;
  std::vector<std::pair<config::ProbeId, match::Review>> written;
  size_t bytes = 0;
  const auto has_room = [&] { return swaps.size() < most_swaps && bytes < most_swapped_bytes; };
  for (const config::ProbeId probe : turns) {
    if (!has_room()) break;
    last_turn_ = probe;
    if (saved.contains(probe)) {
      lost_.erase(probe);
    } else if (known[probe] != match::Review()) {
      wants_survey_ |= lost_.insert(probe).second;
    }
    match::Review review = updated(probe, known[probe], passings);
    if (review == known[probe] && !lost_.contains(probe)) continue;
    const std::string key = key_of(probe);
    const auto before = entries.contains(key) ? std::optional(entries.at(key)) : std::nullopt;
    const Bytes value = pack(review_format, written.emplace_back(probe, std::move(review)));
    swaps.push_back({{{key, before}}, {{key, std::string(text_of(value))}}});
    bytes += value.size() + (before ? before->size() : 0);
  }
  // Those that do not fit wait for the next survey.
  for (; !deletions.empty() && has_room(); deletions.pop_back())
    bytes += entries.at(swaps.emplace_back(std::move(deletions.back())).writes.begin()->first).size();
  learn(std::move(known));
  calling_ = !swaps.empty();
  if (!calling_) return;
  parts_.registry.swap(std::move(swaps), [this, written = std::move(written)](const Result<std::vector<bool>>& landed) {
    calling_ = false;
    // Whatever is not known to have landed is read and tried again.
    match::Reviews reviews = *reviews_;
    for (size_t index = 0; landed && index < written.size(); ++index) {
      if ((*landed)[index]) reviews[written[index].first] = written[index].second;
    }
    learn(std::move(reviews));
  });
}

void Reviewer::learn(match::Reviews reviews) {
  for (auto& [probe, unfiled] : unfiled_) {
    for (auto& [doubt, seconds] : unfiled.doubts) seconds -= reviews[probe].covered(doubt);
    unfiled.keep(all_time);
  }
  std::erase_if(unfiled_, [](const auto& entry) { return entry.second.doubts.empty(); });
  RangeSet still_wanted;
  for (auto& [probe, seconds] : wanted_) still_wanted |= seconds -= reviews[probe].closed;
  std::erase_if(wanted_, [](const auto& entry) { return entry.second.empty(); });
  for (auto& [probe, seconds] : in_touch_) seconds -= reviews[probe].closed;
  std::erase_if(in_touch_, [](const auto& entry) { return entry.second.empty(); });
  closable_ &= still_wanted;
  scouted_ &= still_wanted;
  for (Wait& wait : waits_) wait.seconds &= still_wanted;
  std::erase_if(waits_, [](const Wait& wait) { return wait.seconds.empty(); });
  reviews_ = std::make_shared<const match::Reviews>(std::move(reviews));
}

}  // namespace sojourn::cluster
