// Two probes at different levels hash ICMP errors differently, and all else alike.
#include <gtest/gtest.h>

#include "match/lab_test.h"
#include "packet/fingerprint.h"

namespace sojourn::match::lab {
namespace {

/// Each of two flows lacks 10 packets at the far tap. That of port 1 has the protocol `proto`.
Lab at_levels(Level near, Level far, uint8_t proto = packet::protocol::icmp,
              const std::function<void(Lab&)>& add = {}) {
  Lab lab;
  lab.add_background();
  for (uint64_t n = 0; n < 20; ++n) lab.see("ah", n * 200ms, {.id = n, .src_port = static_cast<uint16_t>(1 + n % 2)});
  if (add) add(lab);
  const auto run_at = [=](Level level) {
    return [=](batch::Batch& batch) {
      batch.header.fingerprint = packet::fingerprint_at(level, 0x0123456789abcdef);
      edit_slices(batch, [=](batch::Slice& slice) {
        for (batch::FlowRun& run : slice.runs) {
          if (run.flow.src_port == 1) run.flow = {.src = run.flow.src, .dst = run.flow.dst, .proto = proto};
        }
      });
    };
  };
  lab.tamper("ah", run_at(near));
  lab.tamper("bh", run_at(far));
  return lab;
}

TEST(MixedLevels, MakeOnlyMissingIcmpUnknown) {
  EXPECT_EQ(at_levels(1, 1).sum().counts, (Counts{800, 20}));
  EXPECT_EQ(at_levels(2, 2).sum().counts, (Counts{800, 20}));
  EXPECT_EQ(at_levels(1, 2).sum().counts, (Counts{800, 10, 10}));
  EXPECT_EQ(at_levels(2, 1).sum().counts, (Counts{800, 10, 10}));
}

TEST(MixedLevels, MakeATunnelsMissingPacketsUnknown) {
  EXPECT_EQ(at_levels(2, 2, packet::protocol::gre).sum().counts, (Counts{800, 20}));
  EXPECT_EQ(at_levels(1, 2, packet::protocol::gre).sum().counts, (Counts{800, 10, 10}));
  EXPECT_EQ(at_levels(1, 2, packet::protocol::esp).sum().counts, (Counts{800, 20}));
}

TEST(MixedLevels, ErrorsInATunnelOnTheWayBackDoNotMakeATapSeemToLeak) {
  const auto add_tunnel = [](Lab& lab) {
    for (uint64_t n = 0; n < 400; ++n) {
      lab.see("bh", n * 10ms, {.id = 1'000'000 + n, .src_port = 1, .backwards = true});
      lab.see("ah", n * 10ms + 10ms,
              {.id = (n % 4 == 0 ? 2'000'000 : 1'000'000) + n, .src_port = 1, .backwards = true});
    }
  };
  EXPECT_EQ(at_levels(1, 2, packet::protocol::gre, add_tunnel).sum().counts, (Counts{800, 10, 10}));
}

}  // namespace
}  // namespace sojourn::match::lab
