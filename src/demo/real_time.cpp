#include "demo/real_time.h"

#include <csignal>

namespace sojourn::demo {
namespace {

std::atomic<bool> signalled = false;

}  // namespace

Nanos wall_now() { return std::chrono::system_clock::now().time_since_epoch(); }

Nanos time_into(const emulator::Emulation& emulation) { return wall_now() - std::chrono::seconds(emulation.start()); }

void catch_signals() {
  struct sigaction once {};
  once.sa_handler = [](int) { signalled = true; };
  once.sa_flags = SA_RESTART | SA_RESETHAND;
  sigaction(SIGINT, &once, nullptr);
  sigaction(SIGTERM, &once, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
}

bool interrupted() { return signalled; }

}  // namespace sojourn::demo
