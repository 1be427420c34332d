// The lane's clocks as a graph, whose edges are envelopes and whose shortest paths are the tightest bounds.
#pragma once

#include <bitset>
#include <map>
#include <set>

#include "clock/excursions.h"
#include "clock/slews.h"
#include "clock/steadiness.h"
#include "clock/steps.h"
#include "clock/traffic.h"

namespace sojourn::clock {

/// Has room for every probe, and for true time.
using NodeSet = std::bitset<257>;

/// Claims that are left out after a contradiction.
struct Doubts {
  NodeSet anchors;
  bool min_delays = false;
  NodeSet rates;        ///< These clocks did not run steadily, so their traffic is left out.
  bool stamps = false;  ///< Any probe's stamps may now and then be very late.
};

/// What a clock can have read at some instant.
struct Reading {
  Span span{-unbounded, unbounded};
  Basis low_basis = Basis::anchor;
  Basis high_basis = Basis::anchor;
};

/// Has a vertex for each probe's own clock, and one for true time. A probe that stands alone, and is not doubted, is
/// *pinned*: its stamps are intervals of true time, and its own vertex is unused.
class Graph {
 public:
  Graph(const config::Network& network, std::span<const Timeline> timelines, const Traffic& traffic,
        const Doubts& doubts);

  [[nodiscard]] size_t true_time() const { return timelines_.size(); }
  [[nodiscard]] bool pinned(Node node) const { return timelines_[node].stands_alone() && !doubts_.anchors[node]; }
  [[nodiscard]] const Doubts& doubts() const { return doubts_; }
  [[nodiscard]] Freedom freedom_between(size_t a, size_t b) const;
  /// The size of a step that the probe's clock may have made unnoticed while the second's packets passed.
  [[nodiscard]] Us hidden_step(Node node) const { return hidden_steps_[node]; }
  /// What a slew near the second adds to the error of the probe's stamps.
  [[nodiscard]] Us slew(Node node) const { return blurs_[node]; }
  /// An interface's stamps are on the raw crystal, which never slews. A source's anchors would show a slew.
  [[nodiscard]] bool may_slew_unseen(Node node) const { return may_slew(node) && !timelines_[node].has_anchors(); }
  /// How far such a clock can have moved against `other`'s within `span` of its own. 0 for any other clock.
  [[nodiscard]] Us unrefuted_slew(Node node, Node other, Span span) const;
  [[nodiscard]] bool share_site(Node a, Node b) const {
    return timelines_[a].probe().site == timelines_[b].probe().site;
  }
  /// Whether a quiet slew can hide between two packets of some hop.
  [[nodiscard]] bool has_thin_hop() const { return has_thin_hop_; }
  /// Whether one of its hops leaves open that the clock moved by more than its drift within `span`.
  [[nodiscard]] bool may_have_bent(Node node, Span span) const;
  /// Whether both directions show that step.
  [[nodiscard]] bool surely_moved(Node node) const { return surely_moved_[node]; }

  /// What every vertex can have read at the instant when `vertex` read `reading`.
  [[nodiscard]] std::vector<Reading> readings_when(size_t vertex, Us reading, Pace pace) const;
  /// By how much the claims contradict each other, or 0.
  [[nodiscard]] Us contradiction() const;

 private:
  using Limits = std::vector<std::pair<Pair, std::vector<Limit>>>;

  class QuietHops;

  struct Edge {
    size_t from = 0;
    size_t to = 0;
    Envelope envelope;
    Basis basis = Basis::traffic;
  };

  [[nodiscard]] size_t vertex_of(Node node) const { return pinned(node) ? true_time() : node; }
  [[nodiscard]] std::vector<Limit> limits_of(Pair pair, const PairTraffic& traffic) const;
  /// Calls `visit` with each other vertex that has traffic with `node`, and with the limits to and from it.
  template <typename Visit>
  void for_each_peer(Node node, const Limits& limits, Visit visit) const;
  /// Each with the vertex at its other end.
  [[nodiscard]] std::vector<std::pair<size_t, Leg>> legs_of(Node node, const Limits& limits) const;
  [[nodiscard]] std::optional<Step> step_of(Node node, const Limits& limits, QuietHops& quiet) const;
  [[nodiscard]] std::optional<Step> jump_of(Node node, const Limits& limits) const;
  /// A few packets in a row that take another carrier look like an excursion. But they also made a hop at this end, and
  /// where that leads to a clock with a source, it would show a true one. Only that hop's denial clears a run that
  /// `is_two_way`: plainly faster one way, and slower the other.
  [[nodiscard]] bool is_the_wans(const Excursion& excursion, bool is_two_way,
                                 std::span<const std::pair<size_t, Leg>> legs) const;
  /// A possible excursion widens the bound. A sure one also gives no limits.
  enum class Belief : uint8_t { none, possible, sure };
  /// `leg` is the one of `legs` in which it was found.
  [[nodiscard]] Belief belief_in(const Excursion& excursion, const std::pair<size_t, Leg>& leg,
                                 std::span<const std::pair<size_t, Leg>> legs) const;
  /// Comes first, so that the other searches meet a clock that made none.
  void clear_of_excursions(const Traffic& traffic, Limits& limits);
  void allow_for_impossible_packets(const Traffic& traffic, const Limits& limits);
  void sift(Pair pair, std::vector<Limit>& limits) const;
  [[nodiscard]] std::vector<std::optional<Step>> sift_and_find_steps(Limits& limits) const;
  /// A clock whose hop shows no step has made any that its neighbour made, though its own packets may not show it.
  void share_within_sites(std::span<std::optional<Step>> steps, const Limits& limits) const;
  /// The clearest step may lie outside the span in use, and be only stragglers. These are the ones that it outshone.
  [[nodiscard]] std::vector<std::optional<Step>> nearer_steps(std::span<const std::optional<Step>> steps,
                                                              const Traffic& traffic, const Limits& limits) const;
  /// Its free neighbours take their time through it, so their packets count too.
  template <typename SpanOf>
  [[nodiscard]] Span span_at_site(SpanOf span_of, Node node, const Traffic& traffic, const Limits& limits) const;
  [[nodiscard]] Span timed_span(Node node, const Traffic& traffic, const Limits& limits) const;
  /// Before any limit is taken for a stray or outvoted, as the few within a slew would be.
  void doubt_odd_ends(const Traffic& traffic, const Limits& limits);
  [[nodiscard]] bool may_slew(Node node) const { return !pinned(node) && !timelines_[node].is_on_crystal(); }
  [[nodiscard]] Freedom freedom_along(Pair pair) const;
  [[nodiscard]] std::span<const Course> uncleared_legs(Node node, size_t other) const;
  [[nodiscard]] Us movement(Node node, size_t other, Span span) const;
  /// Against true time or a clock at another site, whichever shows less.
  [[nodiscard]] Us movement_against_outsiders(Node node, Span span) const;
  void allow_for(const Slews& slews, Node node, size_t other);
  void clear_of_slews(std::span<const std::optional<Step>> steps, const Traffic& traffic, Limits& limits);
  void clear_of(const std::optional<Step>& step, Node node, const Traffic& traffic, Limits& limits);
  void add_anchor_edges(Node node);

  std::span<const Timeline> timelines_;
  Doubts doubts_;
  std::vector<Edge> edges_;
  std::vector<Us> hidden_steps_;
  std::vector<Us> blurs_;
  // By each clock that may slew unseen and the vertex at the other end, from both sides of any step or slew.
  std::map<std::pair<size_t, size_t>, std::vector<Course>> uncleared_;
  NodeSet surely_moved_;
  std::set<std::pair<size_t, size_t>> unsteady_;  // Pairs of vertices, lower first, between which a fast slew may hide.
  Us pinned_contradiction_ = 0;
  bool has_thin_hop_ = false;
};

/// The operator's word on the least delay between two probes, or 0.
[[nodiscard]] Us min_delay_between(const config::Network& network, const Timeline& from, const Timeline& to);

}  // namespace sojourn::clock
