// What the far probes saw of traffic with an address of no site, slot by slot (packet/outside.h).
#pragma once

#include "match/fate/loss/ledger.h"

namespace sojourn::match {

/// The ends of a flow that a NAT may have left alone. Witnesses have only 16 bits of one, so that is what is compared.
struct Ends {
  uint16_t server;
  uint16_t client;

  explicit Ends(const FlowKey& flow);
  explicit Ends(const Account& account);
};

/// What ties outside frames to a flow, weakest first. A batch may not say which ends its frames had.
enum class Tie : uint8_t { tunnel, untold, likely_end, named_end };

/// The outside frames that could be a flow's packets.
struct Cover {
  NodeSet nodes = 0;
  /// The most that one batch had. An outage in part of the window must not make the rest look like loss.
  uint64_t peak = 0;
  size_t batches = 0;
  Tie tie = Tie::tunnel;
};

class Outside {
 public:
  explicit Outside(const Window& window);

  [[nodiscard]] Cover cover(Ends ends, Time from, Time to) const;
  /// Zero for a slot that is not the window's.
  [[nodiscard]] uint64_t frames_in(Slot slot) const;
  /// Of the busiest slot, and of the quietest.
  [[nodiscard]] uint64_t peak() const;
  [[nodiscard]] uint64_t least() const;
  [[nodiscard]] NodeSet nodes() const { return nodes_; }

 private:
  struct Batches {
    boost::container::small_vector<std::pair<Node, const batch::OutsideTraffic*>, 2> by_node;
    uint64_t frames = 0;
  };

  SlotRange range_;
  boost::container::small_vector<Batches, 32> slots_;
  NodeSet nodes_ = 0;
};

/// Whether so many outside frames are enough to be the packets that so many samples stand for.
[[nodiscard]] bool can_hide(uint64_t frames, uint64_t samples, unsigned one_in_log2);

}  // namespace sojourn::match
