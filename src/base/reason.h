#pragma once

#include <boost/describe/enum.hpp>
#include <boost/describe/enum_to_string.hpp>
#include <cstdint>

namespace sojourn {

/// Why something is unknown. The names appear in rows, and the numbers in stored data: add only at the end.
// clang-format off
BOOST_DEFINE_FIXED_ENUM_CLASS(Reason, uint8_t,
    capture_drops,      // The ring, the NIC or the capture file's writer dropped frames.
    link_down,
    offload,            // The tap saw merged frames that never crossed the wire.
    frames_cut_short,
    not_capturing,      // Before the first frame, after the last, or between two runs.
    spool_lost,
    clock_step,
    tap_silent,         // A busy tap fell wholly silent.
    over_budget,
    retired,
    never_reported,     // Six hours of waiting passed.
    settings_differ,
    tap_missed_packets, // A later stage saw packets that this stage did not.
    packets_rewritten,
    clock_uncertain,
    identical_packets,
    frames_unreadable,  // The tap saw frames under a tag, link type or tunnel that it cannot read.
    ttl_expired,        // It left with so few hops to live that it may have expired on the way, as in a traceroute.
    address_moved,      // Its destination answers from somewhere other than its site in the network file.
    inconclusive,       // It may have passed in disguise or ended at a router, and too little was seen to say.
    left_group,         // Its receiver had left the multicast group.
    unlisted_tunnel,    // A tunnel to an address of no site could have carried it.
    way_unknown,        // More than one way through the hubs fits it.
    never_joined,       // No tap of its receiver has seen it join the multicast group, or get it.
    default_route)      // Only a default route among the prefixes puts its destination at that site.
// clang-format on

inline const char* name_of(Reason reason) { return boost::describe::enum_to_string(reason, "unknown"); }

}  // namespace sojourn
