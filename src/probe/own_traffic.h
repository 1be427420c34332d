// The addresses of Sojourn's own traffic, which no probe samples (docs/selection.md).
#pragma once

#include <map>

#include "base/disk.h"
#include "base/loop.h"
#include "base/transport.h"

namespace sojourn::probe {

/// A host's numeric addresses. Blocks.
using Resolver = std::function<Result<std::vector<std::string>>(const std::string& host)>;
[[nodiscard]] Result<std::vector<std::string>> resolve_host(const std::string& host);

/// Looks up the collectors that go by name, and again now and then. Use only on the loop's thread.
class OwnTraffic {
 public:
  /// Starts from the last run's addresses, since the name server may be out of reach. It waits for any other look-up,
  /// so that sampling starts as it goes on. With no `resolve`, names are passed over.
  OwnTraffic(Loop& loop, Disk& disk, Resolver resolve, const std::vector<Endpoint>& collectors);

  /// What is known so far, in order. A name that stops resolving keeps its last addresses.
  [[nodiscard]] std::vector<Endpoint> addresses_of(const std::vector<Endpoint>& collectors);

 private:
  using Addresses = std::map<std::string, std::vector<std::string>>;

  [[nodiscard]] Addresses look_up(const std::vector<Endpoint>& collectors, Addresses known) const;
  void save();

  Loop& loop_;
  Disk& disk_;
  Resolver resolve_;
  Addresses saved_;
  Addresses by_name_;
  Nanos next_look_up_{};
  bool saving_ = false;
  bool looking_up_ = false;
};

}  // namespace sojourn::probe
