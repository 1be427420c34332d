// A replica counts a generation on its disk and in etcd, so an empty disk or a restored backup shows at the start. It
// is intact again once it has caught up with both other replicas, and has raised the charter's version so that no swap
// for a block that it lost can still land.
#include "cluster/repair/disk_trust.h"

#include <algorithm>

#include "cluster/charter/counters.h"
#include "cluster/peers/absence.h"

namespace sojourn::cluster {
namespace {

constexpr Nanos chain_patience = 1500ms;
constexpr Nanos patience_with_slow_peers = 2s;

}  // namespace

DiskTrust::DiskTrust(Loop& loop, const Scheduler& scheduler, Agreement& agreement, Peers& peers, Intake& intake,
                     const Chains& chains, const Puller& puller)
    : loop_(loop),
      scheduler_(scheduler),
      agreement_(agreement),
      peers_(peers),
      intake_(intake),
      chains_(chains),
      puller_(puller),
      held_(agreement.held()),
      needs_fence_(chains.may_have_lost_staged()) {
  for (Shard shard = 0; shard < shard_count; ++shard)
    watches_[shard] = {agreement.records()[shard].placement.version, loop.steady_now()};
  intake.on_damage.listen([this] {
    needs_fence_ = true;
    doubt(all_shards);
  });
  agreement.on_placement.listen([this] { follow_placement(); });
}

void DiskTrust::follow_placement() {
  const ShardSet held = agreement_.held();
  const ShardSet before = std::exchange(held_, held);
  ShardSet broken = 0;
  for (Shard shard = 0; shard < shard_count; ++shard) {
    const uint64_t version = agreement_.records()[shard].placement.version;
    const uint64_t seen = std::exchange(watches_[shard].placement_version, version);
    if (version == seen || (seen == 0 && is_first_version(version))) continue;
    // Across more than one step the shard may have been away and come back.
    if (version > seen + 1 || !has(before & held, shard)) broken |= only(shard);
  }
  caught_up_ &= ~broken;
  for (const Shard shard : each(broken)) watches_[shard].reached_at.reset();
  whole_ &= whole_shards();
  doubt(broken);
}

void DiskTrust::doubt(ShardSet shards) {
  doubted_ |= shards;
  intact_ &= ~shards;
  for (const Shard shard : each(shards)) watches_[shard].behind_since = loop_.steady_now();
  Condition condition = peers_.condition();
  condition.intact &= ~shards;
  condition.whole &= whole_;
  peers_.set_condition(condition);
  on_doubt.raise();
}

/// Waiting to catch up with a dead collector would keep its shards from ever moving.
bool DiskTrust::is_written_off(const Peer& peer, Shard shard) const {
  return !peer.reachable && loop_.steady_now() - peer.reachable_at > leaver_patience &&
         (!has(peer.shards, shard) || agreement_.charter().seat(peer.name)->leaving);
}

/// Where no other replica is intact, as when the one that stayed in a move loses its disk, what was saved before the
/// move may be only on the collector that left.
bool DiskTrust::has_all_that_was_saved(Shard shard) const {
  const auto vouches = [shard](const Peer* peer) {
    return peer->reachable && has(peer->shards & peer->condition.intact, shard);
  };
  const bool replicas_suffice =
      std::cmp_greater_equal(std::ranges::count_if(peers_.all(), vouches) + 1, Quorum::confirmers);
  return std::ranges::all_of(peers_.all(), [&](const Peer* peer) {
    return (replicas_suffice && !has(peer->shards, shard)) || is_written_off(*peer, shard) || is_level(*peer, shard);
  });
}

bool DiskTrust::is_level(const Peer& peer, Shard shard) const {
  return has(puller_.caught_up(peer, watches_[shard].behind_since), shard);
}

/// A former replica deletes its copy once the replicas are whole. It may hold the second copy of input that this one
/// missed just before the move.
ShardSet DiskTrust::whole_shards() const {
  ShardSet shards = chains_.whole();
  for (const Peer* peer : peers_.all()) {
    if (!peer->reachable) continue;
    const Nanos since = std::max(agreement_.placed_at(), peer->reachable_since);
    const ShardSet unchecked = shards & ~peer->shards & ~puller_.caught_up(*peer, since);
    if (unchecked == 0) continue;
    for (const auto& [probe, holdings] : peer->inventory.probes()) {
      for (const store::Holding& holding : holdings) shards &= ~(unchecked & holding.shards);
    }
  }
  return shards;
}

void DiskTrust::trust_disk(ShardSet shards) {
  intact_ |= shards & ~doubted_;
  needs_fence_ |= (agreement_.held() & ~shards) != 0;
}

/// A block that this disk has lost may have been one of the two copies behind a swap that is yet to land.
void DiskTrust::fence() {
  if (!needs_fence_ || fencing_ || !agreement_.can_commit()) return;
  needs_fence_ = false;
  fencing_ = true;
  agreement_.fence([this](const Result<>& fenced) {
    fencing_ = false;
    needs_fence_ |= !fenced;
  });
}

void DiskTrust::review() {
  fence();
  whole_ = whole_shards();
  for (const Shard shard : each(held_ & ~(intact_ & caught_up_))) {
    bool with_reachable = true;
    size_t replicas = 1;
    size_t in_reach = 1;
    bool another_is_whole = false;
    for (const Peer* peer : peers_.all()) {
      if (!has(peer->shards, shard) || is_written_off(*peer, shard)) continue;
      with_reachable &= !peer->reachable || is_level(*peer, shard);
      ++replicas;
      in_reach += peer->reachable ? 1 : 0;
      another_is_whole |= peer->reachable && has(peer->condition.whole & peer->condition.able, shard);
    }
    const bool has_head = !needs_fence_ && !fencing_ && chains_.is_current(shard);
    if (has_head && agreement_.synced() && has_all_that_was_saved(shard)) intact_ |= only(shard);
    const bool has_chain = has_head && (has(whole_, shard) || !another_is_whole);
    if (with_reachable && in_reach >= Quorum::copies_among(replicas) && has_chain) caught_up_ |= only(shard);
  }
}

/// A shard keeps up if its chain has reached what was the head a moment ago.
ShardSet DiskTrust::shards_keeping_up() {
  const Nanos now = loop_.steady_now();
  ShardSet shards = 0;
  for (const Shard shard : each(held_)) {
    Watch& watch = watches_[shard];
    const uint64_t head = agreement_.records()[shard].head.height;
    if (chains_.tip(shard).head.height >= (watch.reached_at ? watch.height_to_reach : head)) {
      watch.height_to_reach = head;
      watch.reached_at = now;
    }
    if (watch.reached_at && now - *watch.reached_at < chain_patience) shards |= only(shard);
  }
  return shards;
}

/// Under strain deliveries are slow everywhere. Handing shards on would then only make a busy peer start cold.
ShardSet DiskTrust::live_shards() {
  const Nanos now = loop_.steady_now();
  const ShardSet level = shards_keeping_up() & ~puller_.behind_the_present();
  ShardSet shards = level;
  for (const Shard shard : each(held_)) {
    if (has(level, shard)) watches_[shard].level_at = now;
    if (scheduler_.expects_slow_peers() && has(peers_.condition().acting, shard) &&
        now - watches_[shard].level_at < patience_with_slow_peers)
      shards |= only(shard);
  }
  return shards;
}

void DiskTrust::describe(Condition& condition) {
  condition.disk_fails = intake_.disk_problem().has_value();
  const ShardSet usable = condition.disk_fails ? 0 : held_;
  condition.intact = intact_ & held_;
  condition.whole = whole_ & held_;
  condition.misses_the_gone = !agreement_.charter().given_up.empty() && chains_.bereft() != 0;
  condition.able = usable & caught_up_ & ~puller_.behind();
  // While too few disks take new input, no replica gets any. Handing shards on would only void the work that frees
  // them.
  condition.live = (intake_.awaits_room() ? held_ : usable) & live_shards();
  condition.disk_is_slow = {intake_.disk_slowness().has_value()};
  // Whoever judges a shard waits for its own disk at every step. Below that level no peer can say that it is slow too.
  if (!condition.disk_is_slow.value || agreement_.level() < condition.disk_is_slow.since) return;
  for (const Peer* peer : peers_.all()) {
    const Condition& other = peer->condition;
    if (peer->reachable && !other.disk_is_slow.value && (other.commits || !condition.commits))
      condition.live &= ~(peer->shards & other.live);
  }
}

}  // namespace sojourn::cluster
