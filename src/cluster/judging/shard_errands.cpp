// How a shard's plans become errands, and what is done with their findings.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/blame.h"
#include "cluster/judging/shard_work.h"
#include "match/carriers.h"

namespace sojourn::cluster {
namespace {

/// Scouts that wait this long for a judge miss a call.
constexpr Nanos slow_errand = slot_length;
constexpr Nanos deputy_stays = 5s;
constexpr Second longest_errand = 30;
/// Lets a backlog that trickles in gather, and a batch that cannot be read be forgotten.
constexpr Nanos skimming_rest = 250ms;
constexpr Slot skimmed_at_once = 4 * slots_per_second;
constexpr size_t most_questions = 16'384;

void make_ready_to_commit(Finding& finding, const Era& era, const config::Network& newest, Level level) {
  for (const VerdictPtr& verdict : finding.verdicts) {
    if (verdict && finding.settled != 0)
      std::ranges::move(match::contradicted_routes(*verdict, newest), std::back_inserter(finding.contradictions));
  }
  encode_settled(finding, *era.network, level);
}

}  // namespace

/// What an errand takes off the loop, and brings back.
struct ShardWork::Trip {
  Work work{};
  uint32_t lane_index = 0;
  uint64_t number = 0;
  LanePlan::Share share;
  Docket docket;
  std::shared_ptr<Judge> judge;
  bool had_judge = false;
  bool keeps_judge = false;  ///< Even if it answers all questions.
  Findings findings;
  bool ran_out_of_time = false;
  std::optional<Nanos> took;  ///< Unset if it never began.
  size_t bytes_held = 0;
};

Bench* ShardWork::bench_for(Work work, LaneWork& lane) const {
  const Second first = *lane.queued_at.at(static_cast<size_t>(work));
  Bench* bench = work == Work::backlog ? &lane.backlog : first < lane.joined_from ? &lane.latecomers : &lane.live;
  if (work == Work::scouts) {
    if (lane.scouting_since) return nullptr;
    const Nanos now = context_.loop.steady_now();
    const bool is_held_up = now < lane.slow_until || now - lane.live.away_since.value_or(now) > slow_errand;
    // A judge holds one era's input, and must not be pulled back and forth between two.
    if (is_held_up || bench != &lane.live || open_->timeline().era_at(first).seconds.begin > outlook_.live_from)
      bench = &lane.deputy;
  }
  return bench->away_since ? nullptr : bench;
}

std::optional<std::pair<Second, uint32_t>> ShardWork::first_in_line(Work work) const {
  const std::optional<Second> skim = next_skim(work);
  if (!skim && line(work).empty()) return std::nullopt;
  if (!outbox_.can_judge() || (work == Work::backlog && outbox_.is_full() && outbox_.committing())) return std::nullopt;
  for (const auto& [second, index] : line(work)) {
    if (skim && *skim <= second) break;
    if (bench_for(work, *lane_at(index)) != nullptr) return std::pair(second, index);
  }
  return skim ? std::optional(std::pair(*skim, skims_index)) : std::nullopt;
}

Nanos ShardWork::cost_of(Work work, const LaneWork& lane) const {
  const auto kind = static_cast<size_t>(work);
  const auto live = static_cast<size_t>(Work::live);
  if (work != Work::backlog) return lane.costs.at(kind).value_or(context_.usual_costs.at(kind));
  return lane.costs.at(kind).value_or(lane.costs.at(live).value_or(context_.usual_costs.at(kind)));
}

std::optional<ErrandSource::Offer> ShardWork::offer(Work work) const {
  const auto first = acting_ ? first_in_line(work) : std::nullopt;
  if (!first) return std::nullopt;
  const auto [second, index] = *first;
  if (index == skims_index) return Offer{second, (work == Work::scouts ? live_skims_ : old_skims_).cost};
  LaneWork& lane = *lane_at(index);
  return Offer{second, cost_of(work, lane), work != Work::scouts && bench_for(work, lane)->was_slow};
}

Errand ShardWork::take(Work work, Nanos room) {
  const uint32_t index = first_in_line(work)->second;
  if (index == skims_index) return take_skims(work);
  const LanePtr lane = lanes_.at(index);
  Bench& bench = *bench_for(work, *lane);
  const Nanos cost = cost_of(work, *lane);
  const Second first = *lane->plan.next(work);
  const Second most =
      work == Work::scouts ? longest_errand : std::clamp<Second>(room / std::max(cost, 1ns), 1, longest_errand);
  const auto trip = std::make_shared<Trip>(Trip{work, index, ++errands_});
  const Second end = std::min({first + most, open_->timeline().era_at(first).seconds.end,
                               &bench == &lane->latecomers ? lane->joined_from : latest_slot});
  trip->share = lane->plan.take(work, {first, end});
  fill_in(*trip, *lane, bench);
  const Judge::Seat seat{open_->lanes()[index].lane, trip->docket.kept_from ? shelf_ : old_shelf_,
                         &bench != &lane->live};
  trip->had_judge = bench.judge != nullptr;
  trip->judge = bench.judge ? std::move(bench.judge) : std::make_shared<Judge>(context_.store, shard_, seat);
  bench.away_since = context_.loop.steady_now();
  if (work == Work::scouts) lane->scouting_since = lane->scouts_called_at;
  if (work == Work::live) live_in_hand_.insert(trip->share.seconds.hull().end - 1);
  line_up(index, *lane);

  const auto go = [&loop = context_.loop, shard = shard_, trip, level = context_.agreement.level(),
                   newest = context_.agreement.timeline()->newest()](const IsTimeUp& is_time_up) {
    const Nanos began = loop.steady_now();
    if (trip->work != Work::scouts) spdlog::trace("judging in shard {}", shard);
    trip->findings = trip->judge->work(trip->docket, is_time_up);
    for (Finding& finding : trip->findings.findings) make_ready_to_commit(finding, trip->docket.era, *newest, level);
    trip->bytes_held = trip->judge->bytes();
    if (!trip->keeps_judge && trip->findings.findings.size() == trip->docket.questions.size()) trip->judge = nullptr;
    trip->took = loop.steady_now() - began;
  };
  const auto come_back = [this, trip, lane, &bench] {
    note_findings(trip->findings);
    if (trip->number > first_valid_errand_) note_trip(*trip, *lane, bench);
  };
  return {index, work == Work::scouts ? cost : cost * trip->share.seconds.size(), go, come_back};
}

Docket ShardWork::docket_for(const SecondsByLaneIndex& seconds) const {
  RangeSet any;
  for (const auto& [index, asked] : seconds) any |= asked;
  Docket docket{.era = open_->timeline().era_at(any.hull().begin), .reviews = reviews()};
  any &= docket.era.seconds;
  for (const SlotRange range : any) {
    for (Second second = range.begin; second < range.end && docket.questions.size() < most_questions; ++second) {
      for (const auto& [index, asked] : seconds) {
        if (!asked.contains(second)) continue;
        const config::Lane lane = open_->lanes()[index].lane;
        docket.questions.push_back(
            {second, index, lane, static_cast<match::SegmentSet>(match::all_segments & ~final().at(lane, second))});
      }
    }
  }
  for (const auto& [index, asked] : seconds) {
    for (const Survey::Site& site : open_->survey().sites(index)) docket.input.try_emplace(site.id, site.input);
  }
  return docket;
}

void ShardWork::fill_in(Trip& trip, LaneWork& lane, const Bench& bench) const {
  const LanePlan::Share& share = trip.share;
  Docket& docket = trip.docket = docket_for({{trip.lane_index, share.seconds}});
  for (Question& question : docket.questions) {
    const bool is_judged = share.judged.contains(question.second);
    question.wanted &= is_judged ? ~outbox_.firm(question.second, trip.lane_index) : 0;
    question.needs_rows = share.with_rows.contains(question.second);
  }
  docket.deferrable = share.deferrable;
  if (&bench == &lane.backlog || &bench == &lane.latecomers) {
    docket.scouted = share.scouted;
    trip.keeps_judge = lane.plan.next(trip.work) == share.seconds.hull().end;
    return;
  }
  // The judge remembers what it has scouted, so that this costs next to nothing.
  docket.scouted = share.seconds;
  trip.keeps_judge = keeps_joins_;
  if (&bench == &lane.deputy) {
    docket.kept_from = lane.plan.kept_for_scouts_from();
    lane.deputy_left_at = context_.loop.steady_now();
  } else {
    docket.kept_from = lane.plan.kept_from(lane.joined_from);
    lane.joined_from = std::min(*docket.kept_from, share.seconds.hull().begin);
  }
}

void ShardWork::note_findings(const Findings& findings) {
  context_.intake.forget(findings.missing, findings.damaged);
  for (const match::TapNotice& notice : findings.notices) context_.notices->post(notice);
}

void ShardWork::note_trip(Trip& trip, LaneWork& lane, Bench& bench) {
  const Nanos now = context_.loop.steady_now();
  const size_t answered = trip.findings.findings.size();
  const bool is_awake = lane_at(trip.lane_index) == &lane;
  bench.was_slow = now - *std::exchange(bench.away_since, std::nullopt) > slow_errand;
  if (bench.was_slow && &bench == &lane.live) lane.slow_until = now + deputy_stays;
  if ((!trip.docket.kept_from || keeps_joins_) && (trip.took || trip.had_judge)) bench.judge = std::move(trip.judge);
  if (trip.took) {
    if (is_awake && &bench == &lane.live) live_bytes_ += trip.bytes_held - bench.bytes;
    bench.bytes = trip.bytes_held;
    const auto kind = static_cast<size_t>(trip.work);
    const Nanos cost =
        *trip.took / (trip.work == Work::scouts ? 1 : std::max<int64_t>(std::ssize(trip.findings.findings), 1));
    // A lane's cheap tries must not make its next one pass for cheap.
    lane.costs.at(kind) = std::max(cost, lane.costs.at(kind).value_or(0ns) * 3 / 4);
    context_.usual_costs.at(kind) += (cost - context_.usual_costs.at(kind)) / 8;
  }
  if (trip.work == Work::live) live_in_hand_.extract(trip.share.seconds.hull().end - 1);
  if (trip.work == Work::scouts) {
    const std::optional<Nanos> since = std::exchange(lane.scouting_since, std::nullopt);
    if (answered < trip.docket.questions.size()) lane.scouts_called_at = since;
  }
  lane.plan.note(trip.work, trip.share, trip.findings);
  open_->note_contents(std::move(trip.findings.contents));
  if (answered > 0) open_->note_read(trip.lane_index);
  for (Finding& finding : trip.findings.findings) take_in(std::move(finding), trip.number);
  if (is_awake) follow_plan(trip.lane_index, lane);
  note_if_free();
  if (trip.work != Work::scouts) context_.on_rows.raise();
}

void ShardWork::take_in(Finding finding, uint64_t errand) {
  for (const config::ProbeId probe : finding.unreviewed) {
    for (Second second = finding.review_seconds.begin; second < finding.review_seconds.end; ++second)
      context_.notices->reviewer().want(probe, second, finding.is_in_touch);
  }
  if (finding.is_deferred || finding.question.wanted == 0) return;
  const Nanos now = context_.loop.steady_now();
  for (int direction = 0; direction < 2 && finding.settled != 0; ++direction) {
    const std::string blame = std::exchange(finding.clock_blame[direction], {});
    for (const std::string_view fault : faults_in(blame))
      blame_[{finding.question.lane_index, direction}][kind_of_fault(fault)] = {std::string(fault), now};
  }
  for (std::string& sentence : std::exchange(finding.contradictions, {})) contradictions_[std::move(sentence)] = now;
  outbox_.add(std::move(finding), errand);
}

SlotRange ShardWork::old_slots() const {
  const Second live_from = outlook_.live_from;
  return {earliest_slot, open_->timeline().era_at(live_from).reach(live_from, Reach::quiet).begin};
}

std::optional<Second> ShardWork::next_skim(Work work) const {
  const Skimming& skims = work == Work::scouts ? live_skims_ : old_skims_;
  if (work == Work::live || skims.is_away || context_.loop.steady_now() < skims.rests_until) return std::nullopt;
  if (work == Work::scouts) return skims_called_at_ ? std::optional(earliest_slot) : std::nullopt;
  const RangeSet& unread = open_->quiet().unread();
  if (unread.empty() || !unread.overlaps(old_slots())) return std::nullopt;
  // Skims keep ahead, so that each lane which they wake has a long run.
  return second_of(unread.hull().begin) - longest_errand;
}

Errand ShardWork::take_skims(Work work) {
  Skimming& skimming = work == Work::scouts ? live_skims_ : old_skims_;
  SlotRange slots{old_slots().end, latest_slot};
  if (work == Work::scouts) {
    skimming_since_ = std::exchange(skims_called_at_, std::nullopt);
    skims_owed_from_ = latest_slot;
  } else {
    const RangeSet& unread = open_->quiet().unread();
    slots = {earliest_slot, std::min(unread.hull().begin + skimmed_at_once, slots.begin)};
    if (!unread.overlaps({slots.end, old_slots().end}))
      skimming.rests_until = context_.loop.steady_now() + skimming_rest;
  }
  skimming.is_away = true;
  const auto trip = std::make_shared<Trip>(Trip{work, skims_index, ++errands_});
  const auto go = [&loop = context_.loop, &store = context_.store, shard = shard_, trip,
                   skims = open_->quiet().skims(slots),
                   shelf = work == Work::scouts ? shelf_ : old_shelf_](const IsTimeUp& is_time_up) {
    const Nanos began = loop.steady_now();
    trip->findings = skim(store, shard, skims, *shelf, is_time_up);
    trip->took = loop.steady_now() - began;
    trip->ran_out_of_time = is_time_up();
  };
  const auto come_back = [this, trip, &skimming] {
    note_findings(trip->findings);
    if (trip->number < first_valid_errand_) return;
    skimming.is_away = false;
    skimming.cost = trip->took.value_or(skimming.cost);
    if (!trip->findings.missing.empty()) skimming.rests_until = context_.loop.steady_now() + 2 * skimming_rest;
    open_->note_contents(std::move(trip->findings.contents));
    if (trip->work == Work::scouts) {
      const Nanos since = *std::exchange(skimming_since_, std::nullopt);
      if (!trip->took || trip->ran_out_of_time) call_for_skims(since);
    }
    context_.on_rows.raise();
  };
  return {skims_index, skimming.cost, go, come_back};
}

}  // namespace sojourn::cluster
