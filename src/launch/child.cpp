#include "launch/child.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "base/time.h"

namespace sojourn::launch {
namespace {

std::vector<char*> arguments_of(const std::vector<std::string>& command) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (const std::string& word : command) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);
  return arguments;
}

pid_t spawn(const std::vector<std::string>& command, const std::filesystem::path& log, int input) {
  const std::vector<char*> arguments = arguments_of(command);
  const pid_t pid = fork();
  if (pid < 0) throw std::system_error(errno, std::generic_category(), "cannot start " + command.front());
  if (pid > 0) return pid;

  // The parent has threads, so nothing from here on may allocate.
  setsid();
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  dup2(input >= 0 ? input : open("/dev/null", O_RDONLY), STDIN_FILENO);
  dup2(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644), STDOUT_FILENO);
  dup2(STDOUT_FILENO, STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  execv(arguments.front(), arguments.data());
  _exit(127);
}

int wait_for_status(pid_t pid) {
  int status = -1;
  TEMP_FAILURE_RETRY(waitpid(pid, &status, 0));
  return status;
}

/// A child with no handle could never be stopped, so it is ended at once.
int handle_of(pid_t pid) {
  const auto handle = static_cast<int>(syscall(SYS_pidfd_open, pid, 0));
  if (handle >= 0) return handle;
  const int cause = errno;
  kill(pid, SIGKILL);
  wait_for_status(pid);
  throw std::system_error(cause, std::generic_category(), "cannot keep track of a new process");
}

}  // namespace

Error exec(const std::vector<std::string>& command) {
  execvp(command.front().c_str(), arguments_of(command).data());
  return {fmt::format("cannot run {}: {}", command.front(), std::strerror(errno))};
}

std::filesystem::path restart_request_in(const std::filesystem::path& data_dir) { return data_dir / "start-again"; }

Child::Child(const std::vector<std::string>& command, const std::filesystem::path& log, int input)
    : pid_(spawn(command, log, input)),
      handle_(handle_of(pid_)),
      reaped_(std::async(std::launch::async, wait_for_status, pid_)) {}

Child::~Child() {
  ask_to_stop();
  if (reaped_.wait_for(10s) != std::future_status::ready) signal(SIGKILL);
  reaped_.wait();
  close(handle_);
}

bool Child::running() const { return reaped_.wait_for(0s) != std::future_status::ready; }

void Child::ask_to_stop() const {
  signal(SIGTERM);
  signal(SIGCONT);
}

void Child::signal(int number) const { syscall(SYS_pidfd_send_signal, handle_, number, nullptr, 0); }

}  // namespace sojourn::launch
