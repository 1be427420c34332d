#include "match/fate/loss/outside_traffic.h"

namespace sojourn::match {
namespace {

/// So many samples may stand for no more frames than themselves, by chance or because they are one heartbeat.
constexpr uint64_t lucky_samples = 24;
constexpr int untagged_bits = 16;

/// At most.
uint64_t frames_with(const batch::OutsideTraffic& traffic, uint16_t tag, Tie& tie) {
  const uint32_t least = std::max<uint32_t>(uint32_t{tag} << untagged_bits, packet::hidden_end + 1);
  const auto named = std::ranges::lower_bound(traffic.ends, least, {}, &batch::OutsideTraffic::End::hash);
  if (named != traffic.ends.end()) {
    if (named->hash >> untagged_bits != tag) return 0;
    tie = Tie::named_end;
    return named->frames;
  }
  if (!traffic.may_hold(least)) return 0;
  tie = std::max(tie, traffic.unnamed_ends.empty() ? Tie::untold : Tie::likely_end);
  return traffic.unnamed_frames;
}

}  // namespace

Ends::Ends(const FlowKey& flow)
    : server(batch::server_tag(flow)), client(end_of(flow, packet::Side::source) >> untagged_bits) {}

Ends::Ends(const Account& account) : Ends(account.flow) {
  if (!account.has_addresses) server = client = account.server;
}

Outside::Outside(const Window& window) : range_(window.slots), slots_(range_.end - range_.begin) {
  for_each_node(window.route.stages[window.to], [&](Node node) {
    for (const Held& held : window.route.taps[node].holdings->batches(range_)) {
      const batch::OutsideTraffic& traffic = held.header->outside;
      if (traffic.ends.empty()) continue;
      Batches& slot = slots_[held.slot - range_.begin];
      slot.by_node.emplace_back(node, &traffic);
      slot.frames += traffic.unnamed_frames;
      for (const batch::OutsideTraffic::End end : traffic.ends) slot.frames += end.frames;
      nodes_ |= only(node);
    }
  });
}

Cover Outside::cover(Ends ends, Time from, Time to) const {
  Cover cover;
  for (Slot slot = std::max(slot_holding(from), range_.begin); slot <= slot_holding(to) && slot < range_.end; ++slot) {
    for (const auto& [node, traffic] : slots_[slot - range_.begin].by_node) {
      const batch::OutsideTraffic::End first = traffic->ends.front();
      uint64_t frames = first.hash == packet::hidden_end ? first.frames : 0;
      for (const uint16_t tag : {ends.server, ends.client}) frames += frames_with(*traffic, tag, cover.tie);
      if (frames > 0) cover = {cover.nodes | only(node), std::max(cover.peak, frames), cover.batches + 1, cover.tie};
    }
  }
  return cover;
}

uint64_t Outside::frames_in(Slot slot) const { return range_.contains(slot) ? slots_[slot - range_.begin].frames : 0; }
uint64_t Outside::peak() const { return std::ranges::max_element(slots_, {}, &Batches::frames)->frames; }
uint64_t Outside::least() const { return std::ranges::min_element(slots_, {}, &Batches::frames)->frames; }

bool can_hide(uint64_t frames, uint64_t samples, unsigned one_in_log2) {
  return frames * like_numbers >= std::max(samples, (samples - std::min(samples, lucky_samples)) << one_in_log2);
}

}  // namespace sojourn::match
