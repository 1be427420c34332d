// The charter as etcd's keys. etcd refuses requests of 1.5 MiB, so a large charter lies in parts, and its own key names
// them. Parts are named by the charter's hash, so a write that lands late can only repeat what is there.
#pragma once

#include "base/bytes.h"
#include "base/registry.h"

namespace sojourn::cluster {

/// Also the prefix of the parts' keys.
inline const std::string charter_key = "charter";

/// Has charter_key, and the parts if there are any. Each value fits in a request.
[[nodiscard]] Registry::Entries split_charter(ByteView encoded);
[[nodiscard]] Bytes join_charter(const Registry::Entries& entries);

}  // namespace sojourn::cluster
