#include "io/process_memory.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                                     size_t new_size);

namespace sojourn::io {
namespace {

struct ProcessMemoryTest : testing::Test {
  void SetUp() override {
    if (mallctl == nullptr) GTEST_SKIP() << "a sanitizer brings its own allocator";
    gauge = or_throw(open_memory_gauge(SIZE_MAX));
    gauge->give_back();
    tight_bytes = gauge->resident_bytes() + (size_t{200} << 20);
    gauge = or_throw(open_memory_gauge(tight_bytes, [this] { return now; }));
  }

  /// Reads the gauge each second meanwhile.
  bool keeps_freed_pages_after(Nanos time) {
    std::ignore = gauge->resident_bytes();
    for (; time > 0s; time -= 1s) {
      now += 1s;
      std::ignore = gauge->resident_bytes();
    }
    ssize_t decay_ms = 0;
    size_t size = sizeof decay_ms;
    mallctl("arena.0.dirty_decay_ms", &decay_ms, &size, nullptr, 0);
    return decay_ms < 0;
  }

  Nanos now = 1h;
  size_t tight_bytes = 0;
  std::unique_ptr<MemoryGauge> gauge;
};

TEST_F(ProcessMemoryTest, KeepsFreedPagesOnlyWhileThereIsRoom) {
  EXPECT_TRUE(keeps_freed_pages_after(30s));
  std::vector<Bytes> held;
  while (keeps_freed_pages_after(0s)) {
    ASSERT_LT(gauge->resident_bytes(), tight_bytes);
    held.emplace_back(1 << 20, 1);
  }
  held.emplace_back(16 << 20, 1);
  EXPECT_FALSE(keeps_freed_pages_after(30s));
  held.clear();
  gauge->give_back();
  EXPECT_FALSE(keeps_freed_pages_after(2s));
  EXPECT_TRUE(keeps_freed_pages_after(30s));
}

TEST_F(ProcessMemoryTest, KeepsFreedPagesWithNoRoomWhileTimeIsShort) {
  gauge = or_throw(open_memory_gauge(0, [this] { return now; }));
  EXPECT_FALSE(keeps_freed_pages_after(30s));
  gauge->saving = Saving::none;
  EXPECT_TRUE(keeps_freed_pages_after(30s));
}

TEST_F(ProcessMemoryTest, LetsGoOfWhatAPeakLeftBehind) {
  EXPECT_TRUE(keeps_freed_pages_after(0s));
  std::vector<Bytes> held(128, Bytes(1 << 20, 1));
  EXPECT_TRUE(keeps_freed_pages_after(30s));
  held.clear();
  EXPECT_TRUE(keeps_freed_pages_after(3s)) << "it may be needed again";
  EXPECT_FALSE(keeps_freed_pages_after(10s));
  gauge->give_back();
  EXPECT_TRUE(keeps_freed_pages_after(30s));
}

}  // namespace
}  // namespace sojourn::io
