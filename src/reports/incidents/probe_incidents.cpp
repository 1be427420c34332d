#include "reports/incidents/probe_incidents.h"

#include <algorithm>
#include <map>

#include "reports/incidents/likeness.h"
#include "reports/incidents/path_hits.h"

namespace sojourn::reports {
namespace {

using results::Episode;
using Probes = std::vector<std::string>;

/// A tap's or a clock's episodes this close are one incident.
constexpr Second longest_lull = 10;

const config::Probe* probe_at(Second time, const std::string& name, const config::History& history) {
  return network_at(time, history).probe(config::id_of(name));
}

/// Those of the ends that its seconds name, or of both if they name none.
Probes suspects_of(const Item& item) {
  const std::string& named = item.episode->cause.probe;
  if (named == item.row->from) return {named};
  Probes probes = item.row->to;
  if (named.empty()) probes.push_back(item.row->from);
  std::ranges::sort(probes);
  return probes;
}

/// Two ends that contradict each other are both distrusted on all their paths, and neither is to blame alone.
bool is_a_dispute(const Item& item) {
  return item.episode->cause.reason == Reason::clock_uncertain && item.episode->cause.probe.empty();
}

/// Among the suspects, a bad clock is the one with the most degraded paths. Without a source there is no fault.
std::map<Probes, Items> blame_clocks(const Items& items, const config::History& history) {
  std::map<std::string, Items> by_probe;
  for (Item* item : items) {
    for (const std::string& probe : suspects_of(*item)) by_probe[probe].push_back(item);
  }
  std::map<Probes, Items> blamed;
  for (Item* item : items) {
    const auto has_no_source = [&](const std::string& name) {
      const config::Probe* probe = probe_at(item->episode->start, name, history);
      return probe != nullptr && probe->clock.source == config::ClockSource::none;
    };
    if (has_no_source(item->row->from) || std::ranges::any_of(item->row->to, has_no_source)) continue;
    // Such a dispute need not have degraded its own path.
    if (item->episode->suspected) continue;
    const auto is_meanwhile = [&](const Item* other) { return overlap(*other->episode, *item->episode); };
    const Item* dispute = is_a_dispute(*item) ? item : nullptr;
    std::map<ptrdiff_t, Probes, std::greater<>> by_count;
    for (const std::string& name : suspects_of(*item)) {
      by_count[std::ranges::count_if(by_probe[name], is_meanwhile)].push_back(name);
      for (const Item* other : by_probe[name]) {
        if (dispute == nullptr && is_a_dispute(*other) &&
            is_mostly_in(*item->episode, SlotRange{other->episode->start, other->episode->end}))
          dispute = other;
      }
    }
    blamed[dispute != nullptr ? suspects_of(*dispute) : by_count.begin()->second].push_back(item);
  }
  return blamed;
}

/// `items` are in order of their start.
void add_probe_incidents(const Probes& probes, const Items& items, const config::History& history,
                         std::vector<Incident>& incidents) {
  for (auto first = items.begin(); first != items.end();) {
    const Episode& opening = *(*first)->episode;
    Incident incident{.kind = opening.trouble, .start = opening.start, .end = opening.end, .probes = probes};
    auto last = first;
    for (; last != items.end() && (*last)->episode->start <= incident.end + longest_lull; ++last)
      incident.end = std::max(incident.end, (*last)->episode->end);
    const Items own(std::exchange(first, last), last);
    const Item& longest = **std::ranges::min_element(own, is_stronger);
    if (incident.kind == Trouble::blind_tap) incident.reason = longest.episode->cause.reason;
    if (const config::Probe* probe = probes.size() == 1 ? probe_at(incident.start, probes[0], history) : nullptr)
      incident.site = network_at(incident.start, history).site(probe->site)->name;
    add_paths(incident, own);
    incidents.push_back(std::move(incident));
  }
}

/// A tap falls silent when its carrier does, and for as long.
bool is_silent_from_an_outage(const Item& item, std::span<const Incident> incidents, const config::History& history) {
  const Episode& own = *item.episode;
  if (own.cause.reason != Reason::tap_silent) return false;
  const config::Probe* tap = probe_at(own.start, own.cause.probe, history);
  RangeSet seconds;
  for (const Incident& incident : incidents) {
    if (incident.kind != Trouble::outage || !incident.watch.empty() || !overlap(incident, own)) continue;
    const bool is_anothers =
        tap != nullptr && !tap->carrier.empty() && !incident.carrier.empty() && incident.carrier != tap->carrier;
    if (!is_anothers &&
        (item.touches(incident.paths.front().src_site) || item.touches(incident.paths.front().dst_site)))
      seconds |= time_of(incident);
  }
  return is_mostly_in(own, seconds);
}

/// Packets that a blind tap missed are held against its partner too, since either might have carried them.
bool is_a_blind_partners_fault(const Item& item, const Items& blind) {
  return item.episode->cause.reason == Reason::tap_missed_packets && std::ranges::any_of(blind, [&](const Item* other) {
           const Episode& known = *other->episode;
           return known.cause.reason != Reason::tap_missed_packets && known.start <= item.episode->start + slack &&
                  item.episode->end <= known.end + slack && other->row->src_site == item.row->src_site &&
                  other->row->dst_site == item.row->dst_site;
         });
}

}  // namespace

void add_blind_tap_incidents(const Items& unseen, const config::History& history, std::vector<Incident>& incidents) {
  std::map<Probes, Items> blind;
  for (Item* item : unseen) {
    if (!is_silent_from_an_outage(*item, incidents, history) && !is_a_blind_partners_fault(*item, unseen))
      blind[{item->episode->cause.probe}].push_back(item);
  }
  for (const auto& [probes, items] : blind) add_probe_incidents(probes, items, history, incidents);
}

void add_bad_clock_incidents(const Items& degraded, const config::History& history, std::vector<Incident>& incidents) {
  for (const auto& [probes, items] : blame_clocks(degraded, history))
    add_probe_incidents(probes, items, history, incidents);
}

}  // namespace sojourn::reports
