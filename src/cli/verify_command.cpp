#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>

#include "api/page.h"
#include "cli/reading.h"
#include "cli/verify_report.h"
#include "cluster/backup/backup.h"
#include "cluster/backup/folder.h"
#include "cluster/query/lost_time.h"
#include "io/folder_disk.h"
#include "io/replace_file.h"
#include "reports/proof/claims.h"
#include "results/evidence.h"
#include "store/final_ranges.h"

namespace sojourn::cli {
namespace {

using results::Audit;

constexpr size_t most_findings_shown = 20;
/// The rows are held in memory.
constexpr size_t most_row_bytes = size_t{1} << 30;
constexpr Format evidence_file_format{"the evidence file", 2};
/// The same layout. Releases up to 0.5.0 saved it for any sum, and did not ask for the seconds to be kept.
constexpr Format first_evidence_file_format{evidence_file_format.name, 1};

struct Pages {
  std::vector<SharedBytes> encoded;
  Audit::Source source = Audit::Source::gave_all;
};

struct VerifyOptions {
  ApiOptions api;
  std::string rows;
  std::filesystem::path evidence;
  std::filesystem::path save_evidence;
  std::filesystem::path backup;
};

std::ifstream open_input(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw std::runtime_error(fmt::format("{}: {}", path.string(), std::strerror(errno)));
  return file;
}

/// A report holds no rows, and its text is returned.
std::optional<std::string> read_export(std::istream& in, const std::string& name, Audit& audit) {
  constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";
  size_t bytes = 0;
  std::string text;
  for (size_t line = 1; std::getline(in, text); ++line) {
    bytes += text.size();
    if (bytes > most_row_bytes) throw std::runtime_error(name + " is over 1 GiB; verify it in parts");
    if (text.starts_with(byte_order_mark)) text.erase(0, byte_order_mark.size());
    if (text.find_first_not_of(" \t\r") == std::string::npos) continue;
    if (audit.rows() == 0 && reports::looks_like_a_report(text))
      return text + '\n' + std::string(std::istreambuf_iterator<char>(in), {});
    if (const auto added = audit.add_row(line, text); !added) {
      throw std::runtime_error(fmt::format("{}:{}: {}", name, line, added.error().message));
    }
  }
  if (audit.rows() == 0) throw std::runtime_error(name + " holds no rows");
  return std::nullopt;
}

bool hides_provisional_rows(const results::Omission& gap) {
  using enum results::Omission::Kind;
  return results::has_any({&gap, 1}, {provisional, cut_off, starting, unreachable});
}

void fetch_unfinished(const ApiOptions& api, Audit& audit) {
  for (const results::Query& query : audit.unfinished_sums()) {
    Collectors collectors(api, false);
    ApiParameters parameters{{"start", std::to_string(query.start)},
                             {"end", std::to_string(query.end)},
                             {"step", query.step == 0 ? "all" : std::to_string(query.step)},
                             {"state", "provisional"}};
    if (query.src_site) parameters["src_site"] = *query.src_site;
    if (query.dst_site) parameters["dst_site"] = *query.dst_site;
    do {
      const api::Page page = collectors.get_page(target_of("/api/v1/paths", parameters), query.limit, false);
      for (const results::Row& row : page.rows) audit.note_unfinished(row);
      for (const results::Omission& gap : page.unavailable) {
        if (hides_provisional_rows(gap) && audit.may_touch_a_sum(gap, query))
          throw std::runtime_error(fmt::format("cannot tell whether the sums' periods are final, for lack of {}", gap));
      }
      parameters["cursor"] = page.next.value_or("");
    } while (!parameters["cursor"].empty());
  }
}

cluster::NetworkTimelinePtr timeline_in(Disk& backup) {
  const cluster::Manifest manifest = or_throw(cluster::load_manifest(backup));
  const cluster::Charter charter = or_throw(cluster::decode_charter(manifest.charter.view()));
  return or_throw(cluster::NetworkTimeline::draw(charter.revisions, nullptr, {}, 0, charter.lost));
}

/// A site has no rows to come outside its life, so those seconds count as final.
std::map<config::SiteId, RangeSet> lives_in(const cluster::NetworkTimeline& timeline) {
  std::map<config::SiteId, RangeSet> lives;
  for (const cluster::Era& era : timeline.eras()) {
    for (const config::Site& site : era.network->sites) lives[site.id].add(era.seconds);
  }
  return lives;
}

void read_unfinished(const cluster::NetworkTimeline& timeline, const store::Archive& archive, Audit& audit) {
  for (results::Query query : audit.unfinished_sums()) {
    query.lives = lives_in(timeline);
    query.lives_until = latest_slot;
    do {
      results::Answer answer = archive.answer(query, archive.shards(), {});
      for (const results::Row& row : answer.rows) audit.note_unfinished(row);
      query.cursor = std::move(answer.next);
    } while (!query.cursor.empty());
  }
}

std::vector<SharedBytes> fetch_evidence(const ApiOptions& api, Audit& audit) {
  // First, since what is final by then is in the evidence.
  fetch_unfinished(api, audit);
  Collectors collectors(api, false);
  std::vector<SharedBytes> pages;
  for (const auto& [kind, scope] : audit.scopes()) {
    ApiParameters parameters{{"kind", kind == results::RowKind::path ? "path" : "flow"},
                             {"start", std::to_string(scope.start)},
                             {"end", std::to_string(scope.end)}};
    if (scope.src_site) parameters["src_site"] = *scope.src_site;
    if (scope.dst_site) parameters["dst_site"] = *scope.dst_site;
    do {
      const std::string body = collectors.get(target_of("/api/v1/evidence", parameters));
      pages.emplace_back(Bytes(body.begin(), body.end()));
      parameters["cursor"] = or_throw(results::decode_evidence(pages.back())).next;
    } while (!parameters["cursor"].empty());
  }
  return pages;
}

std::vector<SharedBytes> read_evidence(const std::filesystem::path& backup, Audit& audit) {
  const auto folder = or_throw(io::open_folder(backup));
  const auto archive = or_throw(cluster::open_backup(*folder));
  const cluster::NetworkTimelinePtr timeline = timeline_in(*folder);
  read_unfinished(*timeline, *archive, audit);
  std::vector<SharedBytes> pages;
  for (const auto& [kind, scope] : audit.scopes()) {
    results::Query query{.kind = kind,
                         .start = scope.start,
                         .end = scope.end,
                         .src_site = scope.src_site,
                         .dst_site = scope.dst_site,
                         .after = results::Heights(),
                         .evidence = true};
    for (bool moved = true; moved;) {
      results::Answer answer = archive->answer(query, archive->shards(), {});
      cluster::name_lost_time(answer, query, archive->shards(), *timeline, *archive);
      moved = std::exchange(query.after, answer.heights) != answer.heights;
      pages.emplace_back(results::encode_evidence({std::move(answer.evidence), std::move(answer.unavailable)}));
    }
  }
  return pages;
}

SharedBytes content_of(const std::filesystem::path& path) {
  std::ifstream file = open_input(path);
  return Bytes(std::istreambuf_iterator<char>(file), {});
}

Pages load_evidence(const std::filesystem::path& path) {
  const SharedBytes bytes = content_of(path);
  const bool is_old = !bytes.empty() && bytes.view().front() == first_evidence_file_format.version;
  return {or_throw(unpack<std::vector<SharedBytes>>(is_old ? first_evidence_file_format : evidence_file_format, bytes)),
          is_old ? Audit::Source::names_its_periods : Audit::Source::may_have_hidden_some};
}

/// Evidence shows traffic, so it gets no more readers than the earlier file or the umask allows.
mode_t mode_for(const std::filesystem::file_status& earlier) {
  if (exists(earlier)) return static_cast<mode_t>(earlier.permissions());
  const mode_t mask = ::umask(0);
  ::umask(mask);
  return 0666 & ~mask;
}

void save_evidence(const std::filesystem::path& path, ByteView bytes) {
  const std::filesystem::file_status earlier = std::filesystem::status(path);
  if (!exists(earlier) || is_regular_file(earlier)) {
    or_throw(io::replace_file(std::filesystem::weakly_canonical(path), text_of(bytes), mode_for(earlier)));
    return;
  }
  // A pipe or a device holds no earlier evidence, and must not be replaced.
  std::ofstream file(path, std::ios::binary);
  if (!(file << text_of(bytes)).flush()) {
    throw std::runtime_error(fmt::format("{}: {}", path.string(), std::strerror(errno)));
  }
}

/// Only the word of a shard's last block counts, since its hash is the one that a reader compares. It lists them all.
void note_write_offs(Audit& audit, const results::BlockHeader& last) {
  const auto final = or_throw(store::FinalRanges::decode(last.final_ranges.view()));
  for (const store::WriteOff& lost : final.write_offs) audit.bridge(last.shard, lost.hole.heights, lost.hole.parent);
}

/// A collector's cursor holds the period that it was asked for. A backup's pages have none.
void note_period(Audit& audit, const results::EvidencePage& page) {
  if (const auto cursor = api::parse_cursor(page.next)) audit.note_period(page.blocks, {cursor->start, cursor->end});
}

/// The cluster's own sums lack such seconds too, and no other source has them.
bool is_written_off(const results::Omission& gap) { return gap.kind == results::Omission::Kind::lost; }

/// A selection of rows is the same file as an export that was thinned to hide something, so this refuses neither.
void tell_what_is_left_out(const Audit& audit, Audit::Source source) {
  const Audit::LeftOut left_out = or_throw(audit.left_out(source, most_findings_shown));
  const char* const those = "of the same paths, segments, probes and flows in this period";
  if (left_out.rows > 0) {
    write_out(fmt::format("INCOMPLETE: the export leaves out {} of the rows {}:\n", left_out.rows, those));
  } else if (source == Audit::Source::gave_all) {
    write_out(fmt::format("It leaves out no final row {}.\n", those));
  } else {
    write_out("This evidence cannot show that the export leaves no row out.\n");
  }
  for (const results::Row& row : left_out.first) {
    write_out(fmt::format("second {}, {} to {}, {} from {}: lost {} of {}\n", row.time, row.src_site, row.dst_site,
                          results::name_of(row.segment), row.from, row.lost, row.sent()));
  }
}

void run_for_report(const VerifyOptions& options, const std::string& report) {
  if (!options.backup.empty()) {
    throw std::runtime_error(
        "a report cannot be verified against a backup's folder: restore the backup, and verify against that cluster");
  }
  const auto saved = options.evidence.empty() ? std::nullopt : std::optional(content_of(options.evidence));
  const SharedBytes evidence = verify_report(options.rows, report, options.api, saved);
  if (!options.save_evidence.empty()) save_evidence(options.save_evidence, evidence.view());
}

void run(const VerifyOptions& options) {
  Audit audit;
  const bool is_piped = options.rows == "-";
  std::ifstream file = is_piped ? std::ifstream() : open_input(options.rows);
  if (const auto report = read_export(is_piped ? std::cin : file, is_piped ? "standard input" : options.rows, audit))
    return run_for_report(options, *report);
  auto [pages, source] = !options.evidence.empty() ? load_evidence(options.evidence)
                         : !options.backup.empty() ? Pages{read_evidence(options.backup, audit)}
                                                   : Pages{fetch_evidence(options.api, audit)};
  results::Omissions unavailable;
  std::map<results::Shard, results::BlockHeader> lasts;
  for (const SharedBytes& bytes : pages) {
    const results::EvidencePage page = or_throw(results::decode_evidence(bytes));
    for (const results::Evidence& block : page.blocks) {
      or_throw(audit.add_evidence(block));
      if (block.header.height > lasts[block.header.shard].height) lasts[block.header.shard] = block.header;
    }
    note_period(audit, page);
    add_omissions(unavailable, page.unavailable);
  }
  for (const auto& [shard, last] : lasts) note_write_offs(audit, last);
  if (has_any(unavailable, {results::Omission::Kind::expired})) audit.note_expiry();

  using enum Audit::Source;
  if (!std::ranges::all_of(unavailable, is_written_off)) source = may_have_hidden_some;
  const std::vector<Audit::Finding> findings = or_throw(audit.findings(source));
  for (const auto& [line, problem] : std::span(findings).first(std::min(findings.size(), most_findings_shown))) {
    write_out(fmt::format("line {}: {}\n", line, problem));
  }
  if (!findings.empty())
    refuse_claims(fmt::format("{} of {} rows", findings.size(), audit.rows()), "the chain", unavailable);
  // Not before: once the blocks have expired, the file of an earlier run is the only proof.
  if (!options.save_evidence.empty()) {
    save_evidence(options.save_evidence, pack(evidence_file_format, pages));
    if (const size_t unproven = or_throw(audit.findings(may_have_hidden_some)).size(); unproven > 0)
      spdlog::warn("the file alone cannot prove {} of the rolled-up rows: export and keep their seconds too", unproven);
  }
  write_out(fmt::format("All {} rows match the chains that end in these blocks:\n", audit.rows()));
  for (const auto& [shard, head] : audit.heads()) {
    write_out(fmt::format("shard {} block {} {}\n", shard, head.first, results::to_hex(head.second)));
  }
  tell_what_is_left_out(audit, source);
  for (const results::Omission& cause : unavailable) write_out(fmt::format("no row or sum covers this: {}\n", cause));
  if (const size_t trusted = source == names_its_periods ? or_throw(audit.findings(may_have_hidden_some)).size() : 0) {
    write_out(fmt::format(
        "That {} of the sums lack no second rests on this older file's word, and not on the hashes.\n", trusted));
  }
}

}  // namespace

void add_verify_command(CLI::App& app) {
  const auto options = std::make_shared<VerifyOptions>();
  CLI::App& command = *app.add_subcommand(
      "verify", "Check exported final rows against the chain of result blocks, or a report against its sums");
  command.add_option("rows", options->rows, "Rows as JSON Lines, a report as JSON or CSV, or - for standard input")
      ->required();
  add_api_options(command, options->api);
  auto* save = command.add_option("--save-evidence", options->save_evidence,
                                  "Keep what proves the rows or the report in this file");
  auto* backup =
      command.add_option("--backup", options->backup, "Check against the folder of `sojourn backup`, with no cluster")
          ->check(CLI::ExistingDirectory);
  command.add_option("--evidence", options->evidence, "Check against a saved file, with no cluster")
      ->excludes(save, backup);
  command.callback([options] { run(*options); });
}

}  // namespace sojourn::cli
