#include "io/folder_disk.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include "io/replace_file.h"
#include "io/scratch_folder_test.h"

namespace sojourn::io {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Result<> with_files_of_at_most(rlim_t bytes, const std::function<Result<>()>& action) {
  rlimit usual{};
  ::getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{bytes, usual.rlim_max};
  ::setrlimit(RLIMIT_FSIZE, &tight);
  Result<> outcome = action();
  ::setrlimit(RLIMIT_FSIZE, &usual);
  return outcome;
}

class FolderDiskTest : public testing::Test {
 protected:
  std::shared_ptr<File> write(const std::string& name, std::string_view text) {
    auto file = or_throw(disk->create(name));
    or_throw(file->append(bytes_of(text)));
    return file;
  }
  std::vector<std::string> list(const std::string& prefix) {
    std::vector<std::string> names;
    for (const FileInfo& file : or_throw(disk->list(prefix)))
      names.push_back(fmt::format("{}:{}", file.name, file.size));
    return names;
  }

  ScratchFolder scratch;
  std::unique_ptr<Disk> disk = or_throw(open_folder(scratch.path / "a/data/"));
};

TEST_F(FolderDiskTest, ListsByPrefixAcrossFolders) {
  write("spool/2", "ab");
  write("spool/1", "a");
  write("spare", "abc");
  or_throw(disk->rename("spare", "x/y/z"));
  EXPECT_THAT(list(""), ElementsAre("spool/1:1", "spool/2:2", "x/y/z:3"));
  EXPECT_THAT(list("sp"), ElementsAre("spool/1:1", "spool/2:2"));
  EXPECT_THAT(list("spool/2"), ElementsAre("spool/2:2"));
  EXPECT_THAT(list("absent/"), ElementsAre());
}

TEST_F(FolderDiskTest, DoesNotTakeAFileThatItCannotExamineForAbsent) {
  std::filesystem::create_symlink("loop", scratch.path / "a/data/loop");
  const auto listed = disk->list("");
  ASSERT_FALSE(listed);
  EXPECT_THAT(listed.error().message, HasSubstr("data/loop"));
}

TEST_F(FolderDiskTest, AFileThatWasRefusedDoesNotComeBackWithARepairOfTheFileSystem) {
  write("page", "stale");
  write("page.instead", "ab");
  write("page.refused", "");
  EXPECT_THAT(list("page"), ElementsAre("page:2"));
  or_throw(disk->remove("page"));
  EXPECT_THAT(list(""), ElementsAre());
  write("draft", "abc");
  or_throw(disk->rename("draft", "page"));
  std::filesystem::remove(scratch.path / "a/data/page");
  EXPECT_THAT(list(""), ElementsAre("page:3"));
  EXPECT_EQ(or_throw(disk->open("page"))->size(), 3);
}

TEST_F(FolderDiskTest, NorDoesAFolder) {
  write("results/7/page", "stale");
  write("results.instead/8/page", "ab");
  write("results.refused", "");
  write("results/7/pack", "abc");
  for (const char* prefix : {"", "results/"})
    EXPECT_THAT(list(prefix), ElementsAre("results/7/pack:3", "results/8/page:2"));
  EXPECT_FALSE(disk->open("results/7/page"));
}

TEST_F(FolderDiskTest, AReplacementThatIsCutShortNamesTheCauseAndKeepsTheOldFile) {
  write("file", "abc");
  const auto outcome = with_files_of_at_most(5, [&] { return replace_file(scratch.path / "a/data/file", "defghi"); });
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error().message, HasSubstr("File too large"));
  EXPECT_THAT(list(""), ElementsAre("file:3"));
}

TEST_F(FolderDiskTest, AnOpenFileOutlivesItsName) {
  const auto old = write("file", "old");
  write("file", "newer");
  EXPECT_EQ(or_throw(disk->open("file"))->size(), 5);
  or_throw(disk->remove("file"));
  or_throw(disk->remove("file"));
  EXPECT_EQ(text_of(or_throw(old->read(1, 2))), "ld");
  EXPECT_FALSE(old->read(1, 3));
}

TEST_F(FolderDiskTest, AFailedAppendLeavesTheOldSize) {
  const auto file = write("file", "abc");
  EXPECT_FALSE(with_files_of_at_most(5, [&] { return file->append(bytes_of("defgh")); }));
  EXPECT_THAT(list(""), ElementsAre("file:3"));
}

TEST_F(FolderDiskTest, RefusesASecondUser) {
  EXPECT_THAT(open_folder(scratch.path / "a/data").error().message, HasSubstr("in use by another process"));
  disk.reset();
  EXPECT_TRUE(open_folder(scratch.path / "a/data"));
}

}  // namespace
}  // namespace sojourn::io
