// Packets that change their headers on the way, and packets of different flows that only look as if they had.
#include <gmock/gmock.h>

#include <random>

#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

using testing::Each;
using Device = Bytes (*)(Bytes);

Bytes one_to_one(Bytes bytes) {
  bytes.host += 100;
  return bytes;
}
Bytes by_port(Bytes bytes) {
  bytes.src_port += 1000 * std::exchange(bytes.host, 99);
  return bytes;
}
Bytes renumber(Bytes bytes) {
  bytes.numbers += 77;
  return bytes;
}
Bytes both(Bytes bytes) { return renumber(by_port(bytes)); }
constexpr std::array<Device, 4> devices{one_to_one, by_port, renumber, both};

TEST(Translation, EverySegmentIsMeasuredUnderTheNamesOfItsNearStage) {
  for (const Device device : devices) {
    Lab lab({"ae", "ah", "bh", "be"});
    for (uint64_t n = 0; n < 400; ++n) {
      lab.see("ae", n * 20ms, {n});
      if (n % 100 > 0) lab.see("ah", n * 20ms + 1ms, device({n}));
      if (n % 100 > 2) lab.see("bh", n * 20ms + 31ms, device({n}));
      if (n % 100 > 5) lab.see("be", n * 20ms + 33ms, device({n}));
    }
    EXPECT_EQ(lab.sum(Segment::egress, 1000).counts, (Counts{396, 4}));
    EXPECT_EQ(lab.sum(Segment::wan, device({}).src_port).counts, (Counts{388, 8}));
    const Sum whole = lab.sum(Segment::end_to_end, 1000);
    EXPECT_EQ(whole.counts, (Counts{376, 24}));
    EXPECT_EQ(whole.delays_us, std::vector(376, 33'000));
  }
}

TEST(Translation, ALonePacketIsTimed) {
  for (const Device device : devices) {
    Lab lab;
    lab.see("ah", 3s, {1});
    lab.see("bh", 3s + 700ms, device({1}));
    EXPECT_EQ(lab.flow().delays_us, std::vector{700'000});
  }
}

TEST(Translation, AHubsDeviceLeavesEachLossOnItsLeg) {
  for (const Device device : devices) {
    for (const bool is_cut_off : {false, true}) {
      Lab lab({"ah-red", "ch1-red", "ch2-blue", "bh-blue"}, 1, {"carrier"});
      for (uint64_t n = 0; n < 400; ++n) {
        lab.see("ah-red", n * 20ms, {n});
        if (n % 100 != 10) lab.see("ch1-red", n * 20ms + 10ms, {n});
        if (n % 100 / 2 == 5) continue;
        lab.see("ch2-blue", n * 20ms + 11ms, device({.id = n, .hop_limit = 63}));
        if (n % 100 != 50 && !is_cut_off) lab.see("bh-blue", n * 20ms + 21ms, device({n}));
      }
      EXPECT_EQ(lab.sum(Segment::leg).counts, is_cut_off ? (Counts{396, 396}) : (Counts{784, 8}));
      EXPECT_THAT(lab.sum(Segment::leg).delays_us, Each(10'000));
      EXPECT_EQ(lab.sum(Segment::transit, 1000).counts, (Counts{392, 4}));
      EXPECT_GE(lab.sum(Segment::leg, device({}).src_port).counts.sent(), 392);
    }
  }
}

TEST(Translation, ALegLosesNothingToItsDeviceWhileTheSourceIsBlind) {
  for (const Device device : devices) {
    Lab lab({"ah-red", "ch1-red", "ch2-blue", "bh-blue"}, 1, {"carrier"});
    lab.blind("ah-red", 3s, 4s);
    for (uint64_t n = 0; n < 400; ++n) {
      if (n / 50 != 3) lab.see("ah-red", n * 20ms, {n});
      lab.see("ch1-red", n * 20ms + 5ms, {n});
      lab.see("ch2-blue", n * 20ms + 6ms, {.id = n, .hop_limit = 63});
      lab.see("bh-blue", n * 20ms + 11ms, device({n}));
    }
    EXPECT_EQ(lab.sum(Segment::leg).counts, Counts{750});
  }
}

TEST(Translation, PacketsThatRepeatAsAFlowLeavesItsNatBlameNoTap) {
  Lab lab;
  for (uint64_t n = 0; n < 800; ++n) {
    for (const Nanos time : {n * 10ms, n * 10ms + 405ms}) {
      lab.see("ah", time, {n});
      lab.see("bh", time + 5ms, time < 4s ? by_port({n}) : Bytes{n});
    }
  }
  lab.add_background();
  EXPECT_EQ(lab.sum().counts.lost, 0);
  EXPECT_THAT(lab.sum().causes, Each(testing::Field(&Cause::reason, Reason::identical_packets)));
}

/// Each of four flows has its own delay and its own losses.
TEST(Translation, FlowsWithTheSameDataKeepTheirOwnFigures) {
  for (const bool is_fan_out : {true, false}) {
    Lab lab;
    for (uint64_t n = 0; n < 400; ++n) {
      for (uint8_t flow = 1; flow <= 4; ++flow) {
        // Hosts that send to one server can be told apart only by their other packets.
        Bytes bytes{.id = is_fan_out || n % 2 == 0 ? n : n + 1000 * uint64_t{flow}, .src_port = flow};
        (is_fan_out ? bytes.server : bytes.host) = flow;
        lab.see("ah", n * 20ms, bytes);
        if (n % 40 / 4 != flow) lab.see("bh", n * 20ms + flow * 5ms, by_port(bytes));
      }
    }
    for (uint16_t flow = 1; flow <= 4; ++flow) {
      EXPECT_EQ(lab.flow(flow).counts, (Counts{360, 40}));
      EXPECT_EQ(lab.flow(flow).delays_us, std::vector(360, flow * 5000));
    }
  }
}

TEST(Translation, PortsThatANatKeepsTellFlowsApart) {
  Lab lab;
  for (uint64_t n = 0; n < 400; ++n) {
    for (const uint16_t port : {1, 2, 3}) {
      lab.see("ah", n * 20ms, {n, port});
      if (n % 10 != port) lab.see("bh", n * 20ms + port * 5ms, one_to_one({n, port}));
    }
  }
  EXPECT_EQ(lab.sum().counts, (Counts{1080, 120}));
  EXPECT_EQ(lab.flow(2).delays_us, std::vector(360, 10'000));
}

TEST(Translation, ABusyLaneHasProvisionalRowsAndThenTheSameFinalOnes) {
  Lab lab;
  for (uint64_t n = 0; n < 40'000; ++n) {
    const Bytes bytes{.id = n % 1000 == 7 ? n % 20'000 : n, .src_port = static_cast<uint16_t>(n % 50)};
    lab.see("ah", n * 100us, bytes);
    if (n % 100 != 0) lab.see("bh", n * 100us + 20ms, by_port(bytes));
  }
  Matcher matcher(lab.network);
  for (const batch::Batch& batch : lab.batches()) {
    matcher.add(batch);
    if (batch.header.slot != first_slot_of(start + 4)) continue;
    EXPECT_EQ(path_rows(matcher, 2, Segment::wan).counts, (Counts{.delivered = 9900, .pending = 100}));
  }
  EXPECT_EQ(path_rows(matcher, 2, Segment::wan).counts, (Counts{9900, 100}));
}

TEST(Translation, FlowsThatNothingTellsApartAreUnknown) {
  Lab lab;
  for (uint64_t n = 0; n < 400; ++n) {
    for (const uint8_t host : {1, 2}) lab.see("ah", n * 20ms, {.id = n, .host = host});
    lab.see("bh", n * 20ms + 5ms, by_port({.id = n, .host = 2}));
  }
  EXPECT_EQ(lab.sum().counts, Counts{.unknown = 800});
}

TEST(Translation, ALostPacketDoesNotTakeTheArrivalOfAFlowThatTheTapMissed) {
  for (const Device device : {+[](Bytes bytes) { return bytes; }, by_port}) {
    Lab lab;
    for (uint64_t n = 0; n < 400; ++n) {
      const Bytes first{.id = n, .src_port = 1};
      const Bytes second{.id = n, .src_port = 2, .server = 2};
      lab.see("ah", n * 20ms, first);
      lab.see("bh", n * 20ms + 9ms, device(second));
      if (n % 10 == 5) continue;
      lab.see("ah", n * 20ms, second);
      lab.see("bh", n * 20ms + 5ms, device(first));
    }
    EXPECT_EQ(lab.flow(1).counts.delivered, 360);
    EXPECT_THAT(lab.flow(1).delays_us, Each(5000));
  }
}

/// Each packet is a flow of its own, to one server. Of each three, one is lost and the near tap may miss another.
TEST(Translation, LonePairsAreRefusedWhereLossesAndOrphansGiveChanceTooManyTries) {
  for (const bool has_orphans : {false, true}) {
    Lab lab;
    for (uint64_t n = 0; n < 3000; ++n) {
      const Bytes bytes{.id = n, .src_port = static_cast<uint16_t>(20'000 + n)};
      if (n % 3 != 1 || !has_orphans) lab.see("ah", 3s + n * 100us, bytes);
      if (n % 3 != 0) lab.see("bh", 3s + n * 100us + 5ms, by_port(bytes));
    }
    EXPECT_EQ(lab.sum().counts, has_orphans ? Counts{.unknown = 2000} : (Counts{2000, 1000}));
  }
}

/// As IPv6 ACKs within one tick of the timestamp.
TEST(Translation, RenumberedPacketsWithOneCoreHideNoOtherLoss) {
  Lab lab;
  for (uint64_t n = 0; n < 400; ++n) {
    for (const uint16_t ack : {0, 1}) {
      if (ack == 1 && n % 4 != 0) continue;
      const Bytes bytes{.id = n, .numbers = ack};
      lab.see("ah", n * 20ms + ack * 100us, bytes);
      if (n % 100 != 51) lab.see("bh", n * 20ms + 5ms + ack * 100us, renumber(bytes));
    }
  }
  EXPECT_EQ(lab.sum().counts, (Counts{296, 4, 200}));
  EXPECT_THAT(lab.sum().causes, testing::ElementsAre(Cause{Reason::packets_rewritten, "bh"}));
}

TEST(Translation, AVerdictDoesNotDependOnWhatWasJudgedBefore) {
  std::mt19937 chance(1);  // NOLINT(*-msc51-cpp, *-msc32-c): the test must repeat.
  Lab lab({"ae", "ah", "bh", "be"});
  for (uint64_t n = 0; n < 800; ++n) {
    Bytes bytes{.id = n - chance() % 3, .src_port = static_cast<uint16_t>(chance() % 6), .backwards = n % 5 == 0};
    Nanos time = n * 10ms;
    for (const char* probe :
         bytes.backwards ? std::array{"be", "bh", "ah", "ae"} : std::array{"ae", "ah", "bh", "be"}) {
      if (chance() % 50 != 0) lab.see(probe, time, bytes);
      if (chance() % 30 == 0) break;
      if (probe[1] == 'e') bytes = devices.at(bytes.src_port % 4)(bytes);
      time += chance() % 100 == 0 ? 3s : 7ms;
    }
  }
  Matcher used = lab.matcher();
  for (const Second second : {2, 3, 7, 4, 0, 5}) {
    for (const Segment segment : {Segment::end_to_end, Segment::wan, Segment::egress}) {
      Matcher fresh = lab.matcher();
      const Sum expected = path_rows(fresh, second, segment);
      const Sum found = path_rows(used, second, segment);
      EXPECT_GT(found.counts.delivered, 40);
      EXPECT_EQ(std::tie(found.counts, found.delays_us, found.causes),
                std::tie(expected.counts, expected.delays_us, expected.causes));
    }
  }
}

/// Two packets with one core, which begins with so many zeros.
std::pair<Bytes, Bytes> with_one_core(int zeros) {
  std::map<uint32_t, uint64_t> ids;
  for (Bytes one;; ++one.id) {
    if (std::countl_zero(one.digest()) < zeros) continue;
    const auto [first, is_new] = ids.try_emplace(packet::core_of(one.digest()), one.id);
    if (!is_new) return {{first->second}, one};
  }
}

/// As a busy direction's records are, once thinned so many times.
void cut_digests(Lab& lab, int zeros) {
  for (const char* probe : {"ah", "bh"}) {
    lab.tamper(probe, [=](batch::Batch& batch) {
      edit_slices(batch, [=](batch::Slice& slice) {
        slice.shed_bits = zeros;
        for (batch::FlowRun& run : slice.runs) run.digest_bits = batch::least_digest_bits + zeros;
      });
    });
  }
}

TEST(Translation, ALossAndAnOrphanWhoseCoresCollideAreNoPair) {
  for (const int zeros : {0, 8}) {
    const auto [lost, orphan] = with_one_core(zeros);
    Lab lab;
    lab.see("ah", 3100ms, lost);
    lab.see("bh", 3105ms, orphan);
    if (zeros > 0) cut_digests(lab, zeros);
    EXPECT_EQ(lab.sum().counts, (Counts{.unknown = 1}));
  }
}

/// The orphan is given the digest of each lost packet in turn, which chance would do 1 time in 2^32.
TEST(Translation, AnOrphanHasUnderOneChanceInATrillionForEachRecord) {
  for (const auto& [packets, zeros] : {std::pair(1U, 0), {100, 0}, {100, 8}, {600, 0}, {600, 8}}) {
    std::vector<Bytes> all;
    for (Bytes one; all.size() < packets; ++one.id) {
      if (std::countl_zero(one.digest()) >= zeros) all.push_back(one);
    }
    const uint32_t arrivals = packets - (packets + 19) / 20;
    double chance = 0;
    for (size_t lost = 0; lost < packets; lost += 20) {
      Lab lab;
      for (size_t n = 0; n < packets; ++n) {
        lab.see("ah", 3s + n * 1ms, all[n]);
        if (n % 20 != 0) lab.see("bh", 3005ms + n * 1ms, renumber(all[n]));
      }
      lab.see("bh", 3700ms, renumber(all[lost]));
      cut_digests(lab, zeros);
      const std::vector<int32_t> delays = lab.sum(Segment::wan, {}, 3, 4).delays_us;
      EXPECT_GE(delays.size(), packets > 512 ? arrivals : 0);
      if (!delays.empty() && delays.back() > 5000) chance += std::ldexp(1, -packet::core_bits);
    }
    EXPECT_LT(chance / (packets + arrivals + 1), 1e-12) << packets << " packets, thinned " << zeros << " times";
  }
}

TEST(Translation, ABusyLaneWithShortDigestsIsPairedThroughLossAndAGrowingQueue) {
  Lab lab;
  for (uint64_t n = 0; n < 4000; ++n) {
    const Bytes bytes{.id = n, .src_port = static_cast<uint16_t>(20'000 + n)};
    lab.see("ah", n * 2ms, bytes);
    if (n % 5 != 0) lab.see("bh", n * 2100us + 5ms + n % 7 * 100us, both(bytes));
  }
  cut_digests(lab, 0);
  EXPECT_EQ(lab.sum().counts, (Counts{3200, 800}));
}

}  // namespace
}  // namespace sojourn::match::lab
