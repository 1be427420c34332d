// Internet traffic and VPN users hide no loss, and a NAT or tunnel among them gives none.
#include <gmock/gmock.h>

#include <random>

#include "batch/reminders.h"
#include "match/fate/loss/flows_test.h"

namespace sojourn::match::lab {
namespace {

using testing::ElementsAre;

/// 200 flows from four hosts send 250 samples a second for 12 s. Each has a server port of its own.
class BesideTheInternet : public testing::Test {
 protected:
  enum class Way : uint8_t { direct, lost, nat, tunnel };

  static Nanos stamp_of(Nanos time) { return std::chrono::seconds(start) + time; }

  void send(const std::function<Way(Nanos, uint16_t flow)>& way_of) {
    for (uint64_t n = 0; n < 3000; ++n) {
      const Nanos time = n * 4ms;
      const auto flow = static_cast<uint16_t>(random() % 200);
      // The odd ones are answers to clients.
      const Bytes bytes{.id = n,
                        .src_port = static_cast<uint16_t>(flow % 2 == 0 ? 40'000 : 443),
                        .dst_port = static_cast<uint16_t>(2000 + flow),
                        .host = static_cast<uint8_t>(flow / 50)};
      const Way way = way_of(time, flow);
      ++truth[way];
      lab.see("ah", time, bytes);
      if (way == Way::direct) lab.see("bh", time + 20ms, bytes);
      if (way == Way::nat) traces.push_back({time + 20ms, bytes.digest(), bytes.dst_port});
      if (way == Way::tunnel) encrypted[slot_at(stamp_of(time + 20ms))] += 16;
    }
  }

  static uint32_t server_of(uint16_t flow) {
    return end_of(
        {.dst = or_throw(parse_address("10.2.0.1")), .dst_port = static_cast<uint16_t>(2000 + flow), .proto = 6},
        packet::Side::destination);
  }

  void add_outside(int per_second, const std::function<uint32_t()>& end, bool is_answer, Nanos from = -4s,
                   Nanos until = 16s) {
    for (Nanos time = from; time < until; time += Nanos(1s) / per_second) {
      frames.push_back({stamp_of(time), end(), is_answer});
      if (random() % 16 == 0) traces.push_back({time, Bytes{random() + 10'000}.digest(), 443});
    }
  }
  void add_browsing() {
    add_outside(
        12'000, [&] { return static_cast<uint32_t>(random() % 10'000 + 1) * 0x9e3779b1; }, true);
  }
  void add_vpn(int per_second) {
    for (Nanos time = -4s; time < 16s; time += Nanos(1s) / per_second) ++encrypted[slot_at(stamp_of(time))];
  }

  [[nodiscard]] Sum sum() {
    batch::OutsideEnds ends;
    ends.note(frames);
    std::map<Slot, batch::Header> headers;
    for (Slot slot = slots.begin; slot < slots.end; ++slot)
      ends.fill(headers[slot] = {.clock = {.start = start_of(slot)}}, 6000);
    add_traces(lab, traces);
    lab.tamper("bh", [=, this](batch::Batch& batch) {
      if (encrypted.contains(batch.header.slot))
        batch.header.tunnels = {{1, batch::Direction::inbound, encrypted.at(batch.header.slot)}};
      batch.header.outside = headers.at(batch.header.slot).outside;
      batch.header.outside_answers = headers.at(batch.header.slot).outside_answers;
    });
    return lab.sum();
  }

  void expect_the_truth() {
    EXPECT_EQ(sum().counts, (Counts{truth[Way::direct], truth[Way::lost], truth[Way::nat] + truth[Way::tunnel]}));
  }

  void expect_the_truth_once_declared() {
    EXPECT_EQ(sum().counts, (Counts{truth[Way::direct], 0, truth[Way::lost]}));
    declare_tunnels_unrelated(lab);
    EXPECT_EQ(lab.sum().counts, (Counts{truth[Way::direct], truth[Way::lost]}));
  }

  Lab lab{{"ah", "bh"}, 16};
  std::mt19937 random{1};
  std::vector<packet::OutsideFrame> frames;
  std::vector<packet::Trace> traces;
  std::map<Slot, uint32_t> encrypted;
  std::map<Way, uint32_t> truth;
};

TEST_F(BesideTheInternet, BrowsingHidesNoOutage) {
  send([](Nanos time, uint16_t) { return time > 2s && time < 11s ? Way::lost : Way::direct; });
  add_browsing();
  expect_the_truth();
}

TEST_F(BesideTheInternet, ANatOnSomeOfAHostsFlowsIsNamed) {
  send([](Nanos, uint16_t flow) { return flow % 5 == 0 ? Way::nat : Way::direct; });
  add_browsing();
  const Sum rows = sum();
  EXPECT_EQ(rows.counts, (Counts{.delivered = truth[Way::direct], .unknown = truth[Way::nat]}));
  EXPECT_THAT(rows.causes, ElementsAre(Cause{Reason::packets_rewritten, "bh"}));
}

TEST_F(BesideTheInternet, ANatOnSomeFlowsHidesNoOthersLoss) {
  send([&](Nanos, uint16_t flow) { return flow % 4 == 0 ? Way::nat : random() % 50 == 0 ? Way::lost : Way::direct; });
  expect_the_truth();
}

TEST_F(BesideTheInternet, ATunnelOnSomeOfAHostsFlowsIsNotLoss) {
  send([](Nanos, uint16_t flow) { return flow % 5 == 0 ? Way::tunnel : Way::direct; });
  expect_the_truth();
}

TEST_F(BesideTheInternet, AFailoverOntoANatIsNotLossThoughBrowsingDwarfsIt) {
  send([](Nanos time, uint16_t flow) { return time > 5s && time < 6s && flow % 10 == 0 ? Way::nat : Way::direct; });
  add_browsing();
  expect_the_truth();
}

TEST_F(BesideTheInternet, DownloadsThatFillTheLinkHideNoneOfTheLossThatTheyCause) {
  send([&](Nanos time, uint16_t) { return time > 5s && time < 7s && random() % 10 == 0 ? Way::lost : Way::direct; });
  add_outside(
      400, [] { return 7; }, true, 5s, 7s);
  add_vpn(100);
  expect_the_truth_once_declared();
}

TEST_F(BesideTheInternet, ABusyVpnThatWasThereBeforeHidesNoFlowsThatStop) {
  send([](Nanos time, uint16_t flow) { return time > 3s && flow < 50 ? Way::lost : Way::direct; });
  add_vpn(1000);
  expect_the_truth_once_declared();
}

TEST_F(BesideTheInternet, FlowsThatMoveIntoThatVpnAreNotLost) {
  send([](Nanos time, uint16_t flow) { return time > 3s && flow < 50 ? Way::tunnel : Way::direct; });
  add_vpn(1000);
  expect_the_truth();
}

TEST_F(BesideTheInternet, AServersUsualVisitorsHideNoOutage) {
  send([](Nanos time, uint16_t) { return time > 3s && time < 11s ? Way::lost : Way::direct; });
  add_outside(
      100, [] { return server_of(0); }, false);
  expect_the_truth();
}

TEST(PublicNat, ItsAnswersBlameNoTap) {
  Lab lab;
  std::vector<packet::Trace> traces;
  for (uint64_t n = 0; n < 800; ++n) {
    const Bytes answer{.id = n, .src_port = 443, .dst_port = 1000};
    if (n < 310 || n >= 330) lab.see("ah", n * 10ms, answer);
    if (n >= 310 && n < 330) traces.push_back({n * 10ms, answer.digest(), 443, packet::OffLane::leaving});
    lab.see("bh", n * 10ms + 20ms, answer);
  }
  EXPECT_THAT(lab.sum().causes, ElementsAre(Cause{Reason::tap_missed_packets, "ah"}));
  add_traces(lab, traces, 1000, "ah");
  EXPECT_THAT(lab.sum().causes, ElementsAre(Cause{Reason::inconclusive, "ah"}));
}

}  // namespace
}  // namespace sojourn::match::lab
