#include "packet/xdp/head_check.h"

#include <string_view>

#include "packet/invariant.h"
#include "packet/xdp/layout.h"

namespace sojourn::packet {
namespace {

/// One frame is looked at in this time, on average.
constexpr Nanos look_period = 20us;
constexpr Nanos longest_saving = 20ms;
/// As long as a flow goes on carrying checks.
constexpr Nanos need_lasts = 10min;
/// A mirror may show one packet this often.
constexpr uint32_t most_copies = 2;

}  // namespace

bool HeadCheck::needs_whole(std::span<const Frame> frames, Nanos now) {
  spent_until_ = std::max(spent_until_, now - longest_saving);
  for (Frame head : frames) {
    if (spent_until_ >= now) break;
    if (head.wire_length <= xdp_head_bytes) continue;
    spent_until_ += look_period;
    head.bytes = head.bytes.first(xdp_head_bytes);
    if (is_too_short(head)) needed_until_ = now + need_lasts;
  }
  return now < needed_until_;
}

bool HeadCheck::is_too_short(const Frame& head) {
  if (const Found found = layers_.read_outermost(head); found != Found::ip) return found == Found::cut_short;
  if (layers_.open_tunnels([](const IpPacket&) {})) return true;
  const IpPacket& packet = layers_.innermost();
  if (packet.fragment == Fragment::later || packet.held == packet.length) return false;
  if (packet.held < most_hashed_bytes) return true;

  // Datagrams with equal heads are told apart by their checksums. Where they have none, one must be computed.
  if (packet.proto != protocol::udp || packet.fragment != Fragment::whole || head.wire_length > xdp_whole_bytes ||
      (load<uint16_t>(packet.transport + 6) != 0 && !has_unfinished_checksum(packet)))
    return false;
  const std::string_view hashed(reinterpret_cast<const char*>(packet.transport), most_hashed_bytes);
  const uint64_t hash = std::hash<std::string_view>()(hashed) ^ (hash_value(packet.flow()) + packet.id);
  Head& known = heads_[hash % heads_.size()];
  if (known.hash != hash) known = {hash};
  return ++known.times_seen > most_copies;
}

}  // namespace sojourn::packet
