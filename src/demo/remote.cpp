#include "demo/remote.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "demo/audit.h"
#include "demo/clock_files.h"
#include "demo/feeder.h"
#include "demo/latency.h"
#include "demo/local_run.h"
#include "demo/players/players.h"
#include "demo/real_time.h"
#include "demo/usage.h"
#include "io/secrets.h"
#include "launch/child.h"
#include "launch/layout.h"

namespace sojourn::demo {
namespace {

std::vector<std::string> probe_command(const std::string& name, const FeedSettings& settings) {
  std::vector<std::string> command{launch::program(), "probe",
                                   "--config",        settings.folder / "emulated.toml",
                                   "--name",          name,
                                   "--data-dir",      settings.folder / name,
                                   "--secrets",       settings.secrets,
                                   "--read",          "-"};
  for (const std::string& collector : settings.collectors) command.insert(command.end(), {"--collector", collector});
  return command;
}

Result<std::unique_ptr<Players>> start_remote_players(const emulator::Emulation& emulation,
                                                      const FeedSettings& settings, const packet::HashSecret& secret,
                                                      PlayersSettings players) {
  if (players.taps.empty()) return nullptr;
  std::vector<Member> collectors;
  for (const std::string& text : settings.collectors) {
    Result<Member> member = parse_member(text);
    SOJOURN_TRY(member);
    collectors.push_back(std::move(*member));
  }
  players.secrets = settings.secrets;
  players.log = settings.folder / "players.log";
  players.data_folder = [&](size_t tap) { return settings.folder / emulation.taps()[tap].name; };
  players.collectors = [&](size_t) { return collectors; };
  return Recordings::find(emulation, settings.recording, secret).and_then([&](const Recordings& recordings) {
    return Players::start(emulation, recordings, players);
  });
}

}  // namespace

Result<> run_record(const emulator::Emulation& emulation, const FeedSettings& settings) {
  const auto kinds = choose_players(emulation, settings.recording, settings.part, settings.parts);
  SOJOURN_TRY(kinds);
  const auto secret = io::load_hash_secret(settings.secrets);
  SOJOURN_TRY(secret);
  catch_signals(FirstSignal::abandons_run);
  return Recordings::find(emulation, settings.recording, *secret)
      .and_then([&](const Recordings& recordings) { return recordings.complete(kinds->played); })
      .map([](const std::string& outcome) { fmt::print("{}", outcome); });
}

Result<> run_feed(const emulator::EmulationPtr& emulation, const FeedSettings& settings) {
  if (time_into(*emulation) > emulator::Emulation::capture_begin)
    return fail("the start must be at least 2 s from now");
  const auto network = emulation->network(settings.folder);
  SOJOURN_TRY(network);
  const auto secret = io::load_hash_secret(settings.secrets);
  SOJOURN_TRY(secret);
  const auto kinds = choose_players(*emulation, settings.recording, settings.part, settings.parts);
  SOJOURN_TRY(kinds);
  raise_file_limit();
  catch_signals(FirstSignal::abandons_run);
  std::filesystem::create_directories(settings.folder);
  std::ofstream(settings.folder / "emulated.toml") << (*network)->text;

  const auto players = start_remote_players(*emulation, settings, *secret, {kinds->played, *network});
  SOJOURN_TRY(players);
  if (*players) (*players)->play(emulation->start());
  const auto played = [&] { return *players ? (*players)->figures() : PlayFigures(); };

  std::map<std::string, launch::Child> probes;
  std::map<size_t, int> pipes;
  for (const size_t index : kinds->real) {
    const emulator::Tap& tap = emulation->taps()[index];
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC) != 0)
      return fail("cannot make a pipe for {}: {}", tap.name, std::strerror(errno));
    probes.try_emplace(tap.name, probe_command(tap.name, settings), settings.folder / (tap.name + ".log"), ends[0]);
    close(ends[0]);
    pipes[index] = ends[1];
    fmt::print("{} has pid {}\n", tap.name, probes.at(tap.name).pid());
  }
  std::fflush(stdout);

  Feeder feeder(emulation, *network, *secret, pipes);
  const auto any_running = [&] {
    return std::ranges::any_of(probes, [](auto& probe) { return probe.second.running(); });
  };
  for (; any_running() || played().unacknowledged > 0; std::this_thread::sleep_for(100ms)) {
    if (interrupted()) return fail("interrupted");
    refresh_clock_files(*emulation, settings.folder);
  }
  const FeedFigures feed = feeder.stop();
  fmt::print("{} frames, {} records; frames reached probes up to {:.3f} s late\n", feed.frames, feed.records,
             emulator::in_seconds(feed.worst_lag));
  const PlayFigures figures = played();
  if (figures.players > 0) fmt::print("{}", figures.describe());
  fmt::print("generators and players took {:.1f} CPU seconds\n", emulator::in_seconds(cpu_of_process()));
  if (!figures.problems.empty()) return fail("players stopped: {}", fmt::join(figures.problems, ", "));
  if (!feed.abandoned.empty()) return fail("no longer fed: {}", fmt::join(feed.abandoned, ", "));
  for (const auto& [name, probe] : probes) {
    if (!probe.succeeds()) return fail("{} failed; its log is in {}", name, settings.folder.string());
  }
  return {};
}

Result<> run_check(const emulator::EmulationPtr& emulation, const CheckSettings& settings) {
  for (const api::ClientSettings& api : settings.apis) SOJOURN_TRY(api::Client::open(api));
  emulator::Mishaps mishaps;
  if (!settings.secrets.empty()) {
    const auto secret = io::load_hash_secret(settings.secrets);
    SOJOURN_TRY(secret);
    mishaps.secret = *secret;
  }
  for (const std::string& probe : settings.dead) {
    const auto tap = std::ranges::find(emulation->taps(), probe, &emulator::Tap::name);
    if (tap == emulation->taps().end()) return fail("--dead names {}, which is no probe of this scenario", probe);
    mishaps.absences[static_cast<size_t>(tap - emulation->taps().begin())] = {{.from_s = settings.dead_from_s}};
  }
  Record record;
  if (!settings.history.empty()) SOJOURN_TRY(record.keep_in(settings.history));
  Readers readers(emulation, settings.apis, settings.readers, record);
  std::this_thread::sleep_for(emulation->capture_end() - time_into(*emulation));
  await_rows_while_they_come(*emulation, settings.apis, settings.patience, readers, mishaps);
  const ReadFigures reads = readers.stop();
  const emulator::Score score = audit(*emulation, settings.apis, record, settings.flow_seconds, mishaps);
  fmt::print("{}{}{}", score.summary(), describe_reads(*emulation, reads), describe_time_to_final(*emulation, reads));
  return score.outcome();
}

}  // namespace sojourn::demo
