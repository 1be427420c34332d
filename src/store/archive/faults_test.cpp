#include <gmock/gmock.h>

#include <thread>

#include "samples/archive_rig.h"
#include "store/archive/upkeep/default_cap.h"

namespace sojourn::store {
namespace {

using namespace results;
using namespace samples;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

/// Every resolution of both kinds.
const std::array views{everything(RowKind::path),     everything(RowKind::flow),       everything(RowKind::path, 60),
                       everything(RowKind::flow, 60), everything(RowKind::path, 3600), everything(RowKind::path, 7)};

bool is_whole(const Replica& replica) { return !replica.archive->lacking(0) && !replica.archive->lacking(1); }

void expect_same(const Replica& replica, const Replica& reference) {
  for (const Query& query : views) {
    const Answer answer = replica.read(query);
    const Answer expected = reference.read(query);
    EXPECT_EQ(answer.rows, expected.rows);
    EXPECT_EQ(answer.unavailable, expected.unavailable);
  }
}

/// Rows may be missing only where the answer says so, and those that are served are right.
void expect_honest(const Replica& replica, const Replica& reference) {
  const auto before = [](const Row& a, const Row& b) { return comes_first(Order::time, a, b); };
  for (const Query& query : views) {
    const Answer answer = replica.read(query);
    const std::vector<Row> expected = reference.read(query).rows;
    if (answer.unavailable.empty()) {
      ASSERT_EQ(answer.rows.size(), expected.size());
    }
    for (const Row& row : answer.rows) {
      const auto found = std::ranges::lower_bound(expected, row, before);
      ASSERT_TRUE(found != expected.end());
      ASSERT_EQ(row, *found);
    }
  }
}

class Faults : public testing::Test {
 protected:
  /// Blocks lie 100 s apart, so that they spread over hours.
  std::vector<Block> next_blocks() {
    head = chains.finalize({midnight + 100 * static_cast<Second>(chains.verdicts().size() / 4)}, 2);
    reference.commit(head);
    return head;
  }
  void grow(Replica& target, int blocks, Nanos each = 1s) {
    for (int i = 0; i < blocks; ++i) {
      target.commit(next_blocks());
      target.maintain(each);
    }
  }

  Chains chains{11};
  std::vector<Block> head;
  Replica reference;  // Never maintained, and never faulty.
  Replica replica;
  std::mt19937_64 random{1};
};

TEST_F(Faults, AStagedBlockSurvivesAPowerLossAndIsNotServed) {
  const auto blocks = next_blocks();
  or_throw(replica.archive->stage(blocks));
  replica.maintain(2min);
  replica.disk->crash(random);
  replica.reopen();
  EXPECT_THAT(replica.read(views[0]).rows, IsEmpty());
  EXPECT_EQ(replica.archive->shards(), std::vector<Shard>({0, 1}));
  ASSERT_EQ(replica.archive->staged(0).size(), 1);
  EXPECT_EQ(replica.archive->find(0, 1, hash_of(blocks[0].header))->body, blocks[0].body);
}

TEST_F(Faults, ASiblingIsDroppedAndCanNeverCommit) {
  const Block winner = next_blocks()[0];
  ChainMaker rival(0);
  const Block loser = rival.next({});
  or_throw(replica.archive->stage(std::array{winner, loser}));
  or_throw(replica.archive->commit(0, 1, hash_of(winner.header)));
  EXPECT_TRUE(replica.archive->commit(0, 1, hash_of(winner.header)));
  EXPECT_FALSE(replica.archive->find(0, 1, hash_of(loser.header)));
  EXPECT_THAT(replica.archive->commit(0, 1, hash_of(loser.header)).error().message, HasSubstr("another chain"));
  const Block child = rival.next({});
  or_throw(replica.archive->stage({&child, 1}));
  EXPECT_THAT(replica.archive->commit(0, 2, hash_of(child.header)).error().message, HasSubstr("another chain"));
  EXPECT_THAT(replica.archive->commit(0, 3, {}).error().message, HasSubstr("not staged"));
}

TEST_F(Faults, ABodyThatDoesNotMatchItsHeaderIsRefused) {
  auto blocks = next_blocks();
  blocks[0].body = blocks[1].body;
  EXPECT_THAT(replica.archive->stage(blocks).error().message, HasSubstr("does not match"));
}

TEST_F(Faults, PowerLossesLoseNoCommittedBlockWithNoReplicaToAsk) {
  for (int round = 0; round < 60; ++round) {
    for (uint64_t left = 1 + random() % 3; left > 0; --left) replica.commit(next_blocks());
    replica.wall += std::chrono::seconds(random() % 40);
    if (random() % 3 != 0) replica.maintain(std::chrono::seconds(random() % 40));
    replica.disk->crash(random);
    replica.reopen();
    for (const Block& block : head)
      or_throw(replica.archive->commit(block.header.shard, block.header.height, hash_of(block.header)));
    ASSERT_TRUE(is_whole(replica));
  }
  expect_same(replica, reference);
}

TEST_F(Faults, FailedSyncsAndAFullDiskRefuseBlocksAndLoseNone) {
  for (int round = 0; round < 40; ++round) {
    const auto blocks = next_blocks();
    const bool is_full = round % 2 == 0;
    replica.disk->set_failing(!is_full);
    if (is_full) replica.disk->set_capacity(0);
    EXPECT_FALSE(replica.archive->stage(blocks));
    if (is_full) replica.disk->set_capacity(replica.archive->stored_bytes() + random() % 3000);
    std::ignore = replica.archive->maintain(replica.wall += 1min, replica.retention);
    replica.disk->set_failing(false);
    replica.disk->set_capacity(uint64_t{1} << 40);
    replica.commit(blocks);
  }
  replica.maintain(1min);
  replica.disk->crash(random);
  replica.reopen();
  expect_same(replica, reference);
}

TEST_F(Faults, APageThatFailedToSyncIsRewrittenAfterARestart) {
  for (int round = 0; round < 20; ++round) {
    replica.commit(next_blocks());
    replica.maintain(1s);
    replica.commit(next_blocks());
    if (round % 3 == 0) replica.commit(next_blocks());
    replica.disk->set_failing(true);
    EXPECT_FALSE(replica.archive->maintain(replica.wall += 1min, replica.retention));
    replica.disk->set_failing(false);
    replica.reopen();
    replica.reopen();
    replica.maintain(1s);
    replica.maintain(1min);
    replica.disk->crash(random);
    replica.reopen();
    ASSERT_TRUE(is_whole(replica));
    expect_same(replica, reference);
  }
}

TEST_F(Faults, WhatFailedToSyncIsNotStagedAfterARestart) {
  const auto blocks = next_blocks();
  replica.disk->set_failing(true);
  EXPECT_FALSE(replica.archive->stage(blocks));
  replica.disk->set_failing(false);
  replica.reopen();
  for (const results::Block& block : blocks) EXPECT_TRUE(replica.archive->staged(block.header.shard).empty());
}

TEST_F(Faults, DamageIsNamedAndThenMendedFromAReplica) {
  for (int round = 0; round < 30; ++round) {
    SCOPED_TRACE(round);
    grow(replica, 1, 20s);
    replica.disk->damage(random);
    if (round % 2 == 0) replica.reopen();
    replica.commit(head);
    expect_honest(replica, reference);
    for (int pass = 0; pass < 3; ++pass) {
      std::ignore = replica.archive->maintain(replica.wall, replica.retention);
      replica.backfill_from(reference);
    }
    ASSERT_TRUE(is_whole(replica));
    expect_same(replica, reference);
  }
}

TEST_F(Faults, DamageThatNobodyReadsIsFoundByTheScrubOrOnRequest) {
  replica.retention.flow_seconds = 100h;
  grow(replica, 30, 20s);
  for (int round = 0; round < 60; ++round) {
    SCOPED_TRACE(round);
    replica.disk->damage(random);
    if (round % 2 == 0) {
      replica.maintain(1h);
    } else {
      for (const Shard shard : both_shards) replica.archive->verify(shard);
      EXPECT_FALSE(replica.archive->verified(0));
      replica.maintain();
      EXPECT_TRUE(replica.archive->verified(0) && replica.archive->verified(1));
    }
    replica.backfill_from(reference);
    replica.maintain();
    // With every cache empty, and nobody left to ask.
    Replica alone;
    alone.disk = replica.disk->clone();
    alone.reopen();
    expect_same(alone, reference);
  }
}

/// One file's first sector cannot be read, until that file is replaced or the fault passes.
class BadSector final : public Disk {
 public:
  explicit BadSector(Disk& disk) : disk_(disk) {}

  Result<std::shared_ptr<File>> open(const std::string& name) override {
    return disk_.open(name).map([&](std::shared_ptr<File> file) -> std::shared_ptr<File> {
      return name == bad_name ? std::make_shared<BadFile>(std::move(file)) : file;
    });
  }
  Result<std::shared_ptr<File>> create(const std::string& name) override { return disk_.create(name); }
  [[nodiscard]] Result<std::vector<FileInfo>> list(const std::string& prefix) const override {
    return disk_.list(prefix);
  }
  Result<> remove(const std::string& name) override { return disk_.remove(name); }
  Result<> rename(const std::string& from, const std::string& to) override {
    if (to == bad_name) bad_name.clear();
    if (from == bad_name) bad_name = to;
    return disk_.rename(from, to);
  }
  [[nodiscard]] uint64_t free_bytes() const override { return disk_.free_bytes(); }

  std::string bad_name;

 private:
  struct BadFile final : File {
    explicit BadFile(std::shared_ptr<File> file) : file(std::move(file)) {}
    Result<> append(ByteView bytes) override { return file->append(bytes); }
    Result<> sync() override { return file->sync(); }
    Result<> truncate(uint64_t size) override { return file->truncate(size); }
    [[nodiscard]] uint64_t size() const override { return file->size(); }
    [[nodiscard]] Result<Bytes> read(uint64_t offset, size_t size) const override {
      if (offset < 4096) return fail("Input/output error");
      return file->read(offset, size);
    }

    std::shared_ptr<File> file;
  };

  Disk& disk_;
};

TEST_F(Faults, AnUnreadableSectorCostsOnlyItsBlocks) {
  for (Second second = 0; second < 7; ++second) {
    head = chains.finalize({midnight + second}, 100);
    reference.commit(head);
    replica.commit(head);
  }
  replica.maintain(1min);
  BadSector disk(*replica.disk);
  for (const char* prefix : {"results/0/seconds_1_", "results/0/page_5"}) {
    disk.bad_name = or_throw(disk.list(prefix)).front().name;
    replica.archive = or_throw(Archive::open(disk, small_layout));
    replica.maintain();
    EXPECT_FALSE(is_whole(replica));
    expect_honest(replica, reference);
    replica.backfill_from(reference);
    expect_same(replica, reference);
  }
  replica.archive.reset();
}

TEST_F(Faults, AnUnreadableSectorInALogOfStagedBlocksCostsOnlyTimeAndIsTriedAgain) {
  std::vector<Block> blocks = chains.finalize({midnight}, 100);
  or_throw(replica.archive->stage(blocks));
  BadSector disk(*replica.disk);
  disk.bad_name = or_throw(disk.list("results/staged/")).front().name;
  replica.archive = or_throw(Archive::open(disk, small_layout));
  EXPECT_TRUE(replica.archive->may_have_lost_staged());
  EXPECT_THAT(replica.archive->staged(0), IsEmpty());
  replica.commit({&blocks[1], 1});
  replica.maintain(1min);
  replica.reopen();
  EXPECT_EQ(replica.archive->staged(0).size(), 1);
}

TEST_F(Faults, AStagedBlockOutlivesAFailedRead) {
  const auto blocks = next_blocks();
  or_throw(replica.archive->stage(blocks));
  replica.reopen();
  replica.disk->fail_read_after(0, 2);
  for (const auto& [header, body] : blocks) EXPECT_FALSE(replica.archive->commit(header.shard, 1, hash_of(header)));
  replica.maintain(1min);
  for (const auto& [header, body] : blocks) EXPECT_TRUE(replica.archive->commit(header.shard, 1, hash_of(header)));
}

TEST_F(Faults, ALogIsNotRemovedWithBlocksThatTheirPageHasLost) {
  for (Second second = 0; second < 3; ++second) {
    head = chains.finalize({midnight + second}, 100);
    reference.commit(head);
    replica.commit(head);
  }
  Disk& disk = *replica.disk;
  const FileInfo page = or_throw(disk.list("results/0/page_1")).front();
  or_throw(or_throw(disk.open(page.name))->truncate(0));
  or_throw(or_throw(disk.open(page.name))->append(Bytes(page.size)));
  replica.archive->verify(0);
  replica.maintain(1min);
  replica.reopen();
  EXPECT_TRUE(is_whole(replica));
  expect_same(replica, reference);
}

TEST(DefaultCap, LeavesInputItsRoomAtOnceButKeepsAQuarter) {
  fakes::FakeDisk disk;
  DefaultCap cap(disk);
  EXPECT_EQ(cap.follow(1000, 0, 0, 100), 800U);
  EXPECT_EQ(cap.follow(1000, 0, 1, 500), 500U);
  EXPECT_EQ(cap.follow(1000, 0, 2, 5000), 200U);
  EXPECT_EQ(cap.follow(10, 0, 3, 100), 800U);
}

TEST(DefaultCap, RisesAtOnceAndFallsAfterHoursEvenAcrossARestart) {
  constexpr uint64_t gib = 1 << 30;
  fakes::FakeDisk disk;
  EXPECT_EQ(DefaultCap(disk).follow(100 * gib, 50 * gib, 0), 80 * gib);
  DefaultCap cap(disk);
  EXPECT_EQ(cap.follow(50 * gib, 50 * gib, 10), 80 * gib);
  EXPECT_EQ(cap.follow(90 * gib, 50 * gib, 3600), 80 * gib);
  EXPECT_EQ(cap.follow(50 * gib, 50 * gib, 7300), 72 * gib);
  EXPECT_EQ(cap.follow(50 * gib, 50 * gib, 15'000), 40 * gib);
  EXPECT_EQ(cap.follow(0, 0, 23'000), gib);
  EXPECT_EQ(cap.follow(200 * gib, 0, 23'001), 160 * gib);
}

TEST_F(Faults, OnASmallDiskResultsKeepToTheirShareAndWaitingInputCountsAsFree) {
  constexpr uint64_t capacity = 1'000'000;
  Replica crowded;
  for (Replica* one : {&replica, &crowded}) one->disk->set_capacity(capacity);
  or_throw(or_throw(crowded.disk->create("input"))->append(Bytes(capacity / 10)));
  for (int block = 0; block < 200; ++block) {
    grow(replica, 1, 5min);
    crowded.commit(head);
    for (int call = 0; call < 3; ++call)
      or_throw(crowded.archive->maintain(crowded.wall += 100s, {}, {}, capacity / 10));
  }
  for (const Replica* one : {&replica, &crowded})
    EXPECT_NEAR(one->archive->stored_bytes(), 0.77 * capacity, 0.04 * capacity);
}

TEST_F(Faults, WordOfExpiryTakesNothingThatIsHeld) {
  for (const Nanos later : {20h, 50h}) {
    chains = Chains(11);
    reference = Replica();
    Replica source;
    Replica late;
    source.retention = {.flow_seconds = 10h, .flow_minutes = 30h};
    late.retention = {.flow_seconds = 1000h, .flow_minutes = 2000h};
    for (int block = 0; block < 6; ++block) {
      grow(source, 1);
      late.commit(head);
    }
    grow(source, 20);
    source.maintain(later);
    late.commit(head);
    late.backfill_from(source);
    late.maintain();
    late.reopen();
    ASSERT_TRUE(is_whole(late));
    expect_honest(late, reference);
    for (Query held : {views[1], views[3]}) {
      held.end = midnight + 540;
      EXPECT_EQ(late.read(held).rows, reference.read(held).rows);
      EXPECT_THAT(late.read(held).unavailable, IsEmpty());
    }
    late.retention = source.retention;
    late.maintain(1h);
    EXPECT_THAT(or_throw(late.disk->list("results/0/page_5.")), testing::SizeIs(1))
        << "its age counts from the copying";
    for (int block = 0; block < 4; ++block) {
      grow(source, 1);
      late.commit(head);
    }
    late.maintain(40h);
    EXPECT_THAT(or_throw(late.disk->list("results/0/page_5.")), IsEmpty());
    late.backfill_from(source);
    expect_honest(late, reference);
    EXPECT_EQ(late.read(views[4]).rows, reference.read(views[4]).rows);
  }
}

TEST_F(Faults, AFileThatFailsToReadForAWhileComesBackWithNoReplicaToAsk) {
  replica.retention = {.flow_seconds = 1h, .flow_minutes = 100h};
  grow(replica, 4);
  for (Second second = 0; second < 11; ++second) {
    head = chains.finalize({midnight + 1000 + second}, 100);
    replica.commit(head);
    replica.maintain(second == 0 ? 2h : 0s);
  }
  Replica before;
  before.disk = replica.disk->clone();
  before.reopen();
  BadSector disk(*replica.disk);
  for (const char* prefix : {"results/0/minutes_1_", "results/0/seconds_5_", "results/0/page_13"}) {
    SCOPED_TRACE(prefix);
    disk.bad_name = or_throw(disk.list(prefix)).front().name;
    for (int start = 0; start < 2; ++start) {
      replica.archive = or_throw(Archive::open(disk, small_layout));
      replica.archive->verify(0);
      replica.maintain(5s);
    }
    disk.bad_name.clear();
    replica.maintain(1min);
    expect_same(replica, before);
    EXPECT_THAT(or_throw(disk.list("")),
                testing::Each(testing::Field(&FileInfo::name, testing::Not(HasSubstr("aside")))));
  }
  replica.archive.reset();
}

TEST_F(Faults, AFileThatWasSetAsideComesBackAsSoonAsItsBlocksHaveRoom) {
  grow(replica, 7);
  replica.maintain(1min);
  BadSector disk(*replica.disk);
  disk.bad_name = or_throw(disk.list("results/0/seconds_1_")).front().name;
  replica.archive = or_throw(Archive::open(disk, small_layout));
  replica.archive->verify(0);
  replica.maintain(5s);
  ASSERT_FALSE(is_whole(replica));
  Nanos now = replica.wall;
  const auto run_for = [&](Nanos time) {
    for (const Nanos end = now + time; now < end;)
      std::ignore = replica.archive->maintain(now += 1s, replica.retention);
  };
  replica.disk->set_capacity(0);
  disk.bad_name.clear();
  run_for(5min);
  ASSERT_FALSE(is_whole(replica));
  replica.disk->set_capacity(uint64_t{1} << 40);
  run_for(2s);
  EXPECT_TRUE(is_whole(replica));
  replica.archive.reset();
}

TEST_F(Faults, AFileThatSomeoneRemovedIsFetchedAgain) {
  grow(replica, 10);
  replica.reopen();
  or_throw(replica.disk->remove(or_throw(replica.disk->list("results/0/seconds_1_")).front().name));
  EXPECT_THAT(replica.read(views[0]).unavailable, Contains(HasSubstr("results/0/seconds_1_")));
  EXPECT_THAT(replica.read(views[0]).rows, Contains(testing::Field(&Row::src_site, "south")));
  replica.maintain();
  EXPECT_THAT(replica.read(views[0]).unavailable, Contains(HasSubstr("shard 0 lacks")));
  replica.backfill_from(reference);
  expect_same(replica, reference);
}

TEST_F(Faults, EachTierExpiresInTurnAndSaysSo) {
  replica.retention = {.flow_seconds = 10h, .flow_minutes = 30h, .path_hours = 100h};
  grow(replica, 80, 1h);
  replica.reopen();
  expect_honest(replica, reference);
  EXPECT_THAT(replica.read(views[0]).unavailable, Contains(HasSubstr("seconds past their retention")));
  EXPECT_THAT(replica.read(views[3]).unavailable, Contains(HasSubstr("minutes past their retention")));
  EXPECT_THAT(replica.read(views[4]).unavailable, IsEmpty());
  Query recent = views[1];
  recent.start = midnight + 7000;
  EXPECT_THAT(replica.read(recent).unavailable, IsEmpty());
  recent = views[3];
  recent.start = midnight + 5000;
  EXPECT_THAT(replica.read(recent).unavailable, IsEmpty());

  replica.maintain(200h);
  EXPECT_THAT(replica.read(views[4]).unavailable, Contains(HasSubstr("hours past their retention")));
  EXPECT_TRUE(replica.archive->find(0, 80, hash_of(head[0].header)));
  EXPECT_TRUE(is_whole(replica));
}

TEST_F(Faults, ADamagedRecordOfExpiryCostsNoRollUp) {
  replica.retention = {.flow_seconds = 10h, .flow_minutes = 30h, .path_hours = 100h};
  grow(replica, 80, 1h);
  or_throw(or_throw(replica.disk->open("results/0/expired.v1"))->append(Bytes(1)));
  replica.reopen();
  EXPECT_TRUE(is_whole(replica));
  expect_honest(replica, reference);
  EXPECT_THAT(replica.read(views[0]).unavailable, Contains(HasSubstr("seconds past their retention")));
  EXPECT_THAT(replica.read(views[4]).unavailable, IsEmpty());
}

TEST_F(Faults, AWallClockThatJumpsByYearsExpiresNothing) {
  grow(replica, 20);
  or_throw(replica.archive->maintain(replica.wall += 24h * 3650, replica.retention));
  replica.maintain(1s);
  expect_same(replica, reference);
}

TEST_F(Faults, TheDiskCapHoldsAndCostsSecondsFirst) {
  replica.retention.disk_cap_bytes = 600'000;
  grow(replica, 150, 1min);
  uint64_t on_disk = 0;
  for (const FileInfo& file : or_throw(replica.disk->list(""))) on_disk += file.size;
  EXPECT_LE(on_disk, 600'000);
  EXPECT_NEAR(replica.archive->stored_bytes(), on_disk, 2000);
  EXPECT_THAT(replica.read(views[0]).unavailable, Contains(HasSubstr("seconds past")));
  EXPECT_THAT(replica.read(views[4]).unavailable, IsEmpty());
  expect_honest(replica, reference);
}

TEST_F(Faults, OldAndEmptyDisksCatchUpOnBlocksAndRollUps) {
  replica.retention = {.flow_seconds = 10h, .flow_minutes = 30h};
  std::vector<Replica> others(5);
  for (size_t age = 1; age < others.size(); ++age) {
    grow(replica, 19, 1h);
    others[age].disk = replica.disk->clone();
    others[age].reopen();
  }
  grow(replica, 15, 1h);
  for (Replica& other : others) {
    other.commit(head);
    expect_honest(other, reference);
    // It loses power part of the way through, at least once in the middle of a roll-up.
    for (int piece = 0; piece < 40; ++piece) {
      if (const auto lacking = other.archive->lacking(0))
        or_throw(other.archive->take(0, or_throw(replica.archive->give(0, *lacking, 3000))));
      if (piece % 10 == 9) expect_honest(other, reference);
    }
    other.disk->crash(random);
    other.reopen();
    other.commit(head);
    other.backfill_from(replica);
    ASSERT_TRUE(is_whole(other));
    other.maintain();
    expect_honest(other, reference);
    EXPECT_EQ(other.read(views[4]).rows, reference.read(views[4]).rows);
    EXPECT_GE(other.read(views[3]).rows.size(), replica.read(views[3]).rows.size());
  }
}

TEST_F(Faults, AFollowerCopiesRollUpsAndMakesItsOwnOnlyIfNoneComes) {
  Replica follower;
  const auto files = [](const Replica& one) { return or_throw(one.disk->list("results/0/minutes")).size(); };
  const auto follow = [&](Nanos elapsed) {
    or_throw(follower.archive->maintain(follower.wall += elapsed, {}, both_shards));
  };
  for (int round = 0; round < 40; ++round) {
    grow(replica, 1);
    follower.commit(head);
    for (follow(1s); const auto wanted = follower.archive->wanted(0); follow(0s)) {
      EXPECT_TRUE(is_whole(follower));
      or_throw(follower.archive->take(0, or_throw(replica.archive->give(0, *wanted, 3000))));
    }
    ASSERT_EQ(files(follower), files(replica));
  }
  EXPECT_THAT(or_throw(follower.disk->list("results/1/minutes")), IsEmpty());
  expect_same(follower, reference);
  follow(1h);
  EXPECT_FALSE(follower.archive->wanted(1));
  EXPECT_THAT(or_throw(follower.disk->list("results/1/hours")), testing::Not(IsEmpty()));
}

TEST(Quires, ShortPagesAreRolledUpTogetherUnlessTheyWaitTooLong) {
  constexpr ArchiveLayout layout{.page_blocks = 2, .fan = 8, .quire_pages = 4};
  Chains chains(5);
  Replica plain;
  Replica leader(layout);
  Replica follower(layout);
  Second time = midnight + 50;
  const auto add_pages = [&](int pages) {
    for (int block = 0; block < 2 * pages; ++block) {
      const auto blocks = chains.finalize({time++});
      for (const Replica* one : {&plain, &leader, &follower}) one->commit(blocks);
    }
  };
  const auto minutes_after = [&](Nanos elapsed) {
    leader.maintain(elapsed);
    const auto follow = [&] { or_throw(follower.archive->maintain(leader.wall, {}, both_shards)); };
    for (follow(); const auto wanted = follower.archive->wanted(0); follow())
      or_throw(follower.archive->take(0, or_throw(leader.archive->give(0, *wanted, 3000))));
    const size_t files = or_throw(leader.disk->list("results/0/minutes")).size();
    EXPECT_EQ(or_throw(follower.disk->list("results/0/minutes")).size(), files);
    for (const Replica* one : {&leader, &follower})
      EXPECT_EQ(one->read(everything(RowKind::flow, 60)).rows, plain.read(everything(RowKind::flow, 60)).rows);
    return files;
  };
  add_pages(3);
  EXPECT_EQ(minutes_after(0s), 0);
  add_pages(3);
  EXPECT_EQ(minutes_after(0s), 1);
  EXPECT_EQ(minutes_after(160s), 3);
  add_pages(2);
  EXPECT_EQ(minutes_after(0s), 3);
  EXPECT_EQ(minutes_after(160s), 1) << "the book is joined";
}

TEST(ShortHours, LetTheCapHoldBeforeABookIsWholeAndCountEachRowOnce) {
  constexpr ArchiveLayout layout{.page_blocks = 4, .fan = 16, .quire_pages = 1};
  Chains chains(3);
  Replica capped(layout);
  Replica roomy(layout);
  capped.retention.disk_cap_bytes = 3'000'000;
  for (Second block = 0; block < 66; ++block) {
    const auto blocks = chains.finalize({midnight + 60 * block}, 300);
    for (Replica* one : {&capped, &roomy}) {
      one->commit(blocks);
      one->maintain(1min);
    }
    ASSERT_LT(capped.archive->stored_bytes(), 3'300'000) << block;
  }
  EXPECT_THAT(capped.read(views[3]).unavailable, Contains(HasSubstr("minutes past")));
  EXPECT_THAT(capped.read(views[4]).unavailable, IsEmpty());
  EXPECT_EQ(capped.read(views[4]).rows, roomy.read(views[4]).rows);
  expect_honest(capped, roomy);

  // As when a whole book of minutes has been copied from another replica.
  const auto expected = roomy.read(views[4]).rows;
  or_throw(roomy.disk->remove(or_throw(roomy.disk->list("results/0/hours_")).front().name));
  Replica early(layout);
  early.retention.disk_cap_bytes = capped.retention.disk_cap_bytes;
  chains = Chains(3);
  for (Second block = 0; or_throw(early.disk->list("results/0/hours_")).empty(); ++block) {
    early.commit(chains.finalize({midnight + 60 * block}, 300));
    early.maintain(1min);
  }
  const FileInfo hours = or_throw(early.disk->list("results/0/hours_")).front();
  const Bytes bytes = or_throw(or_throw(early.disk->open(hours.name))->read(0, hours.size));
  or_throw(or_throw(roomy.disk->create(hours.name))->append(bytes));
  roomy.reopen();
  EXPECT_EQ(roomy.read(views[4]).rows, expected);
}

TEST_F(Faults, AHoleDoesNotHoldBackNewerRows) {
  std::ignore = next_blocks();
  grow(replica, 5);
  Query newer = views[2];
  newer.start = midnight + 200;
  EXPECT_EQ(replica.read(newer).rows, reference.read(newer).rows);
  EXPECT_THAT(replica.read(newer).unavailable, IsEmpty());
  EXPECT_THAT(replica.read(views[2]).unavailable, Contains(HasSubstr("shard 1 lacks")));
  EXPECT_FALSE(replica.archive->lacks_for(newer, 1));
  EXPECT_TRUE(replica.archive->lacks_for(views[2], 1));
  EXPECT_FALSE(replica.archive->lacks_for({.after = Heights{{1, 1}}}, 1));
  EXPECT_TRUE(replica.archive->lacks_for({.after = Heights{{1, 0}}}, 1));
}

TEST_F(Faults, AStagedBlockFillsAHoleOnceItsChildIsCopied) {
  const auto first = next_blocks();
  or_throw(replica.archive->stage(first));
  const auto second = next_blocks();
  grow(replica, 1);
  EXPECT_EQ(replica.archive->missing_parents(0), (std::map<uint64_t, Hash>{{2, hash_of(second[0].header)}}));
  for (const Shard shard : {0, 1}) {
    const Backfill one_block = or_throw(reference.archive->give(shard, *replica.archive->lacking(shard), 1));
    or_throw(replica.archive->take(shard, one_block));
  }
  EXPECT_TRUE(is_whole(replica));
  expect_same(replica, reference);
}

TEST_F(Faults, AStagedBlockFillsAHoleOnceTheDiskHasRoom) {
  const auto first = next_blocks();
  grow(replica, 1);
  or_throw(replica.archive->stage(first));
  replica.disk->set_capacity(0);
  replica.archive = or_throw(Archive::open(*replica.disk));
  EXPECT_FALSE(is_whole(replica));
  replica.disk->set_capacity(1 << 30);
  replica.maintain(1s);
  EXPECT_TRUE(is_whole(replica));
  expect_same(replica, reference);
}

TEST_F(Faults, ADroppedShardLeavesNothing) {
  grow(replica, 14);
  or_throw(replica.archive->drop(0));
  replica.maintain(1min);
  EXPECT_EQ(replica.archive->shards(), std::vector<Shard>{1});
  EXPECT_THAT(or_throw(replica.disk->list("results/0/")), IsEmpty());
}

TEST_F(Faults, FilesOfALaterReleaseAreRefused) {
  for (const char* stray : {"results/._version.v4", "results/version copy.v4"}) or_throw(replica.disk->create(stray));
  EXPECT_TRUE(Archive::open(*replica.disk));
  or_throw(replica.disk->create("results/0/page_1.v2"));
  EXPECT_THAT(Archive::open(*replica.disk).error().message, HasSubstr("later release"));
}

TEST_F(Faults, TheFolderIsMarkedSoThatEarlierReleasesRefuseIt) {
  grow(replica, 1);
  EXPECT_THAT(or_throw(replica.disk->list("results/")),
              testing::Contains(testing::Field(&FileInfo::name, "results/version.v4")));
}

TEST_F(Faults, ReadersSeeWholeBlocksWhileFilesAreSealedAndJoined) {
  std::vector<std::vector<Block>> blocks(60);
  std::ranges::generate(blocks, [&] { return next_blocks(); });
  const std::vector<Row> expected = reference.read(views[2]).rows;
  std::atomic<bool> done = false;
  std::thread writer([&] {
    for (const auto& pair : blocks) replica.commit(pair);
    done = true;
  });
  std::thread keeper([&] {
    while (!done)
      EXPECT_TRUE(replica.archive->maintain(replica.wall += 10s, {.flow_seconds = 10'000h, .flow_minutes = 10'000h}));
  });
  do {
    for (const Row& row : replica.read(views[2]).rows) EXPECT_TRUE(std::ranges::find(expected, row) != expected.end());
  } while (!done);
  writer.join();
  keeper.join();
  expect_same(replica, reference);
}

}  // namespace
}  // namespace sojourn::store
