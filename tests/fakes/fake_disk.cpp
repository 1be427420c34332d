#include "fakes/fake_disk.h"

#include <algorithm>

namespace sojourn::fakes {
namespace {

struct Content {
  Bytes bytes;
  size_t synced = 0;
  /// A sync of these bytes failed. They still read well, but no later sync writes them.
  std::vector<std::pair<size_t, size_t>> never_written;
  std::pair<uint64_t, uint64_t> unreadable;
};
using Files = std::map<std::string, std::shared_ptr<Content>>;

void lose_unsynced(Content& content, std::mt19937_64& random) {
  const size_t unsynced = content.bytes.size() - content.synced;
  const size_t kept = random() % 3 == 0 ? 0 : random() % (unsynced + 1);
  content.bytes.resize(content.synced + kept);
  if (kept > 0 && random() % 2 == 0) content.bytes[content.synced + random() % kept] ^= 0x55;
  content.synced = content.bytes.size();
  for (const auto& [begin, end] : std::exchange(content.never_written, {})) {
    if (begin >= content.bytes.size() || random() % 2 == 0) continue;
    std::ranges::fill(std::span(content.bytes).first(std::min(end, content.bytes.size())).subspan(begin), 0);
  }
}

Files copy_of(const Files& files) {
  Files copy;
  for (const auto& [name, content] : files) copy[name] = std::make_shared<Content>(*content);
  return copy;
}

}  // namespace

struct FakeDisk::State {
  std::mutex mutex;
  Files files;
  Files removed;                                // Since the last durable change of a name.
  std::vector<std::weak_ptr<Content>> unnamed;  // Removed before they were written, and perhaps still open.
  uint64_t capacity = uint64_t{1} << 40;
  bool failing = false;
  uint64_t bytes_read = 0;
  uint64_t bytes_written = 0;
  uint64_t reads = 0;
  std::pair<uint64_t, uint64_t> failing_reads;

  std::function<void()> watcher;

  [[nodiscard]] std::unique_lock<std::mutex> begin_change() {
    if (watcher) watcher();
    return std::unique_lock(mutex);
  }
  [[nodiscard]] uint64_t used_bytes() const {
    uint64_t used = 0;
    for (const auto& [name, content] : files) used += content->bytes.size();
    for (const auto& weak : unnamed) {
      if (const auto content = weak.lock()) used += content->bytes.size();
    }
    return used;
  }
  [[nodiscard]] uint64_t free_bytes() const { return capacity - std::min(used_bytes(), capacity); }
};

class FakeDisk::FakeFile final : public File {
 public:
  FakeFile(std::shared_ptr<State> disk, std::shared_ptr<Content> content)
      : disk_(std::move(disk)), content_(std::move(content)) {}

  Result<> append(ByteView bytes) override {
    const auto lock = disk_->begin_change();
    if (bytes.size() > disk_->free_bytes()) return fail("No space left on device");
    content_->bytes.insert(content_->bytes.end(), bytes.begin(), bytes.end());
    disk_->bytes_written += bytes.size();
    return {};
  }

  Result<> sync() override {
    const auto lock = disk_->begin_change();
    if (disk_->failing) {
      content_->never_written.emplace_back(content_->synced, content_->bytes.size());
      return fail("Input/output error");
    }
    content_->synced = content_->bytes.size();
    return {};
  }

  Result<> truncate(uint64_t size) override {
    const auto lock = disk_->begin_change();
    content_->bytes.resize(size);
    content_->synced = std::min<size_t>(content_->synced, size);
    for (auto& [begin, end] : content_->never_written) end = std::max(begin, std::min<size_t>(end, size));
    return {};
  }

  [[nodiscard]] Result<Bytes> read(uint64_t offset, size_t size) const override {
    const std::scoped_lock lock(disk_->mutex);
    if (const uint64_t read = disk_->reads++; read >= disk_->failing_reads.first && read < disk_->failing_reads.second)
      return fail("Input/output error");
    if (offset < content_->unreadable.second && offset + size > content_->unreadable.first)
      return fail("Input/output error");
    if (offset + size > content_->bytes.size()) return fail("the file ends before byte {}", offset + size);
    disk_->bytes_read += size;
    const ByteView part = ByteView(content_->bytes).subspan(offset, size);
    return Bytes(part.begin(), part.end());
  }

  [[nodiscard]] uint64_t size() const override {
    const std::scoped_lock lock(disk_->mutex);
    return content_->bytes.size();
  }

 private:
  std::shared_ptr<State> disk_;
  std::shared_ptr<Content> content_;
};

FakeDisk::FakeDisk() : state_(std::make_shared<State>()) {}

void FakeDisk::crash(std::mt19937_64& random) {
  const std::scoped_lock lock(state_->mutex);
  for (const auto& entry : state_->removed) {
    if (random() % 4 == 0) state_->files.insert(entry);
  }
  state_->removed.clear();
  state_->unnamed.clear();
  state_->files = copy_of(state_->files);
  for (const auto& [name, content] : state_->files) lose_unsynced(*content, random);
}

void FakeDisk::set_capacity(uint64_t bytes) {
  const std::scoped_lock lock(state_->mutex);
  state_->capacity = bytes;
}

void FakeDisk::fail_read_after(uint64_t good, uint64_t bad) {
  const std::scoped_lock lock(state_->mutex);
  state_->failing_reads = {state_->reads + good, state_->reads + good + bad};
}

void FakeDisk::set_unreadable(const std::string& name, uint64_t begin, uint64_t end) {
  const std::scoped_lock lock(state_->mutex);
  state_->files.at(name)->unreadable = {begin, end};
}

void FakeDisk::set_failing(bool failing) {
  const std::scoped_lock lock(state_->mutex);
  state_->failing = failing;
}

uint64_t FakeDisk::bytes_written() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->bytes_written;
}

uint64_t FakeDisk::bytes_read() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->bytes_read;
}

void FakeDisk::damage(std::mt19937_64& random, const std::function<bool(const std::string& name)>& may_hit) {
  const std::scoped_lock lock(state_->mutex);
  std::vector<std::pair<std::string, Bytes*>> candidates;
  for (const auto& [name, content] : state_->files) {
    if (!content->bytes.empty()) candidates.emplace_back(name, &content->bytes);
  }
  if (candidates.empty()) return;
  const auto& [name, bytes] = candidates[random() % candidates.size()];
  uint8_t& byte = (*bytes)[random() % bytes->size()];
  if (!may_hit || may_hit(name)) byte ^= 0xff;
}

bool FakeDisk::damage_unnamed(std::mt19937_64& random) {
  const std::scoped_lock lock(state_->mutex);
  bool is_hit = false;
  for (const auto& weak : state_->unnamed) {
    const auto content = weak.lock();
    if (!content || content->bytes.empty()) continue;
    content->bytes[random() % content->bytes.size()] ^= 0xff;
    is_hit = true;
  }
  return is_hit;
}

void FakeDisk::watch_changes(std::function<void()> watcher) { state_->watcher = std::move(watcher); }

uint64_t FakeDisk::used_bytes() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->used_bytes();
}

std::unique_ptr<FakeDisk> FakeDisk::clone() const {
  const std::scoped_lock lock(state_->mutex);
  auto copy = std::make_unique<FakeDisk>();
  copy->state_->files = copy_of(state_->files);
  copy->state_->removed = copy_of(state_->removed);
  return copy;
}

Result<std::shared_ptr<File>> FakeDisk::create(const std::string& name) {
  const auto lock = state_->begin_change();
  state_->removed.erase(name);
  return std::make_shared<FakeFile>(state_, state_->files[name] = std::make_shared<Content>());
}

Result<std::shared_ptr<File>> FakeDisk::open(const std::string& name) {
  const std::scoped_lock lock(state_->mutex);
  const auto found = state_->files.find(name);
  if (found == state_->files.end()) return fail("{}: No such file or directory", name);
  return std::make_shared<FakeFile>(state_, found->second);
}

Result<std::vector<FileInfo>> FakeDisk::list(const std::string& prefix) const {
  const std::scoped_lock lock(state_->mutex);
  std::vector<FileInfo> listed;
  for (const auto& [name, content] : state_->files) {
    if (name.starts_with(prefix)) listed.push_back({name, content->bytes.size()});
  }
  return listed;
}

Result<> FakeDisk::remove(const std::string& name) {
  const auto lock = state_->begin_change();
  auto file = state_->files.extract(name);
  if (file && file.mapped()->bytes.empty()) {
    std::erase_if(state_->unnamed, [](const auto& weak) { return weak.expired(); });
    state_->unnamed.push_back(std::exchange(file.mapped(), std::make_shared<Content>()));
  }
  state_->removed.insert(std::move(file));
  constexpr size_t most_undoable = 16;
  if (state_->removed.size() > most_undoable) state_->removed.erase(state_->removed.begin());
  return {};
}

Result<> FakeDisk::rename(const std::string& from, const std::string& to) {
  const auto lock = state_->begin_change();
  const auto moved = state_->files.extract(from);
  if (!moved) return fail("{}: No such file or directory", from);
  state_->files[to] = moved.mapped();
  state_->removed.erase(to);
  return {};
}

uint64_t FakeDisk::free_bytes() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->free_bytes();
}

}  // namespace sojourn::fakes
