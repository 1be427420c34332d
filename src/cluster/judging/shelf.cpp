#include "cluster/judging/shelf.h"

#include <algorithm>

namespace sojourn::cluster {
namespace {

constexpr uint64_t seconds_on_the_shelf = 2;
/// A verdict that comes later still has missed its promise.
constexpr uint64_t seconds_left_for_a_verdict = 10;

auto is_slice_of(config::Lane lane, const batch::Header& header) {
  return [lane, site = header.site](const batch::EncodedSlice& slice) { return batch::lane_of(site, slice) == lane; };
}

}  // namespace

store::Part share_of(const store::Part& part, config::Lane lane) {
  store::Part share{part.shards, part.header, {}};
  std::ranges::copy_if(part.slices, std::back_inserter(share.slices), is_slice_of(lane, *part.header));
  return share;
}

void Shelf::put(const store::BatchId& id, const store::Part& part) {
  if (bytes_put_ > most_bytes_) clear();
  const std::scoped_lock lock(mutex_);
  if (entries_.try_emplace(id, Entry{part, {}, age_ + seconds_on_the_shelf}).second)
    bytes_put_ += part.bytes() + sizeof(batch::Header) + part.header->traces.size();
}

std::optional<store::Part> Shelf::take(const store::BatchId& id, config::Lane lane, bool leaves_it) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(id);
  if (found == entries_.end() || std::ranges::count(found->second.taken, lane) > 0) return std::nullopt;
  Entry& entry = found->second;
  store::Part share = share_of(entry.part, lane);
  if (share.slices.empty()) return share;
  if (leaves_it) {
    entry.kept_until = age_ + seconds_left_for_a_verdict;
  } else {
    entry.taken.push_back(lane);
    std::erase_if(entry.part.slices, is_slice_of(lane, *share.header));
  }
  return share;
}

void Shelf::clear() {
  const std::scoped_lock lock(mutex_);
  entries_ = {};
  bytes_put_ = 0;
}

void Shelf::age() {
  const std::scoped_lock lock(mutex_);
  erase_if(entries_, [age = ++age_](const auto& entry) { return entry.second.kept_until <= age; });
}

}  // namespace sojourn::cluster
