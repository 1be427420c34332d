#include "io/folder_disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <mutex>

#include "base/descriptor.h"

namespace sojourn::io {
namespace {

namespace fs = std::filesystem;

// A file whose inode is damaged can be neither opened, removed nor replaced. Its name is then marked by an empty file
// beside it, and stands for another file for good, even if a repair of the file system brings the old content back.
// So it is with a folder.
constexpr std::string_view mark_ending = ".refused";
constexpr std::string_view stand_in_ending = ".instead";

auto fail_to(std::string_view verb, const fs::path& path, std::error_code error = {errno, std::generic_category()}) {
  return fail("cannot {} {}: {}", verb, path.string(), error.message());
}

Descriptor open_path(const fs::path& path, int flags) {
  return Descriptor(::open(path.c_str(), flags | O_CLOEXEC, 0640));
}

Result<> sync_folder(const fs::path& folder) {
  const Descriptor descriptor = open_path(folder, O_RDONLY | O_DIRECTORY);
  if (!descriptor || ::fsync(descriptor.get()) != 0) return fail_to("sync", folder);
  return {};
}

Result<> create_folders_durably(const fs::path& folder) {
  std::error_code error;
  if (fs::is_directory(folder, error)) return {};
  SOJOURN_TRY(create_folders_durably(folder.parent_path()));
  fs::create_directory(folder, error);
  if (error) return fail_to("create the folder", folder, error);
  return sync_folder(folder.parent_path());
}

bool is_there(const fs::path& path) { return ::access(path.c_str(), F_OK) == 0; }

/// By the file system's own checks. Any other error may pass.
bool has_damaged_inode(const fs::path& path) { return !is_there(path) && (errno == EBADMSG || errno == EUCLEAN); }

/// The stand-in begins as a sector of zeros, which every reader takes for damage. A missing file could go unnoticed.
/// A folder's stand-in begins with one such file.
Result<> make_stand_in(const fs::path& stand_in, const fs::path& mark, bool is_folder) {
  constexpr off_t sector_bytes = 4096;
  const fs::path file = is_folder ? stand_in / lost_folder_note : stand_in;
  SOJOURN_TRY(create_folders_durably(file.parent_path()));
  const Descriptor zeros = open_path(file, O_RDWR | O_CREAT | O_TRUNC);
  if (!zeros || ::ftruncate(zeros.get(), sector_bytes) != 0 || ::fsync(zeros.get()) != 0)
    return fail_to("create", file);
  SOJOURN_TRY(sync_folder(file.parent_path()));
  if (!open_path(mark, O_RDWR | O_CREAT)) return fail_to("create", mark);
  return sync_folder(mark.parent_path());
}

class FolderFile final : public File {
 public:
  FolderFile(fs::path path, Descriptor descriptor)
      : path_(std::move(path)),
        descriptor_(std::move(descriptor)),
        size_(std::max<off_t>(::lseek(descriptor_.get(), 0, SEEK_END), 0)) {}

  Result<> append(ByteView bytes) override {
    uint64_t end = size_;
    while (!bytes.empty()) {
      const ssize_t written = ::pwrite(descriptor_.get(), bytes.data(), bytes.size(), static_cast<off_t>(end));
      if (written < 0 && errno == EINTR) continue;
      if (written < 0) {
        auto failure = fail_to("write", path_);
        std::ignore = truncate(size_);  // Should this fail too, the next append overwrites the stray bytes.
        return failure;
      }
      bytes = bytes.subspan(written);
      end += written;
    }
    size_ = end;
    return {};
  }

  Result<> sync() override {
    if (::fdatasync(descriptor_.get()) != 0) return fail_to("sync", path_);
    return {};
  }

  Result<> truncate(uint64_t size) override {
    if (::ftruncate(descriptor_.get(), static_cast<off_t>(size)) != 0) return fail_to("truncate", path_);
    size_ = size;
    return {};
  }

  [[nodiscard]] Result<Bytes> read(uint64_t offset, size_t size) const override {
    const auto cut_short = [&] { return fail("{} ends before byte {}", path_.string(), offset + size); };
    if (const uint64_t end = size_; offset > end || size > end - offset) return cut_short();
    Bytes bytes(size);
    for (size_t done = 0; done < size;) {
      const ssize_t got = ::pread(descriptor_.get(), &bytes[done], size - done, static_cast<off_t>(offset + done));
      if (got < 0 && errno == EINTR) continue;
      if (got < 0) return fail_to("read", path_);
      if (got == 0) return cut_short();
      done += got;
    }
    return bytes;
  }

  [[nodiscard]] uint64_t size() const override { return size_; }

 private:
  fs::path path_;
  Descriptor descriptor_;
  std::atomic<uint64_t> size_;
};

class FolderDisk final : public Disk {
 public:
  FolderDisk(fs::path folder, Descriptor lock) : folder_(std::move(folder)), lock_(std::move(lock)) {}

  Result<std::shared_ptr<File>> create(const std::string& name) override {
    const auto found = path_of(name);
    SOJOURN_TRY(found);
    const fs::path& path = *found;
    SOJOURN_TRY(create_folders_durably(path.parent_path()));
    SOJOURN_TRY(remove(name));  // Not truncated, so that readers of the old file keep its content.
    Descriptor descriptor = open_path(path, O_RDWR | O_CREAT | O_EXCL);
    if (!descriptor) return fail_to("create", path);
    SOJOURN_TRY(sync_folder(path.parent_path()));
    return std::make_shared<FolderFile>(path, std::move(descriptor));
  }

  Result<std::shared_ptr<File>> open(const std::string& name) override {
    const auto path = path_of(name);
    SOJOURN_TRY(path);
    Descriptor descriptor = open_path(*path, O_RDWR);
    if (!descriptor) return fail_to("open", *path);
    return std::make_shared<FolderFile>(*path, std::move(descriptor));
  }

  [[nodiscard]] Result<std::vector<FileInfo>> list(const std::string& prefix) const override {
    std::vector<FileInfo> files;
    const size_t slash = prefix.rfind('/');
    const std::string subfolder = slash == std::string::npos ? "" : prefix.substr(0, slash + 1);
    SOJOURN_TRY(
        folder_of(subfolder).and_then([&](const fs::path& path) { return collect(path, subfolder, prefix, files); }));
    std::ranges::sort(files, {}, &FileInfo::name);
    // A file that is refused and its stand-in give the same name.
    files.erase(std::ranges::unique(files, {}, &FileInfo::name).begin(), files.end());
    return files;
  }

  Result<> remove(const std::string& name) override {
    const auto path = path_of(name);
    SOJOURN_TRY(path);
    if (::unlink(path->c_str()) != 0 && errno != ENOENT) return fail_to("remove", *path);
    return {};
  }

  Result<> rename(const std::string& from, const std::string& to) override {
    const auto source = path_of(from);
    SOJOURN_TRY(source);
    const auto target = path_of(to);
    SOJOURN_TRY(target);
    SOJOURN_TRY(create_folders_durably(target->parent_path()));
    if (::rename(source->c_str(), target->c_str()) != 0) return fail_to("rename", *source);
    if (source->parent_path() != target->parent_path()) SOJOURN_TRY(sync_folder(source->parent_path()));
    return sync_folder(target->parent_path());
  }

  [[nodiscard]] uint64_t free_bytes() const override {
    std::error_code error;
    const fs::space_info space = fs::space(folder_, error);
    return error ? 0 : space.available;
  }

 private:
  /// Where the file of that name is, or would be.
  Result<fs::path> path_of(const std::string& name) const {
    return folder_of(name).and_then(
        [&](const fs::path& folder) { return in_use(folder / fs::path(name).filename(), false); });
  }

  Result<fs::path> folder_of(const std::string& name) const {
    Result<fs::path> folder = folder_;
    for (const fs::path& part : fs::path(name).parent_path())
      folder = folder.and_then([&](const fs::path& parent) { return in_use(parent / part, true); });
    return folder;
  }

  /// The path itself, or its stand-in.
  Result<fs::path> in_use(const fs::path& path, bool is_folder) const {
    const fs::path mark = fs::path(path) += mark_ending;
    if (!is_there(mark) && !has_damaged_inode(path)) return path;
    fs::path stand_in = fs::path(path) += stand_in_ending;
    const std::scoped_lock lock(marking_);
    if (is_there(mark)) return stand_in;
    SOJOURN_TRY(make_stand_in(stand_in, mark, is_folder));
    spdlog::error("the file system refuses {}, so its content counts as lost; check the disk", path.string());
    return stand_in;
  }

  static Result<> collect_file(const fs::path& path, const std::string& name, std::vector<FileInfo>& files) {
    std::error_code error;
    if (const uint64_t size = fs::file_size(path, error); !error) {
      files.push_back({name, size});
    } else if (error != std::errc::no_such_file_or_directory && error != std::errc::not_supported) {
      return fail_to("examine", path, error);  // It has not vanished, and is no pipe or socket.
    }
    return {};
  }

  /// `subfolder` is the name of `folder`. It is empty or ends in '/'.
  Result<> collect(const fs::path& folder, const std::string& subfolder, const std::string& prefix,
                   std::vector<FileInfo>& files) const {
    std::error_code error;
    for (fs::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
      std::string leaf = entry->path().filename().string();
      if (leaf.ends_with(stand_in_ending)) leaf.resize(leaf.size() - stand_in_ending.size());
      const std::string name = subfolder + leaf;
      if (!name.starts_with(prefix) || name == "lost+found" || name.ends_with(mark_ending)) continue;
      std::error_code unknown;
      const bool is_folder = entry->is_directory(unknown);
      const auto path = in_use(folder / leaf, is_folder);
      SOJOURN_TRY(path);
      SOJOURN_TRY(is_folder ? collect(*path, name + '/', prefix, files) : collect_file(*path, name, files));
    }
    if (error && error != std::errc::no_such_file_or_directory) return fail_to("list", folder, error);
    return {};
  }

  fs::path folder_;
  Descriptor lock_;
  mutable std::mutex marking_;
};

}  // namespace

Result<std::unique_ptr<Disk>> open_folder(const fs::path& folder) {
  if (folder.empty()) return fail("the data folder has no name");
  std::signal(SIGXFSZ, SIG_IGN);  // A limit on file size is then a failed write, as a full disk is.
  const fs::path absolute = fs::absolute(folder);
  SOJOURN_TRY(create_folders_durably(absolute));
  // The folder itself is locked, so that emptying it cannot remove the lock.
  Descriptor lock = open_path(absolute, O_RDONLY | O_DIRECTORY);
  if (!lock) return fail_to("open", absolute);
  if (::access(absolute.c_str(), W_OK) != 0) return fail_to("write to", absolute);
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) return fail("{} is in use by another process", absolute.string());
    return fail_to("lock", absolute);
  }
  return std::make_unique<FolderDisk>(absolute, std::move(lock));
}

}  // namespace sojourn::io
