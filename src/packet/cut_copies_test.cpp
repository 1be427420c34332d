// How much of a frame was held neither tells two copies apart, nor makes two packets one.
#include <gtest/gtest.h>

#include "packet/test_frames.h"
#include "packet/xdp/head_check.h"

namespace sojourn::packet::test {
namespace {

constexpr size_t head = 244;

/// It has no checksum.
Bytes ending_in(uint8_t last, uint8_t proto) { return ethernet(ipv4(proto, udp(counting(500) + Bytes{last}))); }

TEST(CutCopies, HaveTheCheckOfWholeOnesInEitherOrder) {
  for (const uint8_t proto : {17, 50}) {
    for (const bool is_cut_first : {false, true}) {
      const Bytes one = ending_in(1, proto);
      const Bytes other = ending_in(2, proto);
      std::array frames{frame_of(one), frame_of(one, 1, head), frame_of(one), frame_of(other)};
      if (is_cut_first) std::swap(frames[0], frames[1]);
      frames[0].stamp -= 1ms;
      Sampled out;
      Sampler(settings_at("a")).sample(frames, out);
      ASSERT_EQ(out.samples.size(), 4);
      EXPECT_EQ(out.samples[1].check, out.samples[0].check);
      EXPECT_EQ(out.samples[2].check, out.samples[0].check);
      EXPECT_NE(out.samples[3].check, out.samples[0].check);
    }
  }
}

TEST(CutCopies, AWrongChecksumDoesNotTellThemFromWholeOnes) {
  constexpr size_t checksum_at = 40;
  Bytes bytes = ending_in(1, 17);
  bytes[checksum_at] = 0x12;
  Bytes earlier = bytes;
  earlier[checksum_at] = 0x34;
  for (const bool is_cut_first : {false, true}) {
    // An earlier packet shows that checksums are wrong here.
    std::array frames{frame_of(earlier), frame_of(bytes), frame_of(bytes, 1, head), frame_of(bytes)};
    if (is_cut_first) std::swap(frames[1], frames[2]);
    Sampled out;
    Sampler(settings_at("a")).sample(std::span(frames).subspan(is_cut_first ? 0 : 1), out);
    ASSERT_EQ(out.samples.size(), is_cut_first ? 4 : 3);
    EXPECT_EQ(out.samples.end()[-2].check, out.samples.back().check);
    EXPECT_EQ(out.samples.end()[-3].check, out.samples.back().check);
  }
}

TEST(EqualHeads, AskForWholeFramesWhateverElseTheTapCarries) {
  for (const uint8_t proto : {17, 253}) {
    HeadCheck check;
    Nanos now = 1s;
    const auto needs_whole = [&](const Bytes& bytes) {
      return check.needs_whole(std::array{frame_of(bytes, 1, head)}, now += 200us);
    };
    EXPECT_FALSE(needs_whole(ending_in(1, proto)));
    for (uint32_t number = 0; number < 2500; ++number)
      ASSERT_FALSE(needs_whole(ethernet(ipv4(17, udp(be32(number) + counting(400))))));
    EXPECT_TRUE(needs_whole(ending_in(2, proto)));
  }
}

}  // namespace
}  // namespace sojourn::packet::test
