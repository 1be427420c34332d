#include "batch/shedding.h"

#include <gtest/gtest.h>

#include <random>

#include "batch/slicer.h"

namespace sojourn::batch {
namespace {

/// A slot of 4,000 samples at a fixed rate, from port 1, and a budget for far fewer.
class OverBudget : public testing::Test {
 protected:
  static constexpr size_t budget_bytes = 10'000;

  OverBudget() {
    for (int n = 0; n < 4000; ++n) add(n * 50us, 1, random());
  }

  packet::Sample& add(Nanos stamp, uint16_t port, uint64_t digest) {
    const FlowKey flow{*parse_address("10.1.0.1"), *parse_address("10.2.0.1"), port, 9, 17};
    return samples.emplace_back(
        packet::Sample{.stamp = stamp, .digest = digest, .flow = flow, .peer = 1, .one_in_log2 = 4});
  }

  Slice fill(size_t bytes = budget_bytes) {
    Batch batch{.header = {.one_in_log2 = 4}};
    slicer.fill(batch, samples, bytes);
    Slice slice;
    or_throw(decode_slice(batch.slices.at(0).bytes.view(), slice));
    return slice;
  }

  static uint32_t records_from(const Slice& slice, uint16_t port) {
    const auto run = std::ranges::find(slice.runs, port, [](const FlowRun& one) { return one.flow.src_port; });
    return run == slice.runs.end() ? 0 : run->count;
  }

  std::mt19937_64 random{1};
  std::vector<packet::Sample> samples;
  Slicer slicer;
};

TEST_F(OverBudget, AStreamWithOneCoreKeepsAnEvenShare) {
  constexpr uint32_t core = 0x8000'0001;
  for (uint64_t id = 0; id < 4000; ++id) add(id * 50us, 2, uint64_t{core} << 32 | id << 18);
  for (const bool collectors_ask : {false, true}) {
    slicer = Slicer();
    if (collectors_ask) slicer.thin({3});
    const Slice slice = fill(collectors_ask ? SIZE_MAX : budget_bytes);
    ASSERT_GT(slice.shed_bits, 0);
    EXPECT_EQ(slice.shared_cores, std::vector{core});
    EXPECT_NEAR(records_from(slice, 2) << slice.shed_bits, 4000, 800);
  }
}

TEST_F(OverBudget, AQuietWatchIsNotShedAlongWithItsDirection) {
  for (int n = 0; n < 16; ++n) {
    packet::Sample& sample = add(n * 1ms, 2, random());
    sample.one_in_log2 = 0;
    sample.watch_only = n % 4 != 0;
  }
  const Slice slice = fill();
  EXPECT_GT(slice.shed_bits, 0);
  EXPECT_EQ(slice.watch_shed_bits, 0);
  EXPECT_EQ(records_from(slice, 2), 16);
}

TEST(Shedding, ATornDatagramsNoteStaysAsLongAsItsRecord) {
  constexpr uint64_t watched = 0x8111'1111'0000'0000;
  constexpr uint64_t other = 0x8222'2222'0000'0000;
  const Incomplete note{packet::core_of(watched), 10, 1, 101};
  const Piece piece{101, 0, 1480};
  Slice slice{
      .runs = {{.first = 0, .count = 1, .is_watched = true}, {.first = 1, .count = 1}},
      .records = {{.digest = watched, .offset_us = 10, .watch_only = true}, {.digest = other, .offset_us = 20}},
      .evidence = {.incomplete = {note, {packet::core_of(other), 20, 2, 102}}, .pieces = {piece, {102, 0, 1480}}}};
  shed_to(slice, 3, 0);
  EXPECT_EQ(slice.records.size(), 1);
  EXPECT_EQ(slice.evidence.incomplete, std::vector{note});
  EXPECT_EQ(slice.evidence.pieces, std::vector{piece});
}

}  // namespace
}  // namespace sojourn::batch
