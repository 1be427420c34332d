#include "cluster/query/answerer.h"

#include <fmt/format.h>

#include "cluster/charter/final_lanes.h"
#include "cluster/query/lost_time.h"
#include "cluster/query/omissions.h"

namespace sojourn::cluster {
namespace {

constexpr size_t most_waiting = 1024;
constexpr Nanos longest_wait = 600ms;
constexpr Nanos longest_wait_for_a_copy = 50ms;
constexpr Nanos longest_wait_to_judge = 2s;
constexpr Nanos longest_queueing = 4s;
constexpr Nanos summaries_kept_for = 2s;
constexpr size_t most_summaries = 16;

QueryWeight weight_of(const ShardQuery& request) {
  using enum QueryWeight;
  const results::Query& query = request.query;
  if (request.survey != 0) return survey;
  if (query.kind != results::RowKind::path) return heavy;
  if (query.after) return query.evidence ? heavy : path_stream;
  return query.step == 1 && query.order == results::Order::time ? light : heavy;
}

Work work_of(const results::Query& query) { return query.after ? Work::stream : Work::queries; }

config::Lane lane_between(const std::string& src_site, const std::string& dst_site) {
  return config::Lane::between(config::id_of(src_site), config::id_of(dst_site));
}

void leave_out(Provisional& provisional, ShardSet shards) {
  const auto is_left_out = [shards](config::Lane lane) { return has(shards, store::shard_of(lane)); };
  std::erase_if(provisional.incomplete, is_left_out);
  std::erase_if(provisional.silences, [&](const auto& silence) {
    return is_left_out(config::Lane::between(silence.first.first, silence.first.second));
  });
  std::erase_if(provisional.dockets, [&](const auto& docket) { return has(shards, docket.first); });
  std::erase_if(provisional.verdicts, [&](const VerdictPtr& verdict) {
    return is_left_out(lane_between(verdict->src_site, verdict->dst_site));
  });
  std::erase_if(provisional.settled, [&](const store::SettledRowsPtr& rows) {
    return is_left_out(lane_between(rows->src_site(), rows->dst_site()));
  });
}

/// Those that could take back a loss which an earlier answer showed: a sum that lacks some provisional seconds, and a
/// second of which another replica may know more.
void leave_out_short_rows(results::Answer& answer, const Provisional& provisional) {
  std::erase_if(answer.rows, [&](const results::Row& row) {
    if (row.state == results::State::final) return false;
    const config::Lane lane = lane_between(row.src_site, row.dst_site);
    return row.seconds > 1 ? provisional.incomplete.contains(lane)
                           : row.time < provisional.doubted_before && provisional.behind.contains(lane);
  });
}

/// Returns how many bytes it read.
size_t judge_dockets(store::InputStore& store, Provisional& provisional, size_t budget) {
  size_t bytes_read = 0;
  for (const auto& [shard, docket] : provisional.dockets) {
    const Findings findings = bytes_read < budget ? Judge(store, shard).hear(docket, budget - bytes_read) : Findings();
    bytes_read += findings.bytes_read;
    if (findings.findings.size() < docket.questions.size() || !findings.missing.empty()) provisional.lack(docket);
    for (const Finding& finding : findings.findings) {
      std::ranges::copy_if(finding.verdicts, std::back_inserter(provisional.verdicts),
                           [](const VerdictPtr& verdict) { return verdict != nullptr; });
    }
  }
  return bytes_read;
}

/// Those that no provisional row fills, in lanes that are not named anyway.
results::Silences silences_left(Provisional& provisional, const results::Query& query) {
  results::Silences silences = std::move(provisional.silences);
  for (const VerdictPtr& verdict : provisional.verdicts) {
    // A late sender has a path row that says so, but its flows have none.
    if (silences.empty() || query.kind == results::RowKind::flow) break;
    // The far site's own rows say nothing of what a late sender sent.
    const auto is_the_senders = [](const match::SegmentVerdict& one) {
      return one.segment != match::Segment::ingress && !one.entries.empty();
    };
    if (query.segment != match::Segment::ingress && std::ranges::none_of(verdict->segments, is_the_senders)) continue;
    // Nor does one segment's row, such as a retired edge's, stand for another's.
    const auto is_lacking = [&](const match::SegmentVerdict& one) {
      return one.entries.empty() &&
             (query.segment ? one.segment == query.segment : one.segment != match::Segment::ingress);
    };
    if (std::ranges::any_of(verdict->segments, is_lacking)) continue;
    // Nor one probe's for that of the probe which is asked about.
    const auto has_the_probe = [&](const match::SegmentVerdict& one) {
      return query.segment.value_or(one.segment) == one.segment &&
             std::ranges::count(one.entries, query.from, &match::Entry::from) > 0;
    };
    if (query.from && std::ranges::none_of(verdict->segments, has_the_probe)) continue;
    const auto silence = silences.find({config::id_of(verdict->src_site), config::id_of(verdict->dst_site)});
    if (silence != silences.end()) silence->second -= SlotRange{verdict->time, verdict->time + 1};
  }
  std::erase_if(silences, [&](const auto& silence) {
    const auto [src_site, dst_site] = silence.first;
    return silence.second.empty() || provisional.incomplete.contains(config::Lane::between(src_site, dst_site));
  });
  return silences;
}

std::map<config::SiteId, RangeSet> lives_in(const NetworkTimeline& timeline) {
  std::map<config::SiteId, RangeSet> lives;
  for (const Era& era : timeline.eras()) {
    for (const config::Site& site : era.network->sites) lives[site.id].add(era.seconds);
  }
  return lives;
}

}  // namespace

void fit_page(results::Query& query, const Scheduler& scheduler) {
  if (query.order == results::Order::time && query.limit != results::no_limit && !query.after)
    query.limit = std::min(query.limit, scheduler.rows_for_a_page());
}

Answerer::Answerer(Loop& loop, Scheduler& scheduler, const Agreement& agreement, Peers& peers, Chains& chains,
                   ShardRoles& roles, store::InputStore& store, const store::Archive& archive)
    : loop_(loop),
      scheduler_(scheduler),
      agreement_(agreement),
      peers_(peers),
      chains_(chains),
      roles_(roles),
      store_(store),
      archive_(archive),
      judging_budget_(scheduler.budget().query_input()),
      serve_(loop, 0ns, [this] { serve(); }) {
  for (Signal* signal : {&chains.on_advance, &roles.judging().on_rows()}) {
    signal->listen([this] {
      if (!waiting_.empty()) serve_.request();
    });
  }
}

Second Answerer::final_until(ShardSet shards, Second start, Nanos fresh_for) {
  Second until = (shards & ~agreement_.held()) != 0 ? start : latest_slot;
  for (const Shard shard : each(shards)) {
    if (until == start) break;
    Finished& finished = finished_[shard];
    if (finished.timeline != agreement_.timeline() || loop_.steady_now() - finished.noted_at > fresh_for) {
      finished = {SlotRange{earliest_slot, latest_slot}, agreement_.timeline(), loop_.steady_now()};
      static const RangeSet always(all_time);
      const auto all_seconds = [](config::SiteId) -> const RangeSet& { return always; };
      finished.seconds -= open_seconds(*finished.timeline, shard, *chains_.tip(shard).final, all_seconds).any;
    }
    const auto range = std::ranges::find_if(finished.seconds, [&](SlotRange some) { return some.contains(start); });
    until = range == finished.seconds.end() ? start : std::min(until, range->end);
  }
  return until;
}

Second Answerer::end_of_final_seconds() const {
  Second end = earliest_slot;
  for (const Shard shard : each(agreement_.held())) end = std::max(end, chains_.tip(shard).final->end());
  return end;
}

bool Answerer::is_final_summary(const ShardQuery& request) {
  const results::Query& query = request.query;
  return query.kind == results::RowKind::path && query.step == 0 && !query.after && !query.src_site &&
         !query.dst_site && !request.last_resort && query.start < query.end &&
         final_until(request.shards, query.start, 0ns) >= query.end;
}

void Answerer::accept(Waiting waiting) {
  summaries_.size() < most_summaries&& is_final_summary(waiting.request) ? share_summary(std::move(waiting))
                                                                         : enqueue(std::move(waiting));
}

void Answerer::share_summary(Waiting waiting) {
  waiting.request.stored_only = true;
  const auto [found, is_new] =
      summaries_.try_emplace(pack(answer_format, waiting.request), Summary{agreement_.timeline()});
  Summary& summary = found->second;
  if (summary.timeline != agreement_.timeline()) return enqueue(std::move(waiting));
  if (!is_new && summary.packed.empty()) return summary.waiting.push_back(std::move(waiting));
  if (!is_new)
    return loop_.post([respond = std::move(waiting.respond), packed = summary.packed] { respond({.packed = packed}); });

  waiting.packs = true;
  waiting.respond = [this, place = found, respond = std::move(waiting.respond)](Found answer) {
    std::vector<Waiting> others = std::move(place->second.waiting);
    if (answer.declined == 0 && answer.is_whole) {
      place->second.packed = answer.packed;
      loop_.schedule(summaries_kept_for, [this, place] { summaries_.erase(place); });
      for (const Waiting& other : others) other.respond(answer);
    } else {
      summaries_.erase(place);
      for (Waiting& other : others) enqueue(std::move(other));
    }
    respond(std::move(answer));
  };
  enqueue(std::move(waiting));
}

void Answerer::enqueue(Waiting waiting) {
  waiting.since = loop_.steady_now();
  for (Shard shard = 0; shard < shard_count; ++shard) waiting.heights[shard] = agreement_.records()[shard].head.height;
  if (waiting_.size() >= most_waiting) return void(start(waiting, 0));
  waiting_.push_back(std::move(waiting));
  serve_.request();
}

ShardSet Answerer::ready(const Waiting& waiting) const {
  ShardSet shards = 0;
  for (const Shard shard : each(waiting.request.shards & agreement_.held())) {
    if (chains_.tip(shard).head.height >= waiting.heights[shard]) shards |= only(shard);
  }
  return shards;
}

/// Final rows are sought here first. If this disk is slow, a shard's proposer already has the block that it waits for.
Nanos Answerer::patience(const Waiting& waiting, ShardSet behind) const {
  const ShardQuery& request = waiting.request;
  const bool others_are_ahead =
      !waiting.for_peer && request.stored_only && !request.last_resort && (behind & peers_.condition().acting) == 0;
  return others_are_ahead ? longest_wait_for_a_copy : longest_wait;
}

/// A second in its loss wait shows no loss yet, so it would only dilute the worst flows' shares. Nor has it rows unless
/// it is matched for the reader, which for all lanes costs several times as much as the ranking.
results::Query Answerer::provisional_part(results::Query query) const {
  if (query.kind == results::RowKind::flow && query.order != results::Order::time && !query.state) {
    const Second in_loss_wait = (peers_.wall_now() - agreement_.timeline()->newest()->loss_wait) / 1s - 1;
    query.end = std::max(query.start, std::min(query.end, in_loss_wait));
  }
  return query;
}

bool Answerer::has_room_for(const Waiting& waiting) const {
  const results::Query& query = waiting.request.query;
  return scheduler_.has_place_for(work_of(query), weight_of(waiting.request), loop_.steady_now() - waiting.since);
}

void Answerer::serve() {
  const Nanos now = loop_.steady_now();
  for (Waiting& waiting : std::exchange(waiting_, {})) {
    const ShardSet asked = waiting.request.shards & agreement_.held();
    const ShardSet shards = ready(waiting);
    bool lacks_rows = false;
    if (!waiting.request.stored_only) {
      const results::Query query = provisional_part(waiting.request.query);
      for (const Shard shard : each(asked)) lacks_rows |= roles_.work(shard).prepare(query);
    }
    const bool is_due = (shards == asked && !lacks_rows) || now - waiting.since > patience(waiting, asked & ~shards);
    if (waiting.pulse ? now > waiting.pulse->wanted_until.load() : now - waiting.since > longest_queueing) {
      start(waiting, 0);
    } else if (!has_room_for(waiting) || !is_due || !start(waiting, shards)) {
      waiting_.push_back(std::move(waiting));
    }
  }
  if (!waiting_.empty()) retry_ = loop_.after(20ms, [this] { serve(); });
}

Provisional Answerer::collect(const ShardQuery& request, ShardSet shards) {
  Provisional provisional{{}, peers_.condition().losses_before};
  Second& losses_before = provisional.losses_before;
  for (const Peer* peer : peers_.all()) losses_before = std::max(losses_before, peer->condition.losses_before);
  if (request.stored_only) return provisional;

  const results::Query query = provisional_part(request.query);
  for (const Shard shard : each(shards)) roles_.work(shard).collect(query, provisional);
  ShardSet unsure = shards & ~peers_.condition().acting & ~peers_.condition().able;
  // A collector that is out of reach may already show losses up to the level that all have saved.
  const SlotRange contested{std::max(losses_before, query.start),
                            std::min(peers_.condition().saved_level_before, query.end)};
  const auto is_contested = [&](Second time) { return contested.contains(time); };
  const bool reaches_all = std::ranges::all_of(peers_.all(), &Peer::reachable);
  provisional.doubted_before =
      reaches_all ? losses_before : std::max(losses_before, peers_.condition().saved_level_before);
  if (!reaches_all && !contested.empty() &&
      (!provisional.dockets.empty() || std::ranges::any_of(provisional.verdicts, is_contested, &match::Verdict::time) ||
       std::ranges::any_of(provisional.settled, is_contested, &store::SettledRows::time))) {
    unsure = shards;
  }
  // The other two replicas may have been sent late input since, and show losses from it.
  ShardSet alone = shards & ~agreement_.quorum().lone();
  for (const Peer* peer : peers_.all()) alone &= peer->reachable ? ~peer->shards : all_shards;
  if (query.start < losses_before) unsure |= alone;
  for (const Shard shard : each(unsure)) {
    for (const LaneLife& life : agreement_.timeline()->lanes(shard)) provisional.doubt(life.lane);
  }
  return provisional;
}

Answerer::Keepers Answerer::keepers() const {
  Keepers keepers;
  for (const Peer* peer : peers_.all()) {
    if (peer->reachable) keepers.emplace_back(peer->shards & peer->condition.whole, peer->condition.kept_from.value);
  }
  return keepers;
}

Answerer::Found Answerer::read(ShardQuery& request, ShardSet shards, Provisional provisional, size_t judging_bytes,
                               const NetworkTimeline& timeline, const Keepers& keepers, Pulse* pulse,
                               const std::function<void(size_t)>& judged) const {
  if (request.query.lives_until != earliest_slot) request.query.lives = lives_in(timeline);
  const auto others_may_know_better = [&](Shard shard) {
    const auto keeps_more = [&](const auto& keeper) {
      return has(keeper.first, shard) && archive_.has_expired_sooner(request.query, shard, keeper.second);
    };
    return !request.last_resort && (archive_.suspects_damage(shard) || archive_.lacks_for(request.query, shard) ||
                                    std::ranges::any_of(keepers, keeps_more));
  };
  Found found;
  for (const Shard shard : each(shards)) found.declined |= others_may_know_better(shard) ? only(shard) : 0;
  if (found.declined != 0) leave_out(provisional, found.declined);
  judged(judge_dockets(store_, provisional, judging_bytes));
  bool is_stopped = false;
  const auto beat = [&] {
    const Nanos now = loop_.steady_now();
    if (now - pulse->last_beat.load() > 100ms) pulse->last_beat = now;
    is_stopped |= now > pulse->wanted_until.load() || (pulse->halted & shards) != 0;
    return !is_stopped;
  };
  const auto listed = each(shards & ~found.declined);
  // A loss is never taken back, and another replica may know less than this one. So a packet that is lost in a later
  // second than all have reached is shown as pending until its row is final.
  found.answer =
      archive_.answer(request.query, {listed.data(), listed.size()}, provisional.verdicts, provisional.losses_before,
                      pulse != nullptr ? beat : std::function<bool()>(), provisional.settled);
  if (is_stopped || (!found.answer.unavailable.empty() && std::ranges::any_of(listed, others_may_know_better)))
    return {.declined = shards};
  name_lost_time(found.answer, request.query, {listed.data(), listed.size()}, timeline, archive_);
  name_lanes_of_shards(found.answer.unavailable, timeline, request.query);
  found.answer.silences = silences_left(provisional, request.query);
  if (!provisional.incomplete.empty()) leave_out_short_rows(found.answer, provisional);
  found.incomplete = std::move(provisional.incomplete);
  return found;
}

void Answerer::Found::finish(const NetworkTimeline& timeline, const results::Query& query, bool packs, Level level) {
  name_silences(answer, timeline);
  if (!incomplete.empty()) {
    answer.unavailable.push_back(
        omit_lanes(results::Omission::Kind::provisional, timeline, {incomplete.begin(), incomplete.end()}, query));
    answer.unavailable.back().text.insert(0, "some provisional rows of ");
  }
  is_whole = answer.unavailable.empty();
  if (packs) packed = pack(answer_format, std::exchange(answer, {}), level);
}

bool Answerer::start(Waiting& waiting, ShardSet shards) {
  const ShardSet declined = waiting.request.shards & ~shards;
  if (shards == 0) {
    loop_.post([respond = std::move(waiting.respond), declined] { respond({.declined = declined}); });
    return true;
  }
  Provisional provisional = collect(waiting.request, shards);
  if (judging_ && !provisional.dockets.empty()) {
    if (loop_.steady_now() - waiting.since < longest_wait_to_judge) return false;
    for (const auto& [shard, docket] : std::exchange(provisional.dockets, {})) provisional.lack(docket);
  }
  if (waiting.request.query.step != 1 && agreement_.timeline()->eras().size() > 1)
    waiting.request.query.lives_until = end_of_final_seconds();
  const bool judges = !provisional.dockets.empty();
  const QueryWeight weight = weight_of(waiting.request);
  const Work work = work_of(waiting.request.query);
  judging_ |= judges;
  fit_page(waiting.request.query, scheduler_);
  scheduler_.begin_query(weight, work);
  const std::shared_ptr<Pulse> pulse = waiting.pulse;
  const Nanos began = loop_.steady_now();
  size_t budget = judging_budget_.bytes(began);
  if (pulse) {
    ++pulse->readings;
    pulse->last_beat = began;
    budget -= std::min(budget, pulse->judged_bytes);
  }
  const auto end_judging = [this, judges, began, pulse](size_t bytes) {
    judging_ &= !judges;
    judging_budget_.note(bytes, began, loop_.steady_now());
    if (pulse) pulse->judged_bytes += bytes;
  };
  loop_.compute(
      pulse ? Pool::survey : Pool::read,
      [this, shards, provisional = std::move(provisional), request = std::move(waiting.request), packs = waiting.packs,
       budget, pulse, end_judging, timeline = agreement_.timeline(), keepers = keepers(),
       level = agreement_.level()]() mutable {
        size_t judged_bytes = 0;
        // A survey may go on for minutes, in which others must be able to judge.
        const auto judged = [&](size_t bytes) {
          pulse ? loop_.post(std::bind_front(end_judging, bytes)) : void(judged_bytes = bytes);
        };
        Found found = read(request, shards, std::move(provisional), budget, *timeline, keepers, pulse.get(), judged);
        if (!pulse) found.finish(*timeline, request.query, packs, level);
        return std::pair(std::move(found), judged_bytes);
      },
      [this, shards, declined, weight, work, began, pulse, end_judging, drops = chains_.drops(shards),
       respond = std::move(waiting.respond)](std::pair<Found, size_t> outcome) {
        auto& [found, judged_bytes] = outcome;
        scheduler_.end_query(weight, loop_.steady_now() - began, work);
        pulse ? void(--pulse->readings) : end_judging(judged_bytes);
        // A shard that moved away during the read may have been read as empty.
        if (chains_.drops(shards) != drops) found = {.declined = shards};
        found.declined |= declined;
        respond(std::move(found));
        if (!waiting_.empty()) serve_.request();
      });
  return true;
}

}  // namespace sojourn::cluster
