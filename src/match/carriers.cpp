// A path passes a third site that no `via` lists if a probe there has seen it three times, at most 2 minutes apart. The
// source's probes remember that for 3 minutes after the last packet. One that is out of reach, or reads a file, may not
// hear in time. Its seconds with a loss or a delay wait for the other sites' backlogs, and then name every third site
// that has reported the path since. Its other seconds may name none, but a sum names all that any of its seconds does.
#include "match/carriers.h"

#include <algorithm>

#include "config/routes.h"
#include "match/legs/journey.h"
#include "match/ways/contradicted_feeds.h"

namespace sojourn::match {
namespace {

using config::Position;

bool has_stage(const config::Network& network, const config::Site& site, Position position) {
  return std::ranges::any_of(site.probes, [&](config::ProbeId id) { return network.probe(id)->position == position; });
}

bool has_one_stage(const config::Network& network, const config::Site& site) {
  return !has_stage(network, site, Position::edge) || !has_stage(network, site, Position::handoff);
}

/// The carriers of the site's outermost probes, if each has one and it is not `own`.
std::vector<std::string> unavoidable(const config::Network& network, const config::Site& site, const std::string& own) {
  const Position outermost = has_stage(network, site, Position::handoff) ? Position::handoff : Position::edge;
  std::vector<std::string> carriers;
  for (const config::ProbeId id : site.probes) {
    const config::Probe& probe = *network.probe(id);
    if (probe.position != outermost) continue;
    if (probe.carrier.empty() || probe.carrier == own) return {};
    carriers.push_back(probe.carrier);
  }
  return carriers;
}

/// `on_the_way` is called only for a circuit.
void name_entry(Entry& entry, const config::Network& network, Segment segment, std::string_view dst_site,
                const auto& on_the_way) {
  const std::vector<std::string>& to = entry.circumstances.at(entry.path.circumstances).to;
  auto [own, others] = carriers_of(network, segment, entry.from, dst_site, to);
  if (own.empty()) return;
  if (const std::vector<config::ProbeId> thirds = on_the_way(); !thirds.empty())
    others = carriers_of(network, segment, entry.from, dst_site, to, thirds).others;
  entry.carrier = std::move(own);
  entry.other_carriers = std::move(others);
}

/// Any delay can become an incident.
bool counts_against_a_carrier(const Entry& entry) {
  const auto has_loss = [](const Tally& tally) { return tally.counts.lost > 0; };
  return entry.vanished > 0 || !entry.delays_us.empty() || std::ranges::any_of(entry.flows, has_loss);
}

std::vector<config::ProbeId> probes_on_the_way(Window& window, Node from, const Entry& entry, config::SiteId peer) {
  const Route& route = window.route;
  const Tap& tap = route.taps[from];
  if (route.on_the_way.contains(from)) return {};
  std::vector<config::ProbeId> probes;
  const auto read = [&](std::span<const batch::Via> vias) {
    for (const batch::Via& via : vias) {
      if (std::ranges::binary_search(via.peers, peer)) probes = via.probes;
    }
    // A probe remembers a third site for a while after a `via` has declared it.
    std::erase_if(probes, [&](config::ProbeId id) {
      const config::Probe* third = route.network->probe(id);
      const auto hubs = config::sites_on_the_way(*route.network, config::Lane::between(tap.probe->site, peer));
      return third != nullptr && std::ranges::binary_search(hubs, third->site);
    });
  };
  // A loss is not final before the loss wait is over, which gives the word from the third site time to go round.
  bool was_out_of_touch = false;
  for (const Held& held : tap.holdings->batches({window.own_slots.begin, window.slots.end})) {
    read(held.header->vias);
    was_out_of_touch |= held.header->out_of_touch;
  }
  if (!probes.empty() || !was_out_of_touch || route.reviews == nullptr || route.network->sites.size() < 3)
    return probes;
  if (window.lacking() != 0 || !counts_against_a_carrier(entry)) return {};
  std::ignore = window.require_review(from);
  if (const auto review = route.reviews->find(tap.probe->id); review != route.reviews->end())
    read(review->second.vias_in(window.second));
  return probes;
}

/// The site to which what leaves by `from` most likely goes.
const config::Site& next_site(const Window& window, Node from) {
  const Route& route = window.route;
  Node best = first_of(route.stages[window.to]);
  for_each_node(route.stages[window.to], [&](Node node) {
    if (route.on_the_way != 0 && affinity(route, from, node) > affinity(route, from, best)) best = node;
  });
  return *route.network->site(route.taps[best].probe->site);
}

}  // namespace

CarrierNames carriers_of(const config::Network& network, Segment segment, std::string_view from,
                         std::string_view dst_site, std::span<const std::string> to,
                         std::span<const config::ProbeId> on_the_way) {
  if (segment != Segment::wan && segment != Segment::end_to_end && segment != Segment::leg) return {};
  const config::Probe* near = network.probe(config::id_of(from));
  if (near == nullptr || near->carrier.empty()) return {};
  const config::Site* far = network.site(config::id_of(dst_site));
  if (far == nullptr) return {};
  if (segment != Segment::leg && config::has_legs(network, config::Lane::between(near->site, far->id))) return {};
  if (segment == Segment::end_to_end &&
      !(has_one_stage(network, *network.site(near->site)) && has_one_stage(network, *far))) {
    return {};
  }
  CarrierNames carriers{near->carrier};
  for (const std::string& probe : to) {
    if (std::string other = network.carrier_of(probe); !other.empty() && other != carriers.own)
      carriers.others.push_back(std::move(other));
  }
  std::vector<std::string> third_sites;
  for (const config::ProbeId id : on_the_way) {
    const config::Probe* third = network.probe(id);
    if (third == nullptr) continue;
    third_sites.push_back("site " + network.site(third->site)->name);
    if (!third->carrier.empty() && third->carrier != carriers.own) carriers.others.push_back(third->carrier);
  }
  // In an outage nothing arrives to show the way.
  if (carriers.others.empty()) carriers.others = unavoidable(network, *far, carriers.own);
  if (carriers.others.empty()) carriers.others = std::move(third_sites);
  std::ranges::sort(carriers.others);
  carriers.others.erase(std::ranges::unique(carriers.others).begin(), carriers.others.end());
  return carriers;
}

std::vector<std::string> contradicted_routes(const Verdict& verdict, const config::Network& network) {
  std::vector<std::string> sentences = contradicted_feeds(verdict, network);
  const auto lane = config::Lane::between(config::id_of(verdict.src_site), config::id_of(verdict.dst_site));
  const auto segment = std::ranges::find(
      verdict.segments, config::has_legs(network, lane) ? Segment::leg : Segment::wan, &SegmentVerdict::segment);
  if (segment == verdict.segments.end()) return sentences;
  for (const Entry& entry : segment->entries) {
    const config::Probe* near = network.probe(config::id_of(entry.from));
    if (near == nullptr || near->circuit.empty() || entry.circumstances.empty()) continue;
    const std::vector<std::string>& to = entry.circumstances.at(entry.path.circumstances).to;
    // Taps that see each other's frames, and copies sent over two circuits, contradict nothing.
    if (to.size() > 1 && entry.path.counts.duplicates > 0) continue;
    for (const std::string& name : to) {
      const config::Probe* far = network.probe(config::id_of(name));
      if (far == nullptr || config::may_exchange(*near, *far)) continue;
      sentences.push_back(
          fmt::format("packets that leave by {} arrive by {}, though their circuits are \"{}\" and \"{}\"; correct "
                      "circuit or via in the network file",
                      near->name, far->name, near->circuit, far->circuit));
    }
  }
  return sentences;
}

void name_carriers(Verdict& verdict, const config::Network& network, const OnTheWay& on_the_way) {
  for (SegmentVerdict& segment : verdict.segments) {
    for (Entry& entry : segment.entries) {
      name_entry(entry, network, segment.segment, verdict.dst_site,
                 [&] { return on_the_way ? on_the_way(config::id_of(entry.from)) : std::vector<config::ProbeId>(); });
    }
  }
}

void name_carriers(Window& window, SegmentVerdict& segment) {
  const Route& route = window.route;
  const config::SiteId far = route.taps[first_of(route.stages[window.to] & ~route.on_the_way)].probe->site;
  for_each_node(route.stages[window.from], [&](Node from) {
    const auto entry = std::ranges::find(segment.entries, route.taps[from].probe->name, &Entry::from);
    if (entry == segment.entries.end()) return;
    name_entry(*entry, *route.network, segment.segment, next_site(window, from).name,
               [&] { return probes_on_the_way(window, from, *entry, far); });
  });
}

}  // namespace sojourn::match
