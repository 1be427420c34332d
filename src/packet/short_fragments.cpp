#include "packet/short_fragments.h"

#include <algorithm>
#include <utility>

#include "packet/fragment_finder.h"
#include "packet/invariant.h"

namespace sojourn::packet {
namespace {

/// A router sends a datagram's fragments back to back.
constexpr Nanos patience = 20ms;
constexpr size_t most_waiting = 64;
// Places in an IPv4 header.
constexpr size_t length_at = 2;
constexpr size_t flags_at = 6;
constexpr size_t source_at = 12;
constexpr uint8_t more_fragments = 0x20;

uint32_t offset_of(const IpPacket& packet) { return (load_be16(packet.src - source_at + flags_at) & 0x1fff) * 8; }

}  // namespace

bool ShortFragments::Piece::is_last() const { return (bytes[header_at + flags_at] & more_fragments) == 0; }

void ShortFragments::Piece::append(const Piece& next) {
  if (bytes.size() == data_at + end) bytes.insert(bytes.end(), next.bytes.begin() + next.data_at, next.bytes.end());
  if (next.is_last()) bytes[header_at + flags_at] &= ~more_fragments;
  end = next.end;
  frame.wire_length = data_at + end;
  const size_t length = std::min<size_t>(data_at - header_at + end, UINT16_MAX);
  bytes[header_at + length_at] = length >> 8;
  bytes[header_at + length_at + 1] = length;
}

bool ShortFragments::is_one(const Frame& frame) {
  IpPacket packet;
  if (find_packet(frame, packet) != Found::ip || packet.ipv6 || packet.fragment == Fragment::whole) return false;
  return (packet.fragment == Fragment::first ? packet.length : offset_of(packet)) < most_hashed_bytes;
}

bool ShortFragments::keep(const Frame& frame) {
  IpPacket packet;
  if (waiting_.size() == most_waiting || find_packet(frame, packet) != Found::ip) return false;
  const uint8_t* header = packet.src - source_at;
  const int header_bytes = (header[0] & 0xf) * 4;
  // The capture may end among its options.
  if (packet.unsized || packet.transport - header < header_bytes) return false;
  const uint8_t* data = header + header_bytes;
  const uint64_t datagram = name_of_datagram(packet.flow(), packet.id);
  waiting_.push_back({.frame = frame,
                      .bytes = Bytes(frame.bytes.data(), packet.transport + packet.held),
                      .header_at = static_cast<size_t>(header - frame.bytes.data()),
                      .data_at = static_cast<size_t>(data - frame.bytes.data()),
                      .datagram = datagram,
                      .begin = offset_of(packet),
                      .end = offset_of(packet) + packet.length + static_cast<uint32_t>(packet.transport - data)});
  const auto piece_at = [&](uint32_t begin) {
    return std::ranges::find_if(waiting_,
                                [&](const Piece& one) { return one.datagram == datagram && one.begin == begin; });
  };
  for (auto first = piece_at(0); first != waiting_.end() && first->end > 0; first = piece_at(0)) {
    if (first->end >= most_hashed_bytes || first->is_last()) {
      ready_.push_back(std::move(*first));
      waiting_.erase(first);
      break;
    }
    const auto next = piece_at(first->end);
    if (next == waiting_.end()) break;
    first->append(*next);
    waiting_.erase(next);
  }
  return true;
}

std::vector<Frame> ShortFragments::release(Nanos now) {
  const auto overdue = std::ranges::stable_partition(waiting_, [&](const Piece& one) {
    // A stamp that runs far backwards wraps round, and so is overdue too.
    return static_cast<uint64_t>(now.count()) - one.frame.stamp.count() + patience.count() <= 2 * patience.count();
  });
  std::ranges::move(overdue, std::back_inserter(ready_));
  waiting_.erase(overdue.begin(), overdue.end());
  released_ = std::exchange(ready_, {});
  std::vector<Frame> frames;
  for (const Piece& piece : released_) frames.emplace_back(piece.frame).bytes = piece.bytes;
  return frames;
}

}  // namespace sojourn::packet
