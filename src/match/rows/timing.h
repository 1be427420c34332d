// Gives a segment's packets their delays, through the clock solver.
#pragma once

#include <boost/container/flat_map.hpp>
#include <forward_list>

#include "clock/solver.h"
#include "match/fate/follow.h"
#include "match/rows/crossing_memo.h"

namespace sojourn::match {

[[nodiscard]] clock::ProbeClock clock_of(const Tap& tap, SlotRange slots);

class Timing {
 public:
  /// Sets the delay of each packet that can be timed, except the plain ones, and decides the borderline ones. Where the
  /// segment's own probes have no good anchors, their sites' other probes are required too.
  Timing(Window& window, Followed& followed, CrossingMemo& memo);
  /// The same for packets that each left by one probe. `witnesses` tie the clocks together, in either direction.
  Timing(Window& window, Followed& followed, CrossingMemo& memo, std::span<const PlainPacket> witnesses);

  /// For two probes between which a packet has an arrival.
  [[nodiscard]] const clock::PairBound& bound(Node from, Node to) const {
    const auto widened = widened_.find({from, to});
    return widened != widened_.end() ? widened->second : solution_->bound(places_[from], places_[to]);
  }
  /// The error of variation in a row whose delays are to several probes, and have no finite bound.
  [[nodiscard]] Nanos variation_error_across(Node from, NodeSet to) const;
  [[nodiscard]] const clock::Stopwatch& stopwatch(Node from, Node to) const {
    for (const Aligned& aligned : aligned_) {
      if (aligned.from == from && aligned.to == to) return aligned.stopwatch;
    }
    return solution_->stopwatch(places_[from], places_[to]);
  }

 private:
  /// A stopwatch with no finite bound, moved so that it is off by as much as the others from the same probe.
  struct Aligned {
    Node from = 0;
    Node to = 0;
    Nanos error{};  ///< Of that move.
    clock::Ruler arrival;
    clock::Stopwatch stopwatch;
  };

  struct Shift {
    int64_t us = 0;
    Nanos error{};
  };
  using Fastest = boost::container::flat_map<std::pair<Node, Node>, int32_t>;

  [[nodiscard]] boost::container::small_vector<const Sighting*, 2> copies_of(const Packet& packet) const;
  [[nodiscard]] bool has_no_first_departure(const Packet& packet);
  [[nodiscard]] std::optional<clock::Span> possible_delays(const Sighting& sent, const Sighting& arrival) const;
  [[nodiscard]] bool choose_first_arrival(Packet& packet) const;
  void time_packets(Followed& followed);
  void widen_variation(const Followed& followed, Node from, NodeSet to);
  void align_unbounded_delays(const Followed& followed);
  [[nodiscard]] std::optional<Shift> shift_between(Node from, Node first, Node to) const;
  [[nodiscard]] Fastest fastest_delays(const Followed& followed) const;
  [[nodiscard]] clock::Timeline timeline_of(Node node, SlotRange slots) const;
  void include(Stage stage) { include_nodes(window_.route.stages[stage]); }
  void include_nodes(NodeSet nodes);
  void read_on_if_suspect();
  void add_witnesses(Stage from, Stage to, size_t most);
  void add_witnesses_from_sites();
  [[nodiscard]] NodeSet lenders_on_steps() const;
  void add_crossing(const Place& sent, const Place& arrival);
  void add_crossings(const PlainPackets& plain);
  void solve(std::span<const Packet> packets);
  void decide_borderline(Followed& followed) const;

  Window& window_;
  CrossingMemo& memo_;
  bool is_anchored_ = false;
  NodeSet wrong_sources_ = 0;
  NodeSet included_ = 0;
  ByNode<clock::Node> places_;
  boost::container::small_vector<clock::Timeline, 8> timelines_;
  std::vector<clock::Crossing> crossings_;
  std::optional<clock::Solution> solution_;
  std::forward_list<Aligned> aligned_;
  boost::container::flat_map<std::pair<Node, Node>, clock::PairBound> widened_;
  std::optional<bool> copies_enter_apart_;
};

}  // namespace sojourn::match
