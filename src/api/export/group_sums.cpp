#include "api/export/group_sums.h"

namespace sojourn::api {
namespace {

bool is_of_a_group(const results::Row& row) { return row.flow && config::is_multicast({row.flow->dst, 128}); }

results::Position timeless_position_of(const results::Row& row) {
  results::Position position = position_of(row);
  position.time = 0;
  return position;
}

}  // namespace

std::optional<uint64_t> GroupSums::share_of(const results::Row& row) {
  if (row.seconds <= 1 || !is_of_a_group(row)) return std::nullopt;
  const std::pair<Second, Second> step(row.time, row.time + row.seconds);
  if (std::exchange(step_, step) != step) shares_.clear();
  const std::string_view groups = is_ipv4(row.flow->dst) ? "224.0.0.0/4" : "ff00::/8";
  const auto [family, is_new] = shares_.try_emplace(groups);
  if (is_new) family->second = read_shares({step.first, step.second}, groups);
  const auto share = family->second.find(timeless_position_of(row));
  return share != family->second.end() ? std::optional(share->second) : std::nullopt;
}

GroupSums::Shares GroupSums::read_shares(SlotRange time, std::string_view groups) {
  for (const Second unit : {1, 60}) {
    if (unit >= time.end - time.begin || time.begin % unit != 0 || time.end % unit != 0) break;
    GroupCounts counts;
    Shares shares;
    const auto add = [&](const results::Row& part) {
      if (is_of_a_group(part)) shares[timeless_position_of(part)] += counts.share_of(part);
    };
    if (read_parts_(time, unit, groups, add)) return shares;
    has_lacked_seconds_ = true;
  }
  return {};
}

}  // namespace sojourn::api
