#include "packet/xdp/core_rings.h"

#include <algorithm>
#include <atomic>
#include <utility>

namespace sojourn::packet {
namespace {

/// Few enough to be in the core's cache still when they are hashed.
constexpr size_t most_frames_taken = 1024;
/// It is a whole number of records both for heads and for full-sized frames.
constexpr size_t lookahead_bytes = size_t{28} * xdp_slot_bytes;
constexpr size_t cache_line = 64;
/// The rest of a block is left in case the last record is a whole frame.
constexpr size_t heads_per_block = (xdp_block_bytes - xdp_whole_bytes) / xdp_slot_bytes;

/// Another core wrote the records, and each is found through the one before it.
void fetch_ahead(const XdpBlock* block, size_t offset, std::span<const XdpBlock> blocks) {
  offset += lookahead_bytes;
  if (offset >= heads_per_block * xdp_slot_bytes) {
    const uint64_t next = XDP_LOAD(block->next);
    if (next == 0) return;
    block = &blocks[next - 1];
    offset -= heads_per_block * xdp_slot_bytes;
  }
  __builtin_prefetch(block->records + offset);
  __builtin_prefetch(block->records + offset + cache_line);
}

Nanos stamp_of(const XdpRecord& record) { return Nanos(static_cast<int64_t>(record.stamp)); }

/// Mends a heap with the earliest stamp on top, after its top has changed.
template <typename Turn>
void sink_top(std::vector<Turn>& heap) {
  for (size_t at = 0, child = 1; child < heap.size(); at = child, child = 2 * at + 1) {
    if (child + 1 < heap.size()) child += heap[child + 1].stamp < heap[child].stamp ? 1 : 0;
    if (heap[at].stamp <= heap[child].stamp) return;
    std::swap(heap[at], heap[child]);
  }
}

}  // namespace

size_t xdp_blocks_for(std::optional<uint32_t> link_mbps, size_t cores) {
  constexpr uint64_t short_frame_bits = uint64_t{300} * 8;
  constexpr Nanos held_time = 130ms;  // Frames also wait between two reads.
  const uint64_t frames_per_second =
      std::clamp<uint64_t>(uint64_t{link_mbps.value_or(10'000)} * 1'000'000 / short_frame_bits, 2'000'000, 10'000'000);
  return std::min<size_t>(frames_per_second * held_time / 1s / heads_per_block + cores, xdp_most_blocks);
}

CoreRings::CoreRings(XdpMemory memory) : memory_(memory) {
  for (XdpCore& core : memory.cores) {
    core.block = readers_.size();
    readers_.push_back({.block = &memory.blocks[core.block]});
  }
  for (XdpBlock& block : memory.blocks.subspan(memory.cores.size())) spent_.push_back(&block);
  release();
}

[[gnu::always_inline]] inline const XdpRecord& CoreRings::next_record(Reader& reader) {
  if (xdp_ends_block(reader.offset) != 0) [[unlikely]] {
    spent_.push_back(std::exchange(reader.block, &memory_.blocks[reader.block->next - 1]));
    __builtin_prefetch(&reader.block->next);
    reader.offset = 0;
  }
  return *reinterpret_cast<const XdpRecord*>(reader.block->records + reader.offset);
}

bool CoreRings::take(Nanos through, std::vector<Frame>& frames) {
  turns_.clear();
  for (size_t core = 0; Reader & reader : readers_) {
    reader.written = XDP_LOAD(memory_.cores[core++].written);
    if (reader.read < reader.written) turns_.push_back({stamp_of(next_record(reader)), &reader});
  }
  std::ranges::sort(turns_, {}, &Turn::stamp);
  for (size_t room = most_frames_taken; !turns_.empty() && turns_.front().stamp <= through; --room) {
    if (room == 0) return false;
    Turn& first = turns_.front();
    Reader& reader = *first.reader;
    const XdpRecord& record = next_record(reader);
    Frame& frame = frames.emplace_back();
    frame.stamp = first.stamp;
    frame.bytes = {record.bytes, record.held};
    frame.wire_length = record.wire_length;
    fetch_ahead(reader.block, reader.offset, memory_.blocks);
    // The hashed bytes of anything but untagged IPv4 reach a line further.
    if (record.bytes[12] != 0x08) __builtin_prefetch(record.bytes + 2 * cache_line);
    reader.offset += xdp_record_bytes(record.held);
    if (++reader.read < reader.written) {
      first.stamp = stamp_of(next_record(reader));
    } else {
      first = turns_.back();
      turns_.pop_back();
    }
    sink_top(turns_);
  }
  return true;
}

void CoreRings::release() {
  __s64 freed = 0;
  // A place is still full only if a writer that has claimed it was held up for a whole lap of the queue.
  for (; !spent_.empty() && XDP_LOAD(memory_.pool->free[blocks_freed_ % xdp_most_blocks]) == 0; ++freed) {
    spent_.back()->next = 0;
    XDP_PUBLISH(memory_.pool->free[blocks_freed_++ % xdp_most_blocks], spent_.back() - memory_.blocks.data() + 1);
    spent_.pop_back();
  }
  if (freed > 0) std::atomic_ref(memory_.pool->free_count) += freed;
}

uint64_t CoreRings::take_drops() {
  uint64_t drops = 0;
  for (const XdpCore& core : memory_.cores) drops += XDP_LOAD(core.dropped);
  return drops - std::exchange(drops_, drops);
}

}  // namespace sojourn::packet
