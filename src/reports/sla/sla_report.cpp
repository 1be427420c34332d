// Sums and judges a report's lines, and its total.
#include "reports/sla/sla_report.h"

#include <algorithm>

#include "base/range_set.h"
#include "config/history.h"
#include "packet/unmeasured.h"
#include "reports/coverage/assessor.h"
#include "reports/sla/line_set.h"
#include "reports/sla/maintenance.h"
#include "reports/sla/report_line.h"
#include "reports/sla/report_queries.h"
#include "reports/sla/watch_record.h"
#include "reports/source.h"

namespace sojourn::reports {
namespace {

using config::id_of;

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
      const RangeSet period = RangeSet(SlotRange{report.start, report.end}) -
                              excluded_seconds(exclusions, {.src_site = path.src_site,
                                                            .dst_site = path.dst_site,
                                                            .segment = incident.segment.value_or(report.segment),
                                                            .from = path.from,
                                                            .carrier = incident.carrier});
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
        lines_(request, input) {
    std::erase_if(sure_exclusions_, std::mem_fn(&results::Exclusion::is_in_doubt));
    const SlotRange period{query_.start, query_.end};
    records_.try_emplace("", request.history, "", period);
    for (const auto& [watch, answer] : input.watches) records_.try_emplace(watch, request.history, watch, period);
  }

  SlaReport run() && {
    SlaReport report{.start = query_.start,
                     .end = query_.end,
                     .segment = query_.segment.value(),
                     .maintenance = request_.maintenance,
                     .rules = request_.rules};
    if (query_.src_site) report.filters["src_site"] = *query_.src_site;
    if (query_.dst_site) report.filters["dst_site"] = *query_.dst_site;
    if (query_.from) report.filters["from"] = *query_.from;
    const auto add_notes = [&](const results::Omissions& notes, const std::string& about) {
      for (results::Omission note : notes) {
        if (std::ranges::count(report.unavailable, note.text, &results::Omission::text) == 0)
          note.text.insert(0, about);
        add_omission(report.unavailable, std::move(note));
      }
    };
    add_notes(input_.paths.unavailable, "");
    for (const auto& [watch, answer] : input_.watches) add_notes(answer.unavailable, fmt::format("watch {}: ", watch));
    add_notes(input_.incidents_unavailable, "incidents: ");
    Rows all;
    Rows shared_rows;
    std::vector<ReportLine> shared;
    for (const auto& [key, rows] : lines_.all()) {
      if (!lines_.wants_sites(key) || lines_.is_an_unused_crossing(key, rows)) continue;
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
    if (request_.may_be_final_elsewhere) {
      report.unavailable.push_back(
          {"whether the total is final: another collector's word is overdue", results::Omission::Kind::unreachable});
    }
    if (request_.carrier) report.total = total_of(report.lines, shared, all);
    if (request_.carrier) add_outage_time(report, all, shared_rows);
    add_incidents(report, input_, sure_exclusions_);
    const auto versions = config::versions_during(request_.history, query_.start, query_.end);
    if (input_.sees_multicast || !packet::multicast_in(*versions.back().network).empty())
      report.unmeasured.emplace_back("multicast");
    return report;
  }

 private:
  /// Whether the same question may have had, or may yet get, other rows. What is lost stays as it is.
  [[nodiscard]] bool may_change(const results::Answer& answer) const {
    using enum results::Omission::Kind;
    return std::ranges::any_of(answer.unavailable, [this](const results::Omission& one) {
      return !one.is_silence() && one.kind != lost && one.kind != former_cluster &&
             (one.kind != expired || request_.rules != Rules::of_0_7);
    });
  }

  /// Whether only versions of the network file that are gone say what the line should be held to, or be made from.
  [[nodiscard]] bool has_forgotten(const ReportLine& line) const {
    if (config::is_remembered(request_.history, query_.start)) return false;
    const std::string& carrier = line.other_carriers.empty() ? line.carrier : line.other_carriers.front();
    return !line.watch.empty() || std::ranges::none_of(request_.history, [&](const config::Version& version) {
      return config::has_path(*version.network, id_of(line.src_site), id_of(line.dst_site), carrier);
    });
  }

  [[nodiscard]] RangeSet surely_excluded(const LineKey& key, const Rows& rows) const {
    return excluded_seconds(sure_exclusions_, {.src_site = key.src_site,
                                               .dst_site = key.dst_site,
                                               .segment = rows.empty() ? query_.segment.value() : rows.front()->segment,
                                               .from = rows.size() == 1 ? rows.front()->from : "",
                                               .carrier = key.carrier});
  }

  [[nodiscard]] results::Silence silence_of(const LineKey& key, const Rows& rows) const {
    const auto found = input_.paths.silences.find({id_of(key.src_site), id_of(key.dst_site)});
    if (found == input_.paths.silences.end()) return {};
    results::Silence silence = found->second;
    silence -= surely_excluded(key, rows);
    return silence;
  }

  /// Counts the time for which the line has no figures yet, or none of its own, and says why. `path` are its path's
  /// rows, which are `rows` unless it is a watch's.
  void add_gaps(ReportLine& line, const LineKey& key, const Rows& rows, const Rows& path) const {
    using enum results::Fullness;
    using enum results::Omission::Kind;
    const SlotRange period{query_.start, std::min(query_.end, request_.now)};
    const results::Silence silence = silence_of(key, rows);
    const RangeSet accounted = surely_excluded(key, rows) | silence.unwatched;
    RangeSet missing = silence.awaited;
    for (const results::Omission& one : input_.paths.unavailable) {
      const Gap gap = gap_of(one, period);
      if (one.kind != lost || !one.seconds || gap.seconds.empty() || !gap.touches(key.src_site, key.dst_site)) continue;
      missing |= gap.seconds;
      line.gap.add_reason(gap.fullness, gap.why);
    }
    if (path.empty()) add_missing(line, (missing - accounted).size());
    for (const results::Row* row : path) {
      RangeSet own = missing;
      if (waits_for_its_entry(*row)) {
        own |= unreported_by(request_.unreported, row->from, period);
        line.gap.add_reason(not_yet, waiting_for({&row->from, 1}));
      }
      add_missing(line, (own - accounted).size());
      if (row->blind_seconds > 0) line.gap.add_reason(not_known, why_blind(*row));
      line.silent_seconds += records_.at(key.watch).silent_on(*row, excluded_seconds(exclusions_, *row));
    }
    if (!silence.awaited.empty()) line.gap.add_reason(not_yet, gap_of({.kind = awaited}, period).why);
    if (!silence.unwatched.empty()) line.gap.add_reason(not_known, gap_of({.kind = unwatched}, period).why);
    for (const results::Row* row : rows) {
      if (row->unknown + row->pending > 0)
        line.gap.add_reason(row->pending > 0 ? not_yet : not_known, why_undecided(*row));
    }
    add_reasons_for_unseen(line, key);
  }

  /// Packets that a blind hand-off missed are in every line's range, since a tunnel could have taken them past any
  /// other. That is no fault of this line's own tap.
  void add_reasons_for_unseen(ReportLine& line, const LineKey& key) const {
    const results::Missed unseen = lines_.unseen_of(key);
    if (unseen.all == 0) return;
    std::set<std::string_view> blind;
    for (const results::Row* row : lines_.exits_of({key.src_site, key.dst_site})) {
      if (row->blind_seconds > 0 || waits_for_its_entry(*row)) blind.insert(row->from);
    }
    const bool is_for_blindness = !blind.empty() && unseen.all > unseen.bypassing;
    if (is_for_blindness) {
      line.gap.add_reason(results::Fullness::not_known,
                          fmt::format("some packets' carrier is not known for lack of {}", fmt::join(blind, ", ")));
    }
    if (!is_for_blindness || unseen.bypassing > 0)
      line.gap.add_reason(results::Fullness::not_known, "no hand-off saw some packets");
  }

  /// Whole lines may be missing, so each lane that the answer leaves out counts as one.
  void add_absent_lines(ReportLine& total) const {
    using enum results::Omission::Kind;
    for (const results::Omission& one : input_.paths.unavailable) {
      const Gap gap = gap_of(one, {query_.start, std::min(query_.end, request_.now)});
      if (gap.seconds.empty() || !results::has_any({&one, 1}, {provisional, unreachable, expired, lacking, unreadable}))
        continue;
      add_missing(total, gap.seconds.size() * std::max<size_t>(one.lanes ? one.lanes->size() : 0, 1));
      total.gap.is_uncounted = true;
      total.gap.add_reason(gap.fullness, gap.why);
    }
  }

  /// The rows of a watch's path, whose other packets may have crossed other carriers than its own did.
  [[nodiscard]] Rows path_of(const LineKey& watch) const {
    Rows path;
    for (const auto& [key, rows] : lines_.lines_of({watch.src_site, watch.dst_site})) {
      if (key.watch.empty() && key.carrier == watch.carrier && key.hub == watch.hub)
        path.insert(path.end(), rows.begin(), rows.end());
    }
    return path;
  }

  [[nodiscard]] results::WatchTime time_of(const results::Row& path, const std::string& watch) const {
    return records_.at(watch).time_on(path, excluded_seconds(exclusions_, path));
  }

  /// A watch has unknown seconds beyond its path's if it was thinned to no sample. No flow's rate is sparser than its
  /// path's, so this returns that, or else 1.
  [[nodiscard]] uint32_t sparsest_unsampled(const Rows& path, const std::string& watch) const {
    uint32_t one_in = 1;
    for (const results::Row* row : request_.rules == Rules::of_0_7 ? Rows() : path) {
      if (results::time_of(*row, watch).availability.unknown > results::time_of(*row, "").availability.unknown)
        one_in = std::max(one_in, row->one_in);
    }
    return one_in;
  }

  /// How much of the rows' outages is one of another row again, as where two taps watch one circuit.
  [[nodiscard]] results::Availability repeated_outages(const Rows& rows, const std::string& watch) const {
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
    const config::Sla* sla = lines_.sla_of(key, request_.carrier.value_or(line.carrier));
    const bool is_borrowed = sla == nullptr;
    for (const std::string& carrier : request_.carrier ? Names() : line.other_carriers)
      sla = sla != nullptr ? sla : lines_.sla_of(key, carrier);
    if (sla != nullptr) line.thresholds = *sla;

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
    if (request_.rules == Rules::newest) add_gaps(line, key, rows, path);
    add_figures(line, rows, lines_.unseen_of(key));
    if (!key.watch.empty()) allow_for_thinning(line, rows, sparsest_unsampled(path, key.watch));
    if (!key.watch.empty() && line.silent_seconds > 0)
      line.active_seconds = std::min(line.active_seconds, line.time.seconds());
    if (request_.rules == Rules::newest) allow_for_gaps(line, rows);
    const results::Answer& answer = key.watch.empty() ? input_.paths : input_.watches.at(key.watch);
    // Being provisional is not enough: so is any period with seconds in which no probe ran.
    const auto is_awaited = [](const results::Row* row) { return row->pending > 0 || !row->waiting_for.empty(); };
    const bool is_young = query_.end - 1 <= request_.now && query_.end > request_.now - youngest_seconds;
    // What passed no hand-off is known only once the edges have reported.
    const Rows edges = lines_.open_egress_of(key);
    line.provisional |= !edges.empty();
    const bool awaits_edges = std::ranges::any_of(edges, is_awaited);
    line.provisional |= path.empty() && ((!rows.empty() && is_young) || !silence.awaited.empty());
    const bool has_just_ended = line.provisional && is_young;
    line.provisional |= may_change(answer) || may_change(input_.paths);
    const bool is_whole = !has_just_ended && !lacks_rows(answer) && !lacks_rows(input_.paths) &&
                          silence.awaited.empty() && std::ranges::none_of(rows, is_awaited) &&
                          std::ranges::none_of(path, is_awaited) && !has_forgotten(line);
    judge(line, is_whole && !awaits_edges ? Outcome::met : Outcome::inconclusive,
          is_whole && !is_borrowed ? Outcome::breached : Outcome::inconclusive, request_.rules);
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
    total.provisional |= may_change(input_.paths);
    for (const auto& [watch, answer] : input_.watches) total.provisional |= may_change(answer);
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
        add_missing(total, line.missing_seconds);
        total.silent_seconds += line.silent_seconds;
        total.gap.take_worst(line.gap);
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
    if (request_.rules == Rules::newest) add_absent_lines(total);
    add_figures(total, rows, missed);
    if (request_.rules == Rules::newest) allow_for_gaps(total, rows);
    total.from.clear();
    return total;
  }

  const ReportRequest& request_;
  const results::Query& query_;
  const ReportInput& input_;
  std::vector<results::Exclusion> exclusions_;
  std::vector<results::Exclusion> sure_exclusions_;
  LineSet lines_;
  std::map<std::string, WatchRecord> records_;  // By watch.
};

}  // namespace

const char* name_of(Outcome outcome) {
  return std::array{"no_threshold", "met", "inconclusive", "breached"}.at(static_cast<size_t>(outcome));
}

SlaReport make_report(const ReportRequest& request, const ReportInput& input) { return Reporter(request, input).run(); }

}  // namespace sojourn::reports
