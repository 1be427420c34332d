#pragma once

#include <algorithm>

#include "base/disk.h"

namespace sojourn {

/// A disk mostly shows damage by failing to read some sectors. Here those read as zeros, which no checksum accepts.
class Salvaged final : public File {
 public:
  explicit Salvaged(const File& file) : file_(file) {}

  Result<> append(ByteView /*bytes*/) override { return fail("a damaged file takes no writes"); }
  Result<> sync() override { return append({}); }
  Result<> truncate(uint64_t /*size*/) override { return append({}); }
  [[nodiscard]] uint64_t size() const override { return file_.size(); }
  /// Whether some sector has failed to read.
  [[nodiscard]] bool has_holes() const { return has_holes_; }

  [[nodiscard]] Result<Bytes> read(uint64_t offset, size_t size) const override {
    constexpr uint64_t sector_bytes = 4096;
    auto whole = file_.read(offset, size);
    any_read_ |= whole.has_value();
    if (whole) return whole;
    Bytes bytes(size);
    for (uint64_t at = offset, end = 0; at < offset + size; at = end) {
      end = std::min((at / sector_bytes + 1) * sector_bytes, offset + size);
      if (const auto sector = file_.read(at, end - at)) {
        std::copy(sector->begin(), sector->end(), &bytes[at - offset]);
        any_read_ = true;
      } else {
        has_holes_ = true;
      }
    }
    // If nothing reads, the fault may pass, and the file may be the last copy.
    return any_read_ ? Result<Bytes>(std::move(bytes)) : whole;
  }

 private:
  const File& file_;
  mutable bool any_read_ = false;
  mutable bool has_holes_ = false;
};

}  // namespace sojourn
