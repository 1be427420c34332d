#include "match/legs/shortcuts.h"

#include "match/ways/turned_round.h"

namespace sojourn::match {

void Shortcuts::learn(const Stops& stops) {
  for (size_t from = 0; from + 3 < stops.size(); from += 2) {
    NodeSet between = 0;
    for (size_t to = from + 3; to < stops.size(); to += 2) {
      between |= only(stops[to - 2]->node) | only(stops[to - 1]->node);
      const Time delay = stops[to]->at() - stops[from]->at();
      Detour& detour =
          detours_.try_emplace({+stops[from]->node, +stops[to]->node}, Detour{{delay, delay}}).first->second;
      detour.delays = {std::min(detour.delays.least, delay), std::max(detour.delays.most, delay)};
      detour.taps |= between;
    }
  }
}

void Shortcuts::close(std::span<const PlainPacket> legs, Time slack) {
  for (auto& [ends, detour] : detours_) {
    detour.delays = with_a_margin(detour.delays, slack);
    starts_ |= only(ends.first);
    ends_ |= only(ends.second);
  }
  for (const PlainPacket& leg : legs) {
    if (!starts_.contains(leg.sent.node) || !ends_.contains(leg.arrival.node)) continue;
    const auto found = detours_.find({+leg.sent.node, +leg.arrival.node});
    if (found != detours_.end() && found->second.takes(delay_of(leg))) ++found->second.skipped_by;
  }
}

NodeSet Shortcuts::skipped_by(const Sighting& from, const Sighting& to) const {
  const auto found = detours_.find({+from.node, +to.node});
  if (found == detours_.end()) return 0;
  const Detour& detour = found->second;
  return detour.skipped_by <= more_than_a_leak && detour.takes(to.at() - from.at()) ? detour.taps : 0;
}

}  // namespace sojourn::match
