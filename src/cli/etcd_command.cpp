#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <thread>

#include "cli/named_cluster.h"
#include "etcd/checked_key.h"
#include "etcd/membership.h"
#include "launch/child.h"

namespace sojourn::cli {
namespace {

struct EtcdOptions {
  etcd::MemberSettings settings;
  std::vector<std::string> members;
  bool remove = false;
};

/// etcd reads ETCD_* as options, and one left over from another etcd could open it to strangers or split the cluster.
/// It would also send its peers' traffic to a proxy that is meant for the internet.
bool misleads_etcd(std::string_view variable) {
  return (variable.starts_with("ETCD_") && variable != "ETCD_UNSUPPORTED_ARCH") ||
         boost::iends_with(variable, "_proxy");
}

void prepare_environment() {
  std::vector<std::string> names;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view setting(*variable);
    names.emplace_back(setting.substr(0, setting.find('=')));
  }
  for (const std::string& name : names) {
    if (misleads_etcd(name)) unsetenv(name.c_str());
  }
  // With a thread for each core, Go spends a quarter of etcd's time on waking them.
  setenv("GOMAXPROCS", "2", 0);
}

/// etcd refuses a peer that calls from an address which its certificate does not name, as one does that has two
/// addresses or is behind a NAT. With this option the certificate is enough. etcd 3.6 renamed it.
std::string option_for_peers_at_any_address() {
  const std::string name = "peer-skip-client-san-verification";
  const launch::Child trial({"/usr/bin/env", "etcd", "--" + name, "--version"}, "/dev/null", -1);
  return (trial.succeeds() ? "--" : "--experimental-") + name;
}

/// etcd is killed, since one that is asked to stop waits for its peers, and all that it acknowledged is on disk.
[[noreturn]] void stop_to_start_again(pid_t etcd, const etcd::MemberSettings& settings, std::string_view why) {
  spdlog::warn("{} {}, so it stops and must be started again; systemd and `up` do that", settings.name, why);
  std::ofstream(launch::restart_request_in(settings.data_dir)).close();
  kill(etcd, SIGKILL);
  _exit(0);
}

/// One that somebody else has stopped is not woken.
void freeze_member(pid_t etcd, Nanos time) {
  std::string state;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", etcd)), state);
  if (state.find(") T ") != std::string::npos) return;
  kill(etcd, SIGSTOP);
  std::this_thread::sleep_for(time);
  kill(etcd, SIGCONT);
}

/// A child sees to the member's seat, its vote, its leadership and renewals. It forks before any lookup has begun,
/// since it would inherit that thread's locks but not the thread.
void attend_after_exec(const etcd::MemberSettings& settings, etcd::CheckedKey& key) {
  std::array<int, 2> ends{};
  const pid_t parent = getpid();
  const pid_t child = pipe2(ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (child < 0) throw std::system_error(errno, std::generic_category(), "cannot start a process");
  if (child > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  close(ends[1]);
  if (char none = 0; getppid() != parent || read(ends[0], &none, 1) != 0) _exit(0);
  const std::jthread promoter([&settings] {
    if (etcd::await_vote(settings)) spdlog::info("{} has its vote", settings.name);
  });
  const std::jthread leader_watch([&] {
    etcd::watch_leadership(settings, std::bind_front(freeze_member, parent)).or_else([](const Error& why) {
      spdlog::warn(why.message);
    });
  });
  const std::jthread seat_watch([&] {
    for (int round = 1; std::this_thread::sleep_for(5s), !etcd::has_lost_its_seat(settings); ++round) {
      if (etcd::note_if_damaged(settings)) stop_to_start_again(parent, settings, "has a damaged database");
      // Once a minute.
      if (round % 12 == 2) etcd::check_members(settings).or_else([](const Error& why) { spdlog::warn(why.message); });
    }
    stop_to_start_again(parent, settings, "has an outdated folder");
  });
  for (;; std::this_thread::sleep_for(500ms)) {
    etcd::forget_founding(settings);
    if (const Result<> refreshed = key.refresh(); !refreshed) spdlog::warn(refreshed.error().message);
    if (key.has_new_authority()) stop_to_start_again(parent, settings, "has a new authority");
  }
}

/// This process becomes etcd, so that its pid can be signalled as etcd's.
void run(EtcdOptions& options) {
  options.settings.members = members_in(options.members);
  if (options.remove) return or_throw(etcd::remove_member(options.settings));
  etcd::CheckedKey key = or_throw(
      etcd::CheckedKey::open(io::credentials_of(options.settings.secrets, {Role::etcd, options.settings.name})));
  options.settings.checked_key = key.path();
  std::error_code absent;
  remove(launch::restart_request_in(options.settings.data_dir), absent);
  attend_after_exec(options.settings, key);
  prepare_environment();
  const std::string for_any_address = option_for_peers_at_any_address();
  std::vector<std::string> command = or_throw(etcd::prepare_member(options.settings));
  command.push_back(for_any_address);
  throw std::runtime_error(launch::exec(command).message + "; install the etcd-server package");
}

}  // namespace

void add_etcd_command(CLI::App& app) {
  const auto options = std::make_shared<EtcdOptions>();
  CLI::App* command = app.add_subcommand("etcd", "Run one etcd member; with an empty disk it rejoins as a learner");
  command->add_option("--name", options->settings.name, "This member's name")->required();
  command->add_option("--data-dir", options->settings.data_dir, "Its data folder")->required();
  command->add_option("--secrets", options->settings.secrets, "The folder of certificates")->required();
  command
      ->add_option("--member", options->members,
                   "NAME=HOST:PORT of every member, this one too; PORT + 1 is used as well")
      ->required();
  command->add_flag("--remove", options->remove, "Take this member out of the cluster for good, and exit");
  command->callback([options] { run(*options); });
}

}  // namespace sojourn::cli
