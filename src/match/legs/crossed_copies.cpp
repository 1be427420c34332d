#include "match/legs/crossed_copies.h"

#include "match/fate/twins/habits.h"
#include "match/legs/journey.h"

namespace sojourn::match {
namespace {

/// For the group of each carrier's copies.
using Shares = boost::unordered_flat_map<const Group*, const Share*>;

/// The probes of the hubs that a probe's carrier leads to.
NodeSet hubs_after(const Route& route, Node from) {
  NodeSet hubs = 0;
  for_each_node(route.on_the_way,
                [&](Node node) { hubs |= affinity(route, from, node) > 0 ? route.taps[node].site : 0; });
  return hubs;
}

auto times_in_order(std::span<const Sighting> sightings) {
  boost::container::small_vector<Time, 4> times;
  for (const Sighting& seen : sightings) times.push_back(seen.at());
  std::ranges::sort(times);
  return times;
}

int nodes_in(std::span<const Sighting> sightings) {
  NodeSet nodes = 0;
  for (const Sighting& seen : sightings) nodes |= only(seen.node);
  return size_of(nodes);
}

/// A copy that outlasts the loss wait is lost, and may be either carrier's. What came before a copy left is a twin's,
/// whose departure may lie before the window.
bool all_came_in_time(const Window& window, std::span<const Sighting> sent, std::span<const Sighting> arrived) {
  // A tap's copy of one arrival must not pass for another carrier's.
  const auto is_a_taps_copy = [&](const Sighting& seen) {
    return (doubles_other_lanes(window, seen.node) || copy_lag_of(window, seen.node) > 0) &&
           std::any_of(arrived.data(), &seen, [&](const Sighting& earlier) { return earlier.node == seen.node; });
  };
  if (nodes_in(arrived) < nodes_in(sent) && std::ranges::any_of(arrived, is_a_taps_copy)) return false;
  // Nor for a twin's.
  Crowd packets;
  std::ranges::remove_copy_if(arrived, std::back_inserter(packets), [&](const Sighting& seen) {
    const Time reach = std::max(copy_lag_of(window, seen.node), in_micros(batch::fold_window));
    return is_a_taps_copy(seen) && std::any_of(arrived.data(), &seen, [&](const Sighting& earlier) {
             return earlier.node == seen.node && seen.at() - earlier.at() <= reach;
           });
  });
  const auto arrivals = times_in_order({packets.data(), packets.size()});
  auto came = arrivals.begin();
  for (const Time left : times_in_order(sent)) {
    came = std::lower_bound(came, arrivals.end(), left - window.slack);
    if (came == arrivals.end() || *came - left + window.slack > window.loss_wait) return false;
    ++came;
  }
  return true;
}

void doubt(Packet& packet, bool fare_alike) {
  packet.arrival = nullptr;
  packet.delay_us.reset();
  packet.to = 0;
  // The far tap's copies may be of the other carrier's packet.
  packet.duplicates = std::min<uint32_t>(packet.duplicates, packet.sent->copies);
  if (fare_alike || (packet.fate != Fate::delivered && packet.fate != Fate::lost)) return;
  packet.later_fragments = packet.lost_fragments = 0;
  packet.mark_unknown(Reason::identical_packets, only(packet.sent->node));
}

}  // namespace

void doubt_crossed_copies(const Window& window, Followed& followed) {
  const Route& route = window.route;
  Shares shares;
  for (const Share& share : followed.shares) shares.emplace(&share.group, &share);
  if (shares.empty()) return;
  for (Packet& packet : followed.packets) {
    const auto found = shares.find(packet.group);
    if (found == shares.end() || is_multicast(route, packet.group->flow)) continue;
    const Share& share = *found->second;
    const NodeSet hubs = hubs_after(route, packet.sent->node);
    const auto may_be_swapped = [&](const Sighting& other) {
      return !share.probes.contains(other.node) && (hubs_after(route, other.node) & hubs) != 0;
    };
    const auto sent = share.whole->within(window.from, window.slots);
    const auto arrived = share.whole->within(window.to, window.slots);
    if (std::ranges::any_of(sent, may_be_swapped))
      doubt(packet, packet.fate == Fate::delivered ? all_came_in_time(window, sent, arrived) : arrived.empty());
  }
}

}  // namespace sojourn::match
