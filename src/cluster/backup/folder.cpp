#include "cluster/backup/folder.h"

#include <algorithm>

#include "base/record_file.h"

namespace sojourn::cluster {
namespace {

constexpr Format format{"the backup's manifest", 1};
const std::string manifest_file = "manifest";

}  // namespace

Result<std::optional<Manifest>> find_manifest(Disk& folder) {
  const auto bytes = load_whole(folder, manifest_file);
  SOJOURN_TRY(bytes);
  if (!*bytes) return std::nullopt;
  return unpack<Manifest>(format, **bytes);
}

Result<Manifest> load_manifest(Disk& folder) {
  const auto manifest = find_manifest(folder);
  SOJOURN_TRY(manifest);
  if (!*manifest) return fail("the folder holds no backup");
  return **manifest;
}

Result<> save_manifest(Disk& folder, const Manifest& manifest) {
  return save_whole(folder, manifest_file, pack(format, manifest));
}

Result<std::unique_ptr<store::Archive>> open_backup(Disk& folder) {
  SOJOURN_TRY(load_manifest(folder));
  return store::Archive::open(folder);
}

Result<> tidy(store::Archive& archive) {
  const config::Retention for_ever{Nanos::max(), Nanos::max(), Nanos::max(), UINT64_MAX};
  return archive.maintain({}, for_ever, archive.shards());
}

Result<> read_through(store::Archive& archive) {
  for (const Shard shard : archive.shards()) {
    for (archive.verify(shard); !archive.verified(shard);) SOJOURN_TRY(tidy(archive));
  }
  return {};
}

}  // namespace sojourn::cluster
