// Packets that are sent over several named carriers at once. In `wan` each copy counts under its own carrier.
//
// The network file says which taps are on which circuit. But taps that see each other's frames also show one packet on
// two carriers, and its copy on the second must then be neither counted nor called lost. Other packets tell which it
// is.
#pragma once

#include <list>

#include "match/fate/packet.h"

namespace sojourn::match {

/// A group that holds only one carrier's sightings at the segment's stages, and none at later ones.
struct Share {
  Group group{};
  std::array<Crowd, 2> crowds;
  /// What the far stage's silence about it means. Its arrival may not be recognisable as its own.
  Fate if_unseen = Fate::missing;
};

class Carriers {
 public:
  explicit Carriers(const Window& window);

  /// Appends a share for each carrier by which the group left. False if it is to be followed whole.
  bool split(const Group& group, std::list<Share>& shares);

 private:
  /// A bit for each carrier: that of its first near probe.
  using Set = NodeSet;
  enum class Taps : uint8_t { separate, overlapping, unclear };
  struct Votes;

  [[nodiscard]] Set carriers_of(std::span<const Sighting> sightings) const;
  [[nodiscard]] Taps survey();
  void vote(bool forward, Votes& votes) const;
  void add_share(const Group& group, Set carrier, Fate if_unseen, std::list<Share>& shares) const;

  const Window& window_;
  std::array<Set, node_count> carrier_of_{};  // 0 for a probe that is on none of them.
  Set unmatched_ = 0;                         // No far probe has their names.
  std::optional<Taps> taps_;
  Set exclusive_ = 0;
};

}  // namespace sojourn::match
