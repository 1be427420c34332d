#include "reports/sla/line_set.h"

#include <set>

#include "config/history.h"
#include "config/routes.h"
#include "match/carriers.h"
#include "reports/leg_sites.h"
#include "reports/sla/report_queries.h"

namespace sojourn::reports {
namespace {

using config::id_of;

/// A path that was seen to be idle for all but this share of the period has no line.
constexpr double negligible_blindness = 0.05;

/// `egress` does not call a packet unseen if `wan` has it under other bytes, as in a tunnel between the sites' own
/// addresses. That serves the path, but not a watch, whose flows those bytes are not. So any of a watch's packets that
/// `egress` did not time may be what its `wan` falls short by.
///
/// Where it times few, as with no clock, a small shortfall passes for chance. The packets that it left unknown still
/// count, since those that such a tunnel lost are among them.
std::map<results::Direction, results::Missed> unseen_of_a_watch(std::vector<results::Row> rows) {
  const auto unseen_among = [&](const auto& candidates_of) {
    for (results::Row& row : rows) {
      if (row.segment != results::Segment::egress) continue;
      results::Estimates packets = row.estimates();
      const uint64_t candidates = candidates_of(row, packets);
      packets.extras.unexplained = candidates - std::min(candidates, packets.extras.unseen + packets.extras.missed);
      row.estimated = packets;
    }
    return results::unseen_by_wan(rows);
  };
  auto unseen = unseen_among([](const results::Row& row, const results::Estimates& packets) {
    const uint64_t timed = row.delay && !row.delay->error_bound ? row.delay->count * row.one_in : packets.timed;
    const uint64_t left = packets.delivered + packets.unknown;
    return left - std::min(left, timed);
  });
  for (const auto& [direction, missed] :
       unseen_among([](const results::Row&, const results::Estimates& packets) { return packets.unknown; })) {
    if (missed.all > unseen[direction].all) unseen[direction] = missed;
  }
  return unseen;
}

}  // namespace

LineSet::LineSet(const ReportRequest& request, const ReportInput& input)
    : request_(request),
      query_(request.query),
      input_(input),
      versions_(config::versions_during(request.history, query_.start, query_.end)),
      sources_(names_of(query_.src_site, request)),
      destinations_(names_of(query_.dst_site, request)) {
  add_rows(input_.paths, "");
  std::erase_if(groups_, [&](const auto& group) { return is_idle(group.second); });
  if (!query_.from) add_silent_paths();
  for (const auto& [watch, answer] : input_.watches) add_rows(answer, watch);
  if (!query_.from) add_silent_watches();
}

results::Missed LineSet::unseen_of(const LineKey& key) const {
  const auto& all_unseen = unseen_.at(key.watch);
  const auto unseen = all_unseen.find({key.src_site, key.dst_site});
  if (unseen == all_unseen.end()) return {};
  if (key.hub == 0) return unseen->second;
  if (request_.rules == Rules::of_0_7) return {};
  // A hub sees what a blind hand-off at the source missed. It sees into a tunnel only if that ends there, and it then
  // sends on more than the source was seen to send.
  uint64_t at_source = 0;
  uint64_t at_hub = 0;
  for (const auto& [other, rows] : lines_of(unseen->first)) {
    for (const results::Row* row : rows) {
      if (other.watch != key.watch || row->segment != results::Segment::leg) continue;
      at_source += other.hub == 0 ? row->estimates().sent() : 0;
      at_hub += other.hub == key.hub ? row->estimates().sent() : 0;
    }
  }
  const uint64_t bypassing = unseen->second.bypassing;
  const uint64_t hidden = bypassing - std::min(bypassing, at_hub - std::min(at_hub, at_source));
  return {hidden, hidden};
}

Rows LineSet::exits_of(const results::Direction& direction) const {
  const auto exits = exits_.find(direction);
  return exits == exits_.end() ? Rows() : exits->second;
}

Rows LineSet::open_egress_of(const LineKey& key) const {
  const auto edges = open_egress_.find({key.src_site, key.dst_site});
  return edges == open_egress_.end() ? Rows() : edges->second;
}

/// A path with legs has a line for all of `wan`, which is no carrier's, and one for each carrier's leg.
bool LineSet::has_a_line(const results::Row& row) const {
  return row.segment == query_.segment ||
         (query_.segment == results::Segment::wan && row.segment == results::Segment::leg && !row.carrier.empty());
}

config::SiteId LineSet::hub_of(const results::Row& row) const {
  for (const config::Version& version : match::is_part_of_wan(row.segment) ? versions_ : versions_.first(0)) {
    if (const config::Probe* from = version.network->probe(id_of(row.from)))
      return from->site == id_of(row.src_site) ? 0 : from->site;
  }
  return 0;
}

void LineSet::add_rows(const results::Answer& answer, const std::string& watch) {
  unseen_[watch] = watch.empty() || request_.rules == Rules::of_0_7 ? results::unseen_by_wan(answer.rows)
                                                                    : unseen_of_a_watch(answer.rows);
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
    if (watch.empty() && row.segment == results::Segment::wan) exits_[{row.src_site, row.dst_site}].push_back(&row);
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
void LineSet::add_silent_watches() {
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

bool LineSet::wants_sites(const LineKey& key) const {
  return (sources_.empty() || has(sources_, key.src_site)) &&
         (destinations_.empty() || has(destinations_, key.dst_site));
}

bool LineSet::is_an_unused_crossing(const LineKey& key, const Rows& rows) const {
  const auto has_samples = [](const results::Row* row) { return row->sent() > 0 || !row->waiting_for.empty(); };
  if (key.other_carriers.empty() || std::ranges::any_of(rows, has_samples)) return false;
  return std::ranges::any_of(lines_of({key.src_site, key.dst_site}),
                             [&](const auto& other) { return std::ranges::any_of(other.second, has_samples); });
}

/// Rows of 0.3.0 name no carrier, and take those of the network file that was in force.
LineKey LineSet::key_of(const results::Row& row) const {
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
bool LineSet::is_idle(const Rows& rows) const {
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

bool LineSet::is_negligible(int64_t seconds) const {
  return static_cast<double>(seconds) <=
         negligible_blindness * static_cast<double>(std::min(query_.end, request_.now) - query_.start);
}

std::ranges::subrange<std::map<LineKey, Rows>::const_iterator> LineSet::lines_of(
    const results::Direction& direction) const {
  return std::ranges::subrange(groups_.lower_bound({direction.first, direction.second}),
                               groups_.lower_bound({direction.first, direction.second + '\0'}));
}

/// Whether the packets that `wan` missed could be the traffic of a carrier that has no row.
bool LineSet::hides_a_carrier(const results::Direction& direction, results::Missed missed,
                              const std::string& watch) const {
  uint64_t seen = 0;
  for (const auto& [key, rows] : lines_of(direction)) {
    for (const results::Row* row : rows) seen += key.watch == watch ? row->estimates().sent() : 0;
  }
  return static_cast<double>(missed.bypassing) >= results::notable_unseen * static_cast<double>(seen + missed.all);
}

/// One for each carrier that the path's packets may have taken, and that has none.
void LineSet::add_carriers_lines(const results::Direction& direction, const std::string& watch) {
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
  if (query_.segment == results::Segment::wan && request_.rules != Rules::of_0_7) {
    for (const config::Probe* exit : exits_of_hubs(then, id_of(src_site), id_of(dst_site)))
      keys.insert({src_site, dst_site, exit->carrier, {}, watch, exit->site});
  }
  for (const LineKey& key : keys) {
    const auto is_its_line = [&](const auto& group) {
      return group.first.watch == watch && (key.carrier.empty() || group.first.carrier == key.carrier);
    };
    if ((watch.empty() || sla_of(key, key.carrier) != nullptr) &&
        std::ranges::none_of(lines_of(direction), is_its_line))
      groups_.try_emplace(key);
  }
}

std::string LineSet::name_of_site(config::SiteId id) const {
  for (const config::Version& version : request_.history) {
    if (const config::Site* site = version.network->site(id)) return site->name;
  }
  return {};
}

/// A path is listed though it has no row, if it may have had traffic that was not seen or has thresholds of its own.
void LineSet::add_silent_paths() {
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
void LineSet::add_if_absent(const LineKey& key) {
  const auto next = groups_.lower_bound(key);
  const bool is_listed = next != groups_.end() && next->first.src_site == key.src_site &&
                         next->first.dst_site == key.dst_site &&
                         (key.carrier.empty() || next->first.carrier == key.carrier);
  if (!is_listed) groups_.try_emplace(key);
}

const config::Sla* LineSet::sla_of(const LineKey& key, std::string_view carrier) const {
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

}  // namespace sojourn::reports
