// Sets apart the steps of plain journeys, which go the way of other segments' plain packets (fate/plain.h). Only the
// rest are traced one by one.
#pragma once

#include "match/fate/patience.h"
#include "match/legs/steps.h"

namespace sojourn::match {

class Sieve {
 public:
  Sieve(const Route& route, const Window& window, Itinerary& itinerary, const WanOutcomes& outcomes, Steps& steps)
      : route_(route), window_(window), itinerary_(itinerary), outcomes_(outcomes), steps_(steps) {}

  /// Adds the second's plain steps, and gives its other packets.
  [[nodiscard]] std::vector<GroupPair> add_plain_steps();
  /// Adds the later steps that may have overtaken one of the second's, which must all have been added.
  void add_pursuers();

 private:
  using ByEntrance = std::vector<std::vector<PairedPacket>>;
  struct Plain {
    const Group* group = nullptr;  // At the ends.
    Stops stops;
    bool is_kept = false;  // By shedding.
    std::optional<bool> is_delivered;
  };

  [[nodiscard]] Plain* find_plain(GroupPair groups);
  [[nodiscard]] std::vector<GroupPair> sift(SlotRange seen_in, const auto& takes);
  [[nodiscard]] bool is_delivered_plainly(const Group& group, const Stops& stops);
  void list(Role role, PairedPacket step);
  [[nodiscard]] std::vector<GroupPair> list_plain_steps();
  void teach_customs(std::span<const GroupPair> others);
  void hand_over(Role role);

  const Route& route_;
  const Window& window_;
  Itinerary& itinerary_;
  const WanOutcomes& outcomes_;
  Steps& steps_;
  Patience patience_{window_};
  DelayRange timely_{-window_.slack, patience_.longest_timely_delay()};
  Plain latest_;
  std::vector<Plain> passers_;
  boost::unordered_flat_map<const Group*, size_t> by_passing_group_;
  std::array<ByEntrance, 2> lists_;                          // By role.
  boost::unordered_flat_set<uint64_t> datagrams_;            // The keys of the packets that have later fragments.
  std::optional<std::pair<Second, const WanOutcome*>> wan_;  // The last that was asked for.
};

}  // namespace sojourn::match
