// Starting, replacing and removing etcd members. Calls block.
//
// A member that lost its disk must not come back under its old identity: it has forgotten its votes and the writes
// that it acknowledged. So it leaves the cluster, joins again as a learner, and votes only once it has caught up.
#pragma once

#include <filesystem>
#include <vector>

#include "base/time.h"
#include "base/transport.h"

namespace sojourn::etcd {

struct MemberSettings {
  std::string name;
  /// Every member, this one included, by its address for clients. Its peers use the next port up.
  std::vector<Member> members;
  std::filesystem::path data_dir;
  std::filesystem::path secrets;
  std::filesystem::path checked_key;  ///< Where etcd reads its certificate and key.
};

/// The command that runs this member. With an empty data folder it first joins the others' cluster, or waits until most
/// of them prove to be empty too. A folder that the others show to be out of date is set aside, and counts as empty.
[[nodiscard]] Result<std::vector<std::string>> prepare_member(const MemberSettings& settings);

/// Once the member has a log, it must never found the cluster again. Call this now and then while it runs.
void forget_founding(const MemberSettings& settings);

/// True if the others have a majority, and know this member under another identity than the one in its folder.
[[nodiscard]] bool has_lost_its_seat(const MemberSettings& settings);

/// True if most of all members agree on other values than the running member has. Its next start then sets its folder
/// aside.
[[nodiscard]] bool note_if_damaged(const MemberSettings& settings);

/// Fails if the running cluster has other members than this one was given, which would matter once it has no data.
[[nodiscard]] Result<> check_members(const MemberSettings& settings);

/// Returns once the running member has a vote, promoting it if it is a learner, however long that takes.
[[nodiscard]] Result<> await_vote(const MemberSettings& settings);

/// Runs a LeaderWatch on the member for good, unless it cannot be started.
[[nodiscard]] Result<> watch_leadership(const MemberSettings& settings, std::function<void(Nanos)> freeze);

/// Succeeds if there is no such member.
[[nodiscard]] Result<> remove_member(const MemberSettings& settings);

}  // namespace sojourn::etcd
