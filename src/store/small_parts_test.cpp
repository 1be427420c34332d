#include "store/small_parts.h"

#include <gtest/gtest.h>

#include <numeric>

#include "fakes/fake_disk.h"

namespace sojourn::store {
namespace {

TEST(SmallParts, AreReadOnceUntilOthersTakeTheirRoom) {
  constexpr uint32_t largest = SmallParts::largest_bytes;
  fakes::FakeDisk disk;
  const auto file = or_throw(disk.create("segment"));
  Bytes content(size_t{2} * largest);
  std::iota(content.begin(), content.end(), 0);
  or_throw(file->append(content));
  SmallParts parts;
  const auto view = parts.view(file, {10, 100}, 0);
  disk.fail_read_after(0);
  EXPECT_FALSE(view->read(20, 2));
  const uint64_t before = disk.bytes_read();
  EXPECT_EQ(or_throw(view->read(20, 2)), (Bytes{20, 21}));
  EXPECT_EQ(or_throw(view->read(108, 2)), (Bytes{108, 109}));
  EXPECT_EQ(disk.bytes_read() - before, 100);
  EXPECT_EQ(or_throw(view->read(109, 2)), (Bytes{109, 110}));

  or_throw(parts.view(file, {0, largest}, SmallParts::kept_slots + 1)->read(0, 1));
  const uint64_t after = disk.bytes_read();
  EXPECT_EQ(or_throw(view->read(20, 2)), (Bytes{20, 21}));
  EXPECT_EQ(or_throw(parts.view(file, {0, largest + 1}, 0)->read(7, 1)), Bytes{7});
  EXPECT_EQ(disk.bytes_read() - after, 101);
}

}  // namespace
}  // namespace sojourn::store
