#include "cli/reading.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <boost/json.hpp>
#include <deque>
#include <fstream>
#include <thread>

#include "api/http/access.h"
#include "cli/named_cluster.h"
#include "cli/times.h"
#include "io/replace_file.h"
#include "results/query.h"

namespace sojourn::cli {
namespace {

constexpr size_t most_page_rows = 10'000;
constexpr size_t least_page_rows = 10;
/// A page of twice the size still arrives well within the patience.
constexpr Nanos quick_page = 5s;
constexpr size_t usual_ranking_rows = 20;
/// A collector works on a query for up to 60 s. Giving up sooner would only set the next one the same work.
constexpr Nanos query_patience = 65s;
constexpr Nanos follower_patience = 40s;
constexpr std::string_view wait_seconds = "2";
constexpr Nanos progress_period = 5s;

template <typename T>
T value_of(const std::string& option, Result<T> parsed) {
  if (!parsed) throw CLI::ValidationError(option, parsed.error().message);
  return std::move(*parsed);
}

void set_period(ApiParameters& parameters, const std::string& text) {
  const Period period = value_of("--period", parse_period(text));
  parameters["start"] = std::to_string(period.start);
  parameters["end"] = std::to_string(period.end);
}

/// Case counts, since 1M would mean a month.
CLI::Validator as_seconds() {
  const std::map<std::string, uint64_t> units{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}};
  return CLI::AsNumberWithUnit(units, CLI::AsNumberWithUnit::CASE_SENSITIVE).description("");
}

/// Starting afresh in place of a cursor that cannot be read would skip rows.
std::string load_cursor(const std::filesystem::path& file) {
  if (std::error_code absent; is_other(file, absent))
    throw std::runtime_error(fmt::format("{} is no plain file, and saving the cursor would replace it", file.string()));
  std::ifstream in(file);
  if (!in && errno != ENOENT)
    throw std::runtime_error(fmt::format("cannot read {}: {}", file.string(), std::strerror(errno)));
  std::string cursor;
  in >> cursor;
  return cursor;
}

/// The cursor from which a stream's first page would come again. A stream with no start begins when a collector first
/// answers, so if that `took` over a second, it begins so much earlier.
std::string cursor_before(const api::Page& first, Nanos took) {
  const api::Cursor next = or_throw(api::parse_cursor(first.next.value_or("")));
  const Second late = took > 1s ? took / 1s + 1 : 0;
  return api::format_cursor({std::max<Second>(next.start - late, 0), next.end, next.position, results::Heights()});
}

/// Whether the output is a file that an earlier run left in the middle of a row, as when its disk filled.
bool output_ends_inside_a_line() {
  const std::filesystem::path output = "/proc/self/fd/1";
  if (std::error_code unknown; !is_regular_file(output, unknown)) return false;
  char last = '\n';
  std::ifstream(output, std::ios::binary).seekg(-1, std::ios::end).get(last);
  return last != '\n';
}

/// Warns once of each thing that pages lack, and of each further stretch that has expired or is lost.
class Gaps {
 public:
  void note(const results::Omission& gap) {
    using enum results::Omission::Kind;
    const auto [known, is_new] = seconds_.try_emplace(gap.text);
    const RangeSet more =
        gap.kind == expired || gap.kind == lost ? gap.seconds.value_or(RangeSet()) - known->second : RangeSet();
    known->second |= more;
    if (!more.empty()) {
      spdlog::warn("unavailable: {} (between seconds {} and {})", gap, more.hull().begin, more.hull().end);
    } else if (is_new) {
      spdlog::warn("unavailable: {}", gap);
    }
  }
  [[nodiscard]] bool empty() const { return seconds_.empty(); }

 private:
  std::map<std::string, RangeSet> seconds_;  // By text.
};

/// Moves past rows only once they are sure to have arrived, so a failure may repeat some but never skips one.
class Bookmark {
 public:
  Bookmark(const RowOptions& options, Nanos unsure_for)
      : file_(options.cursor_file),
        has_start_(options.parameters.contains("start")),
        unsure_for_(unsure_for),
        sure_(file_.empty() ? "" : load_cursor(file_)) {}

  /// With no cursor and no start, the stream begins at the newest rows.
  [[nodiscard]] bool can_go_back() const { return has_start_ || !sure_.empty(); }
  [[nodiscard]] const std::string& sure() const { return sure_; }

  /// The rows before `cursor` have been handed over.
  void pass(const std::string& cursor, Nanos silent_for = {}) {
    const auto now = std::chrono::steady_clock::now();
    unsure_.emplace_back(now, cursor);
    const size_t before = unsure_.size();
    for (; !unsure_.empty() && (!can_go_back() || now - silent_for - unsure_.front().first >= unsure_for_);
         unsure_.pop_front())
      sure_ = unsure_.front().second;
    if (file_.empty() || unsure_.size() == before) return;
    // Otherwise a power cut could keep the cursor, and lose the rows before it. Pipes and terminals have nothing to
    // sync.
    if (::fdatasync(STDOUT_FILENO) != 0 && errno != EINVAL && errno != EROFS && errno != EBADF)
      throw std::runtime_error(fmt::format("cannot write the output: {}", std::strerror(errno)));
    or_throw(io::replace_file(file_, sure_ + '\n'));
  }

  const std::string& go_back() {
    unsure_.clear();
    return sure_;
  }

 private:
  std::filesystem::path file_;
  bool has_start_;
  Nanos unsure_for_;
  std::string sure_;
  std::deque<std::pair<std::chrono::steady_clock::time_point, std::string>> unsure_;
};

}  // namespace

CLI::Option* pass_on(CLI::App& command, ApiParameters& parameters, const std::string& name, const std::string& help) {
  std::string flag = "--" + name;
  std::ranges::replace(flag, '_', '-');
  return command.add_option_function<std::string>(
      flag, [&parameters, name](const std::string& value) { parameters[name] = value; }, help);
}

void add_api_options(CLI::App& command, ApiOptions& options) {
  const std::string group = "Cluster";
  command.add_option("--dir", options.dir, "The folder of `up` or `demo`")->group(group);
  command.add_option("--api", options.urls, "A collector's URL; repeat it for failover")
      ->envname("SOJOURN_API")
      ->delimiter(',')
      ->group(group);
  command.add_option("--token-file", options.token_file, "The API's token")
      ->envname("SOJOURN_TOKEN_FILE")
      ->group(group);
  command.add_option("--authority", options.authority, "The certificate that signed the API's")
      ->envname("SOJOURN_AUTHORITY")
      ->group(group);
}

Collectors::Collectors(const ApiOptions& options, bool persist) : page_rows_(most_page_rows), persist_(persist) {
  const std::string token = options.token_file.empty() ? "" : or_throw(api::read_token(options.token_file));
  for (const std::string& url : options.dir.empty() ? options.urls : local_collectors(options.dir).apis) {
    clients_.push_back(
        or_throw(api::Client::open({url, token, options.authority, persist ? follower_patience : query_patience})));
  }
  if (clients_.empty()) throw std::runtime_error("name the cluster with --dir DIR or --api URL");
}

std::string Collectors::get(const api::Target& target) {
  return get([&] { return target; });
}

std::string Collectors::await(api::Target target) { return get(target.set("wait", wait_seconds)); }

void Collectors::show_progress(double share) {
  if (std::chrono::steady_clock::now() - shown_at_ < progress_period) return;
  shown_at_ = std::chrono::steady_clock::now();
  spdlog::info("still reading: {:.0f}% done", 100 * share);
}

Result<api::Client::Reply> Collectors::wait_on(api::Target target) {
  for (;;) {
    auto reply = clients_[current_].request(target.text());
    if (!reply || reply->status != 202) return reply;
    const boost::json::value word = boost::json::parse(reply->body);
    target.set("cursor", word.at("next").as_string());
    show_progress(progress_of_pages_.value_or(word.at("progress").to_number<double>()));
  }
}

std::string Collectors::get(const std::function<api::Target()>& target) {
  std::optional<std::string> fullest;
  for (size_t tries = 1;; ++tries, current_ = (current_ + 1) % clients_.size()) {
    const auto began = std::chrono::steady_clock::now();
    auto reply = wait_on(target());
    // On a slow link the same page would fail again, for ever.
    if (!reply) page_rows_ = std::max(page_rows_ / 4, least_page_rows);
    if (reply && std::chrono::steady_clock::now() - began < quick_page)
      page_rows_ = std::min(2 * page_rows_, most_page_rows);
    const bool is_answered = reply && reply->status == 200;
    if (is_answered && !reply->is_partial) return std::move(reply->body);
    if (is_answered && (!fullest || reply->body.size() > fullest->size())) fullest = std::move(reply->body);
    const bool tried_all = tries % clients_.size() == 0;
    if (tried_all && fullest) {
      has_fallen_short_ = true;
      return std::move(*fullest);
    }
    if (is_answered) continue;
    const Error error = reply ? clients_[current_].refusal(*reply) : reply.error();
    if ((reply && reply->status < 500) || (tried_all && !persist_)) throw std::runtime_error(error.message);
    if (tries <= clients_.size()) spdlog::warn("{}", error.message);
    if (tried_all) std::this_thread::sleep_for(1s);
  }
}

api::Page Collectors::get_page(const api::Target& target, size_t most_rows, bool ranked, bool waits_for_rows) {
  const auto limited = [&] {
    return api::Target(target)
        .set("wait", waits_for_rows ? wait_seconds : "0")
        .add("limit", static_cast<int64_t>(ranked ? most_rows : std::min(most_rows, page_rows_)));
  };
  using enum results::Omission::Kind;
  std::optional<api::Page> best;
  for (size_t tries = 0; tries < clients_.size(); ++tries, current_ = (current_ + 1) % clients_.size()) {
    api::Page page = or_throw(api::parse_page(get(limited)));
    progress_of_pages_ = page.progress;
    if (page.progress) show_progress(*page.progress);
    if (!has_any(page.unavailable, {cut_off, unreachable})) return page;
    if (!best || page.rows.size() > best->rows.size()) best = std::move(page);
  }
  return std::move(best).value();
}

api::Target target_of(std::string path, const ApiParameters& parameters) {
  api::Target target(std::move(path));
  for (const auto& [name, value] : parameters) target.add(name, value);
  return target;
}

void add_window_options(CLI::App& command, ApiParameters& parameters) {
  const auto add_time = [&](const std::string& name, const std::string& help) {
    return command.add_option_function<std::string>(
        "--" + name,
        [&parameters, name](const std::string& text) { parameters[name] = value_of("--" + name, unix_seconds(text)); },
        help);
  };
  CLI::Option* start = add_time("start", "Unix seconds, or a time such as 2026-01-31T18:30, in UTC by default");
  CLI::Option* end = add_time("end", "The first second left out");
  CLI::Option* last = pass_on(command, parameters, "last", "The time up to the newest results, such as 90s, 15m or 7d");
  last->transform(as_seconds())->excludes(start, end);
  command
      .add_option_function<std::string>(
          "--period", [&parameters](const std::string& text) { set_period(parameters, text); },
          "A UTC year, month or day, such as 2026-01")
      ->excludes(start, end, last);
}

void add_path_filters(CLI::App& command, ApiParameters& parameters) {
  pass_on(command, parameters, "src_site", "Only packets from this site");
  pass_on(command, parameters, "dst_site", "Only packets to this site");
  pass_on(command, parameters, "segment", "egress, wan, ingress, end_to_end, leg or transit");
  pass_on(command, parameters, "from", "Only packets that entered the segment at this probe");
}

void add_flow_filters(CLI::App& command, ApiParameters& parameters) {
  for (const auto& [name, help] : std::initializer_list<std::pair<const char*, const char*>>{
           {"src", "Source address or prefix"},
           {"dst", "Destination address or prefix"},
           {"host", "Address or prefix at either end"},
           {"src_port", "Source port"},
           {"dst_port", "Destination port"},
           {"port", "Port at either end"},
           {"proto", "Protocol, by name or number"},
           {"dscp", "Traffic class: 0 to 63, or a name such as EF"},
           {"watch", "The name of a watch in the network file"}}) {
    pass_on(command, parameters, name, help)->group("Flows");
  }
}

void add_format_option(CLI::App& command, results::TextFormat& format) {
  using enum results::TextFormat;
  static const std::map<std::string, results::TextFormat> formats{{"table", table}, {"csv", csv}, {"jsonl", jsonl}};
  command
      .add_option_function<std::string>(
          "--format", [&format](const std::string& name) { format = formats.at(name); }, "The default is table")
      ->check(CLI::IsMember(formats));
}

void add_row_options(CLI::App& command, RowOptions& options) {
  add_api_options(command, options.api);
  add_window_options(command, options.parameters);
  add_path_filters(command, options.parameters);
  CLI::Option* follow = command.add_flag("-f,--follow", options.follow, "Take each row once, as it turns final");
  command.add_option("--cursor-file", options.cursor_file, "Keeps the place, to carry on from after a restart")
      ->needs(follow);
  pass_on(command, options.parameters, "step", "The time that a row covers, such as 10s or 1h, or all")
      ->transform(
          CLI::Validator([](std::string& text) { return text == "all" ? std::string() : as_seconds()(text); }, ""))
      ->excludes(follow);
}

void read_rows(const RowOptions& options, results::RowKind kind, const RowSink& sink) {
  Collectors collectors(options.api, options.follow);
  const std::string noun = kind == results::RowKind::path ? "path" : "flow";
  const std::string route = options.follow ? "/api/v1/stream" : fmt::format("/api/v1/{}s", noun);
  ApiParameters parameters = options.parameters;
  if (options.follow) parameters.emplace("kind", noun);
  Bookmark bookmark(options, sink.unsure_for);
  if (!bookmark.sure().empty()) parameters["cursor"] = bookmark.sure();
  const bool ranked = parameters.contains("order") && parameters["order"] != "time";
  size_t wanted = ranked && options.limit == SIZE_MAX ? usual_ranking_rows : options.limit;

  Gaps gaps;
  std::set<std::pair<std::string, std::string>> unseen;
  std::set<std::string> uncounted;
  const auto began = std::chrono::steady_clock::now();
  while (wanted > 0) {
    const bool seeks_its_start = options.follow && !bookmark.can_go_back();
    const api::Page page = collectors.get_page(target_of(route, parameters), wanted, ranked, !seeks_its_start);
    if (seeks_its_start) {
      bookmark.pass(parameters["cursor"] = cursor_before(page, std::chrono::steady_clock::now() - began));
      continue;
    }
    // A cursor cannot stand inside one of the stream's pages.
    const auto rows =
        std::span(page.rows).first(std::min(options.cursor_file.empty() ? wanted : SIZE_MAX, page.rows.size()));
    if (sink.cover) sink.cover(page.coverage);
    if (!sink.take(rows)) {
      parameters["cursor"] = bookmark.go_back();
      continue;
    }
    wanted -= std::min(wanted, rows.size());
    for (const results::Omission& gap : page.unavailable) gaps.note(gap);
    for (const results::Coverage& one : std::span(page.coverage).first(std::min(rows.size(), page.coverage.size()))) {
      if (!sink.cover && one.is_uncounted && uncounted.insert(one.why()).second)
        spdlog::warn("some sums cover only part of their time: {}", one.why());
    }
    for (const auto& path : page.unseen) {
      if (!unseen.insert(path).second) continue;
      spdlog::warn("{}", unseen_warning(path.first, path.second));
    }
    if (!page.next) break;
    parameters["cursor"] = *page.next;
    bookmark.pass(*page.next, sink.silent_for());
  }
  if (!gaps.empty() && !options.follow) throw std::runtime_error("the answer is incomplete: see the warnings");
}

void add_listing_command(CLI::App& app, results::RowKind kind) {
  struct Options : RowOptions {
    results::TextFormat format = results::TextFormat::table;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = kind == results::RowKind::path ? *app.add_subcommand("paths", "Show delay and loss between sites")
                                                     : *app.add_subcommand("flows", "Show delay and loss of each flow");
  add_row_options(command, *options);
  if (kind == results::RowKind::flow) add_flow_filters(command, options->parameters);
  if (kind == results::RowKind::path) pass_on(command, options->parameters, "by", "dscp, for a row for each class");
  pass_on(command, options->parameters, "state", "provisional or final")->excludes("--follow");
  pass_on(command, options->parameters, "order", "time, or worst first by loss, delay or variation")
      ->excludes("--follow");
  command
      .add_option("--limit", options->limit,
                  "Stop after this many rows, or with --cursor-file at the end of their page")
      ->check(CLI::Range(1, INT32_MAX).description(""));
  add_format_option(command, options->format);
  command.callback([options, kind] {
    std::string text = (options->follow && output_ends_inside_a_line() ? "\n" : "") + results::heading(options->format);
    std::span<const results::Coverage> coverage;
    RowSink sink{[&](std::span<const results::Row> rows) {
      for (size_t index = 0; index < rows.size(); ++index)
        append_line(text, rows[index], options->format,
                    index < coverage.size() ? coverage[index] : results::Coverage());
      write_out(std::exchange(text, ""));
      return true;
    }};
    if (options->format == results::TextFormat::table) sink.cover = [&](auto of_rows) { coverage = of_rows; };
    read_rows(*options, kind, sink);
  });
}

std::string unseen_warning(std::string_view src_site, std::string_view dst_site) {
  return fmt::format("wan lacks packets from {} to {} that pass no hand-off's tap, as in a tunnel: see end_to_end",
                     src_site, dst_site);
}

void write_out(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    throw std::runtime_error(fmt::format("cannot write the output: {}", std::strerror(errno)));
  }
}

}  // namespace sojourn::cli
