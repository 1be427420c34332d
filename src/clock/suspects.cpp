#include "clock/suspects.h"

#include <algorithm>
#include <functional>
#include <map>

namespace sojourn::clock {
namespace {

using Test = std::function<bool(const Doubts&)>;

/// `doubts`, and those of the candidates whose doubting would be enough, each on its own.
Doubts with_lone_suspects(Doubts doubts, NodeSet Doubts::*claims, const NodeSet& candidates, const Test& consistent) {
  NodeSet suspects;
  for (size_t node = 0; node < candidates.size(); ++node) {
    if (!candidates[node]) continue;
    Doubts trial = doubts;
    (trial.*claims).set(node);
    suspects[node] = consistent(trial);
  }
  doubts.*claims |= suspects;
  return doubts;
}

/// A site's probes may share one receiver, and then bear each other out. Gives the sources of each site that can be the
/// cause together, though none is among the `lone` suspects.
NodeSet suspect_sites(std::span<const Timeline> timelines, const NodeSet& lone, const Test& consistent) {
  std::map<config::SiteId, NodeSet> sites;
  for (size_t node = 0; node < timelines.size(); ++node)
    sites[timelines[node].probe().site][node] = timelines[node].has_anchors();
  NodeSet suspects;
  for (const auto& [site, sources] : sites) {
    if (sources.count() > 1 && (sources & lone).none() && consistent({.anchors = sources})) suspects |= sources;
  }
  return suspects;
}

Doubts choose_doubts(std::span<const Timeline> timelines, bool has_min_delays, const Test& consistent) {
  NodeSet everyone;
  NodeSet anchored;
  for (size_t node = 0; node < timelines.size(); ++node) {
    everyone.set(node);
    anchored[node] = timelines[node].has_anchors();
  }
  Doubts lone = with_lone_suspects({}, &Doubts::anchors, anchored, consistent);
  lone.anchors |= suspect_sites(timelines, lone.anchors, consistent);
  lone.min_delays = has_min_delays && consistent({.min_delays = true});
  if (consistent(lone)) return lone;

  const Doubts traffic_alone{.anchors = anchored, .min_delays = has_min_delays};
  if (consistent(traffic_alone)) return traffic_alone;

  // The traffic contradicts itself, so the fault is in some stamps, and the anchors may be sound.
  const Doubts unsteady = with_lone_suspects({}, &Doubts::rates, everyone & ~anchored, consistent);
  for (const Doubts& doubts : {Doubts{.stamps = true}, unsteady, Doubts{.rates = everyone & ~anchored},
                               Doubts{.anchors = anchored, .min_delays = has_min_delays, .stamps = true}}) {
    if (consistent(doubts)) return doubts;
  }
  return {.anchors = anchored, .rates = everyone};
}

bool says(const batch::Header* header, batch::Concord concord) {
  return header != nullptr && header->clock.concord == concord;
}

}  // namespace

NodeSet outvoted_sources(std::span<const Timeline> timelines) {
  NodeSet outvoted;
  for (size_t node = 0; node < timelines.size(); ++node) {
    const Timeline& one = timelines[node];
    for (Slot slot = one.slots().begin; slot < one.slots().end; ++slot) {
      const auto outvotes = [&](const Timeline& other) { return says(other.header(slot), batch::Concord::agrees); };
      if (says(one.header(slot), batch::Concord::differs) && std::ranges::any_of(timelines, outvotes))
        outvoted.set(node);
    }
  }
  return outvoted;
}

NodeSet disputed_sources(std::span<const Timeline> timelines) {
  NodeSet disputed = outvoted_sources(timelines);
  for (size_t node = 0; node < timelines.size(); ++node) {
    if (timelines[node].is_contradicted()) disputed.set(node);
  }
  return disputed;
}

Consistent consistent_graph(const config::Network& network, std::span<const Timeline> timelines,
                            const Traffic& traffic) {
  Graph trusting(network, timelines, traffic, {});
  const Us contradiction = trusting.contradiction();
  const NodeSet known = disputed_sources(timelines);
  if (contradiction == 0 && known.none()) return {std::move(trusting)};
  const bool has_min_delays = std::ranges::any_of(traffic, [&](const auto& entry) {
    return min_delay_between(network, timelines[entry.first.first], timelines[entry.first.second]) > 0;
  });
  const Test consistent = [&](const Doubts& trial) {
    return Graph(network, timelines, traffic, trial).contradiction() == 0;
  };
  Doubts doubts =
      known.any() && consistent({.anchors = known}) ? Doubts() : choose_doubts(timelines, has_min_delays, consistent);
  doubts.anchors |= known;
  return {Graph(network, timelines, traffic, doubts), contradiction};
}

}  // namespace sojourn::clock
