// The settled segments of one direction's second, from when they are judged until a block has them.
//
// A verdict takes several times the room of its sheets, and may have to wait out an outage of etcd. So it is encoded at
// once, and can then be moved to a file. Readers and the block take the same sheets.
#pragma once

#include <mutex>

#include "base/record_file.h"
#include "results/sheet.h"

namespace sojourn::store {

/// It never changes, so any thread may read it.
class SettledRows {
 public:
  /// Takes the verdict's settled segments. `counted` is what the metrics need of them.
  SettledRows(const match::Verdict& verdict, const match::Verdict& counted, Level level);

  [[nodiscard]] Second time() const { return time_; }
  [[nodiscard]] const std::string& src_site() const { return src_site_; }
  [[nodiscard]] const std::string& dst_site() const { return dst_site_; }
  [[nodiscard]] results::Segments segments() const { return segments_; }
  /// Those of segments() that had traffic.
  [[nodiscard]] results::Segments with_entries() const { return with_entries_; }
  /// Wherever they are.
  [[nodiscard]] size_t encoded_bytes() const { return ends_.back(); }
  [[nodiscard]] bool is_in_memory() const { return !file_; }

  /// These two block if it is in a file.
  [[nodiscard]] Result<std::vector<results::Sheet>> sheets(results::RowKind kind) const;
  [[nodiscard]] Result<match::Verdict> counted() const;

 private:
  friend class SpillFiles;

  [[nodiscard]] Result<SharedBytes> record(size_t index) const;

  Second time_;
  std::string src_site_;
  std::string dst_site_;
  results::Segments segments_ = 0;
  results::Segments with_entries_ = 0;
  std::array<uint32_t, 3> ends_{};  // Of its records: one for each kind of row, and then `counted`.
  SharedBytes records_;
  std::shared_ptr<const File> file_;
  uint64_t offset_ = 0;
};

using SettledRowsPtr = std::shared_ptr<const SettledRows>;

/// Files with no name, each of which is freed with the last rows in it. They are never synced: what a crash or a bad
/// sector takes is judged again, since input is kept until its rows are final. Any thread may call.
class SpillFiles {
 public:
  explicit SpillFiles(Disk& disk);

  /// Gives a copy that reads from a file. Blocks.
  [[nodiscard]] Result<SettledRowsPtr> spill(const SettledRows& rows);

 private:
  Disk& disk_;
  std::mutex mutex_;
  std::weak_ptr<File> current_;
};

}  // namespace sojourn::store
