// The account of one stretch over the window: what crossed, what went missing, and what came from nowhere. Packets are
// conserved, so every reason for a missing packet other than loss shows as some pattern in these three.
#pragma once

#include <deque>

#include "match/fate/lone.h"
#include "match/fate/spells.h"

namespace sojourn::match {

class StrangersByCore;

/// Fewer strangers than this in a window may be strays: a router's own packets, or very late ones.
inline constexpr size_t more_than_strays = 6;
/// What one end counts is like what the other does if it is within this factor, since there is real loss as well.
inline constexpr size_t like_numbers = 4;
/// A packet that cannot be timed is taken to need no longer than this, or twice as long as those that can.
inline constexpr Time usual_longest_delay = 400'000;

/// With more records than this at the last stage, flows would share tags, and witnesses would add little.
inline constexpr size_t most_quiet_records = 1024;

inline constexpr Time one_second = slots_per_second * slot_time;

inline constexpr uint8_t icmp = 1;
inline constexpr uint8_t icmp_v6 = 58;

/// How some packets fared.
struct Trail {
  std::vector<Time> matched;  ///< When they left, in order.
  size_t missing = 0;
  NodeSet nodes = 0;  ///< Where the matched ones left.

  static const Trail& none() {
    static const Trail trail;
    return trail;
  }
  [[nodiscard]] size_t matched_within(Time from, Time to) const {
    return std::max(std::ranges::upper_bound(matched, to) - std::ranges::lower_bound(matched, from), ptrdiff_t{0});
  }
  [[nodiscard]] bool matched_before(Time time) const { return !matched.empty() && matched.front() < time; }
  [[nodiscard]] bool matched_after(Time time) const { return !matched.empty() && matched.back() > time; }
  /// The last before that time, and the first after it.
  [[nodiscard]] std::pair<std::optional<Time>, std::optional<Time>> matches_around(Time time) const {
    const auto [first, last] = std::ranges::equal_range(matched, time);
    return {first != matched.begin() ? std::optional(first[-1]) : std::nullopt,
            last != matched.end() ? std::optional(*last) : std::nullopt};
  }
};

struct Account {
  FlowKey flow;  ///< For a flow that has only witnesses, just the protocol.
  bool has_addresses = false;
  uint64_t name = 0;    ///< Differs from flow to flow.
  uint32_t server = 0;  ///< The destination's end, which a NAT of the source leaves alone.
  bool is_tunnel = false;
  bool is_rewritten = false;  ///< Some of its matches arrived under other headers (partners.h).
  Trail trail;

  [[nodiscard]] bool is_tcp() const { return flow.proto == tcp; }
  [[nodiscard]] bool is_icmp() const { return flow.proto == icmp || flow.proto == icmp_v6; }
  /// Some devices rewrite TCP alone, so a host's other packets say nothing of it.
  [[nodiscard]] uint64_t host() const {
    return has_addresses ? boost::hash_value(std::pair(flow.src, is_tcp())) : name;
  }
};

/// A packet that only one of the two stages saw.
struct Unmatched {
  Time at = 0;
  const Account* account = nullptr;
  Node node = 0;
  /// For a stranger, a spell in which the first stage says that it was blind, and so may have missed it leaving.
  const Blindness* hidden_by = nullptr;
  /// For a stranger: its flow or subnet passes the first stage no longer, but for stragglers.
  bool is_elsewhere = false;
  /// For a stranger: it is a witness, and may have left long ago, while the first stage listed none.
  bool may_be_late = false;
  /// For a stranger: the same bytes came before. The missing packets include only the first of identical ones.
  bool is_repeat = false;
  /// The base rate did not keep it: it is a witness, or a missing packet of a watch.
  bool is_extra = false;
  /// For a stranger: the first stage saw it off the lane, as on the way back through a public NAT.
  bool is_traced = false;
  /// The balance has passed it over, or has its twin as matched. So it counts in no sum.
  bool is_unlisted = false;
};

class PacketBalance {
 public:
  /// Reads every record of the first stage. If there are strangers, its deep slots are required. On the axis, a packet
  /// may arrive up to `lead` before it left. A packet with a partner counts as matched. Where very many are unmatched,
  /// as behind a busy NAT, the balance is thinned: it lists an even sample of all three kinds.
  PacketBalance(Window& window, const Stretch& stretch, Time lead);
  PacketBalance(const PacketBalance&) = delete;
  PacketBalance& operator=(const PacketBalance&) = delete;

  /// False if a balance would have no stranger in `seen_in`. It costs far less.
  [[nodiscard]] static bool may_have_strangers(Window& window, const Stretch& stretch, SlotRange seen_in, Time lead);

  /// The same over 8 s more, or 12 s if its strangers do not matter. Null if the verdict must be tried again, with
  /// those slots joined.
  [[nodiscard]] std::unique_ptr<PacketBalance> far_back(bool needs_strangers = true) const;

  [[nodiscard]] SlotRange slots() const { return stretch_.slots; }
  [[nodiscard]] const std::deque<Account>& accounts() const { return accounts_; }
  [[nodiscard]] const Account& account_of(FlowId flow) { return open(flow); }
  [[nodiscard]] size_t matched() const { return matched_; }
  /// When they left, in order.
  [[nodiscard]] const std::vector<Time>& all_matches() const;
  /// From the last match before that time to the first after it. The ends of the slots stand in for those.
  [[nodiscard]] Time gap_around(Time time) const;
  [[nodiscard]] bool shows_rewriting() const { return shows_rewriting_; }
  [[nodiscard]] bool lists(const Group& group) const { return group.leading_zeros >= thinned_bits_; }
  /// How many packets it stands for.
  [[nodiscard]] double weight_of(const Unmatched& one) const {
    return one.is_unlisted ? 0 : one.is_extra ? extra_weight_ : weight_;
  }
  [[nodiscard]] Time last_match() const { return last_match_; }
  [[nodiscard]] bool was_blind(Time from, Time to) const { return blind_.find(from, to) != nullptr; }
  /// Of the flows that get through at all, leaving out `spared` packets.
  [[nodiscard]] double share_missing(size_t spared) const;
  // Both in order of time.
  [[nodiscard]] std::span<const Unmatched> missing() const { return unarrived().first(overdue_); }
  [[nodiscard]] std::span<const Unmatched> strangers() const { return strangers_; }
  /// The missing packets, and then those that may be on their way.
  [[nodiscard]] std::span<const Unmatched> unarrived() const { return missing_; }
  /// In neither list: they have not arrived, but an earlier twin has.
  [[nodiscard]] std::span<const Unmatched> missing_repeats() const { return missing_repeats_; }
  /// Of the packets that matched within the loss wait, or all that is possible if none did.
  [[nodiscard]] DelayRange delays() const { return delays_; }
  [[nodiscard]] bool has_witnesses() const { return quiet_; }
  /// What left later may be on its way, and is not listed as missing.
  [[nodiscard]] Time missing_until() const { return missing_until_; }
  /// How many frames the far stage saw of a matched packet, on average. Taps and carriers make copies. If none
  /// matched, it is `presumed`: by default the most that is likely.
  [[nodiscard]] double frames_for_each(double presumed = like_numbers) const {
    return lone_matches_ == 0 ? presumed : static_cast<double>(lone_frames_) / static_cast<double>(lone_matches_);
  }
  /// Zero if none matched.
  [[nodiscard]] Time median_delay() const { return median_delay_; }
  /// Whether both stages list every packet, as a record or a witness. Each disguised packet then leaves a stranger.
  [[nodiscard]] bool lists_all() const;

 private:
  Account& open(FlowId flow);
  Account& open(const batch::Witness& witness);
  void enter(Account& account, Unmatched packet, std::optional<Time> arrived, bool counts_if_missing);
  void enter_rewritten(Account& account, Unmatched packet, std::optional<Time> arrived);
  [[nodiscard]] bool may_be_a_twins(Time sent, Time sent_again, Time arrived) const;
  void enter_match(Account& account, Time sent, Node node, Time arrived);
  /// For one packet that both stages saw once, a usual time apart. False if it is anything else.
  bool enter_plain(const Group& group, std::span<Account*> by_flow);
  void enter_records();
  /// Marks the strangers whose senders are not among the window's missing packets.
  void find_other_partners(StrangersByCore& partners) const;
  void enter_witnesses();
  void close();
  void mark_elsewhere(uint64_t (*key)(const Account&));

  Window& window_;
  Stretch stretch_;
  Time lead_;
  Time memory_;                   // How far before the window a stranger's sender is looked for.
  bool quiet_;                    // Witnesses are entered too, and so flows go by their tags.
  bool omits_strangers_ = false;  // Those that could have left unlisted before the window.
  bool shows_rewriting_ = false;
  int thinned_bits_ = 0;
  double weight_ = 1;
  double extra_weight_ = 1;
  mutable std::vector<Time> all_matches_;
  Spells blind_;
  std::deque<Account> accounts_;
  boost::unordered_flat_map<uint64_t, Account*> by_name_;
  size_t matched_ = 0;
  size_t lone_matches_ = 0;  // Those with no twin.
  size_t lone_frames_ = 0;
  Time last_match_ = INT64_MIN;
  Time slowest_ = 0;  // Late packets too.
  std::vector<Time> timings_;
  Time median_delay_ = 0;
  Time missing_until_ = 0;
  std::vector<Unmatched> missing_;
  std::vector<Unmatched> missing_repeats_;
  size_t overdue_ = 0;
  std::vector<Unmatched> strangers_;
  DelayRange delays_;
};

/// A balance's trails, summed over the flows that have the same key.
class Trails {
 public:
  using Key = uint64_t (*)(const Account&);

  Trails(const PacketBalance& balance, Key key);

  [[nodiscard]] const Trail& at(uint64_t key) const;
  [[nodiscard]] const Trail& of(const Account& account) const { return at(key_(account)); }

 private:
  Key key_;
  boost::unordered_flat_map<uint64_t, Trail> trails_;
};

inline uint64_t by_host(const Account& account) { return account.host(); }
inline uint64_t by_server(const Account& account) { return account.server; }
/// A /24 or a /64.
inline uint64_t subnet_of(Address address) {
  std::fill(address.begin() + (is_ipv4(address) ? 15 : 8), address.end(), 0);
  return boost::hash_value(address);
}
inline uint64_t by_source_subnet(const Account& account) { return subnet_of(account.flow.src); }
inline uint64_t by_destination_subnet(const Account& account) { return subnet_of(account.flow.dst); }
/// With the protocol. Zero if the port is not known.
inline uint64_t service_of(const Account& account, uint16_t port) {
  return port == 0 ? 0 : uint64_t{port} << 8 | account.flow.proto;
}
inline uint64_t by_destination_port(const Account& account) { return service_of(account, account.flow.dst_port); }
inline uint64_t by_source_port(const Account& account) { return service_of(account, account.flow.src_port); }
/// A gateway chooses what to tunnel by hosts and service, and not by a client's port.
inline uint64_t by_conversation(const Account& account) {
  const FlowKey& flow = account.flow;
  const auto conversation = std::tuple(flow.src, flow.dst, flow.proto, std::min(flow.src_port, flow.dst_port));
  return account.has_addresses ? boost::hash_value(conversation) : account.name;
}
inline uint64_t all_together(const Account& /*account*/) { return 0; }

/// Whether the strangers come in TCP flows whose own packets go missing: something edits them and keeps the
/// addresses.
[[nodiscard]] bool shows_tcp_edited(const PacketBalance& balance);

/// Of some packets in order of time, those from `from` to `to`.
template <typename Range>
auto between(Range&& packets, Time from, Time to) {
  const auto at = [](const auto& packet) { return packet.at; };
  const auto first = std::ranges::lower_bound(packets, from, {}, at);
  return std::span(first, std::ranges::upper_bound(first, packets.end(), to, {}, at));
}

}  // namespace sojourn::match
