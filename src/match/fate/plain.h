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
  bool has_watched;  ///< A watch may begin or end within the second.
  bool has_unwatched;
};

/// All that is still needed of a plain packet. The passes that follow would find a busy lane's groups cold each time.
class PlainTrip {
 public:
  [[gnu::always_inline]] void set(const Words& sent, const Words& arrival, uint64_t key, uint64_t is_extra) {
    arrival_ = (arrival.place & ~extra_bit) | is_extra * extra_bit;
    rest_ = sent.offset_us() | static_cast<uint64_t>(sent.slot()) % slots_per_second << slot_shift |
            (sent.copies() + arrival.copies()) << copies_shift | sent.dscp() << dscp_shift | key << key_shift |
            (sent.detail / bits_of(Detail{.is_watched = true}) % 2) << watched_shift;
  }
  void set_key(uint64_t key) { rest_ = (rest_ & low_bits(key_shift)) | key << key_shift; }

  [[nodiscard]] Place arrival() const { return std::bit_cast<Place>(arrival_); }
  /// The same, with no detail.
  [[nodiscard]] Words arrived() const { return {arrival_, 0}; }
  [[nodiscard]] uint64_t sent_us() const { return rest_ & low_bits(slot_shift); }
  [[nodiscard]] Slot slot_in_second() const { return static_cast<Slot>((rest_ >> slot_shift) % slots_per_second); }
  [[nodiscard]] uint64_t copies() const { return (rest_ & low_bits(watched_shift)) >> copies_shift; }
  [[nodiscard]] bool has_copies() const { return (rest_ & (low_bits(watched_shift) - low_bits(copies_shift))) != 0; }
  [[nodiscard]] uint64_t dscp() const { return (rest_ & low_bits(key_shift)) >> dscp_shift; }
  [[nodiscard]] uint64_t is_watched() const { return rest_ >> watched_shift & 1; }
  /// It is beyond the path's even sample, so only its flow's row counts it.
  [[nodiscard]] bool is_extra() const { return (arrival_ & extra_bit) != 0; }
  [[nodiscard]] uint64_t is_watched_or_extra() const { return (rest_ >> watched_shift | arrival_ / extra_bit) % 2; }
  /// Its flow's key, in the place of the id.
  [[nodiscard]] MarkedFlow key() const { return std::bit_cast<MarkedFlow>(static_cast<uint32_t>(rest_ >> dscp_shift)); }

 private:
  static constexpr int slot_shift = 20;
  static constexpr int copies_shift = 22;
  static constexpr int watched_shift = 31;
  static constexpr int dscp_shift = 32;
  static constexpr int key_shift = 38;
  static constexpr uint64_t extra_bit = node_count;  // In the place of the arrival's `watch_only`.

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
  bool has_extras = false;
  uint32_t watch_one_in_log2 = 0;  ///< At which its watched packets were selected.
  size_t keys = 0;                 ///< More than any flow's.
  boost::container::vector<PlainFlow> flows;
  boost::container::static_vector<PlainRun, slots_per_second> runs;
};

/// A packet whose two sightings the caller has found, as on a leg.
struct PairedPacket {
  const Group* group;
  const Sighting* sent;
  const Sighting* arrival;
};

struct PlainExtremes {
  std::vector<PlainPacket> all;
  std::vector<PlainPacket> even;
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
  [[nodiscard]] const std::vector<PlainPacket>& extremes() const { return extremes_.all; }
  /// The same among the unwatched packets of the even sample.
  [[nodiscard]] const std::vector<PlainPacket>& even_extremes() const { return extremes_.even; }

 private:
  std::unique_ptr<PlainTrip[]> trips_;  // NOLINT(*-avoid-c-arrays): a vector would first fill them with zeros.
  size_t size_ = 0;
  boost::container::small_vector<PlainEntry, 2> entries_;
  PlainExtremes extremes_;
};

}  // namespace sojourn::match
