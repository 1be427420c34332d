#include "match/fate/loss/whose_tunnel.h"

#include <cmath>

#include "match/fate/loss/outside.h"

namespace sojourn::match {
namespace {

/// Keepalives, rekeying and the odd slow packet leave frames unexplained in the lane's own tunnel too.
constexpr double unexplained_one_in = 16;
/// The delays through one tunnel may differ by this much, beyond what whole slots blur.
constexpr Time spread = slot_time / 2;
/// Each is weighed apart, at a cost.
constexpr size_t most_own_tunnels = 4;

/// The most frames that the packets which went missing in each slot could make at the far stage.
Series room_for_frames(const Ledger& ledger) {
  // The ledger lists only the first of identical packets, and a tunnel cuts some in two.
  constexpr double allowance = 1.5;
  Series room(ledger.slots());
  for (Slot slot = ledger.slots().begin; slot < ledger.slots().end; ++slot) {
    double packets = 0;
    for (const std::span<const Loose> some : {ledger.unarrived(), ledger.missing_repeats()}) {
      for (const Loose& one : between(some, time_of(slot), time_of(slot + 1) - 1)) packets += ledger.weight_of(one);
    }
    room.add(slot, std::llround(allowance * ledger.frames_for_each() * packets));
  }
  return room;
}

/// Gives each frame the earliest packet that left `way` before it and is missing. Returns how many get none.
int64_t unexplained_frames(const Ledger& ledger, const Series& frames, Series room, DelayRange way) {
  const SlotRange slots = ledger.slots();
  int64_t unexplained = 0;
  for (Slot slot = slots.begin; slot < slots.end; ++slot) {
    const Time first = time_of(slot) - way.most;
    const Time last = time_of(slot + 1) - way.least;
    int64_t left = frames[slot];
    for (Slot sent = slot_holding(first); sent <= slot_holding(last) && left > 0; ++sent) {
      const int64_t taken = std::min(left, room[sent]);
      if (taken > 0) room.add(sent, -taken);
      left -= taken;
    }
    if (first >= time_of(slots.begin) && last < time_of(slots.end) && !ledger.was_blind(first, last))
      unexplained += left;
  }
  return unexplained;
}

/// Whether some delay leaves nearly no frame unexplained. A tunnel may be the faster way, or up to a second slower.
bool fits(const Window& window, const Ledger& ledger, const Series& frames, const Series& room) {
  const double unsampled = ledger.lists_all() ? 0 : 2 * ledger.weight_of({});
  const double spare = unsampled + static_cast<double>(frames.sum(ledger.slots())) / unexplained_one_in;
  for (Time delay = 0; delay < ledger.median_delay() + one_second; delay += spread / 2) {
    const DelayRange way{delay - window.slack - batch::witness_step_us, delay + spread + window.slack};
    if (static_cast<double>(unexplained_frames(ledger, frames, room, way)) <= spare) return true;
  }
  return false;
}

/// A lone frame is far more often a keepalive or a scan than all that a failover brought.
bool is_lone(const Tunnel& tunnel, const Ledger& ledger) {
  return tunnel.most_at_a_probe <= std::llround(ledger.frames_for_each());
}

/// A probe cannot call a tunnel new as its capture begins, and says nothing of one that is about to end. One that
/// begins or ends with the lane's plain traffic shows no failover.
bool begins_or_ends(const Series& frames, const Ledger& ledger) {
  constexpr Slot silence = 2 * slots_per_second;
  const auto is_idle_from = [&](Slot first) {
    return frames.sum({first, first + silence}) == 0 &&
           (ledger.matched() == 0 || ledger.gap_around(time_of(first + silence / 2)) < time_of(silence));
  };
  return is_idle_from(ledger.slots().begin) || is_idle_from(ledger.slots().end - silence);
}

}  // namespace

SortedTunnels sort_tunnels(const Window& window, const Ledger& ledger) {
  const SlotRange slots = ledger.slots();
  const Track& track = *window.route.track;
  const Series room = room_for_frames(ledger);
  std::map<uint32_t, Tunnel> near;
  if (window.from == source_handoffs) near = tunnels_at(window, track, window.from, slots);
  SortedTunnels sorted{{}, Series(slots), Series(slots), Series(slots)};
  for (const auto& [ends, tunnel] : tunnels_at(window, track, window.to, slots)) {
    if (tunnel.is_new && ends != 0 && near.contains(ends)) {
      sorted.leaving.add(near.at(ends).frames);
    } else if (!is_lone(tunnel, ledger) && (tunnel.is_new || begins_or_ends(tunnel.frames, ledger)) &&
               fits(window, ledger, tunnel.frames, room)) {
      if (sorted.own.size() < most_own_tunnels) sorted.own.emplace_back(slots);
      sorted.own.back().add(tunnel.frames);
    } else {
      (tunnel.is_new ? sorted.fresh : sorted.old).add(tunnel.frames);
    }
  }
  return sorted;
}

}  // namespace sojourn::match
