#include "reports/proof/report_evidence.h"

#include "reports/proof/claims.h"
#include "reports/proof/saved_network.h"
#include "reports/sla/report_job.h"
#include "store/archive/query/sums.h"

namespace sojourn::reports {
namespace {

/// Unlike the first byte of a file of blocks.
constexpr Format evidence_format{"the report's evidence", 0x41};

struct Evidence {
  results::Query query;
  std::optional<std::string> carrier;
  std::vector<std::pair<Second, SavedNetwork>> history;
  std::vector<config::Maintenance> maintenance;
  Second now = 0;
  decltype(ReportRequest::crossings) crossings;
  ReportInput input;  ///< With no rows.
};

bool is_sound(const results::Query& query) {
  return query.segment && static_cast<int>(*query.segment) < match::segment_count && query.start <= query.end &&
         query.start >= -last_second && query.end <= last_second;
}

/// Readings with the same start are of one time under several definitions of a watch.
Result<std::vector<results::Row>> rows_of(std::span<const SummedReading> readings) {
  results::Answer all;
  std::vector<results::Answer> rivals;
  for (size_t index = 0; index < readings.size(); ++index) {
    const auto& [query, sums] = readings[index];
    if (!is_sound(query)) return fail("{} is damaged", evidence_format.name);
    auto rows = store::rows_of_sums(query, sums);
    SOJOURN_TRY(rows);
    rivals.push_back({.rows = std::move(*rows)});
    if (index + 1 == readings.size() || readings[index + 1].query.start != query.start)
      append_page(all, in_doubt(std::exchange(rivals, {})));
  }
  return std::move(all.rows);
}

results::Hash hash_of(const ReportInput& input, const SlaReport& report) {
  ByteWriter out;
  put(out, Claims::read(report_json(report)).map(&Claims::text).value_or(""));
  for (const auto& [watch, readings] : input.readings) {
    for (const SummedReading& reading : readings) {
      for (const auto& [name, sum] : reading.sums) {
        for (const std::string* text : {&watch, &name.src_site, &name.dst_site}) put(out, *text);
        put(out, name.time);
        put(out, sum.sheet);
      }
    }
  }
  return results::hash_of_sums(out.view());
}

}  // namespace

Bytes encode_report_evidence(const ReportRequest& request, const ReportInput& input) {
  Evidence evidence{request.query, request.carrier, {}, request.maintenance, request.now, request.crossings, input};
  NetworkSaver saver;
  for (const auto& [since, network] : request.history) evidence.history.emplace_back(since, saver.save(*network));
  evidence.input.paths.rows.clear();
  for (auto& [watch, answer] : evidence.input.watches) answer.rows.clear();
  for (auto& [watch, readings] : evidence.input.readings) {
    for (SummedReading& reading : readings) reading.query.flows.clear();
  }
  return pack(evidence_format, evidence);
}

Result<ProvenReport> prove_report(const SharedBytes& evidence, Rules rules) {
  if (evidence.empty() || evidence.view().front() != evidence_format.version)
    return fail("this is not the evidence of a report, or a later release made it");
  auto read = unpack<Evidence>(evidence_format, evidence);
  SOJOURN_TRY(read);
  ReportRequest request{read->query, read->carrier, {}, read->maintenance, read->now, read->crossings, rules};
  if (!is_sound(request.query) || read->history.empty()) return fail("{} is damaged", evidence_format.name);
  for (auto& [since, saved] : read->history) {
    std::optional<config::Network> network = restore_network(std::move(saved));
    if (!network) return fail("{} is damaged", evidence_format.name);
    // That release took a watch to have been recorded at all times.
    if (rules == Rules::of_0_7) network->watches.clear();
    request.history.push_back({since, std::make_shared<const config::Network>(std::move(*network))});
  }
  ReportInput& input = read->input;
  const auto add_rows = [&](const std::string& watch, results::Answer& answer) {
    return rows_of(input.readings[watch]).map([&](std::vector<results::Row> rows) { answer.rows = std::move(rows); });
  };
  SOJOURN_TRY(add_rows("", input.paths));
  for (auto& [watch, answer] : input.watches) SOJOURN_TRY(add_rows(watch, answer));
  ProvenReport proven{make_report(request, input), input.has_unfinished_seconds || request.query.end > request.now};
  proven.hash = hash_of(input, proven.report);
  return proven;
}

}  // namespace sojourn::reports
