// What an administrator asks of the cluster, and the end that asks (docs/formats/peers.md).
#pragma once

#include <variant>

#include "base/codec.h"
#include "base/loop.h"
#include "base/transport.h"
#include "cluster/peers/messages.h"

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
  std::string zone;  ///< Of `add`. If empty: the one that it has, or else the network file's, or else that of `remove`.
};
/// Writes what the collectors know over an etcd that was lost or rolled back, and writes off the results that none
/// holds.
struct Recover {
  bool without_one = false;      ///< Even if one collector is out of reach.
  std::string network;           ///< The administrator's network file, if any. It only replaces versions that are lost.
  bool accepts_network = false;  ///< Even if the probes' digests show that it is not theirs.
  std::vector<std::string> without;  ///< Collectors that are gone for good.
};

/// Puts the next level in force, after which there is no way back to a release that lacks it.
struct RaiseLevel {
  bool leaves_probes = false;  ///< Even if some lack it. They go on reporting at their own.
};

/// For a backup, which then fetches blocks and history as a replica does.
struct ReadState {
  struct Reply {
    SharedBytes charter;
    std::map<Shard, Head> heads;
  };
};

}  // namespace order

/// Every order may be repeated without harm.
using Order = std::variant<order::Apply, order::Retire, order::ChangeMembers, order::Recover, order::ReadState,
                           FetchBlock, FetchHistory, order::RaiseLevel>;

struct Outcome {
  enum class Kind : uint8_t {
    done,
    under_way,  ///< Ask again to see how far it is.
    refused,
    try_another,
  };
  Kind kind = Kind::done;
  std::string message;  ///< For an order that has a Reply, that is packed here once it is done.
};

/// For a piece of history to cross a slow link.
inline constexpr Nanos longest_order = 60s;

inline constexpr Format admin_format{"an administrator's message", 2};

/// Gives `order` to one collector after another until it is done or refused, or none has taken it for `patience`.
/// `progress` hears of each new stage.
void give_order(Loop& loop, Transport& transport, std::vector<Member> collectors, const Order& order, Nanos patience,
                std::function<void(const std::string&)> progress, std::function<void(Result<std::string>)> done);

using Orders = std::vector<std::pair<Member, Order>>;
using Replies = std::vector<Result<std::string>>;

/// Gives each order to its collector once, as many at a time as the link bears. There is at least one.
void give_orders(Loop& loop, Transport& transport, Orders orders, std::function<void(Replies)> done);

}  // namespace sojourn::cluster
