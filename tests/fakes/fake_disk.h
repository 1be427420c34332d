// A disk in memory that loses what was not synced.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <random>

#include "base/disk.h"

namespace sojourn::fakes {

class FakeDisk final : public Disk {
 public:
  FakeDisk();

  /// As after a power loss: each file keeps a random part of its unsynced tail, perhaps garbled, and some removals are
  /// undone. Files opened before the crash no longer reach the disk.
  void crash(std::mt19937_64& random);
  /// Appends fail once the files total this many bytes.
  void set_capacity(uint64_t bytes);
  /// While set, every sync fails. What it was to write may be lost in a crash, whatever syncs succeed later.
  void set_failing(bool failing);
  /// The `bad` reads after the next `good` ones fail.
  void fail_read_after(uint64_t good, uint64_t bad = 1);
  /// Reads that touch these bytes of the file fail, until an empty range is given.
  void set_unreadable(const std::string& name, uint64_t begin = 0, uint64_t end = UINT64_MAX);
  /// Flips one byte of a random file.
  void damage(std::mt19937_64& random, const std::function<bool(const std::string& name)>& may_hit = {});
  /// Flips a byte in each file that is open and has no name. Returns whether there was one.
  bool damage_unnamed(std::mt19937_64& random);
  /// Called before each change to the disk, so that a test can cut the power in the middle of a job.
  void watch_changes(std::function<void()> watcher);
  [[nodiscard]] uint64_t used_bytes() const;
  [[nodiscard]] uint64_t bytes_read() const;
  [[nodiscard]] uint64_t bytes_written() const;
  /// A separate disk with the same content, as a backup would be.
  [[nodiscard]] std::unique_ptr<FakeDisk> clone() const;

  Result<std::shared_ptr<File>> create(const std::string& name) override;
  Result<std::shared_ptr<File>> open(const std::string& name) override;
  Result<std::vector<FileInfo>> list(const std::string& prefix) const override;
  Result<> remove(const std::string& name) override;
  Result<> rename(const std::string& from, const std::string& to) override;
  uint64_t free_bytes() const override;

 private:
  struct State;
  class FakeFile;
  std::shared_ptr<State> state_;
};

}  // namespace sojourn::fakes
