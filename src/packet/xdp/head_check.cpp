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

  // Packets with equal heads are told apart by their checksums. Where they have none, one must be computed. TCP's
  // heads are equal only if its data is.
  if (packet.proto == protocol::tcp || packet.fragment != Fragment::whole || head.wire_length > xdp_whole_bytes ||
      has_finished_checksum(packet))
    return false;
  const std::string_view hashed(reinterpret_cast<const char*>(packet.transport), most_hashed_bytes);
  const uint64_t hash = std::hash<std::string_view>()(hashed) ^ (hash_value(packet.flow()) + packet.id);
  // It may be a mirror's copy, but only the rest of the frame can show that.
  return std::exchange(heads_[hash % heads_.size()], hash) == hash;
}

}  // namespace sojourn::packet
