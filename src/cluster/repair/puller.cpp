#include "cluster/repair/puller.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

namespace sojourn::cluster {
namespace {

using Holdings = std::vector<store::Holding>;

constexpr Nanos look_period = 150ms;
/// While no link has just come or gone, what is lacking is more likely queued than lost, and pulling it adds to the
/// load.
constexpr int calm_periods = 4;
constexpr Nanos calm_after = 2s;
/// Longer than a delivery takes, even under load.
constexpr Nanos long_lacking = 1500ms;
constexpr int64_t behind_slots = 6;
/// Seconds that are older than this would be late whoever judged them.
constexpr Second live_seconds = 7;
constexpr Nanos unneeded_lasts = 30s;
constexpr size_t largest_reply_bytes = 4 << 20;

/// Adds one holding a batch to `singles`, the newest first, up to `most`.
void add_newest(Holdings holdings, size_t most, Holdings& singles) {
  while (singles.size() < most) {
    std::erase_if(holdings, [](const store::Holding& holding) { return holding.slots.empty(); });
    if (holdings.empty()) return;
    Slot end = earliest_slot;
    for (const store::Holding& holding : holdings) end = std::max(end, holding.slots.hull().end);
    for (store::Holding& holding : holdings) {
      if (holding.slots.hull().end != end || singles.size() >= most) continue;
      singles.push_back({holding.probe, holding.incarnation, holding.shards, SlotRange{end - 1, end}});
      holding.slots -= singles.back().slots;
    }
  }
}

/// The part of `holdings` that lies in `shards` and `slots`.
Holdings within(const Holdings& holdings, ShardSet shards, const RangeSet& slots) {
  Holdings found;
  for (const store::Holding& holding : holdings) {
    store::Holding part{holding.probe, holding.incarnation, holding.shards & shards, holding.slots & slots};
    if (part.shards != 0 && !part.slots.empty()) found.push_back(std::move(part));
  }
  return found;
}

/// The part of `holdings` that was lacking `earlier` too.
Holdings lacking_since(const Holdings& holdings, const store::Inventory& earlier) {
  Holdings found;
  for (const store::Holding& holding : holdings) {
    RangeSet before;
    for (const store::Holding& old : earlier.of(holding.probe)) before |= old.slots;
    before &= holding.slots;
    if (!before.empty()) found.push_back({holding.probe, holding.incarnation, holding.shards, std::move(before)});
  }
  return found;
}

/// Into groups that are alike in whether they are in `wanted`, and in what `held` has for them.
boost::container::small_vector<ShardSet, 4> split(ShardSet shards, ShardSet wanted,
                                                  const store::Inventory::OfProbe& held) {
  boost::container::small_vector<ShardSet, 4> groups;
  for (; shards != 0; shards &= ~groups.back()) {
    const auto side_of = [sample = store::first_of(shards)](ShardSet set) { return has(set, sample) ? set : ~set; };
    ShardSet& group = groups.emplace_back(shards & side_of(wanted));
    for (const store::Holding& holding : held) group &= side_of(holding.shards);
  }
  return groups;
}

ShardSet shards_lacking(const Holdings& holdings, int64_t least_slots) {
  ShardSet shards = 0;
  for (const store::Holding& holding : holdings) shards |= holding.slots.size() >= least_slots ? holding.shards : 0;
  return shards;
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
    if (!loaded) spdlog::warn("cannot read saved input: {}", loaded.error().message);
    served.damaged |= !loaded;
    if (found != wanted.shards) served.missing.push_back(store::holding_of(id, wanted.shards & ~found));
    if (found != 0) bytes += served.delivery.parts.emplace_back(store::pack_parcel(loaded->batch(), found)).bytes();
    if (bytes >= largest_reply_bytes) break;
  }
  return served;
}

}  // namespace

Puller::Puller(Loop& loop, const Scheduler& scheduler, const Agreement& agreement, Peers& peers, Intake& intake,
               const Chains& chains, store::InputStore& store)
    : loop_(loop),
      scheduler_(scheduler),
      agreement_(agreement),
      peers_(peers),
      intake_(intake),
      chains_(chains),
      store_(store) {
  peers.serve<Pull>([this](const Pull& request, const Peers::Respond<Pull>& respond) { serve(request, respond); });
  repeat(loop, look_period, [this] {
    if (is_calm() && ++periods_ % calm_periods != 0) return;
    look(peers_.all());
  });
}

bool Puller::is_calm() const {
  const Nanos since = loop_.steady_now() - calm_after;
  return agreement_.placed_at() < since &&
         std::ranges::all_of(peers_.all(), [&](const Peer* peer) { return peer->reachable_since < since; });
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

ShardSet Puller::behind_the_present() const {
  ShardSet shards = 0;
  ShardSet compared = agreement_.quorum().lone();
  for (const Peer* peer : peers_.all()) {
    const auto source = sources_.find(peer->name);
    if (source == sources_.end()) continue;
    compared |= source->second.compared & peer->shards;
    shards |= peer->reachable ? source->second.behind_the_present : 0;
  }
  return (shards | ~compared) & agreement_.held();
}

SlotRange Puller::live_slots() const {
  const Second now = second_of(slot_at(peers_.wall_now()));
  const Era& era = agreement_.timeline()->era_at(now);
  return {era.reach(now - live_seconds, Reach::usual).begin, first_slot_of(now + live_seconds)};
}

/// Those that it leads, or would if it had their input.
ShardSet Puller::shards_to_lead() const {
  ShardSet shards = peers_.condition().acting;
  for (const Shard shard : each(agreement_.held())) {
    const auto& replicas = agreement_.records()[shard].placement.replicas;
    const auto first = std::ranges::find_if(replicas, [this](const std::string& name) {
      const Peer* peer = peers_.find(name);
      return peer == nullptr || peer->reachable;
    });
    if (*first == agreement_.self()) shards |= only(shard);
  }
  return shards;
}

/// Where two runs offer one slot, the batch that reached two disks first stands, and the other is not spread.
RangeSet Puller::held_twice_by_another_run(const store::Holding& offered) const {
  static_assert(Quorum::copies == 2, "this disk and any one other make a quorum");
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

Holdings Puller::lacking_from(const Peer& peer, ShardSet shards, const store::Inventory& unneeded) const {
  const ShardSet to_lead = shards_to_lead();
  Holdings lacking;
  for (const auto& [probe, holdings] : peer.inventory.probes()) {
    for (const store::Holding& held : holdings) {
      const RangeSet slots = held.slots - intake_.inventory().slots(probe, held.incarnation, held.shards & shards);
      if (slots.empty()) continue;
      for (const ShardSet group : split(held.shards & shards, to_lead, intake_.inventory().of(probe))) {
        store::Holding offered{probe, held.incarnation, group, slots - unneeded.slots(probe, held.incarnation, group)};
        if (!offered.slots.empty()) offered.slots -= intake_.inventory().slots(probe, held.incarnation, group);
        if (!offered.slots.empty()) offered.slots -= held_twice_by_another_run(offered);
        if (!offered.slots.empty()) lacking.push_back(std::move(offered));
      }
    }
  }
  return lacking;
}

Puller::Needed Puller::needed_by_probe() const {
  const NetworkTimeline& timeline = *agreement_.timeline();
  const store::Needs needs = input_to_keep(timeline, intake_, chains_, peers_.wall_now());
  Needed needed;
  for (const auto& [site, shards] : needs.by_site) {
    for (const config::ProbeId probe : timeline.sites().at(site))
      std::ranges::copy(shards, std::back_inserter(needed[probe]));
  }
  return needed;
}

/// Cuts each holding down to what its shards still need and this disk lacks for them.
Puller::Holdings Puller::keep_needed(Holdings holdings, const Needed& needed, store::Inventory& unneeded) const {
  for (store::Holding& holding : holdings) {
    RangeSet slots;
    if (const auto shards = needed.find(holding.probe); shards != needed.end()) {
      for (const auto& [some, wanted] : shards->second) {
        for (const Shard shard : each(holding.shards & some))
          slots |=
              (holding.slots & wanted) - intake_.inventory().slots(holding.probe, holding.incarnation, only(shard));
      }
    }
    unneeded.add({holding.probe, holding.incarnation, holding.shards, holding.slots - slots});
    holding.slots = slots;
  }
  std::erase_if(holdings, [](const store::Holding& holding) { return holding.slots.empty(); });
  return holdings;
}

void Puller::look(std::span<Peer* const> peers) {
  std::optional<Needed> needed;
  for (Peer* peer : peers) look(*peer, needed);
}

void Puller::look(Peer& peer, std::optional<Needed>& needed) {
  Source& source = sources_[peer.name];
  const Nanos now = loop_.steady_now();
  if (!peer.reachable) source.looks.clear();
  if (!peer.reachable || source.pulling) return;
  if (now - source.unneeded_since > unneeded_lasts || agreement_.placed_at() >= source.unneeded_since) {
    source.unneeded = {};
    source.unneeded_since = now;
  }
  // A shard with no block yet would seem to need all of history.
  ShardSet shards = agreement_.held();
  for (const Shard shard : each(shards)) {
    if (chains_.tip(shard).head.height == 0 && !chains_.is_current(shard)) shards &= ~only(shard);
  }
  const Holdings lacking = lacking_from(peer, shards, source.unneeded);
  const Nanos spacing = (is_calm() ? calm_periods : 1) * look_period * 3 / 4;
  while (source.looks.size() > 1 && now - source.looks[1].at >= long_lacking) source.looks.pop_front();
  // What was not lacking a moment ago is probably on its way.
  const auto newest_first = source.looks | std::views::reverse;
  const auto last = std::ranges::find_if(newest_first, [&](const Look& look) { return now - look.at >= spacing; });
  if (last != newest_first.end()) {
    Holdings overdue = lacking_since(lacking, last->lacking);
    if (!overdue.empty() && !needed) needed = needed_by_probe();
    if (needed) overdue = keep_needed(std::move(overdue), *needed, source.unneeded);
    take_stock(source, shards, *last, overdue);
    pull(peer, overdue);
  }
  // A look from before it held anything would keep a new cluster from acting until that look had aged out.
  if (shards == 0 || (!source.looks.empty() && now - source.looks.back().at < look_period / 2)) return;
  Look& look = source.looks.emplace_back(Look{now, peer.heard_through, shards, {}});
  for (const store::Holding& holding : lacking) look.lacking.add(holding);
}

/// Under load something is always on its way for a while, so only what the oldest look lacked counts. That look is
/// recent if the peer has only just come within reach, when this collector may be the one that was away.
void Puller::take_stock(Source& source, ShardSet shards, const Look& last, const Holdings& overdue) const {
  const Look& first = source.looks.front();
  const Holdings old = lacking_since(overdue, first.lacking);
  for (const auto& [look, lacking] : {std::pair(&first, &old), std::pair(&last, &overdue)}) {
    for (const Shard shard : each(shards & look->shards & ~shards_lacking(*lacking, 1)))
      source.caught_up_to[shard] = std::max(source.caught_up_to[shard], look->heard_through);
  }
  source.behind = (source.behind & shards_lacking(old, 1)) | shards_lacking(old, behind_slots);
  source.behind_the_present = shards_lacking(within(old, all_shards, live_slots()), behind_slots);
  source.compared = shards & first.shards;
}

/// Live input that is on two other replicas will be spent sooner than so much of it could be copied. So will a backlog
/// that one of them is judging.
void Puller::leave_out_safe_input(const Peer& source, Holdings& holdings) const {
  const SlotRange live = live_slots();
  for (const Peer* other : peers_.all()) {
    if (other == &source || !other->reachable) continue;
    const ShardSet safe = agreement_.quorum().met_by_disks_in({source.zone, other->zone});
    for (store::Holding& holding : holdings) {
      if ((holding.shards & ~(source.shards & other->shards & safe)) != 0) continue;
      const bool is_in_view = (holding.shards & (source.condition.postponing | other->condition.postponing)) != 0;
      holding.slots -=
          other->inventory.slots(holding.probe, holding.incarnation, holding.shards) & (is_in_view ? all_time : live);
    }
  }
}

void Puller::pull(Peer& peer, Holdings overdue) {
  for (store::Holding& holding : overdue) {
    holding.slots -= requested_.slots(holding.probe, holding.incarnation, holding.shards) |
                     intake_.unwritten().slots(holding.probe, holding.incarnation, holding.shards);
  }
  const ShardSet to_lead = shards_to_lead();
  const SlotRange live = live_slots();
  const size_t most = sources_[peer.name].parts.next();
  Holdings singles;
  if (intake_.disk_problem()) {
    // A full disk is freed only by finishing the oldest.
    RangeSet all;
    for (const store::Holding& holding : overdue) all |= holding.slots;
    add_newest(within(overdue, all_shards, SlotRange{earliest_slot, all.hull().begin + slots_per_second}), most,
               singles);
  } else {
    add_newest(within(overdue, to_lead, live), most, singles);
  }
  const bool relieves = !singles.empty();
  if (!relieves) add_newest(within(overdue, to_lead, all_time), most, singles);
  if (singles.empty()) {
    Holdings spare = within(overdue, ~to_lead, all_time);
    if ((behind_the_present() & to_lead) != 0 || scheduler_.gives_way(Work::repair)) leave_out_safe_input(peer, spare);
    add_newest(std::move(spare), most, singles);
  }
  if (singles.empty()) return;
  // A notice overtakes the deliveries that are queued, but a reply does not. So only what was lacking at the last pull
  // is known not to be on its way, and the first pull asks for nothing.
  Source& source = sources_[peer.name];
  singles = lacking_since(singles, std::exchange(source.lacking_when_asked, {}));
  for (const store::Holding& holding : overdue) source.lacking_when_asked.add(holding);
  fetch(peer, singles, relieves);
}

void Puller::fetch(Peer& peer, const Holdings& singles, bool relieves) {
  sources_[peer.name].pulling = true;
  for (const store::Holding& single : singles) requested_.add(single);
  // Taking the parts in is half of what they cost, so a piece is timed until it is on the disk.
  const auto finish = [this, &peer, singles, relieves, asked = loop_.steady_now()](bool goes_on) {
    for (const store::Holding& single : singles) requested_.remove(single);
    const Nanos rest = singles.empty() ? 0ns
                                       : scheduler_.end_piece(sources_[peer.name].parts, loop_.steady_now() - asked,
                                                              peer.condition.load);
    loop_.schedule(relieves ? 0ns : rest, [this, &peer, goes_on] {
      sources_[peer.name].pulling = false;
      if (goes_on && !intake_.disk_problem()) look(std::array{&peer});
    });
  };
  peers_.call(peer, Pull{singles}, 5s, [this, finish, asked_nothing = singles.empty()](std::optional<Delivery> reply) {
    if (!reply || reply->parts.empty()) return finish(reply && asked_nothing);
    intake_.write(std::move(reply->parts), [finish] { finish(true); });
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
