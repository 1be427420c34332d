#include <gmock/gmock.h>

#include "api/incidents/made_day_test.h"

namespace sojourn::api {
namespace {

TEST(Incidents, EachPlantedCauseIsOneIncidentWithItsCarrierAndTimes) {
  const DayScore score = MadeDay({.sites = 6, .seconds = 7200, .planted_every = 500}).score();
  EXPECT_THAT(score.misses, testing::IsEmpty());
  EXPECT_GE(score.by_kind.size(), 6);
}

TEST(Incidents, BackgroundLossAndJitterAreNone) {
  for (const double loss : {0.001, 0.005, 0.03}) {
    const DayShape shape{
        .sites = 4, .seconds = 7200, .samples_per_path = 50, .background_loss = loss, .planted_every = 0};
    EXPECT_THAT(MadeDay(shape).score().misses, testing::IsEmpty()) << loss;
  }
}

}  // namespace
}  // namespace sojourn::api
