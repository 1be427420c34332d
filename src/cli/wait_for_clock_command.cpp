#include <fmt/core.h>
#include <sys/timex.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/descriptor.h"
#include "base/time.h"

namespace sojourn::cli {
namespace {

/// The kernel holds its error at 16 s until a daemon sets the clock. Its flag would not do: chrony clears that only
/// with `rtcsync`.
bool is_synchronized() {
  timex state{};
  if (adjtimex(&state) < 0) throw std::runtime_error(fmt::format("cannot read the clock's state: {}", errno_text()));
  return state.maxerror * 1us < 16s;
}

void run_wait_for_clock(int timeout_s) {
  const auto deadline = std::chrono::steady_clock::now() + timeout_s * 1s;
  while (!is_synchronized()) {
    if (std::chrono::steady_clock::now() >= deadline) {
      throw std::runtime_error(
          fmt::format("the clock is not synchronized after {} s: is a time daemon running?", timeout_s));
    }
    std::this_thread::sleep_for(250ms);
  }
}

}  // namespace

void add_wait_for_clock_command(CLI::App& app) {
  const auto timeout_s = std::make_shared<int>(60);
  CLI::App* command = app.add_subcommand("wait-for-clock", "Wait until a time daemon has synchronized this machine");
  command->add_option("--timeout", *timeout_s, "Seconds after which to fail")
      ->check(CLI::Range(0, 86'400))
      ->capture_default_str();
  command->callback([timeout_s] { run_wait_for_clock(*timeout_s); });
}

}  // namespace sojourn::cli
