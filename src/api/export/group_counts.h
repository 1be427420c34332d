// A multicast flow has a row for each receiver, all of the same packets. A flow collector adds up a flow's records, so
// each receiver's carries only the packets that those before it lacked.
#pragma once

#include <deque>
#include <map>

#include "config/routes.h"
#include "results/query.h"

namespace sojourn::api {

class GroupCounts {
 public:
  /// How many of the row's packets no other receiver's row has stood for. A row that comes again gets the same answer.
  [[nodiscard]] uint64_t share_of(const results::Row& row) {
    const uint64_t sent = row.estimates().sent();
    if (!row.flow || !config::is_multicast({row.flow->dst, 128})) return sent;
    const Packets packets{row.time, config::id_of(row.from), row.segment, *row.flow};
    const config::SiteId receiver = config::id_of(row.dst_site);
    uint64_t counted = 0;
    for (auto [one, end] = shares_.equal_range(packets); one != end; ++one) {
      if (one->second.receiver == receiver) return one->second.packets;
      counted += one->second.packets;
    }
    if (counted >= sent) return 0;
    if (order_.size() == most_remembered) {
      shares_.erase(order_.front());
      order_.pop_front();
    }
    order_.push_back(shares_.emplace(packets, Share{receiver, sent - counted}));
    return sent - counted;
  }

 private:
  /// They take about 140 MB. A late receiver's rows may come hours after the others'.
  static constexpr size_t most_remembered = 1'000'000;
  using Packets = std::tuple<Second, config::ProbeId, results::Segment, FlowKey>;
  struct Share {
    config::SiteId receiver = 0;
    uint64_t packets = 0;
  };

  std::multimap<Packets, Share> shares_;
  std::deque<std::multimap<Packets, Share>::iterator> order_;
};

}  // namespace sojourn::api
