// What an etcd member's write-ahead log says about it. `member` is the folder of that name in its data folder.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace sojourn::etcd {

/// False also for the log of a first start that was cut short. etcd creates it with three records, and only then writes
/// the members to it, so it would start with no members and wait for ever.
[[nodiscard]] bool has_log(const std::filesystem::path& member);

/// None if there is no log, or it cannot be read.
[[nodiscard]] std::optional<uint64_t> member_id_in(const std::filesystem::path& member);

/// The highest place in Raft's log that the member can have acknowledged.
[[nodiscard]] uint64_t last_index_in(const std::filesystem::path& member);

}  // namespace sojourn::etcd
