#include <fmt/format.h>

#include <algorithm>

#include "base/record_file.h"
#include "base/salvaged.h"
#include "cluster/backup/folder.h"
#include "cluster/upkeep/disk_upkeep.h"

namespace sojourn::cluster {
namespace {

/// What cannot be read becomes zeros, which the reading through then finds. The backup keeps it for another try.
Result<> copy_file(Disk& from, Disk& to, const FileInfo& info, std::vector<std::string>& warnings) {
  constexpr uint64_t piece_bytes = 4 << 20;
  const auto copy = to.create(info.name);
  SOJOURN_TRY(copy);
  const auto source = from.open(info.name);
  bool is_whole = true;
  for (uint64_t at = 0; at < info.size; at += piece_bytes) {
    const size_t size = std::min(piece_bytes, info.size - at);
    const auto bytes = source.and_then([&](const auto& file) {
      const Salvaged salvaged(*file);
      auto read = salvaged.read(at, size);
      is_whole &= !salvaged.has_holes();
      return read;
    });
    is_whole &= bytes.has_value();
    SOJOURN_TRY(bytes ? (*copy)->append(*bytes) : (*copy)->append(Bytes(size)));
  }
  if (!is_whole) warnings.push_back(fmt::format("some or all of {} cannot be read", info.name));
  return (*copy)->sync();
}

/// What an interrupted restore left may go, and nothing else.
Result<> clear(Disk& data_folder) {
  const auto files = data_folder.list("");
  SOJOURN_TRY(files);
  if (!files->empty() && std::ranges::count(*files, restoring_file, &FileInfo::name) == 0)
    return fail("the data folder holds {}; restore only into an empty one", files->front().name);
  SOJOURN_TRY(data_folder.create(restoring_file));
  for (const FileInfo& file : *files) {
    if (file.name != restoring_file) SOJOURN_TRY(data_folder.remove(file.name));
  }
  return {};
}

Result<BackupSummary> check_copy(Disk& data_folder, const Manifest& manifest) {
  const auto opened = store::Archive::open(data_folder);
  SOJOURN_TRY(opened);
  store::Archive& archive = **opened;
  SOJOURN_TRY(read_through(archive));
  BackupSummary summary{archive.newest_row(), archive.stored_bytes(), archive.stored_bytes()};
  std::vector<Shard> incomplete;
  for (Shard shard = 0; shard < shard_count; ++shard) {
    const Head head = manifest.heads.contains(shard) ? manifest.heads.at(shard) : Head();
    // A run that was interrupted has left newer blocks than the manifest knows.
    const bool is_newer = archive.tip(shard) && archive.tip(shard)->header.height > head.height;
    const bool has_head = is_newer || head.height == 0 || archive.find(shard, head.height, head.hash);
    if (!has_head || archive.lacking(shard)) incomplete.push_back(shard);
  }
  if (manifest.heads.empty()) summary.warnings.emplace_back("the backup was never finished");
  if (!incomplete.empty()) {
    summary.warnings.push_back(fmt::format("the backup is damaged or unfinished in shards {}; the rest is restored",
                                           fmt::join(incomplete, ", ")));
  }
  return summary;
}

}  // namespace

Result<BackupSummary> restore(Disk& backup, Disk& data_folder, bool is_drill) {
  const auto manifest = load_manifest(backup);
  SOJOURN_TRY(manifest);
  auto charter = decode_charter(manifest->charter.view());
  SOJOURN_TRY(charter);
  if (is_drill) *charter = as_drill(std::move(*charter));
  const auto files = backup.list("results/");
  SOJOURN_TRY(files);
  // One command may fill several folders, and must be safe to repeat when a later one has failed.
  if (is_just_restored(data_folder, *charter)) {
    if (auto summary = check_copy(data_folder, *manifest); summary && summary->warnings.empty()) return summary;
    SOJOURN_TRY(data_folder.create(restoring_file));  // The backup may read better this time.
  }
  SOJOURN_TRY(clear(data_folder));
  std::vector<std::string> unread;
  for (const FileInfo& file : *files) SOJOURN_TRY(copy_file(backup, data_folder, file, unread));
  auto summary = check_copy(data_folder, *manifest);
  SOJOURN_TRY(summary);
  summary->warnings.insert(summary->warnings.begin(), unread.begin(), unread.end());
  SOJOURN_TRY(finish_restoring(data_folder, std::move(*charter)));
  return summary;
}

}  // namespace sojourn::cluster
