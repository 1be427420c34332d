// What a verdict needs of a standby's near probe, and of a hub whose clock is loose (docs/routes.md).
#include <gtest/gtest.h>

#include "batch/shedding.h"
#include "batch/wire.h"
#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

/// Traffic goes by Red, a hub and Blue. Green is a direct standby. One packet in 50 is lost on each of those steps.
Lab by_a_hub(bool has_edge) {
  std::vector<std::string> way{"ah-red", "hh-red", "hh-blue", "bh-blue", "be"};
  if (has_edge) way.insert(way.begin(), "ae");
  std::vector<std::string> probes = way;
  probes.insert(probes.end(), {"ah-green", "bh-green"});
  Lab lab(probes, 1, {"carrier", "circuit"});
  const std::map<std::string, uint64_t> lost_before{{"hh-red", 11}, {"hh-blue", 21}, {"bh-blue", 31}, {"be", 41}};
  for (uint64_t id = 0; id < 400; ++id) {
    Bytes bytes{id};
    for (Nanos time = id * 10ms; const std::string& probe : way) {
      if (lost_before.contains(probe) && id % 50 == lost_before.at(probe)) break;
      if (probe == "hh-blue") --bytes.hop_limit;
      lab.see(probe, time += 1ms, bytes);
    }
  }
  return lab;
}

Matcher without(const Lab& lab, std::initializer_list<std::string_view> probes) {
  Matcher matcher(lab.network);
  for (const batch::Batch& batch : lab.batches()) {
    if (std::ranges::count(probes, lab.network->probe(batch.header.probe)->name) == 0) matcher.add(batch);
  }
  return matcher;
}

SegmentVerdict verdict_of(Matcher matcher, Second second, Segment segment) {
  return Lab::judge(matcher, second, segment).segments.at(0);
}

TEST(Standby, ANearProbeThatIsRetiredOrSilentHidesNoLossOfAnotherCircuit) {
  const Lab healthy = by_a_hub(true);
  Lab idle = healthy;
  for (const char* probe : {"ah-green", "bh-green"}) idle.blind(probe, -30s, 20s, Reason::tap_silent);
  Matcher whole = healthy.matcher();
  std::array matchers{idle.matcher(), without(healthy, {"ah-green"})};
  matchers[1].add(batch::Gap{config::id_of("ah-green"), slots, 0, Reason::retired});
  for (Matcher& matcher : matchers) {
    for (int index = 0; index < segment_count; ++index) {
      SCOPED_TRACE(fmt::format("matcher {}, segment {}", &matcher - matchers.data(), index));
      const auto segment = static_cast<Segment>(index);
      EXPECT_TRUE(Lab::judge(matcher, 1, segment).segments.at(0).settled);
      EXPECT_EQ(path_rows(matcher, 1, segment).counts, path_rows(whole, 1, segment).counts);
      EXPECT_EQ(path_rows(matcher, 1, segment).delays_us, path_rows(whole, 1, segment).delays_us);
    }
  }
}

/// Either nothing leaves by Green, or copies do and it loses them all. Only its near probe reports otherwise.
TEST(Standby, TwoTruthsASegmentWaitsForTheNearProbeOnlyIfThatCanChangeItsRows) {
  for (const bool has_edge : {true, false}) {
    const Lab idle = by_a_hub(has_edge);
    Lab dead = idle;
    for (uint64_t id = 0; id < 400; id += 2) dead.see("ah-green", id * 10ms + 1500us, {id});
    // A transit feels only this: all steps of a path are compared at one rate.
    Lab flooded = dead;
    flooded.tamper("ah-green", [](batch::Batch& batch) {
      edit_slices(batch, [](batch::Slice& slice) { batch::shed_to(slice, 1, 1); });
    });
    const auto reports_of_the_rest = [](const Lab& lab) {
      std::vector<sojourn::Bytes> reports;
      for (const batch::Batch& batch : lab.batches()) {
        if (batch.header.probe != config::id_of("ah-green")) reports.push_back(batch::encode_report(batch));
      }
      return reports;
    };
    EXPECT_EQ(reports_of_the_rest(idle), reports_of_the_rest(dead));
    for (int index = has_edge ? 0 : 1; index < segment_count; ++index) {
      const auto segment = static_cast<Segment>(index);
      const auto figures_of = [&](Matcher matcher) {
        const Sum sum = path_rows(matcher, 1, segment);
        return std::pair(sum.counts, sum.delays_us);
      };
      EXPECT_EQ(verdict_of(without(idle, {"ah-green"}), 1, segment).settled,
                figures_of(idle.matcher()) == figures_of((segment == Segment::transit ? flooded : dead).matcher()))
          << "segment " << index << ", edge " << has_edge;
    }
  }
}

Lab with_a_loose_clock(std::initializer_list<const char*> probes) {
  Lab lab({"ah-red", "hh-red", "hh-blue", "bh-blue"}, 1, {"carrier"});
  for (const char* probe : probes) {
    lab.tamper(probe, [](batch::Batch& batch) {
      batch.header.clock.axis_error = 500ms;
      batch.header.clock.anchor.reset();
    });
  }
  lab.see("hh-red", 900ms, {});
  lab.see("hh-blue", 901ms, {.hop_limit = 63});
  return lab;
}

TEST(LateHub, WhatItAloneSawGivesTheSameVerdictWheneverItReports) {
  for (const Lab& lab : {with_a_loose_clock({"ah-red"}), with_a_loose_clock({"hh-red", "hh-blue"})}) {
    for (const Segment segment : {Segment::leg, Segment::transit}) {
      const SegmentVerdict early = verdict_of(without(lab, {"hh-red", "hh-blue"}), 0, segment);
      EXPECT_TRUE(early.settled);
      EXPECT_EQ(early, verdict_of(lab.matcher(), 0, segment));
    }
  }
}

TEST(LateHub, IsAwaitedForAPacketThatSeemsToPassItBeforeItLeaves) {
  for (Lab lab : {with_a_loose_clock({"ah-red", "bh-blue"}), with_a_loose_clock({"hh-red", "hh-blue"})}) {
    lab.see("ah-red", 1300ms, {});
    lab.see("bh-blue", 1320ms, {.hop_limit = 63});
    EXPECT_EQ(lab.sum(Segment::transit, {}, 0, 1).counts, Counts{1});
    Matcher live(lab.network);
    for (const batch::Batch& batch : lab.batches()) {
      if (batch.header.site != config::id_of("h")) live.add(batch);
      ASSERT_FALSE(Lab::judge(live, 0, Segment::transit).segments.at(0).settled);
    }
    EXPECT_TRUE(Lab::judge(live, 0, Segment::end_to_end).segments.at(0).settled);
  }
}

}  // namespace
}  // namespace sojourn::match::lab
