#include <gmock/gmock.h>

#include "clock/lab_test.h"

namespace sojourn::clock {
namespace {

TEST(Blame, NamesNoStepOfAnInterfacesStamps) {
  for (const bool on_interfaces : {false, true}) {
    Lab lab(1);
    lab.add({.site = 1, .software_stamps = on_interfaces});
    lab.add({.site = 2, .software_stamps = on_interfaces});
    lab.link({.from = 0, .to = 1, .delay = 20'000, .later_by = 5000});
    lab.link({.from = 1, .to = 0, .delay = 20'000, .later_by = -5000});
    lab.run();
    EXPECT_THAT(lab.score(0, 1).bound.blame, testing::HasSubstr(on_interfaces ? "has no clock source" : "stepped"));
  }
}

}  // namespace
}  // namespace sojourn::clock
