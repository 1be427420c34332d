#include "store/segment.h"

namespace sojourn::store {
namespace {
constexpr Format format{"a saved batch", 1};
}

Result<SegmentIndex> SegmentIndex::read(Disk& disk, const std::string& name) {
  const auto file = disk.open(name);
  SOJOURN_TRY(file);
  SegmentIndex index{*file, {}, false};
  Result<> known_version;
  const auto scan = scan_records(**file, [&](Extent extent, ByteView payload) {
    if (const auto part = unpack<Part>(format, payload)) {
      index.entries.emplace(part->id, SegmentEntry{part->shards, extent});
    } else {
      known_version = fail("{}: {}", name, part.error().message);
    }
  });
  SOJOURN_TRY(known_version);
  index.damaged = !scan || scan->damaged_bytes > 0 || scan->intact_end < (*file)->size();
  return index;
}

Result<std::multimap<BatchId, SegmentEntry>> write_parts(File& file, std::span<const Part> parts) {
  constexpr size_t most_overhead_bytes = 64;
  size_t bytes = 0;
  for (const Part& part : parts) bytes += part.encoded.size() + most_overhead_bytes;
  ByteWriter out;
  out.reserve(bytes);
  std::multimap<BatchId, SegmentEntry> entries;
  const uint64_t start = file.size();
  for (const Part& part : parts) {
    const size_t before = out.view().size();
    frame_record(out, pack(format, part));
    const Extent extent{start + before, static_cast<uint32_t>(out.view().size() - before)};
    entries.emplace(part.id, SegmentEntry{part.shards, extent});
  }
  SOJOURN_TRY(file.append(out.view()));
  return entries;
}

Result<batch::Batch> read_part(const File& file, Extent extent) {
  const auto payload = read_record(file, extent);
  SOJOURN_TRY(payload);
  return unpack<Part>(format, *payload).and_then(decode_part);
}

Result<batch::Batch> decode_part(const Part& part) {
  auto report = batch::decode_report(part.encoded);
  SOJOURN_TRY(report);
  if (auto* batch = std::get_if<batch::Batch>(&*report)) return std::move(*batch);
  return fail("a saved batch holds a gap");
}

}  // namespace sojourn::store
