// What a tap last saw of each multicast group that its site receives. A verdict reads only a few seconds, and a site
// may have left a group days ago, so every batch says it again.
#pragma once

#include <map>

#include "batch/batch.h"
#include "probe/seal/stamp_queue.h"

namespace sojourn::probe {

class GroupMemory {
 public:
  /// With left_groups() as the probe's last run ended.
  explicit GroupMemory(std::vector<uint32_t> left_before) : left_before_(std::move(left_before)) {}

  /// With the senders that hosts have refused. Routers also prune each that falls silent, which would never end.
  [[nodiscard]] std::vector<uint32_t> left_groups() const;
  /// Those that it has seen joined or arriving, and that are not left.
  [[nodiscard]] std::vector<uint32_t> wanted_groups() const;
  /// Append signs here, with stamps of the probe's own clock.
  [[nodiscard]] std::vector<packet::GroupSign>& signs() { return signs_.tail(); }

  /// Fills in the memberships as of the batch's end, in about a sixteenth of its budget. Groups that were left come
  /// first, and the others take turns. So do refused senders, and the channels (batch::channel_tag), which come last.
  /// Those two are remembered even while the level in force has no place for them.
  void write(batch::Header& header, size_t budget_bytes, bool lists_channels = true);

 private:
  struct Group {
    std::array<std::optional<Nanos>, 3> last;  ///< By packet::GroupSign::Kind.
    int late_arrivals = 0;                     ///< Since it was left, and routers had time to stop it.

    [[nodiscard]] bool is_left() const;
    void note(const packet::GroupSign& sign);
    [[nodiscard]] batch::Membership as_of(Nanos end, uint32_t tag) const;
  };
  struct Channel : Group {
    Address group{};
    uint8_t hop_limit = 0;
    Nanos hop_limit_seen{};
    bool is_one_senders = false;  ///< Its tag is a batch::senders_channel_tag().
  };

  /// One host that sends to a group.
  struct Sender : Group {
    bool is_joined_by_name = false;
    bool is_refused_by_hosts = false;
  };

  [[nodiscard]] bool has_left(const Address& group) const;
  [[nodiscard]] bool keeps_a_sender(const packet::GroupSign& leave) const;
  void note_sender(const packet::GroupSign& sign, const Address& host);
  void note_all_senders(const packet::GroupSign& sign);
  [[nodiscard]] std::vector<batch::Membership> refused_senders(Nanos end) const;
  void note_patience(const packet::GroupSign& sign);
  void keep_leaves_fresh(Nanos begin, Nanos end);
  void note_group(const packet::GroupSign& sign);
  void note_channel(const packet::GroupSign& sign, config::SiteId source);
  void note_senders_channel(const packet::GroupSign& sign, size_t most);

  StampQueue<packet::GroupSign> signs_;
  std::vector<uint32_t> left_before_;
  std::map<uint32_t, Group> groups_;  // By tag.
  size_t turn_ = 0;
  std::map<uint32_t, Channel> channels_;  // By tag.
  uint32_t last_channel_listed_ = 0;
  Nanos crowded_until_ = Nanos::min();                     // It lists no sender's channel before then.
  std::map<std::pair<Address, Address>, Sender> senders_;  // By group and host.
  size_t senders_turn_ = 0;
  std::map<Address, Nanos> open_joins_;  // By group: the last join for any sender, unless a leave has followed it.
  std::map<Address, Nanos> heeded_at_;   // By group: when its router will have stopped waiting for a join.
  std::optional<packet::GroupSign> slowest_hello_;
};

}  // namespace sojourn::probe
