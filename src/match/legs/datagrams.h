// The steps of a datagram that went in fragments, of which each step may drop some and pass the rest on.
#pragma once

#include "match/legs/step_book.h"

namespace sojourn::match {

class DatagramFollower {
 public:
  DatagramFollower(const Route& route, Window& window, Itinerary& itinerary, StepBook& book)
      : route_(route), window_(window), itinerary_(itinerary), book_(book) {}

  /// For one that did not arrive whole. It is lost on each step that drops a fragment of it, and what is left goes on
  /// as a packet of its own.
  void follow(const Burst& burst, const Journey& journey, const Packet& ruling);
  /// For one that a hub saw. The last leg may itself have cut it into fragments.
  [[nodiscard]] bool arrives_torn(const Burst& burst, const Visit& arrival);

 private:
  const Route& route_;
  Window& window_;
  Itinerary& itinerary_;
  StepBook& book_;
  std::optional<Fragments> fragments_;  // Of the path's ends.
};

}  // namespace sojourn::match
