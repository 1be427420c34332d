#include "batch/link/messages.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace sojourn::batch {

std::optional<Level> level_of_link(Level in_force, Levels collector, Levels probe) {
  const Level level = std::min(in_force, probe.newest);
  return collector.has(level) && probe.has(level) ? std::optional(level) : std::nullopt;
}

SlotRange slots_of(const Report& report) {
  if (const auto* gap = std::get_if<Gap>(&report)) return gap->slots;
  const Slot slot = std::get<Batch>(report).header.slot;
  return {slot, slot + 1};
}

Slot due_slot(SlotRange slots) { return slots.end == latest_slot ? slots.begin : slots.end - 1; }

size_t bytes_held_by(const Report& report) {
  size_t bytes = sizeof report;
  if (const auto* batch = std::get_if<Batch>(&report)) {
    bytes += std::span(batch->header.unhealthy).size_bytes() + std::span(batch->header.hop_samples).size_bytes();
    for (const EncodedSlice& slice : batch->slices) bytes += sizeof slice + slice.bytes.size();
  }
  return bytes;
}

uint64_t digest_of(const Directory& directory) {
  const Bytes bytes = pack(link_format, directory, directory.level);
  return XXH3_64bits(bytes.data(), bytes.size()) | 1;
}

}  // namespace sojourn::batch
