// A fingerprint covers all of a probe's settings, though a change to them mostly concerns other lanes. The packets
// that match in spite of it show which ones both ends keep and hash alike.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/loss/clock_agreement.h"
#include "match/fate/packet.h"

namespace sojourn::match {

/// While it lives, and has any ground, the window takes the two ends' settings to be alike.
class CommonGround {
 public:
  /// There is none if the ends run the same settings.
  CommonGround(Window& window, const ClockAgreement& agreement);
  CommonGround(const CommonGround&) = delete;
  CommonGround& operator=(const CommonGround&) = delete;
  ~CommonGround() { window_.agreeing = 0; }

  /// Whether the far stage would have listed this packet, had it come.
  [[nodiscard]] bool holds(const Packet& packet) const;

 private:
  Window& window_;
  boost::unordered_flat_set<uint64_t> traits_;  // Of the flows that match.
  boost::unordered_flat_set<FlowId> kept_;      // The flows that the far stage has records of.
  boost::unordered_flat_set<FlowKey> strange_;  // The flows that have strangers, with no DSCP.
};

}  // namespace sojourn::match
