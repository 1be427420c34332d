// The usual journey, which needs no tracing: a packet seen once at each end, and once on each side of each router on
// its way. A multicast packet's is plain if it has only one way, whatever its copies for other receivers did.
#pragma once

#include <boost/container/static_vector.hpp>

#include "match/legs/possible_ways.h"

namespace sojourn::match {

/// One packet's groups in the two joins. Either may be null.
struct GroupPair {
  const Group* at_ends = nullptr;
  const Group* passing = nullptr;
};

/// In order: it goes, comes, goes and so on. There is room for three hubs.
using Stops = boost::container::static_vector<const Sighting*, 8>;

constexpr Role role_of_stop(size_t index) { return index % 2 == 0 ? Role::goes : Role::comes; }

class PlainJourneys {
 public:
  PlainJourneys(const Route& route, SlotRange slots, Time slack, WayFinder& ways)
      : route_(route), slots_(slots), slack_(slack), ways_(ways) {}

  /// False unless the packet's is plain, and trace_journey() would give the same. It may lack its arrival, and then has
  /// an odd number of stops.
  [[nodiscard]] bool find(GroupPair groups, Stops& stops);
  /// As affinity().
  [[nodiscard]] int fit(Node from, Node to);

 private:
  [[nodiscard]] bool find_own_way(GroupPair groups, Stops& stops);

  const Route& route_;
  SlotRange slots_;
  Time slack_;
  WayFinder& ways_;
  Stage source_ = route_.departure_stage();
  Stage destination_ = route_.arrival_stage();
  std::vector<std::optional<int8_t>> fits_;  // For each two probes, once asked for.
};

}  // namespace sojourn::match
