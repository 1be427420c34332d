#include "probe/seal/group_memory.h"

#include "batch/multicast.h"

namespace sojourn::probe {
namespace {

using packet::GroupSign;

constexpr size_t most_groups = 16384;
constexpr size_t budget_bytes_per_group = 16 * 12;
constexpr size_t fewest_listed = 8;
/// A few packets that were held up do not show that a group goes on.
constexpr int most_stragglers = 2;

}  // namespace

bool GroupMemory::Group::is_left() const {
  const std::optional<Nanos> left = last[GroupSign::left];
  return left && left > last[GroupSign::joined] && last[GroupSign::arrived] <= *left + batch::time_to_leave;
}

std::vector<uint32_t> GroupMemory::left_groups() const {
  std::vector<uint32_t> tags = left_before_;
  for (const auto& [tag, group] : groups_) {
    if (group.is_left()) tags.push_back(tag);
  }
  return tags;
}

std::vector<uint32_t> GroupMemory::wanted_groups() const {
  std::vector<uint32_t> tags;
  for (const auto& [tag, group] : groups_) {
    if (!group.is_left()) tags.push_back(tag);
  }
  return tags;
}

void GroupMemory::note(const GroupSign& sign) {
  const uint32_t tag = batch::group_tag(sign.group);
  const bool has_room = groups_.size() < most_groups || groups_.contains(tag);
  if (!has_room && sign.kind != GroupSign::left) return;
  Group& group = groups_[has_room ? tag : 0];
  if (sign.kind == GroupSign::left) group.late_arrivals = 0;
  const bool is_late = sign.kind == GroupSign::arrived && group.is_left() &&
                       group.last[GroupSign::left] < sign.stamp - batch::time_to_leave;
  if (!is_late || ++group.late_arrivals > most_stragglers) group.last[sign.kind] = sign.stamp;
}

void GroupMemory::write(batch::Header& header, size_t budget_bytes) {
  const Nanos end = header.clock.start + header.clock.length;
  const auto signs = signs_.take_before(end);
  // A file that is read again has signs from before its first batch, and a join among them must stand.
  const Nanos begin = signs.empty() ? header.clock.start : std::min(header.clock.start, signs.front().stamp - 1ms);
  for (const uint32_t tag : std::exchange(left_before_, {})) groups_[tag].last[GroupSign::left] = begin;
  for (const GroupSign& sign : signs) note(sign);
  std::vector<batch::Membership>& listed = header.memberships;
  std::vector<batch::Membership> wanted;
  for (const auto& [tag, group] : groups_) {
    batch::Membership& membership = (group.is_left() ? listed : wanted).emplace_back(batch::Membership{tag});
    std::ranges::transform(group.last, membership.ages_ms.begin(), [&](std::optional<Nanos> stamp) {
      return stamp ? std::max(end - *stamp, 0ns) / 1ms + 1 : 0;
    });
  }
  const size_t room = std::clamp(budget_bytes / budget_bytes_per_group, fewest_listed, batch::most_memberships);
  if (const size_t most_left = room - room / 4; listed.size() > most_left) {
    // The entry for all the rest bears the latest of their times, so that the groups which still arrive outlive it.
    std::ranges::sort(listed, {}, [](const batch::Membership& one) { return one.ages_ms[GroupSign::left]; });
    listed.resize(most_left);
    listed.back() = {0, {listed.back().ages_ms[GroupSign::left]}};
  }
  for (size_t left = std::min(wanted.size(), room - listed.size()); left > 0; --left)
    listed.push_back(wanted[turn_++ % wanted.size()]);
}

}  // namespace sojourn::probe
