// Runs seeds of the simulation, and exits 1 if any breaks a promise (docs/testing.md).
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <boost/describe/enum_to_string.hpp>
#include <boost/mp11/algorithm.hpp>
#include <csignal>
#include <thread>

#include "simulation/simulation.h"

namespace sojourn::simulation {
namespace {

class WhereaboutsFlag final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& out) override {
    const Whereabouts where = whereabouts().value_or(Whereabouts{});
    fmt::format_to(std::back_inserter(out), "{:7.3f} {:9}", std::chrono::duration<double>(where.time).count(),
                   where.host);
  }
  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<WhereaboutsFlag>();
  }
};

void set_up_log(int verbosity) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<WhereaboutsFlag>('*').set_pattern("%* %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(verbosity == 0 ? spdlog::level::off : verbosity == 1 ? spdlog::level::info : spdlog::level::trace);
}

void name_the_seed(int signal) {
  std::array<char, 64> line{};
  const char* end = fmt::format_to(line.data(), "seed {} crashed\n", whereabouts().value_or(Whereabouts{}).seed);
  std::ignore = write(STDOUT_FILENO, line.data(), end - line.data());
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

int run_seeds(uint64_t first, uint64_t last, const Options& options, unsigned threads) {
  std::map<std::string, uint64_t> totals;
  uint64_t failures = 0;
  simulate_all(first, last, options, threads, [&](uint64_t seed, const Outcome& outcome) {
    fmt::print("{}", describe(seed, outcome));
    std::fflush(stdout);
    failures += outcome.broken.empty() ? 0 : 1;
    for (const auto& [name, count] : outcome.counts) totals[name] += count;
    for (const auto& [promise, evidence] : outcome.broken)
      ++totals[fmt::format("seeds that break {}", boost::describe::enum_to_string(promise, ""))];
    return true;
  });
  for (const auto& [name, count] : totals) fmt::print("{:>12} {}\n", count, name);
  fmt::print("{} of {} seeds failed\n", failures, last - first + 1);
  return failures == 0 ? 0 : 1;
}

template <typename Enum>
std::map<std::string, Enum> names_of() {
  std::map<std::string, Enum> names;
  boost::mp11::mp_for_each<boost::describe::describe_enumerators<Enum>>([&](auto one) { names[one.name] = one.value; });
  return names;
}

int run(int argc, char** argv) {
  const auto bugs = names_of<Bug>();
  const auto troubles = names_of<Trouble>();
  const auto modes = names_of<Mode>();
  std::string mode = "mixed";
  const auto squeezes = names_of<Squeeze>();
  std::string squeeze = "none";
  std::vector<std::string> faults;
  std::string seeds;
  unsigned threads = std::thread::hardware_concurrency();
  int verbosity = 0;
  std::string bug = "none";
  CLI::App app("Real probes and collectors under seeded faults, with every promise checked");
  app.add_option("--seeds", seeds, "One seed, or FIRST..LAST")->required();
  app.add_option("--threads", threads)->check(CLI::PositiveNumber);
  app.add_flag("-v,--verbose", verbosity, "Log faults and the product's messages. Twice: every answer and report too");
  app.add_option("--plant", bug, "A bug for the checkers to catch")->check(CLI::IsMember(bugs));
  app.add_option("--faults", faults, "Arm only these")->delimiter(',')->check(CLI::IsMember(troubles));
  app.add_option("--mode", mode, "The kind of run")->check(CLI::IsMember(modes))->capture_default_str();
  app.add_option("--squeeze", squeeze, "What the collectors have too little of")->check(CLI::IsMember(squeezes));
  CLI11_PARSE(app, argc, argv);

  uint64_t first = 0;
  uint64_t last = 0;
  const size_t dots = seeds.find("..");
  if (!CLI::detail::lexical_cast(seeds.substr(0, dots), first) ||
      !CLI::detail::lexical_cast(seeds.substr(dots == std::string::npos ? 0 : dots + 2), last) || last < first) {
    return app.exit(CLI::ValidationError("--seeds", "give one number, or a range such as 1..500"));
  }
  Options options{.bug = bugs.at(bug), .mode = modes.at(mode), .squeeze = squeezes.at(squeeze)};
  for (const std::string& fault : faults) options.faults.push_back(troubles.at(fault));
  set_up_log(verbosity);
  for (const int signal : {SIGABRT, SIGSEGV, SIGFPE}) std::signal(signal, name_the_seed);
  return run_seeds(first, last, options, verbosity > 0 ? 1 : threads);
}

}  // namespace
}  // namespace sojourn::simulation

int main(int argc, char** argv) { return sojourn::simulation::run(argc, argv); }
