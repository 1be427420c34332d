#include "match/fate/loss/unproven.h"

#include "match/fate/spells.h"

namespace sojourn::match {
namespace {

/// A rewrite leaves this many packets missing and no stranger under once in 100,000 times.
constexpr size_t enough_for_a_stranger = 16;

/// Of the slots in which a packet was due: how many there are, and in how many the far stage lists only some packets.
std::pair<Slot, Slot> unlisted_slots(const Window& window, Time sent) {
  const Slot first = slot_holding(sent - window.slack - in_micros(packet::lane_frame_gap));
  const Slot last = slot_holding(sent + window.slack + usual_longest_delay);
  const SlotRange due{std::max(first, window.slots.begin), std::min(last + 1, window.slots.end)};
  Slot unlisted = 0;
  for (Slot slot = due.begin; slot < due.end; ++slot) {
    const auto lists_some = [](const Block& block) { return block.evidence.witness_zero_bits != 0; };
    unlisted += std::ranges::any_of(window.route.track->blocks(window.to, {slot, slot + 1}), lists_some) ? 1 : 0;
  }
  return {due.end - due.begin, unlisted};
}

/// Some devices rewrite TCP alone, but none spares it. So only TCP speaks for TCP, and any packet for the rest.
void excuse_kind(Window& window, bool only_tcp, const std::function<Ledger&()>& ledger, std::span<Packet> packets) {
  const Track& track = *window.route.track;
  const auto speaks = [&](const FlowKey& flow) { return !only_tcp || flow.proto == tcp; };
  const auto has_a_match = [&](SlotRange slots) {
    return std::ranges::any_of(track.blocks(window.to, slots), [&](const Block& block) {
      return std::ranges::any_of(block.groups, [&](const Group* group) {
        return !group->within(window.from, slots).empty() && speaks(track.flow(group->flow));
      });
    });
  };
  const auto is_suspect = [&](const Packet& packet) {
    return packet.fate == Fate::missing && (track.flow(packet.group->flow).proto == tcp) == only_tcp &&
           unlisted_slots(window, packet.sent->at()).second > 0;
  };
  if (has_a_match(window.slots) || std::ranges::none_of(packets, is_suspect)) return;
  const auto crossed = [&](const Account& account) { return speaks(account.flow) && !account.trail.matched.empty(); };
  // At the edge of an outage, most missing packets really are lost.
  const Spells blind(window.blindness(window.to, window.slots));
  const auto could_show = [&](const Loose& packet) {
    const auto [due, unlisted] = unlisted_slots(window, packet.at);
    return speaks(packet.account->flow) && unlisted == due &&
           blind.find(packet.at, packet.at + usual_longest_delay) == nullptr;
  };
  if (std::ranges::any_of(ledger().accounts(), crossed) ||
      std::cmp_greater_equal(std::ranges::count_if(ledger().missing(), could_show), enough_for_a_stranger) ||
      !window.require_deep(track, window.from) || !window.require_deep(track, window.to) ||
      has_a_match(window.deep_slots()))
    return;
  for (Packet& packet : packets) {
    if (is_suspect(packet)) packet.give_up(Reason::inconclusive, window.route.stages[window.to]);
  }
}

}  // namespace

void excuse_unproven(Window& window, const std::function<Ledger&()>& ledger, std::span<Packet> packets) {
  if (window.route.network->one_in == 1) return;
  for (const bool only_tcp : {true, false}) excuse_kind(window, only_tcp, ledger, packets);
}

}  // namespace sojourn::match
