// Which rows make which line, under which names and thresholds.
#include "api/export/sla_report.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "api/export/maintenance.h"
#include "api/export/report_line.h"
#include "base/range_set.h"
#include "config/history.h"
#include "config/routes.h"
#include "match/carriers.h"
#include "packet/unmeasured.h"

namespace sojourn::api {
namespace {

using config::id_of;
using Names = std::vector<std::string>;
using Rows = std::vector<const results::Row*>;

struct LineKey {
  std::string src_site;
  std::string dst_site;
  std::string carrier;
  Names other_carriers;
  std::string watch;
  config::SiteId hub = 0;  ///< Where the leg begins, if that is on the way.

  auto operator<=>(const LineKey&) const = default;
};

/// A path that was seen to be idle for all but this share of the period has no line.
constexpr double negligible_blindness = 0.05;

bool has(const Names& names, const std::string& name) { return std::ranges::count(names, name) > 0; }

bool lacks_rows(const results::Answer& answer) { return results::lacks_rows(answer.unavailable); }

/// Leaves out the incidents that lie wholly in maintenance. Incidents are made from a longer time than the period, so
/// the period's own lines say which paths are the carrier's.
void add_incidents(SlaReport& report, const ReportInput& input, std::span<const results::Exclusion> exclusions) {
  report.has_all_incidents = input.incidents_unavailable.empty();
  for (const Incident& incident : input.incidents) {
    bool counts = false;
    for (const PathHit& path : incident.paths) {
      const auto is_its_line = [&](const ReportLine& line) {
        return line.src_site == path.src_site && line.dst_site == path.dst_site && has(line.from, path.from);
      };
      if (incident.carrier.empty() && std::ranges::none_of(report.lines, is_its_line)) continue;
      const RangeSet period =
          RangeSet(SlotRange{report.start, report.end}) -
          excluded_seconds(
              exclusions,
              {.src_site = path.src_site, .dst_site = path.dst_site, .from = path.from, .carrier = incident.carrier});
      counts |= !(path.troubled & period).empty();
    }
    if (!counts) continue;
    Incident& listed = report.incidents.emplace_back(incident);
    // Its paths crossed the others only outside the period.
    if (report.total && !std::exchange(listed.other_carriers, {}).empty()) listed.carrier = report.total->carrier;
  }
}

class Reporter {
 public:
  Reporter(const ReportRequest& request, const ReportInput& input)
      : request_(request),
        query_(request.query),
        input_(input),
        exclusions_(input.exclusions ? *input.exclusions : exclusions_of(request)),
        sure_exclusions_(exclusions_),
        versions_(config::versions_during(request.history, query_.start, query_.end)),
        sources_(names_of(query_.src_site, request)),
        destinations_(names_of(query_.dst_site, request)) {
    std::erase_if(sure_exclusions_, std::mem_fn(&results::Exclusion::is_in_doubt));
  }

  SlaReport run() && {
    SlaReport report{.start = query_.start,
                     .end = query_.end,
                     .segment = query_.segment.value(),
                     .maintenance = request_.maintenance};
    const auto add_notes = [&](const results::Omissions& notes, const std::string& about) {
      for (results::Omission note : notes) {
        if (std::ranges::count(report.unavailable, note.text, &results::Omission::text) == 0)
          note.text.insert(0, about);
        add_omission(report.unavailable, std::move(note));
      }
    };
    add_rows(input_.paths, "");
    add_notes(input_.paths.unavailable, "");
    std::erase_if(groups_, [&](const auto& group) { return is_idle(group.second); });
    if (!query_.from) add_silent_paths();
    for (const auto& [watch, answer] : input_.watches) {
      add_rows(answer, watch);
      add_notes(answer.unavailable, fmt::format("watch {}: ", watch));
    }
    add_notes(input_.incidents_unavailable, "incidents: ");
    if (!query_.from) add_silent_watches();
    Rows all;
    Rows shared_rows;
    std::vector<ReportLine> shared;
    for (const auto& [key, rows] : groups_) {
      if (!wants_sites(key) || is_an_unused_crossing(key, rows)) continue;
      const auto& carrier = request_.carrier;
      if (carrier && key.carrier != *carrier && !has(key.other_carriers, *carrier)) continue;
      if (carrier && !key.other_carriers.empty()) {
        report.shared_paths += key.watch.empty() ? 1 : 0;
        shared.push_back(line_of(key, rows));
        if (key.watch.empty()) shared_rows.insert(shared_rows.end(), rows.begin(), rows.end());
        continue;
      }
      report.lines.push_back(line_of(key, rows));
      if (key.watch.empty()) all.insert(all.end(), rows.begin(), rows.end());
    }
    const auto is_forgotten = [this](const ReportLine& line) { return has_forgotten(line); };
    if (std::ranges::any_of(report.lines, is_forgotten) || std::ranges::any_of(shared, is_forgotten)) {
      report.unavailable.push_back(
          {"the thresholds of paths that have left the network file, and the flows that watches had: this period's "
           "file "
           "is no longer kept",
           results::Omission::Kind::forgotten});
    }
    if (request_.carrier) report.total = total_of(report.lines, shared, all);
    if (request_.carrier) add_outage_time(report, all, shared_rows);
    add_incidents(report, input_, sure_exclusions_);
    if (input_.sees_multicast || !packet::multicast_in(*versions_.back().network).empty())
      report.unmeasured.emplace_back("multicast");
    return report;
  }

 private:
  /// A path with legs has a line for all of `wan`, which is no carrier's, and one for each carrier's leg.
  [[nodiscard]] bool has_a_line(const results::Row& row) const {
    return row.segment == query_.segment ||
           (query_.segment == results::Segment::wan && row.segment == results::Segment::leg && !row.carrier.empty());
  }

  [[nodiscard]] config::SiteId hub_of(const results::Row& row) const {
    for (const config::Version& version : match::is_part_of_wan(row.segment) ? versions_ : versions_.first(0)) {
      if (const config::Probe* from = version.network->probe(id_of(row.from)))
        return from->site == id_of(row.src_site) ? 0 : from->site;
    }
    return 0;
  }

  void add_rows(const results::Answer& answer, const std::string& watch) {
    unseen_[watch] = results::unseen_by_wan(answer.rows);
    std::map<std::array<std::string, 4>, const results::Row*> counted;
    if (std::ranges::any_of(answer.rows, &results::Row::is_in_doubt)) {
      for (const results::Row& row : answer.rows) {
        if (has_a_line(row) && !row.is_in_doubt) counted[crossing_key(row)] = &row;
      }
    }
    for (const results::Row& row : answer.rows) {
      if (row.segment != query_.segment && row.segment == results::Segment::egress &&
          row.state == results::State::provisional)
        open_egress_[{row.src_site, row.dst_site}].push_back(&row);
      if (!has_a_line(row) || query_.from.value_or(row.from) != row.from) continue;
      // Doubtful time goes on the line of the rest, whichever carriers it crossed.
      const auto rest = row.is_in_doubt ? counted.find(crossing_key(row)) : counted.end();
      LineKey key = key_of(rest != counted.end() ? *rest->second : row);
      key.watch = watch;
      key.hub = hub_of(row);
      const auto has_thresholds = [&](const std::string& carrier) { return sla_of(key, carrier) != nullptr; };
      if (watch.empty() || has_thresholds(key.carrier) || std::ranges::any_of(key.other_carriers, has_thresholds))
        groups_[key].push_back(&row);
    }
  }

  /// A watch with thresholds and no sample must not pass unnoticed.
  void add_silent_watches() {
    for (const auto& [watch, answer] : input_.watches) {
      for (const auto& [direction, packets] : unseen_.at(watch)) {
        if (hides_a_carrier(direction, packets, watch)) add_carriers_lines(direction, watch);
      }
    }
    const config::Network& network = *request_.history.back().network;
    const auto name_of = [&](std::optional<config::SiteId> site, const std::optional<std::string>& asked) {
      return site ? network.site(*site)->name : asked.value_or("any");
    };
    for (const config::Sla& sla : network.slas) {
      const auto is_under_it = [&](const auto& group) {
        const LineKey& key = group.first;
        return key.watch == sla.watch && sla.src_site.value_or(id_of(key.src_site)) == id_of(key.src_site) &&
               sla.dst_site.value_or(id_of(key.dst_site)) == id_of(key.dst_site);
      };
      if (sla.watch.empty() || std::ranges::any_of(groups_, is_under_it)) continue;
      const auto answer = input_.watches.find(sla.watch);
      const bool is_withheld = answer != input_.watches.end() && lacks_rows(answer->second);
      groups_.try_emplace({name_of(sla.src_site, query_.src_site),
                           name_of(sla.dst_site, query_.dst_site),
                           sla.carrier.value_or(is_withheld ? request_.carrier.value_or("") : ""),
                           {},
                           sla.watch});
    }
  }

  [[nodiscard]] bool wants_sites(const LineKey& key) const {
    return (sources_.empty() || has(sources_, key.src_site)) &&
           (destinations_.empty() || has(destinations_, key.dst_site));
  }

  /// A blind probe has a row for each path that its site uses, even one on which the far site lacks its carrier.
  [[nodiscard]] bool is_an_unused_crossing(const LineKey& key, const Rows& rows) const {
    const auto has_samples = [](const results::Row* row) { return row->sent() > 0 || !row->waiting_for.empty(); };
    if (key.other_carriers.empty() || std::ranges::any_of(rows, has_samples)) return false;
    return std::ranges::any_of(lines_of({key.src_site, key.dst_site}),
                               [&](const auto& other) { return std::ranges::any_of(other.second, has_samples); });
  }

  /// Rows of 0.3.0 name no carrier, and take those of the network file that was in force.
  [[nodiscard]] LineKey key_of(const results::Row& row) const {
    match::CarrierNames carriers{row.carrier, row.other_carriers};
    if (const auto crossing = request_.crossings.find(crossing_key(row));
        crossing != request_.crossings.end() && row.delivered == 0)
      carriers.others = crossing->second;
    for (const config::Version& version : row.carrier.empty() ? versions_ : versions_.first(0)) {
      if (version.network->probe(id_of(row.from)) == nullptr) continue;
      match::CarrierNames then = match::carriers_of(*version.network, row.segment, row.from, row.dst_site, row.to);
      if (then.own.empty()) return {row.src_site, row.dst_site};
      if (carriers.own.empty()) carriers = std::move(then);
    }
    return {row.src_site, row.dst_site, std::move(carriers.own), std::move(carriers.others)};
  }

  /// A probe that was off has blind rows even on the paths that nobody uses.
  [[nodiscard]] bool is_idle(const Rows& rows) const {
    using enum Reason;
    const auto is_an_absence = [](const match::Cause& cause) {
      constexpr std::array absences{not_capturing, retired, never_reported, spool_lost, clock_step, settings_differ};
      return std::ranges::count(absences, cause.reason) > 0;
    };
    return std::ranges::all_of(rows, [&](const results::Row* row) {
      return row->sent() == 0 && row->waiting_for.empty() && row->active_seconds == row->blind_seconds &&
             row->availability.value_or(results::Availability()).suspect == 0 && is_negligible(row->blind_seconds) &&
             std::ranges::any_of(row->unknown_because, is_an_absence);
    });
  }

  [[nodiscard]] bool is_negligible(int64_t seconds) const {
    return static_cast<double>(seconds) <=
           negligible_blindness * static_cast<double>(std::min(query_.end, request_.now) - query_.start);
  }

  /// The lines of one path, and of its watches.
  [[nodiscard]] std::ranges::subrange<std::map<LineKey, Rows>::const_iterator> lines_of(
      const results::Direction& direction) const {
    return std::ranges::subrange(groups_.lower_bound({direction.first, direction.second}),
                                 groups_.lower_bound({direction.first, direction.second + '\0'}));
  }

  /// Whether the packets that `wan` missed could be the traffic of a carrier that has no row.
  [[nodiscard]] bool hides_a_carrier(const results::Direction& direction, results::Missed missed,
                                     const std::string& watch) const {
    uint64_t seen = 0;
    for (const auto& [key, rows] : lines_of(direction)) {
      for (const results::Row* row : rows) seen += key.watch == watch ? row->estimates().sent() : 0;
    }
    return static_cast<double>(missed.bypassing) >= results::notable_unseen * static_cast<double>(seen + missed.all);
  }

  /// One for each carrier that the path's packets may have taken, and that has none.
  void add_carriers_lines(const results::Direction& direction, const std::string& watch) {
    const auto& [src_site, dst_site] = direction;
    const config::Network& network = *versions_.back().network;
    const config::Network& then = config::has_path(network, id_of(src_site), id_of(dst_site), "")
                                      ? network
                                      : config::newest_with(request_.history, id_of(src_site), id_of(dst_site), "");
    std::set<LineKey> keys;
    const config::Site* source = then.site(id_of(src_site));
    for (const config::ProbeId id : source != nullptr ? source->probes : std::vector<config::ProbeId>()) {
      auto [own, others] = match::carriers_of(then, query_.segment.value(), then.probe(id)->name, dst_site, {});
      if (query_.segment == results::Segment::wan &&
          config::has_legs(then, config::Lane::between(source->id, id_of(dst_site))))
        own = then.probe(id)->carrier;
      if (!own.empty()) keys.insert({src_site, dst_site, std::move(own), std::move(others), watch});
    }
    if (keys.empty()) keys.insert({src_site, dst_site, "", {}, watch});
    for (const LineKey& key : keys) {
      const auto is_its_line = [&](const auto& group) {
        return group.first.watch == watch && (key.carrier.empty() || group.first.carrier == key.carrier);
      };
      if ((watch.empty() || sla_of(key, key.carrier) != nullptr) &&
          std::ranges::none_of(lines_of(direction), is_its_line))
        groups_.try_emplace(key);
    }
  }

  [[nodiscard]] std::string name_of_site(config::SiteId id) const {
    for (const config::Version& version : request_.history) {
      if (const config::Site* site = version.network->site(id)) return site->name;
    }
    return {};
  }

  /// A path is listed though it has no row, if it may have had traffic that was not seen or has thresholds of its own.
  void add_silent_paths() {
    for (const auto& [direction, packets] : unseen_.at("")) {
      if (hides_a_carrier(direction, packets, "")) add_carriers_lines(direction, "");
    }
    // It may be wholly in a tunnel, which only the late edge would show.
    for (const auto& [direction, rows] : open_egress_) {
      const auto is_late = [](const results::Row* row) { return has(row->waiting_for, row->from); };
      if (lines_of(direction).empty() && std::ranges::any_of(rows, is_late)) add_carriers_lines(direction, "");
    }
    for (const auto& [path, silence] : input_.paths.silences) {
      if (!silence.awaited.empty() || !is_negligible(silence.unwatched.size()))
        add_carriers_lines({name_of_site(path.first), name_of_site(path.second)}, "");
    }
    // If a name changed during the period, a path that seems silent may be listed under its old one.
    const bool names_changed = std::ranges::any_of(groups_, [&](const auto& group) {
      const LineKey& key = group.first;
      return !config::has_path(*versions_.back().network, id_of(key.src_site), id_of(key.dst_site), key.carrier);
    });
    const config::Network& then = *(names_changed ? versions_.front() : versions_.back()).network;
    for (const config::Network* network : {&then, request_.history.back().network.get()}) {
      for (const config::Sla& sla : network->slas) {
        if (!sla.src_site || !sla.dst_site || !sla.watch.empty()) continue;
        const std::string carrier = sla.carrier.value_or("");
        if (config::has_path(then, *sla.src_site, *sla.dst_site, carrier) &&
            &config::newest_with(request_.history, *sla.src_site, *sla.dst_site, carrier) == network) {
          add_if_absent({network->site(*sla.src_site)->name, network->site(*sla.dst_site)->name, carrier});
        }
      }
    }
  }

  /// With no carrier, any line of the two sites will do.
  void add_if_absent(const LineKey& key) {
    const auto next = groups_.lower_bound(key);
    const bool is_listed = next != groups_.end() && next->first.src_site == key.src_site &&
                           next->first.dst_site == key.dst_site &&
                           (key.carrier.empty() || next->first.carrier == key.carrier);
    if (!is_listed) groups_.try_emplace(key);
  }

  [[nodiscard]] const config::Sla* sla_of(const LineKey& key, std::string_view carrier) const {
    const config::SiteId src = id_of(key.src_site);
    const config::SiteId dst = id_of(key.dst_site);
    // A circuit of one carrier is gone once either end has left that carrier.
    const auto has_the_circuit = [&](const config::Version& version) {
      const config::Network& network = *version.network;
      if (!config::has_path(network, src, dst, key.carrier)) return false;
      return config::has_legs(network, config::Lane::between(src, dst)) ||
             std::ranges::any_of(network.site(src)->probes, [&](config::ProbeId id) {
               const auto [own, others] =
                   match::carriers_of(network, results::Segment::wan, network.probe(id)->name, key.dst_site, {});
               return own == key.carrier && others.empty();
             });
    };
    const config::History& history = request_.history;
    const auto whole = key.carrier.empty() || !key.other_carriers.empty()
                           ? history.rend()
                           : std::find_if(history.rbegin(), history.rend(), has_the_circuit);
    return (whole != history.rend() ? *whole->network : config::newest_with(history, src, dst, key.carrier))
        .sla(src, dst, carrier, key.watch);
  }

  /// Whether only versions of the network file that are gone say what the line should be held to, or be made from.
  [[nodiscard]] bool has_forgotten(const ReportLine& line) const {
    if (config::is_remembered(request_.history, query_.start)) return false;
    const std::string& carrier = line.other_carriers.empty() ? line.carrier : line.other_carriers.front();
    return !line.watch.empty() || std::ranges::none_of(request_.history, [&](const config::Version& version) {
      return config::has_path(*version.network, id_of(line.src_site), id_of(line.dst_site), carrier);
    });
  }

  [[nodiscard]] results::Silence silence_of(const LineKey& key, const Rows& rows) const {
    const auto found = input_.paths.silences.find({id_of(key.src_site), id_of(key.dst_site)});
    if (found == input_.paths.silences.end()) return {};
    results::Silence silence = found->second;
    silence -= excluded_seconds(sure_exclusions_, {.src_site = key.src_site,
                                                   .dst_site = key.dst_site,
                                                   .from = rows.size() == 1 ? rows.front()->from : "",
                                                   .carrier = key.carrier});
    return silence;
  }

  /// The rows of a watch's path, whose other packets may have crossed other carriers than its own did.
  [[nodiscard]] Rows path_of(const LineKey& watch) const {
    Rows path;
    for (const auto& [key, rows] : lines_of({watch.src_site, watch.dst_site})) {
      if (key.watch.empty() && key.carrier == watch.carrier && key.hub == watch.hub)
        path.insert(path.end(), rows.begin(), rows.end());
    }
    return path;
  }

  /// How much of the rows' outages is one of another row again, as where two taps watch one circuit.
  [[nodiscard]] results::Availability repeated_outages(const Rows& rows, std::string_view watch) const {
    if (rows.size() < 2) return {};
    std::vector<SlotRange> outages;
    RangeSet down;
    uint64_t seconds = 0;
    results::Availability all;
    uint64_t longest = 0;
    for (const results::Row* row : rows) {
      RangeSet own;
      const auto [id, time, stretches] = time_of(*row, watch);
      for (const results::Episode& one : stretches) {
        if (!one.suspected) own |= outages.emplace_back(SlotRange{one.start, one.end});
      }
      own -= excluded_seconds(exclusions_, *row);
      seconds += own.size();
      down |= own;
      all += time;
      longest = std::max(longest, time.unavailable);
    }
    results::Availability repeated{.unavailable = std::min(seconds - down.size(), all.unavailable - longest)};
    std::ranges::sort(outages, {}, &SlotRange::begin);
    for (Second reached = earliest_slot; const SlotRange& outage : outages) {
      repeated.outages += outage.begin < reached ? 1 : 0;
      reached = std::max(reached, outage.end);
    }
    repeated.outages = std::min(repeated.outages, all.outages - std::min<uint64_t>(all.outages, 1));
    return repeated;
  }

  [[nodiscard]] ReportLine line_of(const LineKey& key, const Rows& rows) const {
    ReportLine line{key.src_site, key.dst_site, key.carrier, key.other_carriers, key.watch};
    if (!key.other_carriers.empty())
      line.other_carriers.insert(line.other_carriers.begin(), std::exchange(line.carrier, ""));
    // A path that meets one carrier's limits clears that carrier. One that does not says nothing about it.
    const config::Sla* sla = sla_of(key, request_.carrier.value_or(line.carrier));
    const bool is_borrowed = sla == nullptr;
    for (const std::string& carrier : request_.carrier ? Names() : line.other_carriers)
      sla = sla != nullptr ? sla : sla_of(key, carrier);
    if (sla != nullptr) line.thresholds = *sla;

    const auto& all_unseen = unseen_.at(key.watch);
    const auto unseen = key.hub != 0 ? all_unseen.end() : all_unseen.find({key.src_site, key.dst_site});
    // Rows of flows count neither blind seconds nor outages, but their paths' do, for each watch too.
    Rows path = key.watch.empty() ? rows : path_of(key);
    for (const results::Row* row : key.watch.empty() ? Rows() : path) {
      if (row->is_in_doubt) line.doubtful_time += time_of(*row, key.watch).availability;
    }
    std::erase_if(path, std::mem_fn(&results::Row::is_in_doubt));
    for (const results::Row* row : key.watch.empty() ? Rows() : path) {
      line.active_seconds += row->active_seconds;
      line.blind_seconds += row->blind_seconds;
      line.time += time_of(*row, key.watch).availability;
      // They were read before the watch's, and may lack seconds that have turned final since.
      line.provisional |= row->state == results::State::provisional;
    }
    line.repeated = repeated_outages(path, key.watch);
    const results::Silence silence = silence_of(key, rows);
    add_unwatched(line, silence.unwatched.size() * std::max<int64_t>(std::ssize(path), 1));
    add_figures(line, rows, unseen == all_unseen.end() ? results::Missed() : unseen->second);
    const results::Answer& answer = key.watch.empty() ? input_.paths : input_.watches.at(key.watch);
    // Being provisional is not enough: so is any period with seconds in which no probe ran.
    const auto is_awaited = [](const results::Row* row) { return row->pending > 0 || !row->waiting_for.empty(); };
    // The newest seconds have no row yet, and are not named either.
    constexpr Second youngest = 3;
    const bool is_young = query_.end - 1 <= request_.now && query_.end > request_.now - youngest;
    // What passed no hand-off is known only once the edges have reported.
    const auto edges = open_egress_.find({key.src_site, key.dst_site});
    line.provisional |= edges != open_egress_.end();
    const bool awaits_edges = edges != open_egress_.end() && std::ranges::any_of(edges->second, is_awaited);
    line.provisional |= path.empty() && ((!rows.empty() && is_young) || !silence.awaited.empty());
    const bool has_just_ended = line.provisional && is_young;
    const bool is_whole = !has_just_ended && !lacks_rows(answer) && silence.awaited.empty() &&
                          std::ranges::none_of(rows, is_awaited) && std::ranges::none_of(path, is_awaited) &&
                          !has_forgotten(line);
    judge(line, is_whole && !awaits_edges ? Outcome::met : Outcome::inconclusive,
          is_whole && !is_borrowed ? Outcome::breached : Outcome::inconclusive);
    if (has_forgotten(line)) line.outcome = Outcome::inconclusive;
    return line;
  }

  /// From the rows' timelines, so that it does not depend on how incidents are grouped. A shared path's outage is
  /// surely the carrier's only if the path crossed no other in the minutes around it.
  void add_outage_time(SlaReport& report, const Rows& own, const Rows& shared) const {
    std::map<std::array<std::string_view, 2>, RangeSet> on_it_alone;
    for (const Incident& incident : input_.incidents) {
      if (incident.carrier != request_.carrier) continue;
      for (const PathHit& path : incident.paths) on_it_alone[{path.from, path.dst_site}] |= path.troubled;
    }
    RangeSet sure;
    RangeSet possible;
    uint64_t unknown = report.total.value().unwatched_seconds;  // Rows do not say when, so it may all lie apart.
    const auto add = [&](const results::Row& row, const RangeSet& its_time) {
      const results::Availability time = row.availability.value_or(results::Availability());
      uint64_t undated = time.suspect;  // Seconds that 0.6.0 made final give only their number.
      const RangeSet left_out = row.episodes.empty() ? RangeSet() : excluded_seconds(exclusions_, row);
      for (const results::Episode& one : row.episodes) {
        if (one.trouble != Trouble::outage) continue;
        if (one.suspected) undated -= std::min<uint64_t>(undated, one.end - one.start);
        const RangeSet seconds = RangeSet({one.start, one.end}) - left_out;
        possible |= seconds;
        if (!one.suspected && !row.is_in_doubt) sure |= seconds & its_time;
      }
      unknown += time.unknown + undated;
    };
    for (const results::Row* row : own) add(*row, SlotRange{report.start, report.end});
    for (const results::Row* row : shared) add(*row, on_it_alone[{row->from, row->dst_site}]);
    report.outage_seconds = sure.size();
    report.most_outage_seconds = std::min(possible.size() + static_cast<Second>(unknown), report.end - report.start);
    report.has_all_outages = !lacks_rows(input_.paths) && !report.total.value().has_unrecorded_time;
  }

  /// Paths have their own thresholds, so its outcomes are the worst of theirs. One that it shares cannot convict it,
  /// and clears it only by meeting them.
  [[nodiscard]] ReportLine total_of(std::span<const ReportLine> lines, std::span<const ReportLine> shared,
                                    const Rows& rows) const {
    // A path whose every probe is late has no line yet.
    ReportLine total{.carrier = request_.carrier.value(), .provisional = input_.has_unfinished_seconds};
    for (const ReportLine& line : shared) {
      total.provisional |= line.provisional;
      for (const auto check : line_outcomes)
        total.*check = line.*check > Outcome::met ? Outcome::inconclusive : total.*check;
    }
    results::Missed missed;
    for (const ReportLine& line : lines) {
      total.provisional |= line.provisional;
      // A watch's packets are among its path's.
      if (line.watch.empty()) {
        missed = {missed.all + line.sum.missed, missed.bypassing + line.sum.unseen};
        add_unwatched(total, line.unwatched_seconds);
        total.repeated += line.repeated;
      }
      for (const auto check : line_outcomes) total.*check = std::max(total.*check, line.*check);
    }
    // A line that is missing altogether may be the one that breaches.
    const auto lacks_a_watch = [&](const config::Sla& sla) {
      const auto answer = input_.watches.find(sla.watch);
      return sla.carrier.value_or(total.carrier) == total.carrier && answer != input_.watches.end() &&
             lacks_rows(answer->second);
    };
    const auto lacks_one_of = [&](const config::Version& version) {
      return std::ranges::any_of(version.network->slas, lacks_a_watch);
    };
    if (std::ranges::any_of(request_.history, lacks_one_of))
      total.outcome = std::max(total.outcome, Outcome::inconclusive);
    add_figures(total, rows, missed);
    total.from.clear();
    return total;
  }

  const ReportRequest& request_;
  const results::Query& query_;
  const ReportInput& input_;
  std::vector<results::Exclusion> exclusions_;
  std::vector<results::Exclusion> sure_exclusions_;
  std::span<const config::Version> versions_;
  Names sources_;
  Names destinations_;
  std::map<std::string, std::map<results::Direction, results::Missed>> unseen_;  ///< By watch.
  std::map<results::Direction, Rows> open_egress_;  ///< The provisional rows that `unseen_` rests on.
  std::map<LineKey, Rows> groups_;
};

}  // namespace

const char* name_of(Outcome outcome) {
  return std::array{"no_threshold", "met", "inconclusive", "breached"}.at(static_cast<size_t>(outcome));
}

Names names_of(const std::optional<std::string>& site, const ReportRequest& request) {
  return config::all_names(request.history, site, request.query.start, request.query.end);
}

results::Query rows_for(const ReportRequest& request) {
  results::Query query = request.query;
  query.step = 0;
  query.limit = results::no_limit;
  query.by_carrier = true;
  query.with_legs = true;
  query.with_egress = query.segment == results::Segment::wan;
  query.exclusions = exclusions_of(request);
  // What one probe could not see shows only against all of them.
  query.from.reset();
  for (auto* site : {&query.src_site, &query.dst_site}) {
    if (names_of(*site, request).size() > 1) site->reset();
  }
  return query;
}

results::Query for_watch(results::Query query, const config::Network& network, const std::string& watch) {
  query.kind = results::RowKind::flow;
  query.pools = true;
  for (const config::Watch& one : network.watches) {
    if (one.name != watch) continue;
    query.flows.push_back(one.flows);
    if (one.dscp) query.dscps.push_back(*one.dscp);
  }
  return query;
}

std::vector<results::Query> rows_for(const ReportRequest& request, const std::string& watch, Second unit) {
  const auto has_it = [&](const config::Version& version) {
    return std::ranges::count(version.network->watches, watch, &config::Watch::name) > 0;
  };
  const results::Query whole = rows_for(request);
  std::vector<config::Version> versions;
  std::ranges::copy_if(config::versions_during(request.history, whole.start, whole.end), std::back_inserter(versions),
                       has_it);
  if (const auto newest = std::find_if(request.history.rbegin(), request.history.rend(), has_it);
      versions.empty() && newest != request.history.rend())
    versions.push_back(*newest);

  std::vector<results::Query> queries;
  Bytes last;
  for (const config::Version& version : versions) {
    results::Query query = for_watch(whole, *version.network, watch);
    if (const Bytes own = pack({"a query", 1}, query); std::exchange(last, own) == own) continue;
    if (!queries.empty()) queries.back().end = query.start = std::max(version.since, whole.start);
    queries.push_back(std::move(query));
  }
  if (queries.size() > 1) std::erase_if(queries, [](const results::Query& query) { return query.start >= query.end; });
  if (queries.size() < 2) return queries;

  std::set<Second> cuts{whole.start, whole.end};
  for (const results::Query& query : std::span(queries).subspan(1)) {
    for (const Second up : {Second{0}, unit - 1})
      cuts.insert(std::clamp((query.start + up) / unit * unit, whole.start, whole.end));
  }
  std::vector<results::Query> parts;
  for (auto start = cuts.begin(), end = std::next(start); end != cuts.end(); ++start, ++end) {
    for (const results::Query& query : queries) {
      if (query.start >= *end || query.end <= *start) continue;
      parts.push_back(query);
      parts.back().start = *start;
      parts.back().end = *end;
    }
  }
  return parts;
}

SlaReport make_report(const ReportRequest& request, const ReportInput& input) { return Reporter(request, input).run(); }

}  // namespace sojourn::api
