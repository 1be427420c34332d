// What the searches for steps, excursions and bends found in some limits. A lane's segments give most pairs of probes
// the very same limits, so all but the first can skip those searches.
#pragma once

#include <xxhash.h>

#include <map>

#include "clock/excursions.h"

namespace sojourn::clock {

/// Names all that a search reads.
class SearchKey {
 public:
  SearchKey(const Leg& leg, double drift) {
    add(std::span<const double>(std::array{drift, leg.outward ? 1.0 : 0.0}));
    add(leg.limits);
  }
  SearchKey(LimitLists outward, LimitLists inward, double drift) {
    add(std::span<const double>(std::array{drift, static_cast<double>(outward.size())}));
    for (const LimitLists lists : {outward, inward}) {
      for (const std::span<const Limit> limits : lists) add(limits);
    }
  }

  auto operator<=>(const SearchKey&) const = default;

 private:
  template <typename Value>
  void add(std::span<const Value> values) {
    const XXH128_hash_t hash = XXH3_128bits_withSeed(values.data(), values.size_bytes(), low_);
    low_ = hash.low64;
    high_ ^= hash.high64;
  }

  uint64_t low_ = 0;
  uint64_t high_ = 0;
};

/// For one kind of search. It changes no answer.
template <typename Found>
class SearchMemo {
 public:
  template <typename Search>
  Found recall(const SearchKey& key, Search&& search) {
    if (const auto known = known_.find(key); known != known_.end()) return known->second;
    if (known_.size() == most_kept) known_.clear();
    return known_.emplace(key, search()).first->second;
  }

 private:
  static constexpr size_t most_kept = 256;

  std::map<SearchKey, Found> known_;
};

struct Searches {
  SearchMemo<std::vector<Excursion>> excursions;
  SearchMemo<std::optional<Step>> steps;
  SearchMemo<Us> bends;
};

}  // namespace sojourn::clock
