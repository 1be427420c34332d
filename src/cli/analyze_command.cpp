#include <CLI/CLI.hpp>
#include <future>
#include <set>

#include "analyze/capture_file.h"
#include "analyze/file_order.h"
#include "analyze/printer.h"
#include "analyze/two_sites.h"
#include "cli/reading.h"
#include "io/secrets.h"
#include "packet/tunnel_warning.h"
#include "packet/unwritten_file.h"
#include "results/row_sum.h"

namespace sojourn::cli {
namespace {

using results::RowKind;
using results::TextFormat;

const std::map<std::string, std::vector<RowKind>> row_choices{
    {"path", {RowKind::path}}, {"flow", {RowKind::flow}}, {"all", {RowKind::path, RowKind::flow}}};

struct Options {
  std::filesystem::path config;
  std::vector<std::string> named_captures;
  std::vector<std::string> pair;
  std::optional<double> clock_error_us;
  std::filesystem::path secrets;
  std::string rows = "path";
  std::string by;
  std::string outside_tunnels;
  TextFormat format = TextFormat::table;
};

struct Input {
  config::NetworkPtr network;
  std::vector<analyze::Capture> captures;
};

Result<Input> input_from_pair(const Options& options) {
  const auto a = analyze::capture_from(options.pair[0], config::id_of("a"));
  SOJOURN_TRY(a);
  const auto b = analyze::capture_from(options.pair[1], config::id_of("b"));
  SOJOURN_TRY(b);
  const auto network = analyze::infer_two_sites(
      *a, *b, options.clock_error_us, [](const std::string& warning) { fmt::print(stderr, "warning: {}\n", warning); });
  SOJOURN_TRY(network);
  if (std::error_code absent; std::filesystem::equivalent(options.pair[0], options.pair[1], absent))
    return fail("both captures are {}, which would show no loss; give one from each end", options.pair[0]);
  for (const auto& [name, capture] : {std::pair("a", &*a), std::pair("b", &*b)}) {
    const std::vector<Prefix>& hosts = (*network)->site(config::id_of(name))->prefixes;
    fmt::print(stderr, "site {} is {}, with {}{}\n", name, capture->label, format_address(hosts.front().address),
               hosts.size() > 1 ? fmt::format(" and {} more hosts", hosts.size() - 1) : "");
  }
  return Input{*network, {*a, *b}};
}

Result<Input> input_from_config(const Options& options) {
  if (options.named_captures.empty())
    return fail("give two capture files, or --config and a --capture PROBE=FILE for each probe");
  const auto network = config::load_network(options.config);
  SOJOURN_TRY(network);
  Input input{*network};
  for (const std::string& named : options.named_captures) {
    const size_t equals = named.find('=');
    if (equals == std::string::npos) return fail("--capture {} must have the form PROBE=FILE", named);
    const std::string name = named.substr(0, equals);
    const config::Probe* probe = input.network->probe(config::id_of(name));
    if (probe == nullptr || probe->name != name)
      return fail("{} has no probe named \"{}\"", options.config.string(), name);
    if (std::ranges::count(options.named_captures, named) > 1) return fail("--capture {} is given twice", named);
    auto capture = analyze::capture_from(named.substr(equals + 1), probe->id);
    SOJOURN_TRY(capture);
    input.captures.push_back(std::move(*capture));
  }
  return input;
}

/// Leaves out the files that have no header yet, of the probes that have others.
Input without_unwritten_files(Input input) {
  std::vector<analyze::Capture>& files = input.captures;
  for (auto file = files.begin(); file != files.end();) {
    const bool is_spare = std::ranges::count(files, file->probe, &analyze::Capture::probe) > 1;
    if (!is_spare || !packet::is_unwritten(file->label)) {
      ++file;
      continue;
    }
    fmt::print(stderr, "warning: {}: it ends before its header, so it is left out\n", file->label);
    file = files.erase(file);
  }
  return input;
}

/// Makes one capture of each probe's files. Lone files are presumed to be in order, until `is_out_of_order` says that
/// one is not.
Result<Input> with_files_in_order(const Input& input, std::atomic<bool>& is_out_of_order) {
  std::vector<std::future<Result<analyze::Capture>>> orderings;
  for (const analyze::Capture& first : input.captures) {
    if (&first != &*std::ranges::find(input.captures, first.probe, &analyze::Capture::probe)) continue;
    std::vector<analyze::Capture> files;
    std::ranges::copy_if(input.captures, std::back_inserter(files),
                         [&](const analyze::Capture& file) { return file.probe == first.probe; });
    const bool is_declared = input.network->probe(first.probe)->clock.source == config::ClockSource::declared;
    orderings.push_back(
        std::async(std::launch::async, [files, is_declared, &is_out_of_order]() -> Result<analyze::Capture> {
          if (files.size() > 1 || is_out_of_order) return analyze::in_order(files, is_declared);
          return analyze::presumed_in_order(files.front(), is_declared, is_out_of_order);
        }));
  }
  Input ordered{input.network};
  for (auto& ordering : orderings) {
    auto capture = ordering.get();
    SOJOURN_TRY(capture);
    ordered.captures.push_back(std::move(*capture));
  }
  return ordered;
}

config::NetworkPtr with_unrelated_tunnels(const config::Network& network) {
  auto declared = std::make_shared<config::Network>(network);
  for (config::Site& site : declared->sites) site.outside_tunnels = config::OutsideTunnels::unrelated;
  return declared;
}

/// A line on standard error now and then, once a run has proved long.
auto progress_printer() {
  return [due = std::chrono::steady_clock::now() + 3s](std::string_view phase, uint64_t frames) mutable {
    if (std::chrono::steady_clock::now() < due) return;
    due = std::chrono::steady_clock::now() + 3s;
    fmt::print(stderr, "{}: {:.1f} million frames so far\n", phase, static_cast<double>(frames) / 1e6);
  };
}

results::WanSight sight_of(const match::Verdict& verdict) {
  results::WanSight sight;
  for (const match::SegmentVerdict& segment : verdict.segments) {
    for (const match::Entry& entry : segment.entries) {
      const match::Counts& counts = entry.path.counts;
      const uint32_t one_in = entry.circumstances.at(entry.path.circumstances).one_in;
      const results::Estimates samples{
          .delivered = counts.delivered, .unknown = counts.unknown, .extras = results::extras_of(counts)};
      sight.add(segment.segment, one_in, samples.weighed(one_in));
    }
  }
  return sight;
}

void run(const Options& options) {
  if (!options.by.empty() && options.rows == "flow")
    throw CLI::ValidationError("--by is for paths; a flow has a row for each of its classes anyway");
  const Input files =
      without_unwritten_files(or_throw(options.pair.empty() ? input_from_config(options) : input_from_pair(options)));
  // A fixed secret keeps the same packets on every run.
  const packet::HashSecret secret =
      options.secrets.empty() ? packet::HashSecret{} : or_throw(io::load_hash_secret(options.secrets));
  analyze::Printer printer(stdout, row_choices.at(options.rows), options.format, !options.by.empty());
  bool has_rows = false;
  std::map<results::Direction, results::WanSight> sights;
  const auto on_verdict = [&](match::Verdict verdict) {
    sights[{verdict.src_site, verdict.dst_site}] += sight_of(verdict);
    has_rows = true;
    printer.print(std::move(verdict));
  };
  std::set<std::string> warned;
  const auto on_warning = [&](const std::string& warning) {
    const bool is_of_tunnels = warning.find(packet::tunnel_warning) != std::string::npos;
    if (warned.insert(warning).second)
      fmt::print(stderr, "warning: {}{}\n", warning, is_of_tunnels ? ", or give --outside-tunnels unrelated" : "");
  };
  std::atomic<bool> is_out_of_order = false;
  const auto attempt = [&] {
    const Input input = or_throw(with_files_in_order(files, is_out_of_order));
    const auto network = options.outside_tunnels.empty() ? input.network : with_unrelated_tunnels(*input.network);
    return analyze::run(network, secret, input.captures, {on_verdict, on_warning, progress_printer()});
  };
  const Result<> outcome = attempt();
  or_throw(is_out_of_order && !has_rows ? attempt() : outcome);
  or_throw(printer.finish());
  for (const auto& [direction, sight] : sights) {
    if (sight.unseen_share() >= results::notable_unseen) on_warning(unseen_warning(direction.first, direction.second));
  }
}

}  // namespace

void add_analyze_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("analyze", "Measure delay and loss between capture files, with no cluster");
  CLI::Option* config = command->add_option("--config", options->config, "The network file");
  command
      ->add_option("--capture", options->named_captures,
                   "PROBE=FILE: pcap or pcapng, plain or gzip. A probe may have several.")
      ->needs(config);
  CLI::Option* pair =
      command->add_option("captures", options->pair, "Two captures of one path, in place of a network file")
          ->expected(2)
          ->excludes(config);
  command->add_option("--clock-error-us", options->clock_error_us, "Declare both captures' stamps this near true time")
      ->check(CLI::Range(0.0, 60e6).description(""))
      ->needs(pair);
  command->add_option("--secrets", options->secrets, "A deployment's secrets, to keep the same packets as its probes");
  command->add_option("--rows", options->rows, "Which rows to print")
      ->check(CLI::IsMember(row_choices))
      ->capture_default_str();
  command->add_option("--by", options->by, "Print a path row for each class")->check(CLI::IsMember({"dscp"}));
  command
      ->add_option("--outside-tunnels", options->outside_tunnels,
                   "Declare that tunnels to addresses of no site, such as VPN users', carry no traffic between sites")
      ->check(CLI::IsMember({"unrelated"}));
  add_format_option(*command, options->format);
  command->callback([options] { run(*options); });
}

}  // namespace sojourn::cli
