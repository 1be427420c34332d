#include "clock/hops.h"

#include <gtest/gtest.h>

#include <array>

namespace sojourn::clock {
namespace {

TEST(HopSamples, NoneComesFromAPacketThatTheEdgeSawAgainWhenTheHandoffDid) {
  constexpr uint64_t by_both_carriers = 1;
  constexpr uint64_t missed_by_the_faster = 2;
  constexpr Second second = 1767225604;
  const Slot slot = first_slot_of(second);
  const auto crossings = [&](bool comes_again) {
    std::array<config::Probe, 3> probes;
    std::array<std::array<batch::Header, 2>, 3> headers;
    const auto see = [&](size_t node, size_t later, uint64_t digest, bool repeated = false) {
      headers.at(node).at(later).hop_samples.push_back(
          {.digest = digest, .offset_us = 100'000, .direction = batch::Direction::inbound, .repeated = repeated});
    };
    for (const size_t handoff : {1, 2}) see(handoff, 0, by_both_carriers);
    for (const uint64_t digest : {missed_by_the_faster, uint64_t{3}, uint64_t{4}}) {
      see(0, 0, digest);
      see(2, 1, digest);
      if (comes_again) see(0, 1, digest, true);
    }
    std::vector<Timeline> timelines;
    timelines.reserve(probes.size());
    for (Node node = 0; node < 3; ++node) {
      probes.at(node).id = node;
      probes.at(node).position = node == 0 ? config::Position::edge : config::Position::handoff;
      auto& [first, next] = headers.at(node);
      first.slot = slot;
      first.clock.start = start_of(slot);
      next.slot = slot + 1;
      next.clock.start = start_of(slot + 1);
      timelines.emplace_back(ProbeClock{&probes.at(node), {&first, &next}}, second);
    }
    return hop_crossings(timelines, second, batch::most_hop_samples).size();
  };
  EXPECT_EQ(crossings(true), 0);
  // Then the edge's clock is behind.
  EXPECT_EQ(crossings(false), 3);
}

}  // namespace
}  // namespace sojourn::clock
