#include "match/fate/strangers.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "match/input/own_traffic.h"
#include "packet/outside.h"

namespace sojourn::match {
namespace {

constexpr Slot usual_slots_under_way = 2;

/// Tests arrivals against the senders in some slots.
class StrangerTest {
 public:
  StrangerTest(const Window& window, const Stretch& stretch, SlotRange sent_in, Time lead)
      : track_(stretch.track),
        from_(stretch.from),
        sent_in_(sent_in),
        room_(lead + copy_spacing),
        shedding_(stretch.track, {stretch.from}, sent_in),
        own_traffic_(window, track_, from_, sent_in, stretch.to, stretch.slots) {}

  [[nodiscard]] bool passes(const Stranger& stranger) const {
    const Sighting& arrival = *stranger.sighting;
    const Time latest = arrival.at() + room_;
    if (latest >= time_of(sent_in_.end) || !shedding_.keeps(*stranger.group, arrival)) return false;
    const auto sent = stranger.group->within(from_, sent_in_);
    const auto sent_it = [&](const Sighting& sighting) {
      return sighting.at() <= latest && same_bytes(sighting, arrival);
    };
    const bool is_unsent = sent.size() > node_count ? sent.front().at() > latest : std::ranges::none_of(sent, sent_it);
    return is_unsent && !is_disputed(stranger.group->flow);
  }

 private:
  /// A tunnel that only the last stage sees is a stranger at any level.
  [[nodiscard]] bool is_disputed(FlowId flow) const {
    if (!own_traffic_.may_be_hashed_unlike(track_.flow(flow))) return own_traffic_.has(track_.flow(flow));
    if (!sent_flows_) {
      sent_flows_.emplace();
      for (const Block& block : track_.blocks(from_, sent_in_))
        for_each_group(block.groups, [&](const Group& group) { sent_flows_->insert(group.flow); });
    }
    return packet::is_icmp(track_.flow(flow)) || sent_flows_->contains(flow);
  }

  const Track& track_;
  Stage from_;
  SlotRange sent_in_;
  Time room_;
  Shedding shedding_;
  DisputedOwnTraffic own_traffic_;
  mutable std::optional<boost::unordered_flat_set<FlowId>> sent_flows_;
};

}  // namespace

void Strangers::find(auto visit) const {
  const StrangerTest test(window_, stretch_, stretch_.slots, lead_);
  if (zero_bits_ > 0) {
    for (const Block& block : stretch_.track.blocks(stretch_.to, seen_in_)) {
      for (const Group* group : block.groups_with(zero_bits_)) {
        for (const Sighting& arrival : group->within(stretch_.to, {block.slot, block.slot + 1})) {
          const Stranger one{group, &arrival};
          if (group->leading_zeros >= zero_bits_ && block.holds(arrival) && test.passes(one) && visit(one)) return;
        }
      }
    }
    return;
  }
  // Any packet in the first slots may have left before the window. In the rest, only the irregular ones need a look.
  const Slot filled = std::max(seen_in_.begin, std::min(stretch_.slots.begin + usual_slots_under_way, seen_in_.end));
  bool is_done = false;
  for (const SlotRange part : {SlotRange{seen_in_.begin, filled}, SlotRange{filled, seen_in_.end}}) {
    if (part.empty() || is_done) continue;
    const Scatter harmless{.slots = part.begin - stretch_.slots.begin,
                           .reversal = lead_ + copy_spacing,
                           .reversal_of_twins = lead_ + copy_spacing};
    stretch_.track.groups().find_irregular(part, harmless, [&](const Group& group) {
      return is_done = std::ranges::any_of(group.within(stretch_.to, part), [&](const Sighting& arrival) {
               return test.passes({&group, &arrival}) && visit(Stranger{&group, &arrival});
             });
    });
  }
}

bool Strangers::seem_none() const {
  bool is_found = false;
  find([&](const Stranger&) { return is_found = true; });
  return !is_found;
}

std::vector<Stranger> Strangers::unsent(const std::function<bool(const Stranger&)>& wanted) const {
  std::vector<Stranger> strangers;
  find([&](const Stranger& one) {
    const auto sent_it = [&](const Sighting& sent) { return same_bytes(sent, *one.sighting); };
    if (wanted(one) && std::ranges::none_of(one.group->within(stretch_.from, stretch_.slots), sent_it))
      strangers.push_back(one);
    return false;
  });
  return strangers;
}

std::vector<Stranger> Strangers::confirmed(Time memory) const {
  if (seem_none() || !window_.require_deep(stretch_.track, stretch_.from, memory)) return {};
  const StrangerTest test(window_, stretch_, window_.deep_slots(memory), lead_);
  std::vector<Stranger> strangers;
  find([&](const Stranger& one) {
    if (test.passes(one)) strangers.push_back(one);
    return false;
  });
  return strangers;
}

}  // namespace sojourn::match
