// Bends packets until the probes' secret hash treats each as the scenario means it to. A packet's nonce becomes the
// smallest that does so, which every site works out alike. The smaller ones give packets that are not kept.
#pragma once

#include "emulator/frames.h"
#include "packet/sampler.h"

namespace sojourn::emulator {

class NonceSearch {
 public:
  explicit NonceSearch(const packet::SamplerSettings& settings) : sampler_(settings) {}

  /// Sets the nonce of each packet. All must be of `route`, which must touch the sampler's site.
  [[nodiscard]] Result<> settle(const Route& route, std::span<Packet> packets);
  /// The same for one packet. Returns the most halvings that it survives, before or after a rewrite (docs/rates.md).
  [[nodiscard]] Result<int> halvings_survived(const Route& route, Packet packet);

 private:
  /// One of the two looks that a packet can have: before a rewrite, and after.
  struct Look {
    FrameBytes frame;
    Keep wanted;
    Keep outcome = Keep::no;
  };
  struct Search {
    Packet* packet;
    size_t first_look;
    size_t looks;
  };

  void try_nonce(uint16_t nonce);

  packet::Sampler sampler_;
  std::vector<Look> looks_;
  std::vector<Search> open_;
  std::vector<packet::Frame> frames_;
  packet::Sampled sampled_;
};

}  // namespace sojourn::emulator
