#include "io/process_memory.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <charconv>

// Null in a program without jemalloc, as under a sanitizer.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                                     size_t new_size);

namespace sojourn::io {
namespace {

constexpr size_t room_for_huge_pages = 32 << 20;

class ProcessMemory final : public MemoryGauge {
 public:
  ProcessMemory(int statm, size_t tight_bytes) : statm_(statm), tight_bytes_(tight_bytes) {}
  ProcessMemory(ProcessMemory&&) = delete;
  ~ProcessMemory() override { close(statm_); }

  [[nodiscard]] size_t resident_bytes() const override {
    std::array<char, 128> text{};
    const std::string_view counts(text.data(), std::max<ssize_t>(pread(statm_, text.data(), text.size(), 0), 0));
    const std::string_view resident = counts.substr(counts.find(' ') + 1);
    size_t pages = 0;
    std::from_chars(resident.begin(), resident.end(), pages);
    const size_t bytes = pages * getpagesize();
    if (bytes + room_for_huge_pages < tight_bytes_) set_tight(false);
    return bytes;
  }

  void give_back() override {
    // That number stands for all arenas.
    mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
    if (resident_bytes() > tight_bytes_) set_tight(true);
  }

 private:
  void set_tight(bool tight) const {
    if (is_tight_.exchange(tight) != tight) prctl(PR_SET_THP_DISABLE, tight ? 1UL : 0UL, 0UL, 0UL, 0UL);
  }

  int statm_;  // Kept open, since descriptors may run short just when memory does.
  size_t tight_bytes_;
  mutable std::atomic<bool> is_tight_ = false;
};

}  // namespace

Result<std::unique_ptr<MemoryGauge>> open_memory_gauge(size_t tight_bytes) {
  if (mallctl == nullptr) return nullptr;
  const int statm = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  if (statm < 0)
    return fail("cannot read /proc/self/statm to keep to the memory budget: {}",
                std::generic_category().message(errno));
  return std::make_unique<ProcessMemory>(statm, tight_bytes);
}

}  // namespace sojourn::io
