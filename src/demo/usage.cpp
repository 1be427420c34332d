#include "demo/usage.h"

#include <ctime>
#include <fstream>

namespace sojourn::demo {
namespace {

Nanos read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Nanos(time.tv_nsec);
}

}  // namespace

Nanos cpu_of(pthread_t thread) {
  clockid_t clock = 0;
  return pthread_getcpuclockid(thread, &clock) == 0 ? read_clock(clock) : 0ns;
}

Nanos cpu_of_process() { return read_clock(CLOCK_PROCESS_CPUTIME_ID); }

Nanos cpu_of_threads_named(const std::set<std::string>& names) {
  Nanos total{};
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    int64_t nanos = 0;
    std::ifstream(thread.path() / "comm") >> name;
    if (names.contains(name)) std::ifstream(thread.path() / "schedstat") >> nanos;
    total += Nanos(nanos);
  }
  return total;
}

void RoleUsage::sample(const std::vector<launch::Process>& processes) {
  resident_bytes_ = 0;
  for (const launch::Process& process : processes) {
    clockid_t clock = 0;
    if (!process.pid || clock_getcpuclockid(*process.pid, &clock) != 0) continue;
    cpu_[*process.pid] = std::max(cpu_[*process.pid], read_clock(clock));
    std::ifstream status(fmt::format("/proc/{}/status", *process.pid));
    for (std::string line; std::getline(status, line);) {
      const auto bytes = [&] { return uint64_t{std::stoull(line.substr(line.find(':') + 1)) * 1024}; };
      if (line.starts_with("VmHWM:")) peak_bytes_ = std::max(peak_bytes_, bytes());
      if (line.starts_with("VmRSS:")) resident_bytes_ = std::max(resident_bytes_, bytes());
    }
  }
}

Nanos RoleUsage::cpu() const {
  Nanos total = -cpu_before_;
  for (const auto& [pid, cpu] : cpu_) total += cpu;
  return total;
}

}  // namespace sojourn::demo
