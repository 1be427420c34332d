#include "cluster/backup/folder.h"

#include <algorithm>

#include "base/record_file.h"

namespace sojourn::cluster {
namespace {

constexpr Format format{"the backup's manifest", 1};
/// Nothing can be restored without one.
const std::array<std::string, 2> manifest_files{"manifest", "manifest.copy"};

}  // namespace

Result<> check_empty(Disk& folder) {
  const auto files = folder.list("");
  SOJOURN_TRY(files);
  for (const FileInfo& file : *files) {
    if (file.name != manifest_files.front() + ".new")
      return fail("the folder is no backup, and holds {}; give an empty one", file.name);
  }
  return {};
}

Result<std::optional<Manifest>> find_manifest(Disk& folder) {
  Result<std::optional<Manifest>> outcome;
  for (const std::string& name : manifest_files) {
    const auto bytes = load_whole(folder, name);
    if (bytes && *bytes) return unpack<Manifest>(format, **bytes);
    if (!bytes) outcome = fail(bytes.error());
  }
  return outcome;
}

Result<Manifest> load_manifest(Disk& folder) {
  const auto manifest = find_manifest(folder);
  SOJOURN_TRY(manifest);
  if (!*manifest) return fail("the folder holds no backup");
  return **manifest;
}

Result<> save_manifest(Disk& folder, const Manifest& manifest, const std::string& prefix) {
  for (const std::string& name : manifest_files) SOJOURN_TRY(save_whole(folder, prefix + name, pack(format, manifest)));
  return {};
}

Result<std::unique_ptr<store::Archive>> open_backup(Disk& folder) {
  SOJOURN_TRY(load_manifest(folder));
  return store::Archive::open(folder);
}

Result<> tidy(store::Archive& archive) {
  const config::Retention for_ever{Nanos::max(), Nanos::max(), Nanos::max(), UINT64_MAX};
  archive.forgo_shortcuts();
  return archive.maintain({}, for_ever, archive.shards());
}

Result<> read_through(store::Archive& archive) {
  for (const Shard shard : archive.shards()) {
    for (archive.verify(shard); !archive.verified(shard);) SOJOURN_TRY(tidy(archive));
  }
  return {};
}

}  // namespace sojourn::cluster
