#include "probe/seal/ack_audit.h"

#include "probe/seal/capture_clock.h"

namespace sojourn::probe {
namespace {

/// A busy tap is followed for only the first frames of each slot, which bounds both the time and the table.
constexpr size_t most_frames_in_a_round = 8192;
constexpr size_t most_streams = 8192;
/// A stream must first show that all of it passes here, as it was sent.
constexpr uint32_t trusted_after = 4;
/// A longer jump is another connection on the same ports, or the far side of a device that edits sequence numbers.
constexpr uint32_t longest_hole = 1 << 20;
/// Rarer misses would hide more real loss than they could cause false loss.
constexpr uint64_t most_segments_between_misses = 400;
constexpr Nanos distrust = 1s;

constexpr uint32_t least_tcp_header = 20;
constexpr uint8_t fin_syn_or_reset = 0x07;
constexpr uint8_t has_acknowledgement = 0x10;

}  // namespace

void AckAudit::follow(std::span<const packet::Frame> frames, std::vector<packet::Impairment>& out) {
  if (frames.empty()) return;
  if (const Nanos now = tamed(frames.front().stamp); now < round_began_ || now >= round_began_ + slot_length) {
    round_began_ = now;
    frames_left_ = most_frames_in_a_round;
    if (streams_.size() > most_streams) start_over();
  }
  const size_t count = std::min(frames.size(), frames_left_);
  frames_left_ -= count;
  packet::IpPacket packet;
  for (const packet::Frame& frame : frames.first(count)) {
    if (packet::find_packet(frame, packet) != packet::Found::ip || packet.proto != packet::protocol::tcp ||
        !take(packet))
      continue;
    const std::optional<uint64_t> between = std::exchange(since_miss_, 0);
    if (between && *between <= most_segments_between_misses)
      out.push_back({tamed(frame.stamp), tamed(frame.stamp) + distrust, Reason::tap_missed_packets});
  }
  if (count < frames.size() && !streams_.empty()) start_over();
}

bool AckAudit::take(const packet::IpPacket& packet) {
  if (packet.fragment == packet::Fragment::later || packet.held < least_tcp_header) return false;
  FlowKey flow = packet.flow();
  flow.dscp = 0;
  const uint8_t flags = packet.transport[13];
  const uint32_t header_bytes = 4 * (packet.transport[12] >> 4);
  if ((flags & fin_syn_or_reset) != 0 || packet.fragment != packet::Fragment::whole || packet.unsized ||
      packet.length < header_bytes) {
    streams_.erase(flow);
    return false;
  }
  const auto back = streams_.find({flow.dst, flow.src, flow.dst_port, flow.src_port, flow.proto});
  if (back != streams_.end() && (flags & has_acknowledgement) != 0) {
    const uint32_t ahead = packet::load_be32(packet.transport + 8) - back->second.next;
    if (ahead <= longest_hole) back->second.ahead = ahead;
  }
  if (packet.length == header_bytes) return false;

  // An acknowledgement may overtake its data in a mirror's queues. So the miss is sure only once the data goes on from
  // beyond it. A segment that the network lost is never acknowledged first.
  const uint32_t first = packet::load_be32(packet.transport + 4);
  const uint32_t end = first + packet.length - header_bytes;
  const auto [place, is_new] = streams_.try_emplace(flow, end);
  Stream& stream = place->second;
  if (is_new || stream.next - end <= longest_hole) return false;
  const uint32_t skipped = first - stream.next;
  const bool is_miss = skipped > 0 && skipped <= longest_hole && stream.ahead > 0 && stream.in_order >= trusted_after;
  if (skipped == 0 && since_miss_) ++*since_miss_;
  stream = {end, 0, skipped == 0 ? std::min(stream.in_order + 1, trusted_after) : 0};
  return is_miss;
}

}  // namespace sojourn::probe
