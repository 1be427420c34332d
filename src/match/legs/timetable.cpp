#include "match/legs/timetable.h"

namespace sojourn::match {

void Timetable::learn(const Sighting& sent, const Sighting& seen, bool passes_a_hub) {
  const Time time = seen.at() - sent.at();
  DelayRange& range = times_.try_emplace({+sent.node, +seen.node, passes_a_hub}, DelayRange{time, time}).first->second;
  range = {std::min(range.least, time), std::max(range.most, time)};
}

bool Timetable::fits(const Visit& sent, const Visit& seen, bool passes_a_hub, Time margin) const {
  const auto found = times_.find({sent.node(), seen.node(), passes_a_hub});
  const Time time = seen.at() - sent.at();
  return found != times_.end() && time - found->second.least < margin && found->second.most - time < margin;
}

std::vector<Burst> Timetable::tell_apart(const Burst& twins) const {
  Time gap = INT64_MAX;
  for (size_t index = 1; index < twins.sent.size(); ++index)
    gap = std::min(gap, twins.sent[index].at() - twins.sent[index - 1].at());
  if (twins.sent.size() < 2 || gap <= copy_spacing) return {};

  std::vector<Burst> packets;
  for (const Visit& sent : twins.sent) packets.push_back({.group = twins.group, .sent = {sent}, .has_twins = true});
  for (const auto part : {&Burst::on_the_way, &Burst::arrived}) {
    for (const Visit& seen : twins.*part) {
      const auto own = std::ranges::find_if(packets, [&](const Burst& one) {
        return fits(one.sent.front(), seen, part == &Burst::on_the_way || !one.on_the_way.empty(), gap / 3);
      });
      if (own == packets.end()) return {};
      ((*own).*part).push_back(seen);
    }
  }
  if (std::ranges::any_of(packets, is_seen_twice)) return {};
  return packets;
}

}  // namespace sojourn::match
