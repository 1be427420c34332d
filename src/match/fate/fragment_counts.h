// A row counts datagrams, but a carrier's limit is on IP packets. These counts lead from the one to the other.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/follow.h"
#include "match/fate/lone.h"

namespace sojourn::match {

/// The flows whose datagrams are cut up on the way, and then never match. A first fragment that is shorter than the
/// hashed bytes has another digest than its datagram.
[[nodiscard]] boost::unordered_flat_set<FlowKey> flows_cut_short(const Stretch& stretch);

/// `others` are the groups of the second that are not plain.
[[nodiscard]] std::vector<PlainFragments> fragments_of_plain_packets(const Window& window, const Shedding& shedding,
                                                                     std::span<const Group* const> others);

/// Sets `later_fragments` and `lost_fragments` in those that are delivered or lost.
void count_fragments(const Window& window, std::span<Packet> packets);

}  // namespace sojourn::match
