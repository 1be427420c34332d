#include "match/fate/fragment_counts.h"

namespace sojourn::match {
namespace {

uint8_t most_later_fragments(std::span<const Block> blocks) {
  uint8_t most = 0;
  for (const Block& block : blocks) most = std::max(most, block.remarks.most_later_fragments());
  return most;
}

const Remark* remark_at(const Window& window, Stage stage, const Group& group, const Sighting& sighting) {
  return remark_on(window.route.track->blocks(stage, {sighting.slot, sighting.slot + 1}), group, sighting);
}

/// How many fragments of a lost datagram surely came in time.
int fragments_that_came(const Window& window, const Packet& packet) {
  const auto far = packet.group->within(window.to, window.slots);
  if (!packet.left_once || far.size() != 1 || far[0].at() - packet.sent->at() + window.slack > window.loss_wait / 2)
    return 0;
  const Remark* remark = remark_at(window, window.to, *packet.group, far[0]);
  return remark != nullptr && !remark->notes.empty() ? 1 + remark->later_fragments : 0;
}

}  // namespace

boost::unordered_flat_set<FlowKey> flows_cut_short(const Stretch& stretch) {
  const std::span<const Block> far = stretch.track.blocks(stretch.to, stretch.slots);
  if (most_later_fragments(far) <= most_later_fragments(stretch.track.blocks(stretch.from, stretch.slots))) return {};
  boost::unordered_flat_set<FlowKey> unsent;
  boost::unordered_flat_set<FlowKey> crossing;
  for (const Block& block : far) {
    if (block.remarks.most_later_fragments() == 0) continue;
    for_each_group(block.groups, [&](const Group& group) {
      const Sighting& seen = group.within(stretch.to, {block.slot, block.slot + 1}).front();
      const Remark* remark = block.remarks.on(group, seen);
      if (remark == nullptr || remark->later_fragments == 0) return;
      (group.within(stretch.from, stretch.slots).empty() ? unsent : crossing).insert(stretch.track.flow(group.flow));
    });
  }
  erase_if(unsent, [&](const FlowKey& flow) { return crossing.contains(flow); });
  return unsent;
}

std::vector<PlainFragments> fragments_of_plain_packets(const Window& window, const Shedding& shedding,
                                                       std::span<const Group* const> others) {
  std::vector<PlainFragments> found;
  boost::unordered_flat_set<const Group*> not_plain;
  for (const Block& block : window.route.track->blocks(window.from, window.own_slots)) {
    if (block.remarks.most_later_fragments() == 0) continue;
    if (not_plain.empty()) not_plain.insert(others.begin(), others.end());
    for_each_group(block.groups, [&](const Group& group) {
      const Sighting& sent = group.within(window.from, window.own_slots).front();
      const Remark* remark = block.remarks.on(group, sent);
      if (remark != nullptr && remark->later_fragments > 0 && shedding.keeps(group, sent) &&
          !not_plain.contains(&group))
        found.push_back({block.node,
                         {group.flow, static_cast<uint32_t>(sent.dscp)},
                         remark->later_fragments,
                         shedding.is_even(group, sent)});
    });
  }
  return found;
}

void count_fragments(const Window& window, std::span<Packet> packets) {
  const uint8_t most_sent = most_later_fragments(window.route.track->blocks(window.from, window.slots));
  if (most_sent == 0) return;
  // The fragments that arrive are then not those that left.
  const bool are_cut_again = most_later_fragments(window.route.track->blocks(window.to, window.slots)) > most_sent;
  for (Packet& packet : packets) {
    if (packet.fate != Fate::delivered && packet.fate != Fate::lost) continue;
    const Remark* remark = remark_at(window, window.from, *packet.group, *packet.sent);
    if (remark == nullptr) continue;
    packet.later_fragments = remark->later_fragments;
    if (packet.fate == Fate::lost)
      packet.lost_fragments =
          std::max(0, packet.later_fragments - (are_cut_again ? 0 : fragments_that_came(window, packet)));
  }
}

}  // namespace sojourn::match
