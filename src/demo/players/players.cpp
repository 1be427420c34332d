#include "demo/players/players.h"

#include <spdlog/sinks/basic_file_sink.h>
#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "demo/players/player.h"
#include "demo/usage.h"
#include "io/folder_disk.h"
#include "io/tls_transport.h"

namespace sojourn::demo {
namespace {

/// A thread's load is counted in bytes of recorded reports a second. This much takes under half of a core, which
/// leaves room for a backlog.
constexpr double bytes_for_each_thread = 25e6;
/// A player's pings and timers cost as much as this.
constexpr double bytes_for_each_player = 300e3;
/// Each spool syncs four times a second, and a slow sync must not hold up the others.
constexpr unsigned players_pool_threads = 8;

}  // namespace

/// The players of one thread.
struct Players::Group {
  struct Seat {
    std::string name;
    std::unique_ptr<Disk> disk;
    std::unique_ptr<Transport> transport;
    std::unique_ptr<Player> player;
  };

  /// Call it before the thread starts.
  Result<> add(PlayerSettings settings, const std::filesystem::path& data, const std::filesystem::path& secrets) {
    auto disk = io::open_folder(data);
    SOJOURN_TRY(disk);
    auto transport = io::open_tls_transport(loop, secrets, {Role::probe, settings.name});
    SOJOURN_TRY(transport);
    auto spool = probe::Spool::open(**disk, {.probe = config::id_of(settings.name)}, loop.wall_now() / 1ms);
    SOJOURN_TRY(spool);
    Seat& seat = seats.emplace_back(Seat{settings.name, std::move(*disk), std::move(*transport)});
    seat.player = std::make_unique<Player>(loop, *seat.disk, *seat.transport, std::move(*spool), std::move(settings));
    return {};
  }

  void add_to(PlayFigures& figures) const {
    for (const Seat& seat : seats) {
      const PlayerProgress progress = seat.player->progress();
      const bool has_failed = !progress.problem.empty();
      ++figures.players;
      figures.playing += progress.has_played_all || has_failed ? 0 : 1;
      figures.unacknowledged += progress.is_acknowledged || has_failed ? 0 : 1;
      figures.frames += progress.frames;
      figures.records += progress.records;
      figures.records_kept += progress.records_kept;
      figures.notices += progress.notices;
      figures.worst_lag = std::max(figures.worst_lag, progress.worst_lag);
      if (has_failed) figures.problems.push_back(fmt::format("{} ({})", seat.name, progress.problem));
    }
  }

  io::EventLoop loop{players_pool_threads};
  std::vector<Seat> seats;
  double load = 0;
  std::jthread thread;
};

Players::Players() = default;

Players::~Players() {
  for (const auto& group : groups_) group->loop.stop();
}

Result<std::unique_ptr<Players>> Players::start(const emulator::Emulation& emulation, const Recordings& recordings,
                                                const PlayersSettings& settings) {
  std::multimap<double, size_t, std::greater<>> taps_by_load;
  double load = 0;
  for (const size_t tap : settings.taps) {
    std::error_code absent;
    const uintmax_t bytes = std::filesystem::file_size(recordings.file_of(tap), absent);
    if (absent) {
      return fail("{} has no recorded reports; run `sojourn emulate record` with the same options first",
                  emulation.taps()[tap].name);
    }
    const double own = static_cast<double>(bytes) / emulation.scenario().seconds + bytes_for_each_player;
    taps_by_load.emplace(own, tap);
    load += own;
  }

  spdlog::set_default_logger(spdlog::basic_logger_mt("players", settings.log));
  spdlog::flush_on(spdlog::level::info);
  std::unique_ptr<Players> players(new Players());
  auto& groups = players->groups_;
  groups.resize(std::min(settings.taps.size(), static_cast<size_t>(std::ceil(load / bytes_for_each_thread))));
  for (auto& group : groups) group = std::make_unique<Group>();
  for (const auto& [own_load, tap] : taps_by_load) {
    Group& lightest = **std::ranges::min_element(groups, {}, &Group::load);
    lightest.load += own_load;
    SOJOURN_TRY(
        lightest.add({settings.network, emulation.taps()[tap].name, settings.collectors(tap), recordings.file_of(tap)},
                     settings.data_folder(tap), settings.secrets));
  }
  for (const auto& group : groups) {
    group->thread = std::jthread([&loop = group->loop] {
      pthread_setname_np(pthread_self(), "player");
      loop.run();
    });
  }
  return players;
}

void Players::play(Second start) {
  for (const auto& group : groups_) {
    group->loop.post([&seats = group->seats, start] {
      for (const Group::Seat& seat : seats) seat.player->play(start);
    });
  }
}

PlayFigures Players::figures() const {
  PlayFigures figures;
  for (const auto& group : groups_) {
    const auto added = std::make_shared<std::promise<void>>();
    group->loop.post([&, added] {
      group->add_to(figures);
      added->set_value();
    });
    added->get_future().wait();
  }
  return figures;
}

Nanos Players::cpu() { return cpu_of_threads_named({"player", "disk", "read"}); }

std::string PlayFigures::describe() const {
  return fmt::format(
      "{} players had {} recorded records, kept {} of them, passed on {} notices, and played up to {:.3f} s late\n",
      players, records, records_kept, notices, emulator::in_seconds(worst_lag));
}

}  // namespace sojourn::demo
