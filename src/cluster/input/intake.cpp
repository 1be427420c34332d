#include "cluster/input/intake.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/input/group_timing.h"

namespace sojourn::cluster {
namespace {

/// Each sync is followed by a notice to every peer, so a larger cluster makes larger groups.
constexpr Nanos least_sync_spacing = 4ms;
constexpr Nanos sync_spacing_per_peer = 1ms;
constexpr int gatherings_in_a_beat = 5;
/// A message this large stays in the processor's cache from being packed until it is encrypted.
constexpr size_t delivery_bytes = 128 << 10;
constexpr Nanos oldest_live = 2s;
constexpr Nanos backlog_lasts = 2s;
/// No row waits for an acknowledgement.
constexpr Nanos acknowledgement_spacing = 10ms;
/// A refused report is sent again, which is the last thing that a busy cluster needs. A probe that tires of waiting
/// tries another collector by itself.
constexpr Nanos longest_wait = 20s;
constexpr Nanos longest_wait_while_failing = 1s;
constexpr Nanos slow_write = 500ms;
constexpr Slot lead_on_full_disks = 8 * slots_per_second;
/// The seconds of a backlog that come in together, beyond what the oldest reads.
constexpr Slot run_on_full_disks = 4 * slots_per_second;
constexpr uint64_t parts_in_the_mean = 64;
constexpr Nanos retry_period = 1s;
constexpr size_t most_failed_retries = 16;
constexpr size_t most_retries = 4096;

struct Retried {
  std::vector<store::Holding> found;
  std::vector<store::Holding> gone;
};

/// Begins at random, so that a bad sector keeps no other part waiting. A disk may take seconds over each failure.
Retried retry(store::InputStore& store, const std::vector<store::Holding>& unread, uint64_t random) {
  Retried retried{store.read_again(), {}};
  std::vector<std::pair<store::BatchId, ShardSet>> parts;
  for (const store::Holding& holding : unread) {
    for (const SlotRange range : holding.slots) {
      for (Slot slot = range.begin; slot < range.end; ++slot)
        parts.emplace_back(store::BatchId{holding.probe, slot, holding.incarnation}, holding.shards);
    }
  }
  for (size_t tried = 0, failed = 0; tried < std::min(parts.size(), most_retries) && failed < most_failed_retries;) {
    const auto& [id, shards] = parts[(random % parts.size() + tried++) % parts.size()];
    const auto part = store.load(id, shards);
    if (!part && !part.error().is_damage) {
      ++failed;
      continue;
    }
    const ShardSet found = part ? part->shards : 0;
    if (found != 0) retried.found.push_back(store::holding_of(id, found));
    if (found != shards) retried.gone.push_back(store::holding_of(id, shards & ~found));
  }
  return retried;
}

}  // namespace

Intake::Intake(Loop& loop, const Scheduler& scheduler, const Agreement& agreement, Peers& peers, ProbeRuns& probe_runs,
               store::InputStore& store, store::Inventory inventory, store::Inventory unsure)
    : loop_(loop),
      scheduler_(scheduler),
      agreement_(agreement),
      peers_(peers),
      probe_runs_(probe_runs),
      store_(store),
      inventory_(std::move(inventory)),
      unsure_{{nullptr, std::move(unsure)}},
      newest_slot_at_(loop.steady_now()),
      flush_(loop, least_sync_spacing, [this] { flush(); }),
      acknowledge_(loop, acknowledgement_spacing, [this] { acknowledge(); }) {
  for (const store::Holding& held : inventory_.list()) newest_slot_ = std::max(newest_slot_, held.slots.hull().end - 1);
  peers.greet_with([this](Peer& peer) { peers_.send(peer, Notice{inventory_.list(), {}, unsure_[nullptr].list()}); });
  peers.on<Delivery>([this](Peer& peer, Delivery delivery) {
    tell_of_closed(peer, delivery.parts);
    write(std::move(delivery.parts), {});
  });
  peers.on<Notice>([this](Peer& peer, const Notice& notice) {
    for (const store::BatchId& id : notice.closed.value) hear_of_closed(id);
    for (const store::Holding& holding : notice.added) peer.inventory.add(holding);
    for (const store::Holding& holding : notice.removed) peer.inventory.remove(holding);
    store::Inventory& unsure = unsure_[&peer];
    for (const store::Holding& holding : notice.added) unsure.remove(holding);
    for (const store::Holding& holding : notice.unsure) unsure.add(holding);
    note_changes(notice);
    on_input.raise();
  });
  const Task look = [this] {
    if (!awaited_.empty()) acknowledge_.request();
  };
  on_input.listen(look);
  probe_runs.on_saved.listen(look);
  repeat(loop, 100ms, look);
  peers.on_change.listen([this] { note_any_failure(); });
  // Only a write that succeeds clears the error, and a collector that reports one may be given nothing more to write.
  repeat(loop, 1s, [this] {
    if (write_error_) flush_.request();
  });
  loop.schedule(retry_period, [this] { retry_unread(); });
}

Nanos Intake::beat_for(const config::Network& network) {
  return 1ms * std::bit_floor(std::clamp<size_t>(network.probes.size() / 10, 4, 16));
}

void Intake::note_changes(const Notice& notice) {
  std::ranges::for_each(notice.added, on_holding);
  std::ranges::for_each(notice.removed, on_holding);
}

RangeSet Intake::known_slots(config::ProbeId probe) const {
  RangeSet slots;
  for (const store::Holding& held : inventory_.of(probe)) slots |= held.slots;
  for (const store::Holding& held : unread_.of(probe)) slots |= held.slots;
  for (const Peer* peer : peers_.all()) {
    for (const store::Holding& held : peer->inventory.of(probe)) slots |= held.slots;
  }
  return slots;
}

Slot Intake::known_through() const {
  Slot through = earliest_slot;
  for (const auto& [site, probes] : agreement_.timeline()->sites()) {
    for (const config::ProbeId probe : probes) {
      if (const RangeSet slots = known_slots(probe); !slots.empty()) through = std::max(through, slots.hull().end);
    }
  }
  return through;
}

ShardSet Intake::with_quorum(const auto& holds) const {
  Copies copies;
  copies.add(peers_.zone(), holds(nullptr) & agreement_.held());
  for (const Peer* peer : peers_.all()) {
    if (peer->reachable) copies.add(peer->zone, holds(peer) & peer->shards);
  }
  return agreement_.quorum().met_by(copies);
}

bool Intake::can_make_copies() const {
  return with_quorum([](const Peer*) { return all_shards; }) == all_shards;
}

bool Intake::is_short_of_disks() const {
  const auto takes_input = [this](const Peer* peer) {
    return (peer != nullptr ? peer->condition.disk_fails : disk_problem().has_value()) ? 0 : all_shards;
  };
  return with_quorum(takes_input) != all_shards && can_make_copies();
}

bool Intake::is_out_of_turn(Slot slot, Slot offered) const {
  // Or quick probes would use up the last room before slow ones had sent what lets the oldest input go.
  if (is_short_of_disks()) return slot - lead_on_full_disks > oldest_offered();
  // One disk that is full by itself takes nothing, and holds nobody up.
  if (!store_.is_filling() || disk_problem() || offered >= newest_slot_ - lead_on_full_disks) return false;
  // Until a site is live again, all other sites' input for its lanes piles up too.
  const SlotRange read_by_live = agreement_.timeline()->eras().back().reach(second_of(newest_slot_), Reach::widest);
  // But the disk must hold what its live seconds read, and as much for the oldest of its backlog.
  const uint64_t slots_held = 2 * (read_by_live.end - read_by_live.begin);
  if (slot >= read_by_live.begin &&
      std::max<size_t>(probes_behind_, 1) * slots_held * usual_part_bytes_ < store_.room_for_returning_sites())
    return false;
  // A backlog comes faster than it is freed, and would leave no room for the probes that keep up.
  return slot - lead_on_full_disks > offered ||
         (holds_backlogs_back() && !oldest_needed_.overlaps({slot - run_on_full_disks, slot + 1}));
}

std::optional<Slot> Intake::last_slot_to_offer() const {
  const Slot oldest = is_short_of_disks() ? oldest_offered() : latest_slot;
  return oldest != latest_slot ? std::optional(oldest + 2 * lead_on_full_disks) : std::nullopt;
}

/// A batch that names the wrong site is saved like any other, since its probe can never put it right. Verdicts read its
/// time as `settings_differ`, and ignore its records.
Result<> Intake::admit(config::ProbeId probe) const {
  if (!agreement_.founded()) return fail("{} has not joined the cluster yet", agreement_.self());
  if (agreement_.charter().seat(agreement_.self()) == nullptr)
    return fail("{} is not a member of the cluster", agreement_.self());
  if (agreement_.timeline()->probe(probe) == nullptr)
    return fail("the cluster's network file does not have this probe; run `sojourn apply`");
  if (!can_make_copies()) return fail("{} cannot reach enough collectors to make two copies", agreement_.self());
  return {};
}

void Intake::refuse(Error why, Done done) {
  ++counters_.batches_refused;
  loop_.post([done = std::move(done), why = std::move(why)] { done(fail(why)); });
}

void Intake::save(const Arrival& arrival, Done done) {
  const store::BatchId& id = arrival.parcel.id;
  if (awaited_.empty()) follow_placement();
  Result<> admitted = admit(id.probe);
  if (admitted && !deliver(arrival.parcel))
    admitted = fail("the disks or links of {} and its peers are full", agreement_.self());
  if (!admitted) return refuse(admitted.error(), std::move(done));
  const std::optional<bool> closed = is_closed(arrival.parcel);
  const bool may_be_too_late = closed.value_or(true) && !known_slots(id.probe).contains(id.slot);
  if (may_be_too_late && closed) on_too_late(id.probe, id.slot);
  awaited_.push_back({std::nullopt, id.probe, id.slot, arrival.records, loop_.steady_now(), std::move(done),
                      may_be_too_late && !closed, disks_are_failing()});
  if (unwritten_.shards_at(id.probe, id.slot) == 0) acknowledge_.request();
}

void Intake::tell_of_closed(Peer& sender, std::span<const store::Parcel> parts) {
  const Slot live_from = slot_at(peers_.wall_now() - oldest_live);
  const auto sender_can_tell = [&](const auto& record) { return has(sender.shards, record.first); };
  Notice notice;
  for (const store::Parcel& part : parts) {
    if (part.id.slot < live_from && std::ranges::none_of(part.records, sender_can_tell) && is_closed(part) == true)
      notice.closed.value.push_back(part.id);
  }
  if (!notice.closed.value.empty()) peers_.send(sender, std::move(notice));
}

void Intake::hear_of_closed(const store::BatchId& id) {
  for (Awaited& awaited : awaited_) {
    if (awaited.probe == id.probe && awaited.slot == id.slot && std::exchange(awaited.may_be_too_late, false))
      on_too_late(id.probe, id.slot);
  }
}

void Intake::save(const batch::Gap& gap, Done done) {
  if (const Result<> admitted = admit(gap.probe); !admitted) return refuse(admitted.error(), std::move(done));
  probe_runs_.add(gap);
  awaited_.push_back({.gap = gap, .since = loop_.steady_now(), .done = std::move(done)});
  acknowledge_.request();
}

ShardSet Intake::shards_at(const Peer* peer, config::ProbeId probe, Slot slot) const {
  const store::Inventory& inventory = peer != nullptr ? peer->inventory : inventory_;
  const auto unsure = unsure_.find(peer);
  if (unsure == unsure_.end() || unsure->second.shards_at(probe, slot) == 0) return inventory.shards_at(probe, slot);
  ShardSet shards = 0;
  for (const store::Holding& held : inventory.of(probe)) {
    ShardSet sure = held.slots.contains(slot) ? held.shards : 0;
    for (const store::Holding& doubted : unsure->second.of(probe))
      sure &= doubted.incarnation == held.incarnation && doubted.slots.contains(slot) ? ~doubted.shards : all_shards;
    shards |= sure;
  }
  return shards;
}

/// A replica that has the slot gets nothing, be it a resend or another run's batch: the first to be saved stands.
bool Intake::deliver(const store::Parcel& parcel) {
  const store::BatchId& id = parcel.id;
  const auto will_hold = [&](const Peer* peer) {
    const bool takes = peer != nullptr ? !peers_.congested(*peer) : has_room_for(id.slot);
    return takes ? all_shards : shards_at(peer, id.probe, id.slot);
  };
  if (with_quorum(will_hold) != all_shards) return false;
  std::map<ShardSet, std::vector<Peer*>> addressees;
  for (Peer* peer : peers_.all()) {
    const ShardSet shards = peer->shards & ~shards_at(peer, id.probe, id.slot);
    if (shards != 0 && !peers_.congested(*peer)) addressees[shards].push_back(peer);
  }
  for (const auto& [shards, peers] : addressees) send_soon(peers, store::cut_parcel(parcel, shards));
  if (const ShardSet shards = agreement_.held() & ~shards_at(nullptr, id.probe, id.slot)) {
    std::vector<store::Parcel> own;
    own.push_back(store::cut_parcel(parcel, shards));
    write(std::move(own), {});
  }
  return true;
}

void Intake::send_soon(const std::vector<Peer*>& peers, store::Parcel part) {
  if (outgoing_.empty()) {
    loop_.post([this] {
      for (auto& [addressees, rest] : std::exchange(outgoing_, {})) {
        if (!rest.delivery.parts.empty()) peers_.send(addressees, std::move(rest.delivery));
      }
    });
  }
  const auto found = std::ranges::find(outgoing_, peers, &decltype(outgoing_)::value_type::first);
  Outgoing& outgoing = (found != outgoing_.end() ? *found : outgoing_.emplace_back(peers, Outgoing())).second;
  outgoing.bytes += outgoing.delivery.parts.emplace_back(std::move(part)).bytes();
  if (outgoing.bytes >= delivery_bytes) peers_.send(peers, std::exchange(outgoing, {}).delivery);
}

/// A disk that is nearly full still takes what fills holes in its input, or it could never finish and delete any.
bool Intake::has_room_for(Slot slot) const {
  const store::Room room = store_.room();
  return queue_bytes_ <= scheduler_.budget().input_queue() &&
         (room == store::Room::plenty || (room == store::Room::for_late_input && slot <= newest_slot_) ||
          (room != store::Room::none && oldest_needed_.contains(slot)));
}

std::optional<Error> Intake::disk_problem() const {
  return store_.room() != store::Room::plenty ? Error{"the disk is full"} : write_error_;
}

bool Intake::disks_are_failing() const {
  return disk_problem() || !can_make_copies() || std::ranges::any_of(peers_.all(), [](const Peer* peer) {
           return peer->reachable && peer->condition.disk_fails;
         });
}

/// A failure may be over before anyone looks, and its reports would then wait as if they were merely queued.
void Intake::note_any_failure() {
  if (!disks_are_failing()) return;
  for (Awaited& awaited : awaited_) awaited.met_failure = true;
}

/// A new replica fetches only what some row needs. So once too few of a report's addressees are left, it must be sent
/// again.
void Intake::follow_placement() {
  const auto were_its = [this](const Peer* peer) { return placed_[peer != nullptr ? peer->name : agreement_.self()]; };
  if (std::exchange(placed_at_, agreement_.placed_at()) == agreement_.placed_at()) return;
  if (with_quorum(were_its) != all_shards) {
    for (Awaited& awaited : awaited_) awaited.met_failure = true;
  }
  placed_ = {{agreement_.self(), agreement_.held()}};
  for (const Peer* peer : peers_.all()) placed_[peer->name] = peer->shards;
}

void Intake::announce_failure() {
  note_any_failure();
  Condition condition = peers_.condition();
  condition.disk_fails = true;
  peers_.set_condition(condition);
}

void Intake::acknowledge() {
  const Nanos now = loop_.steady_now();
  note_any_failure();
  follow_placement();
  for (Awaited& awaited : std::exchange(awaited_, {})) {
    const auto holds = [&](const Peer* peer) { return shards_at(peer, awaited.probe, awaited.slot); };
    const Nanos patience = awaited.met_failure ? longest_wait_while_failing : longest_wait;
    if (awaited.gap ? probe_runs_.has_quorum(*awaited.gap) : with_quorum(holds) == all_shards) {
      counters_.batches_saved += awaited.gap ? 0 : 1;
      counters_.records_received += awaited.records;
      awaited.done({});
    } else if (now - awaited.since >= patience) {
      ++counters_.batches_refused;
      awaited.done(fail("{} could not get the report onto two disks{}", agreement_.self(),
                        disk_problem() ? ": " + disk_problem()->message : ""));
    } else {
      awaited_.push_back(std::move(awaited));
    }
  }
}

void Intake::write(std::vector<store::Parcel> parcels, Task done) {
  if (store_.room() != store::Room::plenty) announce_failure();
  const config::Network& network = *agreement_.timeline()->newest();
  const Nanos now = peers_.wall_now();
  bool is_urgent = done != nullptr;
  for (store::Parcel& parcel : parcels) {
    const store::BatchId& id = parcel.id;
    is_urgent |= GroupTiming::may_be_urgent(id.slot, network.loss_wait, now);
    const auto holds = [&](const store::Inventory& inventory) {
      return inventory.shards_at(id.probe, id.slot) != 0 &&
             inventory.slots(id.probe, id.incarnation, parcel.shards).contains(id.slot);
    };
    const bool is_sure = unsure_[nullptr].shards_at(id.probe, id.slot) == 0;
    if (!has_room_for(id.slot) || (holds(inventory_) && is_sure) || holds(unwritten_)) continue;
    unwritten_.add(store::holding_of(id, parcel.shards));
    queue_bytes_ += parcel.bytes();
    queue_.push_back(std::move(parcel));
  }
  if (done) queue_callers_.push_back(std::move(done));
  const Nanos wait = is_urgent ? beat_for(network) / gatherings_in_a_beat : GroupTiming::period / 4;
  if (gathering_ && gathered_at_ <= loop_.steady_now() + wait) return;
  gathered_at_ = loop_.steady_now() + wait;
  gathering_ = loop_.after(wait, [this] {
    gathering_ = nullptr;
    flush_.request();
  });
}

void Intake::flush() {
  if (writing_) return;
  if (queue_.empty() && !write_error_) {
    for (const Task& caller : std::exchange(queue_callers_, {})) caller();
    return;
  }
  writing_ = true;
  flush_.set_spacing(std::max<Nanos>(least_sync_spacing, sync_spacing_per_peer * peers_.all().size()));
  const auto parcels = std::make_shared<const std::vector<store::Parcel>>(std::exchange(queue_, {}));
  loop_.compute(
      Pool::disk,  // It is timed off the loop, whose own delays are not the disk's.
      [this, parcels] {
        Result<> outcome = store_.append(*parcels);
        return std::pair(std::move(outcome), loop_.steady_now());
      },
      [this, parcels, started = loop_.steady_now(), bytes = std::exchange(queue_bytes_, 0),
       callers = std::exchange(queue_callers_, {})](const std::pair<Result<>, Nanos>& written) {
        const auto& [outcome, ended] = written;
        pace_.note(ended - started, bytes, loop_.steady_now());
        if (const Nanos took = loop_.steady_now() - started; took > slow_write)
          spdlog::warn("the disk took {} ms to save {} batches", took / 1ms, parcels->size());
        note_written(*parcels, outcome);
        for (const Task& caller : callers) caller();
        if (!queue_.empty() || !queue_callers_.empty()) flush_.request();
      });
}

void Intake::note_written(const std::vector<store::Parcel>& parcels, const Result<>& outcome) {
  writing_ = false;
  ++appends_;
  unwritten_ = {};
  for (const store::Parcel& parcel : queue_) unwritten_.add(store::holding_of(parcel.id, parcel.shards));
  if (!outcome && !write_error_) spdlog::error("cannot save input: {}", outcome.error().message);
  write_error_ = outcome ? std::nullopt : std::optional(outcome.error());
  if (!outcome) return announce_failure();
  std::vector<store::Holding> written;
  written.reserve(parcels.size());
  for (const store::Parcel& parcel : parcels) {
    unsure_[nullptr].remove(written.emplace_back(store::holding_of(parcel.id, parcel.shards)));
    usual_part_bytes_ = (usual_part_bytes_ * (parts_in_the_mean - 1) + parcel.bytes()) / parts_in_the_mean;
    if (parcel.id.slot > newest_slot_)
      std::tie(newest_slot_, newest_slot_at_) = std::pair(parcel.id.slot, loop_.steady_now());
  }
  note_held(std::move(written));
}

void Intake::note_held(std::vector<store::Holding> holdings) {
  const Nanos now = loop_.steady_now();
  const Slot live_from = slot_at(peers_.wall_now() - oldest_live);
  Notice notice{std::move(holdings)};
  for (const store::Holding& holding : notice.added) {
    inventory_.add(holding);
    unread_.remove(holding);
    if (holding.slots.hull().begin < live_from) backlog_until_ = now + backlog_lasts;
  }
  note_changes(notice);
  // A peer that shares no shard needs it only for its receipts. No row waits for those, but a backlog's pace does.
  std::vector<Peer*> soon;
  std::vector<Peer*> later;
  for (Peer* peer : peers_.all())
    (now < backlog_until_ || (peer->shards & agreement_.held()) != 0 ? soon : later).push_back(peer);
  if (!later.empty()) peers_.send_with_next(later, notice);
  peers_.send(soon, std::move(notice));
  on_input.raise();
}

void Intake::retry_unread() {
  loop_.compute(
      Pool::disk, [this, unread = unread_.list(), random = loop_.random()] { return retry(store_, unread, random); },
      [this](Retried retried) {
        for (const store::Holding& holding : retried.gone) unread_.remove(holding);
        if (!retried.found.empty()) note_held(std::move(retried.found));
        loop_.schedule(retry_period, [this] { retry_unread(); });
      });
}

void Intake::forget(std::vector<store::Holding> missing, bool damaged) {
  if (damaged) on_damage.raise();
  if (missing.empty()) return;
  for (const store::Holding& holding : missing) {
    inventory_.remove(holding);
    if (damaged) unread_.add(holding);
  }
  Notice notice{{}, std::move(missing)};
  note_changes(notice);
  peers_.broadcast(std::move(notice));
  on_input.raise();
}

void Intake::forget_shards(ShardSet shards) {
  std::vector<store::Holding> gone = inventory_.list();
  for (store::Holding& holding : gone) holding.shards &= shards;
  inventory_.remove_shards(shards);
  unread_.remove_shards(shards);
  peers_.broadcast(Notice{{}, std::move(gone)});
}

/// Only its owner may prune an inventory: what is of no use here may be the very input of a shard that moves here next.
void Intake::prune(const RangeSet& needed) {
  forget(inventory_.spent(needed), false);
  for (store::Holding& holding : unread_.list()) {
    holding.slots -= needed;
    unread_.remove(holding);
  }
  probes_behind_ = probes_offering_before(newest_slot_ - lead_on_full_disks);
  // The oldest seconds may be waiting for a dead probe, or for nothing, so those that probes can fill count too.
  const Slot offered = oldest_offered();
  oldest_needed_ = needed.contains(offered) ? SlotRange{} : SlotRange{offered, offered + slots_per_second};
  for (const SlotRange& range : needed) {
    const SlotRange reach = agreement_.timeline()->era_at(second_of(range.begin)).reach(0, Reach::widest);
    if (&range == needed.begin() || range.contains(offered))
      oldest_needed_.add({range.begin, range.begin + (reach.end - reach.begin)});
  }
}

}  // namespace sojourn::cluster
