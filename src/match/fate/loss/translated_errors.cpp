#include "match/fate/loss/translated_errors.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/loss/far_names.h"
#include "match/fate/loss/suspects.h"
#include "packet/fingerprint.h"

namespace sojourn::match {
namespace {

/// Between different levels, missing ICMP packets are already unknown (input/own_traffic.h).
bool hashes_quotes(const Window& window) {
  bool hashes = false;
  for_each_node(window.route.stages[window.from], [&](Node node) {
    for (const Held& held : window.route.taps[node].holdings->batches(window.own_slots))
      hashes |= !packet::spares_quotes(held.header->fingerprint);
  });
  return hashes;
}

class ErrorSigns {
 public:
  ErrorSigns(const Window& window, const std::function<PacketBalance&()>& balance)
      : window_(window),
        track_(*window.route.track),
        balance_(balance),
        rates_(track_, {window.from, window.to}, window.slots) {
    for_each_translation(window, [&](const FlowKey& near, const FlowKey& far) {
      for (const auto end : {&FlowKey::src, &FlowKey::dst}) {
        if (near.*end == far.*end) continue;
        translated_.insert(subnet_of(near.*end));
        translations_.emplace(subnet_of(near.*end), subnet_of(far.*end));
      }
    });
    if (translated_.empty()) return;
    for (const Block& block : track_.blocks(window.to, window.witness_slots())) {
      has_witnesses_ |= std::ranges::any_of(block.evidence.witnesses, &batch::Witness::is_icmp);
      for_each_group(block.groups, [&](const Group& group) {
        if (!group.within(window.from, window.slots).empty() || !packet::is_icmp(track_.flow(group.flow))) return;
        // The near stage may just have thinned its sender away.
        if (group.leading_zeros < rates_.bits_of(track_.origin_of(group.flow))) return;
        for (const Sighting& seen : group.within(window.to, {block.slot, block.slot + 1}))
          strangers_.push_back({seen.at(), group.flow});
      });
    }
    std::ranges::sort(strangers_, {}, &Arrival::at);
  }

  /// Whether a pair shows that a NAT changes either of its subnets.
  [[nodiscard]] bool is_translated(const FlowKey& flow) const {
    return translated_.contains(subnet_of(flow.src)) || translated_.contains(subnet_of(flow.dst));
  }

  /// Whether an ICMP packet that nobody sent came when this one was due, with the addresses that the NAT would give it.
  [[nodiscard]] bool has_stand_in(const Packet& packet) const {
    if (strangers_.empty() && !has_witnesses_) return false;
    const FlowKey& flow = track_.flow(packet.group->flow);
    const Account* account = &balance_().account_of(packet.group->flow);
    const Time from = packet.sent->at() + balance_().delays().least - copy_spacing - batch::witness_step_us;
    const Time to = packet.sent->at() + balance_().delays().most + copy_spacing;
    const auto is_its_translation = [&](const Arrival& one) {
      const FlowKey& far = track_.flow(one.flow);
      return far != flow && may_become(flow.src, far.src) && may_become(flow.dst, far.dst);
    };
    // A witness need not have addresses, so it stands in only for a flow that never crosses.
    const auto is_anothers_witness = [&](const Unmatched& one) {
      return one.is_extra && one.account->is_icmp() && one.account != account && account->trail.matched.empty();
    };
    return std::ranges::any_of(between(strangers_, from, to), is_its_translation) ||
           std::ranges::any_of(between(balance_().strangers(), from, to), is_anothers_witness);
  }

  /// Whether sampling may have left no sign of it beyond the NAT.
  [[nodiscard]] bool may_be_passed_over(const Packet& packet) const {
    if (packet.sent->one_in_log2 + rates_.bits_of(*packet.group, *packet.sent) == 0) return false;
    // A flow that crosses is one of echoes, and an outage takes errors too.
    return !balance_().lists_all() && balance_().account_of(packet.group->flow).trail.matched.empty() &&
           balance_().gap_around(packet.sent->at()) < window_.loss_wait;
  }

 private:
  struct Arrival {
    Time at;
    FlowId flow;
  };

  [[nodiscard]] bool may_become(const Address& near, const Address& far) const {
    return near == far || translations_.contains({subnet_of(near), subnet_of(far)});
  }

  const Window& window_;
  const Track& track_;
  const std::function<PacketBalance&()>& balance_;
  Shedding rates_;
  std::vector<Arrival> strangers_;  // The balance leaves out those beyond the even sample.
  bool has_witnesses_ = false;
  boost::unordered_flat_set<uint64_t> translated_;                         // Subnets, as the near stage names them.
  boost::unordered_flat_set<std::pair<uint64_t, uint64_t>> translations_;  // Each with a name at the far stage.
};

}  // namespace

void excuse_translated_errors(const Window& window, const std::function<PacketBalance&()>& balance,
                              std::span<Packet> packets) {
  if (!hashes_quotes(window)) return;
  std::optional<ErrorSigns> signs;
  for (Packet& packet : packets) {
    if (!may_be_disguised(window, packet) || !packet::is_icmp(window.route.track->flow(packet.group->flow))) continue;
    if (!signs) signs.emplace(window, balance);
    if (!signs->is_translated(window.route.track->flow(packet.group->flow))) continue;
    if (signs->has_stand_in(packet) || signs->may_be_passed_over(packet))
      packet.mark_unknown(Reason::inconclusive, window.route.stages[window.to]);
  }
}

}  // namespace sojourn::match
