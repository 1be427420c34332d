#include "cluster/judging/shard_roles.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace sojourn::cluster {
namespace {

/// For each replica that is ahead in the order of preference.
constexpr Nanos step_in_after = 500ms;
constexpr Nanos step_in_for = 5s;
/// A healthy shard commits every second, so a standby need not even look before that.
constexpr Nanos quiet_after = 1100ms;
constexpr Nanos standby_look_period = 100ms;
/// A collector with time to spare takes late shards off a peer one by one, so that it notices when it has enough.
constexpr Nanos relief_after = 750ms;
constexpr Nanos relief_spacing = 400ms;
constexpr Nanos relief_lasts = 20s;
/// If no replica has what live seconds read, the first acts all the same.
constexpr Nanos unfit_patience = 2s;
/// An etcd election interrupts everyone, and is no reason to move the work.
constexpr Nanos etcd_patience = 1500ms;

}  // namespace

ShardRoles::ShardRoles(const JudgingContext& context, Agreement& agreement, Peers& peers, Chains& chains,
                       ProbeRuns& probe_runs, const Puller& puller)
    : loop_(context.loop),
      scheduler_(context.scheduler),
      agreement_(agreement),
      peers_(peers),
      chains_(chains),
      disk_trust_(loop_, scheduler_, agreement, peers, context.intake, chains, puller),
      judging_(context, peers, agreement, chains, probe_runs),
      loss_mark_(loop_, agreement, peers, context.intake),
      review_(loop_, 5ms, [this] { review(); }) {
  watches_.fill({.fit_at = loop_.steady_now()});
  for (Signal* signal : {&disk_trust_.on_doubt, &peers.on_change}) signal->listen([this] { review_.request(); });
  repeat(loop_, Scheduler::tick_period, [this] {
    scheduler_.tick();
    judging_.tick();
    disk_trust_.review();
    review();
  });
}

void ShardRoles::review() {
  const Nanos now = loop_.steady_now();
  const ShardSet held = agreement_.held();
  if (agreement_.can_commit()) could_commit_at_ = now;
  Condition own{.commits = agreement_.synced() && now - could_commit_at_ < etcd_patience,
                .synced = agreement_.synced(),
                .kept_from = peers_.condition().kept_from};
  disk_trust_.describe(own);
  judging_.describe(own);
  loss_mark_.describe(own);
  for (Shard shard = 0; shard < shard_count; ++shard) {
    Watch& watch = watches_[shard];
    if (has(own.live | ~held, shard)) watch.fit_at = now;
    if (!has(own.live, shard)) watch.on_time_at = now;
    if (has(held, shard) && should_act(shard, own)) {
      own.acting |= only(shard);
      own.relieving |= now < watch.relieving_until ? only(shard) : 0;
    } else {
      watch.relieving_until = {};
    }
  }
  own.saves_charter = agreement_.saves_charter();
  own.saved_charter = agreement_.saved_charter();
  for (const Peer* peer : peers_.all()) {
    if (!peer->reachable) own.out_of_reach.push_back(peer->name);
  }
  peers_.set_condition(own);
  for (Shard shard = 0; shard < shard_count; ++shard) {
    if (!work(shard).acting()) watches_[shard].acting_since = now;
    work(shard).set_acting(has(own.acting, shard));
  }
}

ShardRoles::Others ShardRoles::others_of(Shard shard, const Condition& own) {
  const bool fit = has(own.live, shard);
  Others others;
  bool passed_self = false;
  for (const std::string& name : agreement_.records()[shard].placement.replicas) {
    passed_self |= name == agreement_.self();
    const Peer* peer = peers_.find(name);
    if (peer == nullptr || !peer->reachable) continue;
    const Condition& other = peer->condition;
    const bool other_is_fit = has(other.live, shard) && (other.commits || !own.commits);
    others.in_reach = true;
    others.is_late |= has(other.late, shard);
    others.relieves |= other_is_fit && has(other.relieving, shard);
    others.postpones |= other_is_fit && has(other.postponing, shard);
    // One that has only just come back may not know yet how much it lacks.
    const bool returning = !peer->is_steady(loop_.steady_now()) && watches_[shard].acting_since < peer->reachable_since;
    if (returning && fit && work(shard).acting()) continue;
    if ((!passed_self || !fit) && other_is_fit) ++others.ahead;
    if (!passed_self && !fit && has(other.acting & ~other.live, shard)) ++others.ahead;
  }
  return others;
}

bool ShardRoles::should_act(Shard shard, const Condition& own) {
  const Others others = others_of(shard, own);
  const bool acting = work(shard).acting();
  const Nanos now = loop_.steady_now();
  Watch& watch = watches_[shard];
  // With no second disk nothing new can be judged. This is also how things look after a pause.
  if (!others.in_reach && !has(agreement_.quorum().lone(), shard)) return acting;
  if (!has(own.live, shard)) return others.ahead == 0 && (acting || now - watch.fit_at > unfit_patience);
  if (now < watch.relieving_until && !(others.relieves && has(own.late, shard))) return true;
  if (others.postpones) watch.ripe_since.reset();
  if (others.relieves) return proposer_has_stalled(shard, others.ahead + 1, others.is_late);
  if (!others.is_late) watch.on_time_at = now;
  // Third copies wait while a peer is strained, so one that waited to have all old input would never relieve it.
  if (now - watch.on_time_at >= relief_after && !acting && own.commits && now >= next_relief_ &&
      scheduler_.can_take_more()) {
    spdlog::info("taking shard {} off a collector that is late", shard);
    next_relief_ = now + relief_spacing;
    watch.relieving_until = now + relief_lasts;
    return true;
  }
  return others.ahead == 0 || proposer_has_stalled(shard, others.ahead, others.is_late);
}

bool ShardRoles::proposer_has_stalled(Shard shard, int ahead, bool is_late) {
  Watch& watch = watches_[shard];
  const Nanos now = loop_.steady_now();
  if (now < watch.stepping_in_until) return true;
  const uint64_t height = agreement_.records()[shard].head.height;
  if (std::exchange(watch.height, height) != height || !agreement_.can_commit() || work(shard).acting()) {
    watch.quiet_since = now;
    watch.ripe_since.reset();
  }
  if (now - watch.quiet_since < quiet_after || !scheduler_.can_step_in(is_late)) return false;
  if (now - watch.looked_at >= standby_look_period && chains_.is_current(shard)) {
    watch.looked_at = now;
    watch.ripe_since = work(shard).has_ripe_seconds() ? std::optional(watch.ripe_since.value_or(now)) : std::nullopt;
  }
  if (!watch.ripe_since || now - *watch.ripe_since < ahead * step_in_after) return false;
  spdlog::info("stepping in for shard {}, whose complete seconds are not turning final", shard);
  watch.stepping_in_until = now + step_in_for;
  return true;
}

}  // namespace sojourn::cluster
