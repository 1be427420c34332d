#include "batch/witnesses.h"

#include <gtest/gtest.h>

namespace sojourn::batch {
namespace {

/// One direction with so many records, which are all its packets unless it `is_busy`, and `quiet` directions that each
/// offer 100 witnesses.
std::vector<Draft> chosen_beside(size_t records, size_t quiet, bool is_busy = false) {
  std::vector<Draft> drafts(1 + quiet);
  drafts[0].slice.evidence.traffic = {is_busy ? 16 * records : records, 0};
  drafts[0].slice.records.resize(records);
  drafts[0].slice.runs.resize(records, {.count = 1});
  for (Draft& draft : std::span(drafts).subspan(1)) {
    draft.slice.evidence.traffic = {100, 6400};
    for (uint32_t n = 0; n < 100; ++n) draft.slice.evidence.witnesses.push_back({.id = n * (UINT32_MAX / 100)});
  }
  choose_witnesses(drafts, SIZE_MAX / 2);
  return drafts;
}

TEST(Witnesses, ASmallBatchListsAQuietDirectionWhole) {
  const Evidence evidence = chosen_beside(500, 1).back().slice.evidence;
  EXPECT_EQ(evidence.witnesses.size(), 100);
  EXPECT_EQ(evidence.witness_zero_bits, 0);
}

TEST(Witnesses, ABusyDirectionTakesNoRoomFromAQuietOne) {
  EXPECT_EQ(chosen_beside(6000, 1, true).back().slice.evidence.witness_zero_bits, 0);
}

TEST(Witnesses, ManyQuietDirectionsShareTheRoom) {
  for (const Draft& draft : chosen_beside(24, 50))
    EXPECT_EQ(draft.slice.evidence.witnesses.size(), draft.slice.records.empty() ? 20 : 0);
}

TEST(Witnesses, ALargeBatchListsTheUsualFew) {
  const Evidence evidence = chosen_beside(6000, 1).back().slice.evidence;
  EXPECT_EQ(evidence.witnesses.size(), usual_witnesses);
  EXPECT_EQ(evidence.witness_zero_bits, 4);
}

/// One direction that kept 64 of its 1,088 packets, each of another flow, in a batch with so many other records.
Evidence busier_beside(size_t records) {
  std::vector<Draft> drafts(2);
  for (const auto& [slice, count] : {std::pair(&drafts[0].slice, records), std::pair(&drafts[1].slice, size_t{64})}) {
    slice->records.resize(count);
    slice->runs.resize(count, {.count = 1});
    slice->evidence.traffic = {count, 0};
  }
  Evidence& evidence = drafts[1].slice.evidence;
  evidence.traffic = {1088, 69'632};
  for (uint32_t n = 0; n < 1024; ++n) evidence.witnesses.push_back({.id = n << 22});
  choose_witnesses(drafts, SIZE_MAX / 2);
  return evidence;
}

TEST(Witnesses, ABusierDirectionListsTheWholeShareThatFitsInASmallBatch) {
  const Evidence evidence = busier_beside(500);
  EXPECT_EQ(evidence.witnesses.size(), 256);
  EXPECT_EQ(evidence.witness_zero_bits, 2);
}

TEST(Witnesses, ABusierDirectionListsNoneIfTheyWouldBeFewerThanItsRecords) {
  const Evidence evidence = busier_beside(900);
  EXPECT_TRUE(evidence.witnesses.empty());
  EXPECT_EQ(evidence.witness_zero_bits, std::nullopt);
}

TEST(Witnesses, OneBusyFlowDoesNotMakeADirectionBusy) {
  std::vector<Draft> drafts(1);
  drafts[0].slice = {.runs = {{.count = 25}}, .records = std::vector<Record>(25), .evidence = {.witnesses = {{}}}};
  choose_witnesses(drafts, 100);
  EXPECT_EQ(drafts[0].slice.evidence.witnesses.size(), 1);
}

}  // namespace
}  // namespace sojourn::batch
