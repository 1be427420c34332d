// How a stage's taps treat ordinary packets, which tells their copies from identical packets.
#pragma once

#include "match/fate/twins/trailing.h"

namespace sojourn::match {

/// A tap that doubles a packet, or two probes of a stage that both see it, do so within this time.
inline constexpr Time side_by_side = 5000;

/// If so, they are two packets that differ beyond the hashed bytes.
inline bool checks_differ(const Sighting& a, const Sighting& b) {
  // A probe that keeps only the head of a datagram with no checksum gives 0.
  if (a.node != b.node && (a.check == 0 || b.check == 0)) return false;
  return a.has_check && b.has_check && a.check != b.check;
}

/// How long after one probe another saw the same bytes, on the axis.
struct Lag {
  NodeSet nodes = 0;
  Time time = 0;

  Lag(const Sighting& a, const Sighting& b)
      : nodes(only(a.node) | only(b.node)), time(a.node < b.node ? b.at() - a.at() : a.at() - b.at()) {}
  [[nodiscard]] bool agrees_with(const Lag& other) const {
    return nodes == other.nodes && std::abs(time - other.time) <= in_micros(batch::fold_window);
  }
};

struct Habits {
  ExtraFrames copies{};  ///< How many each probe makes of every packet.
  NodeSet lapping = 0;   ///< Half of these probes' frames have a lower hop limit, and are known for copies by that.
  NodeSet falling = 0;   ///< These probes see most packets again with a lower hop limit.
  /// Behind the WAN, twins may have come by ways of unequal length. So a fall shows a copy only at those probes, and
  /// only one for each packet.
  bool laps_once = false;
  Time copy_gap = 0;      ///< They follow their packets no later than this.
  bool mirrored = false;  ///< Packets often pass more than one of its probes.
  Time spread = 0;        ///< Two probes' sightings of one packet are no further apart.
  Time mirror_gap = 0;    ///< The same, as far as mirrored packets show.
  /// Sightings further apart than this may well be a packet and its retransmission. Unset if the clocks cannot tell.
  std::optional<Time> at_once;
  /// Loose clocks hide how far apart two probes saw the same bytes. But that time is steady for mirror images, and
  /// scattered for twins. These are the steady ones.
  std::vector<Lag> lags;
  NodeSet trailing = 0;  ///< These probes' copies come later than copy_gap, as `trails` says.
  ByNode<Trailing> trails;

  /// For sightings within mirror_gap: whether those of mirrored packets are otherwise.
  [[nodiscard]] bool is_unusual(const Lag& lag) const {
    return std::ranges::count(lags, lag.nodes, &Lag::nodes) > 0 &&
           std::ranges::none_of(lags, [&](const Lag& usual) { return usual.agrees_with(lag); });
  }
};

/// A group's sightings, less those that are one packet's copies at a tap whose copies trail.
[[nodiscard]] Crowd without_trails(std::span<const Sighting> sightings, const Habits& habits);

/// By the counts in the probe's headers.
[[nodiscard]] bool doubles_other_lanes(const Window& window, Node node);

/// Whether nearly all of these probes' records have copies, on all their lanes. A slot's edge may split one off.
[[nodiscard]] bool copies_every_frame(const Window& window, NodeSet nodes, uint64_t fewest);

/// Earlier stages are required if the probes seem to mirror each other, on thin or mixed evidence.
[[nodiscard]] Habits habits_of(Window& window, Stage stage, const NodeSet& may_trail);

}  // namespace sojourn::match
