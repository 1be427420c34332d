#include <gtest/gtest.h>

#include <random>

#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

struct Crossing {
  Nanos left{};
  Nanos arrived{};
  Bytes bytes;
};

/// Four flows, each in a class of its own, of which the last is watched. Some packets leave in the same microsecond.
std::vector<Crossing> jittered(uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<Crossing> crossings(1500);
  for (uint64_t id = 0; Crossing & one : crossings) {
    const auto flow = static_cast<uint8_t>(random() % 4);
    one.left = random() % 3000 * 1ms;
    one.arrived = one.left + 20ms + random() % 16 * 1ms;
    one.bytes = {.id = id++, .src_port = flow, .watch_only = flow == 3 && random() % 2 == 0, .dscp = flow};
    if (flow == 3) one.bytes.dst_port = Lab::watched_port;
  }
  return crossings;
}

TEST(Reordering, FlowsClassesAndThePathCountEachOvertakenSampleOnce) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    const std::vector<Crossing> crossings = jittered(seed);
    Lab lab({"ah", "bh"}, 2);
    std::array<uint32_t, 4> by_flow{};
    std::array<Counts, 4> by_class{};
    std::array<std::vector<int32_t>, 4> delays;
    for (const Crossing& one : crossings) {
      lab.cross(one.left, one.arrived - one.left, one.bytes);
      if (one.left < 1s || one.left >= 2s) continue;
      const bool is_overtaken = std::ranges::any_of(crossings, [&](const Crossing& other) {
        return other.bytes.dscp == one.bytes.dscp && std::pair(other.left, &other) > std::pair(one.left, &one) &&
               other.arrived < one.arrived;
      });
      by_flow[one.bytes.dscp] += is_overtaken ? 1 : 0;
      if (one.bytes.watch_only) continue;
      ++by_class[one.bytes.dscp].delivered;
      by_class[one.bytes.dscp].reordered += is_overtaken ? 1 : 0;
      delays[one.bytes.dscp].push_back(static_cast<int32_t>((one.arrived - one.left) / 1us));
    }

    Matcher matcher = lab.matcher();
    const Verdict verdict = Lab::judge(matcher, 1);
    const Entry& entry = verdict.segments.at(0).entries.at(0);
    ASSERT_EQ(std::pair(entry.flows.size(), entry.classes.size()), std::pair(4UL, 4UL));
    for (const Tally& row : entry.flows) EXPECT_EQ(row.counts.reordered, by_flow[verdict.flows[row.flow].dscp]);
    uint32_t in_path = 0;
    for (const Tally& row : entry.classes) {
      Sum sum;
      sum.add(entry, row);
      std::ranges::sort(delays[row.flow]);
      EXPECT_EQ(sum.delays_us, delays[row.flow]);
      EXPECT_EQ(row.counts, by_class[row.flow]);
      in_path += row.counts.reordered;
    }
    EXPECT_GT(in_path, 50);
    EXPECT_EQ(entry.path.counts.reordered, in_path);
  }
}

TEST(Reordering, APacketOfTheNextSecondOvertakesButOneOfAnotherFlowDoesNot) {
  Lab lab;
  lab.cross(998ms, 30ms, {.id = 1});
  lab.cross(998ms, 30ms, {.id = 2, .src_port = 5});
  lab.cross(1002ms, 20ms, {.id = 3});
  Matcher matcher = lab.matcher();
  EXPECT_EQ(Lab::judge(matcher, 0).segments.at(0).entries.at(0).path.counts.reordered, 1);
  EXPECT_EQ(Lab::judge(matcher, 1).segments.at(0).entries.at(0).path.counts.reordered, 0);
}

TEST(Reordering, AFlowWithSeveralDscpsIsOneRace) {
  Lab lab;
  for (uint64_t id = 0; id < 300; ++id)
    lab.cross(id * 3ms, id == 100 ? 24ms : 20ms, {.id = id, .dscp = static_cast<uint8_t>(id % 3 * 10)});
  Matcher matcher = lab.matcher();
  EXPECT_EQ(Lab::judge(matcher, 0).segments.at(0).entries.at(0).path.counts.reordered, 1);
}

}  // namespace
}  // namespace sojourn::match::lab
