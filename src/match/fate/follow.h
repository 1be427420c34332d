// Follows each packet that entered a segment in the second as far as the window shows it.
#pragma once

#include "match/fate/plain.h"
#include "match/fate/twins/carriers.h"

namespace sojourn::match {

/// The later fragments of a plain packet's datagram.
struct PlainFragments {
  Node from = 0;
  MarkedFlow flow;
  uint32_t count = 0;
  bool is_in_path = true;
};

/// Only the packets that shedding left to both stages.
struct Followed {
  PlainPackets plain;
  std::vector<Packet> packets;  ///< All the others.
  std::list<Share> shares;      ///< Some of those point into these, or into `onward`.
  OnwardCopies onward;
  std::vector<PlainFragments> plain_fragments;
  Shedding shedding;
  /// Later slots could still change a packet's fate.
  bool open = false;
};

/// Leaves packets delivered, borderline, late, missing, unknown or pending. Every stage's blocks in the window must
/// have been joined.
[[nodiscard]] Followed follow_packets(Window& window);

}  // namespace sojourn::match
