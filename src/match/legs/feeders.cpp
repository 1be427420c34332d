#include "match/legs/feeders.h"

#include <cmath>

namespace sojourn::match {
namespace {

constexpr int64_t fewest_packets = 4;
/// Chance seldom makes one of two like delays less steady by this share, divided by the root of the packets' number.
constexpr double clear_share = 4;
/// Stamps are rounded, so a smaller difference means nothing.
constexpr double rounding_us = 1;

}  // namespace

void Feeders::add(const Address& group, std::span<const Sighting* const> sightings) {
  for (const Sighting* from : sightings) {
    for (const Sighting* to : sightings) {
      if (from == to) continue;
      Link& link = links_[{group, +from->node, +to->node}];
      const Time delay = to->at() - from->at();
      if (link.packets++ > 0) link.changes += std::abs(delay - link.last_delay);
      link.last_delay = delay;
    }
  }
}

int Feeders::compare(const Address& group, Node one, Node other, Node to, bool are_abreast) const {
  std::array<double, 2> jitter{};
  std::array<int64_t, 2> packets{};
  for (size_t index = 0; const Node from : {one, other}) {
    const auto found = links_.find({group, from, to});
    if (found == links_.end() || found->second.packets < fewest_packets) return 0;
    packets[index] = found->second.packets;
    jitter[index] = static_cast<double>(found->second.changes) / static_cast<double>(packets[index] - 1);
    ++index;
  }
  const auto [least, most] = std::ranges::minmax(jitter);
  const int steadier = jitter[0] < jitter[1] ? 1 : -1;
  const double clear_ratio = 1 + clear_share / std::sqrt(static_cast<double>(std::ranges::min(packets)));
  if (most > clear_ratio * least + rounding_us) return steadier;
  if (!are_abreast) return 0;
  // This comes second, since a tap may miss packets.
  if (packets[0] != packets[1]) return packets[0] > packets[1] ? 1 : -1;
  return most > least + rounding_us ? steadier : 0;
}

}  // namespace sojourn::match
