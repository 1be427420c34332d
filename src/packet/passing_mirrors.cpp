#include "packet/passing_mirrors.h"

#include <boost/container_hash/hash.hpp>

#include "packet/invariant.h"
#include "packet/ip_header.h"

namespace sojourn::packet {
namespace {

constexpr size_t most_mirrors = 64;
constexpr size_t recent_packets = 1 << 16;
constexpr size_t recent_flows = 1 << 16;
/// Few enough for a mirror that cuts its frames, and enough to reach sequence numbers.
constexpr uint32_t compared_bytes = 24;
/// A mirror passes if over one in this many of its packets are seen twice. The rest may take the tap's partner.
constexpr int weight_of_a_copy = 3;
constexpr int least_news = -1024;
constexpr int most_news = 64;
constexpr int news_of_a_feed = -4;
/// A mirror that has long added nothing is no feed. If its packets then stop coming unmirrored, they are dropped on
/// their way to the tap, or the plain port is down.
constexpr int most_needless = 512;
constexpr int weight_of_a_needed_packet = 32;
constexpr int most_distance = 16;
/// A mirror of the tap's own point has the longer way, so it leads only where the plain port queues.
constexpr Nanos longest_lead = 100us;
/// A flow that has not come unmirrored for this long has left the plain port.
constexpr Nanos flow_memory = 250ms;
/// Loss between the two points seldom takes so many of a flow in a row.
constexpr uint32_t more_than_dropped = 8;

}  // namespace

bool PassingMirrors::note(Passage passage, uint8_t mirror) {
  const auto [packet, stamp, is_outbound] = passage;
  const uint32_t compared = std::min(packet.length, compared_bytes);
  if (packet.held < compared) return false;
  const Invariant words = invariant_of(packet, compared);
  size_t hash = boost::hash_value(words.head);
  boost::hash_range(hash, words.body.begin(), words.body.end());
  recent_.resize(recent_packets);
  Seen& seen = recent_[hash % recent_packets];
  const Seen earlier = std::exchange(seen, {stamp, static_cast<uint32_t>(hash >> 32), mirror, hop_limit_of(packet)});
  if (earlier.tag != seen.tag || (earlier.mirror == unmirrored) == (mirror == unmirrored)) return false;
  Mirror& copier = mirrors_[std::min(earlier.mirror, mirror)];
  // Bytes that recur may be several packets, which took different ways.
  if (std::exchange(copier.last_copy, seen.tag) != seen.tag)
    copier.news = std::max(copier.news - weight_of_a_copy, least_news);
  const bool is_distant =
      earlier.hop_limit != seen.hop_limit || (mirror == unmirrored && is_due(stamp, earlier.stamp, longest_lead));
  int& distance = copier.distance[is_outbound ? 1 : 0];
  distance = std::clamp(distance + (is_distant ? 1 : -1), -most_distance, most_distance);
  seen = {};
  return true;
}

PassingMirrors::Flow& PassingMirrors::flow_of(FlowKey key) {
  key.dscp = 0;
  const uint64_t hash = hash_value(key);
  flows_.resize(recent_flows);
  Flow& flow = flows_[hash % recent_flows];
  if (const auto tag = static_cast<uint32_t>(hash >> 32); flow.tag != tag) flow = {tag};
  return flow;
}

PassingMirrors::Flow& PassingMirrors::host_of(Passage passage) {
  const FlowKey flow = passage.packet.flow();
  return flow_of({.src = passage.is_outbound ? flow.src : flow.dst});
}

void PassingMirrors::note_unmirrored(Passage passage) {
  note(passage, unmirrored);
  Flow& flow = flow_of(passage.packet.flow());
  flow = {flow.tag, passage.stamp};
  host_of(passage).unmirrored_at = unmirrored_at_ = passage.stamp;
  orphans_ = {};
}

/// An outage between a mirror's point and the tap keeps one direction from the tap, and the other from the mirror. So
/// if the tap's hosts go on both ways in the mirror alone, it is the plain port that has stopped.
bool PassingMirrors::shows_plain_port_down(const Mirror& mirror, Passage passage) {
  const IpPacket& packet = passage.packet;
  constexpr uint8_t rst = 0x04;
  const bool may_be_a_firewalls =
      packet.proto == protocol::tcp && packet.held > 13 && (packet.transport[13] & rst) != 0;
  if (std::ranges::max(mirror.distance) > 0 || !is_due(passage.stamp, unmirrored_at_, 2 * flow_memory) ||
      passage.stamp < unmirrored_at_)
    return false;
  if (!may_be_a_firewalls && host_of(passage).unmirrored_at) ++orphans_[passage.is_outbound ? 1 : 0];
  return std::ranges::min(orphans_) > more_than_dropped;
}

PassingMirrors::Ruling PassingMirrors::rule_on(const IpPacket& mirror, Passage passage, bool has_partner) {
  const FlowKey wrapping = mirror.flow();
  const std::pair ends(wrapping.src, wrapping.dst);
  const size_t index = std::ranges::find(mirrors_, ends, &Mirror::ends) - mirrors_.begin();
  if (index == most_mirrors) return {};
  if (index == mirrors_.size()) mirrors_.push_back({ends});
  Mirror& its = mirrors_[index];
  its.news = std::min(its.news + 1, most_news);
  const bool is_copy = note(passage, index);
  const bool passes = its.news < news_of_a_feed || its.needless == most_needless;
  // With a partner, they may all have moved to that.
  if (passes && !has_partner && shows_plain_port_down(its, passage)) {
    its.news = its.needless = 0;
    return {.doubted_since = unmirrored_at_};
  }
  const Ruling ruling = passes && !is_copy ? rule_on_flow(its, passage, has_partner) : Ruling{passes};
  if (its.needless < most_needless)
    its.needless = std::max(its.needless + (ruling.is_left_out ? 1 : -weight_of_a_needed_packet), 0);
  return ruling;
}

PassingMirrors::Ruling PassingMirrors::rule_on_flow(const Mirror& mirror, Passage passage, bool has_partner) {
  Flow& flow = flow_of(passage.packet.flow());
  const Nanos stamp = passage.stamp;
  const bool is_distant = mirror.distance[passage.is_outbound ? 1 : 0] > 0;
  const bool may_take_partner = is_distant && has_partner && mirror.news < news_of_a_feed;
  const bool comes_unmirrored = flow.unmirrored_at && !is_due(stamp, *flow.unmirrored_at, flow_memory);
  if (flow.left_out++ == 0) flow.left_out_since = stamp;
  // A mirror that trails has no packet of a flow before the plain port has.
  const bool stays_away = flow.unmirrored_at
                              ? flow.left_out > more_than_dropped && is_due(stamp, flow.left_out_since, flow_memory)
                              : !is_distant;
  // In an outage, the partner's flows are no likelier to have passed than the tap's own.
  const bool is_in_outage = may_take_partner && is_due(stamp, unmirrored_at_, flow_memory);
  Ruling ruling{true, !flow.unmirrored_at && !is_in_outage};
  if (!comes_unmirrored && stays_away && !may_take_partner)
    ruling.doubted_since = std::exchange(flow.doubted_at, stamp).value_or(flow.left_out_since);
  return ruling;
}

}  // namespace sojourn::packet
