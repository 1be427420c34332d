#include "packet/fragment_finder.h"

#include <algorithm>
#include <bit>

namespace sojourn::packet {
namespace {

constexpr size_t most_wrappers = 1 << 14;
constexpr size_t most_pieces = 32;
/// A piece that comes later than this after its datagram was whole is of another with the same identification.
constexpr Nanos copies_within = 5ms;

const uint8_t* data_of(const IpPacket& packet) {
  constexpr size_t fragment_header_bytes = 8;
  return packet.ipv6 ? packet.fragment_header + fragment_header_bytes : packet.src - 12 + (packet.src[-12] & 0xf) * 4;
}

FragmentFrame piece_of(const IpPacket& packet, FragmentFrame seen) {
  const uint8_t* header = packet.ipv6 ? packet.fragment_header : packet.src - 12;
  seen.datagram = name_of_datagram(packet.flow(), packet.ipv6 ? load_be32(header + 4) : packet.id);
  seen.begin = packet.ipv6 ? load_be16(header + 2) & 0xfff8 : (load_be16(header + 6) & 0x1fff) * 8;
  seen.end = seen.begin + static_cast<uint16_t>(packet.length + (packet.transport - data_of(packet)));
  seen.is_last = packet.ipv6 ? (header[3] & 1) == 0 : (header[6] & 0x20) == 0;
  return seen;
}

/// Stamps come from outside, and their difference may not fit.
bool are_within(Nanos one, Nanos other, Nanos span) {
  const auto [low, high] = std::minmax(one, other);
  return static_cast<uint64_t>(high.count()) - static_cast<uint64_t>(low.count()) <=
         static_cast<uint64_t>(span.count());
}

}  // namespace

uint64_t name_of_datagram(const FlowKey& flow, uint32_t id) {
  uint64_t hash = id;
  for (const uint64_t word : std::bit_cast<std::array<uint64_t, 4>>(std::array{flow.src, flow.dst})) {
    hash = (hash ^ word) * 0x9e3779b97f4a7c15;
    hash ^= hash >> 32;
  }
  return hash;
}

FragmentFrame FragmentFinder::Wrapper::carried_by(const FragmentFrame& piece, Nanos now) {
  const auto cut_at = [&](uint32_t offset) {
    return std::min(inner->begin + offset - std::min(offset, header_bytes), inner->end - 1) | 1;
  };
  FragmentFrame carried = *inner;
  carried.stamp = stamp = now;
  if (piece.begin > 0) carried.begin = cut_at(piece.begin);
  if (!piece.is_last) carried.end = cut_at(piece.end);
  carried.is_last &= piece.is_last;
  // Only the wrapping's own later pieces show that the tap is given such.
  if (piece.begin == 0 && carried.begin > 0) carried.wrapping = 0;
  if (piece.is_last) bytes = piece.end;
  if (begins.size() < most_pieces && std::ranges::count(begins, piece.begin) == 0) {
    begins.push_back(piece.begin);
    bytes_seen += piece.end - piece.begin;
  }
  return carried;
}

FragmentFinder::Wrapper& FragmentFinder::wrapper_of(const FragmentFrame& piece, Nanos loss_wait) {
  if (newer_.size() == most_wrappers || !are_within(piece.stamp, turned_at_, loss_wait)) {
    std::swap(newer_, older_);
    newer_.clear();
    turned_at_ = piece.stamp;
  }
  const auto [place, is_new] = newer_.try_emplace(piece.datagram);
  Wrapper& wrapper = place->second;
  if (const auto old = is_new ? older_.find(piece.datagram) : older_.end(); old != older_.end())
    wrapper = std::move(old->second);
  if (!are_within(piece.stamp, wrapper.stamp, wrapper.bytes_seen >= wrapper.bytes ? copies_within : loss_wait))
    wrapper = {.stamp = piece.stamp};
  return wrapper;
}

bool FragmentFinder::note(const IpPacket& split, const IpPacket& innermost, const FragmentFrame& seen, Nanos loss_wait,
                          std::vector<FragmentFrame>& out) {
  const FragmentFrame piece = piece_of(split, seen);
  Wrapper& wrapper = wrapper_of(piece, loss_wait);
  const auto add = [&](const FragmentFrame& one) {
    if (wrapper.inner) return out.push_back(wrapper.carried_by(one, piece.stamp));
    out.push_back(one);
    out.back().stamp = piece.stamp;
    out.back().end |= wrapper.is_tunnel ? 2 : 0;
  };
  if (piece.begin > 0) {
    if (!wrapper.inner && wrapper.early.size() < most_pieces) wrapper.early.push_back(piece);
    add(piece);
    return !wrapper.has_first;
  }
  const Wrapper before =
      std::exchange(wrapper, {.stamp = piece.stamp, .has_first = true, .is_tunnel = &innermost != &split});
  if (wrapper.is_tunnel && innermost.fragment != Fragment::whole) {
    const FragmentFrame inner = piece_of(innermost, seen);
    if (inner.end >= inner.begin + 2) wrapper.inner = inner;
    wrapper.header_bytes = data_of(innermost) - data_of(split);
  }
  // Only now can they be told for a tunnel's.
  if (wrapper.inner || (wrapper.is_tunnel && !before.has_first)) std::ranges::for_each(before.early, add);
  add(piece);
  return false;
}

}  // namespace sojourn::packet
