#include "match/input/own_traffic.h"

#include <gmock/gmock.h>

#include "match/lab_test.h"

namespace sojourn::match {
namespace {

using lab::Lab;

const std::vector<Endpoint> collectors{{"10.2.0.7", 7441}, {"10.2.0.8", 7441}};
constexpr uint16_t reports_port = 2000;

/// All but the `stale` probe have heard of the second collector, and leave out the reports that go to it. The carrier
/// loses 8 of the users' 400 packets.
Lab with_a_stale_probe(const std::string& stale) {
  const std::vector<std::string> probes{"ae", "ah", "bh", "be"};
  Lab lab(probes);
  for (size_t place = 0; place < probes.size(); ++place) {
    const std::string& probe = probes[place];
    const Nanos delay = static_cast<int>(place) * 100us + (probe[0] == 'b' ? 20ms : 0ms);
    for (uint32_t n = 0; n < 400; ++n) {
      if (probe[0] == 'a' || n % 50 != 25) lab.see(probe, n * 20ms + delay, {.id = n});
      if (probe == stale)
        lab.see(probe, n * 20ms + 5ms + delay,
                {.id = 1000 + n, .src_port = reports_port, .dst_port = 7441, .server = 8});
    }
    const auto mark = batch::mark_own_traffic(*lab.network, std::span(collectors).first(probe == stale ? 1 : 2));
    lab.tamper(probe, [mark](batch::Batch& batch) { batch.header.own_traffic = mark; });
  }
  return lab;
}

TEST(OwnTraffic, AProbeThatHasNotHeardOfACollectorNeitherHidesLossNorMakesAny) {
  for (const char* stale : {"ae", "ah", "bh", "be"}) {
    const Lab lab = with_a_stale_probe(stale);
    for (const Segment segment : {Segment::egress, Segment::wan, Segment::ingress, Segment::end_to_end}) {
      SCOPED_TRACE(fmt::format("{}, segment {}", stale, static_cast<int>(segment)));
      const Counts users = lab.sum(segment, lab::Bytes().src_port).counts;
      EXPECT_EQ(users.lost, segment == Segment::wan || segment == Segment::end_to_end ? 8 : 0);
      EXPECT_EQ(users.unknown, 0);
      const lab::Sum path = lab.sum(segment);
      EXPECT_EQ(path.counts.lost, users.lost);
      EXPECT_EQ(path.details.unseen, 0);
      EXPECT_THAT(path.causes, testing::Each(testing::Field(&Cause::reason, Reason::settings_differ)));
    }
  }
}

TEST(OwnTraffic, AMarkTellsSetsApartAndFitsFewOtherFlows) {
  const Lab lab;
  EXPECT_EQ(batch::mark_own_traffic(*lab.network, std::vector<Endpoint>{{"192.0.2.1", 7441}, {"c1.example", 1}}), 0);
  std::vector<Endpoint> twelve;
  batch::OwnTrafficMark mark = 0;
  for (int host = 1; host <= 12; ++host) {
    twelve.push_back({fmt::format("10.2.0.{}", host), 7441});
    const batch::OwnTrafficMark before = std::exchange(mark, batch::mark_own_traffic(*lab.network, twelve));
    EXPECT_NE(mark, before);
  }
  const Address client = or_throw(parse_address("10.1.0.1"));
  int others = 0;
  for (const Endpoint& collector : twelve) {
    const Address host = or_throw(parse_address(collector.host));
    EXPECT_TRUE(batch::may_be_own_traffic(mark, {client, host, 50000, 7441, 6}));
    EXPECT_TRUE(batch::may_be_own_traffic(mark, {host, client, 7441, 50000, 6}));
    EXPECT_FALSE(batch::may_be_own_traffic(mark, {client, host, 50000, 7441, 17}));
    for (uint16_t port = 1; port <= 1000; ++port)
      others += batch::may_be_own_traffic(mark, {client, host, static_cast<uint16_t>(50000 + port), port, 6}) ? 1 : 0;
  }
  EXPECT_LT(others, 12'000 / 100);
}

}  // namespace
}  // namespace sojourn::match
