// What became of a packet that entered a segment in the second being judged.
#pragma once

#include "match/input/shedding.h"
#include "match/input/window.h"

namespace sojourn::match {

struct DelayRange {
  Time least = 0;
  Time most = 0;
};

/// For each probe.
using ExtraFrames = ByNode<uint8_t>;

inline constexpr uint8_t tcp = 6;
inline constexpr uint8_t udp = 17;

inline uint16_t largest_segment(std::span<const Block> blocks) {
  return blocks.empty() ? 0 : std::ranges::max_element(blocks, {}, &Block::largest_segment)->largest_segment;
}

enum class Fate : uint8_t {
  delivered,
  borderline,  ///< Seen, but the axis cannot tell whether within the loss wait.
  late,
  missing,  ///< No stage saw it, which is not yet loss.
  lost,
  unknown,
  pending,
};

/// Whether a packet of `egress` is in `wan` too. Counts has a member for each of the ways not to be.
enum class Sight : uint8_t { seen, unseen, missed };

struct Packet {
  const Sighting* sent = nullptr;
  const Sighting* arrival = nullptr;  ///< Set only if it surely is this packet's first copy at the far stage.
  const Group* group = nullptr;
  NodeSet to = 0;
  NodeSet probes = ~NodeSet{0};  ///< For one carrier's copy, that carrier's probes.
  uint32_t count = 1;            ///< More for the part of a flood that has no records.
  uint32_t duplicates = 0;
  Fate fate = Fate::missing;
  bool stands_in = false;   ///< One of several identical packets is missing, and it may be another than this one.
  bool left_once = false;   ///< The near stage's other sightings of its bytes are all its copies.
  bool seen_later = false;  ///< Only a later stage than the far one shows that it was delivered.
  bool is_repeat = false;   ///< It may be a copy of another packet, so unless it is decided it stays out of `sent`.
  Sight sight = Sight::seen;
  uint8_t later_fragments = 0;                ///< If delivered or lost.
  uint8_t lost_fragments = 0;                 ///< As in Counts.
  Reason reason = Reason::identical_packets;  ///< If unknown.
  NodeSet blamed = 0;                         ///< If unknown.
  std::optional<int32_t> delay_us;

  void mark_unknown(Reason why, NodeSet whose) {
    fate = Fate::unknown;
    reason = why;
    blamed = whose;
  }
};

/// The usual packet: it has no twin, and it was delivered well within the loss wait.
struct PlainPacket {
  Place sent;
  Place arrival;
};

/// On the axis, for a packet that has an arrival.
inline Time delay_of(const Packet& packet) { return packet.arrival->at() - packet.sent->at(); }
inline Time delay_of(const PlainPacket& packet) { return packet.arrival.at() - packet.sent.at(); }

}  // namespace sojourn::match
