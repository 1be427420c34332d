// What samples and outside traffic say of a silent subnet, where counts by subnet cannot: who asks it, and whether
// anything that comes back may be its answers in disguise.
#pragma once

#include <boost/container/flat_set.hpp>
#include <functional>

#include "match/fate/loss/packet_balance.h"
#include "match/fate/loss/whereabouts.h"

namespace sojourn::match {

/// The sampled packets to one subnet.
struct Questions {
  boost::container::flat_set<uint32_t> askers;  ///< The ends that answers go to, which a NAT on their way leaves alone.
  bool may_expire = false;                      ///< Some left with a low hop limit.
  size_t overtaken = 0;  ///< Those around the second, after its last match, that a packet just behind them outlived.
  std::vector<Time> missing;  ///< When those around the second left that did not arrive, in order.
};

/// A subnet is named by any of its hosts.
class AnswerSigns {
 public:
  /// Reads every record of the near stage. `back` gives the balance of the other direction.
  AnswerSigns(Window& window, const std::function<PacketBalance&()>& back, Slot trip);

  [[nodiscard]] const Questions& questions_to(const Address& host) const { return questions_.at(to_subnet(host)); }

  /// Whether other subnets' packets crossed just before that time, and too few have gone missing since to show an
  /// outage.
  [[nodiscard]] bool was_open_to_others(const Address& host, Time sent) const;

  /// Answers that are wrapped, or translated at both ends, say nothing of themselves but their number. Those
  /// that a far probe may have missed while it was blind are not `sure`.
  [[nodiscard]] bool are_strangers_enough(SlotRange silent, int64_t asked, bool sure) const;

  /// How many of the subnet's askers get packets from outside. None, unless those are enough to answer `asked`.
  [[nodiscard]] size_t askers_hearing_outside(const Address& host, SlotRange slots, int64_t asked) const;
  /// The same for encrypted frames, which may be anybody's, and so must be about as many. None is an answer if the
  /// askers' site calls outside tunnels unrelated.
  [[nodiscard]] bool hears_a_tunnel(const Address& host, SlotRange slots, int64_t asked) const;

 private:
  [[nodiscard]] std::span<const Unmatched> strangers_in(SlotRange silent) const;

  Window& window_;
  const std::function<PacketBalance&()>& back_;
  boost::unordered_flat_map<uint32_t, packet::Place> served_;  // For an asker, a subnet that its packets reach.
  boost::unordered_flat_map<packet::Place, Questions> questions_;
  // When the packets around the second left, in order.
  std::vector<Time> matched_;
  std::vector<Time> missing_;
};

}  // namespace sojourn::match
