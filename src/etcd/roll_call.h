// How members with empty disks find out that they are founding a cluster, rather than returning to one.
//
// Silence from the others does not tell: they may be restarting or cut off, with all their data. etcd would then give
// an emptied member its old identity, and count a vote that has forgotten what it acknowledged.
#pragma once

#include <functional>
#include <vector>

#include "base/transport.h"

namespace sojourn::etcd {

/// Listens at `listen` and calls the `others` there, until most of all members have said that their disks are empty or
/// `cluster_answers` is true. Blocks for as long as that takes.
[[nodiscard]] Result<> hold_roll_call(const std::string& name, const Endpoint& listen,
                                      const std::vector<Member>& others, const std::function<bool()>& cluster_answers);

}  // namespace sojourn::etcd
