#include "match/fate/loss/detour.h"

#include <algorithm>
#include <cmath>

#include "match/fate/loss/outside_traffic.h"
#include "match/fate/loss/suspects.h"

namespace sojourn::match {
namespace {

/// A surge is this many standard deviations above the usual.
constexpr double deviations = 5;
/// A packet is taken to reach the far stage from one slot before its own, given the axis error, to this many after.
constexpr Slot trip_slots = 2;
/// Ordinary loss takes no notice of surges. Packets must go missing in them this many times as often as otherwise.
constexpr double contrast = 4;

struct Fared {
  size_t packets = 0;
  size_t missing = 0;
  size_t heard = 0;  // The missing ones that some outside frame could be.

  [[nodiscard]] double share_missing() const { return static_cast<double>(missing) / static_cast<double>(packets + 1); }
  void add(const Fared& more) { *this = {packets + more.packets, missing + more.missing, heard + more.heard}; }
};

/// From the window's first slot, leaving out the last ones, whose packets may be on their way.
std::vector<Fared> fared_by_slot(const Window& window, const Outside& outside) {
  const Track& track = *window.route.track;
  std::vector<Fared> slots;
  for (Slot slot = window.slots.begin; slot < std::max(window.slots.end - trip_slots, window.own_slots.end); ++slot) {
    Fared& fared = slots.emplace_back();
    for (const Block& block : track.blocks(window.from, {slot, slot + 1})) {
      fared.packets += block.groups.size();
      for_each_group(block.groups, [&](const Group& group) {
        if (!group.within(window.to, window.slots).empty()) return;
        const Cover cover = outside.cover(Ends(track.flow(group.flow)), time_of(slot - 1), time_of(slot + trip_slots));
        fared.add({0, 1, cover.nodes != 0 ? 1U : 0U});
      });
    }
  }
  return slots;
}

/// The most frames in a slot while this path's packets crossed. Those are another's.
uint64_t usual_frames(const Window& window, const Outside& outside, std::span<const Fared> slots) {
  const double worst = std::ranges::max(slots, {}, &Fared::share_missing).share_missing();
  const auto is_calm = [&](const Fared& slot) { return 2 * slot.share_missing() < worst; };
  uint64_t usual = outside.least();
  for (Slot index = trip_slots; index + 1 < std::ssize(slots); ++index) {
    if (std::ranges::all_of(slots.subspan(index - trip_slots, trip_slots + 2), is_calm))
      usual = std::max(usual, outside.frames_in(window.slots.begin + index));
  }
  return usual;
}

bool meets_a_surge(const Outside& outside, uint64_t usual, Slot sent) {
  const uint64_t most = usual + static_cast<uint64_t>(deviations * std::sqrt(usual));
  for (Slot slot = sent - 1; slot <= sent + trip_slots; ++slot) {
    if (outside.frames_in(slot) > most) return true;
  }
  return false;
}

}  // namespace

void excuse_detoured(const Window& window, std::span<Packet> packets) {
  const Outside outside(window);
  uint64_t usual = outside.least();
  const auto is_suspect = [&](const Packet& packet) {
    return packet.fate == Fate::missing && meets_a_surge(outside, usual, packet.sent->slot);
  };
  if (outside.nodes() == 0 || std::ranges::none_of(packets, is_suspect)) return;

  const std::vector<Fared> slots = fared_by_slot(window, outside);
  usual = usual_frames(window, outside, slots);
  Fared in_surges;
  Fared otherwise;
  uint64_t surging_slots = 0;
  uint64_t surplus = 0;
  for (Slot slot = window.slots.begin; const Fared& fared : slots) {
    const bool surging = meets_a_surge(outside, usual, slot);
    surging_slots += surging ? 1 : 0;
    surplus += std::max(outside.frames_in(slot++), usual) - usual;
    (surging ? in_surges : otherwise).add(fared);
  }
  // Half a missing packet is added, so that a few calm packets which all arrived prove little.
  const double expected = (static_cast<double>(otherwise.missing) + 0.5) / static_cast<double>(otherwise.packets + 1) *
                          static_cast<double>(in_surges.packets);
  if (static_cast<double>(in_surges.missing) <= contrast * expected ||
      !is_beyond_chance(in_surges.missing, expected, 0.05))
    return;
  for (Packet& packet : packets) {
    if (!is_suspect(packet)) continue;
    const unsigned rate = window.one_in_log2(packet.sent->node);
    // A tunnel of an unknown kind shows no tie to its packets. It must then stand out, and bring about as many.
    const bool is_as_large = surplus <= 2 * in_surges.missing << rate && in_surges.missing << rate <= 2 * surplus &&
                             outside.peak() >= 2 * usual;
    const bool is_tied = 2 * in_surges.heard > in_surges.missing &&
                         can_hide((outside.peak() - usual) * surging_slots, in_surges.missing, rate);
    // A surge may be another lane's, so it proves no cause.
    if (is_tied || is_as_large) packet.give_up(Reason::inconclusive, outside.nodes());
  }
}

}  // namespace sojourn::match
