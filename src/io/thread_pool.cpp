#include "io/thread_pool.h"

#include <algorithm>
#include <utility>

namespace sojourn::io {

void ThreadPool::post(Task task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  if (const auto idle = std::ranges::find_if(hands_, &Hand::idle); idle != hands_.end()) {
    Hand& hand = *idle;
    hand.idle = false;
    if (std::exchange(hand.has_retired, false)) {
      // The old thread may still be freeing its memory, for which the caller must not wait.
      hand.thread = std::thread([this, &hand, old = std::move(hand.thread)]() mutable {
        old.join();
        work(hand);
      });
    }
    lock.unlock();
    hand.woken.notify_one();
  } else if (hands_.size() < most_threads_) {
    Hand& hand = hands_.emplace_back();
    hand.thread = std::thread([this, &hand] { work(hand); });
  }
}

void ThreadPool::work(Hand& hand) {
  prepare_();
  for (std::unique_lock lock(mutex_); !ending_;) {
    if (tasks_.empty()) {
      hand.idle = true;
      rested_.notify_one();
      hand.has_retired = std::exchange(hand.retires, false);
      if (hand.has_retired) return;
      hand.woken.wait(lock, [&] { return !hand.idle || hand.retires || ending_; });
      continue;
    }
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    std::exchange(task, nullptr)();  // What it owns is freed outside the lock too.
    lock.lock();
  }
}

void ThreadPool::retire_threads() {
  const std::scoped_lock lock(mutex_);
  for (Hand& hand : hands_) {
    hand.retires = !hand.has_retired;
    hand.woken.notify_one();
  }
}

void ThreadPool::drain() {
  std::unique_lock lock(mutex_);
  rested_.wait(lock, [this] { return std::ranges::all_of(hands_, &Hand::idle); });
  ending_ = true;
  lock.unlock();
  for (Hand& hand : hands_) {
    hand.woken.notify_one();
    hand.thread.join();
  }
  hands_.clear();
  ending_ = false;
}

}  // namespace sojourn::io
