#include "io/thread_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>

namespace sojourn::io {
namespace {

TEST(ThreadPool, RunsTasksSideBySideOnNoMoreThanItsThreads) {
  constexpr int threads = 3;
  std::atomic<int> started = 0;
  std::atomic<int> done = 0;
  std::latch all_busy(threads);
  ThreadPool pool(threads, [&] { ++started; });
  for (int task = 0; task < threads; ++task) pool.post([&] { all_busy.arrive_and_wait(); });
  for (int task = 0; task < 1000; ++task) pool.post([&] { ++done; });
  pool.drain();
  EXPECT_EQ(started, threads);
  EXPECT_EQ(done, 1000);
}

TEST(ThreadPool, DrainsWhatTasksPostAndStartsAgain) {
  std::atomic<int> done = 0;
  ThreadPool pool(2, [] {});
  for (int round = 1; round <= 100; ++round) {
    pool.post([&] { pool.post([&] { ++done; }); });
    pool.drain();
    ASSERT_EQ(done, round);
  }
}

TEST(ThreadPool, RetiredThreadsFreeTheirScratchAndLoseNoTask) {
  ThreadPool pool(2, [] {});
  std::latch holds(1);
  std::latch freed(1);
  pool.post([&] {
    thread_local const std::shared_ptr<std::latch> scratch(&freed, [](std::latch* latch) { latch->count_down(); });
    holds.count_down();
  });
  holds.wait();
  pool.retire_threads();
  freed.wait();

  std::atomic<int> done = 0;
  for (int task = 0; task < 300; ++task) {
    pool.post([&] { ++done; });
    pool.retire_threads();
  }
  pool.drain();
  EXPECT_EQ(done, 300);
}

}  // namespace
}  // namespace sojourn::io
