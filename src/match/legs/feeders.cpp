#include "match/legs/feeders.h"

#include <cmath>

namespace sojourn::match {
namespace {

constexpr int64_t fewest_packets = 4;
/// Chance seldom makes one of two like delays less steady by this share, divided by the root of the packets' number.
constexpr double clear_share = 4;
/// Stamps are rounded, so a smaller difference means nothing.
constexpr double rounding_us = 1;

const Feeders::Stamp* seen_by(Node node, std::span<const Feeders::Stamp> sightings) {
  const auto seen = std::ranges::find(sightings, node, &Feeders::Stamp::node);
  return seen != sightings.end() ? &*seen : nullptr;
}

}  // namespace

const Feeders::Contest& Feeders::contest(const Address& group, Node one, Node other, Node to) const {
  const auto [known, is_new] = contests_.try_emplace({group, one, other, to});
  Contest& found = known->second;
  if (!is_new) return found;
  if (!packets_) packets_ = find_();
  std::array<Time, 2> last_delays{};
  std::array<uint64_t, 3> last_epochs{};
  for (const auto& [sightings, ended] : (*packets_)[group]) {
    const Stamp* arrival = seen_by(to, sightings);
    if (arrival == nullptr) continue;
    const std::array sent{ended.contains(one) ? nullptr : seen_by(one, sightings),
                          ended.contains(other) ? nullptr : seen_by(other, sightings)};
    for (const size_t side : {0, 1}) found.packets[side] += sent[side] != nullptr ? 1 : 0;
    if (sent[0] == nullptr || sent[1] == nullptr) continue;
    const std::array epochs{sent[0]->epoch, sent[1]->epoch, arrival->epoch};
    const bool is_comparable = std::exchange(last_epochs, epochs) == epochs && found.shared > 0;
    for (const size_t side : {0, 1}) {
      const Time delay = arrival->at - sent[side]->at;
      if (is_comparable) found.changes[side] += std::abs(delay - last_delays[side]);
      last_delays[side] = delay;
    }
    ++found.shared;
  }
  return found;
}

int Feeders::compare(const Address& group, Node one, Node other, Node to, bool are_abreast) const {
  const auto& [packets, shared, changes] = contest(group, one, other, to);
  if (shared < fewest_packets) return 0;
  const auto steps = static_cast<double>(shared - 1);
  const std::array jitter{static_cast<double>(changes[0]) / steps, static_cast<double>(changes[1]) / steps};
  const auto [least, most] = std::ranges::minmax(jitter);
  const int steadier = jitter[0] < jitter[1] ? 1 : -1;
  const double clear_ratio = 1 + clear_share / std::sqrt(static_cast<double>(shared));
  if (most > clear_ratio * least + rounding_us) return steadier;
  if (!are_abreast) return 0;
  // This comes second, since a tap may miss packets.
  if (packets[0] != packets[1]) return packets[0] > packets[1] ? 1 : -1;
  return most > least + rounding_us ? steadier : 0;
}

}  // namespace sojourn::match
