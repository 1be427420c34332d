// Only a miss in a flow that a tap goes on seeing tells against all of its flows.
#include <gmock/gmock.h>

#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

using testing::Each;
using testing::Field;
using testing::IsEmpty;

/// 400 packets a second each way, in 50 flows of 10 hosts. The WAN loses 16 of those to b.
void add_site_traffic(Lab& lab) {
  for (uint64_t n = 0; n < 3200; ++n) {
    Bytes bytes{.id = n, .src_port = static_cast<uint16_t>(1000 + n % 50)};
    bytes.host = bytes.server = 1 + n % 10;
    for (const bool backwards : {false, true}) {
      bytes.backwards = backwards;
      bytes.id = backwards ? ~n : n;
      const std::array probes = backwards ? std::array{"be", "bh", "ah", "ae"} : std::array{"ae", "ah", "bh", "be"};
      for (int stage = 0; stage < (!backwards && n % 201 == 100 ? 2 : 4); ++stage)
        lab.see(probes[stage], n * 2500us + stage * 50us + stage / 2 * 20ms, bytes);
    }
  }
}

TEST(OtherTraffic, ATunnelPastTheHandOffsHidesNoLoss) {
  Lab lab({"ae", "ah", "bh", "be"});
  add_site_traffic(lab);
  for (uint64_t n = 0; n < 1600; ++n) {
    const auto host = static_cast<uint8_t>(100 + n % 40);
    const Bytes bytes{.id = 10'000 + n, .src_port = 7, .host = host, .server = host};
    lab.see("ae", n * 5ms, bytes);
    lab.see("be", n * 5ms + 20ms, bytes);
  }
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 3184, .lost = 16}));
  EXPECT_THAT(lab.sum().causes, IsEmpty());
}

TEST(OtherTraffic, AFirewallsResetsHideNoLoss) {
  Lab lab({"ae", "ah", "bh", "be"});
  add_site_traffic(lab);
  for (uint64_t n = 0; n < 160; ++n) {
    const Bytes reset{.id = 10'000 + n,
                      .src_port = 23,
                      .dst_port = static_cast<uint16_t>(n),
                      .backwards = true,
                      .server = static_cast<uint8_t>(1 + n % 10)};
    lab.see("bh", n * 50ms, reset);
    for (const char* probe : {"ah", "ae"}) lab.see(probe, n * 50ms + 20ms, reset);
  }
  EXPECT_EQ(lab.sum(Segment::end_to_end).counts, (Counts{.delivered = 3184, .lost = 16}));
  EXPECT_THAT(lab.sum(Segment::end_to_end).causes, IsEmpty());
}

TEST(OtherTraffic, ALaterStageWithOtherKeysShowsNoLeak) {
  Lab lab({"ah", "bh", "be"});
  lab.blind("bh", -30s, 20s, Reason::not_capturing);
  lab.tamper("be", [](batch::Batch& batch) { batch.header.fingerprint = batch.header.slot / 4 == start + 4 ? 1 : 0; });
  for (uint64_t n = 0; n < 800; ++n) {
    const uint64_t id = n % 10 == 5 ? 5 : n;
    const bool has_other_keys = (n + 2) / 100 == 4;
    lab.see("ah", n * 10ms, {id});
    lab.see("be", n * 10ms + (has_other_keys ? 25ms : 20ms), {has_other_keys ? ~id : id});
  }
  EXPECT_THAT(lab.sum().causes,
              Each(Field(&Cause::reason, testing::AnyOf(Reason::not_capturing, Reason::identical_packets))));
}

TEST(OtherTraffic, ShowsALeakAtATapWithNoClockSourceToo) {
  Lab lab({"ah", "bh", "be"});
  for (const char* probe : {"ah", "bh"}) lab.see(probe, 5s, {1});
  for (const bool is_edge : {false, true}) {
    lab.tamper(is_edge ? "be" : "bh", [=](batch::Batch& batch) {
      const uint64_t slot = (batch.header.slot + (is_edge ? 2 : 0)) % 256;
      batch.header.clock.axis_error = 250ms;
      batch.header.records += 1000;
      for (uint64_t n = 0; n < 16; ++n) {
        if (!is_edge || n % 7 != 3)
          batch.header.hop_samples.push_back({.digest = n << 16 | slot, .source = 1, .flow = 1});
      }
    });
  }
  EXPECT_EQ(lab.sum(Segment::ingress).counts, (Counts{.unknown = 1}));
}

TEST(OtherTraffic, AFewResetsAmongShortFlowsHideNoOutage) {
  Lab lab;
  for (uint64_t n = 0; n < 3200; ++n) {
    const Bytes bytes{.id = n, .src_port = static_cast<uint16_t>(1000 + n % 2)};
    lab.see("ah", n * 2500us, bytes);
    if (n / 800 != 2) lab.see("bh", n * 2500us + 20ms, bytes);
    const Bytes answer{.id = ~n, .src_port = 80, .dst_port = static_cast<uint16_t>(n), .backwards = true};
    if (n % 100 != 0) lab.see("bh", n * 2500us, answer);
    lab.see("ah", n * 2500us + 20ms, answer);
  }
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 2400, .lost = 800}));
}

/// Connections of 30 packets each way. `far_sees` is asked with a connection's number and a packet's.
Sum through_a_tap(const std::function<bool(uint64_t, uint64_t)>& far_sees) {
  Lab lab;
  for (uint64_t n = 0; n < 240; ++n) {
    for (uint64_t packet = 0; packet < 30; ++packet) {
      const Nanos time = n * 50ms + packet * 42ms;
      Bytes bytes{.id = 100 * n + packet,
                  .src_port = static_cast<uint16_t>(1000 + n),
                  .server = static_cast<uint8_t>(1 + n % 3)};
      lab.see("ah", time, bytes);
      if (far_sees(n, packet)) lab.see("bh", time + 20ms, bytes);
      std::swap(bytes.src_port, bytes.dst_port);
      bytes.backwards = true;
      bytes.id = ~bytes.id;
      if (far_sees(n, packet)) lab.see("bh", time + 21ms, bytes);
      lab.see("ah", time + 41ms, bytes);
    }
  }
  return lab.sum(Segment::wan, {}, 1, 9);
}

TEST(UnseenFlows, AreNotLostWhereATapSeesOnlyTheirFirstPackets) {
  EXPECT_EQ(through_a_tap([](uint64_t, uint64_t packet) { return packet < 3; }).counts.lost, 0);
}

TEST(UnseenFlows, NorWhereItSeesOneFrameInTen) {
  EXPECT_EQ(through_a_tap([](uint64_t n, uint64_t packet) { return (n + packet) % 10 == 0; }).counts.lost, 0);
}

TEST(UnseenFlows, NorWhereOneLinkOfABundleIsNotMirrored) {
  const Sum sum = through_a_tap([](uint64_t n, uint64_t) { return n % 2 == 0; });
  EXPECT_EQ(sum.counts.lost, 0);
  EXPECT_THAT(sum.causes, Each(Field(&Cause::probe, "bh")));
}

}  // namespace
}  // namespace sojourn::match::lab
