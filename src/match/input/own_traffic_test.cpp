#include "match/input/own_traffic.h"

#include <gmock/gmock.h>

#include "match/lab_test.h"

namespace sojourn::match {
namespace {

using lab::Lab;

const std::vector<Endpoint> collectors{{"10.2.0.7", 7441}, {"10.2.0.8", 7441}};
constexpr uint16_t reports_port = 2000;

/// The `stale` probes have only the addresses of so many collectors.
void mark_batches(Lab& lab, const std::set<std::string>& stale, size_t addresses = 1) {
  for (const config::Probe& probe : lab.network->probes) {
    const auto known = std::span(collectors).first(stale.contains(probe.name) ? addresses : 2);
    const auto mark = batch::mark_own_traffic(*lab.network, known);
    lab.tamper(probe.name, [mark](batch::Batch& batch) { batch.header.own_traffic = mark; });
  }
}

/// Only `stale` keeps the reports that go to the second collector. The carrier loses 8 of the users' 400 packets.
Lab with_a_stale_probe(const std::string& stale, size_t addresses = 1) {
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
  }
  mark_batches(lab, {stale}, addresses);
  return lab;
}

TEST(OwnTraffic, AProbeThatFirstStartsWithNoNameServerMeasuresAllOtherFlows) {
  for (const char* stale : {"ah", "bh"}) {
    const Lab lab = with_a_stale_probe(stale, 0);
    const Counts users = lab.sum(Segment::wan, lab::Bytes().src_port).counts;
    EXPECT_EQ(users.lost, 8);
    EXPECT_EQ(users.unknown, 0);
    EXPECT_EQ(lab.sum(Segment::wan).counts.lost, 8);
  }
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

TEST(OwnTraffic, ReportsThatOnlyTheNearTapCountsAreNoOutage) {
  for (const bool is_disputed : {false, true}) {
    Lab lab({"ah", "bh"}, 16);
    if (is_disputed) mark_batches(lab, {"ah"});
    lab.tamper("bh", [](batch::Batch& batch) { batch.header.counts_every_direction = true; });
    lab.tamper("ah", [](batch::Batch& batch) {
      const batch::Witness report{.id = static_cast<uint32_t>(batch.header.slot)};
      const batch::Slice slice{.evidence = {.traffic = {{1, 100}}, .witness_zero_bits = 0, .witnesses = {report}}};
      batch.slices = {{config::id_of("b"), batch::Direction::outbound, batch::encode_slice(slice)}};
    });
    Matcher matcher = lab.matcher();
    EXPECT_EQ(Lab::judge(matcher, 2).segments.at(0).entries.at(0).vanished, is_disputed ? 0 : 4);
  }
}

TEST(OwnTraffic, AHubThatAloneHasHeardOfACollectorMovesNoLossOrDelayToTheFirstLeg) {
  Lab lab({"ah", "hh1", "hh2", "bh"});
  mark_batches(lab, {"ah", "bh"});
  for (uint32_t n = 0; n < 400; ++n) {
    const lab::Bytes report{.id = 1000 + n, .src_port = reports_port, .dst_port = 7441, .server = 8};
    lab.see("ah", n * 20ms + 5ms, report);
    lab.see("ah", n * 20ms, {.id = n});
    if (n % 50 == 25) continue;
    lab.see("hh1", n * 20ms + 10ms, {.id = n});
    lab.see("hh2", n * 20ms + 11ms, {.id = n, .hop_limit = 63});
    lab.see("bh", n * 20ms + 30ms, {.id = n, .hop_limit = 63});
    if (n % 10 != 0) lab.see("bh", n * 20ms + 35ms, report);
  }
  EXPECT_EQ(lab.sum(Segment::leg, lab::Bytes().src_port).counts, (Counts{.delivered = 2 * 392, .lost = 8}));
  const lab::Sum reports = lab.sum(Segment::leg, reports_port);
  EXPECT_EQ(reports.counts, (Counts{.unknown = 400}));
  EXPECT_THAT(reports.delays_us, testing::IsEmpty());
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
