// A lane of two sites, each with an edge and a hand-off, whose first site has a clock with a random fault.
// Half of these lanes have 99.8% of the round trip one way, which leaves a bound no room.
#pragma once

#include <array>

#include "clock/lab_test.h"

namespace sojourn::clock {

/// The scores of the first site's hop and of the WAN, each both ways, and from edge to edge.
inline std::array<Lab::Score, 5> score_random_lane(int seed) {
  enum class Fault : uint8_t { none, fast_slew, slow_slew, step, step_and_back };
  Lab lab(seed);
  const auto one_of = [&](std::initializer_list<double> choices) {
    return choices.begin()[static_cast<size_t>(lab.uniform(0, static_cast<double>(choices.size())))];
  };
  const auto spread = [&](double low, double high) { return low * std::pow(high / low, lab.uniform(0, 1)); };

  const auto fault = static_cast<Fault>(seed % 5);
  const auto faulty_nodes = static_cast<unsigned>(one_of({0b01, 0b10, 0b11}));
  Lab::Tap faulty{.step_at = lab.uniform(-5e5, 12e5)};
  const double sign = one_of({-1, 1});
  const double size = spread(200, 20'000);
  const double length = spread(5e4, 1e6);
  if (fault == Fault::fast_slew) std::tie(faulty.slew, faulty.slew_for) = std::pair(sign / 12, size * 12);
  if (fault == Fault::slow_slew) std::tie(faulty.slew, faulty.slew_for) = std::pair(sign * 500e-6, length);
  if (fault >= Fault::step) faulty.step = sign * size;
  if (fault == Fault::step_and_back) faulty.step_for = length;

  const bool has_near_source = faulty_nodes != 0b11 && one_of({0, 1}) > 0;
  const bool has_far_source = one_of({1, 1, 0}) > 0;
  for (unsigned node = 0; node < 4; ++node) {
    const bool is_faulty = (faulty_nodes >> node & 1) != 0;
    Lab::Tap tap = is_faulty ? faulty : Lab::Tap();
    tap.site = node / 2;
    if (node == 0 || node == 3) tap.position = config::Position::edge;
    if (!is_faulty && (node < 2 ? has_near_source : has_far_source)) tap.source = config::ClockSource::chrony;
    lab.add(tap);
  }

  const double hop_rate = spread(10, 500);
  const double hop_queue = one_of({5, 20});
  const double rate = spread(10, 500);
  const double queue = spread(30, 1500);
  const double delay = 80'000 * one_of({0.002, 0.998, 0.5, 0.4});
  lab.both_ways({0, 1, 50, hop_rate, hop_queue});
  lab.both_ways({2, 3, 50, hop_rate, hop_queue});
  lab.link({1, 2, delay, rate, queue});
  lab.link({2, 1, 80'000 - delay, rate, queue});
  lab.link({0, 3, delay + 100, rate, queue});
  lab.run();
  return {lab.score(0, 1), lab.score(1, 0), lab.score(1, 2), lab.score(2, 1), lab.score(0, 3)};
}

}  // namespace sojourn::clock
