// A multicast flow has a row for each receiver, all of the same packets. A flow collector adds up a flow's records, so
// each receiver's carries only the packets that those before it lacked.
#pragma once

#include <deque>
#include <map>

#include "config/routes.h"
#include "results/query.h"

namespace sojourn::api {

struct GroupPackets {
  Second time = 0;
  uint32_t left_by = 0;  ///< The probe or site.
  results::Segment segment{};
  FlowKey flow;

  auto operator<=>(const GroupPackets&) const = default;
};

struct GroupShare {
  config::SiteId receiver = 0;
  config::ProbeId from = 0;
  uint64_t packets = 0;
};

class GroupCounts {
 public:
  /// They take about 140 MB. A late receiver's rows may come hours after the others'.
  static constexpr size_t most_remembered = 1'000'000;

  using Counted = std::pair<GroupPackets, GroupShare>;

  /// How many of the row's packets no other receiver's row has stood for. A row that comes again gets the same answer.
  /// One receiver's rows of a flow, second and segment must come together.
  [[nodiscard]] uint64_t share_of(const results::Row& row) {
    const uint64_t sent = row.estimates().sent();
    if (!row.flow || !config::is_multicast({row.flow->dst, 128})) return sent;
    // A site with no edge has each receiver's packets under the hand-off by which they left.
    const bool is_the_sites = row.segment == results::Segment::end_to_end;
    const GroupPackets packets{row.time, config::id_of(is_the_sites ? row.src_site : row.from), row.segment, *row.flow};
    const config::SiteId receiver = config::id_of(row.dst_site);
    const config::ProbeId from = config::id_of(row.from);
    if (std::exchange(last_, {packets, receiver}) != std::pair(packets, receiver)) sent_by_probe_.clear();
    sent_by_probe_[from] = sent;
    uint64_t its_all = 0;
    for (const auto& [probe, some] : sent_by_probe_) its_all += some;
    uint64_t counted = 0;
    for (auto [one, end] = shares_.equal_range(packets); one != end; ++one) {
      if (one->second.receiver == receiver && one->second.from == from) return one->second.packets;
      counted += one->second.packets;
    }
    if (counted >= its_all) return 0;
    remember({packets, {receiver, from, its_all - counted}});
    return its_all - counted;
  }

  void remember(const Counted& counted) {
    if (order_.size() == most_remembered) {
      shares_.erase(order_.front());
      order_.pop_front();
    }
    order_.push_back(shares_.insert(counted));
    ++ever_counted_;
  }
  [[nodiscard]] uint64_t ever_counted() const { return ever_counted_; }
  /// At most so many, oldest first.
  [[nodiscard]] std::vector<Counted> newest(size_t most) const {
    std::vector<Counted> counted;
    for (size_t at = order_.size() - std::min(most, order_.size()); at < order_.size(); ++at)
      counted.emplace_back(*order_[at]);
    return counted;
  }

 private:
  uint64_t ever_counted_ = 0;
  std::multimap<GroupPackets, GroupShare> shares_;
  std::deque<std::multimap<GroupPackets, GroupShare>::iterator> order_;
  std::pair<GroupPackets, config::SiteId> last_;
  std::map<config::ProbeId, uint64_t> sent_by_probe_;  // Of the last receiver.
};

}  // namespace sojourn::api
