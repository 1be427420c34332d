#include "match/legs/branches.h"

#include "match/circuits.h"

namespace sojourn::match {

std::vector<Burst> copies_apart(const Route& route, Time slack, const Burst& burst) {
  if (burst.sent.size() < 2 || burst.sent.back().at() - burst.sent.front().at() > in_micros(batch::fold_window) + slack)
    return {};
  NodeSet left = 0;
  for (const Visit& visit : burst.sent) left |= visit.nodes;
  std::vector<Burst> copies;
  size_t placed = 0;
  for (const NodeSet strand : strands_of(route, left)) {
    Burst& copy = copies.emplace_back(burst);
    for (Journey* visits : {&copy.sent, &copy.on_the_way, &copy.arrived}) {
      const auto is_off_it = [&](const Visit& one) { return !strand.contains(one.node()); };
      visits->erase(std::remove_if(visits->begin(), visits->end(), is_off_it), visits->end());
      placed += visits->size();
    }
  }
  const bool all_fit = copies.size() == burst.sent.size() &&
                       placed == burst.sent.size() + burst.on_the_way.size() + burst.arrived.size();
  return all_fit ? copies : std::vector<Burst>();
}

}  // namespace sojourn::match
