#include "demo/feeder.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>

#include "demo/real_time.h"

namespace sojourn::demo {
namespace {

size_t read_to_end(int descriptor) {
  std::array<char, 65536> buffer{};
  size_t total = 0;
  for (ssize_t got = 0; (got = read(descriptor, buffer.data(), buffer.size())) > 0;) total += got;
  close(descriptor);
  return total;
}

TEST(Feeder, NeitherAStalledProbeNorADeadOneHoldsUpTheRest) {
  std::signal(SIGPIPE, SIG_IGN);
  // The run lies in the past, so it plays as fast as it can. Each capture is more than a pipe holds.
  const auto emulation = or_throw(emulator::Emulation::create({.one_in = 1}, 1, wall_now() / 1s - 100));
  std::array<std::array<int, 2>, 3> ends{};
  std::map<size_t, int> pipes;
  for (size_t tap = 0; tap < ends.size(); ++tap) {
    ASSERT_EQ(pipe(ends[tap].data()), 0);
    pipes[tap] = ends[tap][1];
  }
  close(ends[1][0]);
  Feeder feeder(emulation, or_throw(emulation->network()), {}, pipes);

  EXPECT_GT(read_to_end(ends[2][0]), 2 << 20);
  EXPECT_FALSE(feeder.done());
  EXPECT_GT(read_to_end(ends[0][0]), 2 << 20);
  EXPECT_THAT(feeder.stop().abandoned, testing::ElementsAre(testing::StartsWith("north-e2")));
}

}  // namespace
}  // namespace sojourn::demo
