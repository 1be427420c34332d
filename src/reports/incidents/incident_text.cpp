// An incident as a sentence and as JSON.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "reports/incidents/incident.h"
#include "results/row_text.h"

namespace sojourn::reports {
namespace {

std::string_view name_of(Trouble kind) { return trouble_names.at(static_cast<size_t>(kind)); }

/// As seen from its site. Empty if it has none.
std::string direction_of(const Incident& incident) {
  if (incident.site.empty() || incident.segment == results::Segment::transit) return "";
  const auto any_has = [&](auto end) { return std::ranges::count(incident.paths, incident.site, end) > 0; };
  return !any_has(&PathHit::far_site) ? "outbound" : !any_has(&PathHit::near_site) ? "inbound" : "both";
}

std::string carriers_of(const Incident& incident) {
  return incident.carrier + fmt::to_string(fmt::join(incident.other_carriers, " + "));
}

/// `paths` has an entry for each probe.
size_t count_paths(const Incident& incident) {
  std::set<std::pair<std::string_view, std::string_view>> paths;
  for (const PathHit& path : incident.paths) paths.emplace(path.src_site, path.dst_site);
  return paths.size();
}

std::string place_of(const Incident& incident) {
  const PathHit& worst = incident.paths.front();
  if (incident.segment == results::Segment::egress) return "on the way out of " + incident.site;
  if (incident.segment == results::Segment::transit) return "on the way through " + incident.site;
  if (incident.segment == results::Segment::ingress) return "on the way into " + incident.site;
  const size_t count = count_paths(incident);
  const std::string paths = fmt::format("{} path{}", count, count == 1 ? "" : "s");
  if (const std::string direction = direction_of(incident); !direction.empty()) {
    const char* const way = direction == "both" ? "to and from" : direction == "inbound" ? "to" : "from";
    return fmt::format("on {} {} {}", paths, way, incident.site);
  }
  const auto all_are = [&](bool or_back) {
    return std::ranges::all_of(incident.paths, [&](const PathHit& path) {
      return (path.near_site() == worst.near_site() && path.far_site() == worst.far_site()) ||
             (or_back && path.near_site() == worst.far_site() && path.far_site() == worst.near_site());
    });
  };
  if (all_are(false)) return fmt::format("from {} to {}", worst.near_site(), worst.far_site());
  if (all_are(true)) return fmt::format("both ways between {} and {}", worst.near_site(), worst.far_site());
  return fmt::format("on {}", paths);
}

/// A leg's own two sites need not name the paths that suffered, and the path between them may have had no trouble. This
/// names the ends that all those share, as in "a leg of east to ops". It is empty if the place says as much.
std::string part_of(const Incident& incident) {
  if (incident.segment == results::Segment::transit) return "";
  const auto shared = [&](auto end) {
    const std::string& first = std::invoke(end, incident.paths.front());
    return std::ranges::count(incident.paths, first, end) == std::ssize(incident.paths) ? first : "";
  };
  const std::string source = shared(&PathHit::src_site);
  const std::string destination = shared(&PathHit::dst_site);
  if ((source.empty() || source == shared(&PathHit::near_site)) &&
      (destination.empty() || destination == shared(&PathHit::far_site)))
    return "";
  if (source.empty()) return "all to " + destination;
  if (destination.empty()) return "all from " + source;
  return fmt::format("a leg of {} to {}", source, destination);
}

json::value flow_json(const results::Row& row) {
  std::string text;
  results::append_json(text, row);
  const bool timed = row.delay && row.delay->error_bound;
  return {{"flow", json::parse(text).at("flow")},
          {"sent", row.sent()},
          {"lost", row.lost},
          {"max_delay_us", timed ? json::value(row.delay->max) : nullptr}};
}

}  // namespace

std::string summary_of(const Incident& incident) {
  const std::string probes = fmt::to_string(fmt::join(incident.probes, " or "));
  if (incident.kind == Trouble::bad_clock) return fmt::format("The clock of {} degraded its delays", probes);
  if (incident.reason) return fmt::format("The tap of {} was blind: {}", probes, sojourn::name_of(*incident.reason));
  if (incident.kind == Trouble::moved) {
    const bool is_partial = incident.is_partial.value;
    const std::string left = !incident.carrier.empty() || is_partial ? incident.carrier : incident.paths.front().from;
    return fmt::format("{} {} moved {}to {}", is_partial ? "Some traffic" : "Traffic", place_of(incident),
                       left.empty() ? "" : fmt::format("from {} ", left),
                       incident.moved_to.empty() ? "another circuit" : incident.moved_to);
  }
  const std::string what = incident.kind == Trouble::outage ? (incident.suspected ? "Suspected outage" : "Outage")
                           : incident.added_delay_ms ? fmt::format("Up to {:g} ms more delay", *incident.added_delay_ms)
                           : incident.loss_percent   ? fmt::format("{:.3g}% loss", *incident.loss_percent)
                                                     : "Loss";
  const std::string carriers = carriers_of(incident);
  const std::string whole = part_of(incident);
  return fmt::format("{}{}{} {}{}{}{}{}", what, incident.watch.empty() ? "" : " of watch ", incident.watch,
                     place_of(incident), whole.empty() ? "" : fmt::format(" ({})", whole),
                     carriers.empty() ? "" : ", on ", carriers,
                     incident.suspected && incident.kind == Trouble::loss ? ", perhaps more than its parts lost" : "");
}

json::object json_of(const Incident& incident) {
  const PathHit& worst = incident.paths.front();
  const auto paths_json = [](const std::vector<PathHit>& hits) {
    json::array paths;
    for (const PathHit& path : hits) {
      json::object one{{"src_site", path.src_site}, {"dst_site", path.dst_site}, {"from", path.from}};
      if (path.step) one["step"] = {{"src_site", path.near_site()}, {"dst_site", path.far_site()}};
      if (path.is_uncounted.value) one["counted"] = false;
      paths.emplace_back(std::move(one));
    }
    return paths;
  };
  const auto flows_json = [](const std::vector<results::Row>& rows) {
    json::array flows;
    for (const results::Row& row : rows) flows.push_back(flow_json(row));
    return flows;
  };
  // Roll-ups keep the counts of seconds with loss, and of no others.
  const auto count = [&](uint64_t samples) {
    return incident.kind == Trouble::delay || incident.kind == Trouble::bad_clock ? json::value()
                                                                                  : json::value(samples);
  };
  const auto segment_name = [](results::Segment segment) { return results::name_of(segment); };
  const std::string where = incident.segment
                                ? fmt::format("{}-{}-{}", segment_name(*incident.segment), worst.from, worst.dst_site)
                                : incident.probes.front();
  return {
      {"id", fmt::format("{}-{}-{}{}{}", name_of(incident.kind), incident.start, where,
                         incident.watch.empty() ? "" : "-", incident.watch)},
      {"kind", name_of(incident.kind)},
      {"start", incident.start},
      {"end", incident.end},
      {"ongoing", incident.ongoing},
      {"provisional", incident.is_provisional.value},
      {"suspected", incident.suspected},
      {"segment", or_null(incident.segment, segment_name)},
      {"carrier", or_null(incident.carrier)},
      {"other_carriers", json::value_from(incident.other_carriers)},
      {"moved_to", or_null(incident.moved_to)},
      {"partial", incident.is_partial.value},
      {"watch", or_null(incident.watch)},
      {"site", or_null(incident.site)},
      {"direction", or_null(direction_of(incident))},
      {"part_of", or_null(part_of(incident))},
      {"probe", or_null(incident.probes.size() == 1 ? incident.probes.front() : "")},
      {"reason", or_null(incident.reason, [](Reason reason) { return sojourn::name_of(reason); })},
      {"src_site", worst.src_site},
      {"dst_site", worst.dst_site},
      {"paths", paths_json(incident.paths)},
      {"end_to_end_paths", paths_json(incident.end_to_end_paths)},
      {"sent", count(incident.sent)},
      {"lost", count(incident.lost)},
      {"counted_start", incident.counted_start()},
      {"counted_end", incident.counted_end()},
      {"loss_percent", or_null(incident.loss_percent, [](double percent) { return std::round(percent * 100) / 100; })},
      {"added_delay_ms", or_null(incident.added_delay_ms)},
      {"summary", summary_of(incident)},
      {"flows", or_null(incident.flows, flows_json)},
      {"flows_partial", incident.flows_partial}};
}

}  // namespace sojourn::reports
