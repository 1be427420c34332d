// Finds what `wan` made of a burst's departures: how many packets they were, and which arrival is each one's.
#pragma once

#include "match/legs/datagrams.h"
#include "match/legs/step_book.h"

namespace sojourn::match {

/// A packet as `wan` counted it.
struct RuledSender {
  Visit sent;
  std::optional<Visit> arrival;
  Packet ruling;
};
using RuledSenders = boost::container::small_vector<RuledSender, 1>;

class SenderFinder {
 public:
  SenderFinder(const Route& route, const Window& window, const WanOutcomes& outcomes, Steps& steps,
               const StepBook& book, DatagramFollower& datagrams)
      : route_(route), window_(window), outcomes_(outcomes), steps_(steps), book_(book), datagrams_(datagrams) {}

  /// Empty if the source's taps did not see it, or took it for a copy.
  [[nodiscard]] RuledSenders senders_of(const Burst& burst);

 private:
  static void doubt_stand_ins(const Burst& burst, RuledSenders& senders);
  static void add_thinned_twins(const Burst& burst, RuledSenders& senders);
  [[nodiscard]] bool arrived_translated(const Burst& burst);
  void take_swapped_arrival(const Burst& burst, RuledSender& sender);
  void add_if_plain(const Burst& burst, const Visit& sent, const WanOutcome& wan, RuledSenders& senders) const;
  static void add_copies(const Burst& burst, RuledSender& sender);

  const Route& route_;
  const Window& window_;
  const WanOutcomes& outcomes_;
  Steps& steps_;
  const StepBook& book_;
  DatagramFollower& datagrams_;
  std::optional<std::set<uint32_t>> arrived_cores_;
};

}  // namespace sojourn::match
