#include "packet/passing_mirrors.h"

#include <boost/container_hash/hash.hpp>

#include "packet/invariant.h"

namespace sojourn::packet {
namespace {

constexpr size_t most_mirrors = 64;
constexpr size_t recent_packets = 1 << 16;
/// Few enough for a mirror that cuts its frames, and enough to reach sequence numbers.
constexpr uint32_t compared_bytes = 24;
/// A mirror passes if over one in this many of its packets are seen twice. The rest may take the tap's partner.
constexpr int weight_of_a_copy = 3;
constexpr int least_news = -1024;
constexpr int most_news = 64;
constexpr int news_of_a_feed = -4;

}  // namespace

void PassingMirrors::note(const IpPacket& packet, uint8_t mirror) {
  const uint32_t compared = std::min(packet.length, compared_bytes);
  if (packet.held < compared) return;
  const Invariant words = invariant_of(packet, compared);
  size_t hash = boost::hash_value(words.head);
  boost::hash_range(hash, words.body.begin(), words.body.end());
  recent_.resize(recent_packets);
  Seen& seen = recent_[hash % recent_packets];
  const Seen earlier = std::exchange(seen, {static_cast<uint32_t>(hash >> 32), mirror});
  if (earlier.tag != seen.tag || (earlier.mirror == unmirrored) == (mirror == unmirrored)) return;
  Mirror& copier = mirrors_[std::min(earlier.mirror, mirror)];
  // Bytes that recur may be several packets, which took different ways.
  if (std::exchange(copier.last_copy, seen.tag) != seen.tag)
    copier.news = std::max(copier.news - weight_of_a_copy, least_news);
  seen = {};
}

void PassingMirrors::note_unmirrored(const IpPacket& packet) { note(packet, unmirrored); }

bool PassingMirrors::is_passing(const IpPacket& mirror, const IpPacket& packet) {
  const FlowKey flow = mirror.flow();
  const std::pair ends(flow.src, flow.dst);
  const size_t index = std::ranges::find(mirrors_, ends, &Mirror::ends) - mirrors_.begin();
  if (index == most_mirrors) return false;
  if (index == mirrors_.size()) mirrors_.push_back({ends});
  mirrors_[index].news = std::min(mirrors_[index].news + 1, most_news);
  note(packet, index);
  return mirrors_[index].news < news_of_a_feed;
}

}  // namespace sojourn::packet
