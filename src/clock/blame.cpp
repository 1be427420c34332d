#include "clock/blame.h"

#include <fmt/format.h>

#include <algorithm>

#include "clock/solver.h"

namespace sojourn::clock {
namespace {

std::string names_of(std::span<const Timeline> timelines, const NodeSet& nodes) {
  std::vector<std::string_view> names;
  for (size_t node = 0; node < timelines.size(); ++node) {
    if (nodes[node]) names.push_back(timelines[node].probe().name);
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

/// With no circuits, only hop limits say which of a hub's hand-offs a packet passed first.
bool may_be_out_of_order(const config::Network& network, std::span<const Timeline> timelines, const NodeSet& suspects) {
  std::vector<config::SiteId> sites;
  for (size_t node = 0; node < timelines.size(); ++node) {
    const config::Probe& probe = timelines[node].probe();
    if (suspects[node] && probe.position == config::Position::handoff && probe.circuit.empty())
      sites.push_back(probe.site);
  }
  return std::ranges::any_of(sites, [&](config::SiteId hub) {
    const auto passes_it = [&](const config::Site& site) { return std::ranges::binary_search(site.via, hub); };
    return std::ranges::count(sites, hub) > 1 && std::ranges::any_of(network.sites, passes_it);
  });
}

std::string blame_contradiction(const config::Network& network, std::span<const Timeline> timelines,
                                const Consistent& solved) {
  const Doubts& doubts = solved.graph.doubts();
  std::vector<std::string> suspects;
  if (doubts.anchors.any())
    suspects.push_back("the clock source or max_error_us of " + names_of(timelines, doubts.anchors));
  if (may_be_out_of_order(network, timelines, doubts.anchors))
    suspects.emplace_back("for a firewall between them that raises the TTL, which naming their circuits rules out");
  if (doubts.min_delays) suspects.emplace_back("the minimum delays declared for this path");
  if (doubts.rates.any()) {
    suspects.push_back("for a step, or drift beyond max_drift_ppm, at " + names_of(timelines, doubts.rates));
  }
  const std::string extent =
      solved.contradiction > 0 ? fmt::format("{:.0f} µs", solved.contradiction) : "on other lanes";
  return fmt::format("{} {} sooner than they can: check {}", contradiction_blamed, extent,
                     fmt::join(suspects, ", and "));
}

std::string blame_source(const Timeline& timeline, Us error) {
  const std::string& name = timeline.probe().name;
  if (timeline.probe().clock.source == config::ClockSource::declared) {
    return fmt::format("{} declares an error of {:.0f} µs: give it a better source and lower its max_error_us", name,
                       in_us(timeline.probe().clock.max_error));
  }
  if (timeline.by_all_anchors().basis == Basis::holdover) {
    return fmt::format("{} has lost its clock source and may have drifted {:.0f} µs: restore the source", name, error);
  }
  return fmt::format("the clock source of {} is good to only {:.0f} µs: use GNSS or PTP at its site", name, error);
}

std::string blame_unanchored(const config::Network& network, std::span<const Timeline> timelines, const End& end) {
  const config::Probe& probe = timelines[end.node].probe();
  const bool has_source = probe.clock.source != config::ClockSource::none;
  const std::string fault = probe.name + (has_source ? " gets no time from its clock source" : " has no clock source");
  const char* remedy = has_source ? "repair the source" : "give it one";
  const auto neighbour = std::ranges::find_if(
      timelines, [&](const Timeline& other) { return other.probe().site == probe.site && other.has_anchors(); });
  if (neighbour == timelines.end()) {
    const config::Site* site = network.site(probe.site);
    return fmt::format("{}, and no probe at {} lends it one: {} (GNSS or PTP, through chrony)", fault,
                       site != nullptr ? site->name : "its site", remedy);
  }
  if (end.error == unbounded) {
    return fmt::format("{}, and too little traffic runs both ways between it and {}: {}", fault,
                       neighbour->probe().name, remedy);
  }
  // The error is the lender's and the hops' together.
  if (2 * neighbour->by_all_anchors().error > end.error)
    return blame_source(*neighbour, neighbour->by_all_anchors().error);
  return fmt::format("{}, and its hops to {} leave {:.0f} µs of error: {}, or declare the hops' minimum delays", fault,
                     neighbour->probe().name, end.error, remedy);
}

bool is_lent_time(std::span<const Timeline> timelines, const Timeline& borrower) {
  return std::ranges::any_of(timelines, [&](const Timeline& other) {
    return other.probe().site == borrower.probe().site && other.has_anchors();
  });
}

std::string blame_end(const config::Network& network, std::span<const Timeline> timelines, const Graph& graph,
                      const End& end) {
  const Timeline& timeline = timelines[end.node];
  const std::string& name = timeline.probe().name;
  const Us size = timeline.is_on_crystal() ? 0 : graph.hidden_step(end.node);
  if (size > 0 && graph.surely_moved(end.node)) {
    return fmt::format("a clock at or next to {} stepped, or slewed fast, by about {:.0f} µs: give it a steady source",
                       name, size);
  }
  if (size > 0 && is_lent_time(timelines, timeline)) {
    return fmt::format(
        "one direction's delay at {} jumped by about {:.0f} µs, and nothing shows that a queue did it and not its "
        "clock: give it a source",
        name, size);
  }
  if (!timeline.has_anchors()) return blame_unanchored(network, timelines, end);
  return blame_source(timeline, end.error);
}

/// An end within its half of the limit is not at fault.
bool is_at_fault(const End& end, const End& other) {
  return end.error >= std::min(in_us(degraded_above) / 2, std::max(end.error, other.error));
}

}  // namespace

ClockSuspects suspects_of(std::span<const Timeline> timelines, const Consistent& solved, End from, End to) {
  using enum ClockSuspects;
  const auto choose = [](bool is_near, bool is_far, ClockSuspects both) {
    return is_near == is_far ? both : is_near ? near : far;
  };
  const Doubts& doubts = solved.graph.doubts();
  const NodeSet outvoted = outvoted_sources(timelines);
  const NodeSet doubted = outvoted.any() ? outvoted : doubts.anchors | doubts.rates;
  if (doubted.any() || doubts.min_delays) return choose(doubted[from.node], doubted[to.node], either);
  return choose(is_at_fault(from, to), is_at_fault(to, from), each);
}

std::string blame(const config::Network& network, std::span<const Timeline> timelines, const Consistent& solved,
                  End from, End to) {
  if (const NodeSet outvoted = outvoted_sources(timelines); outvoted.any()) {
    return fmt::format("the clock source of {} is far from the collectors' time, and other sources are not: check it",
                       names_of(timelines, outvoted));
  }
  const Doubts& doubts = solved.graph.doubts();
  if (doubts.anchors.any() || doubts.min_delays || doubts.rates.any())
    return blame_contradiction(network, timelines, solved);
  std::vector<std::string> faults;
  for (const auto& [end, other] : {std::pair(from, to), std::pair(to, from)}) {
    if (is_at_fault(end, other)) faults.push_back(blame_end(network, timelines, solved.graph, end));
  }
  faults.erase(std::ranges::unique(faults).begin(), faults.end());
  return fmt::format("{}", fmt::join(faults, "; "));
}

}  // namespace sojourn::clock
