#include "demo/real_time.h"

#include <csignal>

namespace sojourn::demo {
namespace {

std::atomic<int> signals = 0;
std::atomic<int> signals_to_abandon = 1;

}  // namespace

Nanos wall_now() { return std::chrono::system_clock::now().time_since_epoch(); }

Nanos time_into(const emulator::Emulation& emulation) { return wall_now() - std::chrono::seconds(emulation.start()); }

void catch_signals(FirstSignal first) {
  signals_to_abandon = first == FirstSignal::abandons_run ? 1 : 2;
  for (const int number : {SIGINT, SIGTERM}) std::signal(number, [](int) { ++signals; });
  std::signal(SIGPIPE, SIG_IGN);
}

bool interrupted() { return signals > 0; }
bool abandoned() { return signals >= signals_to_abandon; }

}  // namespace sojourn::demo
