#include "io/watched_disk.h"

#include <gtest/gtest.h>

#include <thread>

#include "fakes/fake_disk.h"

namespace sojourn::io {
namespace {

bool is_no_ballast(const std::string& name) { return name != "ballast"; }

TEST(WatchedDisk, DoesNotMissAFileThatIsSomeoneElses) {
  auto owned = std::make_unique<fakes::FakeDisk>();
  Disk& folder = *owned;
  or_throw(folder.create("ballast"));
  WatchedDisk disk(std::move(owned), is_no_ballast);
  or_throw(folder.remove("ballast"));
  EXPECT_EQ(disk.look_for_vanished(), std::nullopt);
}

TEST(WatchedDisk, FindsOneVanishedFileAmongMany) {
  for (const char* name : {"700", "created", "renamed"}) {
    auto owned = std::make_unique<fakes::FakeDisk>();
    fakes::FakeDisk& folder = *owned;
    for (size_t file = 0; file < 2 * WatchedDisk::files_per_look; ++file) or_throw(folder.create(std::to_string(file)));
    WatchedDisk disk(std::move(owned), is_no_ballast);
    or_throw(disk.create("created"));
    or_throw(disk.rename("1", "renamed"));
    or_throw(folder.remove(name));
    std::string found;
    for (int look = 0; look < 3; ++look) found += disk.look_for_vanished().value_or("");
    EXPECT_EQ(found, name);
  }
}

TEST(WatchedDisk, MissesNoFileThatItsOwnerRemovesDuringALook) {
  WatchedDisk disk(std::make_unique<fakes::FakeDisk>(), is_no_ballast);
  const std::jthread looker([&disk](const std::stop_token& stop) {
    while (!stop.stop_requested()) ASSERT_EQ(disk.look_for_vanished(), std::nullopt);
  });
  for (int round = 0; round < 2000; ++round) {
    or_throw(disk.create("new"));
    or_throw(disk.rename("new", "old"));
    or_throw(disk.remove("old"));
  }
  EXPECT_EQ(disk.look_for_vanished(), std::nullopt);
}

}  // namespace
}  // namespace sojourn::io
