#include "io/process_memory.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <charconv>

// Null in a program without jemalloc, as under a sanitizer.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                                     size_t new_size);

namespace sojourn::io {
namespace {

class ProcessMemory final : public MemoryGauge {
 public:
  explicit ProcessMemory(int statm) : statm_(statm) {}
  ProcessMemory(ProcessMemory&&) = delete;
  ~ProcessMemory() override { close(statm_); }

  [[nodiscard]] size_t resident_bytes() const override {
    std::array<char, 128> text{};
    const std::string_view counts(text.data(), std::max<ssize_t>(pread(statm_, text.data(), text.size(), 0), 0));
    const std::string_view resident = counts.substr(counts.find(' ') + 1);
    size_t pages = 0;
    std::from_chars(resident.begin(), resident.end(), pages);
    return pages * getpagesize();
  }

  void give_back() override {
    // That number stands for all arenas.
    mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
  }

 private:
  int statm_;  // Kept open, since descriptors may run short just when memory does.
};

}  // namespace

Result<std::unique_ptr<MemoryGauge>> open_memory_gauge() {
  if (mallctl == nullptr) return nullptr;
  const int statm = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  if (statm < 0)
    return fail("cannot read /proc/self/statm to keep to the memory budget: {}",
                std::generic_category().message(errno));
  return std::make_unique<ProcessMemory>(statm);
}

}  // namespace sojourn::io
