// A gap counts once two intact replicas, or all replicas, have been heard since it was declared, and none has a batch
// there. A replica is intact if it has lost nothing that it saved. The same test holds for these:
// - The end of a file closes the time until it was declared, or the rest of its hour once all input has ended. It
//   lapses when the probe's next run is heard.
// - The end of a live stream closes the time in which its probe is still heard. It closes later time only if every
//   probe has stopped within `ending_together`, and then only what the last seconds read. Later seconds stay open until
//   the probes return or are retired, or the longest wait is over.
// - A retirement ends when the probe is heard, with or without etcd.
//
// A gap speaks only for the data folder that declared it. Those of the run that was heard last count, with its folder's
// earlier runs. While a second copy with another folder is heard too, only what both declared counts. If two runs offer
// the same slot, the batch that was saved first stands.
#include "cluster/input/coverage.h"

#include <algorithm>
#include <ranges>

#include "cluster/gaps/idle.h"
#include "cluster/gaps/term.h"

namespace sojourn::cluster {
namespace {

/// When one probe comes back after its input ended, the others are probably about to: a fleet is restarting, or a
/// second set of files is being replayed. Their endings pause briefly, and for old seconds longer if it is a replay.
constexpr Nanos live_comeback_grace = 3s;
constexpr Nanos replay_comeback_grace = 30s;
/// Streams that end this close together, and leave no probe reporting, are a measurement that is over.
constexpr Slot ending_together = 10 * slots_per_second;
constexpr Nanos all_quiet_after = 2s;
/// A live stream's first frames are never this much older than its run.
constexpr Nanos least_replay_age = 10s;
constexpr Slot most_clock_lead = 10min / slot_length;
/// What has no event of its own, such as a wait running out, is noticed this late at most.
constexpr Nanos view_lasts = 1s;
/// And what is known to change with time, such as an ending. A whole fleet may be in that state at once.
constexpr Nanos fleeting_view_lasts = 40ms;

/// The shards that are on the same side of `set` as `shard`.
ShardSet side_of(Shard shard, ShardSet set) { return has(set, shard) ? set : ~set; }
uint64_t bit_of(size_t index) { return uint64_t{1} << index % 64; }

}  // namespace

Coverage::Coverage(const Loop& loop, Agreement& agreement, Peers& peers, Intake& intake, ProbeRuns& probe_runs,
                   const ProbeLiveness& liveness)
    : loop_(loop), agreement_(agreement), peers_(peers), intake_(intake), probe_runs_(probe_runs), liveness_(liveness) {
  follow_timeline();
  agreement.on_charter.listen([this] { follow_timeline(); });
  for (Signal* signal : {&agreement.on_charter, &agreement.on_placement, &probe_runs.on_comeback})
    signal->listen([this] { ++epoch_; });
  probe_runs.on_comeback.listen([this] { any_replays_.reset(); });
  peers.on_change.listen([this] { follow_peers(); });
  intake.on_holding = [this](const store::Holding& holding) {
    if (const Slot last = holding.slots.hull().end - 1; last > newest_known_)
      std::tie(newest_known_, newest_known_at_) = std::pair(last, loop_.steady_now());
    if (frameless_.note_batch(holding.probe, holding.incarnation, loop_.steady_now())) ++epoch_;
    const bool is_pausing = loop_.steady_now() - probe_runs_.last_comeback().at < replay_comeback_grace;
    if (is_pausing && any_replays_ == false && replays(holding.probe)) {
      any_replays_ = true;
      ++epoch_;
    }
    note_change(holding.probe, holding.shards);
  };
  probe_runs.on_page = [this](config::ProbeId probe) {
    if (frameless_.note_runs(probe, probe_runs_.page(probe)->runs, loop_.steady_now())) ++epoch_;
    note_change(probe, all_shards);
  };
}

/// Under strain peers' conditions change all the time, mostly in ways that have no bearing here.
void Coverage::follow_peers() {
  std::vector<std::pair<bool, ShardSet>> standings;
  for (const Peer* peer : peers_.all()) standings.emplace_back(peer->reachable, peer->condition.intact);
  if (standings != peer_standings_) ++epoch_;
  peer_standings_ = std::move(standings);
}

void Coverage::follow_timeline() {
  if (std::exchange(timeline_, agreement_.timeline()) == agreement_.timeline()) return;
  views_.clear();
  places_.clear();
  for (const auto& [site, probes] : timeline_->sites()) views_[site] = {};
  for (const auto& [site, probes] : timeline_->sites()) {
    for (size_t index = 0; index < probes.size(); ++index)
      places_[probes[index]].push_back({&views_.at(site), bit_of(index)});
  }
}

void Coverage::note_change(config::ProbeId probe, ShardSet shards) {
  const auto places = places_.find(probe);
  if (places == places_.end()) return;
  for (const Place& place : places->second) {
    for (View& view : *place.views) view.stale_probes |= (view.shards & shards) != 0 ? place.bit : 0;
  }
}

const SiteInputPtr& Coverage::site(const Vantage& vantage, config::SiteId id) const {
  std::vector<View>& views = views_.at(id);
  auto view = std::ranges::find_if(views, [&](const View& one) { return has(one.shards, vantage.shard); });
  if (view == views.end()) view = views.emplace(views.end());
  const bool expired = view->epoch != epoch_ || vantage.now - view->made_at >= view_lasts;
  const bool faded = view->fleeting && vantage.now - view->renewed_at >= fleeting_view_lasts;
  if (!expired && view->stale_probes == 0 && !faded) return view->input;

  View renewed = *view;
  if (expired) renewed = {vantage.alike, view->input, false, vantage.now, epoch_, UINT64_MAX};
  renew(renewed, vantage, id);
  for (View& other : views) other.shards &= ~renewed.shards;
  std::erase_if(views, [](const View& other) { return other.shards == 0; });
  return views.emplace_back(std::move(renewed)).input;
}

void Coverage::renew(View& view, const Vantage& vantage, config::SiteId id) const {
  std::shared_ptr<SiteInput> changed;
  if (!view.input) {
    view.input = changed = std::make_shared<SiteInput>(SiteInput{.timeline = timeline_});
    for (const config::ProbeId probe : timeline_->sites().at(id)) changed->probes.emplace_back(probe, Usable());
  }
  view.fleeting = false;
  for (size_t index = 0; index < view.input->probes.size(); ++index) {
    const auto& [probe, before] = view.input->probes[index];
    if ((view.stale_probes & bit_of(index)) == 0 && !before.fleeting) continue;
    view.shards &= vantage.alike & held_alike(vantage, probe);
    Usable now = usable(vantage, probe);
    view.fleeting |= now.fleeting;
    if (now == before) continue;
    if (!changed) changed = std::make_shared<SiteInput>(*view.input);
    changed->probes[index].second = std::move(now);
  }
  view.stale_probes = 0;
  view.renewed_at = vantage.now;
  if (changed) view.input = std::move(changed);
}

ShardSet Coverage::held_alike(const Vantage& vantage, config::ProbeId probe) const {
  ShardSet alike = all_shards;
  for (const store::Holding& own : intake_.inventory().of(probe)) alike &= side_of(vantage.shard, own.shards);
  for (const Peer* peer : vantage.others) {
    for (const store::Holding& held : peer->inventory.of(probe)) alike &= side_of(vantage.shard, held.shards);
  }
  return alike;
}

Coverage::Vantage Coverage::vantage(Shard shard) const {
  Vantage vantage{.shard = shard, .lone = has(agreement_.quorum().lone(), shard), .now = loop_.steady_now()};
  // An acknowledged batch is on a quorum, so enough intact replicas, or all of them, include a holder.
  boost::container::small_vector<Nanos, replicas_per_shard> intact;
  if (has(peers_.condition().intact, shard)) intact.push_back(vantage.now);
  Nanos all = vantage.now;
  vantage.alike = side_of(shard, agreement_.held()) & side_of(shard, peers_.condition().intact) & all_shards;
  for (const Peer* peer : peers_.all()) {
    vantage.alike &= side_of(shard, peer->shards);
    if (!has(peer->shards, shard)) continue;
    vantage.alike &= side_of(shard, peer->condition.intact);
    vantage.others.push_back(peer);
    all = std::min(all, peer->heard_through);
    if (has(peer->condition.intact, shard)) intact.push_back(peer->heard_through);
  }
  std::ranges::sort(intact, std::greater());
  vantage.sure_through = std::max(all, intact.size() >= Quorum::confirmers ? intact[Quorum::confirmers - 1] : 0ns);
  // One fast clock must not close time that is yet to come, so the other replicas or a probe must bear it out.
  Nanos wall = step_guard_.sure_time(vantage.now, peers_.wall_now(), intake_.newest_slot());
  for (const Peer* peer : vantage.others) {
    if (peer->reachable)
      wall = std::min(wall, std::max(vantage.now + peer->steady_to_wall, start_of(intake_.newest_slot())));
  }
  vantage.sure_slot = slot_at(wall - (vantage.now - vantage.sure_through));
  return vantage;
}

Usable Coverage::usable(const Vantage& vantage, config::ProbeId probe) const {
  Usable usable;
  RangeSet taken;
  for (const store::Holding& own : intake_.inventory().of(probe)) {
    usable.known |= own.slots;
    if (!has(own.shards, vantage.shard)) continue;
    taken |= own.slots;
    static_assert(Quorum::copies == 2, "this disk and any one other make a quorum");
    RangeSet elsewhere;
    for (const Peer* peer : vantage.others) {
      for (const store::Holding& held : peer->inventory.of(probe)) {
        if (held.incarnation == own.incarnation && has(held.shards, vantage.shard)) elsewhere |= held.slots;
      }
    }
    RangeSet slots = (vantage.lone ? own.slots : own.slots & elsewhere) - usable.batches;
    if (slots.empty()) continue;
    usable.batches |= slots;
    usable.runs.emplace_back(own.incarnation, std::move(slots));
  }
  for (const Peer* peer : vantage.others) {
    for (const store::Holding& held : peer->inventory.of(probe)) {
      usable.known |= held.slots;
      // A dead replica's only copy was never acknowledged, once two intact ones have been heard since.
      const bool counts = peer->reachable || peer->reachable_at >= vantage.sure_through;
      if (counts && has(held.shards, vantage.shard)) taken |= held.slots;
    }
  }
  for (const store::Holding& unread : intake_.unread().of(probe)) {
    usable.known |= unread.slots;
    // Only the longest wait closes it, unless another replica can give it.
    if (has(unread.shards, vantage.shard)) taken |= unread.slots - liveness_.given_up(probe);
  }
  usable.covered = usable.batches;
  usable.claimed_through = claimed_through(probe, usable.known);
  add_gaps(usable, vantage, probe, taken);
  if (const ProbeRuns::Page* page = probe_runs_.page(probe); page != nullptr && !page->runs.empty()) {
    const Run& run = current_run(page->runs)->second;
    const auto is_last = [&](const auto& ending) { return is_all_over(vantage, ending.second); };
    // A retirement closes all the time until its return, and not just a measurement's last seconds.
    const bool is_over = !liveness_.retired_since(probe) && std::ranges::any_of(run.endings, is_last);
    usable.term = term_of(page->runs, usable.known, is_over);
    usable.may_resume = is_over && ends_a_stream(page->runs);
  }
  if (!agreement_.charter().lost.empty()) allow_for_loss(usable, probe, agreement_.charter().lost.back());
  return usable;
}

void Coverage::allow_for_loss(Usable& usable, config::ProbeId probe, const LostTime& lost) const {
  const bool has_floor = lost.floors.contains(probe);
  if (!has_floor && !timeline_->floorless().contains(probe)) return;
  const ProbeRuns::Page* page = probe_runs_.page(probe);
  const bool is_known = page != nullptr && !page->runs.empty();
  // The list of runs may have gone with the results, and seconds before a probe's term pass for no traffic.
  Slot floor = (has_floor ? lost.floors.at(probe) : lost.highest_floor()).slot;
  // With no mark, its lanes may be judged from the other probes' floors on.
  if (lost.is_witnessed(probe)) {
    for (const auto& [other, its] : lost.floors) floor = std::min(floor, its.slot);
  }
  usable.term =
      is_known ? SlotRange{std::min(usable.term.begin, floor), usable.term.end} : SlotRange{floor, latest_slot};
  if (!has_floor || !is_known) return;
  for (const store::Holding& own : intake_.inventory().of(probe)) {
    const auto run = page->runs.find(own.incarnation);
    if (run == page->runs.end() || run->second.began == 0ns) continue;
    if (run->second.ended == 0ns || slot_at(run->second.ended) >= first_slot_of(lost.seconds.end - 1))
      usable.replayed |= own.slots & SlotRange{earliest_slot, slot_at(run->second.began - least_replay_age)};
  }
}

Slot Coverage::claimed_through(config::ProbeId probe, const RangeSet& known) const {
  if (liveness_.retired_since(probe)) return latest_slot;
  Slot through = known.empty() ? earliest_slot : known.hull().end;
  const ProbeRuns::Page* page = probe_runs_.page(probe);
  if (page == nullptr || page->runs.empty()) return through;
  // An ending closed time until the next run was heard.
  const Run& current = current_run(page->runs)->second;
  if (!current.endings.empty()) return latest_slot;
  for (const auto& [incarnation, run] : page->runs) {
    for (const auto& [reason, slots] : run.gaps) through = std::max(through, slots.hull().end);
    if (!run.endings.empty()) through = std::max(through, slot_at(Nanos(current.rank)));
  }
  return through;
}

/// What the time before a past run's first batch and after its last does not close just now.
RangeSet Coverage::paused_slots(const Vantage& vantage) const {
  const ProbeRuns::Comeback& comeback = probe_runs_.last_comeback();
  const Nanos since = vantage.now - comeback.at;
  if (comeback.runs == 0 || since >= replay_comeback_grace) return {};
  if (since < live_comeback_grace) return all_time;
  if (!any_replays_)
    any_replays_ = std::ranges::any_of(places_, [this](const auto& place) { return replays(place.first); });
  return *any_replays_ ? SlotRange{earliest_slot, vantage.sure_slot - replay_age_slots} : RangeSet();
}

bool Coverage::replays(config::ProbeId probe) const {
  const ProbeRuns::Page* page = probe_runs_.page(probe);
  if (page == nullptr || page->runs.empty()) return false;
  const auto run = current_run(page->runs);
  const Slot old_before = slot_at(run->second.began + live_comeback_grace) - replay_age_slots;
  const auto has_old_batch = [&](const store::Inventory& inventory) {
    return std::ranges::any_of(inventory.of(probe), [&](const store::Holding& held) {
      return held.incarnation == run->first && held.slots.overlaps({earliest_slot, old_before});
    });
  };
  return (has_old_batch(intake_.inventory()) || std::ranges::any_of(peers_.all(), has_old_batch, &Peer::inventory)) &&
         follows_an_ending(page->runs);
}

RangeSet Coverage::left_to_other_copies(config::ProbeId probe, const Runs& runs, bool& fleeting) const {
  const SlotRange reach = timeline_->eras().back().reach(0, Reach::widest);
  RangeSet slots = left_to_live_run(runs, reach.end - reach.begin);
  for (const uint64_t origin : liveness_.origins_in_touch(probe)) {
    if (origin == current_run(runs)->second.origin) continue;
    const auto other = last_run_of(runs, origin);
    if (other != runs.end() && !other->second.endings.empty()) continue;
    fleeting = true;
    slots |= RangeSet(all_time) - (other != runs.end() ? gaps_of_folder(runs, *other) : RangeSet());
  }
  return slots;
}

/// Every collector's clock may be ahead. Batches that are much older than those clocks, and than the probe's own, are a
/// replay, and tell nothing.
Slot Coverage::borne_out(const Vantage& vantage, config::ProbeId probe) const {
  const Slot by_batches = intake_.newest_slot() + 1 + (vantage.now - intake_.newest_slot_at()) / slot_length;
  const auto is_live = [&](const ProbeRuns::Page* page) {
    if (page == nullptr || page->runs.empty()) return false;
    const auto& [incarnation, run] = *current_run(page->runs);
    return is_live_by_own_clock(incarnation, start_of(vantage.sure_slot) - run.began, intake_.newest_slot() + 1);
  };
  const bool bear_out = vantage.sure_slot - by_batches < most_clock_lead || is_live(probe_runs_.page(probe));
  return bear_out ? std::min(by_batches, vantage.sure_slot) : vantage.sure_slot;
}

bool Coverage::is_all_over(const Vantage& vantage, Slot ended) const {
  if (newest_known_ >= ended + ending_together || vantage.now - newest_known_at_ < all_quiet_after) return false;
  // It is also quiet while no disk takes reports.
  if (vantage.now - offers_checked_at_ >= fleeting_view_lasts) {
    offers_checked_at_ = vantage.now;
    is_any_offered_ = liveness_.oldest_offered() != latest_slot;
  }
  return !is_any_offered_;
}

/// A run speaks only for the time before it ended, since the next may be spooling out of reach. But when all input has
/// ended, the last seconds would wait for ever, so what they read is closed too.
Slot Coverage::end_of_ending(const Vantage& vantage, config::ProbeId probe, const Runs::value_type& ended,
                             Slot from) const {
  const Run& run = ended.second;
  // A live run's own time axis tells when it ended, whatever the collectors' clocks say.
  Slot end = ended_live(ended, from) ? from : slot_at(run.ended);
  // It may take long to deliver its backlog, and until then no other run can have its folder.
  if (const ProbeLiveness::Heard* heard = liveness_.heard(probe);
      heard != nullptr && heard->status.origin == run.origin) {
    const Slot read = borne_out(vantage, probe) - (vantage.now - heard->at) / slot_length;
    // A status may have lain in a socket for long.
    const Slot sent = slot_at(run.began + std::chrono::seconds(heard->status.running_seconds));
    end = std::max(end, std::min(read, sent) - slots_per_second);
  }
  if (is_all_over(vantage, std::max(from, end))) {
    const Slot newest = std::max(newest_known_, from - 1);
    RangeSet last_seconds = timeline_->readers(SlotRange{newest, newest + 1}, Reach::usual);
    // So would a replay's last roll-ups. The idle seconds in them still stay open until a reader asks.
    if (ends_a_replay(probe_runs_.page(probe)->runs) && !last_seconds.empty())
      last_seconds.add(end_of_roll_ups(last_seconds.hull().end - 1) - 1);
    end = std::max(end, timeline_->reach(last_seconds, Reach::widest).hull().end);
  }
  return std::min(end, vantage.sure_slot);
}

void Coverage::add_gaps(Usable& usable, const Vantage& vantage, config::ProbeId probe, RangeSet& taken) const {
  usable.fleeting = vantage.sure_through == 0ns;
  if (usable.fleeting) return;
  const auto close = [&](const RangeSet& slots, uint64_t incarnation, Reason reason) {
    const RangeSet fresh = slots - taken;
    for (const SlotRange range : fresh) usable.gaps.push_back({probe, range, incarnation, reason});
    taken |= fresh;
    usable.covered |= fresh;
  };
  if (const ProbeRuns::Page* page = probe_runs_.page(probe); page != nullptr && !page->runs.empty()) {
    // Until the newest gap is confirmed, no other may close its slots under another reason.
    usable.fleeting = page->changed_at > vantage.sure_through;
    if (usable.fleeting) return;
    const auto& current = *current_run(page->runs);
    const auto& [incarnation, run] = current;
    const RangeSet spared = left_to_other_copies(probe, page->runs, usable.fleeting);
    RangeSet paused = paused_slots(vantage);
    // The edges of what it has already sent need not wait.
    if (!paused.empty()) {
      const SlotRange reach = agreement_.timeline()->eras().back().reach(0, Reach::usual);
      for (const SlotRange sent : usable.batches)
        paused -= SlotRange{sent.begin + reach.begin - slots_per_second, sent.end + reach.end};
    }
    // So do earlier runs' openings, unless they are known to be this folder's.
    const bool may_come_back = !run.endings.empty() && page->runs.size() < probe_runs_.last_comeback().runs;
    for (const auto& declarer : page->runs) {
      const bool is_own = shares_folder(page->runs, current, declarer);
      for (const auto& [reason, slots] : declarer.second.gaps) {
        const bool is_given_up = declarer.first == earlier_runs && reason == Reason::never_reported;  // By `recover`.
        if (!is_given_up && (reason == batch::frameless_reason || !is_own)) continue;
        const bool may_be_foreign = run.origin == 0 && declarer.first != incarnation;
        const bool pauses = slots.contains(earliest_slot) && (may_come_back || may_be_foreign);
        close((pauses ? slots - (paused & *slots.begin()) : slots) - spared, declarer.first, reason);
      }
    }
    if (frameless_.holds(probe))
      close(frameless_.closed_by(probe, run, *timeline_, vantage.now, vantage.sure_slot) - spared, incarnation,
            Reason::not_capturing);
    usable.fleeting |= !run.endings.empty() || frameless_.holds(probe);
    for (const auto& [reason, from] : run.endings) {
      const RangeSet slots = RangeSet({from, end_of_ending(vantage, probe, current, from)}) - spared;
      close(may_come_back ? slots - paused : slots, incarnation, reason);
    }
  }
  if (const auto since = liveness_.retired_since(probe); since && *since <= vantage.sure_through) {
    usable.fleeting = true;
    close(SlotRange{earliest_slot, borne_out(vantage, probe)}, 0, Reason::retired);
  }
  if (vantage.now - vantage.sure_through < 1s) close(liveness_.given_up(probe), 0, Reason::never_reported);
}

}  // namespace sojourn::cluster
