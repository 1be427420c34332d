// Samples that were selected together may share their fate, so the 95% intervals take 1 + companions / sent samples for
// one. That is wider than needed where loss does not come in bursts.
//
// A roll-up of 0.3.0 may mix rates if the network file of its time allowed a finer one, or is no longer kept. It is
// then read again from its minutes or seconds, up to 60 hours and 60 minutes for one answer. Any other has
// `overweight`, and its ranges must hold for any weights. Its share lost is null, with `loss_known` false, if the
// weights could change it by over a tenth. A report leaves its mean out if over 1% of the weight is in doubt. CSV and
// IPFIX leave its estimates out, and IPFIX also the sampling probability and the delay's mean and sum.
#include "results/estimates.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sojourn::results {
namespace {

constexpr double z = 1.96;

double share_of(uint64_t part, uint64_t whole) { return static_cast<double>(part) / static_cast<double>(whole); }

/// One end of Wilson's interval, as if each sample had stood for `weight` packets. `side` is -1 or 1.
double wilson(uint64_t part, uint64_t whole, double weight, double side) {
  const double hits = static_cast<double>(part) / weight;
  const double trials = static_cast<double>(whole) / weight;
  const double centre = (hits + z * z / 2) / (trials + z * z);
  return centre + side * (z * std::sqrt(hits * (trials - hits) / trials + z * z / 4) / (trials + z * z));
}

/// The weights that make the loss least, and those that make it greatest.
std::pair<Estimates, Estimates> extremes_of(const Estimates& packets, const Estimates& overweight) {
  std::pair extremes(packets, packets);
  extremes.first.lost -= std::min(packets.lost, overweight.lost);
  extremes.second.delivered -= std::min(packets.delivered, overweight.delivered);
  return extremes;
}

/// Both ends of a range lie furthest out if every repeat is a packet of its own.
Estimates with_repeats_open(Estimates packets) {
  packets.unknown += std::exchange(packets.extras.repeats, 0);
  return packets;
}

/// From a range for the share of datagrams lost, one that also holds the share of IP packets.
Bounds with_fragments(Bounds datagrams, const Estimates& packets) {
  if (packets.extras.fragments == 0) return datagrams;
  const double whole = share_of(packets.sent(), packets.sent() + packets.extras.fragments);
  const uint64_t missing = packets.lost + packets.open();
  const double most_each = missing == 0 ? 1 : share_of(missing + packets.extras.lost_fragments, missing);
  return {datagrams.low * std::min(whole, 1.0), std::min(datagrams.high * std::max(1.0, most_each * whole), 1.0)};
}

}  // namespace

Estimates& Estimates::operator+=(const Estimates& more) {
  delivered += more.delivered;
  lost += more.lost;
  unknown += more.unknown;
  pending += more.pending;
  timed += more.timed;
  squares += more.squares;
  extras += more.extras;
  return *this;
}

std::optional<double> loss_share(const Estimates& packets, const Estimates& overweight) {
  if (overweight != Estimates()) {
    constexpr double widest_ratio = 1.1;
    const auto [least, most] = extremes_of(packets, overweight);
    if (loss_share(most).value_or(0) > widest_ratio * loss_share(least).value_or(0)) return std::nullopt;
  }
  const uint64_t decided = packets.lost + packets.delivered;
  return decided == 0 ? std::nullopt : std::optional(share_of(packets.lost, decided));
}

Bounds loss_of_samples(const Estimates& packets) {
  const Estimates all = with_repeats_open(packets);
  return with_fragments({share_of(all.lost, all.sent()), share_of(all.lost + all.open(), all.sent())}, all);
}

// The error of an estimate goes with the weight of the samples that were lost, not with that of the average sample. A
// few losses may also have escaped the coarsest seconds altogether. At one rate, both weights below are that rate.
Bounds loss_of_all(const Estimates& packets, uint32_t coarsest, const Estimates& overweight) {
  if (overweight != Estimates()) {
    const auto [least, most] = extremes_of(packets, overweight);
    return {loss_of_all(least, coarsest).low, loss_of_all(most, coarsest).high};
  }
  if (packets.extras.undrawn.value > 0) {
    Estimates drawn = packets;
    const uint64_t undrawn = std::exchange(drawn.extras.undrawn.value, 0);
    const double drawn_share = share_of(drawn.sent(), drawn.sent() + undrawn);
    const Bounds bounds = loss_of_all(drawn, coarsest);
    return {bounds.low * drawn_share, 1 - (1 - bounds.high) * drawn_share};
  }
  if (packets.extras.repeats > 0) return loss_of_all(with_repeats_open(packets), coarsest);
  const double most = std::max<uint32_t>(coarsest, 1);
  const auto squares = static_cast<double>(packets.squares);
  const uint64_t missing = packets.lost + packets.open();
  Bounds bounds{0, 1};
  // Only damaged counts wrap round.
  if (packets.lost > missing || missing > packets.sent()) return bounds;
  if (packets.lost > 0) {
    const double weight = std::clamp(squares / static_cast<double>(packets.lost), 1.0, most);
    bounds.low = wilson(packets.lost, packets.sent(), weight * packets.bunching(), -1);
  }
  if (missing < packets.sent()) {
    constexpr double escaped = 4;
    const double weight = (squares + escaped * most * most) / (static_cast<double>(missing) + escaped * most);
    bounds.high = wilson(missing, packets.sent(), weight * packets.bunching(), 1);
  }
  return with_fragments(bounds, packets);
}

Bounds ranks_of(double share, uint64_t packets, uint32_t coarsest, double bunching) {
  if (coarsest <= 1) return {share, share};
  const double samples = share_of(packets, coarsest) / bunching;
  const double reach = z * std::sqrt(share * (1 - share) / samples) + 0.5 / samples;
  return {share - reach, share + reach};
}

}  // namespace sojourn::results
