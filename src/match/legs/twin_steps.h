// The steps of identical packets that passed a hub together. Their sightings cannot be told apart, so each side of
// each hub is counted by its frames, and those that may be copies are repeats.
#pragma once

#include "match/legs/sender_finder.h"

namespace sojourn::match {

class TwinSteps {
 public:
  TwinSteps(const Route& route, const Window& window, Itinerary& itinerary, StepBook& book)
      : route_(route), window_(window), itinerary_(itinerary), book_(book) {}

  /// Identical packets that were under way together. If they all arrived, each step delivered those that took it.
  void follow(const Burst& burst, const RuledSenders& senders);
  [[nodiscard]] bool makes_copies(Node node) const;
  /// Whether one site saw the bytes twice with the same hop limit, more than `gap` apart.
  [[nodiscard]] bool has_copies_apart(const Journey& visits, Time gap) const;
  /// Taps that see each other's frames do so at once.
  [[nodiscard]] bool may_have_gone_two_ways(const Burst& burst) const;
  /// Whether a copy on another carrier may have left while that carrier's tap was blind.
  bool has_an_unseen_copy(const Burst& burst);
  /// The sightings of twins at each side of each site on the way, with their roles. `journey` has them all as one.
  [[nodiscard]] std::vector<Journey> sides_of(const Burst& burst, const Journey& journey) const;
  /// The first so many of one side's frames are `packets`, and the rest are repeats.
  void add_frames(const Burst& burst, const Journey& side, ptrdiff_t packets, bool are_delivered);

 private:
  bool add_lone_transit(const Burst& twins, const Journey& side, std::span<const Journey> sides);
  bool add_lone_drop(const Burst& twins, const Journey& side, const RuledSenders& senders);
  [[nodiscard]] bool came_once_to_a_sound_hub(const Burst& twins, const Journey& side) const;
  [[nodiscard]] bool has_two_views(const Burst& twins, const Journey& side) const;
  [[nodiscard]] bool left_by_its_carrier(const Burst& burst, const Visit& seen) const;
  [[nodiscard]] static bool passes_several_taps(const Burst& burst, NodeSet site);

  const Route& route_;
  const Window& window_;
  Itinerary& itinerary_;
  StepBook& book_;
};

}  // namespace sojourn::match
