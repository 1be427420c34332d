#include "io/event_loop.h"

#include <gmock/gmock.h>

#include <csignal>
#include <thread>

namespace sojourn::io {
namespace {

TEST(EventLoop, RunsTasksInOrderAndSkipsCancelledTimers) {
  EventLoop loop(1);
  std::vector<int> order;
  Timer cancelled = loop.after(1ms, [&] { order.push_back(0); });
  const Timer last = loop.after(5ms, [&] { loop.stop(); });
  for (const int number : {1, 2, 3}) loop.post([&, number] { order.push_back(number); });
  cancelled.reset();
  loop.run();
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3));
}

TEST(EventLoop, OffloadsWorkInEveryRun) {
  EventLoop loop(2);
  for (const Pool pool : {Pool::disk, Pool::disk, Pool::read}) {
    std::thread::id worker;
    loop.compute(
        pool, [] { return std::this_thread::get_id(); },
        [&](std::thread::id id) {
          worker = id;
          loop.stop();
        });
    loop.run();
    EXPECT_NE(worker, std::thread::id());
    EXPECT_NE(worker, std::this_thread::get_id());
  }
}

TEST(EventLoop, HearsEveryShutdownSignal) {
  EventLoop loop(1);
  int heard = 0;
  loop.on_shutdown_signal([&] { ++heard == 1 ? void(std::raise(SIGINT)) : loop.stop(); });
  std::raise(SIGPIPE);
  std::raise(SIGTERM);
  loop.run();
  EXPECT_EQ(heard, 2);
}

}  // namespace
}  // namespace sojourn::io
