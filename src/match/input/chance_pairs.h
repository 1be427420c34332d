// Keeps false pairs rare where a firewall renumbers packets, though as few as 32 bits of a digest survive that
// (docs/nat.md#false-matches).
//
// Each missing packet has a small chance to pass for each orphan with one of its ends. Those chances are ranked by how
// far the delay would be from that of the previous arrival, and only as many are taken as a budget allows. A true pair
// nearly always ranks first. A slow one does not, so pairs within one flow, which have few rivals, are also ranked
// apart.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "match/input/lookalikes.h"

namespace sojourn::match {

class ChancePairs {
 public:
  /// `pairs` are all that were proposed, and `loose` the looks that are left over. All must outlive it.
  ChancePairs(std::span<const LookPair> pairs, std::span<const Look* const> loose, uint8_t even_bits);

  /// The `budget` is of false pairs to expect, in units of 2^-46.
  [[nodiscard]] bool allows(size_t pair, double budget) const;

 private:
  /// Delays fit equally well if their distances from the usual one have the same bit width.
  static constexpr int fits = 32;

  /// The loose looks with one end, or of one flow. Times are in order.
  struct Rivals {
    std::vector<Time> missing;
    std::vector<Time> orphans;  ///< When each would have left at the usual delay.
    double chance = 0;          ///< The highest that any has.
  };
  struct Ranking {
    boost::unordered_flat_map<uint64_t, Rivals> rivals;
    std::array<double, fits> among_loose{};  ///< Their chances by fit, with all better ones.

    void add_up();
  };
  struct Arrival {
    Node node = 0;
    Time at = 0;
    Time delay = 0;
    uint32_t pair = 0;

    auto operator<=>(const Arrival&) const = default;
  };

  /// The false pairs to expect, if all were taken whose delays fit as well as this one's.
  [[nodiscard]] double as_likely_as(size_t pair, const Ranking& ranking, auto names_of) const;
  [[nodiscard]] double chance_of(const Look& look) const;
  /// That of the last arrival before `before` or else the first from `after` on, if it came by that probe.
  [[nodiscard]] Time usual_delay(Node node, size_t before, size_t after) const;
  void add_loose(const Look& look);

  std::span<const LookPair> pairs_;
  uint8_t even_bits_;
  std::vector<Arrival> arrivals_;   // In order.
  std::vector<Time> usual_delays_;  // By pair.
  Ranking by_end_;
  Ranking by_flow_;
};

}  // namespace sojourn::match
