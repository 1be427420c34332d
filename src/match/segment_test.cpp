#include <gmock/gmock.h>

#include "match/lab_test.h"

namespace sojourn::match::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Entry, AGapInAProbesTermIsBlindThoughNoTrafficShows) {
  const Lab lab;
  const config::ProbeId near = config::id_of("ah");
  const SlotRange gap{first_slot_of(start + 2), first_slot_of(start + 4)};
  Matcher matcher(lab.network);
  for (const batch::Batch& batch : lab.batches()) {
    if (batch.header.probe != near || !gap.contains(batch.header.slot)) matcher.add(batch);
  }
  matcher.add(batch::Gap{near, gap});
  matcher.expect(near, {first_slot_of(start + 3), latest_slot});
  EXPECT_THAT(path_rows(matcher, 2, Segment::wan).causes, IsEmpty());
  EXPECT_THAT(path_rows(matcher, 3, Segment::wan).causes, ElementsAre(Cause{Reason::not_capturing, "ah"}));
  EXPECT_THAT(path_rows(matcher, 4, Segment::wan).causes, IsEmpty());
}

TEST(Entry, AProbeThatShedEverythingDoesNotVouchForSilence) {
  Lab lab;
  for (const char* probe : {"ah", "bh"}) lab.blind(probe, 0s, 5s, Reason::over_budget);
  EXPECT_THAT(lab.sum(Segment::wan, {}, 1, 2).causes, ElementsAre(Cause{Reason::over_budget, "ah"}));
}

TEST(Entry, AProbeWithAnOutdatedFileDoesNotVouchForSilence) {
  const auto causes = [](const std::string& updated) {
    Lab lab;
    lab.tamper(updated, [](batch::Batch& batch) { batch.header.fingerprint = batch.header.network_version = 2; });
    return lab.sum().causes;
  };
  EXPECT_THAT(causes("bh"), ElementsAre(Cause{Reason::settings_differ, "ah"}));
  EXPECT_THAT(causes("ah"), IsEmpty());
}

TEST(Entry, NorDoesOneThatIsKnownToHaveOtherSettingsOnALaneWithNoSlice) {
  Lab lab;
  lab.tamper("ah", [](batch::Batch& batch) { batch.header.unhealthy = {{0, 250'000, Reason::settings_differ}}; });
  EXPECT_THAT(lab.sum().causes, ElementsAre(Cause{Reason::settings_differ, "ah"}));
}

}  // namespace
}  // namespace sojourn::match::lab
