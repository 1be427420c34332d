// How members with empty disks find out that they are founding a cluster, rather than returning to one.
//
// Silence from the others does not tell: they may be restarting or cut off, with all their data. etcd would then give
// an emptied member its old identity, and count a vote that has forgotten what it acknowledged.
//
// The founders also agree on a fresh token, from which etcd derives the ids of the cluster and its members. Without it
// a member from before a rebuild would be let in, with another log than the rest.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "io/secrets.h"

namespace sojourn::etcd {

/// Listens at `listen` and calls the `others` there, until most of all members have proved who they are, said that
/// their disks are empty and agreed on the token that it returns. Returns none once `has_begun` is true. Blocks for as
/// long as that takes. The token is kept in `token_file`, since the others count on this member from then on and would
/// not answer again. Remove that once etcd has a log. Another may count this one a moment sooner, so each token is
/// given to `promise` first, and is not offered if that fails.
[[nodiscard]] Result<std::optional<std::string>> hold_roll_call(const Member& listen, const std::vector<Member>& others,
                                                                const io::Credentials& credentials,
                                                                const std::function<bool()>& has_begun,
                                                                std::function<Result<>(const std::string&)> promise,
                                                                const std::filesystem::path& token_file);

}  // namespace sojourn::etcd
