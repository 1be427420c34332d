// A folder of append-only files, as handed to logic. Calls block, so a loop's thread offloads them.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace sojourn {

/// One thread may write while others read. An open file stays readable after it is removed.
class File {
 public:
  virtual ~File() = default;

  /// After a failure, such as a full disk, the file has its old size.
  [[nodiscard]] virtual Result<> append(ByteView bytes) = 0;
  /// A crash may keep any part of what was appended since the last sync, with garbage in it. After a failure the same
  /// holds for good: write those bytes again elsewhere.
  [[nodiscard]] virtual Result<> sync() = 0;
  [[nodiscard]] virtual Result<> truncate(uint64_t size) = 0;
  /// Fails unless all `size` bytes are there.
  [[nodiscard]] virtual Result<Bytes> read(uint64_t offset, size_t size) const = 0;
  [[nodiscard]] virtual uint64_t size() const = 0;
};

struct FileInfo {
  std::string name;
  uint64_t size = 0;
};

/// Any thread may call. Names may hold '/', and folders come into being as needed.
class Disk {
 public:
  virtual ~Disk() = default;

  /// Makes an empty file, replacing any of that name. The name is durable on return.
  [[nodiscard]] virtual Result<std::shared_ptr<File>> create(const std::string& name) = 0;
  [[nodiscard]] virtual Result<std::shared_ptr<File>> open(const std::string& name) = 0;
  /// The files whose names start with `prefix`, in order of name.
  [[nodiscard]] virtual Result<std::vector<FileInfo>> list(const std::string& prefix) const = 0;
  /// Succeeds if the file is already gone. A crash may undo it.
  [[nodiscard]] virtual Result<> remove(const std::string& name) = 0;
  /// Atomic, and durable on return.
  [[nodiscard]] virtual Result<> rename(const std::string& from, const std::string& to) = 0;
  [[nodiscard]] virtual uint64_t free_bytes() const = 0;
};

}  // namespace sojourn
