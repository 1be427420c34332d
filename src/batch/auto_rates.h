// Chooses each flow's rate under `one_in = "auto"` (docs/rates.md, journal/automatic-rates.md).
//
// Every flow may have the same number of samples a second, and that number is as high as the budget allows. So slow
// flows are kept whole, and only faster ones are thinned. But a path's row is an even sample at the rate of its
// sparsest flow, so part of the budget sets a rate for each direction that no flow goes below.
//
// Two ends compare a flow at the lowest rate that either had within seconds, so every wobble wastes samples. Rates
// therefore follow paces that are averaged over seconds. They never depend on a digest, which keeps estimates unbiased.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "batch/shared_cores.h"
#include "batch/thinning.h"

namespace sojourn::batch {

/// The size that automatic rates aim at for a batch.
[[nodiscard]] size_t aimed_bytes(size_t budget_bytes);
/// The budget to give them while reports wait to be sent, so that they leave room for those.
[[nodiscard]] size_t budget_when_behind(size_t budget_bytes);

/// Serves one probe, slot after slot.
class AutoRates {
 public:
  using Way = Filing;
  /// Packets a second, as a logarithm (auto_rates.cpp).
  using Level = int;
  static constexpr Level highest_level = 1 << 20;

  /// As in Slice.
  struct Rates {
    uint8_t shed_bits = 0;
    uint8_t watch_shed_bits = 0;
    std::array<ThinnedFlows, 2> thinned;
    std::vector<uint32_t> shared_cores;

    bool operator==(const Rates&) const = default;
  };

  struct Choice {
    std::vector<packet::Sample> kept;
    std::vector<bool> is_watched;  ///< For each of those.
    std::vector<bool> may_repeat;  ///< The same: an earlier slot would have left out its twin.
    /// Among them are those with the smallest digests in each direction, enough for any batch's hop samples.
    std::vector<const packet::Sample*> smallest_left_out;
    std::vector<packet::FragmentFrame> fragments;  ///< Only those of kept samples have a digest.
    std::map<Way, Rates> rates;                    ///< Of the directions in which any flow is thinned.
    Rates common;                                  ///< No direction has denser ones, so a header may state them.
  };

  /// `samples` are all of a slot's packets, but for what TorrentGate took. The choice is valid until the next call.
  [[nodiscard]] const Choice& choose(std::span<const packet::Sample> samples,
                                     std::span<const packet::FragmentFrame> fragments,
                                     const config::NetworkPtr& network, size_t budget_bytes, Thinning thinning);
  /// What the batch that was made of the last choice takes to send.
  void note_size(size_t bytes);

 private:
  /// Counts packets over the last few seconds.
  class Pace {
   public:
    /// Returns the pace.
    Level add(uint32_t packets, uint32_t slot);
    [[nodiscard]] bool is_new() const { return slots_ == 0; }

   private:
    float packets_ = 0;  // Both fade.
    float slots_ = 0;
    uint32_t last_slot_ = 0;
  };

  struct Lane {
    Way way;
    Pace all;
    double busy_share = 0;  ///< Of the last few slots.
    // Of this slot.
    uint32_t packets = 0;
    std::array<uint32_t, 2> new_flows{};  ///< Unwatched, and watched.
    Level pace = 0;
    std::array<Level, 2> default_pace{};  ///< The pace that no flow counts as slower than.
  };

  /// A flow with packets in this slot.
  struct Flow {
    uint64_t hash = 0;
    uint32_t lane = 0;
    uint32_t packets = 0;
    Level pace = 0;
    std::optional<uint8_t> watch_bits;  ///< If it is watched: how far its watch lets it be thinned.
    bool is_new = false;
    uint8_t gate_bits = 0;  ///< The most that TorrentGate gave it.
    uint8_t shed_bits = 0;
    uint8_t earlier_bits = 0;  ///< The most that it had within the loss wait.
    SharedCores::Streak streak;
  };

  struct Memory {
    Pace pace;
    std::optional<uint8_t> watch_bits;
    std::array<uint8_t, 2> most_bits{};  ///< In this stretch of a loss wait's length, and in the one before.
    SharedCores::Streak streak;
    uint32_t slot = 0;
    uint32_t index = 0;  ///< Among the flows of that slot.
  };

  /// The samples a second that each may have.
  struct Allowances {
    Level lane = highest_level;
    Level watched_flow = highest_level;
    Level flow = highest_level;
  };

  void count(std::span<const packet::Sample> samples);
  uint32_t open_flow(const packet::Sample& sample);
  void measure_paces();
  void forget_idle_flows();
  void pool_lanes();
  [[nodiscard]] bool can_keep_all() const;
  void share_out(Thinning thinning);
  void thin(std::span<const packet::Sample> samples);
  void thin(std::span<const packet::FragmentFrame> fragments);
  void state_rates();

  [[nodiscard]] static int default_bits(const Lane& lane, bool is_watched, const Allowances& allowed);
  [[nodiscard]] int shed_bits(const Flow& flow, const Allowances& allowed) const;
  /// The bits that this slot's flows can be expected to take.
  [[nodiscard]] double cost(const Allowances& allowed, bool watched_only = false) const;

  config::NetworkPtr network_;
  uint32_t slot_ = 0;
  uint32_t busy_slots_ = 0;  // In a row.
  boost::unordered_flat_map<std::pair<uint64_t, Way>, Memory> memories_;
  std::map<Way, uint32_t> lane_numbers_;
  std::vector<Lane> lanes_;
  std::vector<Flow> flows_;
  std::vector<uint32_t> flow_of_;  // For each sample.
  Level fastest_ = 0;              // At this allowance nothing is thinned.
  bool is_pooled_ = false;         // Directions are too many to have rates of their own.
  double busy_lanes_ = 0;          // In a slot, on average.
  Level pooled_pace_ = 0;
  Allowances allowed_;
  double limit_bits_ = 0;
  double budget_bits_ = 0;  // The part of that which is aimed at.
  double debt_bits_ = 0;
  double expected_bits_ = 0;
  double other_bits_ = 0;  // What batches have lately taken beyond that.
  SharedCores shared_cores_;
  Choice choice_;
};

}  // namespace sojourn::batch
