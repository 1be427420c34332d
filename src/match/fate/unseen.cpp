#include "match/fate/unseen.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>

#include "match/fate/loss/packet_balance.h"
#include "match/fate/spells.h"
#include "match/fate/twins/leaks.h"
#include "match/input/own_traffic.h"

namespace sojourn::match {
namespace {

/// Counts that differ by less may do so for where their slots begin.
constexpr double least_share = 0.1;
constexpr double squared_deviations = 9;

/// The flows that pass the hand-offs under other bytes. If the hand-offs see fewer of their packets, the device that
/// edits them has dropped some.
class EditedFlows {
 public:
  explicit EditedFlows(const Window& window) : track_(*window.route.track), came_(window, window.to, window.from) {
    if (!came_.by_flow.empty()) left_.emplace(window, window.from, window.to);
  }

  /// The hand-offs have unpaired packets of that flow, or as many such flows with one of its ends as the edges do.
  [[nodiscard]] bool has(FlowId flow) const {
    if (!left_) return false;
    const auto is_renamed = [&](packet::Side side) {
      return stands_for(came_.by_end, left_->by_end, end_of(track_.flow(flow), side));
    };
    return stands_for(came_.by_flow, left_->by_flow, flow) || is_renamed(packet::Side::source) ||
           is_renamed(packet::Side::destination);
  }

 private:
  struct Sum {
    size_t flows = 0;
    size_t samples = 0;
  };
  using Sums = boost::unordered_flat_map<uint32_t, Sum>;

  /// The samples of one stage that the other lacks.
  struct Unpaired {
    Sums by_flow;
    Sums by_end;  ///< An address and its port.

    Unpaired(const Window& window, Stage stage, Stage other) {
      const Track& track = *window.route.track;
      const Shedding shedding(track, {window.from, window.to}, window.slots);
      for (const Block& block : track.blocks(stage, window.witness_slots())) {
        for_each_group(block.groups, [&](const Group& group) {
          if (group.within(other, window.slots).empty() &&
              shedding.is_even(group, group.within(stage, window.slots).front()))
            ++by_flow[group.flow].samples;
        });
      }
      for (const auto& [flow, own] : by_flow) {
        for (const packet::Side side : {packet::Side::source, packet::Side::destination}) {
          Sum& sum = by_end[end_of(track.flow(flow), side)];
          sum = {sum.flows + 1, sum.samples + own.samples};
        }
      }
    }
  };

  static bool stands_for(const Sums& came, const Sums& left, uint32_t key) {
    if (!came.contains(key) || !left.contains(key)) return false;
    // A few strays do not speak for a busy server's packets.
    return left.at(key).flows <= came.at(key).flows &&
           left.at(key).samples <= like_numbers * came.at(key).samples + more_than_strays;
  }

  const Track& track_;
  Unpaired came_;
  std::optional<Unpaired> left_;
};

/// What one stage saw up to the end of the second.
struct Census {
  double packets = 0;   ///< Kept or not.
  double unpaired = 0;  ///< Samples that the segment's other stage lacks.

  Census(const Window& window, Stage stage, Stage other, const Shedding& shedding, const EditedFlows& edited) {
    for (const Block& block : window.route.track->blocks(stage, {window.witness_slots().begin, window.own_slots.end})) {
      const bool doubles = doubles_other_lanes(window, block.node) || copy_lag_of(window, block.node) > 0;
      packets += static_cast<double>(block.evidence.traffic.value_or(batch::Traffic()).packets) / (doubles ? 2 : 1);
      for_each_group(block.groups, [&](const Group& group) {
        if (!group.within(other, window.slots).empty() || edited.has(group.flow)) return;
        for (const Sighting& seen : group.within(stage, {block.slot, block.slot + 1}))
          unpaired += block.holds(seen) && shedding.is_even(group, seen) ? 1 : 0;
      });
    }
  }
};

/// Behind a NAT or a tunnel whose addresses are the sites' own, `wan` has the packets under other bytes. Returns the
/// share of the edges' unpaired packets for which the hand-offs have no such stand-in.
double share_with_no_stand_in(const Window& window, Node edge, const EditedFlows& edited) {
  const Shedding shedding(*window.route.track, {window.from, window.to}, window.slots);
  const Census edges(window, window.from, window.to, shedding, edited);
  const Census handoffs(window, window.to, window.from, shedding, edited);
  const double one_in = std::ldexp(1, window.one_in_log2(edge) + shedding.base_bits);
  double surplus = edges.unpaired - handoffs.unpaired;
  // A few samples may differ by chance, and then the counts of all packets tell.
  if (one_in > 1 && surplus * surplus <= squared_deviations * (edges.unpaired + handoffs.unpaired))
    surplus = (edges.packets - handoffs.packets) / one_in;
  const double share = surplus > 0 ? surplus / (surplus + handoffs.unpaired) : 0;
  return share < least_share ? 0 : share;
}

/// When the hand-offs would not have reported a packet that passed them.
Spells blindness_of_handoffs(Window& window, bool asks_later_stages) {
  const auto& stages = window.route.stages;
  std::vector<Blindness> spans = window.blindness(window.to, window.slots);
  const SlotRange around{window.own_slots.begin - 1, window.own_slots.end + 1};
  if ((window.lacking() & stages[window.to]) != 0 ||
      !window.run_alike(stages[window.from] | stages[window.to], around) || DisputedOwnTraffic(window).any())
    spans.push_back({window.begin(), window.end(), Reason::settings_differ, stages[window.to]});
  const Stage next = stages[window.to + 1] != 0 ? window.to + 1 : window.to + 2;
  if (asks_later_stages && window.require(next)) {
    const std::optional<Blindness> leak = leaks_between(window, window.to, next).likely;
    if (leak && leak->reason == Reason::tap_missed_packets) spans.push_back(*leak);
  }
  return Spells(std::move(spans));
}

}  // namespace

void find_unseen(Window& window, std::span<Packet> packets) {
  std::vector<Packet*> absent;
  for (Packet& packet : packets) {
    const bool may_have_left = packet.seen_later || (packet.fate == Fate::unknown && !packet.is_repeat &&
                                                     packet.reason != Reason::ttl_expired);
    if (may_have_left && packet.fate != Fate::pending && packet.group->within(window.to, window.slots).empty())
      absent.push_back(&packet);
  }
  if (absent.empty()) return;
  const Spells blind = blindness_of_handoffs(window, std::ranges::any_of(absent, &Packet::seen_later));
  std::erase_if(absent, [&](Packet* packet) {
    using enum Reason;
    const auto may_be_elsewhere = {packets_rewritten, inconclusive,    address_moved,
                                   identical_packets, unlisted_tunnel, default_route};
    const Time sent = packet->sent->at();
    if ((packet->fate == Fate::unknown && std::ranges::count(may_be_elsewhere, packet->reason) == 0) ||
        blind.find(sent - window.slack, sent + window.slack + usual_longest_delay) != nullptr)
      packet->sight = Sight::missed;
    return packet->sight == Sight::missed;
  });
  if (absent.empty()) return;
  const EditedFlows edited(window);
  std::erase_if(absent, [&](const Packet* packet) { return edited.has(packet->group->flow); });
  if (absent.empty()) return;
  const double share = share_with_no_stand_in(window, absent.front()->sent->node, edited);
  // Nothing says which of them have a stand-in, so each flow gets its share.
  for (double due = 0.5; Packet * packet : absent) {
    due += share;
    if (due < 1) continue;
    due -= 1;
    packet->sight = Sight::unseen;
  }
}

}  // namespace sojourn::match
