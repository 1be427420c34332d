#include "emulator/capture_writer.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "emulator/frames.h"

namespace sojourn::emulator {
namespace {

using U16 = uint16_t;
using U32 = uint32_t;

/// In this machine's byte order, which both formats allow.
template <typename... Fields>
void put(uint8_t*& at, Fields... fields) {
  ((std::memcpy(at, &fields, sizeof fields), at += sizeof fields), ...);
}

}  // namespace

CaptureWriter::CaptureWriter(const Tap& tap)
    : link_type_(link_type_of(tap.framing)),
      snap_length_(tap.framing.sliced ? FramingRule().snap_length : tap.framing.snap_length),
      two_interfaces_(std::ranges::count(tap.rules, Disguise::link_type, &TapRule::disguise) > 0),
      next_generation_(two_interfaces_ || std::ranges::any_of(tap.rules, &TapRule::declared)) {}

size_t CaptureWriter::most_bytes_for(const packet::CaptureBlock& block) {
  constexpr size_t longest_header = 92;
  constexpr size_t most_framing = 52;
  size_t size = longest_header + block.frames.size() * most_framing;
  for (const packet::Frame& frame : block.frames) size += frame.bytes.size();
  return size;
}

void CaptureWriter::append(const packet::CaptureBlock& block, Bytes& out) {
  const size_t start = out.size();
  out.resize(start + most_bytes_for(block));
  out.resize(write(block, &out[start]) - out.data());
}

uint8_t* CaptureWriter::write(const packet::CaptureBlock& block, uint8_t* at) {
  if (!std::exchange(started_, true)) write_header(at);
  drops_.insert(drops_.end(), block.impairments.begin(), block.impairments.end());
  for (const packet::Frame& frame : block.frames) {
    if (next_generation_) {
      write_packet_block(frame, at);
      continue;
    }
    put(at, static_cast<U32>(frame.stamp / 1s), static_cast<U32>((frame.stamp % 1s).count()),
        static_cast<U32>(frame.bytes.size()), frame.wire_length);
    at = std::copy(frame.bytes.begin(), frame.bytes.end(), at);
  }
  return at;
}

void CaptureWriter::write_header(uint8_t*& at) const {
  if (!next_generation_) return put(at, U32{0xa1b23c4d}, U16{2}, U16{4}, uint64_t{0}, snap_length_, U32{link_type_});
  put(at, U32{0x0a0d0d0a}, U32{28}, U32{0x1a2b3c4d}, U16{1}, U16{0}, int64_t{-1}, U32{28});
  constexpr U16 resolution_option = 9;
  const auto add_interface = [&](U16 link_type) {
    put(at, U32{1}, U32{32}, link_type, U16{0}, snap_length_, resolution_option, U16{1}, std::array<uint8_t, 4>{9},
        U32{0}, U32{32});
  };
  add_interface(link_type_);
  if (two_interfaces_) add_interface(experimental_link_type);
}

void CaptureWriter::write_packet_block(const packet::Frame& frame, uint8_t*& at) {
  const bool follows_drops = std::ranges::any_of(drops_, [&](auto& drops) { return drops.begin <= frame.stamp; });
  std::erase_if(drops_, [&](auto& drops) { return drops.end <= frame.stamp; });

  const size_t padding = (4 - frame.bytes.size() % 4) % 4;
  const auto length = static_cast<U32>(32 + frame.bytes.size() + padding + (follows_drops ? 16 : 0));
  const auto stamp = static_cast<uint64_t>(frame.stamp.count());
  put(at, U32{6}, length, frame.link_type == link_type_ ? U32{0} : U32{1}, static_cast<U32>(stamp >> 32),
      static_cast<U32>(stamp), static_cast<U32>(frame.bytes.size()), frame.wire_length);
  at = std::fill_n(std::copy(frame.bytes.begin(), frame.bytes.end(), at), padding, 0);
  constexpr U16 drop_count_option = 4;
  if (follows_drops) put(at, drop_count_option, U16{8}, uint64_t{1}, U32{0});
  put(at, length);
}

}  // namespace sojourn::emulator
