#include "cli/verify_report.h"

#include "reports/proof/claims.h"
#include "reports/proof/report_evidence.h"

namespace sojourn::cli {
namespace {

constexpr size_t most_findings_shown = 20;

struct Attempt {
  SharedBytes evidence;
  reports::ProvenReport proven;
  std::vector<std::string> findings;
};

Attempt check(const reports::Claims& claims, const SharedBytes& evidence) {
  Attempt attempt{evidence, or_throw(reports::prove_report(evidence))};
  attempt.findings = claims.findings(attempt.proven.report);
  return attempt;
}

Attempt check_against_cluster(const reports::Claims& claims, const ApiOptions& api) {
  const auto ask = [&](ApiParameters parameters) {
    parameters["format"] = "evidence";
    const std::string body = Collectors(api, false).get(target_of("/api/v1/report", parameters));
    return check(claims, Bytes(body.begin(), body.end()));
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
  return best;
}

}  // namespace

SharedBytes verify_report(const std::string& name, std::string_view text, const ApiOptions& api,
                          const std::optional<SharedBytes>& saved) {
  const auto claims = reports::Claims::read(text);
  if (!claims) throw std::runtime_error(fmt::format("{}: {}", name, claims.error().message));
  const auto [evidence, proven, findings] = saved ? check(*claims, *saved) : check_against_cluster(*claims, api);
  for (const std::string& finding : std::span(findings).first(std::min(findings.size(), most_findings_shown)))
    write_out(finding + "\n");
  if (!findings.empty()) {
    for (const results::Omission& gap : proven.report.unavailable)
      write_out(fmt::format("evidence may be missing: {}\n", gap));
    throw std::runtime_error(fmt::format("{} of {} lines do not match the sums", findings.size(), claims->lines()));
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
  return evidence;
}

}  // namespace sojourn::cli
