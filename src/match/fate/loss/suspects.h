// The missing packets of a window, and what speaks for each being lost rather than disguised (cover.h).
#pragma once

#include "match/fate/loss/packet_balance.h"

namespace sojourn::match {

/// The two ends sample disguised packets independently, so each is as likely to show as a stranger as to be missing.
/// This many in a row show on one side alone once in a million times.
inline constexpr size_t long_run = 20;
/// A window is too short to show that the odds of ordinary loss are below this.
inline constexpr double least_odds = 1.0 / 64;

/// Whether chance gives so many, where `mean` are expected, less often than `chance`.
[[nodiscard]] bool is_beyond_chance(size_t count, double mean, double chance);

enum class Alibi : uint8_t { none, outage, flow };

struct Suspect : Unmatched {
  Packet* packet = nullptr;  ///< Null unless it is of the second being judged.
  Alibi alibi = Alibi::none;
  bool in_outage = false;         ///< Also at an outage's edge, where that is no alibi.
  bool outnumbers_cover = false;  ///< It is in an outage that spares the cover.

  /// The first reason stands.
  void mark_unknown(Reason reason, NodeSet nodes) const {
    if (packet != nullptr && packet->fate != Fate::unknown) packet->mark_unknown(reason, nodes);
  }
};

/// Whether it may have arrived in disguise. A late arrival may be its twin's.
inline bool may_be_disguised(const Window& window, const Packet& packet) {
  return packet.fate == Fate::missing ||
         (packet.fate == Fate::late && !packet.left_once && packet.group->within(window.from, window.slots).size() > 1);
}

/// In order of time, and with no alibis yet.
[[nodiscard]] std::vector<Suspect> suspects_of(const Window& window, PacketBalance& balance, std::span<Packet> packets);

enum class Outage : uint8_t { none, spares_the_cover, total };

/// Asks `outage_in` about each long run of missing packets with no match among them. Those well inside a total outage
/// get an alibi from the others there that have one.
void mark_outages(const PacketBalance& balance, std::span<Suspect> suspects,
                  const std::function<Outage(Time, Time)>& outage_in);

/// Whether the flows of which nothing matches lose `missing` packets by more than ordinary loss. For each flow that
/// gets just one packet through, that is expected to take `odds` packets of flows that get none through.
[[nodiscard]] bool singles_out_flows(size_t missing, size_t flows_with_one_match, double odds);

}  // namespace sojourn::match
