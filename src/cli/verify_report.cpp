#include "cli/verify_report.h"

#include <ranges>

#include "reports/proof/claims.h"
#include "reports/proof/report_evidence.h"

namespace sojourn::cli {
namespace {

constexpr size_t most_report_findings_shown = 20;

struct Attempt {
  SharedBytes evidence;
  reports::ProvenReport proven;
  std::vector<std::string> findings;
  bool is_true_unfiltered = false;  ///< The cluster has also borne it out without the evidence's filters.
};

Attempt check(const reports::Claims& claims, const SharedBytes& evidence, reports::Rules rules) {
  Attempt attempt{evidence, or_throw(reports::prove_report(evidence, rules))};
  attempt.findings = claims.findings(attempt.proven.report);
  return attempt;
}

Attempt check_against_cluster(const reports::Claims& claims, const ApiOptions& api, reports::Rules rules) {
  const auto ask = [&](ApiParameters parameters) {
    parameters["format"] = "evidence";
    if (rules == reports::Rules::of_0_7) parameters["rules"] = "0.7.0";
    const std::string body = Collectors(api, false).get(target_of("/api/v1/report", parameters));
    return check(claims, Bytes(body.begin(), body.end()), rules);
  };
  const std::vector<ApiParameters> requests = claims.possible_requests();
  Attempt best = ask(requests.front());
  for (const ApiParameters& request : std::span(requests).subspan(1)) {
    if (best.findings.empty()) break;
    try {
      if (Attempt other = ask(request); other.findings.size() < best.findings.size()) best = std::move(other);
    } catch (const std::runtime_error&) {
      // The cluster refuses a guess that names no probe, as where a line lists several.
      if (!request.contains("from")) throw;
    }
  }
  if (!best.findings.empty() || !claims.has_an_unfiltered_total() || !best.proven.report.filters.empty()) return best;
  // The hash is that of the fewest paths that give the report, as it was in 0.7.0. A carrier may already hold it.
  for (const ApiParameters& request : std::span(requests).subspan(1) | std::views::reverse) {
    if (request.contains("from")) continue;
    if (Attempt narrow = ask(request); narrow.findings.empty()) {
      narrow.is_true_unfiltered = true;
      return narrow;
    }
  }
  return best;
}

void show(std::span<const std::string> findings) {
  for (const std::string& finding : findings.first(std::min(findings.size(), most_report_findings_shown)))
    write_out(finding + "\n");
}

/// Set if the report is just what 0.7.0 made of the same sums. `api` is null if `evidence` is all there is.
std::optional<Attempt> proof_as_of_0_7(const reports::Claims& claims, const SharedBytes& evidence,
                                       const ApiOptions* api) {
  Attempt attempt = check(claims, evidence, reports::Rules::of_0_7);
  try {
    if (api != nullptr && !attempt.findings.empty())
      attempt = check_against_cluster(claims, *api, reports::Rules::of_0_7);
  } catch (const std::runtime_error&) {
    // A collector of 0.7.0 knows no choice of rules, and has already given all that it can.
    return std::nullopt;
  }
  return attempt.findings.empty() ? std::optional(std::move(attempt)) : std::nullopt;
}

/// How a report of an earlier release would differ if it were made today, but for the columns that it lacks.
std::vector<std::string> differences_today(const reports::Claims& claims, const SharedBytes& evidence) {
  reports::SlaReport today = or_throw(reports::prove_report(evidence, reports::Rules::newest)).report;
  today.rules = claims.rules();
  return claims.findings(today);
}

/// Provisional lines rest on seconds that the sums do not hold yet, or did not then. So do not call them altered.
void refuse_if_unfinished(const reports::Claims& claims, const reports::ProvenReport& proven) {
  const reports::SlaReport& truth = proven.report;
  const size_t open = std::ranges::count(truth.lines, true, &reports::ReportLine::provisional) +
                      (truth.total && truth.total->provisional ? 1 : 0);
  if (claims.provisional_lines() == 0 || (!proven.is_unfinished && open >= claims.provisional_lines())) return;
  throw std::runtime_error(fmt::format(
      "the report cannot be proved: its period {}, and {} of its {} lines are provisional; make it again {}",
      proven.is_unfinished ? "is unfinished" : "was unfinished when it was made", claims.provisional_lines(),
      claims.lines(), proven.is_unfinished ? "once that is final" : "now"));
}

}  // namespace

void refuse_claims(std::string_view which, std::string_view source, const results::Omissions& unavailable) {
  using enum results::Omission::Kind;
  for (const results::Omission& gap : unavailable) write_out(fmt::format("evidence may be missing: {}\n", gap));
  throw std::runtime_error(has_any(unavailable, {cut_off, unreachable, starting})
                               ? fmt::format("{} could not be checked, since some results are out of reach", which)
                               : fmt::format("{} do not match {}", which, source));
}

SharedBytes verify_report(const std::string& name, std::string_view text, const ApiOptions& api,
                          const std::optional<SharedBytes>& saved) {
  const auto claims = reports::Claims::read(text);
  if (!claims) throw std::runtime_error(fmt::format("{}: {}", name, claims.error().message));
  const reports::Rules rules = claims->rules();
  Attempt attempt = saved ? check(*claims, *saved, rules) : check_against_cluster(*claims, api, rules);
  std::vector<std::string> differences;
  if (rules != reports::Rules::newest) {
    differences = differences_today(*claims, attempt.evidence);
    if (!attempt.findings.empty())
      attempt = proof_as_of_0_7(*claims, attempt.evidence, saved ? nullptr : &api).value_or(attempt);
  }
  const auto& [evidence, proven, findings, is_true_unfiltered] = attempt;
  if (!findings.empty()) refuse_if_unfinished(*claims, proven);
  show(findings);
  if (!findings.empty())
    refuse_claims(fmt::format("{} of {} lines", findings.size(), claims->lines()), "the sums",
                  proven.report.unavailable);
  if (const std::vector<std::string> notes = claims->missing_notes(proven.report); !notes.empty()) {
    show(notes);
    throw std::runtime_error("the lines match the sums, but the report's note of unmeasured traffic differs");
  }
  // The same bytes come of putting one site's total in the carrier's report, so only saved evidence can vouch for them.
  if (!saved && claims->has_an_unfiltered_total() && !proven.report.filters.empty() && !is_true_unfiltered) {
    const auto& [filter, value] = *proven.report.filters.begin();
    throw std::runtime_error(
        fmt::format("the report cannot be proved: the total is true only of the paths whose {} is {}, and the file "
                    "does not say so; no report of "
                    "0.7.0 does, so make it again with the same --network-version, or give its saved evidence",
                    filter, value));
  }
  write_out(fmt::format("All {} lines match the sums that have this hash:\n{}\n", claims->lines(),
                        results::to_hex(proven.hash)));
  for (const auto& [filter, value] : proven.report.total ? proven.report.filters : reports::ReportFilters())
    write_out(fmt::format("The total covers only the paths whose {} is {}.\n", filter, value));
  if (const size_t all = proven.report.lines.size() + (proven.report.total ? 1 : 0); all > claims->lines())
    write_out(fmt::format("The file leaves out {} of the lines that they give.\n", all - claims->lines()));
  if (const size_t open = claims->provisional_lines(); open > 0)
    write_out(
        fmt::format("{} of the lines are provisional. They and the hash change if more seconds turn final.\n", open));
  for (const results::Omission& gap : proven.report.unavailable)
    write_out(fmt::format("no line covers this: {}\n", gap));
  for (const std::string& kind : proven.report.unmeasured)
    write_out(fmt::format("no line covers this: {}, which is not measured\n", kind));
  if (!differences.empty())
    write_out(fmt::format("The report follows rules of {} that have since been mended. Made again, it would differ:\n",
                          proven.report.rules == reports::Rules::of_0_7 ? "0.7.0" : "an earlier release"));
  show(differences);
  return evidence;
}

}  // namespace sojourn::cli
