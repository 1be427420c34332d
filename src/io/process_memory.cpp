#include "io/process_memory.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <charconv>
#include <mutex>

// Null in a program without jemalloc, as under a sanitizer.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                                     size_t new_size);

namespace sojourn::io {
namespace {

constexpr size_t room_for_huge_pages = 32 << 20;
constexpr int all_arenas = 4096;

/// Zero if the allocator has nothing of that name.
template <typename T>
T ask_allocator(const std::string& name) {
  T value{};
  size_t size = sizeof value;
  mallctl(name.c_str(), &value, &size, nullptr, 0);
  return value;
}

void tell_allocator(const std::string& name, auto value) {
  mallctl(name.c_str(), nullptr, nullptr, &value, sizeof value);
}

/// Freed, and not returned to the kernel.
size_t spare_bytes() {
  tell_allocator("epoch", uint64_t{1});  // Renews its statistics.
  return ask_allocator<size_t>(fmt::format("stats.arenas.{}.pdirty", all_arenas)) * getpagesize();
}

/// Left to itself, the allocator returns freed pages within seconds. That splits the huge page around each, and soon
/// nearly all are split. So it may do that only while room is short, or after a peak.
class SparePages {
 public:
  void review(Nanos now, size_t resident_bytes, bool has_room) {
    const std::scoped_lock lock(mutex_);
    if (!has_room) returning_until_ = now + time_to_return;
    if (now < next_look_ && (has_room || !keeps_)) return;
    next_look_ = now + 1s;
    looks_with_surplus_ = spare_bytes() > std::max(resident_bytes / 3, least_surplus) ? looks_with_surplus_ + 1 : 0;
    if (looks_with_surplus_ >= looks_after_a_peak) returning_until_ = now + time_to_return;
    keeps_ = now >= returning_until_;
    // Arenas come into being as threads need them, so this is done at every look.
    const ssize_t decay_ms = keeps_ ? never : ask_allocator<ssize_t>("opt.dirty_decay_ms");
    for (unsigned arena = 0, arenas = ask_allocator<unsigned>("opt.narenas"); arena < arenas; ++arena) {
      const std::string setting = fmt::format("arena.{}.dirty_decay_ms", arena);
      if (ask_allocator<ssize_t>(setting) != decay_ms) tell_allocator(setting, decay_ms);
    }
  }

 private:
  static constexpr ssize_t never = -1;
  static constexpr size_t least_surplus = 48 << 20;
  /// Memory also swings with each second's verdicts and each large query.
  static constexpr int looks_after_a_peak = 10;
  static constexpr Nanos time_to_return = 10s;

  std::mutex mutex_;
  Nanos next_look_{};
  Nanos returning_until_{};
  int looks_with_surplus_ = 0;
  bool keeps_ = false;
};

class ProcessMemory final : public MemoryGauge {
 public:
  ProcessMemory(int statm, size_t tight_bytes, std::function<Nanos()> now)
      : statm_(statm), tight_bytes_(tight_bytes), now_(std::move(now)) {}
  ProcessMemory(ProcessMemory&&) = delete;
  ~ProcessMemory() override { close(statm_); }

  [[nodiscard]] size_t resident_bytes() const override {
    std::array<char, 128> text{};
    const std::string_view counts(text.data(), std::max<ssize_t>(pread(statm_, text.data(), text.size(), 0), 0));
    const std::string_view resident = counts.substr(counts.find(' ') + 1);
    size_t pages = 0;
    std::from_chars(resident.begin(), resident.end(), pages);
    const size_t bytes = pages * getpagesize();
    const bool has_room = bytes + room_for_huge_pages < tight_bytes_ || saving == Saving::none;
    if (has_room) set_tight(false);
    spare_pages_.review(now_(), bytes, has_room);
    return bytes;
  }

  void give_back() override {
    mallctl(fmt::format("arena.{}.purge", all_arenas).c_str(), nullptr, nullptr, nullptr, 0);
    if (resident_bytes() > tight_bytes_) set_tight(true);
  }

 private:
  void set_tight(bool tight) const {
    if (is_tight_.exchange(tight) != tight) prctl(PR_SET_THP_DISABLE, tight ? 1UL : 0UL, 0UL, 0UL, 0UL);
  }

  int statm_;  // Kept open, since descriptors may run short just when memory does.
  size_t tight_bytes_;
  std::function<Nanos()> now_;
  mutable SparePages spare_pages_;
  mutable std::atomic<bool> is_tight_ = false;
};

}  // namespace

Result<std::unique_ptr<MemoryGauge>> open_memory_gauge(size_t tight_bytes, std::function<Nanos()> now) {
  if (mallctl == nullptr) return nullptr;
  const int statm = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  if (statm < 0)
    return fail("cannot read /proc/self/statm to keep to the memory budget: {}",
                std::generic_category().message(errno));
  return std::make_unique<ProcessMemory>(statm, tight_bytes, std::move(now));
}

}  // namespace sojourn::io
