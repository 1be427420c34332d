// Keeps the most recently used values, up to a total cost.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "base/memory.h"

namespace sojourn::store {

/// Any thread may call.
template <typename Key, typename Value>
class LruCache {
 public:
  explicit LruCache(size_t capacity) : capacity_(capacity) {}

  /// Null if it is not kept.
  [[nodiscard]] std::shared_ptr<Value> find(const Key& key) {
    const std::lock_guard lock(mutex_);
    const auto found = by_key_.find(key);
    if (found == by_key_.end()) return nullptr;
    newest_first_.splice(newest_first_.begin(), newest_first_, found->second);
    found->second->idle = false;
    return found->second->value;
  }

  void put(const Key& key, std::shared_ptr<Value> value, size_t cost) {
    Items gone;
    const std::lock_guard lock(mutex_);
    erase_locked(key, gone);
    newest_first_.push_front({key, std::move(value), cost});
    by_key_.emplace(key, newest_first_.begin());
    total_ += cost;
    trim(gone);
  }

  void set_capacity(size_t capacity) {
    Items gone;
    const std::lock_guard lock(mutex_);
    capacity_ = capacity;
    trim(gone);
  }

  void erase(const Key& key) {
    Items gone;
    const std::lock_guard lock(mutex_);
    erase_locked(key, gone);
  }

  /// Drops what has not been used since the last call, so that what was read once does not fill the capacity.
  void drop_idle() {
    Items gone;
    const std::lock_guard lock(mutex_);
    while (!newest_first_.empty() && newest_first_.back().idle) erase_locked(newest_first_.back().key, gone);
    for (Item& item : newest_first_) item.idle = true;
  }

 private:
  struct Item {
    Key key;
    std::shared_ptr<Value> value;
    size_t cost = 0;
    bool idle = false;
  };

  /// What is taken out goes once the lock is released, since closing a file takes a while.
  using Items = std::list<Item>;

  void trim(Items& gone) {
    while (total_ > capacity_) erase_locked(newest_first_.back().key, gone);
  }

  void erase_locked(const Key& key, Items& gone) {
    const auto found = by_key_.find(key);
    if (found == by_key_.end()) return;
    total_ -= found->second->cost;
    gone.splice(gone.end(), newest_first_, found->second);
    by_key_.erase(found);
  }

  std::mutex mutex_;
  size_t capacity_;
  size_t total_ = 0;
  Items newest_first_;
  std::map<Key, typename std::list<Item>::iterator> by_key_;
};

}  // namespace sojourn::store
