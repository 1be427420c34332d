// The chains of hand-offs by which the network file lets a packet go from a path's source to its destination.
#pragma once

#include "match/input/route.h"

namespace sojourn::match {

/// Null if the file lists the group in none.
[[nodiscard]] const config::Multicast* table_of(const config::Network& network, const Address& group);

/// Null if the table's `fed_by` leaves that receiver out.
[[nodiscard]] const config::Multicast::Feed* feed_of(const config::Multicast& table, config::SiteId receiver);

[[nodiscard]] bool is_multicast(const Route& route, FlowId flow);

/// Whether the file lets the route's destination pass the flow's group on to some other receiver.
[[nodiscard]] bool may_pass_on(const Route& route, FlowId flow);
/// Whether the flow's group has a receiver that is neither end of the route.
[[nodiscard]] bool has_other_receivers(const Route& route, FlowId flow);

/// Whether the tap's site is the source of, or on the way to, some such receiver.
[[nodiscard]] bool may_feed_other_receivers(const Route& route, FlowId flow, Node tap);
/// Whether the tap's site is itself such a receiver.
[[nodiscard]] bool is_at_a_receiver(const Route& route, FlowId flow, Node tap);

/// Those of these exits whose carrier and circuit also lead to a site that is neither end of the route.
[[nodiscard]] NodeSet leading_elsewhere(const Route& route, NodeSet exits);

/// A stage's probes, with those of idle circuits that the path could use.
[[nodiscard]] NodeSet with_standbys(const Route& route, Stage stage);

/// The source's and the hubs' hand-offs from which a packet can come to one of `entries`: by circuit or by carrier. If
/// an entry has none such, two carriers must meet on the way, and any may feed it.
[[nodiscard]] NodeSet feeders_of(const Route& route, NodeSet entries);

/// The same, less those of the sites from which the `fed_by` of the flow's group says that it does not come.
[[nodiscard]] NodeSet feeders_of(const Route& route, FlowId flow, NodeSet entries);

/// Whether a hand-off's circuit joins its site to just one other.
[[nodiscard]] bool has_two_ends(const Route& route, Node tap);

/// The destination's hand-offs on a circuit that leads from `exit` to no other site.
[[nodiscard]] NodeSet sole_ends_of(const Route& route, Node exit);

}  // namespace sojourn::match
