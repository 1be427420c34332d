// What an administrator asks of the cluster, and the end that asks (docs/formats/peers.md).
#pragma once

#include <variant>

#include "base/codec.h"
#include "base/loop.h"
#include "base/transport.h"

namespace sojourn::cluster {

namespace order {

struct Apply {
  std::string file_name;
  std::string text;
};
struct Retire {
  std::string probe;
};
/// Adds a collector, removes one, or with both replaces one by the other.
struct ChangeMembers {
  std::optional<Member> add;
  std::optional<std::string> remove;
  bool resumed = false;  ///< It was under way, so `remove` may be gone already.
};
/// Writes what the collectors know over an etcd that was lost or rolled back, and writes off the results that none
/// holds.
struct Recover {
  bool without_one = false;  ///< Even if one collector is out of reach.
};

}  // namespace order

/// Every order may be repeated without harm.
using Order = std::variant<order::Apply, order::Retire, order::ChangeMembers, order::Recover>;

struct Outcome {
  enum class Kind : uint8_t {
    done,
    under_way,  ///< Ask again to see how far it is.
    refused,
    try_another,
  };
  Kind kind = Kind::done;
  std::string message;
};

inline constexpr Format admin_format{"an administrator's message", 1};

/// Gives `order` to one collector after another until it is done or refused, or none has taken it for `patience`.
/// `progress` hears of each new stage.
void give_order(Loop& loop, Transport& transport, std::vector<Member> collectors, const Order& order, Nanos patience,
                std::function<void(const std::string&)> progress, std::function<void(Result<std::string>)> done);

}  // namespace sojourn::cluster
