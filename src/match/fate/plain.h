// Sets apart the usual packets of a segment's second, which need none of the other rules, and counts them by flow.
#pragma once

#include <boost/container/static_vector.hpp>
#include <memory>

#include "base/bits.h"
#include "match/fate/packet.h"

namespace sojourn::match {

struct PlainRules {
  DelayRange delays;
  Time closed_before = 0;
  ExtraFrames copies{};  ///< A packet may have so many at each near probe.
  Shedding shedding;
  SlotRange alone_in;  ///< The near stage must have seen it only once in these.
};

/// The plain packets of one flow that entered at one probe.
struct PlainFlow {
  MarkedFlow flow;
  uint32_t key;  ///< A small number that stands for it in its entry's trips.
  NodeSet to;
  uint32_t packets;
  uint32_t duplicates;
};

/// All that is still needed of a plain packet. The passes that follow would find a busy lane's groups cold each time.
class PlainTrip {
 public:
  [[gnu::always_inline]] void set(const Words& sent, const Words& arrival, uint64_t key) {
    arrival_ = arrival.place;
    rest_ = sent.offset_us() | static_cast<uint64_t>(sent.slot()) % slots_per_second << slot_shift |
            (sent.copies() + arrival.copies()) << copies_shift | sent.dscp() << dscp_shift | key << key_shift;
  }
  void set_key(uint64_t key) { rest_ = (rest_ & low_bits(key_shift)) | key << key_shift; }

  [[nodiscard]] Place arrival() const { return std::bit_cast<Place>(arrival_); }
  /// The same, with no detail.
  [[nodiscard]] Words arrived() const { return {arrival_, 0}; }
  [[nodiscard]] uint64_t sent_us() const { return rest_ & low_bits(slot_shift); }
  [[nodiscard]] Slot slot_in_second() const { return static_cast<Slot>((rest_ >> slot_shift) % slots_per_second); }
  [[nodiscard]] uint64_t copies() const { return (rest_ & low_bits(dscp_shift)) >> copies_shift; }
  [[nodiscard]] bool has_copies() const { return (rest_ & (low_bits(dscp_shift) - low_bits(copies_shift))) != 0; }
  [[nodiscard]] uint64_t dscp() const { return (rest_ & low_bits(key_shift)) >> dscp_shift; }
  /// Its flow's key, in the place of the id.
  [[nodiscard]] MarkedFlow key() const { return std::bit_cast<MarkedFlow>(static_cast<uint32_t>(rest_ >> dscp_shift)); }

 private:
  static constexpr int slot_shift = 20;
  static constexpr int copies_shift = 22;
  static constexpr int dscp_shift = 32;
  static constexpr int key_shift = 38;

  uint64_t arrival_;
  uint64_t rest_;
};

/// Those that left in one slot. A vector's worth of trips beyond them may be read.
struct PlainRun {
  Slot slot = 0;
  std::span<const PlainTrip> trips;
};

/// Those that entered at one probe. Neither it nor any of its runs is empty.
struct PlainEntry {
  Node node = 0;
  NodeSet to = 0;
  size_t packets = 0;
  size_t keys = 0;  ///< More than any flow's.
  boost::container::vector<PlainFlow> flows;
  boost::container::static_vector<PlainRun, slots_per_second> runs;
};

/// A packet whose two sightings the caller has found, as on a leg.
struct PairedPacket {
  const Group* group;
  const Sighting* sent;
  const Sighting* arrival;
};

class PlainPackets {
 public:
  /// Replaces the content. Appends to `others` the second's remaining groups, as far as shedding left them.
  void pick(const Window& window, const PlainRules& rules, std::vector<const Group*>& others);
  /// The same for packets that have no twin, and that shedding keeps. Each list is of one probe, in order of slot, and
  /// within a slot's flow in order of time.
  void pick(const Window& window, const PlainRules& rules, std::span<const std::vector<PairedPacket>> lists,
            std::vector<PairedPacket>& others);

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] std::span<const PlainEntry> entries() const { return {entries_.data(), entries_.size()}; }
  /// The fastest and the slowest between each two probes.
  [[nodiscard]] const std::vector<PlainPacket>& extremes() const { return extremes_; }

 private:
  std::unique_ptr<PlainTrip[]> trips_;  // NOLINT(*-avoid-c-arrays): a vector would first fill them with zeros.
  size_t size_ = 0;
  boost::container::small_vector<PlainEntry, 2> entries_;
  std::vector<PlainPacket> extremes_;
};

}  // namespace sojourn::match
