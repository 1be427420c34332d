// What the samples say about all packets. Every share, in a row, a report, the matrix or an export, is worked out here,
// so that they agree (docs/results.md#shares-and-ranges).
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "results/extras.h"

namespace sojourn::results {

/// Counts of all packets: each sample stands for as many as its `one_in`.
struct Estimates {
  uint64_t delivered = 0;
  uint64_t lost = 0;
  uint64_t unknown = 0;
  uint64_t pending = 0;
  uint64_t timed = 0;    ///< Those behind the figures of delay.
  uint64_t squares = 0;  ///< Of the weights of the samples that were not delivered. The range's width follows from it.
  Extras extras;

  [[nodiscard]] uint64_t sent() const { return delivered + lost + open(); }
  [[nodiscard]] uint64_t open() const { return unknown + pending; }
  /// A repeat that is a packet of its own has no known fate either, and nor has an undrawn packet.
  [[nodiscard]] uint64_t most_open() const { return open() + extras.repeats + extras.undrawn.value; }
  /// How many samples were selected together, on average. They may say no more than one does.
  [[nodiscard]] double bunching() const {
    return extras.companions == 0
               ? 1
               : 1 + static_cast<double>(extras.companions) / static_cast<double>(std::max<uint64_t>(sent(), 1));
  }
  /// Takes these for counts of samples that were all kept at one rate.
  [[nodiscard]] Estimates weighed(uint64_t one_in) const {
    return {delivered * one_in,    lost * one_in,  unknown * one_in,
            pending * one_in,      timed * one_in, (lost + open() + extras.repeats) * one_in * one_in,
            extras.weighed(one_in)};
  }
  Estimates& operator+=(const Estimates& more);
  bool operator==(const Estimates&) const = default;
};

/// Where a true value lies.
struct Bounds {
  double low = 0;
  double high = 0;

  bool operator==(const Bounds&) const = default;
};

// A roll-up of 0.3.0 kept only its coarsest rate, so some of its samples may stand for fewer packets than they seem to.
// `overweight` is the most by which that can have raised each count.

/// The share of decided packets that was lost. Nothing if none was decided, or if it hangs on `overweight`.
[[nodiscard]] std::optional<double> loss_share(const Estimates& packets, const Estimates& overweight = {});

/// From the share lost if no open packet or repeat was, to that if all were. Where datagrams were fragmented, it holds
/// both their share and that of IP packets. There must be packets.
[[nodiscard]] Bounds loss_of_samples(const Estimates& packets);
/// The same, with each end widened to Wilson's 95% interval, and then for any fate of the undrawn packets. `coarsest`
/// is the largest weight of any sample.
[[nodiscard]] Bounds loss_of_all(const Estimates& packets, uint32_t coarsest, const Estimates& overweight = {});

/// The shares of `packets` between which their percentile at `share` lies, with 95% confidence. They may pass 0 and 1.
[[nodiscard]] Bounds ranks_of(double share, uint64_t packets, uint32_t coarsest, double bunching = 1);

}  // namespace sojourn::results
