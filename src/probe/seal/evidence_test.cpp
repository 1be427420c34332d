// What batches say of the packets that they do not keep.
#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "packet/test_frames.h"
#include "probe/seal/sealer.h"

namespace sojourn::probe {
namespace {

using namespace packet::test;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr Nanos new_year = 1767225600s;

class EvidenceTest : public testing::Test {
 protected:
  void send(Nanos time, const Ip& ip = ipv4, size_t padding = 0, uint8_t ttl = 64) {
    Bytes& bytes = packets.emplace_back(ethernet(ip(17, udp(be32(packets.size()) + Bytes(padding)))));
    bytes[22] = ttl;
    frames.emplace_back(frame_of(bytes)).stamp = new_year + time;
  }

  /// Each slot's only slice.
  std::map<Slot, batch::Slice> seal(const std::string& site, Nanos delay = 0ns, size_t budget_bytes = SIZE_MAX) {
    sealer.emplace(SealerSettings{.sampler = settings_at(site, 16), .wire_budget_bytes = budget_bytes});
    std::vector<packet::Frame> seen = frames;
    for (packet::Frame& frame : seen) frame.stamp += delay;
    for (size_t done = 0; done < seen.size(); done += 100)
      sealer->consume({.frames = std::span(seen).subspan(done, std::min<size_t>(100, seen.size() - done))}, {});
    sealer->consume({.ended = true}, {});
    std::map<Slot, batch::Slice> slices;
    for (const Sealed& sealed : sealer->take()) {
      const auto* batch = std::get_if<batch::Batch>(&sealed.report);
      if (batch == nullptr || batch->slices.empty()) continue;
      EXPECT_TRUE(batch->header.counts_every_direction);
      or_throw(batch::decode_slice(batch->slices.at(0).bytes.view(), slices[batch->header.slot - slot_at(new_year)]));
    }
    return slices;
  }

  std::deque<Bytes> packets;
  std::vector<packet::Frame> frames;
  std::optional<Sealer> sealer;
};

TEST_F(EvidenceTest, EveryPacketIsCountedInItsOwnSlotAtAnyRate) {
  std::mt19937_64 random(1);
  std::map<Slot, batch::Traffic> truth;
  for (Nanos time{}; time < 12s;) {
    const size_t padding = random() % 1000;
    send(time, ipv4, padding);
    ++truth[slot_at(time)].packets;
    truth[slot_at(time)].bytes += 32 + padding;
    time += Nanos(random() % std::array{300ms, 1ms, 15ms}.at(time / 1s % 3).count() * 1'000'000 + random() % 200'000);
  }
  std::map<Slot, batch::Traffic> counted;
  for (const auto& [slot, slice] : seal("a")) {
    if (slice.evidence.traffic) counted[slot] = *slice.evidence.traffic;
  }
  EXPECT_EQ(counted, truth);
}

TEST_F(EvidenceTest, EveryPacketIsCountedUnderItsSubnetsInItsOwnSlot) {
  for (int n = 0; n < 70'000; ++n) {
    send(n * 3us, {"10.1.7.1", "10.2.0.1"});
    if (n % 10'000 == 0) send(n * 3us, {"10.1.8.1", "10.2.9.1"});
  }
  send(251ms, {"10.1.8.2", "10.2.0.2"});
  const auto place = [](const char* address, auto kind) {
    return packet::place_of(or_throw(parse_address(address)), kind);
  };
  const auto to = [&](const char* address, uint32_t packets) {
    return batch::PlaceCount{place(address, packet::destination_place), packets};
  };
  const auto from = [&](const char* address, uint32_t packets) {
    return batch::PlaceCount{place(address, packet::source_place), packets};
  };
  const auto slices = seal("b");
  EXPECT_THAT(slices.at(0).evidence.places.counts(),
              ElementsAre(to("10.2.0.0", 65'536), to("10.2.9.0", 4), from("10.1.7.0", 65'536), from("10.1.8.0", 4)));
  EXPECT_THAT(slices.at(1).evidence.places.counts(), ElementsAre(to("10.2.0.0", 1), from("10.1.8.0", 1)));
}

TEST_F(EvidenceTest, BothEndsOfAQuietDirectionNameAllThePacketsThatTheyPassOver) {
  for (int n = 0; n < 200; ++n) send(n * 50ms);
  const auto witnesses_at = [&](const std::string& site, Nanos delay) {
    std::multiset<std::pair<uint32_t, uint16_t>> named;
    size_t records = 0;
    for (const auto& [slot, slice] : seal(site, delay)) {
      EXPECT_EQ(slice.evidence.witness_zero_bits, 0);
      records += slice.records.size();
      for (const batch::Witness& witness : slice.evidence.witnesses) named.emplace(witness.id, witness.flow);
    }
    EXPECT_EQ(named.size() + records, 200);
    return named;
  };
  EXPECT_EQ(witnesses_at("a", 0ms), witnesses_at("b", 130ms));
}

TEST_F(EvidenceTest, WitnessesGiveWayToTheBudgetAndABusyDirectionHasNone) {
  for (int n = 0; n < 100; ++n) send(n * 10ms);
  for (int n = 0; n < 10'000; ++n) send(1s + n * 200us);
  const auto roomy = seal("a");
  const auto tight = seal("a", 0ns, 450);
  EXPECT_EQ(roomy.at(1).evidence.witnesses.size() + roomy.at(1).records.size(), 25);
  EXPECT_EQ(roomy.at(1).evidence.witness_zero_bits, 0);
  EXPECT_GT(tight.at(1).evidence.witness_zero_bits, 0);
  EXPECT_EQ(tight.at(1).evidence.witnesses.size(), 3);
  EXPECT_EQ(tight.at(1).evidence.witnesses.at(0), roomy.at(1).evidence.witnesses.at(0));
  EXPECT_TRUE(roomy.at(8).evidence.witnesses.empty());
  EXPECT_EQ(roomy.at(8).evidence.witness_zero_bits, std::nullopt);
}

TEST_F(EvidenceTest, ABusierDirectionIsWitnessedHoweverBusyAnotherIs) {
  for (int n = 0; n < 4000; ++n) send(n * 500us);
  EXPECT_EQ(seal("a").at(4).evidence.witness_zero_bits, 0);

  // The same direction, beside 20,000 packets a second to another site.
  frames.clear();
  for (int n = 0; n < 44'000; ++n) send(n * 500us / 11, n % 11 == 0 ? ipv4 : Ip{"10.1.0.1", "10.3.0.1"});
  const batch::Evidence evidence = seal("a").at(4).evidence;
  EXPECT_EQ(evidence.traffic.value_or(batch::Traffic()).packets, 500);
  EXPECT_EQ(evidence.witness_zero_bits, 0);
}

TEST_F(EvidenceTest, ASubnetThatHasMovedIsNamedWhereItNowAppearsUntilItLeaves) {
  for (int n = 0; n < 100; ++n) {
    send(n * 10ms, {"10.2.9.7", "10.1.0.1"}, 0, 63);
    send(n * 10ms + 5ms, {"10.1.0.1", "10.2.9.7"}, 0, 58);
    for (int own = 0; own < 10; ++own) send(n * 10ms + 6ms + own * 100us, {"10.3.0.1", "10.1.0.1"}, 0, 63);
  }
  seal("c");
  EXPECT_THAT(sealer->misplaced_subnets(),
              ElementsAre(testing::StartsWith("10.2.9.0/24 (in 10.2.0.0/16, listed at b) now appears at c")));
  seal("a");
  EXPECT_THAT(sealer->misplaced_subnets(), testing::IsEmpty());
  send(40s, {"10.3.0.1", "10.1.0.1"});
  seal("c");
  EXPECT_THAT(sealer->misplaced_subnets(), testing::IsEmpty());
}

TEST_F(EvidenceTest, TrafficThatComesFromAfarBothWaysOnlyPassesThrough) {
  for (const bool has_moved : {false, true}) {
    frames.clear();
    for (int n = 0; n < 1000; ++n) {
      send(n * 10ms, {"10.2.9.7", "10.1.0.1"}, 0, has_moved ? 63 : 59);
      send(n * 10ms + 2ms, {"10.1.0.1", "10.2.9.7"}, 0, 58);
      send(n * 10ms + 4ms, {"10.1.0.1", "10.3.0.1"}, 0, 58);
      send(n * 10ms + 6ms, {"10.2.0.1", "10.3.0.1"}, 0, 59);
      send(n * 10ms + 8ms, {"10.3.0.1", "10.1.0.1"}, 0, 62);
    }
    seal("c");
    EXPECT_THAT(sealer->misplaced_subnets(), testing::SizeIs(has_moved ? 1 : 0));
  }
}

TEST_F(EvidenceTest, BothEndsAreNamedIfNothingShowsWhichHasMoved) {
  for (int n = 0; n < 100; ++n) send(n * 10ms, {"10.1.0.1", "10.2.9.7"});
  seal("c");
  EXPECT_THAT(sealer->misplaced_subnets(), ElementsAre(AllOf(HasSubstr("10.1.0.0/24"), HasSubstr("or 10.2.9.0/24"))));
}

}  // namespace
}  // namespace sojourn::probe
