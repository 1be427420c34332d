#include "emulator/check/uncontrolled.h"

#include <gtest/gtest.h>

namespace sojourn::emulator {
namespace {

Passage datagram_to(uint16_t port, Second second, bool delivered, const char* source = "10.1.0.1") {
  return {.flow = {.src = or_throw(parse_address(source)), .src_port = 40'000, .dst_port = port, .proto = 17},
          .delivered = delivered,
          .measurable = true,
          .first = second,
          .last = second};
}

/// Beside another service that crosses.
bool is_owed(UncontrolledLosses& losses, const Passage& lost, size_t count = 1) {
  std::vector passages(count, lost);
  passages.push_back(datagram_to(9, lost.first, true));
  const bool is_named = !losses.mark(lost.first, passages).empty();
  EXPECT_NE(is_named, passages.front().measurable);
  return !is_named;
}

TEST(UncontrolledLosses, AreOnlyAFewDatagramsOfAServiceThatHasNotLatelyCrossed) {
  UncontrolledLosses losses;
  EXPECT_FALSE(is_owed(losses, datagram_to(514, 0, false)));
  EXPECT_TRUE(is_owed(losses, datagram_to(514, 1, false, "fd00::1")));
  EXPECT_TRUE(is_owed(losses, datagram_to(514, 2, false), 19));

  std::vector crossing{datagram_to(514, 20, true)};
  EXPECT_TRUE(losses.mark(20, crossing).empty());
  EXPECT_TRUE(is_owed(losses, datagram_to(514, 28, false)));
  EXPECT_FALSE(is_owed(losses, datagram_to(514, 29, false)));

  std::vector outage{datagram_to(514, 30, false)};
  EXPECT_TRUE(losses.mark(30, outage).empty());
}

}  // namespace
}  // namespace sojourn::emulator
