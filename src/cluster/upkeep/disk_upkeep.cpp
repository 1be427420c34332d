#include "cluster/upkeep/disk_upkeep.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/record_file.h"
#include "cluster/charter/counters.h"
#include "cluster/charter/network_history.h"

namespace sojourn::cluster {
namespace {

constexpr Format format{"the collector's memory", 1};
const std::string memory_file = "memory";
const std::string charter_file = "charter";
/// From a restored disk's first start until its collector is up to date.
const std::string from_backup_file = "from-backup";
/// Takes its place from then on.
const std::string restored_version_file = "restored-version";
constexpr Format restored_version_format{"the note of the restored version", 1};
constexpr Nanos period = 1s;
constexpr Nanos hurried_period = 50ms;
constexpr Nanos news_lasts = 2s;
constexpr Nanos no_age_limit = 24h * 365 * 100;

Result<std::optional<SharedBytes>> load_charter(Disk& disk, const std::vector<Seat>& founders) {
  auto encoded = load_whole(disk, charter_file);
  if (!encoded || !*encoded) return encoded;
  auto charter = decode_charter((*encoded)->view());
  if (!charter || !charter->seats.empty()) return encoded;
  std::ignore = disk.create(from_backup_file);  // Failing that, the probes show that the disk is behind.
  charter->seats = founders;
  return SharedBytes(encode_charter(std::move(*charter)));
}

uint64_t load_restored_version(Disk& disk) {
  const SharedBytes saved = load_whole(disk, restored_version_file).value_or(std::nullopt).value_or(SharedBytes());
  return unpack<uint64_t>(restored_version_format, saved).value_or(0);
}

Result<> unmark(Disk& disk, uint64_t restored_version) {
  SOJOURN_TRY(save_whole(disk, restored_version_file, pack(restored_version_format, restored_version)));
  return disk.remove(from_backup_file);
}

Bytes encode_restored(Charter charter) {
  // The new machines may have other names and addresses. If etcd has survived, its charter counts instead.
  charter.seats.clear();
  // A backup may be from any earlier release.
  charter.level = std::max(charter.level, levels_of_this_release().oldest);
  return encode_charter(std::move(charter));
}

}  // namespace

Result<> finish_restoring(Disk& disk, Charter charter) {
  SOJOURN_TRY(save_whole(disk, restoring_file, encode_restored(std::move(charter))));
  return disk.rename(restoring_file, charter_file);
}

bool is_just_restored(Disk& disk, Charter charter) {
  return load_whole(disk, charter_file).value_or(std::nullopt) == SharedBytes(encode_restored(std::move(charter)));
}

Result<> check_that_it_reads(Disk& disk) {
  Error error;
  for (const std::string& name : {memory_file, charter_file}) {
    const auto loaded = load_whole(disk, name);
    if (loaded || loaded.error().is_damage) return {};
    error = loaded.error();
  }
  return fail("the data folder cannot be read ({}); mend or replace its disk", error.message);
}

bool holds_saved_data(const std::string& name) {
  return name == memory_file || name == charter_file || name == ProbeRuns::file_name || name.starts_with("input/") ||
         (name.starts_with("results/") && name.ends_with(".v1"));
}

Result<> doubt_disk(Disk& disk) {
  const std::optional<SharedBytes> saved = load_whole(disk, memory_file).value_or(std::nullopt);
  if (auto memory = unpack<Memory>(format, saved.value_or(SharedBytes()))) {
    memory->intact = 0;
    if (save_whole(disk, memory_file, pack(format, *memory))) return {};
  }
  return disk.remove(memory_file);  // It then counts as a new disk.
}

Result<Recalled> recall(Disk& disk, const std::string& name, const std::vector<Seat>& founders) {
  if (const auto unfinished = disk.list(restoring_file); unfinished && !unfinished->empty())
    return fail("this data folder holds only part of a backup; run `sojourn restore` again, or empty it");
  const auto memory = load_whole(disk, memory_file);
  const auto charter = load_charter(disk, founders);
  if (!memory || !charter) {
    spdlog::warn("{}; the other collectors will make up for it", (memory ? charter.error() : memory.error()).message);
    return Recalled{{.name = name}, charter ? charter->value_or(SharedBytes()) : SharedBytes()};
  }
  if (!*memory || !*charter) return Recalled{{.name = name, .intact = all_shards}, charter->value_or(SharedBytes())};
  auto recalled = unpack<Memory>(format, **memory);
  SOJOURN_TRY(recalled);
  if (recalled->name != name) return fail("this data folder belongs to collector {}, not to {}", recalled->name, name);
  return Recalled{std::move(*recalled), **charter};
}

DiskUpkeep::DiskUpkeep(const Parts& parts, Memory memory, std::optional<uint64_t> own_cap_bytes)
    : the_(parts),
      memory_(std::move(memory)),
      own_cap_bytes_(own_cap_bytes),
      restored_version_(load_restored_version(parts.disk)),
      kept_at_(parts.loop.steady_now()),
      free_bytes_(parts.disk.free_bytes()) {
  marked_ = !the_.disk.list(from_backup_file).value_or(std::vector<FileInfo>()).empty();
  if (marked_) the_.agreement.note_restored();
  the_.roles.loss_mark().show_losses_before(memory_.losses_before);
  the_.agreement.on_reach.listen([this] {
    if (the_.agreement.can_commit()) current_until_ = the_.loop.steady_now() + news_lasts;
    check_generation();
  });
  for (Signal* signal : {&the_.agreement.on_charter, &the_.agreement.on_placement}) signal->listen([this] { hurry(); });
  keep_after(period / 4);
  the_.loop.schedule(period / 2, [this] { maintain_archive(); });
}

void DiskUpkeep::check_generation() {
  if (!the_.agreement.synced() || std::exchange(checked_, true)) return;
  // If etcd has survived, it may have later versions with the same cap.
  if (marked_) restored_version_ = the_.agreement.charter().revisions.back().version;
  const uint64_t recorded = the_.agreement.recorded_generation().value_or(0);
  if (memory_.generation < recorded) {
    spdlog::warn("this disk is empty or older than the cluster remembers, so it catches up before it is trusted");
    put_back_ = memory_.generation > 0;
    memory_.intact = 0;
  }
  the_.chains.set_maybe_put_back(put_back_);
  the_.roles.disk_trust().trust_disk(memory_.intact);
  // Until a disk has saved a generation, `recover` takes it for one that was replaced.
  if (memory_.generation == 0) hurry();
}

/// The placement on the disk may be older than the input beside it, which would then seem to be of no use.
bool DiskUpkeep::knows_its_shards() const {
  const auto is_synced = [](const Peer* peer) { return peer->reachable && peer->condition.synced; };
  return the_.agreement.synced() || (!the_.peers.all().empty() && std::ranges::all_of(the_.peers.all(), is_synced));
}

/// Should etcd and the power both go, only a saved charter and placement tell what was ordered and where it is.
void DiskUpkeep::hurry() {
  if (!std::exchange(hurried_, true) && next_)
    keep_after(std::max(0ns, kept_at_ + hurried_period - the_.loop.steady_now()));
}

void DiskUpkeep::keep_after(Nanos delay) {
  next_ = the_.loop.after(delay, [this] { keep(); });
}

void DiskUpkeep::keep() {
  next_ = nullptr;
  hurried_ = false;
  const Agreement& agreement = the_.agreement;
  const Nanos now = the_.loop.steady_now();
  // After a longer gap it must have been paused, and no probe could report to it meanwhile.
  constexpr Nanos longest_round = 10min;
  memory_.running_for += std::min(now - std::exchange(kept_at_, now), longest_round);
  if (!agreement.founded()) return keep_after(period / 4);

  drop_moved_shards();
  auto needs = std::make_shared<const store::Needs>(
      input_to_keep(*agreement.timeline(), the_.intake, the_.chains, the_.peers.wall_now()));
  const bool tidying = knows_its_shards();
  if (tidying) the_.intake.prune(needs->any);
  if (tidying) the_.liveness.note_waits(memory_.waits, memory_.running_for, needs->any);
  for (Shard shard = 0; shard < shard_count; ++shard) memory_.records[shard] = agreement.records()[shard];
  memory_.intact = the_.roles.disk_trust().undoubted(memory_.intact) | the_.peers.condition().intact;
  memory_.losses_before = the_.roles.loss_mark().level_before();
  // Until then the old generation stays, so that a restart finds the disk out again.
  put_back_ &= the_.chains.unconfirmed() != 0;
  const bool counts = checked_ && !put_back_;
  if (counts) {
    the_.chains.set_maybe_put_back(false);
    memory_.generation = next_generation(std::max(memory_.generation, agreement.recorded_generation().value_or(0)),
                                         the_.peers.wall_now());
  }
  const uint64_t version = agreement.charter().version;
  const bool unmarks = marked_ && checked_;
  const SharedBytes charter = version != agreement.saved_charter() ? agreement.encoded_charter() : SharedBytes();

  struct Outcome {
    Result<> saved;
    Result<> swept;
    uint64_t free_bytes = 0;
  };
  // Heads are saved before the input behind them is deleted. Even so, a full disk must be able to free itself.
  const auto save_and_sweep = [this, needs, tidying, unmarks, charter, restored = restored_version_,
                               memory = pack(format, memory_)] {
    Outcome outcome{charter.empty() ? Result<>() : save_whole(the_.disk, charter_file, charter.view())};
    if (outcome.saved) outcome.saved = save_whole(the_.disk, memory_file, memory);
    if (outcome.saved && unmarks) outcome.saved = unmark(the_.disk, restored);
    if (tidying) outcome.swept = the_.store.sweep(*needs);
    outcome.free_bytes = the_.disk.free_bytes();
    return outcome;
  };
  the_.loop.compute(Pool::disk, save_and_sweep,
                    [this, version, unmarks, encoded = agreement.encoded_charter(),
                     generation = counts ? memory_.generation : 0](const Outcome& outcome) {
                      free_bytes_ = outcome.free_bytes;
                      problems_.clear();
                      if (!outcome.saved)
                        problems_.push_back("cannot save its memory: " + outcome.saved.error().message);
                      if (!outcome.swept)
                        problems_.push_back("cannot tidy its input: " + outcome.swept.error().message);
                      if (put_back_) {
                        problems_.emplace_back(
                            "has a disk that was put back in time, and helps to make nothing final in a shard until it "
                            "has heard the other replicas; start or replace those that are down");
                      }
                      forecast_room();
                      if (archive_problem_)
                        problems_.push_back("cannot roll up or expire results: " + archive_problem_->message);
                      the_.agreement.note_saving(outcome.saved.has_value());
                      marked_ &= !(outcome.saved && unmarks);
                      if (outcome.saved &&
                          (version < the_.agreement.charter().version || encoded == the_.agreement.encoded_charter()))
                        the_.agreement.note_saved_charter(version);
                      if (outcome.saved) the_.roles.loss_mark().note_saved_level(memory_.losses_before);
                      if (outcome.saved && generation > 0) the_.agreement.record_generation(generation);
                      keep_after(hurried_ ? hurried_period : period);
                    });
}

void DiskUpkeep::forecast_room() {
  forecast_.note(the_.store.stored_bytes(), the_.store.room_until_filling(), the_.loop.steady_now());
  const std::optional<Nanos> full_in = the_.store.is_filling() ? 0ns : forecast_.full_in();
  if (auto problem = full_in ? describe_filling(*full_in, the_.agreement, the_.liveness) : std::nullopt)
    problems_.push_back(std::move(*problem));
}

ShardSet DiskUpkeep::moved_shards() const {
  if (!the_.agreement.can_commit()) return 0;
  ShardSet moved = the_.chains.kept() & ~the_.agreement.held();
  for (const Peer* peer : the_.peers.all()) {
    // What it said before it knew of the move, or of what this disk holds, does not count.
    const bool heard = peer->is_steady(the_.loop.steady_now()) && peer->heard_through > the_.agreement.placed_at();
    moved &= ~peer->shards | (heard ? peer->condition.settled() : 0);
  }
  return moved;
}

void DiskUpkeep::drop_moved_shards() {
  const ShardSet moved = moved_shards();
  if (moved == 0 || std::exchange(offering_, true)) return;
  the_.chains.find_spare(moved, [this, placed_at = the_.agreement.placed_at()](ShardSet spare) {
    offering_ = false;
    spare &= moved_shards();
    if (spare == 0 || placed_at != the_.agreement.placed_at()) return;
    the_.chains.drop(spare);
    the_.intake.forget_shards(spare);
  });
}

bool DiskUpkeep::knows_newest_charter() const {
  const Nanos now = the_.loop.steady_now();
  return now < current_until_ || std::ranges::any_of(the_.peers.all(), [now](const Peer* peer) {
           return peer->reachable && peer->condition.commits && now - peer->heard_through < news_lasts;
         });
}

/// Expiry cannot be undone. A later version may still be taken back, or be in force already while this clock is behind,
/// so each limit is the most generous of them.
config::Retention DiskUpkeep::retention() const {
  const NetworkTimeline& timeline = *the_.agreement.timeline();
  const Era& era = timeline.era_at(second_of(slot_at(the_.peers.wall_now())));
  config::Retention retention = era.network->retention;
  const auto raise_cap = [&](std::optional<uint64_t> bytes) {
    if (bytes.value_or(UINT64_MAX) > retention.disk_cap_bytes.value_or(UINT64_MAX)) retention.disk_cap_bytes = bytes;
  };
  for (const Era& later : timeline.eras()) {
    if (later.version <= era.version) continue;
    for (const auto age :
         {&config::Retention::flow_seconds, &config::Retention::flow_minutes, &config::Retention::path_hours})
      retention.*age = std::max(retention.*age, later.network->retention.*age);
    raise_cap(later.network->retention.disk_cap_bytes);
  }
  // A backup outgrows its own cap, which would take effect before any `apply` could raise it.
  if (marked_ || era.version <= restored_version_) raise_cap(own_cap_bytes_);
  // The limits may have been raised while it is cut off. It gains no results meanwhile, so they can wait.
  if (!knows_newest_charter() && the_.store.room() == store::Room::plenty) {
    retention.flow_seconds = retention.flow_minutes = retention.path_hours = no_age_limit;
    raise_cap(UINT64_MAX / 2);
  }
  return retention;
}

void DiskUpkeep::maintain_archive() {
  the_.loop.compute(
      Pool::disk,
      [this, now = the_.loop.steady_now(), passing_bytes = the_.store.stored_bytes() + the_.outboxes.spilled_bytes(),
       retention = retention(), history = history_of(*the_.agreement.timeline()),
       followed = each(the_.agreement.held() & ~the_.peers.condition().acting),
       budget = the_.roles.scheduler().budget_for_caches()] {
        the_.archive.limit_caches(budget);
        the_.archive.set_watches(history);
        return the_.archive.maintain(now, retention, {followed.data(), followed.size()}, passing_bytes,
                                     the_.store.working_room());
      },
      [this](const Result<>& outcome) {
        archive_problem_ = outcome ? std::nullopt : std::optional(outcome.error());
        Condition condition = the_.peers.condition();
        condition.kept_from = {the_.archive.kept_from()};
        the_.peers.set_condition(condition);
        the_.loop.schedule(period, [this] { maintain_archive(); });
      });
}

}  // namespace sojourn::cluster
