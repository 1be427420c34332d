#include <gtest/gtest.h>

#include "packet/test_frames.h"

namespace sojourn::packet::test {
namespace {

Bytes piece_of(const Bytes& datagram, size_t begin, size_t end) {
  const Ip ip{.fragment_field = static_cast<uint16_t>(begin / 8 | (end < datagram.size() ? 0x2000 : 0))};
  return ethernet(ip(17, Bytes(datagram.begin() + begin, datagram.begin() + end))) + Bytes(4);
}

TEST(ShortFragments, GiveTheWholePacketsDigestInAnyOrder) {
  const Bytes datagram = udp(counting(192));
  Sampled whole;
  Sampler(settings_at("a")).sample(std::array{frame_of(piece_of(datagram, 0, 200))}, whole);
  std::array<std::pair<size_t, size_t>, 4> cuts{{{0, 8}, {8, 24}, {24, 120}, {120, 200}}};
  do {
    Sampler sampler(settings_at("b"));
    Sampled out;
    for (const auto& [begin, end] : cuts) sampler.sample(std::array{frame_of(piece_of(datagram, begin, end))}, out);
    ASSERT_EQ(out.samples.size(), 1);
    EXPECT_EQ(out.samples[0].digest, whole.samples.at(0).digest);
    EXPECT_EQ(sampler.counts().seen, 4);
  } while (std::ranges::next_permutation(cuts).found);
}

TEST(ShortFragments, OneWhoseRestTookAnotherWayIsStillReported) {
  const Bytes first = piece_of(udp(counting(192)), 0, 24);
  const Bytes other = ethernet(ipv4(17, udp(counting(9))));
  std::array frames{frame_of(first), frame_of(other)};
  frames[1].stamp += 30ms;
  Sampled out;
  Sampler(settings_at("b")).sample(frames, out);
  ASSERT_EQ(out.samples.size(), 2);
  EXPECT_EQ(out.samples[1].stamp, frames[0].stamp);
}

}  // namespace
}  // namespace sojourn::packet::test
