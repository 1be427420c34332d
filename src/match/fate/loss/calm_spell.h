// A time, up to 14 s back or just ahead, at which the path's packets crossed. The outside traffic that came then is
// another's, so only what exceeds it can be the packets that are missing now.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "match/fate/loss/outside_traffic.h"

namespace sojourn::match {

/// Some sampled packets that are missing, and the slots in which they left.
struct Missed {
  size_t samples = 0;
  SlotRange slots;

  /// In order of time.
  void add(const Loose& packet) {
    const Slot slot = slot_holding(packet.at);
    *this = {samples + (packet.is_extra ? 0 : 1), {slots.empty() ? slot : slots.begin, slot + 1}};
  }
};

class CalmSpell {
 public:
  /// The longest from either end of the deep slots in which next to no packets went missing, beside `missed`.
  /// The outside traffic is that of `stage`.
  CalmSpell(Window& window, Stage stage, const Missed& missed);

  /// Each is false if there is no such spell.
  [[nodiscard]] bool explains_encrypted(const Missed& missed) const;
  [[nodiscard]] bool explains_visitors(const FlowKey& flow, const Missed& missed) const;

 private:
  [[nodiscard]] bool explains(const Missed& missed, auto heard_in) const;

  uint32_t one_in_;
  Slot end_;  // The window's.
  SlotRange slots_;
  std::optional<Outside> outside_;
  boost::unordered_flat_set<uint32_t> reached_;                                // Servers.
  boost::unordered_flat_map<std::pair<Address, uint32_t>, bool> got_through_;  // By sender and server.
};

}  // namespace sojourn::match
