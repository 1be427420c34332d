#include "cluster/overview.h"

#include <algorithm>

#include "base/blame.h"
#include "cluster/admin/fleet.h"
#include "cluster/charter/final_lanes.h"
#include "cluster/recovery/floors.h"

namespace sojourn::cluster {
namespace {

constexpr Nanos digest_period = 500ms;
constexpr Nanos oldest_fresh_echo = 2s;
constexpr size_t most_listed = 1000;
constexpr size_t most_in_a_digest = 256;

std::optional<Second> earlier(std::optional<Second> one, std::optional<Second> other) {
  return one && other ? std::min(one, other) : one ? one : other;
}

/// At least how long what has just come from the peer waited on its way, as while this collector was paused. The beat
/// before it has the peer's time, and was sent at most a moment earlier.
Nanos time_held_up(const Peer& peer, Nanos now) {
  constexpr Nanos between_beats = 200ms;
  if (peer.clock.noted_at == 0ns) return 0ns;
  const Nanos beat_sent_by = peer.clock.noted_at - std::max(peer.clock.least - peer.steady_to_wall, 0ns);
  return std::max(now - beat_sent_by - between_beats, 0ns);
}

void add_digest(Status& status, const Digest& digest, const Member& member) {
  CollectorView& view = status.collectors.emplace_back(digest.view);
  view.name = member.name;
  view.address = member.address;
  status.newest_final = std::max(status.newest_final, digest.newest_final);
  status.newest_row = std::max(status.newest_row, digest.newest_row);
  status.oldest_unfinished = earlier(status.oldest_unfinished, digest.oldest_unfinished);
  std::ranges::copy(digest.holdups, std::back_inserter(status.holdups));
  std::ranges::copy(digest.degraded, std::back_inserter(status.degraded));
  status.unlisted_holdups += digest.unlisted_holdups;
  status.unlisted_degraded += digest.unlisted_degraded;
  for (const std::string& problem : digest.problems) status.problems.push_back(member.name + " " + problem);
}

/// After a restore, answers name as lost some time that a probe which has yet to be heard may give back. Nothing of it
/// is saved, so no digest has those seconds.
void add_waits_for_floors(Status& status, const NetworkTimeline& timeline) {
  std::map<config::SiteId, std::vector<std::string>> unheard;
  for (const config::ProbeId id : timeline.floorless())
    unheard[timeline.probe(id)->site].push_back(timeline.probe(id)->name);
  for (const Shard shard : each(unheard.empty() ? 0 : all_shards)) {
    for (const LaneLife& life : timeline.lanes(shard)) {
      const config::Lane lane = life.lane;
      const RangeSet open = awaiting_floors(timeline, life);
      if (open.empty()) continue;
      Holdup holdup{timeline.site_name(lane.low), timeline.site_name(lane.high), open.hull().begin, unheard[lane.low],
                    "records are late"};
      std::ranges::copy(unheard[lane.high], std::back_inserter(holdup.waiting_for));
      status.oldest_unfinished = earlier(status.oldest_unfinished, holdup.since);
      status.holdups.push_back(std::move(holdup));
    }
  }
}

}  // namespace

Overview::Overview(const Parts& parts)
    : the_(parts), early_digest_(parts.loop, digest_period / 2, [this] { the_.peers.broadcast(digest()); }) {
  the_.peers.greet_with([this](Peer& peer) { the_.peers.send(peer, digest(multicast_.seconds())); });
  the_.peers.on<Digest>([this](Peer& peer, Digest digest) {
    for (Hearing& hearing : digest.hearings) hearing.age += time_held_up(peer, the_.loop.steady_now());
    the_.liveness.merge(peer.name, std::exchange(digest.hearings, {}));
    multicast_.merge(std::exchange(digest.multicast_seconds.value, {}));
    note_progress(digest.shards, digest.oldest_unfinished, peer.heard_through);
    digests_sent_after_[peer.name] = peer.heard_through;
    const Digest& before = digests_[peer.name];
    const bool has_committed = digest.view.blocks_committed != before.view.blocks_committed;
    for (const Shard shard : each(has_committed ? digest.shards | before.shards : 0))
      led_elsewhere_at_[shard] = the_.loop.steady_now();
    digests_[peer.name] = std::move(digest);
  });
  the_.peers.serve<FindUnfinished>([this](FindUnfinished request, const Peers::Respond<FindUnfinished>& respond) {
    respond({oldest_unfinished(request.shards & the_.peers.condition().able, std::nullopt)});
  });
  // A reader who has seen a replay acknowledged must not find a status with nothing unfinished.
  the_.roles.judging().on_older_seconds().listen([this] { early_digest_.request(); });
  repeat(the_.loop, digest_period, [this] {
    count_copies();
    the_.peers.broadcast(digest(multicast_.take_news()));
    ask_about_undescribed();
  });
}

void Overview::note_progress(ShardSet shards, std::optional<Second> oldest_open, Nanos said_after) {
  for (const Shard shard : each(shards))
    last_words_[shard] = {oldest_open.value_or(the_.peers.wall_now() / 1s), said_after};
}

void Overview::ask_about_undescribed() {
  ShardSet undescribed = all_shards & ~the_.peers.condition().able;
  for (const Peer* peer : the_.peers.all()) undescribed &= peer->reachable ? ~digests_[peer->name].shards : all_shards;
  for (Peer* peer : the_.peers.all()) {
    const ShardSet shards = peer->reachable ? undescribed & peer->condition.able : 0;
    if (shards == 0) continue;
    undescribed &= ~shards;
    the_.peers.call(*peer, FindUnfinished{shards}, digest_period,
                    [this, shards, name = peer->name,
                     asked_at = the_.loop.steady_now()](const std::optional<FindUnfinished::Reply>& reply) {
                      const Peer* replica = the_.peers.find(name);
                      if (reply && replica != nullptr)
                        note_progress(shards & replica->condition.able, reply->oldest, asked_at);
                    });
  }
}

void Overview::count_copies() {
  SoundCopies sound{{the_.agreement.self(), the_.peers.condition().settled()}};
  std::vector<const Peer*> best_first;
  std::ranges::copy(the_.peers.all(), std::back_inserter(best_first));
  std::ranges::stable_sort(best_first, {}, [](const Peer* peer) { return peer->condition.out_of_reach.size(); });
  std::vector<const Peer*> counted;
  for (const Peer* peer : best_first) {
    if (!peer->reachable) continue;
    ShardSet& shards = sound[peer->name] = peer->condition.settled();
    // Two that do not reach each other cannot make two copies together, so they count as one.
    for (const Peer* other : counted) {
      if (!peer->condition.reaches(other->name) || !other->condition.reaches(peer->name)) shards &= ~sound[other->name];
    }
    counted.push_back(peer);
  }
  std::set<std::string> slow;
  if (the_.intake.disk_slowness()) slow.insert(the_.agreement.self());
  for (const Peer* peer : counted) {
    if (peer->condition.disk_is_slow.value) slow.insert(peer->name);
  }
  margin_.note_slow_disks(std::move(slow));
  margin_.note_copies(the_.agreement.charter().seats, the_.agreement.records(), sound, the_.loop.steady_now());
}

void Overview::note_certificate(Second expires, std::optional<std::string> warning) {
  certificate_expires_ = expires;
  certificate_warning_ = std::move(warning);
}

CollectorView Overview::self() const {
  const Condition& condition = the_.peers.condition();
  const ShardSet held = the_.agreement.held();
  const Seat* seat = the_.agreement.charter().seat(the_.agreement.self());
  const Intake::Counters& counters = the_.intake.counters();
  return {
      .name = the_.agreement.self(),
      .address = seat != nullptr ? seat->member.address : Endpoint(),
      .reachable = true,
      .ready = the_.agreement.synced() && seat != nullptr && condition.able == held && the_.intake.can_make_copies(),
      .reaches_etcd = the_.agreement.reaches_etcd(),
      .shards_held = static_cast<uint32_t>(std::popcount(held)),
      .shards_led = static_cast<uint32_t>(std::popcount(condition.acting)),
      .shards_catching_up =
          static_cast<uint32_t>(std::popcount(held & ~(condition.intact & condition.whole & condition.able))),
      .input_bytes = the_.store.stored_bytes(),
      .result_bytes = the_.archive.stored_bytes(),
      .free_bytes = the_.upkeep.free_bytes(),
      .batches_saved = counters.batches_saved,
      .batches_refused = counters.batches_refused,
      .batches_too_late = batches_too_late_,
      .records_received = counters.records_received,
      .blocks_committed = the_.proposer.blocks_committed(),
      .swaps_lost = the_.proposer.swaps_lost(),
      .certificate_expires = certificate_expires_,
      .load = the_.scheduler.load(),
      .memory_bytes = the_.scheduler.resident_bytes(),
      .memory_budget_bytes = the_.scheduler.budget().bytes,
      .shards_without_memory = the_.scheduler.shards_without_memory(),
      .release = SOJOURN_VERSION,
      .levels = the_.agreement.levels()};
}

Digest Overview::digest(RangeSet multicast_seconds) const {
  // A collector that missed what another hears would take a live probe for silent.
  std::vector<std::string> hearers{the_.agreement.self()};
  for (const Peer* peer : the_.peers.all()) {
    const auto misses_it = [peer](const Peer* other) {
      return other->reachable && !other->condition.reaches(peer->name);
    };
    if (peer->reachable && std::ranges::any_of(the_.peers.all(), misses_it)) hearers.push_back(peer->name);
  }
  Digest digest{.view = self(),
                .hearings = the_.liveness.hearings_by(hearers),
                .newest_row = the_.archive.newest_row(),
                .problems = the_.upkeep.problems(),
                .multicast_seconds = {std::move(multicast_seconds)}};
  the_.roles.judging().describe(digest);
  digest.unlisted_degraded += keep_every_fault(digest.degraded, most_in_a_digest);
  std::vector<std::string>& problems = digest.problems;
  std::ranges::move(the_.scheduler.problems(), std::back_inserter(problems));
  if (!the_.agreement.reaches_etcd()) problems.emplace_back("cannot reach etcd");
  if (the_.agreement.awaits_confirmers()) problems.emplace_back(results::has_just_started);
  if (the_.agreement.rolled_back())
    problems.emplace_back("finds etcd rolled back or lost, so nothing turns final; run `sojourn recover`");
  if (the_.agreement.charter().seat(the_.agreement.self()) == nullptr)
    problems.emplace_back("is not a member; run `sojourn add-collector`");
  if (const ShardSet bereft = the_.chains.bereft()) {
    problems.push_back(
        fmt::format("finds that no collector holds some final results of {} shards; put the disks back, or "
                    "run `sojourn recover` to go on without them",
                    std::popcount(bereft)));
  }
  if (const ShardSet bereft = the_.chains.lately_bereft_of_roll_ups()) {
    problems.push_back(fmt::format(
        "finds that no collector holds some minutes or hours of {} shards, so answers name them as lost; restore a "
        "backup that has them",
        std::popcount(bereft)));
  }
  std::ranges::move(the_.succession.problems(), std::back_inserter(problems));
  if (certificate_warning_) problems.push_back("warns that " + *certificate_warning_);
  if (the_.intake.disk_problem()) problems.push_back("cannot save input: " + the_.intake.disk_problem()->message);
  if (const auto took = the_.intake.disk_slowness())
    problems.push_back(fmt::format("has a slow disk, which takes {} ms to save; check or replace it", *took / 1ms));
  if (the_.chains.disk_problem()) problems.push_back("cannot save results: " + the_.chains.disk_problem()->message);
  for (const Peer* peer : the_.peers.all()) {
    if (!peer->reachable)
      problems.push_back(
          fmt::format("cannot reach {}{}", peer->name, peer->problem.empty() ? "" : ": " + peer->problem));
  }
  return digest;
}

void Overview::find_unfinished(Nanos limit, std::function<void(std::optional<Second>)> done) {
  const auto answers = std::make_shared<std::pair<size_t, std::optional<Second>>>(1, std::nullopt);
  const auto count = [answers, done = std::move(done)](const std::optional<FindUnfinished::Reply>& reply) {
    auto& [awaited, oldest] = *answers;
    if (reply) oldest = earlier(oldest, reply->oldest);
    if (--awaited == 0) done(oldest);
  };
  for (Peer* peer : the_.peers.all()) {
    const ShardSet shards = peer->shards & ~the_.peers.condition().able;
    if (!peer->reachable || shards == 0) continue;
    ++answers->first;
    the_.peers.call(*peer, FindUnfinished{shards}, limit, count);
  }
  count(std::nullopt);
}

Status Overview::status(std::optional<Second> oldest_elsewhere) {
  digests_[the_.agreement.self()] = digest();
  Status status{the_.agreement.self(), the_.peers.wall_now(), the_.agreement.charter().revisions.back().version};
  for (const config::Probe& probe : the_.agreement.timeline()->newest()->probes)
    status.probes.push_back(view_of(probe));
  std::ranges::sort(status.probes, {}, &ProbeView::name);
  ShardSet described = 0;
  std::vector<std::string> out_of_reach;
  for (const Seat& seat : the_.agreement.charter().seats) {
    const Peer* peer = the_.peers.find(seat.member.name);
    if (peer == nullptr || peer->reachable) {
      add_digest(status, digests_[seat.member.name], seat.member);
      described |= digests_[seat.member.name].shards;
    } else {
      status.collectors.push_back({.name = peer->name,
                                   .address = seat.member.address,
                                   .shards_held = static_cast<uint32_t>(std::popcount(peer->shards))});
      out_of_reach.push_back(peer->name);
    }
    status.collectors.back().zone = seat.zone;
  }
  std::ranges::move(zone_problems(the_.agreement.charter().seats, the_.agreement.records(), out_of_reach),
                    std::inserter(status.problems, status.problems.begin()));
  if (the_.agreement.charter().seat(the_.agreement.self()) == nullptr)
    add_digest(status, digests_[the_.agreement.self()], {the_.agreement.self(), {}});
  status.oldest_unfinished = oldest_unfinished(the_.peers.condition().able | (all_shards & ~described),
                                               earlier(status.oldest_unfinished, oldest_elsewhere));
  add_waits_for_floors(status, *the_.agreement.timeline());
  // Two replicas may act for one shard.
  const auto tidy = [](auto& list, auto key) {
    std::ranges::stable_sort(list, {}, key);
    list.erase(std::ranges::unique(list, {}, key).begin(), list.end());
  };
  tidy(status.holdups, [](const Holdup& holdup) { return std::tie(holdup.site, holdup.other_site); });
  tidy(status.degraded, [](const DegradedPath& path) { return std::tie(path.src_site, path.dst_site); });
  status.unlisted_holdups += status.holdups.size() - std::min(status.holdups.size(), most_listed);
  status.holdups.resize(std::min(status.holdups.size(), most_listed));
  status.unlisted_degraded += keep_every_fault(status.degraded, most_listed);
  const auto has_just_echoed = [this](const Peer* peer) {
    return peer->reachable && the_.loop.steady_now() - peer->heard_through < oldest_fresh_echo;
  };
  status.is_out_of_touch = 2 * std::ranges::count_if(the_.peers.all(), has_just_echoed) < std::ssize(the_.peers.all());
  // An earlier process committed the blocks that this one found.
  const bool is_successor = the_.agreement.as_found().blocks > 0 && the_.loop.steady_now() - started_ < 2min;
  for (const Shard shard : each(is_successor ? all_shards : 0)) status.shards_lately_led_elsewhere.insert(shard);
  for (const auto& [shard, time] : led_elsewhere_at_) {
    if (the_.loop.steady_now() - time < 2min) status.shards_lately_led_elsewhere.insert(shard);
  }
  count_copies();
  margin_.describe(status);
  status.thinning = the_.scheduler.allowance().thinning;
  Fleet(the_.agreement, the_.peers, the_.liveness).describe(status);
  status.others_heard_after = others_heard_after(all_shards & ~described & ~the_.peers.condition().able);
  multicast_.note(status);
  status.multicast_seconds = multicast_.seconds();
  return status;
}

Nanos Overview::others_heard_after(ShardSet undescribed) const {
  Nanos earliest = Nanos::max();
  for (const Peer* peer : the_.peers.all()) {
    const auto sent = digests_sent_after_.find(peer->name);
    if (peer->reachable) earliest = std::min(earliest, sent != digests_sent_after_.end() ? sent->second : 0ns);
  }
  for (const Shard shard : each(undescribed))
    earliest = std::min(earliest, last_words_.contains(shard) ? last_words_.at(shard).said_after : 0ns);
  return earliest;
}

/// A digest may be from before a replay that has since been acknowledged, and a shard that is changing hands is in
/// none. What this collector does not know to be final then counts as unfinished.
std::optional<Second> Overview::oldest_unfinished(ShardSet shards, std::optional<Second> known) const {
  const NetworkTimeline& timeline = *the_.agreement.timeline();
  const SlotRange older{earliest_slot, known.value_or(latest_slot)};
  boost::unordered_flat_map<config::SiteId, RangeSet> reported;
  for (const auto& [site, probes] : timeline.sites()) {
    RangeSet slots;
    for (const config::ProbeId probe : probes) slots |= the_.intake.known_slots(probe);
    reported[site] = timeline.readers(slots, Reach::usual) & older;
    const auto has_ended = [this](config::ProbeId probe) {
      return the_.probe_runs.page(probe) != nullptr && ends_a_stream(the_.probe_runs.page(probe)->runs);
    };
    // What follows a stream's last batch is left idle.
    if (!slots.empty() && std::ranges::any_of(probes, has_ended))
      reported[site] -= SlotRange{second_of(slots.hull().end) + 1, latest_slot};
  }
  RangeSet open;
  const auto reported_by = [&](config::SiteId site) -> const RangeSet& { return reported.at(site); };
  for (const Shard shard : each(shards)) {
    RangeSet seconds = open_seconds(timeline, shard, *the_.chains.tip(shard).final, reported_by).any;
    if (const auto word = last_words_.find(shard);
        word != last_words_.end() && !has(the_.peers.condition().able, shard))
      seconds -= SlotRange{earliest_slot, word->second.finished_before};
    open |= seconds;
  }
  return open.empty() ? known : open.hull().begin;
}

ProbeView Overview::view_of(const config::Probe& probe) const {
  ProbeView view{probe.name, the_.agreement.timeline()->newest()->site(probe.site)->name,
                 the_.agreement.charter().retired.contains(probe.id)};
  if (const ProbeLiveness::Heard* heard = the_.liveness.heard(probe.id)) {
    view.collector = heard->collector;
    view.silent_for = the_.loop.steady_now() - heard->at;
    view.status = heard->status;
  }
  if (const RangeSet slots = the_.intake.known_slots(probe.id); !slots.empty())
    view.reported_through = slots.hull().end;
  return view;
}

}  // namespace sojourn::cluster
