// A multicast flow has a row for each receiver, all of the same packets. A flow collector adds up a flow's records, so
// only the first receiver's may carry the count.
#pragma once

#include <deque>
#include <map>

#include "config/routes.h"
#include "results/query.h"

namespace sojourn::api {

class GroupCounts {
 public:
  /// Whether another receiver's row has stood for these packets. A row that comes again gets the same answer.
  [[nodiscard]] bool is_counted_elsewhere(const results::Row& row) {
    if (!row.flow || !config::is_multicast({row.flow->dst, 128})) return false;
    if (order_.size() == most_remembered) {
      receivers_.erase(order_.front());
      order_.pop_front();
    }
    const auto [first, is_new] = receivers_.try_emplace({row.time, config::id_of(row.from), row.segment, *row.flow},
                                                        config::id_of(row.dst_site));
    if (is_new) order_.push_back(first);
    return first->second != config::id_of(row.dst_site);
  }

 private:
  /// They take about 140 MB. A late receiver's rows may come hours after the others'.
  static constexpr size_t most_remembered = 1'000'000;
  using Receivers = std::map<std::tuple<Second, config::ProbeId, results::Segment, FlowKey>, config::SiteId>;

  Receivers receivers_;
  std::deque<Receivers::iterator> order_;
};

}  // namespace sojourn::api
