// Holds what one etcd member has read against what the others have (journal/bugs/fixed/disks-3.md).
//
// Raft makes the members agree on their logs. But each answers from its own database, which has no checksums, so one
// damaged disk can give a value that was never written. Sound members have the same keys at the same revision.
#pragma once

#include <boost/json/array.hpp>

#include "etcd/gateway.h"

namespace sojourn::etcd {

/// Use only on the loop's thread.
class CrossCheck {
 public:
  /// One gateway for each member.
  explicit CrossCheck(std::vector<std::unique_ptr<Gateway>> members) : members_(std::move(members)) {}

  /// `reply` is what member number `source` gave for the transaction of `ranges`. It stands as soon as another member
  /// gives the same, or if no other answers at all. `done` may be called at once.
  void check(size_t source, boost::json::array ranges, const boost::json::value& reply,
             std::function<void(bool stands)> done);

 private:
  std::vector<std::unique_ptr<Gateway>> members_;
};

}  // namespace sojourn::etcd
