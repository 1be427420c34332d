// Compares the hop samples of a site's edges and hand-offs. They come from all of the site's lanes and lie in headers,
// which every verdict holds, so a tap that busy lanes show up is caught on the thin ones too.
#pragma once

#include "match/input/window.h"

namespace sojourn::match {

/// A leak takes no notice of flows. So where `share` of all packets are of flows that are seen to pass a tap, about
/// that share of its `misses` are too. Whether only `found` are, far fewer: they are then other traffic.
[[nodiscard]] constexpr bool spares_known_flows(size_t misses, size_t found, double share) {
  // Chance leaves none, where so many are expected, once in 400 times.
  constexpr size_t telling = 6;
  return static_cast<double>(misses) * share >= static_cast<double>(telling + 4 * found);
}

/// A leak also spares most packets of the flows that it hits. Flows that go round a tap for a while, in a tunnel or
/// behind a NAT, have none pass it meanwhile, though they do at other times.
class Absence {
 public:
  /// Of the packets that the tap lacks.
  Absence(Time first, Time last) : first_(first), last_(last) {}

  /// Call with each packet that passed it, and whether its flow has any of those.
  void add(Time at, bool is_hit) { ++passed_[first_ < at && at < last_ ? 1 : 0][is_hit ? 1 : 0]; }
  /// Call with each packet that it saw and the other stage did not.
  void add_missing(Time at) { ++missing_[first_ <= at && at <= last_ ? 1 : 0]; }
  [[nodiscard]] bool is_of_whole_flows() const {
    const auto& [otherwise, meanwhile] = passed_;
    return spares_known_flows(otherwise[1], meanwhile[1],
                              static_cast<double>(meanwhile[0]) / static_cast<double>(otherwise[0] + 1));
  }
  /// Whether the missing packets may be `lacked` ones in disguise: about as many, and rare at other times.
  [[nodiscard]] bool is_disguised(size_t lacked) const {
    constexpr size_t contrast = 3;
    const auto& [otherwise, meanwhile] = passed_;
    return is_of_whole_flows() && 2 * missing_[1] >= lacked &&
           contrast * missing_[0] * (meanwhile[0] + 1) <= missing_[1] * (otherwise[0] + 1);
  }

 private:
  Time first_;
  Time last_;
  std::array<std::array<size_t, 2>, 2> passed_{};
  std::array<size_t, 2> missing_{};
};

/// When the packets passed that a stage lacks, and its site's other stage has. A tunnel, a load balancer or a
/// firewall's own answers leave such packets too, but not in flows that pass both.
struct HopAudit {
  std::vector<Blindness> misses;     ///< In such flows.
  std::vector<Blindness> suspected;  ///< In others, though they may be a leak's.
  /// Of the other stage's packets, those that the stage lacks over the whole window. 0 if they are too few to matter.
  double share_lacked = 0;
};

/// Both stages must be held for the window.
[[nodiscard]] HopAudit audit_hops(const Window& window, Stage stage, Stage sibling);

}  // namespace sojourn::match
