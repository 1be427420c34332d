#include <gtest/gtest.h>

#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

TEST(ClockBlame, WaitsForTheProbeThatLendsTheSource) {
  Lab lab({"ae", "ah", "bh"});
  lab.add_background();
  lab.tamper("ah", [](batch::Batch& batch) { batch.header.clock.anchor.reset(); });
  const auto blame_of = [](Matcher matcher) {
    return matcher.judge(Lab::lane(), start + 1, segment_bit(Lab::direction(), Segment::wan))
        .clock_blame.at(Lab::direction());
  };
  Matcher without_the_edge(lab.network);
  for (const batch::Batch& batch : lab.batches()) {
    if (batch.header.probe != config::id_of("ae")) without_the_edge.add(batch);
  }
  EXPECT_EQ(blame_of(std::move(without_the_edge)), "");
  // The edge turns out to have no traffic, and so lends nothing.
  EXPECT_NE(blame_of(lab.matcher()), "");
}

}  // namespace
}  // namespace sojourn::match::lab
