// Counts the plain packets of one entry by flow.
#pragma once

#include "match/fate/plain.h"

namespace sojourn::match {

/// It keeps its memory from one entry to the next, since most are too small to repay an allocation.
class FlowCounter {
  /// What is known of a flow's packets, in a word that one OR and one addition bring up to date. From the bottom: the
  /// far nodes' remainders by 16, the bits that were 1 in some DSCP, those that were 0, whether some were unwatched,
  /// watched and extra, and the count.
  using Census = uint64_t;
  static constexpr unsigned ones_shift = 16;
  static constexpr unsigned zeros_shift = ones_shift + 6;
  static constexpr unsigned unwatched_shift = zeros_shift + 6;
  static constexpr unsigned extra_shift = unwatched_shift + 2;
  static constexpr unsigned count_shift = 32;
  static_assert(extra_shift < count_shift);

 public:
  /// What a trip adds to its flow's census. Never 0.
  [[gnu::always_inline]] static uint64_t marks_of(const PlainTrip& trip) {
    const uint32_t remainder = static_cast<uint32_t>(trip.arrived().node()) % ones_shift;
    return 1U << remainder | trip.dscp() << ones_shift | (trip.dscp() ^ 63) << zeros_shift |
           (1 + trip.is_watched()) << unwatched_shift | uint64_t{trip.is_extra()} << extra_shift;
  }

  /// A loop may work on a copy, which stays in registers, and assign it back.
  class Pen {
   public:
    /// A flow is new at every fourth packet or so, which no branch could predict.
    [[gnu::always_inline]] void count(const PlainTrip& trip, uint64_t marks) {
      const MarkedFlow key = trip.key();
      if (trip.has_copies()) duplicates_[key.id()] += trip.copies();
      const Census census = censuses_[key.id()];
      *next_key_ = key;
      next_key_ += census == 0 ? 1 : 0;
      censuses_[key.id()] = (census | marks) + (Census{1} << count_shift);
    }

   private:
    friend FlowCounter;
    Census* censuses_ = nullptr;
    uint32_t* duplicates_ = nullptr;
    MarkedFlow* next_key_ = nullptr;
  };

  /// For no more than `trips` trips, whose keys are below `keys`.
  [[nodiscard]] Pen begin(size_t keys, size_t trips);
  /// Sets the entry's flows and `to`. `trips` are those that were counted, and `far` the stage that they went to.
  /// A flow's key stays its id, but each further DSCP of it gets a new one, in the entry and in the trips.
  void finish(const Pen& pen, std::span<PlainTrip> trips, NodeSet far, PlainEntry& entry);

 private:
  void list_each_dscp(std::span<PlainTrip> trips, NodeSet far, PlainEntry& entry);
  bool list_flows(const Pen& pen, NodeSet far, PlainEntry& entry);

  // By key. All zeros between entries.
  std::vector<Census> censuses_;
  std::vector<uint32_t> duplicates_;

  std::vector<MarkedFlow> keys_;  // In order of first use.
};

}  // namespace sojourn::match
