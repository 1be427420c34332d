#include "cluster/backup/backup.h"

#include <algorithm>

#include "cluster/backup/folder.h"

namespace sojourn::cluster {
namespace {

constexpr uint64_t piece_bytes = 2 << 20;

template <typename Reply>
Result<Reply> read(const Ask& ask, const Member& collector, const Order& order) {
  return ask(collector, order).and_then([](const std::string& reply) {
    return unpack<Reply>(admin_format, SharedBytes(Bytes(reply.begin(), reply.end())));
  });
}

/// The collectors that answer, and the newest of what they know.
struct Cluster {
  std::vector<Member> sources;
  Charter charter;
  Manifest manifest;
};

Result<Cluster> find_cluster(std::span<const Member> given, const Ask& ask) {
  Cluster cluster;
  std::optional<Error> cause;
  std::vector<Member> members(given.begin(), given.end());
  for (size_t index = 0; index < members.size(); ++index) {
    const auto state = read<order::ReadState::Reply>(ask, members[index], order::ReadState{});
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

/// Makes an empty folder a backup, or checks that it is this cluster's.
Result<> claim(Disk& folder, const Cluster& cluster) {
  const auto manifest = find_manifest(folder);
  SOJOURN_TRY(manifest);
  if (*manifest) {
    const auto charter = decode_charter((*manifest)->charter.view());
    SOJOURN_TRY(charter);
    return charter->cluster == cluster.charter.cluster ? Result<>() : fail("the folder holds another cluster's backup");
  }
  const auto files = folder.list("");
  SOJOURN_TRY(files);
  if (!files->empty()) return fail("the folder is no backup, and holds {}; give an empty one", files->front().name);
  return save_manifest(folder, {cluster.manifest.charter, {}});
}

class Copier {
 public:
  Copier(store::Archive& archive, std::vector<Member> sources, const Ask& ask)
      : archive_(archive), sources_(std::move(sources)), ask_(ask) {}

  Result<> copy(Shard shard, const Head& head) {
    // Each collector in turn is asked first, so that they share the work.
    std::ranges::rotate(sources_, sources_.begin() + 1);
    cause_.reset();
    SOJOURN_TRY(copy_head(shard, head));
    // One source's gift may show what another must give, such as the roll-up of heights that have expired.
    for (size_t index = 0, in_vain = 0; in_vain < sources_.size();) {
      const auto took = copy_piece(shard, sources_[index % sources_.size()]);
      SOJOURN_TRY(took);
      in_vain = *took ? 0 : in_vain + 1;
      index += *took ? 0 : 1;
    }
    return archive_.lacking(shard) ? fail(lack(shard)) : Result<>();
  }

  [[nodiscard]] uint64_t bytes() const { return bytes_; }

 private:
  Result<> copy_head(Shard shard, const Head& head) {
    if (archive_.find(shard, head.height, head.hash)) return archive_.commit(shard, head.height, head.hash);
    for (const Member& source : sources_) {
      const auto block = read<FetchBlock::Reply>(ask_, source, FetchBlock{shard, head});
      if (!block) cause_ = block.error();
      if (!block || !*block || results::hash_of((*block)->header) != head.hash) continue;
      bytes_ += (*block)->body.size();
      SOJOURN_TRY(archive_.stage({&**block, 1}));
      return archive_.commit(shard, head.height, head.hash);
    }
    return fail(lack(shard));
  }

  /// False if the source has nothing that is wanted.
  Result<bool> copy_piece(Shard shard, const Member& source) {
    SOJOURN_TRY(tidy(archive_));
    const auto wanted = archive_.wanted(shard);
    if (!wanted) return false;
    const auto piece = read<FetchHistory::Reply>(ask_, source, FetchHistory{shard, *wanted, piece_bytes});
    if (!piece) cause_ = piece.error();
    if (!piece || !*piece || (*piece)->bytes.empty()) return false;
    bytes_ += (*piece)->bytes.size();
    return archive_.take(shard, **piece).map([] { return true; });
  }

  [[nodiscard]] Error lack(Shard shard) const {
    return {fmt::format("no collector in reach has all of shard {}'s results: {}", shard,
                        cause_ ? cause_->message : "see `sojourn status`")};
  }

  store::Archive& archive_;
  std::vector<Member> sources_;
  const Ask& ask_;
  std::optional<Error> cause_;
  uint64_t bytes_ = 0;
};

}  // namespace

Result<BackupSummary> back_up(Disk& folder, std::span<const Member> collectors, const Ask& ask, bool rereads) {
  const auto cluster = find_cluster(collectors, ask);
  SOJOURN_TRY(cluster);
  SOJOURN_TRY(claim(folder, *cluster));
  const auto opened = store::Archive::open(folder);
  SOJOURN_TRY(opened);
  store::Archive& archive = **opened;
  if (rereads) SOJOURN_TRY(read_through(archive));
  Copier copier(archive, cluster->sources, ask);
  BackupSummary summary;
  Result<> outcome;
  size_t expired = 0;
  // One shard's trouble must not keep the others from being saved.
  for (const auto& [shard, head] : cluster->manifest.heads) {
    const RangeSet expired_before = archive.expired_blocks(shard);
    if (auto copied = head.height > 0 ? copier.copy(shard, head) : Result<>(); !copied) outcome = std::move(copied);
    expired += archive.expired_blocks(shard) != expired_before ? 1 : 0;
  }
  SOJOURN_TRY(archive.sync());
  SOJOURN_TRY(outcome);
  SOJOURN_TRY(save_manifest(folder, cluster->manifest));
  if (expired > 0) {
    summary.warnings.push_back(fmt::format(
        "some seconds of {} shards had expired before they were copied, so only their roll-ups are saved", expired));
  }
  summary.newest_row = archive.newest_row();
  summary.bytes = archive.stored_bytes();
  summary.bytes_copied = copier.bytes();
  return summary;
}

}  // namespace sojourn::cluster
