// Hundreds of players in this process, on a few threads.
#pragma once

#include "base/transport.h"
#include "demo/players/recordings.h"

namespace sojourn::demo {

struct PlayersSettings {
  std::vector<size_t> taps;
  config::NetworkPtr network;
  std::filesystem::path secrets;
  std::filesystem::path log;  ///< The default logger writes there from now on, since spools and uplinks use that.
  std::function<std::filesystem::path(size_t tap)> data_folder;
  std::function<std::vector<Member>(size_t tap)> collectors;
};

struct PlayFigures {
  size_t players = 0;
  size_t playing = 0;         ///< Those with reports still to play, and no problem.
  size_t unacknowledged = 0;  ///< Those with reports still to play or deliver, and no problem.
  uint64_t frames = 0;
  uint64_t records = 0;
  uint64_t records_kept = 0;
  uint64_t notices = 0;
  Nanos worst_lag{};
  std::vector<std::string> problems;  ///< Each with its player's name.

  /// A line for a person.
  [[nodiscard]] std::string describe() const;
};

class Players {
 public:
  /// They connect at once. Fails if one of them has no recorded reports.
  [[nodiscard]] static Result<std::unique_ptr<Players>> start(const emulator::Emulation& emulation,
                                                              const Recordings& recordings,
                                                              const PlayersSettings& settings);
  ~Players();

  /// `start` is the Unix second in which the traffic starts.
  void play(Second start);
  /// Waits for a word from each thread.
  [[nodiscard]] PlayFigures figures() const;
  /// Of all players in this process, so far.
  [[nodiscard]] static Nanos cpu();

 private:
  struct Group;

  Players();

  std::vector<std::unique_ptr<Group>> groups_;
};

}  // namespace sojourn::demo
