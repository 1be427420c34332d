// When it rebuilds etcd, `recover` begins a reign in these cases. Otherwise nothing is lost.
// - No disk has gone further than a restored one, or no disk holds some head.
// - A probe has a higher milestone than the collectors know, or has had reports acknowledged that no disk holds.
// - Two of a shard's disks are gone, and some probe is not heard or has a new folder.
//
// Nobody then knows how far the cluster had counted, so heights and versions are taken from the time, and all
// retirements end.
#include "cluster/recovery/recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "batch/link/in_flight.h"
#include "cluster/charter/balance.h"
#include "cluster/charter/counters.h"
#include "cluster/peers/absence.h"
#include "cluster/recovery/floors.h"
#include "cluster/recovery/salvage.h"
#include "cluster/repair/needs.h"
#include "store/archive/forks.h"
#include "store/archive/history.h"

namespace sojourn::cluster {
namespace {

using Kind = Outcome::Kind;

constexpr Nanos echo_wait = 1s;
constexpr Nanos call_limit = 2s;
/// Probes tell which of their reports are gone, and dial a collector that has come back within this time.
constexpr Nanos probes_awaited = 10s;
constexpr Nanos peers_awaited = 5s;
constexpr Nanos status_lasts = 3s;
/// A status that lists no unacknowledged batch says nothing of those that were sealed while it travelled.
constexpr Nanos status_travels = 1s;
constexpr Nanos second_look_after = 4s;

/// The staged blocks are listed first, so that one which is committed meanwhile is not missed.
TakeStock::Reply with_archive(TakeStock::Reply stocks, const store::Archive& archive) {
  for (const Shard shard : archive.shards()) {
    Stock& stock = stocks[shard];
    stock.staged = archive.staged(shard);
    if (const auto tip = archive.tip(shard)) stock.tip = tip->header;
    stock.holes = archive.holes(shard);
  }
  return stocks;
}

std::string describe(const Peer& peer) {
  return peer.problem.empty() ? peer.name : fmt::format("{} ({})", peer.name, peer.problem);
}

/// `unkept` is the time beyond the blocks that survived, if etcd does not say what the others had.
std::string describe(std::span<const Bridge> bridges, const NetworkTimeline& timeline, SlotRange unkept) {
  constexpr size_t most_named = 12;
  RangeSet seconds;
  std::vector<std::string> lanes;
  bool has_unlisted = false;
  for (const Bridge& bridge : bridges) {
    // What was final is not known where a probe has yet to be heard, so all of that time may be gone.
    RangeSet gone = bridge.seconds;
    for (const LaneLife& lane : timeline.lanes(bridge.block.header.shard))
      gone |= awaiting_floors(timeline, lane) | (timeline.below_floors(lane.lane).unkept & lane.seconds & unkept);
    if (gone.empty()) continue;
    seconds |= gone;
    has_unlisted |= timeline.lanes(bridge.block.header.shard).empty();
    for (const auto& [lane, life] : timeline.lanes(bridge.block.header.shard))
      lanes.push_back(fmt::format("{} <-> {}", timeline.site_name(lane.low), timeline.site_name(lane.high)));
  }
  if (seconds.empty() && is_skip(bridges.front().block.header.parent))
    return "No second is lost, and measuring goes on.";
  if (seconds.empty())
    return fmt::format(
        "The newest blocks of {} shards are gone, and etcd does not say what they had. Their input is not gone, so "
        "they are made again.",
        bridges.size());
  std::ranges::sort(lanes);
  if (const size_t count = lanes.size(); count > most_named) {
    lanes.resize(most_named);
    lanes.push_back(fmt::format("and {} more site pairs", count - most_named));
  }
  if (has_unlisted)
    lanes.push_back(fmt::format("{}any site that only a later network file had", lanes.empty() ? "" : "and "));
  return fmt::format("Any results {} are gone, for {}. Answers name the hole, and measuring goes on.",
                     store::describe_period(seconds), fmt::join(lanes, ", "));
}

}  // namespace

Recovery::Recovery(const Parts& parts, bool is_veteran)
    : the_(parts), started_(parts.loop.steady_now()), is_veteran_(is_veteran) {
  const auto note_heights = [this] {
    for (Shard shard = 0; shard < shard_count; ++shard)
      own_heights_[shard] = the_.agreement.records()[shard].head.height;
  };
  note_heights();
  for (Signal* signal : {&the_.agreement.on_head, &the_.agreement.on_reach}) {
    signal->listen([this, note_heights] {
      if (the_.agreement.can_commit()) note_heights();
    });
  }
  the_.peers.serve<TakeStock>([this](TakeStock, const Peers::Respond<TakeStock>& respond) { take_own_stock(respond); });
  repeat(the_.loop, echo_wait, [this] { account_for_probes(); });
}

void Recovery::take_own_stock(const Peers::Respond<TakeStock>& respond) const {
  TakeStock::Reply stocks;
  const Agreement& agreement = the_.agreement;
  for (Shard shard = 0; shard < shard_count; ++shard) {
    stocks[shard].from_backup = agreement.from_backup();
    if (agreement.from_backup() || ((is_veteran_ || agreement.synced()) && has(agreement.held(), shard)))
      stocks[shard].own_height = own_heights_[shard];
  }
  const store::Needs needs = work_out_needs(*agreement.timeline(), the_.intake, the_.chains);
  for (const auto& [site, by_shard] : needs.by_site) {
    for (const auto& [shards, slots] : by_shard) {
      for (const Shard shard : each(shards)) stocks[shard].needed[site] |= slots;
    }
  }
  the_.loop.compute(
      Pool::disk, [this, stocks = std::move(stocks)] { return with_archive(stocks, the_.archive); }, respond);
}

void Recovery::carry_out(const order::Recover& order, const Reply& reply) {
  const auto attempt = std::make_shared<Attempt>(Attempt{reply, order, owed()});
  const Nanos sounded_at = the_.peers.sound();
  // Every head that was ever served is known to some collector, and an echo brings all that its sender knows.
  the_.loop.schedule(echo_wait, [this, without_one = order.without_one, attempt, sounded_at] {
    the_.agreement.refresh([this, without_one, attempt, sounded_at](const Result<>& current) {
      if (!current && the_.agreement.awaits_confirmers())
        return attempt->reply({Kind::under_way, "Waiting a moment for the probes."});
      if (!current && (!the_.agreement.reaches_etcd() || !the_.agreement.rolled_back()))
        return attempt->reply({Kind::try_another, current.error().message});
      std::vector<std::string> silent;
      gone_.clear();
      for (Peer* peer : the_.peers.all()) {
        if (peer->heard_through >= sounded_at) {
          attempt->heard.push_back(peer);
        } else if (std::ranges::count(attempt->order.without, peer->name) > 0 ||
                   is_gone(*peer, the_.peers, the_.agreement.charter(), the_.loop.steady_now())) {
          gone_.insert(peer);
        } else {
          silent.push_back(describe(*peer));
        }
      }
      if (silent.size() > (without_one ? 1 : 0)) {
        return attempt->reply(
            {Kind::try_another,
             fmt::format("{} cannot be reached, and may know of newer results. Start every "
                         "collector; if one is gone for good, add --without-one, and for more, --without NAME",
                         fmt::join(silent, " and "))});
      }
      current ? adopt_probes(attempt) : restore_etcd(attempt);
    });
  });
}

template <typename Request>
void Recovery::ask_all(const AttemptPtr& attempt, const Request& request, std::vector<typename Request::Reply> replies,
                       std::function<void(std::vector<typename Request::Reply>)> done) {
  if (replies.size() == attempt->heard.size()) return done(std::move(replies));
  Peer& peer = *attempt->heard[replies.size()];
  the_.peers.call(peer, request, call_limit, [=, this, &peer](std::optional<typename Request::Reply> reply) mutable {
    if (!reply) return attempt->reply({Kind::try_another, peer.name + " did not answer"});
    replies.push_back(std::move(*reply));
    ask_all(attempt, request, std::move(replies), std::move(done));
  });
}

void Recovery::restore_etcd(const AttemptPtr& attempt) {
  ask_all(
      attempt, ListStaged{}, {},
      [this, attempt, staged = the_.chains.staged(all_shards)](const std::vector<ListStaged::Reply>& replies) mutable {
        for (const ListStaged::Reply& more : replies) staged.insert(staged.end(), more.begin(), more.end());
        choose_heads(attempt, staged);
      });
}

void Recovery::choose_heads(const AttemptPtr& attempt, std::span<const StagedBlock> staged) {
  const Agreement& agreement = the_.agreement;
  ShardRecords& records = attempt->records = agreement.records();
  const bool all_remember = agreement.synced() && std::ranges::all_of(the_.peers.all(), [](const Peer* peer) {
                              return peer->reachable && peer->condition.synced;
                            });
  const auto salvaged = salvage_heads(records, staged, all_remember);
  for (const auto& [shard, record] : salvaged) records[shard] = record;
  const Task go_on = [this, attempt] { take_stock(attempt, [this, attempt] { weigh_the_disks(attempt); }); };
  // A head is served at once, so it must be on two disks first.
  const CopyStaged request{single_copies(salvaged, staged)};
  if (request.blocks.empty()) return go_on();
  the_.chains.copy_staged(request.blocks, [=, this] {
    ask_all(attempt, request, {}, [go_on](const std::vector<CopyStaged::Reply>&) { go_on(); });
  });
}

/// Collectors that have stayed up know how far the cluster had come. Other disks may have been put back, and only the
/// probes can tell: they have had reports acknowledged that no disk holds.
void Recovery::weigh_the_disks(const AttemptPtr& attempt) {
  Restored restored = Restored::spare;
  for (Shard shard = 0; shard < shard_count; ++shard)
    restored = std::max(restored, weigh_backup(attempt->stocks[shard], attempt->records[shard]));
  const auto stayed_up = static_cast<size_t>(
      std::ranges::count_if(attempt->heard, [](const Peer* peer) { return peer->condition.synced; }) +
      (the_.agreement.synced() ? 1 : 0));
  // With etcd have gone the spans, which would tell what such a block had.
  const auto lacks_its_head = [&](Shard shard) {
    return !is_held(attempt->records[shard].head, attempt->stocks[shard]);
  };
  if (restored == Restored::furthest || blocks_in(attempt->records) < the_.agreement.witnessed_blocks() ||
      std::ranges::any_of(each(all_shards), lacks_its_head) ||
      (stayed_up == 0 && the_.succession.hears_of_a_successor())) {
    return awaits_probes(*attempt) ? attempt->reply({Kind::under_way, "Waiting a moment for the probes."})
                                   : write_heads(attempt, Memory::outdated);
  }
  // A quorum that is not heard may have committed a block by itself.
  const size_t unheard = the_.peers.all().size() - attempt->heard.size();
  if (stayed_up > attempt->heard.size() && unheard < Quorum::copies) return write_heads(attempt, Memory::living);
  if (awaits_probes(*attempt)) return attempt->reply({Kind::under_way, "Waiting a moment for the probes."});
  // One that has stayed up may have been cut off.
  if (restored == Restored::doubtful && !hears_all_at_work(*attempt)) return write_heads(attempt, Memory::outdated);
  // No probe may report just now, so a gap that one still owes would pass for lost reports.
  Attempt vouched{.owed = attempt->owed, .stocks = attempt->stocks};
  std::erase_if(vouched.owed, [](const auto& probe) { return probe.second.owes_earlier_gap; });
  const Look look = look_for_input(vouched, end_of_earlier_losses(attempt->stocks));
  if (look.lost.empty()) return write_heads(attempt, stayed_up > 0 ? Memory::living : Memory::saved);
  const std::optional<Look> confirmed = look_twice(look, first_look_);
  if (confirmed && !confirmed->awaited.empty()) return write_heads(attempt, Memory::outdated);
  attempt->reply({Kind::under_way, "Looking for reports that rows wait for."});
}

void Recovery::write_heads(const AttemptPtr& attempt, Memory memory) {
  const Nanos now = the_.peers.wall_now();
  Charter charter = the_.agreement.charter();
  // Swaps from before the loss, should any still land, then fail.
  charter.version = memory == Memory::living ? charter.version + 1 : version_after_loss(charter.version, now);
  const RangeSet kept = kept_seconds(attempt->records, attempt->stocks, *the_.agreement.timeline());
  const ShardRecords first = first_placement(charter.seats);
  const results::Hash skip = has_used_heights_again(*attempt) ? store::skip_after_a_fork : results::Hash{};
  Spans spans;
  for (Shard shard = 0; shard < shard_count; ++shard) {
    auto& [head, placement] = attempt->records[shard];
    // A backup has none. Nor have collectors that stopped just as they founded the cluster.
    if (placement.replicas.empty()) placement = first[shard].placement;
    if (memory == Memory::outdated) {
      // Also where it has no lane, since the network file may have had more sites.
      head = {height_after_loss(std::max(head.height, the_.agreement.witnessed_blocks() / shard_count), now), skip};
      placement.version = version_after_loss(placement.version, now);
    }
    spans[shard] = span_at(head, attempt->stocks[shard]);
  }
  Result<Succession::Deeds> deeds;
  if (memory == Memory::outdated) {
    charter.retired.clear();  // A probe may have come back since, and its spool must be waited for.
    deeds = the_.succession.begin_reign(charter, kept, attempt->records, attempt->order);
  }
  if (!deeds) return attempt->reply({Kind::refused, deeds.error().message});
  the_.agreement.restore(charter, attempt->records, spans, [=, this](const Result<>& restored) {
    if (!restored) return attempt->reply({Kind::try_another, restored.error().message});
    deeds_.emplace_back("etcd is restored from the collectors.");
    std::ranges::copy(*deeds, std::back_inserter(deeds_));
    peers_awaited_until_ = the_.loop.steady_now() + peers_awaited;
    memory == Memory::outdated ? look_for_losses(attempt) : adopt_probes(attempt);
  });
}

void Recovery::adopt_probes(const AttemptPtr& attempt) {
  // Only the probes can show that a cluster on new disks had a forerunner.
  if (!is_veteran_ && awaits_probes(*attempt))
    return attempt->reply({Kind::under_way, "Waiting a moment for the probes."});
  const auto deeds = std::make_shared<Result<Succession::Deeds>>();
  const size_t losses = the_.agreement.charter().lost.size();
  const auto edit = [this, attempt, deeds](Charter& charter) {
    const std::vector<LostTime> before = charter.lost;
    *deeds = the_.succession.adopt(charter, attempt->order);
    return deeds->map([&](const Succession::Deeds& done) { return !done.empty() || charter.lost != before; });
  };
  the_.agreement.amend(edit, [=, this](const Result<>& amended) {
    if (!amended) return attempt->reply({*deeds ? Kind::try_another : Kind::refused, amended.error().message});
    std::ranges::copy(**deeds, std::back_inserter(deeds_));
    has_written_off_ |= the_.agreement.charter().lost.size() > losses;
    look_for_losses(attempt);
  });
}

void Recovery::look_for_losses(const AttemptPtr& attempt) {
  attempt->records = the_.agreement.records();
  the_.agreement.read_spans([this, attempt](Result<Spans> spans) {
    if (!spans) return attempt->reply({Kind::try_another, spans.error().message});
    attempt->spans = std::move(*spans);
    the_.agreement.read_unfinished(attempt->records, [this, attempt](Result<Agreement::UnfinishedByShard> unfinished) {
      if (!unfinished) return attempt->reply({Kind::try_another, unfinished.error().message});
      attempt->unfinished = std::move(*unfinished);
      take_stock(attempt, [this, attempt] { write_off(attempt); });
    });
  });
}

void Recovery::take_stock(const AttemptPtr& attempt, const Task& done) {
  attempt->stocks = {};
  const auto add = [attempt](TakeStock::Reply stocks) {
    for (auto& [shard, stock] : stocks) {
      if (shard < shard_count) attempt->stocks[shard].push_back(std::move(stock));
    }
  };
  take_own_stock([this, attempt, add, done](TakeStock::Reply own) {
    add(std::move(own));
    ask_all(attempt, TakeStock{}, {}, [add, done](std::vector<TakeStock::Reply> replies) {
      for (TakeStock::Reply& stocks : replies) add(std::move(stocks));
      done();
    });
  });
}

/// Copies of different ages may have a batch's parts for some shards and not for others.
RangeSet Recovery::held_slots(config::ProbeId probe, Shard shard) const {
  RangeSet slots;
  const auto add = [&](const store::Inventory& inventory) {
    for (const store::Holding& held : inventory.of(probe)) {
      if (has(held.shards, shard)) slots |= held.slots;
    }
  };
  add(the_.intake.inventory());
  for (const Peer* peer : the_.peers.all()) {
    if (!gone_.contains(peer)) add(peer->inventory);
  }
  return slots;
}

std::map<config::ProbeId, Recovery::Owed> Recovery::owed() const {
  std::map<config::ProbeId, Owed> slots;
  for (const config::Probe& probe : the_.agreement.timeline()->newest()->probes) {
    const ProbeLiveness::Heard* heard = the_.liveness.heard(probe.id);
    // An older status may be from before the loss.
    if (heard == nullptr || the_.loop.steady_now() - heard->at >= status_lasts) continue;
    const RangeSet known = the_.intake.known_slots(probe.id);
    const Slot sealed = slot_at(the_.peers.wall_now() - (the_.loop.steady_now() - heard->at) - status_travels);
    const auto& oldest = heard->status.oldest_unacknowledged;
    const Slot from = oldest.value_or(known.empty() ? sealed : std::min(known.hull().end, sealed));
    const uint64_t origin = heard->status.origin;
    slots[probe.id] = {from, origin != 0 && oldest == slot_at(origin * 1ms),
                       heard->status.pin.reign == the_.agreement.charter().reign.id,
                       from + batch::in_flight_slots >= heard->status.pin.sent_until, heard->status.owes_earlier_gap};
  }
  return slots;
}

RangeSet Recovery::lost_slots(config::ProbeId probe, Slot owed_from, Shard shard) const {
  RangeSet lost = RangeSet({earliest_slot, owed_from}) - held_slots(probe, shard);
  // No second waits for long for what lies below a floor.
  for (const LostTime& time : the_.agreement.charter().lost) {
    const bool has_floor = time.floors.contains(probe);
    lost -= SlotRange{earliest_slot, (has_floor ? time.floors.at(probe) : time.highest_floor()).slot};
  }
  const ProbeRuns::Page* page = the_.probe_runs.page(probe);
  if (page == nullptr) return lost;
  for (const auto& [incarnation, run] : page->runs) {
    for (const auto& [reason, slots] : run.gaps) {
      // The slot that recall_terms() marks may close nothing, and must then be given up like its neighbours.
      const bool may_be_marks = incarnation == earlier_runs && reason == Reason::spool_lost;
      for (const SlotRange range : slots) {
        if (!may_be_marks || range.end - range.begin > 1) lost -= range;
      }
    }
  }
  return lost;
}

Aftermath Recovery::aftermath(const Attempt& attempt, Shard shard) const {
  const NetworkTimeline& timeline = *the_.agreement.timeline();
  std::set<config::SiteId> sites;
  for (const auto& [lane, life] : timeline.lanes(shard))
    std::ranges::copy(timeline.sites_of(lane), std::inserter(sites, sites.end()));
  Aftermath found{.level = the_.agreement.level()};
  for (const config::Probe& probe : timeline.newest()->probes) {
    if (!sites.contains(probe.site)) continue;
    const auto owed = attempt.owed.find(probe.id);
    found.all_heard &= owed != attempt.owed.end();
    if (owed != attempt.owed.end()) found.lost_slots |= lost_slots(probe.id, owed->second.from, shard);
  }
  if (attempt.spans.contains(shard)) found.span = attempt.spans.at(shard);
  if (attempt.unfinished.contains(shard)) found.unfinished = attempt.unfinished.at(shard);
  if (const std::vector<LostTime>& lost = the_.agreement.charter().lost; !lost.empty()) found.lost_time = &lost.back();
  return found;
}

Recovery::Look Recovery::look_for_input(const Attempt& attempt, Slot explained_before) const {
  Look look{the_.loop.steady_now()};
  for (const config::Probe& probe : the_.agreement.timeline()->newest()->probes) {
    const auto owed = attempt.owed.find(probe.id);
    if (owed == attempt.owed.end() || look.at - the_.liveness.heard(probe.id)->at >= status_lasts) continue;
    for (Shard shard = 0; shard < shard_count; ++shard) {
      RangeSet needed;
      for (const Stock& stock : attempt.stocks[shard]) {
        if (stock.needed.contains(probe.site)) needed |= stock.needed.at(probe.site);
      }
      RangeSet lost = needed.empty() ? RangeSet() : lost_slots(probe.id, owed->second.from, shard);
      // A probe that is still behind that time may have lost the same slots just now.
      if (!lost.empty() && owed->second.from > explained_before) lost -= SlotRange{earliest_slot, explained_before};
      if ((lost & needed).empty()) continue;
      look.lost[probe.id] |= lost;
      look.awaited |= lost & needed;
    }
  }
  return look;
}

/// A report that is on its way also looks lost, but not for long.
std::optional<Recovery::Look> Recovery::look_twice(Look look, std::optional<Look>& first) {
  if (!first || look.at - first->at > 2 * second_look_after) first = look;
  if (look.at - first->at < second_look_after) return std::nullopt;
  for (auto& [probe, slots] : look.lost) slots &= first->lost[probe];
  look.awaited &= first->awaited;
  first.reset();
  return look;
}

/// Whether the cluster worked on after it was put back, until a confirmer came. If that was before this collector
/// started, etcd was last trusted after the newest reports that are lost, by the word of probes that have gone on
/// since.
bool Recovery::has_used_heights_again(const Attempt& attempt) const {
  const Agreement& agreement = the_.agreement;
  if (blocks_in(attempt.records) >= agreement.witnessed_blocks()) return false;
  if (agreement.synced() && blocks_in(agreement.records()) > agreement.as_found().blocks) return true;
  const Slot trusted = slot_at(agreement.as_found().trusted_at);
  const Look look = look_for_input(attempt);
  const Slot lost_until = look.awaited.hull().end;
  const auto has_gone_on = [&](const auto& lost) {
    const Owed& owed = attempt.owed.at(lost.first);
    return owed.from > lost_until || owed.has_no_backlog;
  };
  return !look.lost.empty() && std::ranges::all_of(look.lost, has_gone_on) && trusted > lost_until;
}

bool Recovery::hears_of_a_lost_file() const {
  const Charter& charter = the_.agreement.charter();
  return std::ranges::any_of(the_.agreement.timeline()->newest()->probes, [&](const config::Probe& probe) {
    const ProbeLiveness::Heard* heard = the_.liveness.heard(probe.id);
    return heard != nullptr && heard->status.pin.reign == charter.reign.id &&
           heard->status.network_version > charter.revisions.back().version;
  });
}

RangeSet Recovery::final_seconds(const Attempt& attempt) {
  RangeSet final;
  for (Shard shard = 0; shard < shard_count; ++shard)
    final |= span_at(attempt.records[shard].head, attempt.stocks[shard]);
  return final;
}

bool Recovery::hears_all_at_work(const Attempt& attempt) const {
  const auto is_heard_or_retired = [&](const config::Probe& probe) {
    const auto owed = attempt.owed.find(probe.id);
    return owed != attempt.owed.end() ? owed->second.is_witness : the_.agreement.charter().retired.contains(probe.id);
  };
  return !attempt.owed.empty() && std::ranges::all_of(the_.agreement.timeline()->newest()->probes, is_heard_or_retired);
}

bool Recovery::awaits_probes(const Attempt& attempt) const {
  const auto is_heard = [&](const config::Probe& probe) { return attempt.owed.contains(probe.id); };
  return the_.loop.steady_now() - started_ < probes_awaited &&
         !std::ranges::all_of(the_.agreement.timeline()->newest()->probes, is_heard);
}

ShardSet Recovery::searched() const {
  ShardSet shards = the_.peers.condition().whole | ~the_.agreement.held();
  for (const Peer* peer : the_.peers.all()) {
    if (!gone_.contains(peer)) shards &= peer->condition.whole | ~peer->shards;
  }
  return shards;
}

Result<std::vector<Bridge>> Recovery::plan_bridges(const Attempt& attempt) const {
  std::vector<Bridge> bridges;
  for (Shard shard = 0; shard < shard_count; ++shard) {
    auto bridge = plan_bridge(shard, attempt.records[shard].head, attempt.stocks[shard], has(searched(), shard),
                              *the_.agreement.timeline(), aftermath(attempt, shard));
    SOJOURN_TRY(bridge);
    if (*bridge) bridges.push_back(std::move(**bridge));
  }
  return bridges;
}

void Recovery::write_off(const AttemptPtr& attempt) {
  const auto planned = plan_bridges(*attempt);
  if (!planned) return attempt->reply({Kind::refused, planned.error().message});
  const std::vector<Bridge>& bridges = *planned;
  const bool goes_by_spans = !bridges.empty() && !is_skip(bridges.front().block.header.parent);
  if (goes_by_spans || has_lost_probe_runs()) recall_terms(*attempt);
  if (bridges.empty()) return give_up_input(attempt);
  if (goes_by_spans && awaits_probes(*attempt))
    return attempt->reply({Kind::under_way, "Waiting a moment for the probes."});
  std::vector<results::Block> blocks;
  std::ranges::transform(bridges, std::back_inserter(blocks), &Bridge::block);
  // Each replica takes the blocks of its own shards.
  ask_all(attempt, Stage{blocks}, {}, [=, this](const std::vector<Stage::Reply>& replies) mutable {
    std::erase_if(blocks, [&](const results::Block& block) { return !has(the_.agreement.held(), block.header.shard); });
    const bool holds_none = blocks.empty();
    the_.chains.stage(std::move(blocks), [=, this](bool staged) {
      ShardSet unstaged = staged || holds_none ? 0 : the_.agreement.held();
      for (size_t index = 0; index < replies.size(); ++index)
        unstaged |= attempt->heard[index]->shards & ~replies[index].staged;
      commit(attempt, bridges, unstaged);
    });
  });
}

/// A folder's first report accounts for all earlier time.
bool Recovery::has_lost_probe_runs() const {
  return std::ranges::all_of(the_.agreement.timeline()->newest()->probes, [this](const config::Probe& probe) {
    return !lost_slots(probe.id, earliest_slot + 1, 0).empty();
  });
}

/// The list of runs may have gone with the input, and seconds before a probe's term pass for no traffic. So each is
/// given a gap of one slot as far back as it may have been at work.
void Recovery::recall_terms(const Attempt& attempt) const {
  RangeSet final = final_seconds(attempt);
  for (const auto& [shard, span] : attempt.spans) final |= span;
  const Slot first = final.empty() ? earliest_slot : first_slot_of(final.hull().begin);
  if (first <= earliest_slot) return;
  for (const config::Probe& probe : the_.agreement.timeline()->newest()->probes)
    the_.probe_runs.add({probe.id, {first, first + 1}, earlier_runs, Reason::spool_lost});
}

/// Where no block went with the input, its seconds were never final, and can turn so as unknown.
void Recovery::give_up_input(const AttemptPtr& attempt) {
  const Look look = look_for_input(*attempt);
  if (look.lost.empty()) {
    // A probe tells only its oldest unacknowledged report, so later ones show as lost only once that has been sent.
    const auto may_hide_losses = [](const auto& probe) { return !probe.second.has_no_backlog; };
    if (awaits_probes(*attempt) ||
        (the_.loop.steady_now() - started_ < probes_awaited && std::ranges::any_of(attempt->owed, may_hide_losses)))
      return attempt->reply({Kind::under_way, "Waiting a moment for the probes."});
    return leave_accounts_open(attempt);
  }
  if (const std::optional<Look> confirmed = look_twice(look, first_look_)) {
    RangeSet seconds;
    for (const auto& [probe, slots] : confirmed->lost) {
      for (const SlotRange range : slots) {
        the_.probe_runs.add({probe, range, earlier_runs, Reason::never_reported});
        if (!attempt->owed.at(probe).is_everything) seconds |= seconds_of(look.awaited & range);
      }
    }
    if (!seconds.empty()) {
      spdlog::error(deeds_.emplace_back(
          fmt::format("Some acknowledged reports {} are gone. Rows that waited for them turn final as unknown.",
                      store::describe_period(seconds))));
      // Nothing else records it, should another collector finish the order.
      return attempt->reply({Kind::under_way, deeds_.back()});
    }
  }
  attempt->reply({Kind::under_way, "Looking for reports that rows wait for."});
}

/// A probe that is away shows none of its lost reports, and one with a backlog only those before that. Nor does any row
/// wait for a lost report until the other probes' reports of that time have come.
void Recovery::leave_accounts_open(const AttemptPtr& attempt) {
  if (the_.agreement.level() < the_.agreement.charter().unaccounted.since) {
    if (!hears_all_at_work(*attempt) && !seconds_written_off(attempt->stocks).empty())
      deeds_.emplace_back("If rows still wait once every probe is back, run `sojourn recover` again.");
    return conclude(*attempt);
  }
  const auto edit = [this](Charter& charter) {
    for (const config::Probe& probe : the_.agreement.timeline()->newest()->probes)
      charter.unaccounted.value[probe.id] = slot_at(the_.peers.wall_now());
    return true;
  };
  the_.agreement.amend(edit, [this, attempt](const Result<>& amended) {
    amended ? conclude(*attempt) : attempt->reply({Kind::try_another, amended.error().message});
  });
}

void Recovery::account_for_probes() {
  const auto& unaccounted = the_.agreement.charter().unaccounted.value;
  const auto is_heard = [this](const auto& one) {
    return !the_.liveness.copies_heard(one.first, status_lasts).empty();
  };
  // One collector does it for all.
  const auto comes_first = [this](const Peer* peer) {
    return peer->reachable && peer->condition.commits && peer->name < the_.agreement.self();
  };
  if (std::ranges::none_of(unaccounted, is_heard) || !the_.agreement.can_commit() ||
      std::ranges::any_of(the_.peers.all(), comes_first))
    return;
  std::map<config::ProbeId, Owed> told = owed();
  std::erase_if(told, [&](const auto& one) {
    return !one.second.is_witness || one.second.owes_earlier_gap || !unaccounted.contains(one.first);
  });
  for (auto& [probe, its] : told) its.from = std::min(its.from, unaccounted.at(probe));
  the_.loop.schedule(echo_wait, [this, told = std::move(told), sounded_at = the_.peers.sound()] {
    std::set<const Peer*> gone;
    for (const Peer* peer : the_.peers.all()) {
      if (peer->heard_through >= sounded_at) continue;
      // It may hold those reports.
      if (!is_gone(*peer, the_.peers, the_.agreement.charter(), the_.loop.steady_now())) return;
      gone.insert(peer);
    }
    gone_ = std::move(gone);
    settle_accounts(told);
  });
}

/// Input that was deleted when its rows were final looks lost too, but nothing reads a gap there.
void Recovery::settle_accounts(const std::map<config::ProbeId, Owed>& owed) {
  Look look{the_.loop.steady_now()};
  for (const auto& [probe, its] : owed) {
    for (Shard shard = 0; shard < shard_count; ++shard) look.lost[probe] |= lost_slots(probe, its.from, shard);
  }
  const std::optional<Look> confirmed = look_twice(look, first_account_);
  if (!confirmed) return;
  for (const auto& [probe, slots] : confirmed->lost) {
    for (const SlotRange range : slots) the_.probe_runs.add({probe, range, earlier_runs, Reason::never_reported});
  }
  const auto is_settled = [look, owed](const auto& one) {
    return owed.contains(one.first) && owed.at(one.first).from >= one.second && look.lost.at(one.first).empty();
  };
  if (std::ranges::none_of(the_.agreement.charter().unaccounted.value, is_settled)) return;
  const auto edit = [is_settled](Charter& charter) { return std::erase_if(charter.unaccounted.value, is_settled) > 0; };
  the_.agreement.amend(edit, [](const Result<>&) {});
}

/// Another collector may have begun the order, or this one before it restarted. So what is gone is read from the chains
/// and the charter, unless this process has just written it off.
void Recovery::conclude(const Attempt& attempt) {
  if (deeds_.empty()) deeds_.emplace_back("etcd has everything that the collectors know.");
  const RangeSet gone = seconds_written_off(attempt.stocks) | the_.agreement.timeline()->maybe_unkept();
  if (!std::exchange(has_written_off_, false) && !gone.empty()) {
    deeds_.push_back(fmt::format("Any results {} were written off, and are gone unless they have turned up since.",
                                 store::describe_period(gone)));
  }
  if (hears_of_a_lost_file())
    deeds_.emplace_back("Some probes follow a network file that was lost; run `sojourn apply`.");
  attempt.reply({Kind::done, fmt::to_string(fmt::join(std::exchange(deeds_, {}), "\n"))});
}

void Recovery::commit(const AttemptPtr& attempt, const std::vector<Bridge>& bridges, ShardSet unstaged) {
  std::vector<Agreement::Change> changes;
  for (const Bridge& bridge : bridges) {
    const results::BlockHeader& header = bridge.block.header;
    const Placement& placement = attempt->records[header.shard].placement;
    if (has(unstaged, header.shard)) continue;
    changes.push_back({header.shard,
                       {{header.height - 1, header.parent}, placement},
                       {{header.height, results::hash_of(header)}, placement},
                       bridge.span});
  }
  if (changes.empty() && the_.loop.steady_now() < peers_awaited_until_)
    return attempt->reply({Kind::under_way, "Writing off what no collector holds."});
  if (changes.empty())
    return attempt->reply({Kind::try_another, "some collector could not save the record of the loss"});
  the_.agreement.swap(std::move(changes), the_.agreement.charter().version, [=, this](const Result<ShardSet>& won) {
    if (!won) return attempt->reply({Kind::try_another, won.error().message});
    std::vector<Bridge> committed;
    std::ranges::copy_if(bridges, std::back_inserter(committed),
                         [&](const Bridge& bridge) { return has(*won, bridge.block.header.shard); });
    has_written_off_ |= !committed.empty();
    if (!committed.empty()) {
      const std::vector<LostTime>& lost = the_.agreement.charter().lost;
      const bool skips = !lost.empty() && is_skip(committed.front().block.header.parent);
      const SlotRange unkept = skips ? SlotRange{lost.back().kept_until, lost.back().seconds.end} : SlotRange();
      spdlog::error(deeds_.emplace_back(describe(committed, *the_.agreement.timeline(), unkept)));
    }
    // The next attempt finds what is left, if anything is.
    attempt->reply({Kind::under_way, "Writing off what no collector holds."});
  });
}

}  // namespace sojourn::cluster
