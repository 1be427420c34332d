#include "simulation/nemesis.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/describe/enum_to_string.hpp>

#include "base/record_file.h"
#include "cluster/charter/charter_keys.h"
#include "cluster/upkeep/disk_upkeep.h"

namespace sojourn::simulation {
namespace {

constexpr Nanos tick_period = 50ms;
constexpr Nanos quiet_after_damage = 1500ms;
/// For a fault to show in what the cluster says of itself.
constexpr Nanos time_to_rest = 1s;
constexpr Nanos longest_election = 2s;

/// Of the files whose names start so. A copy of the disk has none of its ailments.
std::set<Bytes> contents_of(const fakes::FakeDisk& disk, const std::string& prefix) {
  const auto copy = disk.clone();
  std::set<Bytes> contents;
  for (const FileInfo& file : or_throw(copy->list(prefix)))
    contents.insert(or_throw(or_throw(copy->open(file.name))->read(0, file.size)));
  return contents;
}

std::vector<cluster::ShardRecord> shard_records_in(const Registry::Entries& entries) {
  std::vector<cluster::ShardRecord> records;
  for (const auto& [key, value] : entries) {
    if (key.starts_with("state/shard/"))
      records.push_back(or_throw(unpack<cluster::ShardRecord>({"a shard's record", 1}, bytes_of(value))));
  }
  return records;
}

/// etcd may have taken a head of which its collector has yet to hear (docs/formats/peers.md#etcd).
uint64_t blocks_in(const Registry::Entries& entries) {
  uint64_t blocks = 0;
  for (const cluster::ShardRecord& record : shard_records_in(entries)) blocks += record.head.height;
  return blocks;
}

/// A collector that has just joined a lone one is settled before it has been given any shard.
bool has_a_lone_replica(const Registry::Entries& entries) {
  return std::ranges::any_of(shard_records_in(entries),
                             [](const cluster::ShardRecord& record) { return record.placement.replicas.size() == 1; });
}

}  // namespace

Nemesis::Nemesis(Stage& stage, Collectors& collectors, Probes& probes, Administrator& administrator)
    : stage_(stage), collectors_(collectors), probes_(probes), administrator_(administrator) {
  lay_links();
  stage.repeat([this] { return schedule_.between(1ms, 2 * tick_period); }, [this] { tick(); });
  if (stage.plan.has_disaster()) plan_disaster();
  if (stage.plan.smaller_network) plan_growth();
}

std::vector<std::string> Nemesis::collector_names() const {
  std::vector<std::string> names;
  for (const Machine& machine : collectors_) names.push_back(machine.name());
  return names;
}

void Nemesis::lay_links() {
  const auto lay = [this](const std::string& a, const std::string& b, Nanos delay, Nanos jitter) {
    world_.link(a, b) = world_.link(b, a) = {delay, jitter};
  };
  for (const Machine& collector : collectors_) {
    for (const Machine& other : collectors_) lay(collector.name(), other.name(), lan_delay_, lan_delay_);
    lay(collector.name(), fakes::etcd_name, 1ms, 4ms);
    for (const ProbeMachine& probe : probes_) {
      lay(collector.name(), probe.name(), stage_.plan.emulation->sites()[probe.tap().site].report_round_trip / 2, 2ms);
      world_.link(probe.name(), collector.name()).cut =
          stage_.plan.mode == Mode::split && (probe.tap().site == 0) != (&collector == &collectors_.front());
    }
  }
}

void Nemesis::tick() {
  const Plan& plan = stage_.plan;
  const Nanos now = world_.now();
  bool changed = std::erase_if(spells_, [&](const Spell& spell) { return spell.until <= now; }) > 0;
  watch_repair();
  while (next_fault_ <= now && now < plan.faults_end - 500ms && !plan.armed.empty()) {
    if (plan.one_at_a_time && !all_is_well()) {
      next_fault_ = now + time_to_rest;
      break;
    }
    dice_ = schedule_.split();
    const Trouble trouble = dice_.pick(plan.armed);
    ++stage_.outcome.counts[fmt::format("drawn: {}", boost::describe::enum_to_string(trouble, ""))];
    strike(trouble);
    // A second fault is at its worst while the first is still being dealt with.
    next_fault_ = now + schedule_.between(0ns, schedule_.one_in(4) ? 200ms : 2 * plan.mean_gap);
    if (plan.one_at_a_time) next_fault_ += time_to_rest;
    changed = true;
  }
  if (changed) reimpose();
  for (CollectorMachine& machine : collectors_) {
    machine.supervise();
    const auto directory = machine.collector() != nullptr ? machine.collector()->directory() : nullptr;
    if (directory) stage_.receipts.note(*directory, now / 1s);
  }
  for (Machine& machine : probes_) machine.supervise();
}

bool Nemesis::all_is_well() const {
  return spells_.empty() && !short_of_copies_ && !administrator_.is_changing_members() &&
         std::ranges::all_of(collectors_, [](auto& one) { return one.switched_off || one.settled(); });
}

void Nemesis::reimpose() {
  for (Machine& machine : collectors_) machine.ailments = {};
  for (Machine& machine : probes_) machine.ailments = {};
  world_.etcd().available = true;
  world_.etcd().timeout_chance = 0;
  lay_links();
  for (const Spell& spell : spells_) spell.impose();
  stage_.receipts.allow_for_fast_clocks(unchallenged_lead());
}

Nanos Nemesis::unchallenged_lead() const {
  std::vector<Nanos> offsets;
  for (const Machine& machine : collectors_) {
    if (!machine.switched_off) offsets.push_back(machine.clock_skew + machine.ailments.clock_offset);
  }
  std::ranges::sort(offsets, std::greater());
  return offsets[stage_.members.size() == 1 ? 0 : std::min<size_t>(1, offsets.size() - 1)];
}

Nanos Nemesis::draw_spell() {
  const Nanos longest = dice_.one_in(4) ? 600ms : stage_.plan.longest_spell;
  return std::min(dice_.between(0ns, longest), stage_.plan.faults_end - world_.now());
}

void Nemesis::cast(const std::string& what, Task impose) {
  const Nanos until = world_.now() + draw_spell();
  spdlog::info("* {}, until {}", what, run_time(until));
  spells_.push_back({until, std::move(impose)});
}

void Nemesis::cut(const std::vector<std::string>& side, const std::vector<std::string>& others) {
  const auto [out, in] =
      dice_.choose<std::pair<bool, bool>>({{true, true}, {true, true}, {true, false}, {false, true}});
  const char* arrow = out && in ? "<->" : out ? "->" : "<-";
  cast(fmt::format("cut {} {} {}", fmt::join(side, ","), arrow, fmt::join(others, ",")),
       [this, side, others, out = out, in = in] {
         for (const std::string& near : side) {
           for (const std::string& far : others) {
             world_.link(near, far).cut |= out;
             world_.link(far, near).cut |= in;
           }
         }
       });
}

void Nemesis::cut_off(const ProbeMachine& machine, Nanos time) {
  const Nanos until = std::min(world_.now() + time, stage_.plan.faults_end);
  spdlog::info("* {} is cut off, until {}", machine.name(), run_time(until));
  spells_.push_back({until, [this, &machine] {
                       for (const std::string& name : collector_names()) world_.set_cut(machine.name(), name, true);
                     }});
  reimpose();
}

void Nemesis::strike(Trouble trouble) {
  switch (trouble) {
    case Trouble::blackout:
      for (CollectorMachine& machine : collectors_) crash(machine, true);
      return;
    case Trouble::etcd_outage:
    case Trouble::late_swaps:
    case Trouble::etcd_lost:
    case Trouble::etcd_stays_away:
      return strike_etcd(trouble);
    case Trouble::probe_crash:
    case Trouble::probe_stop:
    case Trouble::probe_pause:
    case Trouble::probe_cut:
    case Trouble::probe_disk_ailing:
    case Trouble::probe_disk_lost:
    case Trouble::retirement:
    case Trouble::input_ends:
    case Trouble::probe_failing_reads:
    case Trouble::stream_returns:
    case Trouble::change_while_away:
      return strike_probe(trouble, dice_.pick(probes_));
    case Trouble::zone_crash:
    case Trouble::zone_pause:
    case Trouble::zone_cut:
    case Trouble::zone_emptied:
      return strike_zone(trouble, stage_.plan.zone_of(dice_.pick(stage_.members).name));
    case Trouble::ends_away:
      // The first two sites are those whose traffic crosses the hubs.
      for (const ProbeMachine& probe : probes_) {
        if (probe.tap().site < 2) cut_off(probe, stage_.plan.faults_end - world_.now());
      }
      return;
    case Trouble::two_down:
      // At once, so that some batches and blocks are only on those two.
      for (int victims = 0; victims < 2; ++victims) {
        if (CollectorMachine& machine = dice_.pick(collectors_); !machine.switched_off) crash(machine, dice_.one_in(2));
      }
      return;
    case Trouble::bare_folders:
      return unmount_disks(nullptr);
    case Trouble::member_change:
      return change_members();
    case Trouble::network_change:
      return administrator_.change_network();
    default:
      if (CollectorMachine& machine = dice_.pick(collectors_); !machine.switched_off)
        strike_collector(trouble, machine);
  }
}

void Nemesis::strike_collector(Trouble trouble, CollectorMachine& machine) {
  const std::string& name = machine.name();
  std::vector<std::string> others = collector_names();
  std::erase(others, name);
  switch (trouble) {
    case Trouble::collector_crash:
      return crash(machine, dice_.one_in(2));
    case Trouble::collector_pause:
      return pause(machine);
    case Trouble::isolation:
      if (dice_.one_in(2)) others.push_back(fakes::etcd_name);
      if (dice_.one_in(2)) std::ranges::transform(probes_, std::back_inserter(others), &Machine::name);
      return cut({name}, others);
    case Trouble::collector_link_cut:
      return others.empty() ? void() : cut({name}, {dice_.pick(others)});
    case Trouble::etcd_cut:
      return cut({name}, {fakes::etcd_name});
    case Trouble::slow_links: {
      const Nanos jitter = dice_.choose<Nanos>({50ms, 300ms, 1500ms});
      others.push_back(fakes::etcd_name);
      return cast(fmt::format("{} sends up to {} ms late", name, jitter / 1ms), [this, name, others, jitter] {
        for (const std::string& other : others) world_.link(name, other).jitter = jitter;
      });
    }
    case Trouble::wrong_clock: {
      const bool may_mislead_probes = stage_.plan.skewed_clocks && !stage_.plan.is_always_in_time();
      const Nanos most = may_mislead_probes ? small_clock_error : dice_.choose<Nanos>({500ms, 10s, 48h});
      const Nanos offset = dice_.between(-most, most);
      return cast(fmt::format("{}'s clock is off by {} ms", name, offset / 1ms),
                  [&machine, offset] { machine.ailments.clock_offset = offset; });
    }
    case Trouble::slow_work:
    case Trouble::failing_disk:
    case Trouble::full_disk:
    case Trouble::failing_reads:
      return ail_disk(trouble, machine);
    case Trouble::slow_disk:
      return cast(name + "'s disk is slow", [&machine] { machine.ailments.delay_of(Pool::disk) = 2s; });
    case Trouble::waiting_rows_damaged:
      if (!machine.disk().damage_unnamed(world_.random())) return;
      ++stage_.outcome.counts["waiting rows damaged"];
      return spdlog::info("* {}'s waiting rows are damaged", name);
    case Trouble::bare_folder:
      return unmount_disks(&machine);
    default:
      return lose_data(trouble, machine);
  }
}

void Nemesis::strike_zone(Trouble trouble, const std::string& zone) {
  if (zone.empty()) return;
  std::vector<CollectorMachine*> machines;
  std::vector<std::string> inside;
  std::vector<std::string> outside{fakes::etcd_name};
  for (CollectorMachine& machine : collectors_) {
    const bool is_inside = stage_.plan.zone_of(machine.name()) == zone;
    (is_inside ? inside : outside).push_back(machine.name());
    if (is_inside && !machine.switched_off) machines.push_back(&machine);
  }
  if (trouble == Trouble::zone_emptied && !empty_zone(zone, machines)) return;
  // Its etcd member was the leader.
  if (dice_.one_in(3)) {
    const Nanos until = std::min(world_.now() + dice_.between(0s, longest_election), stage_.plan.faults_end);
    spdlog::info("* etcd holds an election, until {}", run_time(until));
    spells_.push_back({until, [this] { world_.etcd().available = false; }});
  }
  if (trouble == Trouble::zone_cut) {
    if (dice_.one_in(2)) std::ranges::transform(probes_, std::back_inserter(outside), &Machine::name);
    return cut(inside, outside);
  }
  const bool freezes = trouble == Trouble::zone_pause;
  cast(fmt::format("zone {} is {}", zone, freezes ? "paused" : "down"), [machines, freezes] {
    for (Machine* machine : machines) machine->ailments.kept_down |= !freezes;
  });
  const bool power_loss = dice_.one_in(2);
  for (Machine* machine : machines) {
    if (trouble == Trouble::zone_crash) machine->crash(power_loss);
    if (freezes && machine->host() != nullptr) machine->host()->pause(spells_.back().until - world_.now());
  }
}

bool Nemesis::empty_zone(const std::string& zone, std::span<CollectorMachine* const> machines) {
  const auto is_inside = [&](const Member& member) { return stage_.plan.zone_of(member.name) == zone; };
  // Shards that are leaving a lone zone, or gathering in one, have no copy elsewhere.
  if (short_of_copies_ || administrator_.is_changing_members() || std::ranges::all_of(stage_.members, is_inside))
    return false;
  spdlog::info("* every disk in zone {} is emptied", zone);
  ++stage_.outcome.counts["zones emptied"];
  short_of_copies_ = true;
  unsettled_at_ = world_.now();
  for (Machine* machine : machines) machine->fit(std::make_unique<fakes::FakeDisk>());
  return true;
}

void Nemesis::strike_probe(Trouble trouble, ProbeMachine& machine) {
  switch (trouble) {
    case Trouble::probe_crash:
      return crash(machine, dice_.one_in(2));
    case Trouble::probe_stop:
    case Trouble::input_ends:
      trouble == Trouble::probe_stop ? machine.stop() : machine.end_input();
      return keep_down(machine);
    case Trouble::probe_pause:
      return pause(machine);
    case Trouble::probe_cut: {
      std::vector<std::string> side;
      const bool whole_site = dice_.one_in(2);
      for (const ProbeMachine& probe : probes_) {
        if (whole_site ? probe.tap().site == machine.tap().site : &probe == &machine) side.push_back(probe.name());
      }
      return cut(side, dice_.one_in(3) ? std::vector{dice_.pick(collectors_).name()} : collector_names());
    }
    case Trouble::probe_disk_ailing:
      return ail_disk(dice_.choose({Trouble::slow_work, Trouble::failing_disk, Trouble::full_disk}), machine);
    case Trouble::probe_failing_reads:
      // With a backlog to read.
      cut_off(machine, dice_.between(0s, 3s));
      return ail_disk(Trouble::failing_reads, machine);
    case Trouble::stream_returns:
      machine.end_input();
      // It must first be heard to end.
      return world_.schedule(dice_.between(300ms, 1500ms), [this, &machine] { cut_off(machine, draw_spell()); });
    case Trouble::change_while_away:
      cut_off(machine, draw_spell());
      return administrator_.change_network();
    case Trouble::probe_disk_lost:
      machine.excuse_the_past();
      if (dice_.one_in(2)) {
        spdlog::info("* {}'s disk is damaged", machine.name());
        return machine.disk().damage(world_.random());
      }
      spdlog::info("* {} gets an empty disk", machine.name());
      machine.fit(std::make_unique<fakes::FakeDisk>());
      return keep_down(machine);
    default:
      // A live probe may be retired by mistake.
      if (!dice_.one_in(4)) crash(machine, true);
      return administrator_.retire(machine.name());
  }
}

void Nemesis::strike_etcd(Trouble trouble) {
  fakes::EtcdState& etcd = world_.etcd();
  if (trouble == Trouble::late_swaps) {
    const double chance = dice_.choose({0.1, 0.5, 1.0});
    return cast(fmt::format("{} of swaps time out", chance), [&etcd, chance] { etcd.timeout_chance = chance; });
  }
  if (trouble == Trouble::etcd_stays_away) {
    if (!etcd.available) return;
    const Nanos until = std::min(world_.now() + dice_.between(10s, 30s), stage_.plan.faults_end);
    spdlog::info("* etcd is away, until {}", run_time(until));
    return spells_.push_back({until, [&etcd] { etcd.available = false; }});
  }
  if (trouble == Trouble::etcd_lost) {
    if (short_of_copies_ || administrator_.is_changing_members()) return;
    spdlog::info("* etcd is lost");
    ++stage_.outcome.counts["etcd lost"];
    short_of_copies_ = recovering_etcd_ = true;
    etcd.entries.clear();
    ++etcd.build;
    administrator_.recover([this] { recovering_etcd_ = false; });
  }
  cast("etcd is away", [&etcd] { etcd.available = false; });
}

void Nemesis::crash(Machine& machine, bool power_loss) {
  dice_.one_in(3) ? machine.crash(power_loss) : machine.crash_while_writing(power_loss, dice_.below(8));
  keep_down(machine);
}

void Nemesis::keep_down(Machine& machine) {
  cast(machine.name() + " is kept down", [&machine] { machine.ailments.kept_down = true; });
}

void Nemesis::pause(Machine& machine) {
  if (machine.host() == nullptr) return;
  cast(machine.name() + " is paused", [] {});
  machine.host()->pause(spells_.back().until - world_.now());
}

void Nemesis::ail_disk(Trouble trouble, Machine& machine) {
  if (trouble == Trouble::failing_disk)
    return cast(machine.name() + "'s syncs fail", [&machine] { machine.ailments.failing_disk = true; });
  if (trouble == Trouble::failing_reads)
    return cast(machine.name() + "'s reads fail", [&machine] { machine.ailments.failing_reads = true; });
  if (trouble == Trouble::full_disk) {
    const uint64_t capacity = machine.disk().used_bytes() + dice_.below(5000);
    return cast(machine.name() + "'s disk is full",
                [&machine, capacity] { machine.ailments.disk_capacity = capacity; });
  }
  const Pool pool = dice_.choose({Pool::disk, Pool::disk, Pool::compute, Pool::read});
  const auto delay = dice_.choose<Nanos>({50ms, 500ms, 3s});
  cast(fmt::format("{}'s pool {} takes up to {} ms", machine.name(), static_cast<int>(pool), delay / 1ms),
       [&machine, pool, delay] { machine.ailments.delay_of(pool) = delay; });
}

void Nemesis::lose_data(Trouble trouble, CollectorMachine& machine) {
  std::unique_ptr<fakes::FakeDisk>& backup = backups_[machine.name()];
  if (trouble == Trouble::old_disk && !backup) {
    spdlog::info("* {} is backed up", machine.name());
    backup = machine.disk().clone();
    if (stage_.plan.is_always_in_time()) return;
    return world_.schedule(dice_.between(0s, 6s), [this, &machine] {
      if (world_.now() < stage_.plan.faults_end - 500ms) lose_data(Trouble::old_disk, machine), reimpose();
    });
  }
  // Damage to what nobody reads is never repaired, and so stands as one lost copy.
  if (short_of_copies_ || stage_.members.size() < (ever_damaged_ ? 3 : 2)) return;
  CollectorMachine* victim = &machine;
  if (trouble == Trouble::member_destroyed) {
    if (administrator_.is_changing_members() || collectors_.size() >= stage_.plan.most_collectors) return;
    if (victim = administrator_.pick_leaver(); victim == nullptr) return;
  }
  const char* what = boost::describe::enum_to_string(trouble, "");
  spdlog::info("* {}: {}", victim->name(), what);
  ++stage_.outcome.counts[fmt::format("collector's data lost: {}", what)];
  short_of_copies_ = true;
  unsettled_at_ = world_.now();
  if (trouble == Trouble::damaged_disk) {
    damage_is_latent_ = ever_damaged_ = true;
    damage(*victim);
    if (dice_.one_in(2)) crash(*victim, dice_.one_in(2));
  } else if (trouble == Trouble::member_destroyed) {
    victim->switched_off = true;
    victim->crash(true);
    administrator_.change_members(true, victim);
  } else {
    victim->fit(trouble == Trouble::old_disk ? std::move(backup) : std::make_unique<fakes::FakeDisk>());
    keep_down(*victim);
  }
}

/// Nothing may read a roll-up until the hourly scrub, so the cluster can seem whole while its copies are hit one by
/// one. The loss of every copy is outside the fault model.
void Nemesis::damage(CollectorMachine& machine) {
  std::set<std::string> spared;
  for (const auto& [roll_up, damaged] : damaged_roll_ups_) {
    if (is_last_sound_copy(machine.name(), roll_up)) spared.insert(roll_up);
  }
  std::string hit;
  machine.disk().damage(world_.random(), [&](const std::string& file) {
    if (file.find("/minutes_") == std::string::npos) return true;
    const std::string roll_up = file.substr(0, file.rfind('_') + 1);
    spared.contains(roll_up) ? spdlog::info("* the last sound copy of {} is spared", file) : void(hit = roll_up);
    return !hit.empty();
  });
  if (hit.empty()) return;
  damaged_roll_ups_[hit].hit.insert(machine.name());
  damaged_roll_ups_[hit].contents.merge(contents_of(machine.disk(), hit));
}

/// A copy that was hit counts again once it has been mended, and not at all once its collector has left.
bool Nemesis::is_last_sound_copy(const std::string& collector, const std::string& roll_up) {
  const DamagedRollUp& damaged = damaged_roll_ups_.at(roll_up);
  const auto is_unsound = [&](const Member& member) {
    if (member.name == collector || !damaged.hit.contains(member.name)) return false;
    CollectorMachine& machine = *std::ranges::find(collectors_, member.name, &Machine::name);
    return std::ranges::includes(damaged.contents, contents_of(machine.disk(), roll_up));
  };
  return std::cmp_greater_equal(std::ranges::count_if(stage_.members, is_unsound) + 1,
                                std::min(stage_.members.size(), cluster::replicas_per_shard));
}

/// What one bare folder took is a lost copy once its disk is back. If all are bare, they must take nothing.
void Nemesis::unmount_disks(CollectorMachine* only) {
  const bool has_results =
      std::ranges::any_of(world_.etcd().entries, [](auto& entry) { return entry.first.starts_with("span/"); });
  if (!has_results || has_bare_folders_ || (short_of_copies_ && stage_.members.size() > 1)) return;
  if (only != nullptr && stage_.members.size() < 3) return;
  const Nanos time = draw_spell();
  has_bare_folders_ = short_of_copies_ = true;
  ++stage_.outcome.counts["bare folders"];
  for (CollectorMachine& machine : collectors_) {
    if (only != nullptr && &machine != only) continue;
    spdlog::info("* {}'s disk is not mounted, until {}", machine.name(), run_time(world_.now() + time));
    machine.crash(false);
    backups_[machine.name()] = machine.disk().clone();
    machine.fit(std::make_unique<fakes::FakeDisk>());
  }
  world_.schedule(time, [this, only] {
    has_bare_folders_ = false;
    for (CollectorMachine& machine : collectors_) {
      if (only == nullptr || &machine == only) machine.fit(std::move(backups_[machine.name()]));
    }
  });
}

/// The new sites' probes start as their file is applied.
void Nemesis::plan_growth() {
  const Plan& plan = stage_.plan;
  spells_.push_back({plan.faults_end, [this] {
                       for (Machine& probe : probes_)
                         probe.ailments.kept_down |=
                             stage_.plan.smaller_network->probe(config::id_of(probe.name())) == nullptr;
                     }});
  reimpose();
  world_.schedule(plan.faults_end - world_.now(), [this] { administrator_.apply(stage_.network->text); });
}

void Nemesis::plan_disaster() {
  const Plan& plan = stage_.plan;
  const auto at = [this](Nanos time, Task task) { world_.schedule(time - world_.now(), std::move(task)); };
  at(plan.copied_at, [this] {
    const bool none = dice_.one_in(3);
    for (const CollectorMachine& machine : collectors_)
      backups_[machine.name()] = none || dice_.one_in(4) ? std::make_unique<fakes::FakeDisk>() : machine.disk().clone();
    if (stage_.plan.mode == Mode::restore) copy_for_restore();
  });
  at(plan.disaster_at, [this] {
    spdlog::info("* every collector's disk is emptied or put back");
    if (stage_.plan.mode == Mode::restore && has_witnesses()) {
      ++stage_.outcome.counts["etcd lost with every disk"];
      spdlog::info("* and etcd is {}", stage_.plan.etcd_goes_back ? "put back" : "emptied");
      world_.etcd().entries = etcd_copy_;
      ++world_.etcd().build;
    }
    for (CollectorMachine& machine : collectors_) {
      machine.fit(std::move(backups_[machine.name()]));
      keep_down(machine);
    }
    reimpose();
    administrator_.recover([] {});
  });
  // The status asks for it once a probe is heard.
  if (plan.etcd_goes_back) at(plan.faults_end + 2s, [this] { administrator_.recover([] {}); });
  at(plan.faults_end + 15s, [this] {
    const auto charter = cluster::decode_charter(cluster::join_charter(world_.etcd().entries));
    // As the runbook says, for the probes that were not heard the first time. A new reign sees to them unasked.
    if (!charter || charter->lost.empty()) return administrator_.recover([] {});
    Plan& audited = stage_.plan;
    const Second past_lost_input = audited.whole_from - (audited.faults_end - audited.disaster_at) / 1s;
    audited.whole_from = std::min(audited.whole_from, std::max(past_lost_input, charter->lost.back().seconds.end));
  });
}

/// One disk at least knows the cluster, or the collectors would found another.
void Nemesis::copy_for_restore() {
  if (stage_.plan.etcd_goes_back) etcd_copy_ = world_.etcd().entries;
  for (const CollectorMachine& machine : collectors_) {
    if (const auto milestone = machine.collector() != nullptr ? machine.collector()->milestone() : std::nullopt)
      blocks_at_copy_ = std::max({blocks_at_copy_.value_or(0), milestone->blocks, blocks_in(etcd_copy_)});
    if (&machine != &collectors_.front() && !dice_.one_in(3)) continue;
    std::unique_ptr<fakes::FakeDisk>& disk = backups_[machine.name()] = machine.disk().clone();
    // With more collectors, no disk has all that a backup has.
    const auto encoded = load_whole(*disk, "charter").value_or(std::nullopt);
    if (!encoded || collectors_.size() > cluster::replicas_per_shard || dice_.one_in(2)) continue;
    spdlog::info("* {} will be restored from a backup", machine.name());
    for (const FileInfo& file : or_throw(disk->list(""))) {
      if (!file.name.starts_with("results/")) or_throw(disk->remove(file.name));
    }
    or_throw(cluster::finish_restoring(*disk, or_throw(cluster::decode_charter(encoded->view()))));
  }
}

/// Blocks that no probe has heard of can vanish without a trace, which is outside the fault model.
bool Nemesis::has_witnesses() const {
  const auto is_witness = [this](const auto& probe) { return probe.second > *blocks_at_copy_; };
  return blocks_at_copy_ && !stage_.witnessed.empty() && std::ranges::all_of(stage_.witnessed, is_witness);
}

void Nemesis::change_members() {
  if (administrator_.is_changing_members() || collectors_.size() >= stage_.plan.most_collectors) return;
  CollectorMachine* leaver = dice_.one_in(3) ? nullptr : administrator_.pick_leaver();
  const size_t members = stage_.members.size();
  const bool add =
      leaver == nullptr ? members < stage_.plan.most_members : members <= (ever_damaged_ ? 3 : 2) || dice_.one_in(2);
  if (add || leaver != nullptr) administrator_.change_members(add, leaver);
}

void Nemesis::watch_repair() {
  if (!short_of_copies_) return;
  const bool settled = !recovering_etcd_ && !has_bare_folders_ && stage_.members.size() >= 2 &&
                       !administrator_.is_changing_members() &&
                       std::ranges::all_of(collectors_, [](auto& one) { return one.switched_off || one.settled(); }) &&
                       !has_a_lone_replica(world_.etcd().entries);
  if (!settled || (damage_is_latent_ && !spells_.empty())) {
    unsettled_at_ = world_.now();
  } else if (!damage_is_latent_ || world_.now() - unsettled_at_ > quiet_after_damage) {
    spdlog::info("* the cluster is whole");
    short_of_copies_ = damage_is_latent_ = false;
  }
}

}  // namespace sojourn::simulation
