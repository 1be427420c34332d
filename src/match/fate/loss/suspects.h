// The missing packets of a window, and what speaks for each being lost rather than disguised.
//
// A middlebox takes whole flows, and ordinary loss takes packets of any flow. So a packet has an alibi if its flow got
// through unchanged while the middlebox was at work, or if it left amid packets that have one and nothing got through.
#pragma once

#include "match/fate/loss/ledger.h"

namespace sojourn::match {

/// The two ends sample disguised packets independently, so each is as likely to show as a stranger as to be missing.
/// This many in a row show on one side alone once in a million times.
inline constexpr size_t long_run = 20;
/// A window is too short to show that the odds of ordinary loss are below this.
inline constexpr double least_odds = 1.0 / 64;

/// Whether chance gives so many, where `mean` are expected, less often than `chance`.
[[nodiscard]] bool is_beyond_chance(size_t count, double mean, double chance);

enum class Alibi : uint8_t { none, outage, flow };

struct Suspect : Loose {
  Packet* packet = nullptr;  ///< Null unless it is of the second being judged.
  Alibi alibi = Alibi::none;
  bool in_outage = false;  ///< Also at an outage's edge, where that is no alibi.
};

/// In order of time, and with no alibis yet.
[[nodiscard]] std::vector<Suspect> suspects_of(const Window& window, Ledger& ledger, std::span<Packet> packets);

/// Missing packets with no match among them.
struct Gap {
  Time from = 0;
  Time to = 0;
  bool is_proved = false;  ///< Enough of them have an alibi to show that they were lost.
};

/// Gives their alibi to the packets of proved outages, once the others have theirs. `is_outage` is asked of each long
/// gap. Returns the odds of ordinary loss at other times.
double mark_outages(const Ledger& ledger, std::span<Suspect> suspects, const std::function<bool(Gap)>& is_outage);

/// Whether the flows of which nothing matches lose `missing` packets by more than ordinary loss. For each flow that
/// gets just one packet through, that is expected to take `odds` packets of flows that get none through.
[[nodiscard]] bool singles_out_flows(size_t missing, size_t flows_with_one_match, double odds);

}  // namespace sojourn::match
