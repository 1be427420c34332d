#include "store/recent_labels.h"

namespace sojourn::store {

void RecentLabels::add(const BatchId& id, Entry entry) {
  // Four seconds of a thousand probes. A label takes about 2 KiB.
  constexpr size_t most_young = 16'384;
  auto shared = std::make_shared<const Entry>(std::move(entry));
  std::unique_lock lock(mutex_);
  young_[id] = std::move(shared);
  const bool full = young_.size() >= most_young;
  lock.unlock();
  if (full) age();
}

std::shared_ptr<const RecentLabels::Entry> RecentLabels::find(const BatchId& id) const {
  const std::scoped_lock lock(mutex_);
  for (const Entries* entries : {&young_, &old_}) {
    if (const auto found = entries->find(id); found != entries->end()) return found->second;
  }
  return nullptr;
}

void RecentLabels::age() {
  Entries forgotten;  // Freed outside the lock.
  const std::scoped_lock lock(mutex_);
  forgotten.swap(old_);
  old_.swap(young_);
}

}  // namespace sojourn::store
