#include "match/fate/loss/expired.h"

#include <map>

#include "match/ways/chains.h"
#include "match/ways/signs.h"

namespace sojourn::match {
namespace {

/// By how much a packet's route may be longer than those of the packets that were seen to arrive.
constexpr int spare_hops = 3;
/// One flow's route may be this long, however short the others' are.
constexpr int usual_most_hops = 16;
constexpr size_t most_copies = 8;
constexpr size_t packets_of_a_stream = 10;

/// What the window shows of the hop limit that a packet needs.
class Reach {
 public:
  explicit Reach(const Window& window) : window_(window), track_(*window.route.track) {
    std::optional<uint8_t> most_hops;
    for (const Block& block : track_.blocks(window.to, window.slots))
      most_hops = std::max(most_hops, block.evidence.most_hops);
    ample_ = most_hops.value_or(usual_most_hops) + spare_hops + 1;
    for (const Block& block : track_.blocks(window.from, window.slots)) {
      if (block.remarks.empty()) continue;
      for (const Group* group : block.groups) note(window, block, *group);
    }
  }

  [[nodiscard]] bool is_enough(FlowId flow, uint8_t hop_limit, NodeSet standbys = 0) const {
    // A hub's records of a group tell every limit, and not just the low ones.
    if (hop_limit > packet::low_hop_limit) return true;
    // A firewall may raise limits, and a tunnel may inherit a packet's limit and spend only its own copy. So the limits
    // on arrival can show that a path is long, but only a low limit that got through shows that it is short.
    if (hop_limit >= std::max({ample_, usual_most_hops + spare_hops + 1, lowest_of_all_ + spare_hops})) return true;
    const auto arrived = lowest_arrived_.find(flow);
    if (arrived != lowest_arrived_.end() && arrived->second <= hop_limit) return true;
    // Each flow of a traceroute may take another route, and it tries every limit on them.
    const auto [lowest, highest] = tried_.at(hosts_of(flow));
    // Nobody keeps sending a stream whose packets all expire.
    const bool is_a_stream = hop_limit >= ample_ && packets_.at(hosts_of(flow)) >= packets_of_a_stream;
    return lowest == highest &&
           (is_a_stream || lowest_of_all_ <= hop_limit || last_had_hops_to_spare(flow, hop_limit, standbys));
  }

 private:
  using Hosts = std::pair<Address, Address>;

  [[nodiscard]] Hosts hosts_of(FlowId flow) const { return {track_.flow(flow).src, track_.flow(flow).dst}; }

  /// The far taps remember a group's last hop limit through an outage. One above the packet's own was another host's.
  [[nodiscard]] bool last_had_hops_to_spare(FlowId flow, uint8_t hop_limit, NodeSet standbys) const {
    const Route& route = window_.route;
    if (!is_multicast(route, flow) || route.departures() == 0) return false;
    const auto [known, is_new] = had_spare_hops_.try_emplace({flow, hop_limit, standbys});
    bool& had_some = known->second;
    for_each_node(is_new ? route.stages[window_.to] | standbys : 0, [&](Node tap) {
      const config::SiteId source = route.taps[first_of(route.departures())].probe->site;
      const uint8_t left = signs_of_channel(window_, track_.flow(flow).dst, source, tap).hop_limit;
      had_some |= spare_hops < left && left <= hop_limit;
    });
    return had_some;
  }

  void note(const Window& window, const Block& block, const Group& group) {
    const auto sent = group.within(window.from, window.slots);
    // A lower limit may be that of a tap's copy, which went no further.
    uint8_t highest_sent = 0;
    for (const Sighting& sighting : sent.first(std::min(sent.size(), most_copies))) {
      const Remark* remark = remark_on(track_.blocks(window.from, {sighting.slot, sighting.slot + 1}), group, sighting);
      highest_sent =
          std::max<uint8_t>(highest_sent, remark != nullptr && remark->hop_limit != 0 ? remark->hop_limit : UINT8_MAX);
    }
    for (const Sighting& sighting : sent) {
      const Remark* remark = block.holds(sighting) ? block.remarks.on(group, sighting) : nullptr;
      if (remark == nullptr || remark->hop_limit == 0) continue;
      const uint8_t limit = remark->hop_limit;
      ++packets_[hosts_of(group.flow)];
      auto& [lowest, highest] = tried_.try_emplace(hosts_of(group.flow), limit, limit).first->second;
      lowest = std::min(lowest, limit);
      highest = std::max(highest, limit);
      // Twins may differ in nothing but their limits.
      if (group.within(window.to, window.slots).size() < sent.size() || limit < highest_sent) continue;
      uint8_t& arrived = lowest_arrived_.try_emplace(group.flow, limit).first->second;
      arrived = std::min(arrived, limit);
      lowest_of_all_ = std::min(lowest_of_all_, limit);
    }
  }

  const Window& window_;
  const Track& track_;
  int ample_ = 0;
  std::map<Hosts, std::pair<uint8_t, uint8_t>> tried_;  // The lowest and highest of the low limits.
  std::map<Hosts, size_t> packets_;                     // Those with a low limit.
  std::map<FlowId, uint8_t> lowest_arrived_;
  uint8_t lowest_of_all_ = UINT8_MAX;
  mutable std::map<std::tuple<FlowId, uint8_t, NodeSet>, bool> had_spare_hops_;
};

/// Of the packet, or of any twin that it may stand for. 0 if none is low.
uint8_t lowest_limit(const Window& window, const Packet& packet) {
  const auto twins = packet.stands_in ? packet.group->within(window.from, window.slots) : std::span(packet.sent, 1);
  uint8_t lowest = 0;
  for (const Sighting& sent : twins) {
    const Remark* remark =
        remark_on(window.route.track->blocks(window.from, {sent.slot, sent.slot + 1}), *packet.group, sent);
    if (remark != nullptr && remark->hop_limit != 0 && (lowest == 0 || remark->hop_limit < lowest))
      lowest = remark->hop_limit;
  }
  return lowest;
}

}  // namespace

std::vector<FlowId> flows_that_may_expire(const Window& window) {
  const Reach reach(window);
  std::vector<FlowId> flows;
  for (const Block& block : window.route.track->blocks(window.from, window.slots)) {
    if (block.remarks.empty()) continue;
    for (const Group* group : block.groups) {
      for (const Sighting& sent : group->within(window.from, {block.slot, block.slot + 1})) {
        const uint8_t hop_limit = lowest_limit(window, {.sent = &sent, .group = group});
        if (hop_limit != 0 && !reach.is_enough(group->flow, hop_limit)) flows.push_back(group->flow);
      }
    }
  }
  return flows;
}

void excuse_expired(Window& window, std::span<Packet> packets) {
  std::optional<Reach> reach;
  for (Packet& packet : packets) {
    const uint8_t hop_limit = packet.fate == Fate::missing ? lowest_limit(window, packet) : 0;
    if (hop_limit == 0) continue;
    if (!reach) reach.emplace(window);
    const FlowId flow = packet.group->flow;
    if (reach->is_enough(flow, hop_limit)) continue;
    // The hand-off that remembers the group's hop limit may be idle, since a hub has nothing to send it.
    const bool asks_standbys = is_multicast(window.route, flow) && window.to == destination_handoffs;
    const NodeSet standbys = asks_standbys ? standbys_to_hear(window, window.route.track->flow(flow).dst) : 0;
    window.require(standbys, window.slots);
    if (!reach->is_enough(flow, hop_limit, standbys)) packet.mark_unknown(Reason::ttl_expired, only(packet.sent->node));
  }
}

}  // namespace sojourn::match
