#include "cluster/backup/backup.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "cluster/backup/folder.h"
#include "cluster/charter/counters.h"
#include "store/archive/forks.h"

namespace sojourn::cluster {
namespace {

constexpr uint64_t piece_bytes = 2 << 20;

template <typename Reply>
Result<Reply> read(const Result<std::string>& reply) {
  SOJOURN_TRY(reply);
  const ByteView bytes = bytes_of(*reply);
  return unpack<Reply>(admin_format, SharedBytes(Bytes(bytes.begin(), bytes.end())));
}

/// The collectors that answer, and the newest of what they know.
struct Cluster {
  std::vector<Member> sources;
  Charter charter;
  Manifest manifest;

  [[nodiscard]] bool all_answer() const {
    return std::ranges::all_of(charter.seats, [&](const Seat& seat) {
      return std::ranges::count(sources, seat.member.name, &Member::name) > 0;
    });
  }
};

Result<Cluster> find_cluster(std::span<const Member> given, const Ask& ask) {
  Cluster cluster;
  std::optional<Error> cause;
  std::vector<Member> members(given.begin(), given.end());
  for (size_t index = 0; index < members.size(); ++index) {
    const auto state = read<order::ReadState::Reply>(ask({{members[index], order::ReadState{}}}).front());
    const auto charter = state.and_then([](const auto& found) { return decode_charter(found.charter.view()); });
    if (!charter) {
      cause = charter.error();
      continue;
    }
    if (!cluster.sources.empty() && charter->cluster != cluster.charter.cluster)
      return fail("{} and {} belong to different clusters", cluster.sources.front().name, members[index].name);
    cluster.sources.push_back(members[index]);
    for (const auto& [shard, head] : state->heads) {
      if (head.height > cluster.manifest.heads[shard].height) cluster.manifest.heads[shard] = head;
    }
    if (charter->version <= cluster.charter.version) continue;
    cluster.charter = *charter;
    cluster.manifest.charter = state->charter;
    for (const Seat& seat : charter->seats) {
      if (std::ranges::count(members, seat.member.name, &Member::name) == 0) members.push_back(seat.member);
    }
  }
  if (cluster.sources.empty()) return fail(cause.value_or(Error{"no collector was named"}));
  return cluster;
}

/// Only its blocks can then show whose backup it is.
Result<> check_chains(Disk& folder, const Cluster& cluster, const Ask& ask) {
  const auto archive = store::Archive::open(folder);
  SOJOURN_TRY(archive);
  Orders orders;
  for (const Shard shard : (*archive)->shards()) {
    const auto tip = (*archive)->tip(shard);
    if (!tip) continue;
    for (const Member& source : cluster.sources)
      orders.emplace_back(source, FetchBlock{shard, {tip->header.height, tip->hash}});
  }
  const auto has_it = [](const Result<std::string>& reply) {
    return read<FetchBlock::Reply>(reply).value_or(std::nullopt).has_value();
  };
  if (orders.empty() || std::ranges::any_of(ask(orders), has_it)) return {};
  return fail("the backup's manifest is damaged, and this cluster has none of its newest blocks");
}

/// The cluster's newest blocks, where some source has them.
std::map<Shard, store::Tip> fetch_tips(const Cluster& cluster, const Ask& ask) {
  std::map<Shard, store::Tip> tips;
  for (const Member& source : cluster.sources) {
    Orders orders;
    for (const auto& [shard, head] : cluster.manifest.heads) {
      if (head.height > 0 && !tips.contains(shard)) orders.emplace_back(source, FetchBlock{shard, head});
    }
    if (orders.empty()) break;
    for (const Result<std::string>& reply : ask(orders)) {
      const auto block = read<FetchBlock::Reply>(reply).value_or(std::nullopt);
      if (!block) continue;
      if (auto final = store::FinalRanges::decode(block->header.final_ranges.view()))
        tips[block->header.shard] = {block->header, results::hash_of(block->header), std::move(*final)};
    }
  }
  return tips;
}

/// Which of the two has gone on without blocks that the other has, and cannot take them back.
struct Odds {
  bool cluster_wrote_off = false;
  bool folder_wrote_off = false;
};

Result<Odds> compare(Disk& folder, const std::map<Shard, store::Tip>& tips) {
  const auto archive = store::Archive::open(folder);
  SOJOURN_TRY(archive);
  Odds odds;
  for (const auto& [shard, tip] : tips) {
    const auto held = (*archive)->tip(shard);
    odds.cluster_wrote_off |= !(*archive)->check_successor(tip);
    odds.folder_wrote_off |= held && !store::check_write_offs(*held, tip);
  }
  return odds;
}

/// Whether the folder may hold rows in blocks above the cluster's heads.
Result<bool> has_rows_beyond(Disk& folder, const Cluster& cluster) {
  const auto archive = store::Archive::open(folder);
  SOJOURN_TRY(archive);
  const std::vector<Shard> shards = (*archive)->shards();
  results::Heights heights;
  for (const Shard shard : shards) {
    heights[shard] = cluster.manifest.heads.contains(shard) ? cluster.manifest.heads.at(shard).height : 0;
    const SlotRange beyond{static_cast<int64_t>(heights[shard]) + 1, store::greatest_height};
    if (((*archive)->expired_blocks(shard) | (*archive)->lacking_blocks(shard)).overlaps(beyond)) return true;
  }
  return !(*archive)->answer({.start = 0, .end = latest_slot, .limit = 1, .after = heights}, shards, {}).rows.empty();
}

/// A restored cluster keeps its id, and a drill looks like a real restore until the original shows that it has run on.
/// The folder is then the original's, unless the other has measured. Returns where the other's files have gone, if they
/// have.
Result<std::optional<std::string>> settle_fork(Disk& folder, Manifest& held, uint64_t held_version,
                                               const Cluster& cluster, const Ask& ask) {
  const Second restored_at = last_loss_before(held_version);
  const Second own_loss_at = last_loss_before(cluster.charter.version);
  if (restored_at == own_loss_at) return std::nullopt;
  const auto tips = fetch_tips(cluster, ask);
  const auto odds = compare(folder, tips);
  SOJOURN_TRY(odds);
  if (odds->cluster_wrote_off)
    return fail(
        "this cluster was restored without results that the folder holds, as for a drill; give it a folder of its own");
  const auto has_run_on = [&](const auto& of_shard) { return of_shard.second.final_ranges.end() > restored_at + 1; };
  // The original may have rebuilt etcd since.
  if ((restored_at > own_loss_at || odds->folder_wrote_off) && std::ranges::any_of(tips, has_run_on)) {
    const auto has_measured = has_rows_beyond(folder, cluster);
    SOJOURN_TRY(has_measured);
    if (*has_measured)
      return fail(
          "the folder holds the rows of a cluster that was restored from this one at {:%F %T} UTC; give this one "
          "another folder",
          fmt::gmtime(restored_at));
    std::string aside = fmt::format("aside-{}/", restored_at);
    SOJOURN_TRY(save_manifest(folder, held, aside));
    held.charter = cluster.manifest.charter;
    for (Shard shard = 0; shard < shard_count; ++shard) {
      const uint64_t height = cluster.manifest.heads.contains(shard) ? cluster.manifest.heads.at(shard).height : 0;
      SOJOURN_TRY(store::set_aside_above(folder, shard, static_cast<int64_t>(height), aside));
      if (held.heads.contains(shard) && held.heads[shard].height > height) held.heads.erase(shard);
    }
    return aside;
  }
  if (!odds->folder_wrote_off) return std::nullopt;
  return fail(
      "the folder was last written by a cluster that was restored from this one at {:%F %T} UTC; try again once this "
      "one has later final rows, or give another folder",
      fmt::gmtime(restored_at));
}

/// Makes an empty folder a backup, or checks that it is this cluster's. Returns the manifest that this run is to leave.
Result<Manifest> claim(Disk& folder, const Cluster& cluster, const Ask& ask, bool rereads,
                       std::vector<std::string>& warnings) {
  const auto found = find_manifest(folder);
  if (!found && rereads) return check_chains(folder, cluster, ask).map([&] { return cluster.manifest; });
  if (!found) return fail("{}; add --reread to write it again", found.error().message);
  if (!*found) {
    SOJOURN_TRY(check_empty(folder));
    SOJOURN_TRY(save_manifest(folder, {cluster.manifest.charter, {}}));
    return cluster.manifest;
  }
  Manifest held = **found;
  const auto charter = decode_charter(held.charter.view());
  SOJOURN_TRY(charter);
  if (charter->cluster != cluster.charter.cluster) return fail("the folder holds another cluster's backup");
  const auto aside = settle_fork(folder, held, charter->version, cluster, ask);
  SOJOURN_TRY(aside);
  if (const std::optional<std::string>& name = *aside)
    warnings.push_back(
        fmt::format("a restored copy of this cluster had written to the folder, and its files are moved to {}", *name));
  // The collectors in reach may be behind those of the last run.
  if (charter->version <= cluster.charter.version) held.charter = cluster.manifest.charter;
  // Blocks that are copied need their network file, even if the run then fails.
  if (charter->version != cluster.charter.version) SOJOURN_TRY(save_manifest(folder, held));
  for (const auto& [shard, head] : cluster.manifest.heads) {
    if (head.height >= held.heads[shard].height) held.heads[shard] = head;
  }
  return held;
}

/// Copies one shard: its head, and then the history below. The caller carries each order and its reply.
class ShardCopier {
 public:
  ShardCopier(store::Archive& archive, std::span<const Member> sources, Shard shard, const Head& head)
      : archive_(&archive), sources_(sources), shard_(shard), head_(head), turn_(shard) {
    if (archive.find(shard, head.height, head.hash)) commit_head();
  }

  /// Nothing once there is no more to ask.
  [[nodiscard]] std::optional<Orders::value_type> next() const {
    if (!saved_ || in_vain_ >= sources_.size()) return std::nullopt;
    const Member& source = sources_[turn_ % sources_.size()];
    if (!has_head_) return {{source, FetchBlock{shard_, head_}}};
    auto wanted = archive_->wanted(shard_);
    if (!wanted) return std::nullopt;
    return {{source, FetchHistory{shard_, std::move(*wanted), piece_bytes}}};
  }

  /// One source's gift may show what another must give, such as the roll-up of heights that have expired. So all are
  /// asked again after each.
  void take(const Result<std::string>& reply) {
    bool helped = has_head_ ? take_piece(reply) : take_head(reply);
    // One source may have been short of room, and the others may still have it.
    if (!helped && in_vain_ + 1 == sources_.size() && word_of_expiry_ && all_answered_) {
      const auto before = archive_->wanted(shard_);
      saved_ = archive_->take(shard_, *word_of_expiry_);
      helped = archive_->wanted(shard_) != before;
    }
    if (helped) word_of_expiry_.reset();
    all_answered_ |= helped;
    in_vain_ = helped ? 0 : in_vain_ + 1;
    turn_ += helped ? 0 : 1;
  }

  [[nodiscard]] Result<> outcome() const {
    if (!saved_ || (has_head_ && !archive_->lacking(shard_))) return saved_;
    return fail("no collector in reach has all of shard {}'s results: {}", shard_,
                cause_ ? cause_->message : "see `sojourn status`");
  }
  /// All else is saved, and every source has said that it lacks them too.
  [[nodiscard]] bool lacks_only_lost_roll_ups() const {
    return saved_ && has_head_ && all_answered_ && archive_->lacking(shard_) &&
           archive_->lacking_blocks(shard_).empty();
  }
  [[nodiscard]] Shard shard() const { return shard_; }
  [[nodiscard]] uint64_t bytes() const { return bytes_; }

 private:
  void commit_head() {
    saved_ = archive_->commit(shard_, head_.height, head_.hash);
    has_head_ = true;
  }

  bool take_head(const Result<std::string>& reply) {
    const auto block = read<FetchBlock::Reply>(reply);
    if (!block) cause_ = block.error();
    if (!block || !*block || results::hash_of((*block)->header) != head_.hash) return false;
    bytes_ += (*block)->body.size();
    saved_ = archive_->stage({&**block, 1});
    if (saved_) commit_head();
    return true;
  }

  bool take_piece(const Result<std::string>& reply) {
    const auto piece = read<FetchHistory::Reply>(reply);
    if (!piece) cause_ = piece.error();
    all_answered_ &= piece && *piece;
    if (!piece || !*piece || (*piece)->bytes.empty()) return false;
    if ((*piece)->is_word_of_expiry()) {
      word_of_expiry_ = **piece;
      return false;
    }
    bytes_ += (*piece)->bytes.size();
    saved_ = archive_->take(shard_, **piece, 0);  // Retention counts from a restore.
    return true;
  }

  store::Archive* archive_;
  std::span<const Member> sources_;
  Shard shard_;
  Head head_;
  size_t turn_;  // Shards begin with different sources, so that these share the work.
  size_t in_vain_ = 0;
  bool has_head_ = false;
  bool all_answered_ = true;  // Of those asked in vain.
  std::optional<store::Backfill> word_of_expiry_;
  Result<> saved_;
  std::optional<Error> cause_;
  uint64_t bytes_ = 0;
};

/// One shard's trouble does not keep the others from being saved.
Result<> run(store::Archive& archive, std::span<ShardCopier> copiers, const Ask& ask) {
  SOJOURN_TRY(tidy(archive));
  for (;;) {
    Orders orders;
    std::vector<ShardCopier*> askers;
    for (ShardCopier& copier : copiers) {
      auto order = copier.next();
      if (!order) continue;
      orders.push_back(std::move(*order));
      askers.push_back(&copier);
    }
    if (orders.empty()) return {};
    for (size_t index = 0; const Result<std::string>& reply : ask(orders)) {
      askers[index++]->take(reply);
      SOJOURN_TRY(tidy(archive));
    }
  }
}

}  // namespace

Result<BackupSummary> back_up(Disk& folder, std::span<const Member> collectors, const Ask& ask, bool rereads) {
  const auto cluster = find_cluster(collectors, ask);
  SOJOURN_TRY(cluster);
  BackupSummary summary;
  const auto manifest = claim(folder, *cluster, ask, rereads, summary.warnings);
  SOJOURN_TRY(manifest);
  const auto opened = store::Archive::open(folder);
  SOJOURN_TRY(opened);
  store::Archive& archive = **opened;
  if (rereads) SOJOURN_TRY(read_through(archive));
  std::vector<ShardCopier> copiers;
  std::map<Shard, RangeSet> expired_before;
  for (const auto& [shard, head] : cluster->manifest.heads) {
    expired_before[shard] = archive.expired_blocks(shard);
    if (head.height > 0) copiers.emplace_back(archive, cluster->sources, shard, head);
  }
  const Result<> ran = run(archive, copiers, ask);
  SOJOURN_TRY(archive.sync());
  SOJOURN_TRY(ran);
  for (const ShardCopier& copier : copiers) {
    if (cluster->all_answer() && copier.lacks_only_lost_roll_ups()) {
      summary.warnings.push_back(
          fmt::format("no collector has some roll-ups of shard {}, whose seconds have expired", copier.shard()));
    } else {
      SOJOURN_TRY(copier.outcome());
    }
    summary.bytes_copied += copier.bytes();
  }
  const auto expired = std::ranges::count_if(
      expired_before, [&](const auto& before) { return archive.expired_blocks(before.first) != before.second; });
  SOJOURN_TRY(save_manifest(folder, *manifest));
  if (expired > 0) {
    summary.warnings.push_back(fmt::format(
        "some seconds of {} shards had expired before they were copied, so only their roll-ups are saved", expired));
  }
  summary.newest_row = archive.newest_row();
  summary.bytes = archive.stored_bytes();
  return summary;
}

}  // namespace sojourn::cluster
