#include <gtest/gtest.h>

#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

TEST(ADeclaredHub, IsNoDetourThoughTheSourceRemembersItAsOne) {
  Lab lab({"ah-red", "bh-blue", "hh-blue", "hh-red"}, 1, {"carrier"});
  for (uint64_t id = 0; id < 400; ++id) {
    Bytes bytes{.id = id};
    Nanos time = id * 10ms;
    for (const char* probe : {"ah-red", "hh-red", "hh-blue", "bh-blue"}) {
      lab.see(probe, time += 2ms, bytes);
      --bytes.hop_limit;
    }
  }
  Matcher matcher(lab.network);
  const config::SiteId far = lab.network->probe(config::id_of("bh-blue"))->site;
  for (batch::Batch batch : lab.batches()) {
    if (batch.header.probe == config::id_of("ah-red"))
      batch::add_via(batch.header.vias, {config::id_of("hh-red"), config::id_of("hh-blue")}, far);
    matcher.add(batch);
  }
  const Verdict verdict = Lab::judge(matcher, 1, Segment::leg);
  const Entry& first = verdict.segments.at(0).entries.at(0);
  EXPECT_EQ(first.carrier, "red");
  EXPECT_TRUE(first.other_carriers.empty());
}

}  // namespace
}  // namespace sojourn::match::lab
