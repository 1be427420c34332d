// What `backup` and `restore` share.
#pragma once

#include "cluster/backup/backup.h"
#include "cluster/charter/charter.h"

namespace sojourn::cluster {

/// What the folder's last complete run found. The first run leaves one with no heads as it starts.
struct Manifest {
  SharedBytes charter;
  std::map<Shard, Head> heads;
};

/// Fails unless the folder holds nothing, or only what a first save_manifest() left when it failed.
[[nodiscard]] Result<> check_empty(Disk& folder);
/// Nothing if the folder has none.
[[nodiscard]] Result<std::optional<Manifest>> find_manifest(Disk& folder);
[[nodiscard]] Result<Manifest> load_manifest(Disk& folder);
[[nodiscard]] Result<> save_manifest(Disk& folder, const Manifest& manifest, const std::string& prefix = "");

/// Seals full pages and takes out what is damaged. Nothing expires, and roll-ups are left to be copied.
[[nodiscard]] Result<> tidy(store::Archive& archive);
/// Reads every file against its checksums. What is damaged then counts as lacking.
[[nodiscard]] Result<> read_through(store::Archive& archive);

}  // namespace sojourn::cluster
