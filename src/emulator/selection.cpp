#include "emulator/selection.h"

#include <algorithm>

namespace sojourn::emulator {

Result<> NonceSearch::settle(const Route& route, std::span<Packet> packets) {
  static const FramingRule plain;
  looks_.clear();
  open_.clear();
  for (Packet& packet : packets) {
    const bool rewritten = packet.rewritten_from < stage_count;
    open_.push_back({.packet = &packet, .first_look = looks_.size(), .looks = rewritten ? 2U : 1U});
    looks_.push_back({FrameBytes(packet.sent, plain), packet.keep});
    if (rewritten)
      looks_.push_back({FrameBytes(datagram_at(route, packet, packet.rewritten_from), plain), packet.keep_rewritten});
  }

  for (uint32_t nonce = 0; !open_.empty(); ++nonce) {
    if (nonce > UINT16_MAX) return fail("sampling keeps no variant of an emulated packet: lower `one_in`");
    try_nonce(static_cast<uint16_t>(nonce));
    std::erase_if(open_, [&](const Search& search) {
      search.packet->sent.nonce = static_cast<uint16_t>(nonce);
      return std::ranges::all_of(std::span(looks_).subspan(search.first_look, search.looks),
                                 [](const Look& look) { return look.outcome == look.wanted; });
    });
  }
  return {};
}

Result<int> NonceSearch::halvings_survived(const Route& route, Packet packet) {
  SOJOURN_TRY(settle(route, {&packet, 1}));
  int most = 0;
  for (const packet::Sample& sample : sampled_.samples) most = std::max(most, std::countl_zero(sample.digest));
  return most;
}

void NonceSearch::try_nonce(uint16_t nonce) {
  frames_.clear();
  for (const Search& search : open_) {
    for (size_t index = search.first_look; index < search.first_look + search.looks; ++index) {
      Look& look = looks_[index];
      look.frame.set_nonce(nonce);
      look.outcome = Keep::no;
      // The stamp comes back in the sample, and says whose it is.
      frames_.emplace_back(Nanos(index), look.frame.captured(), look.frame.wire_length());
    }
  }
  sampled_.samples.clear();
  sampled_.traces.clear();
  sampled_.group_signs.clear();
  sampler_.sample(frames_, sampled_);
  for (const packet::Sample& sample : sampled_.samples) {
    looks_[sample.stamp.count()].outcome = sample.watch_only ? Keep::for_watch : Keep::at_base_rate;
  }
}

}  // namespace sojourn::emulator
