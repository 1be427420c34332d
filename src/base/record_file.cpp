#include "base/record_file.h"

#include <xxh_x86dispatch.h>

#include <algorithm>

namespace sojourn {
namespace {

struct RecordHeader {
  uint32_t payload_size = 0;
  uint32_t size_check = 0;  // Lets a scan find the next record after damage without hashing at every byte.
  uint64_t payload_check = 0;
};
static_assert(sizeof(RecordHeader) == record_header_bytes);

constexpr uint32_t check_of_size(uint32_t size) { return (size * 0x9e3779b1U) ^ 0x316a6f53U; }
uint64_t check_of_payload(ByteView payload) { return XXH3_64bits_dispatch(payload.data(), payload.size()); }

bool is_intact(ByteView record) {
  ByteReader in(record);
  const auto header = in.fixed<RecordHeader>();
  return !in.failed() && header.payload_size == in.rest().size() &&
         header.size_check == check_of_size(header.payload_size) && header.payload_check == check_of_payload(in.rest());
}

/// Reads a file forwards in large pieces.
class ReadAhead {
 public:
  explicit ReadAhead(const File& file) : file_(file) {}

  Result<ByteView> at(uint64_t offset, size_t size) {
    if (offset + size > start_ + held_.size()) {
      constexpr size_t piece = 1 << 20;
      auto bytes = file_.read(offset, std::min<uint64_t>(std::max(size, piece), file_.size() - offset));
      SOJOURN_TRY(bytes);
      held_ = std::move(*bytes);
      start_ = offset;
    }
    return ByteView(held_).subspan(offset - start_, size);
  }

 private:
  const File& file_;
  Bytes held_;
  uint64_t start_ = 0;
};

}  // namespace

void frame_record(ByteWriter& out, ByteView payload) {
  frame_record(out, [&] { out.raw(payload); });
}

void frame_record(ByteWriter& out, const std::function<void()>& write) {
  const size_t start = out.view().size();
  out.fixed(RecordHeader{});
  write();
  const ByteView payload = out.view().subspan(start + record_header_bytes);
  const auto size = static_cast<uint32_t>(payload.size());
  out.overwrite(start, RecordHeader{size, check_of_size(size), check_of_payload(payload)});
}

Result<SharedBytes> read_record(const File& file, Extent extent) {
  auto bytes = file.read(extent.offset, extent.size);
  SOJOURN_TRY(bytes);
  if (!is_intact(*bytes)) return fail(Error{fmt::format("the record at byte {} is damaged", extent.offset), true});
  const SharedBytes record(std::move(*bytes));
  return record.share(record.view().subspan(record_header_bytes));
}

Result<Scan> scan_records(const File& file, const std::function<void(Extent, ByteView)>& visit) {
  Scan scan;
  ReadAhead reader(file);
  const uint64_t end = file.size();
  for (uint64_t offset = 0; offset + record_header_bytes <= end;) {
    const auto start = reader.at(offset, record_header_bytes);
    SOJOURN_TRY(start);
    const auto header = ByteReader(*start).fixed<RecordHeader>();
    const uint64_t size = record_header_bytes + header.payload_size;
    if (header.size_check == check_of_size(header.payload_size) && offset + size <= end) {
      const auto record = reader.at(offset, size);
      SOJOURN_TRY(record);
      if (is_intact(*record)) {
        visit({offset, static_cast<uint32_t>(size)}, record->subspan(record_header_bytes));
        scan.damaged_bytes += offset - scan.intact_end;
        offset += size;
        scan.intact_end = offset;
        continue;
      }
    }
    ++offset;
  }
  return scan;
}

Result<> save_whole(Disk& disk, const std::string& name, ByteView payload) {
  const std::string draft = name + ".new";
  const auto file = disk.create(draft);
  SOJOURN_TRY(file);
  ByteWriter out;
  frame_record(out, payload);
  SOJOURN_TRY((*file)->append(out.view()));
  SOJOURN_TRY((*file)->sync());
  return disk.rename(draft, name);
}

Result<std::optional<SharedBytes>> load_whole(Disk& disk, const std::string& name) {
  const auto listed = disk.list(name);
  SOJOURN_TRY(listed);
  if (listed->empty() || listed->front().name != name) return std::nullopt;
  const auto file = disk.open(name);
  SOJOURN_TRY(file);
  auto payload = read_record(**file, {0, static_cast<uint32_t>((*file)->size())});
  if (!payload) return fail(Error{fmt::format("{}: {}", name, payload.error().message), payload.error().is_damage});
  return std::move(*payload);
}

}  // namespace sojourn
