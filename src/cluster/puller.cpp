#include "cluster/puller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace sojourn::cluster {
namespace {

constexpr Nanos look_period = 150ms;
/// While every link is up, what is lacking is more likely queued than lost, and pulling it would add to the load.
constexpr int calm_periods = 5;
constexpr int64_t behind_slots = 6;
constexpr Nanos least_rest = 50ms;
constexpr size_t most_parts_per_pull = 512;
constexpr size_t largest_reply_bytes = 4 << 20;

/// One holding a batch, for the newest few, or for the oldest.
std::vector<store::Holding> first_few(std::vector<store::Holding> holdings, bool oldest) {
  RangeSet all;
  for (const store::Holding& holding : holdings) all |= holding.slots;
  if (oldest) {
    for (store::Holding& holding : holdings)
      holding.slots &= SlotRange{earliest_slot, all.hull().begin + slots_per_second};
  }
  std::vector<store::Holding> singles;
  std::vector<RangeSet> rest;
  rest.reserve(holdings.size());
  for (const store::Holding& holding : holdings) rest.push_back(holding.slots);
  while (singles.size() < most_parts_per_pull) {
    Slot end = earliest_slot;
    for (const RangeSet& slots : rest) end = slots.empty() ? end : std::max(end, slots.hull().end);
    if (end == earliest_slot) break;
    for (size_t i = 0; i < holdings.size(); ++i) {
      if (rest[i].empty() || rest[i].hull().end != end) continue;
      singles.push_back({holdings[i].probe, holdings[i].incarnation, holdings[i].shards, SlotRange{end - 1, end}});
      rest[i] -= singles.back().slots;
    }
  }
  return singles;
}

struct Served {
  Delivery delivery;
  std::vector<store::Holding> missing;
  bool damaged = false;
};

Served load_parts(store::InputStore& store, const Pull& request) {
  Served served;
  size_t bytes = 0;
  for (const store::Holding& wanted : request.wanted) {
    const store::BatchId id{wanted.probe, wanted.slots.hull().begin, wanted.incarnation};
    auto loaded = store.load(id, wanted.shards);
    const ShardSet found = loaded ? loaded->shards : 0;
    if (!loaded) spdlog::warn("saved input is damaged: {}", loaded.error().message);
    served.damaged |= !loaded;
    if (found != wanted.shards) served.missing.push_back(store::holding_of(id, wanted.shards & ~found));
    if (found != 0) bytes += served.delivery.parts.emplace_back(std::move(*loaded)).bytes();
    if (bytes >= largest_reply_bytes) break;
  }
  return served;
}

}  // namespace

store::Needs work_out_needs(const Atlas& atlas, const Intake& intake, const Chains& chains) {
  std::map<config::SiteId, RangeSet> near;
  for (const auto& [site, probes] : atlas.sites()) {
    RangeSet slots;
    for (const config::ProbeId probe : probes) slots |= intake.known_slots(probe);
    near[site] = atlas.readers(slots, Reach::usual);
  }
  store::Needs needs{.appends = intake.appends()};
  for (const Shard shard : each(chains.kept())) {
    for (const auto& [lane, life] : atlas.lanes(shard)) {
      const RangeSet open = ((near[lane.low] | near[lane.high]) & life) - chains.tip(shard).final->seconds(lane);
      if (!open.empty()) needs.any |= needs.lanes[lane] = atlas.reach(open, Reach::widest);
    }
  }
  return needs;
}

Puller::Puller(Loop& loop, const Agreement& agreement, Peers& peers, Intake& intake, const Chains& chains,
               store::InputStore& store)
    : loop_(loop), agreement_(agreement), peers_(peers), intake_(intake), chains_(chains), store_(store) {
  peers.serve<Pull>([this](const Pull& request, const Peers::Respond<Pull>& respond) { serve(request, respond); });
  repeat(loop, look_period, [this] {
    const bool calm =
        peers_.condition().able == agreement_.held() && peers_.condition().intact == agreement_.held() &&
        std::ranges::all_of(peers_.all(), [this](const Peer* peer) { return peer->is_steady(loop_.steady_now()); });
    if (calm && ++periods_ % calm_periods != 0) return;
    for (Peer* peer : peers_.all()) look(*peer);
  });
}

ShardSet Puller::caught_up(const Peer& peer, Nanos since) const {
  const auto source = sources_.find(peer.name);
  ShardSet shards = 0;
  for (const Shard shard : each(source == sources_.end() ? 0 : agreement_.held())) {
    if (source->second.caught_up_to[shard] > since) shards |= only(shard);
  }
  return shards;
}

ShardSet Puller::behind() const {
  ShardSet shards = 0;
  for (const Peer* peer : peers_.all()) {
    if (const auto source = sources_.find(peer->name); peer->reachable && source != sources_.end())
      shards |= source->second.behind;
  }
  return shards & agreement_.held();
}

/// Where two runs offer one slot, the batch that reached two disks first stands, and the other is not spread.
RangeSet Puller::held_twice_by_another_run(const store::Holding& offered) const {
  RangeSet slots;
  for (const store::Holding& own : intake_.inventory().of(offered.probe)) {
    if (own.incarnation == offered.incarnation || (own.slots & offered.slots).empty()) continue;
    for (const Peer* peer : peers_.all()) {
      slots |= intake_.inventory().slots(own.probe, own.incarnation, offered.shards) &
               peer->inventory.slots(own.probe, own.incarnation, offered.shards);
    }
  }
  return slots;
}

std::vector<store::Holding> Puller::lacking_from(const Peer& peer, ShardSet shards) const {
  std::vector<store::Holding> lacking;
  for (const auto& [probe, holdings] : peer.inventory.probes()) {
    for (store::Holding offered : holdings) {
      offered.shards &= shards;
      offered.slots -= intake_.inventory().slots(probe, offered.incarnation, offered.shards);
      if (!offered.slots.empty()) offered.slots -= held_twice_by_another_run(offered);
      if (!offered.slots.empty()) lacking.push_back(offered);
    }
  }
  return lacking;
}

/// Splits each holding by what its shards still need, and leaves out what this disk has for them.
std::vector<store::Holding> Puller::keep_needed(std::vector<store::Holding> holdings) {
  if (holdings.empty()) return holdings;
  const Atlas& atlas = *agreement_.atlas();
  std::map<config::SiteId, std::map<Shard, RangeSet>> needed;
  for (const auto& [lane, slots] : work_out_needs(atlas, intake_, chains_).lanes) {
    for (const config::SiteId site : {lane.low, lane.high}) needed[site][store::shard_of(lane)] |= slots;
  }
  std::map<config::ProbeId, std::vector<config::SiteId>> sites;
  for (const auto& [site, probes] : atlas.sites()) {
    for (const config::ProbeId probe : probes) sites[probe].push_back(site);
  }
  for (store::Holding& holding : holdings) {
    RangeSet slots;
    for (const config::SiteId site : sites[holding.probe]) {
      for (const auto& [shard, wanted] : needed[site]) {
        if (has(holding.shards, shard))
          slots |=
              (holding.slots & wanted) - intake_.inventory().slots(holding.probe, holding.incarnation, only(shard));
      }
    }
    holding.slots = slots;
  }
  std::erase_if(holdings, [](const store::Holding& holding) { return holding.slots.empty(); });
  return holdings;
}

void Puller::look(Peer& peer) {
  Source& source = sources_[peer.name];
  if (!peer.reachable || source.pulling) return;
  // A shard with no block yet would seem to need all of history.
  ShardSet shards = agreement_.held();
  for (const Shard shard : each(shards)) {
    if (chains_.tip(shard).head.height == 0 && !chains_.is_current(shard)) shards &= ~only(shard);
  }
  store::Inventory earlier;
  for (const store::Holding& holding : source.lacking) earlier.add(holding);
  source.lacking = lacking_from(peer, shards);
  std::vector<store::Holding> overdue;
  for (store::Holding holding : source.lacking) {
    RangeSet before;
    for (const store::Holding& old : earlier.of(holding.probe)) before |= old.slots;
    holding.slots &= before;
    if (!holding.slots.empty()) overdue.push_back(std::move(holding));
  }
  overdue = keep_needed(std::move(overdue));
  ShardSet caught_up = shards & source.looked_for;
  for (const store::Holding& holding : overdue) {
    caught_up &= ~holding.shards;
    if (holding.slots.size() >= behind_slots) source.behind |= holding.shards;
  }
  source.behind &= ~caught_up;
  for (const Shard shard : each(caught_up)) source.caught_up_to[shard] = source.looked_at;
  source.looked_at = peer.heard_through;
  source.looked_for = shards;
  for (store::Holding& holding : overdue) {
    holding.slots -= requested_.slots(holding.probe, holding.incarnation, holding.shards) |
                     intake_.unwritten().slots(holding.probe, holding.incarnation, holding.shards);
  }
  pull(peer, std::move(overdue));
}

void Puller::pull(Peer& peer, std::vector<store::Holding> wanted) {
  // Live seconds go first, but a full disk is freed only by finishing the oldest.
  const std::vector<store::Holding> singles = first_few(std::move(wanted), intake_.disk_problem().has_value());
  if (singles.empty()) return;
  sources_[peer.name].pulling = true;
  for (const store::Holding& single : singles) requested_.add(single);
  peers_.call(
      peer, Pull{singles}, 5s, [this, &peer, singles, asked = loop_.steady_now()](std::optional<Delivery> reply) {
        // The source is probably carrying this collector's share too, so it gets twice as long to itself.
        const Nanos rest = std::clamp<Nanos>(2 * (loop_.steady_now() - asked), least_rest, 1s);
        const size_t got = reply ? reply->parts.size() : 0;
        intake_.write(reply ? std::move(reply->parts) : std::vector<store::Part>(), [this, &peer, singles, got, rest] {
          for (const store::Holding& single : singles) requested_.remove(single);
          const bool more = got > 0 && (got < singles.size() || got >= most_parts_per_pull);
          loop_.schedule(more ? rest : 0ns, [this, &peer, more] {
            sources_[peer.name].pulling = false;
            if (more && !intake_.disk_problem()) look(peer);
          });
        });
      });
}

void Puller::serve(const Pull& request, const Peers::Respond<Pull>& respond) {
  loop_.compute(
      Pool::disk, [this, request] { return load_parts(store_, request); },
      [this, respond](Served served) {
        intake_.forget(std::move(served.missing), served.damaged);
        respond(std::move(served.delivery));
      });
}

}  // namespace sojourn::cluster
