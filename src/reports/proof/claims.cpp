#include "reports/proof/claims.h"

#include <ctime>
#include <set>

#include "results/evidence.h"

namespace sojourn::reports {
namespace {

constexpr std::string_view csv_start = "start,end,segment,";

/// Undoes results::csv_cell().
std::vector<std::vector<std::string>> cells_in(std::string_view text) {
  std::vector<std::vector<std::string>> lines{{""}};
  bool is_quoted = false;
  for (size_t at = 0; at < text.size(); ++at) {
    const char c = text[at];
    if (c == '"' && is_quoted && text.substr(at + 1).starts_with('"')) {
      lines.back().back() += text[at++];
    } else if (c == '"') {
      is_quoted = !is_quoted;
      if (is_quoted && text.substr(at + 1).starts_with('\'') &&
          text.find_first_of("=+-@\t\r", at + 1) == text.find_first_not_of('\'', at + 1))
        ++at;
    } else if (is_quoted || (c != ',' && c != '\n' && c != '\r')) {
      lines.back().back() += c;
    } else if (c == ',') {
      lines.back().emplace_back();
    } else if (c == '\n') {
      lines.push_back({""});
    }
  }
  std::erase(lines, std::vector<std::string>{""});
  return lines;
}

/// How many members all the objects of a valid JSON text have. A parser keeps only one of those with the same key.
size_t members_in(std::string_view text) {
  size_t members = 0;
  bool is_quoted = false;
  for (size_t at = 0; at < text.size(); at += text[at] == '\\' ? 2 : 1) {
    is_quoted ^= text[at] == '"';
    members += text[at] == ':' && !is_quoted ? 1 : 0;
  }
  return members;
}

/// Empty if it is missing or null.
std::string field_of(const json::object& line, const char* name) {
  const json::value* value = line.if_contains(name);
  if (value == nullptr || value->is_null()) return "";
  return value->is_string() ? std::string(value->get_string()) : write_json(*value);
}

ReportFilters filters_in(const json::object& fields) {
  ReportFilters filters;
  for (const std::string name : {"src_site", "dst_site", "from"}) {
    if (std::string value = field_of(fields, ("only_" + name).c_str()); !value.empty())
      filters[name] = std::move(value);
  }
  return filters;
}

bool has_note(const json::object& fields, const char* name) {
  const std::string note = field_of(fields, name);
  return note.find_first_not_of("[]\", ") != std::string::npos;
}

bool names_multicast(const json::object& fields) {
  return field_of(fields, "unmeasured").find("multicast") != std::string::npos;
}

bool is_a_total(const json::object& line) { return field_of(line, "src_site").empty(); }

std::string describe(const json::object& line) {
  const auto part = [&](const char* word, const char* name) {
    return field_of(line, name).empty() ? "" : fmt::format(", {} {}", word, json::serialize(line.at(name)));
  };
  return (is_a_total(line) ? "the total" : "the line") + part("from", "src_site") + part("to", "dst_site") +
         part("on", "carrier") + part("watch", "watch");
}

}  // namespace

bool looks_like_a_report(std::string_view first_line) {
  if (first_line.starts_with(csv_start)) return true;
  // A tool may have put each field on a line of its own.
  if (first_line.starts_with('{') && first_line.find_first_not_of(" \t\r", 1) == std::string_view::npos) return true;
  json::error_code problem;
  const json::value value = json::parse(first_line, problem);
  return value.is_object() && value.get_object().contains("lines");
}

Result<> Claims::read_csv(std::string_view text) {
  is_csv_ = true;
  const auto rows = cells_in(text);
  const std::vector<std::string>& names = rows.front();
  if (std::set(names.begin(), names.end()).size() < names.size()) return fail("the heading names a column twice");
  for (size_t number = 2; const std::vector<std::string>& cells : std::span(rows).subspan(1)) {
    if (cells.size() != names.size())
      return fail("line {} has {} cells, and the heading {}", number, cells.size(), names.size());
    json::object& line = lines_.emplace_back();
    for (size_t column = 0; column < names.size(); ++column) line[names[column]] = cells[column];
    for (const char* name : {"start", "end"}) {
      std::tm parts{};
      const std::string time = field_of(line, name);
      const char* const rest = strptime(time.c_str(), "%Y-%m-%d %H:%M:%S", &parts);
      if (rest == nullptr || *rest != 0) return fail("line {} has a {} that is not a time in UTC", number, name);
      line[name] = timegm(&parts);
    }
    if (number > 2 && field_of(line, "network_version") != network_version_)
      return fail("line {} has another network_version than those before it", number);
    network_version_ = field_of(line, "network_version");
    if (number > 2 && filters_in(line) != filters_)
      return fail("line {} has other filters than those before it", number);
    filters_ = filters_in(line);
    names_gaps_ &= has_note(line, "unavailable");
    names_multicast_ &= names_multicast(line);
    for (const char* note :
         {"unmeasured", "unavailable", "network_version", "only_src_site", "only_dst_site", "only_from"})
      line.erase(note);
    // It only carried those notes.
    if (std::ranges::count(line, "", [](const auto& field) { return field.value(); }) + 3 == std::ssize(line))
      lines_.pop_back();
    ++number;
  }
  return {};
}

Result<> Claims::read_json(std::string_view text) {
  json::error_code problem;
  const json::value value = json::parse(text, problem);
  if (problem) return fail("not JSON ({})", problem.message());
  const json::object* const report = value.if_object();
  if (report == nullptr || !report->contains("lines") || !report->at("lines").is_array())
    return fail("not a report: it has no list of lines");
  if (members_in(text) != members_in(json::serialize(value))) return fail("the report gives a key twice");
  names_gaps_ = has_note(*report, "unavailable");
  names_multicast_ = names_multicast(*report);
  network_version_ = field_of(*report, "network_version");
  const auto add = [&](const json::value& given, std::initializer_list<const char*> from_the_report) -> Result<> {
    if (!given.is_object()) return fail("not a report: one of its lines is not an object");
    json::object& line = lines_.emplace_back(given.get_object());
    for (const char* name : from_the_report) line[name] = report->contains(name) ? report->at(name) : json::value();
    return {};
  };
  for (const json::value& line : report->at("lines").get_array())
    SOJOURN_TRY(add(line, {"start", "end", "segment", "maintenance"}));
  filters_ = filters_in(*report);
  if (!report->contains("total")) {
    for (const char* name : {"shared_paths", "outage_minutes", "outage_high_minutes"}) {
      if (report->contains(name)) return fail("the report has {}, but not the total that it belongs to", name);
    }
    return {};
  }
  return add(report->at("total"),
             {"start", "end", "segment", "maintenance", "shared_paths", "outage_minutes", "outage_high_minutes"});
}

Result<Claims> Claims::read(std::string_view text) {
  Claims claims;
  SOJOURN_TRY(text.starts_with(csv_start) ? claims.read_csv(text) : claims.read_json(text));
  if (claims.lines_.empty()) return fail("the report has no lines");
  if (claims.network_version_.empty())
    return fail("the report has no network_version; one from 0.6.0 or earlier cannot be proved, so make it again");
  return claims;
}

size_t Claims::provisional_lines() const {
  return std::ranges::count(lines_, "provisional", [](const json::object& line) { return field_of(line, "state"); });
}

Rules Claims::rules() const {
  const auto is_new = [](const json::object& line) { return line.contains("silent_seconds"); };
  return std::ranges::any_of(lines_, is_new) ? Rules::newest : Rules::of_level_2;
}

bool Claims::has_an_unfiltered_total() const { return filters_.empty() && std::ranges::any_of(lines_, is_a_total); }

std::vector<Claims::Parameters> Claims::possible_requests() const {
  std::vector<Parameters> requests{filters_};
  for (const char* name : {"start", "end", "segment"}) requests.front()[name] = field_of(lines_.front(), name);
  requests.front()["network_version"] = network_version_;
  if (is_a_total(lines_.back())) requests.front()["carrier"] = field_of(lines_.back(), "carrier");
  if (!filters_.empty()) return requests;
  for (const char* name : {"src_site", "dst_site", "from"}) {
    const std::string value = field_of(lines_.front(), name);
    const auto agrees = [&](const json::object& line) { return is_a_total(line) || field_of(line, name) == value; };
    // The line of a silent watch may stand for any site.
    const bool is_no_name = value.empty() || (value == "any" && !field_of(lines_.front(), "watch").empty());
    if (is_no_name || !std::ranges::all_of(lines_, agrees)) continue;
    std::vector<Parameters> narrower = requests;
    for (Parameters& one : narrower) one[name] = value;
    // Evidence should show no more paths than it must, but few reports are of one probe.
    const bool is_likelier = std::string_view(name) != "from" && !has_an_unfiltered_total();
    requests.insert(is_likelier ? requests.begin() : requests.end(), narrower.begin(), narrower.end());
  }
  return requests;
}

std::vector<std::string> Claims::findings(const SlaReport& truth) const {
  std::multimap<std::string, json::object> unmatched;
  for (json::object& line : read(is_csv_ ? report_csv(truth) : report_json(truth)).value_or(Claims()).lines_)
    unmatched.emplace(describe(line), line);
  std::vector<std::string> findings;
  if (!filters_.empty() && filters_ != truth.filters)
    findings.emplace_back("the report is for other sites or another probe than its evidence");
  // Other notes come and go with the state of the cluster.
  const auto is_a_gap = [&](const results::Omission& note) {
    // Incidents are sought in the time around the period too.
    return (note.kind == results::Omission::Kind::unwatched || note.kind == results::Omission::Kind::lost) &&
           (!note.seconds || note.seconds->overlaps({truth.start, truth.end}));
  };
  if (!names_gaps_ && std::ranges::any_of(truth.unavailable, is_a_gap))
    findings.emplace_back("unavailable is blank, but the evidence lacks some of the period");
  for (const json::object& line : lines_) {
    const auto [first, last] = unmatched.equal_range(describe(line));
    const auto problem = [&](const auto& own) { return results::first_difference(own.second, line, "the evidence"); };
    if (const auto same = std::find_if_not(first, last, problem); same != last) {
      unmatched.erase(same);
    } else {
      findings.push_back(fmt::format("{}: {}", describe(line),
                                     first == last ? "the evidence gives no such line" : problem(*first).value_or("")));
    }
  }
  return findings;
}

std::vector<std::string> Claims::missing_notes(const SlaReport& truth) const {
  // Earlier releases noted only what probes saw as the report was made.
  if (names_multicast_ || truth.unmeasured.empty() || truth.rules != Rules::newest) return {};
  return {"unmeasured does not name multicast, but the evidence has some that is in no line"};
}

std::string Claims::text() const { return write_json(json::array(lines_.begin(), lines_.end())); }

}  // namespace sojourn::reports
