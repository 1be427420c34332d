// The steps of a multicast packet on its way to one receiver (docs/routes.md#a-receivers-way).
//
// Its sightings include the copies for other receivers. So the ways are listed for each copy that arrived, and for each
// that `wan` found owed and missing, and only what a copy's ways share is booked. Identical packets cannot be sorted
// into ways at all, and their sightings are repeats.
#pragma once

#include "match/legs/datagrams.h"
#include "match/legs/shared_steps.h"

namespace sojourn::match {

class GroupFollower {
 public:
  GroupFollower(Window& window, Itinerary& itinerary, const WanOutcomes& outcomes, Steps& steps, StepBook& book,
                DatagramFollower& datagrams)
      : window_(window),
        itinerary_(itinerary),
        outcomes_(outcomes),
        steps_(steps),
        book_(book),
        datagrams_(datagrams) {}

  void follow(const Burst& burst);

 private:
  /// What `wan` found of a burst.
  struct Heard {
    boost::container::small_vector<const Ruling*, 2> rulings;
    bool is_pending = false;
  };
  /// One that arrived, or was owed.
  struct OwnCopy {
    Burst burst;
    std::optional<Packet> ruling;
    std::optional<Node> left_by;  // As `wan` has it, if it has several copies to tell apart.
    bool may_be_anothers = false;
  };
  using OwnCopies = boost::container::small_vector<OwnCopy, 1>;

  [[nodiscard]] Heard hear(const Burst& burst);
  [[nodiscard]] bool may_be_several(const Burst& burst, const Heard& heard);
  [[nodiscard]] const Blindness* hiding_a_twin(const Burst& burst, const Heard& heard);
  [[nodiscard]] bool is_owed(const Burst& burst, const Heard& heard);
  [[nodiscard]] OwnCopies arrivals_of(const Burst& burst, const Heard& heard) const;
  void add_missing_copies(const Burst& burst, const Heard& heard, OwnCopies& copies) const;
  [[nodiscard]] PossibleWays ways_of(const OwnCopy& copy);
  void follow(const OwnCopies& copies);
  void add_second_copies(const Burst& burst);
  [[nodiscard]] bool is_torn_datagram(const OwnCopy& copy);
  void follow_torn(const OwnCopy& copy, Journey journey);
  void add_repeats(const Burst& burst, const Heard& heard, const Blindness& why);

  Window& window_;
  Itinerary& itinerary_;
  const Route& route_ = itinerary_.route();
  const WanOutcomes& outcomes_;
  Steps& steps_;
  StepBook& book_;
  DatagramFollower& datagrams_;
};

}  // namespace sojourn::match
