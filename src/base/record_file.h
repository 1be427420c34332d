// Checksummed records in a file: the framing of the spool and of every collector file (docs/formats/encoding.md).
#pragma once

#include <functional>
#include <optional>

#include "base/codec.h"
#include "base/disk.h"

namespace sojourn {

inline constexpr size_t record_header_bytes = 16;

/// Where a record lies, its header included.
struct Extent {
  uint64_t offset = 0;
  uint32_t size = 0;
};

/// Adds one record to `out`, which the caller then appends to a file.
void frame_record(ByteWriter& out, ByteView payload);
/// The same with no copy, for the payload that `write` adds to `out`.
void frame_record(ByteWriter& out, const std::function<void()>& write);

/// The payload of the record at `extent`, or an error, which says whether the record is damaged.
[[nodiscard]] Result<SharedBytes> read_record(const File& file, Extent extent);

struct Scan {
  uint64_t intact_end = 0;     ///< The end of the last intact record. What follows is a torn write, or damage.
  uint64_t damaged_bytes = 0;  ///< Skipped between intact records.
};

/// Visits every intact record in order, and steps over damage. The payload is valid during the visit.
[[nodiscard]] Result<Scan> scan_records(const File& file, const std::function<void(Extent, ByteView)>& visit);

/// Replaces a small file with one record, atomically and durably.
[[nodiscard]] Result<> save_whole(Disk& disk, const std::string& name, ByteView payload);
/// What save_whole() wrote, or nothing if there is no such file.
[[nodiscard]] Result<std::optional<SharedBytes>> load_whole(Disk& disk, const std::string& name);

}  // namespace sojourn
