// Which of a balance's strangers are signs that its first stage missed packets, and whether they prove it.
#pragma once

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// A flow that matches this often is no run of stragglers.
inline constexpr size_t steady_matches = 16;
/// Misses that come at random leave a gap of this many times their mean less than once in a million times.
inline constexpr Time gaps_that_end_a_spell = 14;

class LeakSigns {
 public:
  /// What the first stage saw of a flow or a host.
  struct Kin {
    size_t matched = 0;
    size_t missing = 0;
    size_t strangers = 0;
    Time first_seen = INT64_MAX;
    Time last_seen = INT64_MIN;
    Time first_stranger = 0;
    NodeSet nodes = 0;
    bool has_moved = false;

    void saw(Time first, Time last) {
      first_seen = std::min(first_seen, first);
      last_seen = std::max(last_seen, last);
    }
    /// Something between the stages edits it: few of its packets match, and it has as many missing as strangers.
    [[nodiscard]] bool is_rewritten() const { return 2 * strangers > matched && like_numbers * missing >= strangers; }
  };

  /// A stranger whose flow or host goes on passing the first stage.
  struct Sign {
    const Unmatched* stranger;
    const Kin* kin;
    bool is_of_flow;
  };

  /// `unexplained` are some of the balance's strangers, in order.
  LeakSigns(const PacketBalance& balance, std::span<const Unmatched* const> unexplained);

  /// In order.
  [[nodiscard]] std::span<const Sign> all() const { return signs_; }
  /// A host's flows may pass several probes, so only a flow says which of them missed it.
  [[nodiscard]] NodeSet nodes_of_flows() const { return of_flows_; }
  /// Whether only a tap's misses can have left them. A host that moves leaves some while its slow packets still pass,
  /// anything may be put into a tunnel or behind a NAT, and a firewall answers in any host's name. So it takes a flow
  /// that goes on steadily, flows of two subnets, or a spell in which it saw nothing.
  [[nodiscard]] bool are_proof() const;

 private:
  void for_kin_of(const Account& account, auto visit);
  /// Only stragglers of such a flow pass the stage any longer. A tap that bad would miss the other flows too.
  void mark_moved();
  void add(const Unmatched& stranger);
  [[nodiscard]] bool fill_a_hole() const;
  [[nodiscard]] bool spare_known_flows() const;

  const PacketBalance& balance_;
  size_t unexplained_;
  // Only those that have strangers.
  boost::unordered_flat_map<const Account*, Kin> flows_;
  boost::unordered_flat_map<uint64_t, Kin> hosts_;
  std::vector<Sign> signs_;
  NodeSet of_flows_ = 0;
};

}  // namespace sojourn::match
