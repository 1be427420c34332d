#include "match/fate/loss/outside.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/loss/outside_traffic.h"
#include "match/fate/loss/suspects.h"

namespace sojourn::match {
namespace {

/// A NAT is named if this share of the packets that nothing speaks for had their servers hear from outside in time.
constexpr double share_that_proves = 0.85;

/// The hosts at the source site that the far stage saw packets for, under their own addresses.
boost::unordered_flat_set<Address> addressed_hosts(const Stretch& back) {
  boost::unordered_flat_set<Address> hosts;
  for (const Block& block : back.track.blocks(back.from, back.slots))
    for_each_group(block.groups, [&](const Group& group) { hosts.insert(back.track.flow(group.flow).dst); });
  return hosts;
}

/// Missing packets that nothing speaks for, and that outside frames could be.
struct Heard {
  size_t packets = 0;
  size_t samples = 0;  // Those that stand for unsampled ones.

  void add(const Loose& packet) { *this = {packets + 1, samples + (packet.is_extra ? 0 : 1)}; }
};

/// Outside traffic is ordinary, so it counts only where it follows the missing packets more than the matched ones.
class Inquiry {
 public:
  Inquiry(const Window& window, const Outside& outside, Ledger& ledger, std::span<Packet> packets)
      : window_(window), outside_(outside), ledger_(ledger), suspects_(suspects_of(window, ledger, packets)) {
    const Trails hosts(ledger, by_host);
    for (Suspect& one : suspects_) one.alibi = hosts.of(*one.account).matched.empty() ? Alibi::none : Alibi::flow;
    odds_ = mark_outages(ledger, suspects_, [&](Gap gap) { return gap.is_proved || is_unheard(gap); });
    weigh();
  }

  void excuse() const {
    const auto addressed = addressed_hosts(reverse_stretch(window_, window_.from, window_.to));
    const Reason reason = is_proved_ ? Reason::packets_rewritten : Reason::inconclusive;
    const bool undercounted = !window_.blindness(window_.to, window_.slots).empty();
    const uint64_t peak = outside_.peak();
    const uint64_t slots = window_.slots.end - window_.slots.begin;
    for (const Suspect& suspect : suspects_) {
      const Account& flow = *suspect.account;
      if (suspect.packet == nullptr || suspect.alibi == Alibi::flow) continue;
      const auto known = heard_by_flow_.find(&flow);
      const Heard heard = known != heard_by_flow_.end() ? known->second : Heard();
      const bool is_at_edge = suspect.in_outage && suspect.alibi == Alibi::none &&
                              when_due(flow, suspect.at).tie == Tie::named_end && !is_public(flow);
      if (!is_at_work_ && !is_at_edge && !singles_out_flows(heard.packets, 0, odds_)) continue;
      // An outage that spares the way through the NAT leaves the outside traffic as it was.
      const uint64_t meanwhile = outside_.frames_in(slot_holding(suspect.at + ledger_.median_delay()));
      if (suspect.alibi == Alibi::outage && heard.packets == 0 && 4 * meanwhile <= 3 * peak) continue;
      const Cover cover =
          outside_.cover(Ends(flow), suspect.at - window_.slack, suspect.at + window_.loss_wait + window_.slack);
      if ((takes_all_ && flow.is_icmp()) || may_be_tunnelled(suspect.at))
        suspect.packet->give_up(Reason::inconclusive, window_.route.stages[window_.to]);
      if (cover.nodes == 0 || (cover.tie == Tie::tunnel && addressed.contains(flow.flow.src))) continue;
      const unsigned rate = window_.one_in_log2(suspect.packet->sent->node);
      const uint64_t most =
          outside_.cover(Ends(flow), window_.begin(), window_.end()).peak * std::popcount(cover.nodes);
      if (undercounted || (can_hide(most * slots, heard.samples, rate) && can_hide(peak * slots, heard_.samples, rate)))
        suspect.packet->give_up(reason, cover.nodes);
    }
  }

 private:
  [[nodiscard]] Cover when_due(const Account& flow, Time sent) const {
    const Time delay = ledger_.matched() > 0 ? std::min(ledger_.delays().most, 2 * ledger_.median_delay()) : 0;
    return outside_.cover(Ends(flow), sent - window_.slack,
                          sent + std::max(delay, usual_longest_delay) + window_.slack);
  }

  /// Where the NAT takes all but a tunnel's flows, nothing matches, so no delay says which packet the tunnel's was.
  /// That the others are heard just then tells this from a keepalive in a blackout.
  [[nodiscard]] bool may_be_tunnelled(Time sent) const {
    const Time last = sent + usual_longest_delay + window_.slack;
    const auto is_tunnel = [](const Loose& one) { return one.account->is_tunnel; };
    if (ledger_.matched() > 0 ||
        std::ranges::none_of(between(ledger_.strangers(), sent - window_.slack, last), is_tunnel))
      return false;
    const auto soon = between(suspects_, sent, last);
    const auto next = soon.first(std::min(soon.size(), long_run));
    const auto is_tied = [&](const Suspect& one) { return when_due(*one.account, one.at).tie >= Tie::likely_end; };
    return 2 * std::ranges::count_if(next, is_tied) >= std::ssize(next);
  }

  [[nodiscard]] bool is_unheard(Gap gap) const {
    const auto missing = between(suspects_, gap.from, gap.to);
    const auto is_heard = [&](const Suspect& one) { return when_due(*one.account, one.at).nodes != 0; };
    return like_numbers * std::ranges::count_if(missing, is_heard) < missing.size();
  }

  /// Its server hears from outside at other times too.
  [[nodiscard]] bool is_public(const Account& flow) const {
    return outside_.cover(Ends(flow), window_.begin(), window_.end()).batches > like_numbers * flow.trail.missing;
  }

  void weigh() {
    size_t crossing = 0;
    size_t crossing_heard = 0;
    size_t heard_with_one_match = 0;
    boost::unordered_flat_set<uint32_t> reached;
    for (const Account& flow : ledger_.accounts()) {
      const std::vector<Time>& matched = flow.trail.matched;
      if (matched.empty()) continue;
      reached.insert(flow.server);
      ++crossing;
      if (when_due(flow, matched[matched.size() / 2]).nodes == 0) continue;
      ++crossing_heard;
      heard_with_one_match += matched.size() == 1 ? 1 : 0;
    }
    size_t open = 0;
    size_t tied = 0;
    size_t named = 0;
    size_t unreached = 0;
    boost::unordered_flat_set<const Account*> tied_flows;
    for (const Suspect& suspect : suspects_) {
      if (suspect.alibi != Alibi::none || suspect.in_outage) continue;
      const Cover cover = when_due(*suspect.account, suspect.at);
      ++open;
      if (cover.nodes == 0) continue;
      heard_.add(suspect);
      heard_by_flow_[suspect.account].add(suspect);
      if (cover.tie < Tie::likely_end) continue;
      ++tied;
      named += cover.tie == Tie::named_end ? 1 : 0;
      tied_flows.insert(suspect.account);
      if (!reached.contains(suspect.account->server) || !is_public(*suspect.account)) ++unreached;
    }
    takes_all_ = crossing == 0 && 2 * tied > open;
    is_at_work_ = crossing == 0 || singles_out_flows(heard_.packets, heard_with_one_match, odds_) ||
                  unreached * crossing > 2 * open * crossing_heard;
    // One flow's end may share its bit with another's for good.
    is_proved_ = std::max(named, tied_flows.size()) >= long_run &&
                 static_cast<double>(tied) >= share_that_proves * static_cast<double>(open) &&
                 2 * crossing_heard <= crossing;
  }

  const Window& window_;
  const Outside& outside_;
  const Ledger& ledger_;
  std::vector<Suspect> suspects_;
  double odds_ = 0;
  Heard heard_;
  boost::unordered_flat_map<const Account*, Heard> heard_by_flow_;
  bool is_at_work_ = false;
  bool is_proved_ = false;
  bool takes_all_ = false;  // Then pings that a router took before the far stage leave no trace at all.
};

}  // namespace

void excuse_gone_outside(const Window& window, const std::function<Ledger&()>& ledger, std::span<Packet> packets) {
  const Outside outside(window);
  const auto is_suspect = [&](const Packet& packet) {
    const Ends ends(window.route.track->flow(packet.group->flow));
    return packet.fate == Fate::missing &&
           outside.cover(ends, packet.sent->at() - window.slack, window.end()).nodes != 0;
  };
  if (outside.nodes() != 0 && std::ranges::any_of(packets, is_suspect))
    Inquiry(window, outside, ledger(), packets).excuse();
}

}  // namespace sojourn::match
