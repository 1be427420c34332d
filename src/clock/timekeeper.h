// From a consistent graph to the stopwatch and the bound of one pair of probes.
#pragma once

#include <forward_list>

#include "clock/solver.h"
#include "clock/suspects.h"

namespace sojourn::clock {

struct Timed {
  PairBound bound;
  Stopwatch stopwatch;
};

/// All that it is given must outlive it, and it must outlive its stopwatches.
class Timekeeper {
 public:
  Timekeeper(const config::Network& network, std::span<const Timeline> timelines, const Traffic& traffic,
             const Consistent& solved)
      : network_(network), timelines_(timelines), traffic_(traffic), solved_(solved) {}

  [[nodiscard]] Timed time(Node from, Node to);

 private:
  /// The packets that a bound must cover, on the two probes' own clocks.
  struct Passage {
    Span departures;
    Span leads;

    [[nodiscard]] Span arrivals() const { return {departures.low + leads.low, departures.high + leads.high}; }
  };

  /// Both ends placed on one clock.
  struct Method {
    const Placement* departure = nullptr;
    const Placement* arrival = nullptr;
    Us scale_error = 0;  ///< From measuring the delay on a crystal, and not on true time.
    Us scale_wobble = 0;
    Us movement = 0;  ///< Of the two clocks against each other, if one may slew unseen.
    Us unseen_step = 0;

    [[nodiscard]] Us error() const;
    [[nodiscard]] Us wobble() const;
  };

  [[nodiscard]] Passage passage_of(Node from, Node to) const;
  [[nodiscard]] Placement place_on(size_t vertex, Node node, Span span) const;
  [[nodiscard]] const Placement* place_on_true_time(Node node, const Placement& direct, Span span);
  [[nodiscard]] bool is_far_from_true_time(Node node, Span span) const;
  [[nodiscard]] Method on_arrival_clock(Node from, Node to, const Passage& passage);
  [[nodiscard]] Us movement_of(Node node, Node other, Span span) const;
  void allow_for_slews(Method& method, Node from, Node to, bool is_site_adrift) const;
  [[nodiscard]] Us step_between_pairs(Node from, Node to) const;
  [[nodiscard]] Us variation_error_of(const Method& method, Node from, Node to) const;
  void confine(Stopwatch& stopwatch, Node from, Node to, const Passage& passage) const;
  const Placement* keep(Placement placement) { return &placements_.emplace_front(std::move(placement)); }

  const config::Network& network_;
  std::span<const Timeline> timelines_;
  const Traffic& traffic_;
  const Consistent& solved_;
  std::forward_list<Placement> placements_;
};

}  // namespace sojourn::clock
