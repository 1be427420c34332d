#include "batch/slicer.h"

#include <gtest/gtest.h>

#include <bit>
#include <map>
#include <random>
#include <set>

#include "batch/repeats.h"
#include "batch/traces.h"
#include "batch/wire.h"
#include "packet/numbers.h"

namespace sojourn::batch {
namespace {

using packet::Sample;

class SlicerTest : public testing::Test {
 protected:
  static constexpr Nanos start = 1000s;

  Sample& add(Nanos offset, uint32_t flow = 0, config::SiteId peer = 1) {
    FlowKey key{.src = *parse_address("10.1.0.1"), .dst = *parse_address("10.2.0.1"), .proto = 17};
    key.src_port = flow;
    key.dst_port = flow >> 16;
    return samples.emplace_back(
        Sample{.stamp = start + offset, .digest = random(), .flow = key, .peer = peer, .one_in_log2 = 4});
  }
  Sample& repeat(size_t index, Nanos offset) {
    samples.push_back(Sample(samples[index]));
    samples.back().stamp = start + offset;
    return samples.back();
  }
  void add_watched(Nanos offset, uint32_t flow, config::SiteId peer) {
    Sample& sample = add(offset, flow, peer);
    sample.one_in_log2 = 0;
    sample.watch_only = random() % 16 != 0;
  }

  /// The outbound slices, by peer.
  std::map<config::SiteId, Slice> fill(size_t budget = SIZE_MAX, Nanos loss_wait = 2s) {
    batch = {.header = {.one_in_log2 = 4, .clock = {.start = start}}};
    slicer.fill(batch, samples, budget, loss_wait, {lane_frames, unsampled, fragments, {}, traces});
    EXPECT_TRUE(check_report(batch));
    std::map<config::SiteId, Slice> slices;
    for (const EncodedSlice& encoded : batch.slices) {
      if (encoded.direction == Direction::outbound) or_throw(decode_slice(encoded.bytes.view(), slices[encoded.peer]));
    }
    return slices;
  }
  size_t wire_bytes() { return or_throw(WireEncoder().encode(batch)).size(); }

  std::mt19937_64 random{1};
  Slicer slicer;
  std::vector<Sample> samples;
  std::vector<packet::LaneFrame> lane_frames;
  std::vector<Sample> unsampled;
  std::vector<packet::FragmentFrame> fragments;
  std::vector<packet::Trace> traces;
  Batch batch;
};

uint64_t leading(uint64_t digest, int bits) { return digest >> (64 - bits); }

TEST_F(SlicerTest, TracesAreShedBeforeRecordsAndLeaveRoomToCatchUp) {
  constexpr size_t budget = 16'000;
  for (int i = 0; i < 20'000; ++i) traces.push_back({.digest = random()});
  fill(budget);
  EXPECT_GE(or_throw(Traces::decode(batch.header.traces)).shed_bits(packet::OffLane::outside), 7);
  EXPECT_LE(batch.header.traces.size(), budget / 16);

  for (int i = 0; i < 1500; ++i) add(i * 100us);
  EXPECT_EQ(fill(budget).at(1).records.size(), 1500);
  EXPECT_GT(or_throw(Traces::decode(batch.header.traces)).size(), 50);
  EXPECT_LT(wire_bytes(), budget);
}

TEST_F(SlicerTest, RecordsThatOnlyJustFitAreNotShedForTraces) {
  for (int i = 0; i < 1500; ++i) add(i * 100us);
  fill();
  const size_t budget = wire_bytes() + 100;
  for (int i = 0; i < 20'000; ++i) traces.push_back({.digest = random()});
  for (int slot = 0; slot < 100; ++slot) {
    for (Sample& sample : samples) sample.digest = random();
    ASSERT_EQ(fill(budget).at(1).records.size(), 1500) << slot;
  }
}

TEST_F(SlicerTest, OnePayloadInTwoFlowsIsAWitnessInEach) {
  add(0ms, 1);
  add(1ms, 2);
  unsampled = {samples[0], samples[1], samples[0]};
  for (Sample& sample : unsampled) sample.digest = UINT64_MAX;
  lane_frames = {{.stamp = start, .peer = 1, .packets = 5, .bytes = 500}};
  EXPECT_EQ(fill().at(1).evidence.witnesses.size(), 2);
}

TEST_F(SlicerTest, EverySampleBecomesARecordOfItsFlowInOrderOfTime) {
  std::multiset<std::tuple<config::SiteId, FlowKey, uint32_t, uint64_t>> expected;
  for (int i = 0; i < 2000; ++i) {
    const Sample& sample = add(Nanos(random() % 250'000'000), random() % 300, 1 + i % 3);
    samples.back().flow.dst[13] = sample.peer;
    expected.emplace(sample.peer, sample.flow, (sample.stamp - start) / 1us, leading(sample.digest, least_digest_bits));
  }
  decltype(expected) found;
  for (const auto& [peer, slice] : fill()) {
    for (const FlowRun& run : slice.runs) {
      const auto records = std::span(slice.records).subspan(run.first, run.count);
      EXPECT_TRUE(std::ranges::is_sorted(records, {}, &Record::offset_us));
      for (const Record& record : records)
        found.emplace(peer, run.flow, record.offset_us, leading(record.digest, least_digest_bits));
    }
  }
  EXPECT_EQ(found, expected);
  EXPECT_EQ(batch.header.records, 2000);
}

TEST_F(SlicerTest, CloseCopiesFoldIntoTheFirstButRetransmissionsDoNot) {
  add(5ms + 20us);
  repeat(0, 5ms).flow.dscp = 46;
  repeat(0, 6ms);
  repeat(0, 6ms + 1us);
  const Slice slice = fill().at(1);
  std::map<uint32_t, int> copies;
  for (const Record& record : slice.records) copies[record.offset_us] = record.copies;
  EXPECT_EQ(copies, (std::map<uint32_t, int>{{5000, 2}, {6001, 0}}));
  EXPECT_EQ(batch.header.doubled_records, 1);
}

TEST_F(SlicerTest, AFloodOfOnePacketIsCountedInFewRecords) {
  add(0ns);
  for (int i = 1; i < 100'000; ++i) repeat(0, i * 2500ns);
  const Slice slice = fill().at(1);
  ASSERT_EQ(slice.records.size(), most_repeats);
  ASSERT_EQ(slice.floods.size(), 1);
  EXPECT_EQ(slice.floods[0].record, most_repeats - 1);
  size_t sightings = slice.floods[0].unrecorded;
  for (const Record& record : slice.records) sightings += 1 + record.copies;
  EXPECT_EQ(sightings, 100'000);
  EXPECT_LT(wire_bytes(), 1200);
}

TEST_F(SlicerTest, AFlowThatDiffersOnlyInItsChecksKeepsThem) {
  add(1ms, 1).check = 10;
  add(2ms, 2).check = 20;
  const auto checks = [&] {
    std::map<uint16_t, std::vector<uint16_t>> by_port;
    const Slice slice = fill().at(1);
    for (const FlowRun& run : slice.runs) {
      for (uint32_t i = 0; run.has_checks && i < run.count; ++i)
        by_port[run.flow.src_port].push_back(slice.records[run.first + i].check);
    }
    return by_port;
  };
  using Checks = decltype(checks());
  EXPECT_EQ(checks(), Checks{});
  samples[0].check = 11;
  EXPECT_EQ(checks(), (Checks{{1, {11}}})) << "a repeat in a later batch counts";
  samples[0].digest = random();
  EXPECT_EQ(checks(), (Checks{{1, {11}}})) << "the flow stays marked";
  repeat(1, 2ms + 1us).check = 21;
  EXPECT_EQ(checks(), (Checks{{1, {11}}, {2, {20, 21}}})) << "another check is another packet, however close";
}

TEST_F(SlicerTest, HopSamplesAreTheSmallestDigestsOfEachDirection) {
  for (uint64_t i = 0; i < 40; ++i) {
    Sample& sample = add(i * 2ms, i, 1 + i % 5);
    sample.digest = (40 - i) << 32 | i;
    sample.direction = i < 3 ? Direction::inbound : Direction::outbound;
  }
  repeat(39, 200ms);
  repeat(38, 201ms).check = 1;
  fill();
  std::vector<uint64_t> chosen;
  std::vector<uint64_t> repeated;
  for (const HopSample& hop : batch.header.hop_samples) {
    (hop.repeated ? repeated : chosen).push_back(hop.digest >> 32);
    EXPECT_EQ(hop.source, source_tag(samples[0].flow));
    EXPECT_EQ(hop.offset_us, 2000 * (hop.digest & 0xff));
  }
  EXPECT_EQ(chosen, (std::vector<uint64_t>{3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 38, 39, 40}));
  EXPECT_EQ(repeated, (std::vector<uint64_t>{1, 2}));
}

TEST_F(SlicerTest, AScanShedsItsOwnLaneByARuleThatTheFarSideCanRepeat) {
  for (uint32_t flow = 0; flow < 250'000; ++flow) add(flow * 1us, flow, 1);
  for (int i = 0; i < 500; ++i) add(i * 100us, 1 << 20, 2);
  for (int i = 0; i < 5; ++i) add_watched(i * 10ms, 2 << 20, 3);
  const auto slices = fill(60'000);
  EXPECT_LE(wire_bytes(), 60'000);
  EXPECT_GT(wire_bytes(), 20'000);
  const Slice& scanned = slices.at(1);
  EXPECT_EQ(scanned.records.size(), std::ranges::count_if(samples, [&](const Sample& sample) {
              return sample.peer == 1 && std::countl_zero(sample.digest) >= scanned.shed_bits;
            }));
  EXPECT_EQ(slices.at(2).records.size(), 500);
  EXPECT_EQ(slices.at(3).records.size(), 5);
}

TEST_F(SlicerTest, AHeavyWatchIsShedBeforeTheBaseSample) {
  for (int i = 0; i < 20'000; ++i) add_watched(i * 10us, 1, 1);
  const Slice slice = fill(40'000).at(1);
  EXPECT_LE(wire_bytes(), 40'000);
  EXPECT_EQ(slice.shed_bits, 0);
  EXPECT_GT(slice.watch_shed_bits, 0);
  EXPECT_EQ(std::ranges::count(slice.records, false, &Record::watch_only),
            std::ranges::count(samples, false, &Sample::watch_only));
}

TEST_F(SlicerTest, AFloodKeepsItsCountThroughShedding) {
  for (int i = 0; i < 5000; ++i) add(i * 10us, i % 7);
  add(0ns, 9).digest = 0x0000'0123'4567'89ab;
  for (int i = 1; i < 100; ++i) repeat(5000, i * 2ms);
  const Slice slice = fill(10'000).at(1);
  EXPECT_GT(slice.shed_bits, 0);
  ASSERT_EQ(slice.floods.size(), 1);
  EXPECT_EQ(slice.floods[0].unrecorded, 100 - most_repeats);
  EXPECT_EQ(slice.records.at(slice.floods[0].record).offset_us, 2000 * (most_repeats - 1));
}

TEST_F(SlicerTest, ABurstMayOverdrawTheBudgetButASteadyExcessIsShed) {
  constexpr size_t budget = 20'000;
  WireEncoder encoder;
  WireDecoder decoder;
  size_t sent = 0;
  for (size_t slot = 0; slot < 200; ++slot) {
    samples.clear();
    // Flows come and go, so that their numbers are used again.
    for (int i = 0; i < 2600; ++i) add(i * 90us, 10 * slot + random() % 1000);
    const int shed_bits = fill(budget).at(1).shed_bits;
    const SharedBytes wire = or_throw(encoder.encode(batch));
    ASSERT_TRUE(or_throw(decoder.decode(wire)) == Report(batch));
    sent += wire.size();
    ASSERT_LE(sent, (slot + 2) * budget);
    if (slot == 0 || slot > 10) {
      ASSERT_EQ(shed_bits, slot == 0 ? 0 : 1) << slot;
    }
  }
}

TEST_F(SlicerTest, DigestsGrowWithTheirFlowAndWithTheLossWait) {
  add(0ns, 1);
  for (int i = 0; i < 1024; ++i) add(i * 200us, 2);
  const Slice usual = fill().at(1);
  EXPECT_EQ(std::pair(+usual.runs.at(0).digest_bits, +usual.runs.at(1).digest_bits), std::pair(46, 56));
  const Slice patient = fill(SIZE_MAX, 60s).at(1);
  EXPECT_EQ(std::pair(+patient.runs.at(0).digest_bits, +patient.runs.at(1).digest_bits), std::pair(54, 64));
  EXPECT_EQ(patient.records.back().digest, samples.back().digest);
}

TEST_F(SlicerTest, AQuietDirectionHasWiderDigestsIfAFirewallCouldRenumberIt) {
  const auto bits_with = [&](int flows, uint8_t proto, size_t budget_bytes = SIZE_MAX) {
    samples.clear();
    for (int flow = 0; flow < flows; ++flow) {
      add(flow * 1us, flow);
      samples.back().flow.proto = proto;
    }
    return +fill(budget_bytes).at(1).runs.at(0).digest_bits;
  };
  EXPECT_EQ(bits_with(1, packet::protocol::udp), 46);
  EXPECT_EQ(bits_with(1, packet::protocol::tcp), 62);
  EXPECT_EQ(bits_with(100, packet::protocol::tcp, 3000), 54);
  EXPECT_EQ(bits_with(3000, packet::protocol::tcp), 46);
  EXPECT_EQ(bits_with(100, packet::protocol::tcp, 3000), 46);
  EXPECT_EQ(bits_with(100, packet::protocol::tcp), 54);
}

TEST_F(SlicerTest, AScanOfAMillionFlowsCrossesTheWireWhole) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "one thread, and too slow under ThreadSanitizer";
#endif
  WireEncoder encoder;
  WireDecoder decoder;
  for (uint32_t flow = 0; flow < 1'000'000;) {
    samples.clear();
    for (int i = 0; i < 200'000; ++i, ++flow) add(i * 1us, flow, 1 + i % 2 * (flow / 200'000));
    fill();
    ASSERT_EQ(batch.header.records, 200'000);
    ASSERT_TRUE(or_throw(decoder.decode(or_throw(encoder.encode(batch)))) == Report(batch));
  }
}

TEST_F(SlicerTest, ABudgetThatNothingFitsIsDeclared) {
  add(1ms);
  EXPECT_TRUE(fill(10).empty());
  EXPECT_EQ(batch.header.unhealthy, (std::vector<Unhealthy>{{0, 250'000, Reason::over_budget}}));
}

TEST_F(SlicerTest, LargeSegmentsAreReportedEvenIfNoneWasKept) {
  lane_frames = {{start, 4, Direction::outbound, 2896}, {start + 1ms, 4, Direction::outbound, 2000}};
  EXPECT_EQ(fill().at(4).largest_segment, 2896);
}

TEST_F(SlicerTest, APathThatOnlyALargeFrameGivesASliceCountsTheFramesBeforeIt) {
  for (config::SiteId peer = 1; peer <= 40; ++peer)
    lane_frames.push_back({.stamp = start, .peer = peer, .packets = 1, .bytes = 100});
  lane_frames.push_back({start + 1ms, 40, Direction::outbound, 2896});
  lane_frames.push_back({.stamp = start + 1ms, .peer = 40, .packets = 1, .bytes = 2948});
  EXPECT_EQ(fill(1024).at(40).evidence.traffic, (Traffic{2, 3048}));
}

TEST_F(SlicerTest, PathsWithFramesButNoRecordsGetEmptySlicesAsFarAsTheBudgetAllows) {
  for (config::SiteId peer = 1; peer <= 40; ++peer) lane_frames.push_back({start, peer});
  const auto slices = fill(1024);
  EXPECT_EQ(slices.size(), 4);
  for (const auto& [peer, slice] : slices) EXPECT_EQ(slice, Slice());
  EXPECT_TRUE(batch.header.unhealthy.empty());
  EXPECT_FALSE(batch.header.counts_every_direction);
}

}  // namespace
}  // namespace sojourn::batch
