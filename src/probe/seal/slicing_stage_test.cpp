#include "probe/seal/tap_test.h"

namespace sojourn::probe {
namespace {

TEST(SlicingStage, AThreadChangesNoReportNorTheirOrder) {
  const std::string clock = "{ source = 'declared', max_error_us = 25 }";
  TestTap tap(packet::CaptureKind::interface, clock);
  std::vector<packet::Frame> frames;
  // Big batches follow each other and small ones, and one ends the capture.
  for (Nanos start = TestTap::t0; const int count : {100, 12'000, 12'000, 100, 12'000}) {
    for (int number = 0; number < count; ++number) frames.push_back(tap.frame(start + number * 20us));
    start += slot_length;
  }

  const auto reports_by = [&](bool may_use_thread) {
    Sealer sealer({.sampler = TestTap::sampler_for(clock, ""),
                   .probe = config::id_of("a1"),
                   .capture = packet::CaptureKind::interface,
                   .wire_budget_bytes = 1 << 20,
                   .may_use_thread = may_use_thread});
    std::vector<Bytes> reports;
    for (std::span<const packet::Frame> left = frames; !left.empty(); left = left.subspan(100)) {
      const Nanos now = left[99].stamp;
      sealer.consume({.frames = left.first(100), .read_through = now - 25ms, .ended = left.size() == 100},
                     {now - TestTap::t0 + 1s, now});
      for (const Sealed& sealed : sealer.take()) {
        reports.push_back(batch::encode_report(sealed.report));
      }
    }
    return reports;
  };
  const std::vector<Bytes> expected = reports_by(false);
  EXPECT_EQ(std::ranges::count_if(expected, [](const Bytes& report) { return report.size() > 50'000; }), 3);
  EXPECT_TRUE(reports_by(true) == expected);
}

}  // namespace
}  // namespace sojourn::probe
