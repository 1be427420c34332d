#include "match/fate/unseen_departures.h"

#include <set>

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

UnseenDepartures::UnseenDepartures(Window& window) : window_(window) {
  const auto has_several = [&](Stage stage) { return size_of(window.route.stages[stage]) > 1; };
  const bool is_timed_there =
      window.segment == Segment::egress || (window.segment == Segment::end_to_end && window.from == source_handoffs);
  if (!is_timed_there || !has_several(source_handoffs) || !has_several(destination_handoffs)) return;
  blind_ = Spells(window.blindness(source_handoffs, window.slots));
  if (blind_.empty() || !window.require(destination_handoffs)) return;
  const SlotRange so_far{window.slots.begin, window.own_slots.end};
  window.route.track->groups().for_each_irregular(so_far, any_scatter, [&](const Group& group) {
    const size_t left = carriers_at(window, group, source_handoffs);
    if (left > 0 && carriers_at(window, group, destination_handoffs) > left) copied_.insert(group.flow);
  });
}

void UnseenDepartures::doubt(std::span<Packet> packets) const {
  const auto blind_beside = [&](const Sighting& left) {
    return blind_.find(left.at() - usual_longest_delay, left.at() + window_.slack, ~only(left.node));
  };
  const bool starts_there = window_.from == source_handoffs;
  for (Packet& packet : packets) {
    if (!copied_.contains(packet.group->flow)) continue;
    if (packet.fate == Fate::delivered && packet.arrival != nullptr) {
      if (blind_beside(starts_there ? *packet.sent : *packet.arrival) != nullptr) packet.arrival = nullptr;
    } else if (starts_there && packet.fate == Fate::missing &&
               !packet.group->within(window_.to, window_.slots).empty()) {
      if (const Blindness* span = blind_beside(*packet.sent)) packet.mark_unknown(span->reason, span->nodes);
    }
  }
}

size_t carriers_at(const Window& window, const Group& group, Stage stage) {
  std::set<std::string_view> carriers;
  for (const Sighting& seen : group.within(stage, window.slots))
    carriers.insert(window.route.taps[seen.node].probe->carrier);
  return carriers.size();
}

}  // namespace sojourn::match
