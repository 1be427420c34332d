#include "probe/spool/spool.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "batch/link/messages.h"
#include "fakes/fake_disk.h"

namespace sojourn::probe {
namespace {

using batch::Report;
using testing::HasSubstr;

constexpr config::ProbeId probe_id = 7;

Sealed batch_at(Slot slot, size_t bytes = 100, bool placed = true) {
  return {batch::Batch{{.probe = probe_id, .slot = slot}, {{.bytes = Bytes(bytes, static_cast<uint8_t>(slot))}}},
          placed};
}
Sealed gap(Slot begin, Slot end, bool placed = true) { return {batch::Gap{probe_id, {begin, end}}, placed}; }

/// Such as "..0:not_capturing 0-3 3..5:spool_lost", where a run of batches is written from its first to its end.
std::string describe(const std::vector<Report>& reports) {
  const auto name = [](Slot slot) { return slot == earliest_slot || slot == latest_slot ? "" : std::to_string(slot); };
  std::string text;
  for (auto report = reports.begin(); report != reports.end();) {
    SlotRange slots = batch::slots_of(*report);
    const auto* missing = std::get_if<batch::Gap>(&*report++);
    for (; missing == nullptr && report != reports.end() && report->index() == 0; ++report) {
      EXPECT_EQ(batch::slots_of(*report).begin, slots.end++);
    }
    text += fmt::format("{}{}{}{}", text.empty() ? "" : " ", name(slots.begin), missing != nullptr ? ".." : "-",
                        name(slots.end));
    if (missing != nullptr) text += fmt::format(":{}", name_of(missing->reason));
  }
  return text;
}

Placer moved_by(Slot slots) {
  return [slots](Report report) {
    if (auto* whole = std::get_if<batch::Batch>(&report)) whole->header.slot += slots;
    if (auto* missing = std::get_if<batch::Gap>(&report)) missing->slots.end += slots;
    return report;
  };
}

class SpoolTest : public testing::Test {
 protected:
  SpoolTest() {
    spdlog::set_level(spdlog::level::off);
    restart();
  }

  void restart() { spool = or_throw(Spool::open(*disk, settings, 1)); }
  std::string append(std::vector<Sealed> sealed, const Placer& place = {}) {
    return describe(spool->append(std::move(sealed), {}, place));
  }
  void acknowledge(SlotRange slots) { spool->append({}, slots, {}); }
  void begin_at(Slot slot) {
    append({gap(earliest_slot, slot)});
    acknowledge({earliest_slot, slot});
  }
  void fill(SlotRange slots, size_t bytes = 100) {
    for (Slot slot = slots.begin; slot < slots.end; ++slot) spool->append({batch_at(slot, bytes)}, {}, {});
  }
  std::vector<Report> read_owed() {
    std::vector<Report> all;
    for (SlotRange slots : spool->ledger().owed) {
      while (!slots.empty()) {
        for (Report& report : or_throw(spool->read(slots, 10'000))) all.push_back(std::move(report));
        slots.begin = batch::slots_of(all.back()).end;
      }
    }
    return all;
  }
  std::string owed() { return describe(read_owed()); }
  std::vector<FileInfo> files() { return or_throw(disk->list("spool/")); }

  std::unique_ptr<fakes::FakeDisk> disk = std::make_unique<fakes::FakeDisk>();
  SpoolSettings settings{.probe = probe_id};
  std::unique_ptr<Spool> spool;
};

TEST_F(SpoolTest, AnEmptySegmentThatAPowerLossBringsBackHidesNoReport) {
  begin_at(10);
  fill({10, 14});
  or_throw(disk->create("spool/000000000099_0"));
  restart();
  EXPECT_EQ(owed(), "10-14");
}

TEST_F(SpoolTest, KeepsOnlyWhatIsUnacknowledgedAcrossARestart) {
  EXPECT_EQ(append({gap(earliest_slot, 0)}), "..0:not_capturing");
  fill({0, 1000});
  acknowledge({earliest_slot, 500});
  acknowledge({510, 990});
  const uint64_t incarnation = spool->ledger().incarnation;
  restart();
  EXPECT_GT(spool->ledger().incarnation, incarnation);
  EXPECT_EQ(spool->ledger().resume_at, 1000);
  EXPECT_EQ(read_owed().front(), batch_at(500).report);
  EXPECT_EQ(spool->ledger().owed, RangeSet({500, 510}) | RangeSet({990, 1000}));
  EXPECT_EQ(files().size(), 3);

  acknowledge({0, 1000});
  EXPECT_EQ(files().size(), 1);
  restart();
  EXPECT_EQ(append({gap(earliest_slot, 1010), batch_at(1010)}), "1000..1010:not_capturing 1010-1011");
}

TEST_F(SpoolTest, FillsHolesAndCutsOverlaps) {
  begin_at(0);
  EXPECT_EQ(append({batch_at(0), batch_at(3), batch_at(2), gap(4, 4), gap(1, 6), gap(8, latest_slot)}),
            "0-1 1..3:spool_lost 3-4 4..6:not_capturing 6..8:spool_lost 8..:not_capturing");
  EXPECT_EQ(owed(), "0-1 1..3:spool_lost 3-4 4..6:not_capturing 6..8:spool_lost 8..:not_capturing");
}

TEST_F(SpoolTest, TheNextRunWithdrawsAnUnsentOpenEndedGap) {
  begin_at(0);
  append({batch_at(0), gap(1, latest_slot)});
  restart();
  EXPECT_EQ(owed(), "0-1");
  append({gap(1, 9), batch_at(9)});
  EXPECT_EQ(owed(), "0-1 1..9:not_capturing 9-10");
}

TEST_F(SpoolTest, AWriteCutShortAtAnyByteLeavesTheStateBeforeIt) {
  begin_at(0);
  fill({0, 2});
  const FileInfo before = files().back();
  fill({2, 3});
  const auto whole = disk->clone();
  for (uint64_t size = before.size, end = files().back().size; size < end; ++size) {
    disk = whole->clone();
    or_throw(or_throw(disk->open(before.name))->truncate(size));
    restart();
    ASSERT_EQ(owed(), "0-2") << size;
    append({batch_at(2, 5)});
    restart();
    ASSERT_EQ(read_owed().back(), batch_at(2, 5).report) << size;
  }
}

TEST_F(SpoolTest, ADamagedByteCostsAtMostOneBatch) {
  begin_at(0);
  fill({0, 300});
  const auto whole = disk->clone();
  std::mt19937_64 random(1);
  for (int round = 0; round < 60; ++round) {
    disk = whole->clone();
    disk->damage(random);
    restart();
    append({gap(earliest_slot, 301)});
    size_t intact = 0;
    Slot next = 0;
    for (const Report& report : read_owed()) {
      ASSERT_EQ(batch::slots_of(report).begin, next);
      ASSERT_TRUE(report.index() != 0 || report == batch_at(next).report);
      intact += report.index() == 0 ? 1 : 0;
      next = batch::slots_of(report).end;
    }
    ASSERT_EQ(next, 301);
    ASSERT_GE(intact, 299);
  }
}

TEST_F(SpoolTest, RemovedFilesBecomeGaps) {
  begin_at(0);
  fill({0, 800});
  or_throw(disk->remove(files().at(1).name));
  EXPECT_EQ(owed(), "0-237 237..477:spool_lost 477-800");
  or_throw(disk->remove(files().at(0).name));
  or_throw(disk->remove(files().back().name));
  restart();
  append({gap(earliest_slot, 900)});
  EXPECT_EQ(owed(), "0..477:spool_lost 477-717 717..900:not_capturing");
}

TEST_F(SpoolTest, WhatIsSentUnsavedIsReadAgainWhileMemoryHasRoomAndIsAGapAfterThat) {
  settings.unsaved_bytes = 3 * batch::bytes_held_by(batch_at(0, 1000).report);
  restart();
  begin_at(0);
  fill({0, 10}, 1000);
  disk->set_capacity(spool->usage().bytes + 500);
  for (Slot slot = 10; slot < 20; ++slot) {
    EXPECT_EQ(append({batch_at(slot, 1000)}), "");
    EXPECT_EQ(describe(spool->give_up_unsaved()), fmt::format("{}-{}", slot, slot + 1));
  }
  EXPECT_EQ(describe(or_throw(spool->read({0, 20}, SIZE_MAX))), "0-10 10..17:spool_lost");
  EXPECT_EQ(describe(or_throw(spool->read({17, 19}, SIZE_MAX))), "17-19");
  disk->set_capacity(1 << 30);
  EXPECT_EQ(append({batch_at(20, 1000)}), "20-21");
  restart();
  EXPECT_EQ(owed(), "0-10 10..20:spool_lost 20-21");
}

TEST_F(SpoolTest, AFullDiskKeepsTheOldAndHoldsBackTheNewest) {
  settings.unsaved_bytes = 3 * batch::bytes_held_by(batch_at(0, 1000).report);
  restart();
  begin_at(0);
  fill({0, 10}, 1000);
  disk->set_capacity(spool->usage().bytes + 500);
  for (Slot slot = 10; slot < 20; ++slot) {
    EXPECT_EQ(append({batch_at(slot, 1000)}), slot < 13 ? "" : fmt::format("{}..{}:spool_lost", slot - 3, slot - 2));
  }
  EXPECT_THAT(spool->usage().problem, HasSubstr("No space left"));
  EXPECT_EQ(describe(or_throw(spool->read({0, 17}, SIZE_MAX))), "0-10 10..17:spool_lost");

  EXPECT_EQ(describe(spool->append({batch_at(20, 1000)}, SlotRange{0, 10}, {})), "17-21");
  EXPECT_EQ(spool->usage().problem, "");
  restart();
  EXPECT_EQ(owed(), "10..17:spool_lost 17-21");
}

TEST_F(SpoolTest, ReturnsOnlyBatchesThatACrashCannotLose) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 50; ++round) {
    disk = std::make_unique<fakes::FakeDisk>();
    restart();
    std::vector<Report> returned;
    for (Slot slot = 0; slot < 40; ++slot) {
      disk->set_failing(random() % 4 == 0);
      disk->set_capacity(random() % 4 == 0 ? 0 : 1 << 30);
      std::ranges::copy(spool->append({batch_at(slot, 100, round % 2 == 0)}, {}, slot > 9 ? moved_by(0) : Placer()),
                        std::back_inserter(returned));
    }
    disk->crash(random);
    disk->set_failing(false);
    disk->set_capacity(1 << 30);
    restart();
    std::erase_if(returned, [](const Report& report) { return report.index() != 0; });
    const std::vector<Report> kept = read_owed();
    ASSERT_GT(returned.size(), 20);
    for (const Report& report : returned) ASSERT_EQ(std::ranges::count(kept, report), 1);
  }
}

TEST_F(SpoolTest, GoesOnInItsOwnRoomOnceTheDiskIsFull) {
  begin_at(0);
  for (Slot slot = 0; slot < 2000; ++slot) {
    // Just after a new segment has begun, when there is least to evict.
    if (slot == 242) disk->set_capacity(disk->used_bytes());
    const std::vector<Report> ready = spool->append({batch_at(slot, 1000)}, SlotRange{0, slot - 3}, {});
    ASSERT_EQ(describe(ready), fmt::format("{}-{}", slot, slot + 1));
  }
}

TEST_F(SpoolTest, WritesAgainWhatAFailedSyncMayHaveLost) {
  std::mt19937_64 random(1);
  begin_at(0);
  disk->set_failing(true);
  fill({0, 5});
  disk->set_failing(false);
  fill({5, 6});
  disk->crash(random);
  restart();
  EXPECT_EQ(owed(), "0-6");
}

TEST_F(SpoolTest, TheCapDropsOnlyWhatIsOlderThanSixHours) {
  constexpr Slot hour = 3600 * slots_per_second;
  settings.cap_bytes = 1000;
  restart();
  begin_at(0);
  fill({0, 7 * hour}, 1);
  const std::vector<Report> left = read_owed();
  const SlotRange dropped = std::get<batch::Gap>(left.front()).slots;
  EXPECT_EQ(std::get<batch::Gap>(left.front()).reason, Reason::spool_lost);
  EXPECT_EQ(dropped.begin, 0);
  EXPECT_THAT(dropped.end, testing::AllOf(testing::Gt(hour / 2), testing::Le(hour)));
  EXPECT_EQ(left.size(), 1 + 7 * hour - dropped.end);
}

TEST_F(SpoolTest, AClockThatLeapsAgesNoReport) {
  constexpr Slot day = 86400 * slots_per_second;
  settings.cap_bytes = 1000;
  restart();
  begin_at(0);
  fill({0, 600});
  append({gap(600, day)});
  fill({day, day + 600});
  EXPECT_EQ(owed(), fmt::format("0-600 600..{}:not_capturing {}-{}", day, day, day + 600));
}

TEST_F(SpoolTest, ReadsThatFailForMinutesLoseNothing) {
  begin_at(0);
  fill({0, 100});
  disk->fail_read_after(0, INT64_MAX);
  for (Nanos now{}; now < disk_patience; now += 1s) {
    spool->note_time(now);
    ASSERT_FALSE(spool->read({0, 100}, SIZE_MAX));
  }
  disk->fail_read_after(0, 0);
  EXPECT_EQ(owed(), "0-100");
}

TEST_F(SpoolTest, EachUnreadableFileCostsOnlyItself) {
  begin_at(0);
  fill({0, 800});
  disk->set_unreadable(files().at(0).name);
  disk->set_unreadable(files().at(1).name);
  for (const Slot slot : {0, 237}) EXPECT_FALSE(spool->read({slot, 800}, SIZE_MAX));
  EXPECT_EQ(describe(or_throw(spool->read({spool->end_of_file_at(237), 800}, SIZE_MAX))), "477-800");
  spool->note_time(file_patience);
  EXPECT_EQ(owed(), "0..477:spool_lost 477-800");
}

TEST_F(SpoolTest, AnUnreadableSectorCostsOnlyItsBatches) {
  begin_at(0);
  fill({0, 300}, 5000);
  restart();
  disk->set_unreadable(files().at(0).name, 10 * 4096, 11 * 4096);
  EXPECT_FALSE(spool->read({0, 300}, SIZE_MAX));
  spool->note_time(file_patience);
  EXPECT_GE(std::ranges::count(read_owed(), 0, &Report::index), 298);
}

TEST_F(SpoolTest, StartsBesideAnUnreadableNewestFileAndSendsItOnceItReads) {
  begin_at(0);
  fill({0, 300});
  const std::string newest = files().back().name;
  disk->set_unreadable(newest);
  restart();
  acknowledge({0, 10});
  EXPECT_EQ(append({gap(237, 310), batch_at(310)}), "310-311");
  EXPECT_EQ(spool->take_inherited(), SlotRange(237, 310));
  disk->set_unreadable(newest, 0, 0);
  EXPECT_EQ(owed(), "10-300 300..310:spool_lost 310-311");
}

TEST_F(SpoolTest, WritesThatFailDoNotTakeTheRoomOfAnUnreadNewestFile) {
  for (const bool placed : {true, false}) {
    spool.reset();
    disk = std::make_unique<fakes::FakeDisk>();
    restart();
    begin_at(0);
    fill({0, 300});
    const std::string newest = files().back().name;
    disk->set_unreadable(newest);
    restart();
    disk->set_failing(true);
    for (const Slot slot : {310, 311}) append({batch_at(slot, 100, placed)});
    disk->set_failing(false);
    disk->set_unreadable(newest, 0, 0);
    append({}, moved_by(0));
    EXPECT_EQ(owed(), "0-300 300..310:spool_lost 310-312") << placed;
  }
}

TEST_F(SpoolTest, UnplacedReportsStayUntilTheirPlacingIsSaved) {
  std::mt19937_64 random(1);
  append({gap(earliest_slot, 0, false), batch_at(0, 100, false), batch_at(1, 100, false)});
  disk->set_failing(true);
  EXPECT_EQ(append({}, moved_by(40)), "");
  append({}, moved_by(40));
  disk->crash(random);
  disk->set_failing(false);
  restart();
  EXPECT_EQ(append({}, moved_by(40)), "..40:not_capturing 40-42");
  EXPECT_THAT(or_throw(disk->list("unplaced/")), testing::IsEmpty());
}

TEST_F(SpoolTest, UnplacedReportsOutlastAPlacedOneThatComesBeforeAnyPlacer) {
  const Placer cannot_yet = [](const batch::Report&) { return std::optional<batch::Report>(); };
  EXPECT_EQ(append({gap(earliest_slot, 10, false), batch_at(10, 100, false), batch_at(11, 100, false)}), "");
  EXPECT_EQ(append({batch_at(12)}), "");
  EXPECT_EQ(append({batch_at(13)}, cannot_yet), "");
  append({}, moved_by(0));
  EXPECT_EQ(spool->ledger().owed - spool->ledger().owed_gaps, RangeSet({10, 14}));
}

TEST_F(SpoolTest, UnplacedReportsWaitInMemoryAsLongAsAnyOthers) {
  disk->set_failing(true);
  append({gap(earliest_slot, 0, false)});
  for (Slot slot = 0; slot < 400; ++slot) append({batch_at(slot, 100, false)});
  disk->set_failing(false);
  EXPECT_EQ(append({}, moved_by(0)), "..0:not_capturing 0-400");
}

TEST_F(SpoolTest, UnplacedReportsWaitOnDiskAndArePlacedOnce) {
  EXPECT_EQ(append({gap(earliest_slot, 0, false), batch_at(0, 100, false)}), "");
  restart();
  EXPECT_EQ(append({batch_at(1, 100, false)}), "");
  EXPECT_TRUE(spool->usage().holds_unplaced);
  const auto before = disk->clone();
  EXPECT_EQ(append({batch_at(42)}, moved_by(40)), "..40:not_capturing 40-41");

  // A crash brings back the file that was placed, and the next run would move it elsewhere.
  const FileInfo placed = or_throw(before->list("unplaced/")).front();
  or_throw(
      or_throw(disk->create(placed.name))->append(or_throw(or_throw(before->open(placed.name))->read(0, placed.size))));
  restart();
  EXPECT_EQ(append({}, moved_by(40)), "41-43");
  EXPECT_FALSE(spool->usage().holds_unplaced);
  EXPECT_EQ(owed(), "..40:not_capturing 40-43");
}

TEST_F(SpoolTest, CarriesOnWithAFileIfItHasNoNoteOfWhichItRead) {
  begin_at(0);
  fill({0, 9});
  or_throw(disk->remove("file"));
  settings.file_begins = 0s;
  restart();
  EXPECT_EQ(owed(), "0-9");
}

TEST_F(SpoolTest, RefusesAnotherProbesSpoolAndANewerFormat) {
  EXPECT_THAT(Spool::open(*disk, {.probe = 8}, 1).error().message, HasSubstr("another probe"));
  ByteWriter out;
  frame_record(out, pack({"", 4}, 0));
  or_throw(or_throw(disk->open(files().back().name))->append(out.view()));
  EXPECT_THAT(Spool::open(*disk, settings, 1).error().message, HasSubstr("format version 4"));
}

TEST_F(SpoolTest, TheSentMarkIsSavedWithTheReportsThatItCovers) {
  begin_at(0);
  spool->prepare_to_send(7, 100);
  fill({0, 5});
  spool->prepare_to_send(7, earliest_slot);
  fill({5, 9});
  std::mt19937_64 random(1);
  disk->crash(random);
  restart();
  EXPECT_EQ(spool->usage().pin, (batch::Pin{7, 5}));
}

TEST_F(SpoolTest, TheMilestoneOutlastsRunsThatWereGivenNone) {
  begin_at(0);
  spool->note_milestone({1, 500, 77});
  fill({0, 1});
  std::mt19937_64 random(1);
  for (Slot run = 1; run < 4; ++run) {
    disk->crash(random);
    restart();
    EXPECT_EQ(spool->milestone().blocks, 500U);
    acknowledge({0, run});
  }
}

TEST_F(SpoolTest, WorksOffMoreThanItsDiskCanHoldAtOnce) {
  begin_at(0);
  disk->set_capacity(disk->used_bytes() + 1500);
  fill({0, 40}, 1000);
  std::vector<Report> sent = or_throw(spool->read({0, spool->usage().saved_until}, SIZE_MAX));
  for (int round = 0; round < 40; ++round)
    std::ranges::move(spool->append({}, SlotRange{0, std::ssize(sent)}, {}), std::back_inserter(sent));
  EXPECT_EQ(describe(sent), "0-40");
  EXPECT_EQ(spool->usage().problem, "");
}

TEST_F(SpoolTest, ARestartCarriesOnFromWhatFitted) {
  for (const bool placed : {true, false}) {
    spool.reset();
    disk = std::make_unique<fakes::FakeDisk>();
    restart();
    begin_at(0);
    fill({0, 1});
    disk->set_capacity(disk->used_bytes());
    for (Slot slot = 1; slot < 40; ++slot) append({batch_at(slot, 1000, placed)});
    disk->set_capacity(disk->used_bytes() + 4000);
    append({});
    disk->set_capacity(1 << 30);
    restart();
    append({}, moved_by(0));
    EXPECT_EQ(owed(), "0-4") << placed;
    EXPECT_EQ(spool->ledger().resume_at, 4) << placed;
  }
}

TEST_F(SpoolTest, KeepsWhatComesAfterItsOpenFileIsRemoved) {
  begin_at(0);
  fill({0, 10});
  or_throw(disk->remove(files().back().name));
  fill({10, 20});
  EXPECT_EQ(owed(), "0-20");
  restart();
  EXPECT_EQ(owed(), "0..10:spool_lost 10-20");
}

TEST_F(SpoolTest, AFolderFromBeforeSentMarksGetsOneFromItsNewestAcknowledgement) {
  append({gap(earliest_slot, 0)});
  fill({0, 200});
  restart();
  EXPECT_EQ(spool->usage().pin, batch::Pin());
  acknowledge({earliest_slot, 10});
  acknowledge({50, 60});
  restart();
  EXPECT_EQ(spool->usage().pin, (batch::Pin{0, 80}));
}

}  // namespace
}  // namespace sojourn::probe
