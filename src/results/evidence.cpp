#include "results/evidence.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <ranges>
#include <set>

#include "results/omission_json.h"
#include "results/row_text.h"
#include "results/sheets/sheet_merge.h"

namespace sojourn::results {
namespace {

namespace json = boost::json;

constexpr Format evidence_format{"the evidence", 2};
constexpr Format first_evidence_format{evidence_format.name, 1};

/// As releases up to 0.6.0 gave and saved it.
struct FirstEvidencePage {
  std::vector<Evidence> blocks;
  std::vector<std::string> unavailable;
  std::string next;
};

json::value json_of(const Row& row) {
  std::string text;
  append_json(text, row);
  return json::parse(text);
}

/// Availability is not claimed by a row that was drawn from roll-ups of 0.3.0, as it may have been if `is_old`.
std::optional<std::string> difference(const Row& truth, const std::string& claim, bool is_old) {
  std::string text;
  append_json(text, truth);
  if (text == claim) return std::nullopt;
  json::value expected = json::parse(text);
  const json::value claimed = json::parse(claim);
  if (is_old && !claimed.as_object().contains("availability")) expected.as_object().erase("availability");
  return first_difference(expected, claimed);
}

/// Whether the claim is what 0.3.0 made of the same samples, or what is now made of its roll-ups. `truth` is unweighed.
bool is_older_form(Row truth, const std::string& claim) {
  if (!difference(truth, claim, true)) return true;
  truth.availability.reset();
  if (truth.delay) truth.delay->p99_range.reset();
  if (truth.variation) truth.variation->p99_range.reset();
  json::value expected = json_of(truth);
  truth.unknown = 0;
  expected.as_object()["loss_interval"] = json_of(truth).at("loss_interval");
  return !first_difference(expected, json::parse(claim));
}

}  // namespace

std::optional<std::string> first_difference(const json::value& truth, const json::value& claim, std::string_view source,
                                            const std::string& name) {
  const auto inner = [&](const auto& key) { return fmt::format("{}{}{}", name, name.empty() ? "" : ".", key); };
  if (truth.is_object() && claim.is_object()) {
    for (const auto& [key, value] : truth.get_object()) {
      const json::value* claimed = claim.get_object().if_contains(key);
      if (auto found = first_difference(value, claimed != nullptr ? *claimed : json::value(), source,
                                        inner(std::string_view(key))))
        return found;
    }
    for (const auto& [key, value] : claim.get_object()) {
      if (!truth.get_object().contains(key)) return fmt::format("{} is not in {}", inner(json::serialize(key)), source);
    }
    return std::nullopt;
  }
  if (truth.is_array() && claim.is_array() && truth.get_array().size() == claim.get_array().size()) {
    for (size_t i = 0; i < truth.get_array().size(); ++i) {
      if (auto found = first_difference(truth.at(i), claim.at(i), source, inner(i))) return found;
    }
    return std::nullopt;
  }
  const auto text = [](const json::value& value) {
    return value.is_double() ? fmt::to_string(value.get_double()) : json::serialize(value);
  };
  const bool same =
      truth.is_number() && claim.is_number() ? truth.to_number<double>() == claim.to_number<double>() : truth == claim;
  return same ? std::nullopt
              : std::optional(fmt::format("{} is {}, but {} has {}", name, text(claim), source, text(truth)));
}

Bytes encode_evidence(const EvidencePage& page) { return pack(evidence_format, page); }

Result<EvidencePage> decode_evidence(const SharedBytes& bytes) {
  if (bytes.empty() || bytes.view().front() != first_evidence_format.version)
    return unpack<EvidencePage>(evidence_format, bytes);
  return unpack<FirstEvidencePage>(first_evidence_format, bytes).map([](FirstEvidencePage old) {
    EvidencePage page{std::move(old.blocks), {}, std::move(old.next)};
    std::ranges::transform(old.unavailable, std::back_inserter(page.unavailable), omission_of_old_text);
    return page;
  });
}

Result<> Audit::add_row(size_t line, std::string json) {
  json::error_code problem;
  const json::value value = json::parse(json, problem);
  if (problem) return fail("not JSON ({}); export the rows with --format jsonl", problem.message());
  const auto row = row_from_json(value);
  SOJOURN_TRY(row);
  if (row->seconds == 0 || row->time < second_of(earliest_slot) || row->time > second_of(latest_slot)) {
    return fail("not a row: its time or seconds are out of range");
  }
  ++rows_;
  if (row->state != State::final) {
    findings_.push_back({line, "the row is provisional, and only final rows are in the chain"});
    return {};
  }

  const RowKind kind = row->flow ? RowKind::flow : RowKind::path;
  Scope& scope = scopes_.try_emplace(kind, Scope{row->time, row->time, row->src_site, row->dst_site}).first->second;
  scope.start = std::min(scope.start, row->time);
  scope.end = std::max(scope.end, row->time + row->seconds);
  if (scope.src_site != row->src_site) scope.src_site.reset();
  if (scope.dst_site != row->dst_site) scope.dst_site.reset();
  // The blocks of both kinds must form one chain, and those of paths show the least.
  if (scopes_.size() > 1) {
    Scope& paths = scopes_.at(RowKind::path);
    paths.start = std::min(paths.start, scopes_.at(RowKind::flow).start);
    paths.end = std::max(paths.end, scopes_.at(RowKind::flow).end);
  }

  Claims& claims = paths_[{table_of(kind), row->src_site, row->dst_site}].intervals[{row->time, row->seconds}];
  const auto [claim, is_new] = claims.try_emplace(position_of(*row), Claim{line, std::move(json)});
  if (!is_new) findings_.push_back({line, fmt::format("the row repeats line {}", claim->second.line)});
  return {};
}

Result<> Audit::add_evidence(const Evidence& evidence) {
  const BlockHeader& header = evidence.header;
  const Hash hash = hash_of(header);
  auto& chain = chains_[header.shard];
  const auto known = chain.try_emplace(header.height, hash, header.parent).first;
  if (known->second.first != hash || !is_genuine(evidence)) {
    return fail("block {} of shard {} does not match its hash", header.height, header.shard);
  }
  for (size_t index = 0; index < evidence.sheets.size(); ++index) {
    const Sheet* sheet = std::get_if<Sheet>(&evidence.sheets[index]);
    if (sheet == nullptr) continue;
    if (!is_well_formed(*sheet)) return fail("block {} of shard {} is damaged", header.height, header.shard);
    const auto path = paths_.find({sheet->name.table, sheet->name.src_site, sheet->name.dst_site});
    if (path != paths_.end()) path->second.sheets[sheet->name.time].try_emplace({header.height, index}, *sheet);
  }
  return {};
}

void Audit::note_period(std::span<const Evidence> blocks, SlotRange period) {
  for (const Evidence& block : blocks) {
    for (const auto& item : block.sheets) {
      if (const Sheet* sheet = std::get_if<Sheet>(&item)) periods_[sheet->name.table].add(period);
    }
  }
}

std::vector<Query> Audit::unfinished_sums() const {
  std::map<std::pair<uint32_t, Second>, Query> queries;
  for (const auto& [key, path] : paths_) {
    const auto& [table, src_site, dst_site] = key;
    for (const auto& [interval, claims] : path.intervals) {
      const auto [time, seconds] = interval;
      if (seconds == 1) continue;
      // One query serves all the rows of a step.
      const bool is_a_step = time % seconds == 0 && seconds <= INT32_MAX;
      const Query own{.start = time,
                      .end = time + seconds,
                      .step = is_a_step ? seconds : 0,
                      .src_site = src_site,
                      .dst_site = dst_site,
                      .state = State::provisional};
      Query& query = queries.try_emplace({seconds, is_a_step ? 0 : time}, own).first->second;
      query.start = std::min(query.start, own.start);
      query.end = std::max(query.end, own.end);
      if (query.src_site != src_site) query.src_site.reset();
      if (query.dst_site != dst_site) query.dst_site.reset();
    }
  }
  std::vector<Query> all;
  all.reserve(queries.size());
  for (auto& [kind, query] : queries) all.push_back(std::move(query));
  return all;
}

void Audit::note_unfinished(const Row& row) {
  unfinished_.emplace(row.time, row.seconds, row.src_site, row.dst_site, row.segment);
}

bool Audit::may_touch_a_sum(const Omission& gap, const Query& query) const {
  if (!gap.lanes) return true;
  return std::ranges::any_of(paths_, [&](const auto& path) {
    const Omission::Lane lane = std::minmax(std::get<1>(path.first), std::get<2>(path.first));
    const auto is_asked_for = [&](const auto& claims) {
      const auto [time, seconds] = claims.first;
      return seconds > 1 && time < query.end && time + seconds > query.start;
    };
    return std::ranges::count(*gap.lanes, lane) > 0 && std::ranges::any_of(path.second.intervals, is_asked_for);
  });
}

bool Audit::has_all(Source source, Table table, SlotRange period) const {
  if (source != Source::names_its_periods) return source == Source::gave_all;
  return periods_.empty() || (periods_.contains(table) && periods_.at(table).contains(period));
}

std::multimap<Shard, std::pair<uint64_t, Hash>> Audit::heads() const {
  std::multimap<Shard, std::pair<uint64_t, Hash>> heads;
  for (const auto& [shard, chain] : chains_) {
    for (const auto& [height, hashes] : chain) {
      const bool is_vouched_for = chain.contains(height + 1) || vouched_.contains({shard, height});
      if (!is_vouched_for || height == chain.rbegin()->first) heads.insert({shard, {height, hashes.first}});
    }
  }
  return heads;
}

Result<> Audit::for_each_row(const PathKey& key, const Path& path, Reading reading,
                             const std::function<void(const Row&, const Figures&)>& visit) {
  const auto [time, seconds, has_classes, weighs] = reading;
  std::vector<LazySheet> sheets;
  for (auto at = path.sheets.lower_bound(time); at != path.sheets.lower_bound(time + seconds); ++at) {
    for (const auto& [place, sheet] : at->second)
      sheets.push_back({at->first, sheet.outline.value_or(Outline{}).first, [&bytes = sheet.bytes] { return bytes; }});
  }
  const RowKind kind = std::get<Table>(key) == Table::flows ? RowKind::flow : RowKind::path;
  Row row{.time = time,
          .seconds = seconds,
          .state = State::final,
          .src_site = std::get<1>(key),
          .dst_site = std::get<2>(key)};
  Labels labels;
  const auto visit_row = [&](std::optional<uint8_t> dscp, const Figures& figures) {
    fill_row(row, figures, labels);
    row.dscp = dscp;
    visit(row, figures);
  };
  const auto visit_rows = [&](const FlowKey& flow, std::span<const Figures* const> rows) {
    if (kind == RowKind::flow) row.flow = flow;
    for (const Figures* figures : rows) {
      if (figures->is_rowless()) continue;
      visit_row(std::nullopt, *figures);
      // The claims of classes that cannot be read are not found.
      if (reading.has_classes) std::ignore = for_each_class(*figures, visit_row);
    }
    return true;
  };
  return SheetMerger(labels).merge(
      sheets, {.kind = kind, .roll_up = seconds > 1, .classes = has_classes, .weighs = weighs}, visit_rows);
}

Result<> Audit::check(const PathKey& key, const Path& path, Second time, uint32_t seconds, Source source,
                      std::vector<Finding>& findings) {
  bool is_old = false;
  for (auto at = path.sheets.lower_bound(time); at != path.sheets.lower_bound(time + seconds); ++at) {
    for (const auto& [place, sheet] : at->second) is_old |= predates_weights(sheet.bytes.view());
  }
  const Claims& claims = path.intervals.at({time, seconds});
  std::set<size_t> found_lines;
  bool has_all = source != Source::may_have_hidden_some;
  const bool has_classes = std::ranges::any_of(claims, [](const auto& claim) { return claim.first.dscp.has_value(); });
  uint32_t active_seconds = 0;  // Of the row, or of the path whose class it is.
  const auto for_each_claim = [&](bool weighs, const std::function<void(const Row&, const Claim&)>& visit) {
    return for_each_row(key, path, {time, seconds, has_classes, weighs}, [&](const Row& row, const Figures& figures) {
      if (!row.dscp) {
        has_all &= source == Source::gave_all || (figures.terms.is_old && !figures.allows_for_sampling);
        active_seconds = row.active_seconds;
      }
      if (const auto claim = claims.find(position_of(row)); claim != claims.end()) visit(row, claim->second);
    });
  };
  std::map<size_t, std::string> problems;
  std::set<size_t> unproven;
  SOJOURN_TRY(for_each_claim(true, [&](const Row& row, const Claim& claim) {
    found_lines.insert(claim.line);
    if (auto problem = difference(row, claim.json, is_old)) problems[claim.line] = std::move(*problem);
    // A path's second has one sheet for each segment, so a sum that has all of its seconds can lack nothing.
    if (!has_all && seconds > 1 && active_seconds != seconds) unproven.insert(claim.line);
  }));
  // An older release cannot have exported rows of newer sheets.
  if (!problems.empty() && is_old) {
    SOJOURN_TRY(for_each_claim(false, [&](const Row& row, const Claim& claim) {
      if (problems.contains(claim.line) && is_older_form(row, claim.json)) problems.erase(claim.line);
    }));
  }
  for (const size_t line : unproven) {
    problems.try_emplace(line,
                         "this evidence cannot show that the sum lacks nothing; verify its seconds instead, or verify "
                         "it against a cluster or a backup that has them all");
  }
  for (auto& [line, problem] : problems) findings.push_back({line, std::move(problem)});
  for (const auto& [position, claim] : claims) {
    if (!found_lines.contains(claim.line)) findings.push_back({claim.line, "the evidence holds no such row"});
  }
  return {};
}

Result<Audit::LeftOut> Audit::left_out(Source source, size_t most) const {
  const auto timeless = [](Position position) {
    position.time = 0;
    return position;
  };
  std::map<std::pair<Table, uint32_t>, RangeSet> periods;  // By the length of their rows.
  for (const auto& [key, path] : paths_) {
    for (const auto& [time, seconds] : path.intervals | std::views::keys) {
      // Any other is the sum of a whole period, and has no neighbours.
      if (time % seconds == 0) periods[{std::get<Table>(key), seconds}].add({time, time + seconds});
    }
  }
  LeftOut found;
  for (const auto& [key, path] : paths_) {
    std::map<uint32_t, std::set<Position>> series;
    for (const auto& [interval, claims] : path.intervals) {
      for (const Position& position : claims | std::views::keys) series[interval.second].insert(timeless(position));
    }
    for (const auto& [seconds, given] : series) {
      const SlotRange period = periods[{std::get<Table>(key), seconds}].hull();
      const bool has_classes = std::ranges::any_of(given, [](const Position& one) { return one.dscp.has_value(); });
      for (auto at = path.sheets.lower_bound(period.begin); at != path.sheets.end() && at->first < period.end;) {
        const Second time = at->first / seconds * seconds;
        at = path.sheets.lower_bound(std::max(time + seconds, at->first + 1));
        const auto claims = path.intervals.find({time, seconds});
        const auto note = [&, &given = given, &path = path](const Row& row, const Figures&) {
          const Position position = position_of(row);
          if (claims != path.intervals.end() && claims->second.contains(position)) return;
          const bool is_final =
              row.seconds == 1 ||
              (source == Source::gave_all
                   ? !unfinished_.contains({time, row.seconds, row.src_site, row.dst_site, row.segment})
                   : row.active_seconds == row.seconds);
          if (is_final && given.contains(timeless(position)) && ++found.rows <= most) found.first.push_back(row);
        };
        SOJOURN_TRY(for_each_row(key, path, {time, seconds, has_classes}, note));
      }
    }
  }
  return found;
}

bool Audit::is_bridged(Shard shard, uint64_t height, const Hash& hash, uint64_t next) const {
  const auto vouched = vouched_.find({shard, height});
  const SlotRange between{static_cast<int64_t>(height + 1), static_cast<int64_t>(next)};
  return (vouched == vouched_.end() || vouched->second == hash) && written_off_.contains(shard) &&
         written_off_.at(shard).contains(between);
}

Result<std::vector<Audit::Finding>> Audit::findings(Source source) const {
  for (const auto& [shard, chain] : chains_) {
    for (auto parent = chain.begin(), child = std::next(parent); child != chain.end(); ++parent, ++child) {
      if (child->first > parent->first + 1 && is_bridged(shard, parent->first, parent->second.first, child->first))
        continue;
      // Nothing in the chain vouches for an expiry, so it is no bridge.
      if (child->first > parent->first + 1 && has_expired_) {
        return fail(
            "some seconds amid these rows have expired, and shard {} lacks blocks {} to {}; verify the rows before and "
            "after them apart",
            shard, parent->first + 1, child->first - 1);
      }
      if (child->first != parent->first + 1 || child->second.second != parent->second.first) {
        return fail("the chain of shard {} is broken between blocks {} and {}", shard, parent->first, child->first);
      }
    }
  }
  std::vector<Finding> findings = findings_;
  for (const auto& [key, path] : paths_) {
    for (const auto& [interval, claims] : path.intervals) {
      const auto [time, seconds] = interval;
      const bool is_whole = has_all(source, std::get<Table>(key), {time, time + seconds});
      const size_t earlier = findings.size();
      SOJOURN_TRY(check(key, path, time, seconds, is_whole ? source : Source::may_have_hidden_some, findings));
      for (const auto& [position, claim] : claims) {
        if (unfinished_.contains({time, seconds, position.src_site, position.dst_site, position.segment}) &&
            std::ranges::count(std::span(findings).subspan(earlier), claim.line, &Finding::line) == 0)
          findings.push_back({claim.line, "some seconds of its period are not final here, so the sum may lack them"});
      }
    }
  }
  std::ranges::sort(findings, {}, &Finding::line);
  return findings;
}

}  // namespace sojourn::results
