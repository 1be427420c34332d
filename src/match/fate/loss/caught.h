// Catches a tap that misses packets and does not know it (journal/caught-taps.md).
//
// A later tap sees them, so they are strangers in flows that the tap otherwise sees. A few such are enough to stop it
// vouching, since false loss is the worse error. But slow packets, tunnels and hosts that move leave them too, so the
// reason is `inconclusive` until those are ruled out, and only then `tap_missed_packets`.
#pragma once

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// A tap that is caught vouches for nothing for at least this long on either side.
inline constexpr Time distrust = 1'000'000;

/// The strangers that did not leave while the first stage said that it was blind, if they took as long as most packets.
[[nodiscard]] std::vector<const Unmatched*> unexplained_strangers(const Stretch& stretch, const PacketBalance& balance);

/// A clock that lies puts packets at the hop's end before its start, and the window's last ones then seem strangers.
[[nodiscard]] bool shows_a_lie(const Window& window, const Stretch& hop);

/// A first stage that sees larger packets than the last may have seen a stranger as part of one, before a NIC split it.
class Merging {
 public:
  explicit Merging(const Stretch& stretch);
  [[nodiscard]] bool may_hold(const Unmatched& stranger) const;

 private:
  bool merges_tcp_ = false;
  bool merges_udp_ = false;
};

/// Whether most of the packets that matched are the only ones of their flows.
[[nodiscard]] bool has_mostly_lone_flows(const PacketBalance& balance);

/// When the packets that the first stage of `stretch` seems to have missed passed it, in order. Lone misses count only
/// if they could be like in number to `share_missing` of the packets. The reason is `offload` where the stage may have
/// seen the packet merged into another. The `opposite` direction's balance shows which hosts have moved.
[[nodiscard]] std::vector<Blindness> misses_in(const Window& window, const Stretch& stretch,
                                               const PacketBalance& balance, double share_missing,
                                               const PacketBalance* opposite = nullptr);

/// The same, if they speak for any flow. Flows that went round the stage for a while, or passed it in disguise, do not.
[[nodiscard]] std::vector<Blindness> misses_for_other_lanes(const Window& window, const Stretch& stretch,
                                                            const PacketBalance& balance);

/// When the near stage missed packets of the second unawares, as the far stage's records show. Both must be held.
[[nodiscard]] std::vector<Blindness> misses_at_entry(Window& window);

/// When the far stage missed packets that its site's other stage or a later one saw, on this lane or, by its site's
/// headers, on any other.
[[nodiscard]] std::vector<Blindness> misses_within_site(Window& window, const std::function<double()>& share_missing);

/// All the time for which the taps cannot be trusted. The sparser the misses, the longer it takes to see them end.
[[nodiscard]] std::vector<Blindness> spells_around(std::vector<Blindness> misses);

/// Where to look for the strangers that would catch a stretch's first stage.
[[nodiscard]] SlotRange slots_to_audit(const Window& window, const Stretch& stretch);

/// Whether the far stage has the second's traffic to itself, though its site has another. Every other stage would have
/// to be blind, so its clock is more likely early, and the traffic is yet to begin.
[[nodiscard]] bool is_ahead_of_its_site(Window& window);

}  // namespace sojourn::match
