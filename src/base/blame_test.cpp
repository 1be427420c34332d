#include "base/blame.h"

#include <gtest/gtest.h>

namespace sojourn {
namespace {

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
