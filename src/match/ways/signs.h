// Reads what taps remember of a multicast group: its last leave, join and arrival (batch::Membership).
//
// The verdict must have required every tap that it names here.
#pragma once

#include "match/input/window.h"

namespace sojourn::match {

/// PIM forgets a join that is not repeated for this long.
inline constexpr Time life_of_a_join = 210'000'000;

/// Times are on the axis.
struct Signs {
  std::vector<Time> leaves;
  std::vector<Time> joins;
  std::vector<Time> arrivals;
  uint8_t hop_limit = 0;  ///< Of a channel's last arrival, or else 0.
  struct {
    uint8_t least = 0;
    uint8_t most = 0;
  } hop_limits;  ///< Of all the arrivals that the window lists.

  /// 0 for never.
  [[nodiscard]] Time last_arrival() const;
  [[nodiscard]] Time last_arrival_by(Time until) const;
  [[nodiscard]] Time last_wanted() const;
  /// Of those that the window lists. INT64_MAX for never.
  [[nodiscard]] Time first_arrival() const;
  /// Whether a leave applies to a packet that was sent then.
  [[nodiscard]] bool had_left(Time sent, Time slack) const;
  /// Whether a join does.
  [[nodiscard]] bool had_joined(Time sent, Time slack) const;
  /// By the order of the signs alone, with no time allowed for a message to take effect.
  [[nodiscard]] bool was_wanted(Time sent, Time slack) const;
};

/// Those of all its sources together. Arrivals count only at the taps of `arrivals_at`.
[[nodiscard]] Signs signs_of_group(const Window& window, const Address& group, NodeSet taps,
                                   NodeSet arrivals_at = ~NodeSet{0});

/// A channel is what one site sends to a group. Messages about all sources count for each.
[[nodiscard]] Signs signs_of_channel(const Window& window, const Address& group, config::SiteId source, Node tap);

/// Those of one host's packets to a group. A tap lists them only if it has seen that sender refused. For one that
/// it has never seen joined or arriving, they are those of all that the hosts did not name.
[[nodiscard]] Signs signs_of_sender(const Window& window, const FlowKey& flow, Node tap);

/// The same from among its channels, where it has those of every sender. Unset if the tap may have left some out.
[[nodiscard]] std::optional<Signs> signs_of_senders_channel(const Window& window, const FlowKey& flow, Node tap);

/// For a group that has stopped arriving: the receiver's hand-offs on idle circuits whose signs may say why. After a
/// router's prune, that leaves those that a hub feeds, which are idle too if the group was lost before the hub. After
/// the hosts' leave it leaves none. This requires the taps in use.
[[nodiscard]] NodeSet standbys_to_hear(Window& window, const Address& group);

/// Those that have no batch in the window, and so list no sign of what they take or have left.
[[nodiscard]] NodeSet absent_among(const Window& window, NodeSet taps);

/// Channels take turns where a batch has no room for all. Unless this holds, one that has no sign may yet be wanted.
[[nodiscard]] bool lists_every_channel(const Window& window, Node tap, SlotRange slots);

}  // namespace sojourn::match
