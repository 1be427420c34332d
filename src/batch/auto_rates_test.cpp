#include "batch/auto_rates.h"

#include <gtest/gtest.h>

#include <random>

#include "batch/slicer.h"
#include "batch/torrent_gate.h"
#include "batch/wire.h"

namespace sojourn::batch {
namespace {

struct Source {
  uint32_t number = 0;  ///< Of its flow, or of the first of a scan's.
  double per_second = 0;
  Peer peer = 1;
  bool is_scan = false;
};

FlowKey flow_numbered(uint32_t number) {
  return {.src = or_throw(parse_address("10.1.0.1")),
          .dst = or_throw(parse_address("10.2.0.1")),
          .src_port = static_cast<uint16_t>(number),
          .dst_port = static_cast<uint16_t>(number >> 16),
          .proto = 17};
}

/// As a reader finds them.
int shed_bits_of(const Slice& slice, const FlowKey& flow, bool is_watched = false) {
  const ThinnedFlows& list = slice.thinned.at(is_watched ? 1 : 0);
  const int usual = is_watched ? slice.watch_shed_bits : slice.shed_bits;
  if (list.flows.empty()) return usual;
  const auto found =
      std::ranges::equal_range(list.flows, rate_hash(flow) >> (64 - list.tag_bits), {}, &ThinnedFlows::Flow::tag);
  return found.empty() ? usual : std::max<int>(usual, found.front().shed_bits);
}

class AutoRatesTest : public testing::Test {
 protected:
  static constexpr size_t budget = 20'000;
  static constexpr uint16_t watched_flow = 7001;

  AutoRatesTest() {
    auto network = std::make_shared<config::Network>();
    network->is_auto = true;
    network->watches = {{.flows = {.src_port = {{watched_flow, watched_flow}}, .dst_port = {{0, 0}}}}};
    slicer.follow(network);
  }

  void add_slow_flows(uint32_t first, uint32_t count, Peer peer) {
    for (uint32_t flow = first; flow < first + count; ++flow) sources.push_back({flow, 2, peer});
  }

  /// Returns the mean size of a batch. Every slice must hold each packet that its rates claim, or it would seem lost.
  size_t run(int slots) {
    size_t bytes = 0;
    for (int slot = 0; slot < slots; ++slot) {
      const std::vector<packet::Sample> samples = next_samples();
      Batch batch{.header = {.clock = {.start = 1000s}}};
      std::vector<packet::Sample> held;
      for (std::span rest(samples); !rest.empty();) {
        const size_t count = std::min<size_t>(rest.size(), 5000);
        std::ranges::copy(rest.first(count), std::back_inserter(held));
        gate_.thin(held, held.size() - count, budget);
        rest = rest.subspan(count);
      }
      most_held = std::max(most_held, held.size());
      slicer.fill(batch, held, offered, loss_wait);
      bytes += or_throw(wire_.encode(batch)).size();
      slices.clear();
      header = batch.header;
      std::set<uint32_t> kept;
      for (const EncodedSlice& encoded : batch.slices) {
        or_throw(decode_slice(encoded.bytes.view(), slices[encoded.peer]));
        for (const FlowRun& run : slices[encoded.peer].runs) {
          for (const Record& record : std::span(slices[encoded.peer].records).subspan(run.first, run.count)) {
            if ((record.digest ^ samples.at(record.offset_us).digest) >> (64 - run.digest_bits) == 0)
              kept.insert(record.offset_us);
          }
        }
      }
      EXPECT_TRUE(batch.header.unhealthy.empty());
      EXPECT_TRUE(std::ranges::all_of(samples, [&](const packet::Sample& one) {
        const int bits = slices.contains(one.peer) ? shed_bits_of(slices.at(one.peer), one.flow, one.flow == watched_)
                                                   : batch.header.shed_bits.at(one.flow == watched_ ? 1 : 0);
        return std::countl_zero(one.digest) < bits || kept.contains(offset_in(batch.header.clock, one.stamp));
      }));
    }
    return bytes / slots;
  }

  [[nodiscard]] int bits_of(const Source& source) const {
    return shed_bits_of(slices.at(source.peer), flow_numbered(source.number), source.number == watched_flow);
  }

  Slicer slicer;
  size_t offered = budget_when_behind(budget);
  Nanos loss_wait = 2s;
  size_t most_held = 0;
  std::vector<Source> sources;
  std::map<Peer, Slice> slices;  ///< Of the last slot.
  Header header;

 private:
  std::vector<packet::Sample> next_samples() {
    std::vector<packet::Sample> samples;
    for (Source& source : sources) {
      FlowKey flow = flow_numbered(source.number);
      for (int left = std::poisson_distribution(source.per_second / slots_per_second)(random_); left > 0; --left) {
        if (source.is_scan) flow = flow_numbered(source.number++);
        samples.push_back(
            {.stamp = 1000s + samples.size() * 1us, .digest = random_(), .flow = flow, .peer = source.peer});
      }
    }
    return samples;
  }

  FlowKey watched_ = flow_numbered(watched_flow);
  std::mt19937_64 random_{1};
  TorrentGate gate_;
  WireEncoder wire_;
};

TEST_F(AutoRatesTest, AThinnedFlowHasAsManyBitsToTellItsPacketsApart) {
  sources = {{5000, 40'000}, {5001, 5000}, {watched_flow, 20'000}};
  add_slow_flows(0, 300, 1);
  for (const auto& [wait, least] : {std::pair(2s, least_digest_bits), {10s, least_digest_bits + 8}}) {
    loss_wait = wait;
    run(8);
    EXPECT_GE(bits_of(sources[0]), 3);
    for (const FlowRun& run : slices.at(1).runs) {
      const int zeros = run.flow.src_port < 300 ? 0 : bits_of({run.flow.src_port});
      EXPECT_GE(run.digest_bits, std::min<int>(least + std::bit_width(run.count) - 1 + zeros, 64));
    }
  }
}

TEST_F(AutoRatesTest, KeepsEveryPacketWhileTheyFit) {
  sources = {{1, 3000}};
  add_slow_flows(10, 500, 1);
  run(12);
  EXPECT_EQ(slices.at(1).shed_bits + slices.at(1).thinned[0].most_shed(), 0);
}

TEST_F(AutoRatesTest, ThinsAFlowThatSurgesAtOnceAndNotTheSlowOnesBesideIt) {
  add_slow_flows(10, 500, 1);
  run(12);
  sources.front().per_second = 200'000;
  EXPECT_LT(run(1), budget);
  const size_t bytes = run(12);
  EXPECT_GT(bytes, 0.3 * budget);
  EXPECT_LT(bytes, 0.7 * budget);
  EXPECT_GE(bits_of(sources.front()), 5);
  for (const Source& slow : std::span(sources).subspan(1)) EXPECT_EQ(bits_of(slow), 0);
}

TEST_F(AutoRatesTest, ATorrentIsThinnedBeforeItIsSealed) {
  sources = {{1, 2'000'000}};
  add_slow_flows(10, 500, 1);
  EXPECT_LT(run(1), budget);
  EXPECT_LT(most_held, 320'000);
  EXPECT_GT(slices.at(1).records.size(), 500);
  EXPECT_EQ(bits_of(sources.back()), 0);
}

TEST_F(AutoRatesTest, AScanThinsItsOwnDirectionButNotAWatchThere) {
  sources = {{watched_flow, 200}, {1 << 16, 40'000, 1, true}};
  add_slow_flows(10, 300, 2);
  EXPECT_LT(run(12), 0.75 * budget);
  EXPECT_GE(slices.at(1).shed_bits, 3);
  EXPECT_EQ(bits_of(sources.front()), 0);
  for (const Source& slow : std::span(sources).subspan(2)) EXPECT_EQ(bits_of(slow), 0);
}

TEST_F(AutoRatesTest, AWatchThatIsTooFastLeavesRoomForOthers) {
  sources = {{watched_flow, 50'000}};
  add_slow_flows(10, 500, 1);
  EXPECT_LT(run(12), 0.7 * budget);
  EXPECT_GE(bits_of(sources.front()), 3);
  EXPECT_EQ(bits_of(sources.back()), 0);
}

TEST_F(AutoRatesTest, MoreFlowsThanRecordsLeaveRoomForABacklogToo) {
  add_slow_flows(10'000, 12'000, 1);
  run(24);  // Until most of their keys have been sent.
  const size_t bytes = run(12);
  EXPECT_GT(bytes, 0.4 * budget);
  EXPECT_LT(bytes, 0.7 * budget);
}

TEST_F(AutoRatesTest, EachStepOfOverloadHalvesTheRecordsButThoseOfWatches) {
  sources = {{watched_flow, 200}};
  for (uint32_t rank = 1; rank < 200; ++rank) sources.push_back({rank, 3000.0 / rank});
  run(12);
  const size_t before = slices.at(1).records.size();
  slicer.thin({3});
  run(4);
  EXPECT_LT(slices.at(1).records.size(), before / 4);
  EXPECT_EQ(bits_of(sources.front()), 0);
}

TEST_F(AutoRatesTest, WithNoBacklogMostOfTheBudgetIsSpent) {
  offered = budget;
  for (uint32_t rank = 1; rank < 500; ++rank) sources.push_back({rank, 10'000.0 / rank});
  run(12);
  const size_t bytes = run(12);
  EXPECT_GT(bytes, 0.8 * budget);
  EXPECT_LT(bytes, 0.92 * budget);
}

TEST_F(AutoRatesTest, MoreDirectionsThanSlicesShareARateThatAFloodDoesNotLower) {
  sources = {{watched_flow, 200, 2}, {1, 100'000}};
  for (uint32_t peer = 2; peer < 1500; ++peer) sources.push_back({peer, 20, peer});
  run(8);
  EXPECT_LT(run(8), 0.75 * budget);
  EXPECT_GT(header.records, 150);
  EXPECT_LE(header.shed_bits[0], 6);
  EXPECT_GT(bits_of(sources[1]), 6);
  EXPECT_EQ(bits_of(sources[0]), 0);
}

TEST_F(AutoRatesTest, ARateIsStatedEvenIfEveryPacketHappenedToBeKept) {
  for (uint32_t flow = 10'000; flow < 11'000; ++flow) sources.push_back({flow, 40});
  run(12);
  for (Source& source : sources) source.per_second = 4;
  add_slow_flows(20'000, 1000, 1);
  run(1);
  size_t lucky = 0;
  for (const FlowRun& kept : slices.at(1).runs) {
    if (kept.flow.src_port >= 20'000) continue;
    ++lucky;
    ASSERT_GT(shed_bits_of(slices.at(1), kept.flow), 0);
  }
  EXPECT_GT(lucky, 20);
}

TEST(AutoRates, TheCopyOfAPacketThatWasLeftOutTimesNoHop) {
  Slicer slicer;
  auto network = std::make_shared<config::Network>();
  network->is_auto = true;
  slicer.follow(network);
  std::vector<packet::Sample> samples;
  samples.reserve(2000);
  for (uint64_t index = 0; index < 2000; ++index)
    samples.push_back({.stamp = 1000s + index * 100us, .digest = ~(index << 32), .flow = flow_numbered(1), .peer = 1});
  Batch batch{.header = {.clock = {.start = 1000s}}};
  slicer.fill(batch, samples, 2000);
  ASSERT_EQ(batch.header.records, 0);
  samples.back().stamp = 1000s + slot_length;
  batch = {.header = {.clock = {.start = 1000s + slot_length}}};
  slicer.fill(batch, std::span(samples).last(1), 2000);
  ASSERT_EQ(batch.header.records, 1);
  EXPECT_TRUE(batch.header.hop_samples.at(0).repeated);
}

TEST(ThinnedFlows, MergedListsNameEveryFlowOfEither) {
  ThinnedFlows one{8, {{0x12, 3}, {0x80, 1}}};
  merge_thinned(one, {12, {{0x051, 2}, {0x123, 5}, {0x80f, 1}}});
  EXPECT_EQ(one, (ThinnedFlows{8, {{0x05, 2}, {0x12, 5}, {0x80, 1}}}));
}

}  // namespace
}  // namespace sojourn::batch
