#include "match/fate/loss/translated_errors.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/loss/far_names.h"
#include "match/fate/loss/suspects.h"

namespace sojourn::match {
namespace {

class ErrorSigns {
 public:
  ErrorSigns(const Window& window, const std::function<Ledger&()>& ledger)
      : window_(window),
        track_(*window.route.track),
        ledger_(ledger),
        rates_(track_, {window.from, window.to}, window.slots) {
    for (const Block& block : track_.blocks(window.to, window.witness_slots())) {
      has_witnesses_ |= std::ranges::any_of(block.evidence.witnesses, &batch::Witness::is_icmp);
      for_each_group(block.groups, [&](const Group& group) {
        if (!group.within(window.from, window.slots).empty() || !packet::is_icmp(track_.flow(group.flow))) return;
        for (const Sighting& seen : group.within(window.to, {block.slot, block.slot + 1}))
          strangers_.push_back({seen.at(), group.flow});
      });
    }
    std::ranges::sort(strangers_, {}, &Arrival::at);
    for_each_translation(window, [&](const FlowKey& near, const FlowKey& far) {
      if (near.src != far.src) translated_.insert(subnet_of(near.src));
      if (near.dst != far.dst) translated_.insert(subnet_of(near.dst));
    });
  }

  /// Whether an ICMP packet that nobody sent came when this one was due, with one of its addresses changed.
  [[nodiscard]] bool has_stand_in(const Packet& packet) const {
    if (strangers_.empty() && !has_witnesses_) return false;
    const FlowKey& flow = track_.flow(packet.group->flow);
    const Account* account = &ledger_().account_of(packet.group->flow);
    const Time from = packet.sent->at() + ledger_().delays().least - copy_spacing - batch::witness_step_us;
    const Time to = packet.sent->at() + ledger_().delays().most + copy_spacing;
    const auto keeps_one_end = [&](const Arrival& one) {
      return (track_.flow(one.flow).src == flow.src) != (track_.flow(one.flow).dst == flow.dst);
    };
    // A witness need not have addresses.
    const auto is_anothers_witness = [&](const Loose& one) {
      return one.is_extra && one.account->is_icmp() && one.account != account;
    };
    return std::ranges::any_of(between(strangers_, from, to), keeps_one_end) ||
           std::ranges::any_of(between(ledger_().strangers(), from, to), is_anothers_witness);
  }

  /// Whether it is bound for a NAT, beyond which sampling may have left no sign of it.
  [[nodiscard]] bool may_be_passed_over(const Packet& packet) const {
    const FlowKey& flow = track_.flow(packet.group->flow);
    if (packet.sent->one_in_log2 + rates_.bits_of(*packet.group, *packet.sent) == 0 ||
        (!translated_.contains(subnet_of(flow.src)) && !translated_.contains(subnet_of(flow.dst))))
      return false;
    // A flow that crosses is one of echoes, and an outage takes errors too.
    return !ledger_().lists_all() && ledger_().account_of(packet.group->flow).trail.matched.empty() &&
           ledger_().gap_around(packet.sent->at()) < window_.loss_wait;
  }

 private:
  struct Arrival {
    Time at;
    FlowId flow;
  };

  const Window& window_;
  const Track& track_;
  const std::function<Ledger&()>& ledger_;
  Shedding rates_;
  std::vector<Arrival> strangers_;  // The ledger leaves out those beyond the even sample.
  bool has_witnesses_ = false;
  boost::unordered_flat_set<uint64_t> translated_;  // Subnets, as the near stage names them.
};

}  // namespace

void excuse_translated_errors(const Window& window, const std::function<Ledger&()>& ledger, std::span<Packet> packets) {
  std::optional<ErrorSigns> signs;
  for (Packet& packet : packets) {
    if (!may_be_disguised(window, packet) || !packet::is_icmp(window.route.track->flow(packet.group->flow))) continue;
    if (!signs) signs.emplace(window, ledger);
    if (signs->has_stand_in(packet) || signs->may_be_passed_over(packet))
      packet.give_up(Reason::inconclusive, window.route.stages[window.to]);
  }
}

}  // namespace sojourn::match
