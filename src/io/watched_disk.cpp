#include "io/watched_disk.h"

#include <algorithm>

namespace sojourn::io {

WatchedDisk::WatchedDisk(std::unique_ptr<Disk> disk, Filter matters)
    : disk_(std::move(disk)), matters_(std::move(matters)) {
  for (const FileInfo& file : disk_->list("").value_or(std::vector<FileInfo>())) watch(file.name);
}

void WatchedDisk::watch(const std::string& name) {
  if (!matters_(name)) return;
  const std::scoped_lock lock(mutex_);
  files_[name] = ++serials_;
}

void WatchedDisk::forget(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  files_.erase(name);
}

Result<std::shared_ptr<File>> WatchedDisk::create(const std::string& name) {
  forget(name);
  auto file = disk_->create(name);
  if (file) watch(name);
  return file;
}

Result<> WatchedDisk::remove(const std::string& name) {
  forget(name);
  return disk_->remove(name);
}

Result<> WatchedDisk::rename(const std::string& from, const std::string& to) {
  forget(from);
  return disk_->rename(from, to).map([&] { watch(to); });
}

std::optional<std::string> WatchedDisk::look_for_vanished() {
  std::vector<std::pair<std::string, uint64_t>> chosen;
  {
    const std::scoped_lock lock(mutex_);
    const size_t stride = files_.size() / files_per_look + 1;
    size_t position = ++looks_;
    std::ranges::copy_if(files_, std::back_inserter(chosen), [&](const auto&) { return position++ % stride == 0; });
  }
  for (const auto& [name, serial] : chosen) {
    if (disk_->open(name)) continue;
    const auto listed = disk_->list(name);
    if (!listed || std::ranges::count(*listed, name, &FileInfo::name) > 0) continue;
    const std::scoped_lock lock(mutex_);
    if (const auto found = files_.find(name); found != files_.end() && found->second == serial) return name;
  }
  return std::nullopt;
}

}  // namespace sojourn::io
