#include <gtest/gtest.h>

#include "packet/digest.h"
#include "packet/test_frames.h"

namespace sojourn::packet::test {
namespace {

/// Of a "port unreachable" from site a, which quotes a datagram that was sent to `quoted_host`.
uint64_t digest_at(Level level, const std::string& quoted_host) {
  const Bytes error = ipv4(1, hex("0303 0000 00000000") + Ip{"10.2.0.1", quoted_host}(17, udp(counting(20))));
  SamplerSettings settings = settings_at("a");
  settings.level = level;
  Sampled out;
  Sampler(settings).sample(std::array{frame_of(error, 101)}, out);
  return out.samples.at(0).digest;
}

TEST(Quotes, AtLevel1AnErrorHasTheDigestThatRelease07GivesIt) {
  EXPECT_EQ(digest_at(1, "10.1.0.1"), 9912473411868223209ULL);
}

TEST(Quotes, OnlyFromLevel2OnDoesAnErrorsDigestSurviveANat) {
  EXPECT_NE(core_of(digest_at(1, "10.1.0.1")), core_of(digest_at(1, "10.1.7.7")));
  EXPECT_EQ(digest_at(2, "10.1.0.1"), digest_at(2, "10.1.7.7"));
}

}  // namespace
}  // namespace sojourn::packet::test
