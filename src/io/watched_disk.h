// Notices files that someone else has removed from a folder while it is in use.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "base/disk.h"

namespace sojourn::io {

/// Passes every call on, and keeps the names of the files that should be there.
class WatchedDisk final : public Disk {
 public:
  /// A look tries about this many files, spread over all, and the next look tries their neighbours.
  static constexpr size_t files_per_look = 512;

  using Filter = std::function<bool(const std::string& name)>;

  /// Watches only the files that `matters` holds for.
  WatchedDisk(std::unique_ptr<Disk> disk, Filter matters);

  /// The name of a file that is gone, though no call removed it. One that merely fails to open is not gone.
  [[nodiscard]] std::optional<std::string> look_for_vanished();

  [[nodiscard]] Result<std::shared_ptr<File>> create(const std::string& name) override;
  [[nodiscard]] Result<std::shared_ptr<File>> open(const std::string& name) override { return disk_->open(name); }
  [[nodiscard]] Result<std::vector<FileInfo>> list(const std::string& prefix) const override {
    return disk_->list(prefix);
  }
  [[nodiscard]] Result<> remove(const std::string& name) override;
  [[nodiscard]] Result<> rename(const std::string& from, const std::string& to) override;
  [[nodiscard]] uint64_t free_bytes() const override { return disk_->free_bytes(); }

 private:
  void watch(const std::string& name);
  void forget(const std::string& name);

  std::unique_ptr<Disk> disk_;
  Filter matters_;
  std::mutex mutex_;  // Guards the rest. Never held while the disk works.
  /// With a serial number, which tells a file from a later one of the same name.
  std::map<std::string, uint64_t> files_;
  uint64_t serials_ = 0;
  size_t looks_ = 0;
};

}  // namespace sojourn::io
