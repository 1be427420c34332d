// Which of several sites passed a multicast group on, where each sends it over the same carrier. One may be its source.
//
// A packet that is held up on its way to one hub is late at that hub's receivers, and at no others. So a receiver's
// delay is steadier from its own hub than from another. And it gets no packet that its own hub did not send.
#pragma once

#include <functional>
#include <map>

#include "match/input/window.h"

namespace sojourn::match {

class Feeders {
 public:
  /// By the probe's own clock. Its place on the axis may move by far more than a path's jitter.
  struct Stamp {
    Node node;
    uint64_t epoch;
    Time at;
  };

  /// One packet's first sighting at each probe, and the hubs' probes at which it ended.
  using Trace = std::pair<std::vector<Stamp>, NodeSet>;
  /// By group, in the order in which they left.
  using Traces = std::map<Address, std::vector<Trace>>;

  /// `find` is called once at most, since few routes raise the question.
  explicit Feeders(std::function<Traces()> find = [] { return Traces(); }) : find_(std::move(find)) {}

  /// Above 0 if `to` has the group by `one` rather than by `other`, below 0 for the reverse, and 0 if nothing shows it.
  /// Unless they `are_abreast`, it may have passed both, so only a clear difference counts.
  [[nodiscard]] int compare(const Address& group, Node one, Node other, Node to, bool are_abreast) const;

 private:
  /// Of two probes that may feed a third. Routes change, so only the packets that both sent show which is steadier.
  struct Contest {
    std::array<int64_t, 2> packets{};  ///< That each sent, and that arrived.
    int64_t shared = 0;
    std::array<Time, 2> changes{};  ///< Of the delay, from each shared packet to the next, summed.
  };

  [[nodiscard]] const Contest& contest(const Address& group, Node one, Node other, Node to) const;

  std::function<Traces()> find_;
  mutable std::optional<Traces> packets_;
  mutable std::map<std::tuple<Address, Node, Node, Node>, Contest> contests_;
};

}  // namespace sojourn::match
