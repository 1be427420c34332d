#include "emulator/check/unseen_subnets.h"

#include <gmock/gmock.h>

namespace sojourn::emulator {
namespace {

TEST(UnseenSubnets, OnlyAMissingPingToASubnetThatNothingHasReachedIsInDoubt) {
  const auto to = [](const char* host, uint8_t proto) {
    return Passage{.flow = {.dst = or_throw(parse_address(host)), .proto = proto}};
  };
  const Passage ping = to("10.2.1.1", proto_icmp);
  Passage arrival = to("10.2.1.9", proto_tcp);
  UnseenSubnets subnets;
  EXPECT_THAT(subnets.pinged_in_vain(std::array{ping, arrival}), testing::ElementsAre(ping.flow));
  arrival.delivered = true;
  arrival.delay = 20ms;
  EXPECT_THAT(subnets.pinged_in_vain(std::array{ping, arrival}), testing::IsEmpty());
  EXPECT_THAT(subnets.pinged_in_vain(std::array{ping}), testing::IsEmpty());
  EXPECT_THAT(subnets.pinged_in_vain(std::array{to("10.2.2.1", proto_icmp)}), testing::SizeIs(1));
}

}  // namespace
}  // namespace sojourn::emulator
