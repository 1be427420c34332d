#include "base/blame.h"

#include <gtest/gtest.h>

namespace sojourn {
namespace {

TEST(Blame, OneClocksManyPathsDoNotHideAnotherClock) {
  struct Path {
    std::string blame;
  };
  std::vector<Path> paths(3000);
  for (int error = 300; Path & path : paths)
    path.blame = "hub-h1 declares an error of " + std::to_string(error++) + " µs";
  const std::string rare = paths[2500].blame += "; far-h1 has no clock source";
  EXPECT_EQ(keep_every_fault(paths, 1000), 1999);
  ASSERT_EQ(paths.size(), 1001);
  EXPECT_EQ(paths.back().blame, rare);
}

TEST(Blame, KeepsEachProbesFaultOnceWhateverItsFigure) {
  std::string blame;
  add_blame(blame, "");
  add_blame(blame, "a-h1 may have drifted 250 µs: mend it");
  add_blame(blame, "a-h2 may have drifted 250 µs: mend it; a-h1 may have drifted 1300 µs: mend it");
  add_blame(blame, "b-e1 has no clock source");
  add_blame(blame, "b-e1 has no clock source");
  EXPECT_EQ(blame,
            "a-h1 may have drifted 250 µs: mend it; a-h2 may have drifted 250 µs: mend it; b-e1 has no clock source");
}

}  // namespace
}  // namespace sojourn
