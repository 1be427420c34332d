// The cluster's one agreed table, as handed to logic. `etcd` has the real one. Use only on the loop's thread.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace sojourn {

/// Keys and their values. No value means that the key is absent.
using KeyValues = std::map<std::string, std::optional<std::string>>;

/// Writes all of `writes` if every key of `expected` has the value given, and otherwise nothing.
struct Swap {
  KeyValues expected;
  KeyValues writes;
};

/// Every call is answered once, within about a second.
class Registry {
 public:
  using Entries = std::map<std::string, std::string>;

  virtual ~Registry() = default;

  /// Linearizable: the entries under `prefix`, with every write that finished before this call.
  virtual void read(const std::string& prefix, std::function<void(Result<Entries>)> done) = 0;
  /// The same for those of `keys` that exist. etcd takes up to 128 in one call.
  virtual void read_keys(std::vector<std::string> keys, std::function<void(Result<Entries>)> done) = 0;
  /// Makes independent swaps, which share no written key, in one round trip, and says which of them took effect.
  /// After an error any of them may have landed, or may still land at any later time.
  virtual void swap(std::vector<Swap> swaps, std::function<void(Result<std::vector<bool>>)> done) = 0;
};

}  // namespace sojourn
