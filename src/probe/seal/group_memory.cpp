#include "probe/seal/group_memory.h"

#include "batch/multicast.h"

namespace sojourn::probe {
namespace {

using packet::GroupSign;

constexpr size_t most_groups = 16384;
constexpr size_t budget_bytes_per_group = 16 * 12;
constexpr size_t fewest_listed = 8;
/// The channels of single senders may fill so many batches, and so leave time in a window for all the others.
constexpr size_t turns_of_senders = 2;
/// A few packets that were held up do not show that a group goes on.
constexpr int most_stragglers = 2;
/// A sender that is wanted again stays in the batches while some verdict may still read its leave.
constexpr Nanos life_of_a_refusal = 30s;
/// IGMP and MLD forget a join that is not repeated for this long, and PIM sooner.
constexpr Nanos longest_join = 260s;
/// So much of a router's wait for a join is allowed for in batch::time_to_leave.
constexpr Nanos usual_patience = 2s;

}  // namespace

bool GroupMemory::Group::is_left() const {
  const std::optional<Nanos> left = last[GroupSign::left];
  return left && left > last[GroupSign::joined] && last[GroupSign::arrived] <= *left + batch::time_to_leave;
}

void GroupMemory::Group::note(const GroupSign& sign) {
  if (sign.kind == GroupSign::left) late_arrivals = 0;
  const bool is_late =
      sign.kind == GroupSign::arrived && is_left() && last[GroupSign::left] < sign.stamp - batch::time_to_leave;
  if (!is_late || ++late_arrivals > most_stragglers) last[sign.kind] = sign.stamp;
}

batch::Membership GroupMemory::Group::as_of(Nanos end, uint32_t tag) const {
  batch::Membership membership{tag};
  std::ranges::transform(last, membership.ages_ms.begin(),
                         [&](std::optional<Nanos> stamp) { return stamp ? std::max(end - *stamp, 0ns) / 1ms + 1 : 0; });
  return membership;
}

std::vector<uint32_t> GroupMemory::left_groups() const {
  std::vector<uint32_t> tags = left_before_;
  for (const auto& [tag, group] : groups_) {
    if (group.is_left()) tags.push_back(tag);
  }
  for (const auto& [key, sender] : senders_) {
    if (sender.is_refused_by_hosts && sender.is_left() && !has_left(key.first))
      tags.push_back(batch::sender_tag(key.first, key.second));
  }
  return tags;
}

std::vector<uint32_t> GroupMemory::wanted_groups() const {
  std::vector<uint32_t> tags;
  for (const auto& [tag, group] : groups_) {
    if (!group.is_left()) tags.push_back(tag);
  }
  for (const auto& [key, sender] : senders_) {
    if (sender.is_refused_by_hosts && !sender.is_left()) tags.push_back(batch::sender_tag(key.first, key.second));
  }
  return tags;
}

/// For a query, a hello or a prune.
void GroupMemory::note_patience(const GroupSign& sign) {
  if (slowest_hello_ && slowest_hello_->stamp < sign.stamp - longest_join) slowest_hello_.reset();
  if (sign.group == Address()) {
    if (!slowest_hello_ || sign.patience >= slowest_hello_->patience) slowest_hello_ = sign;
    return;
  }
  const std::optional<Nanos> patience = sign.patience || !slowest_hello_ ? sign.patience : slowest_hello_->patience;
  if (!patience || heeded_at_.size() > most_groups) return;
  Nanos& heeded = heeded_at_.try_emplace(sign.group, sign.stamp).first->second;
  heeded = std::max(heeded, sign.stamp + std::min(*patience, longest_join));
}

/// How long routers go on sending a group after a leave is a setting of theirs. While one says that it is still
/// waiting, the leave is dated anew, so that what arrives meanwhile does not pass for a sign that somebody wants the
/// group.
void GroupMemory::keep_leaves_fresh(Nanos begin, Nanos end) {
  if (heeded_at_.empty()) return;
  const auto refresh = [&](Group& signs, const Address& group) {
    const auto heeded = heeded_at_.find(group);
    std::optional<Nanos>& left = signs.last[GroupSign::left];
    if (heeded != heeded_at_.end() && signs.is_left() && left > begin - batch::time_to_leave)
      left = std::max(*left, std::min(heeded->second, end) - usual_patience);
  };
  for (const auto& [group, heeded] : heeded_at_) {
    if (const auto found = groups_.find(batch::group_tag(group)); found != groups_.end()) refresh(found->second, group);
  }
  for (auto& [key, sender] : senders_) refresh(sender, key.first);
  for (auto& [tag, channel] : channels_) refresh(channel, channel.group);
  std::erase_if(heeded_at_, [&](const auto& one) { return one.second <= end; });
}

void GroupMemory::note_group(const GroupSign& sign) {
  const uint32_t tag = batch::group_tag(sign.group);
  const bool has_room = groups_.size() < most_groups || groups_.contains(tag);
  if (has_room || sign.kind == GroupSign::left) groups_[has_room ? tag : 0].note(sign);
}

void GroupMemory::note_channel(const GroupSign& sign, config::SiteId source) {
  // Those that are in use are soon back.
  if (channels_.size() > most_groups) channels_.clear();
  Channel& channel = channels_[batch::channel_tag(sign.group, source)];
  if (sign.is_for_shared_tree && channel.last[GroupSign::joined] > channel.last[GroupSign::left]) return;
  channel.group = sign.group;
  channel.note(sign);
  if (sign.kind == GroupSign::arrived &&
      (sign.hop_limit >= channel.hop_limit || channel.hop_limit_seen < sign.stamp - batch::life_of_a_hop_limit)) {
    channel.hop_limit = sign.hop_limit;
    channel.hop_limit_seen = sign.stamp;
  }
}

void GroupMemory::note_senders_channel(const GroupSign& sign, size_t most) {
  if (sign.sender == Address() || sign.is_for_shared_tree || sign.stamp < crowded_until_) return;
  const uint32_t tag = batch::senders_channel_tag(sign.group, *sign.sender);
  const auto is_one = [](const auto& one) { return one.second.is_one_senders; };
  const auto is_full = [&] { return std::cmp_greater(std::ranges::count_if(channels_, is_one), most); };
  if (!channels_.contains(tag) && is_full()) {
    std::erase_if(channels_, [&](const auto& one) {
      return is_one(one) && std::ranges::max(one.second.last) < sign.stamp - longest_join;
    });
    if (is_full()) {
      std::erase_if(channels_, is_one);
      crowded_until_ = sign.stamp + longest_join;
      return;
    }
  }
  for (const uint32_t listed : {tag, batch::senders_channel_tag()}) {
    channels_[listed].group = sign.group;
    channels_[listed].is_one_senders = true;
    channels_[listed].note(sign);
  }
}

bool GroupMemory::has_left(const Address& group) const {
  const auto found = groups_.find(batch::group_tag(group));
  return found != groups_.end() && found->second.is_left();
}

/// Whether a leave spares a sender that is joined and arriving. The refusals then say which others it stops.
bool GroupMemory::keeps_a_sender(const GroupSign& leave) const {
  const auto open = open_joins_.find(leave.group);
  const bool wants_any = open != open_joins_.end() && open->second > leave.stamp - longest_join;
  for (auto next = senders_.lower_bound({leave.group, {}}); next != senders_.end() && next->first.first == leave.group;
       ++next) {
    const Sender& sender = next->second;
    const bool is_named = sender.is_joined_by_name && sender.last[GroupSign::joined] > leave.stamp - longest_join;
    if ((is_named || wants_any) && !sender.is_left() && sender.last[GroupSign::arrived] > leave.stamp - 1s) return true;
  }
  return false;
}

void GroupMemory::note_sender(const GroupSign& sign, const Address& host) {
  if (host == Address()) return note_all_senders(sign);
  if (senders_.size() > most_groups) senders_.clear();
  const auto [found, is_new] = senders_.try_emplace({sign.group, host});
  Sender& sender = found->second;
  if (is_new) {
    // An earlier run's refusals come back as bare tags.
    if (const auto earlier = groups_.extract(batch::sender_tag(sign.group, host)))
      sender = {earlier.mapped(), false, true};
  }
  const bool was_named = sender.is_joined_by_name && sender.last[GroupSign::joined] > sign.stamp - longest_join;
  if (sign.kind != GroupSign::arrived && !sign.is_for_shared_tree && !sign.is_restated)
    sender.is_joined_by_name = sign.kind == GroupSign::joined;
  if (sign.kind == GroupSign::left && !sender.is_left()) {
    const auto open = open_joins_.find(sign.group);
    const bool wants_any = open != open_joins_.end() && open->second > sign.stamp - longest_join;
    // A router that leaves one of a sender's two trees still has it on the other.
    const bool has_other_tree = sign.is_for_shared_tree ? was_named : wants_any;
    if (sign.is_from_router ? has_other_tree : sign.is_restated && (was_named || wants_any)) return;
    sender.is_refused_by_hosts = !sign.is_from_router;
  }
  sender.note(sign);
}

/// A message about any source is about each that it does not name. A router's leave spares those that it joined by
/// name.
void GroupMemory::note_all_senders(const GroupSign& sign) {
  const bool joins = sign.kind == GroupSign::joined;
  if (open_joins_.size() > most_groups) open_joins_.clear();
  open_joins_.erase(sign.group);
  if (joins) open_joins_[sign.group] = sign.stamp;
  // Hosts that change to a list of senders also refuse those that have yet to begin. No host stands for these.
  if (sign.sender && !joins && senders_.size() <= most_groups) senders_.try_emplace({sign.group, Address()});
  for (auto next = senders_.lower_bound({sign.group, {}}); next != senders_.end() && next->first.first == sign.group;
       ++next) {
    Sender& sender = next->second;
    const bool is_named = sender.last[joins ? GroupSign::left : GroupSign::joined] == sign.stamp;
    if (sender.is_left() != joins || is_named || (!joins && sign.is_from_router && sender.is_joined_by_name)) continue;
    sender.note(sign);
    sender.is_joined_by_name = false;
    if (!joins) sender.is_refused_by_hosts = !sign.is_from_router && next->first.second != Address();
  }
}

std::vector<batch::Membership> GroupMemory::refused_senders(Nanos end) const {
  std::vector<batch::Membership> refused;
  for (const auto& [key, sender] : senders_) {
    if (!sender.last[GroupSign::left] ||
        (!sender.is_left() && sender.last[GroupSign::joined] < end - life_of_a_refusal))
      continue;
    if (!has_left(key.first)) refused.push_back(sender.as_of(end, batch::sender_tag(key.first, key.second)));
  }
  return refused;
}

void GroupMemory::write(batch::Header& header, size_t budget_bytes, bool lists_channels) {
  const Nanos end = header.clock.start + header.clock.length;
  const auto signs = signs_.take_before(end);
  const size_t room = std::clamp(budget_bytes / budget_bytes_per_group, fewest_listed, batch::most_memberships);
  // A file that is read again has signs from before its first batch, and a join among them must stand.
  const Nanos begin = signs.empty() ? header.clock.start : std::min(header.clock.start, signs.front().stamp - 1ms);
  for (const uint32_t tag : std::exchange(left_before_, {})) groups_[tag].last[GroupSign::left] = begin;
  for (const GroupSign& sign : signs) {
    if (sign.patience || (sign.is_from_router && sign.kind == GroupSign::left)) note_patience(sign);
    if (sign.patience) continue;
    if (sign.sender) {
      note_sender(sign, *sign.sender);
      note_senders_channel(sign, turns_of_senders * room);
    } else if (sign.source) {
      note_channel(sign, *sign.source);
    } else if (sign.kind != GroupSign::left || !lists_channels || !keeps_a_sender(sign)) {
      note_group(sign);
    }
    if (sign.source == 0U && sign.kind != GroupSign::arrived) note_all_senders(sign);
  }
  keep_leaves_fresh(header.clock.start, end);
  std::vector<batch::Membership>& listed = header.memberships;
  std::vector<batch::Membership> wanted;
  for (const auto& [tag, group] : groups_) (group.is_left() ? listed : wanted).push_back(group.as_of(end, tag));
  if (const size_t most_left = room - room / 4; listed.size() > most_left) {
    // The entry for all the rest bears the latest of their times, so that the groups which still arrive outlive it.
    std::ranges::sort(listed, {}, [](const batch::Membership& one) { return one.ages_ms[GroupSign::left]; });
    listed.resize(most_left);
    listed.back() = {0, {listed.back().ages_ms[GroupSign::left]}};
  }
  // A batch ends in a channel if there is any, which lets a verdict tell whether it has heard of them all.
  const size_t channels = lists_channels ? channels_.size() : 0;
  const size_t kept_free = std::min<size_t>(channels, 1);
  const auto refused = lists_channels ? refused_senders(end) : std::vector<batch::Membership>();
  for (size_t left = std::min(refused.size(), (room - listed.size()) / 3); left > 0; --left)
    listed.push_back(refused[senders_turn_++ % refused.size()]);
  for (size_t left = std::min(wanted.size(), room - kept_free - listed.size()); left > 0; --left)
    listed.push_back(wanted[turn_++ % wanted.size()]);
  for (size_t left = std::min(channels, room - listed.size()); left > 0; --left) {
    auto next = channels_.upper_bound(last_channel_listed_);
    if (next == channels_.end()) next = channels_.begin();
    last_channel_listed_ = next->first;
    listed.push_back(next->second.as_of(end, next->first | next->second.hop_limit));
  }
}

}  // namespace sojourn::probe
