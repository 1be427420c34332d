#include <gmock/gmock.h>

#include "match/lab_test.h"
#include "packet/outside.h"

namespace sojourn::match::lab {
namespace {

using testing::ElementsAre;

/// Sampling keeps one question in 16, and nothing else. So all else is known only by the probes' counts.
class CutOff : public testing::Test {
 protected:
  static constexpr uint8_t server = 9;
  static constexpr uint8_t icmp = packet::protocol::icmp;

  CutOff() {
    for (const std::string probe : {"ah", "bh"})
      lab.tamper(probe, [=, this](batch::Batch& batch) { add_places(probe, batch); });
    add_steady(true, "10.2.1.1", 0s, 8s);
  }

  void count(const std::string& probe, Nanos time, bool forth, const char* at_b,
             packet::Place (*kind)(const uint8_t*, bool)) {
    auto& counts = places[{probe, first_slot_of(start) + slot_at(time), (probe == "ah") == forth}];
    counts.push_back({packet::place_of(or_throw(parse_address(at_b)), kind), 1});
    if (!forth) counts.push_back({packet::place_of(or_throw(parse_address("10.1.0.1")), packet::destination_place), 1});
  }

  /// 50 packets a second to or from a host at b, which both probes see.
  void add_steady(bool forth, const char* at_b, Nanos from, Nanos until) {
    for (Nanos time = from; time < until; time += 20ms) {
      for (const char* probe : {"ah", "bh"})
        count(probe, time, forth, at_b, forth ? packet::destination_place : packet::source_place);
    }
  }

  /// 50 a second for 8 s, of which 25 are kept. The 10 that leave before 3.2 s arrive, unless it is `cut_at` sooner.
  void ask(Nanos cut_at = 3200ms) {
    for (uint64_t n = 0; n < 400; ++n) {
      for (const char* probe : {"ah", "bh"}) {
        if (n * 20ms >= cut_at && probe[0] == 'b') continue;
        count(probe, n * 20ms, true, "10.2.0.9", packet::destination_place);
        if (n % 16 == 0) lab.see(probe, n * 20ms + (probe[0] == 'b' ? 5ms : 0ms), {.id = n, .server = server});
      }
    }
  }

  /// What only the near probe sees.
  void hear(const char* source, Nanos from = 3200ms, Nanos until = 8s,
            packet::Place (*kind)(const uint8_t*, bool) = packet::source_place) {
    for (Nanos time = from; time < until; time += 20ms) count("ah", time, false, source, kind);
  }

  void add_places(const std::string& probe, batch::Batch& batch) {
    for (const auto direction : {batch::Direction::outbound, batch::Direction::inbound}) {
      const auto counts = places.find({probe, batch.header.slot, direction == batch::Direction::outbound});
      if (counts == places.end()) continue;
      auto encoded = std::ranges::lower_bound(batch.slices, direction, {}, &batch::EncodedSlice::direction);
      if (encoded == batch.slices.end() || encoded->direction != direction)
        encoded = batch.slices.insert(encoded,
                                      {config::id_of(probe == "ah" ? "b" : "a"), direction, batch::encode_slice({})});
      batch::Slice slice;
      or_throw(batch::decode_slice(encoded->bytes.view(), slice));
      for (batch::FlowRun& run : slice.runs) {
        if (pings) run.flow = {.src = run.flow.src, .dst = run.flow.dst, .proto = icmp};
      }
      slice.evidence = {.witness_zero_bits = 0, .places = batch::Places(counts->second)};
      encoded->bytes = batch::encode_slice(slice);
    }
  }

  void expect_unknown(Reason reason, Counts counts = {.delivered = 10, .unknown = 15}) const {
    const Sum sum = lab.sum();
    EXPECT_EQ(sum.counts, counts);
    EXPECT_THAT(sum.causes, ElementsAre(Cause{reason, "bh"}));
  }

  Lab lab{{"ah", "bh"}, 16};
  bool pings = false;
  std::map<std::tuple<std::string, Slot, bool>, std::vector<batch::PlaceCount>> places;  // True if outbound.
};

TEST_F(CutOff, ASubnetThatDoesNotAnswerIsDown) {
  ask();
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 10, .lost = 15})) << "on a path with no way back";
  add_steady(false, "10.2.1.1", 0s, 8s);
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 10, .lost = 15}));
}

TEST_F(CutOff, ASubnetWhoseOwnPacketsPassTheFarTapIsBehindIt) {
  ask();
  add_steady(false, "10.2.0.9", 0s, 8s);
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 10, .lost = 15}));
}

TEST_F(CutOff, AnswersShowAMoveThoughNoneIsSampled) {
  ask();
  add_steady(false, "10.2.0.9", 0s, 3200ms);
  hear("10.2.0.9");
  expect_unknown(Reason::address_moved);
}

TEST_F(CutOff, AnswersThatNeverPassedTheFarTapDoNotShowAMove) {
  ask();
  hear("10.2.0.9", 0s);
  const Sum sum = lab.sum(Segment::wan, {}, 3, 4);
  EXPECT_EQ(sum.counts, (Counts{.unknown = 3}));
  EXPECT_THAT(sum.causes, ElementsAre(Cause{Reason::inconclusive, "bh"}));
}

TEST_F(CutOff, AnOutageIsLossThoughTheFarTapSeesOnlyArrivals) {
  places.clear();
  ask();
  hear("10.2.0.9", 0s);
  EXPECT_EQ(lab.sum(Segment::wan, {}, 3, 4).counts, (Counts{.lost = 3}));
}

TEST_F(CutOff, AnswersSpeakForSecondsAfterTheyStop) {
  ask();
  hear("10.2.0.9", 3200ms, 4200ms);
  expect_unknown(Reason::address_moved);
}

TEST_F(CutOff, AGatewayMayBeTranslatingTheAnswers) {
  ask();
  hear("10.2.7.1");
  expect_unknown(Reason::inconclusive);
}

TEST_F(CutOff, APublicNatMayBeTranslatingTheAnswers) {
  ask();
  const FlowKey answer{.dst = or_throw(parse_address("10.1.0.1")), .dst_port = Bytes().src_port, .proto = 6};
  uint32_t end = end_of(answer, packet::Side::destination);
  lab.tamper("ah", [&](batch::Batch& batch) { batch.header.outside.ends = {{end, 12}}; });
  expect_unknown(Reason::inconclusive);
  ++end;
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 10, .lost = 15})) << "others' outside traffic is no answer";
}

TEST_F(CutOff, AVpnMayCarryTheAnswersOnlyIfItBringsAboutAsMany) {
  ask();
  uint32_t frames = 2;
  lab.tamper("ah", [&](batch::Batch& batch) {
    if (batch.header.slot >= first_slot_of(start + 3)) batch.header.outside.ends = {{packet::hidden_end, frames}};
  });
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 10, .lost = 15}));
  frames = 12;
  expect_unknown(Reason::inconclusive);
}

TEST_F(CutOff, NoAnswerCanComeWhileTheWayBackIsDown) {
  ask();
  add_steady(false, "10.2.1.1", 0s, 3s);
  expect_unknown(Reason::inconclusive);
}

TEST_F(CutOff, ASubnetThatFallsSilentJustBeforeAnOutageMayBeAnsweringThroughATunnel) {
  const auto lost_in_second_3 = [](Nanos outage_from) {
    Lab lab;
    for (uint64_t n = 0; n < 800; ++n) {
      lab.see("ah", n * 10ms, {.id = n, .server = server});
      lab.see("ah", n * 10ms, {.id = 1000 + n, .src_port = 9});
      if (n * 10ms < 3200ms) lab.see("bh", n * 10ms + 5ms, {.id = n, .server = server});
      if (n * 10ms < outage_from) {
        lab.see("bh", n * 10ms + 5ms, {.id = 1000 + n, .src_port = 9});
        lab.see("ah", n * 10ms + 10ms, {.id = 2000 + n, .src_port = 4500, .backwards = true, .host = 7, .server = 7});
      }
    }
    for (const char* probe : {"ah", "bh"}) {
      lab.tamper(probe, [](batch::Batch& batch) {
        edit_slices(batch, [](batch::Slice& slice) {
          for (batch::FlowRun& run : slice.runs) run.flow.dst[14] = run.flow.dst[15] == server ? 200 : 0;
        });
      });
    }
    return lab.sum(Segment::wan, Bytes().src_port, 3, 4).counts.lost;
  };
  EXPECT_EQ(lost_in_second_3(3200ms), 80);
  EXPECT_EQ(lost_in_second_3(3300ms), 0);
}

TEST_F(CutOff, ASubnetThatFallsSilentJustBeforeAnOutageBothWaysIsLostOnlyFromTheOutageOn) {
  const auto second_3 = [](Nanos outage_from, Nanos way_back_until) {
    Lab lab;
    for (uint64_t n = 0; n < 800; ++n) {
      const auto send = [&](const Bytes& bytes, const char* from, const char* to, Nanos until) {
        lab.see(from, n * 10ms, bytes);
        if (n * 10ms < until) lab.see(to, n * 10ms + 5ms, bytes);
      };
      send({.id = n, .server = server}, "ah", "bh", 3200ms);
      send({.id = 1000 + n, .src_port = 9}, "ah", "bh", outage_from);
      send({.id = 2000 + n, .src_port = 9, .backwards = true}, "bh", "ah", way_back_until);
    }
    for (const char* probe : {"ah", "bh"}) {
      lab.tamper(probe, [](batch::Batch& batch) {
        edit_slices(batch, [](batch::Slice& slice) {
          for (batch::FlowRun& run : slice.runs) run.flow.dst[14] = run.flow.dst[15] == server ? 200 : 0;
        });
      });
    }
    return lab.sum(Segment::wan, Bytes().src_port, 3, 4).counts;
  };
  EXPECT_EQ(second_3(3200ms, 3200ms), (Counts{.delivered = 20, .lost = 80}));
  // Ten packets left before the outage, and five before six of the others' showed it.
  EXPECT_EQ(second_3(3300ms, 3300ms), (Counts{.delivered = 20, .lost = 65, .unknown = 15}));
  // Its answers would have come.
  EXPECT_EQ(second_3(3300ms, 8s), (Counts{.delivered = 20, .lost = 80}));
}

TEST_F(CutOff, ARouterIsKnownByItsAnswersThoughItsSubnetIsBehindTheTap) {
  pings = true;
  ask(0s);
  add_steady(true, "10.2.0.1", 0s, 8s);
  hear("10.2.0.9", 0s, 8s, packet::host_place);
  expect_unknown(Reason::address_moved, {.unknown = 25});
}

TEST_F(CutOff, PingsToASubnetThatWasNeverBehindTheTapProveNothing) {
  pings = true;
  ask(0s);
  expect_unknown(Reason::inconclusive, {.unknown = 25});
}

TEST_F(CutOff, PingsToASubnetWhosePacketsLeavePastTheTapAreLost) {
  pings = true;
  ask(0s);
  add_steady(false, "10.2.0.9", 0s, 8s);
  EXPECT_EQ(lab.sum().counts, (Counts{.lost = 25}));
}

TEST_F(CutOff, PingsToAHostThatIsDownAreLost) {
  pings = true;
  ask();
  add_steady(true, "10.2.0.1", 0s, 8s);
  EXPECT_EQ(lab.sum().counts, (Counts{.delivered = 10, .lost = 15}));
}

}  // namespace
}  // namespace sojourn::match::lab
