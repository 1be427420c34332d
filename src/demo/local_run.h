// An emulation played live into a whole cluster on this machine, for `demo` and `bench`.
#pragma once

#include <spdlog/fwd.h>

#include "demo/cluster_client.h"
#include "demo/demo.h"
#include "demo/feeder.h"
#include "demo/players/players.h"
#include "demo/relay.h"
#include "launch/local_cluster.h"

namespace sojourn::demo {

/// Use it from the main thread: the processes end with the thread that started them.
class LocalRun {
 public:
  /// Starts the cluster and the probes, and sets the emulation to start a moment later.
  [[nodiscard]] static Result<std::unique_ptr<LocalRun>> start(const RunSettings& settings);
  ~LocalRun();

  /// Plays the scenario's cuts, kills and clock files until the captures end, calling `on_step` ten times a second.
  /// SIGINT ends the traffic early.
  [[nodiscard]] Result<FeedFigures> play(const std::function<void()>& on_step);
  /// Leaves a temporary folder in place, with its logs.
  void keep_folder() { temporary_ = false; }

  [[nodiscard]] emulator::EmulationPtr emulation() const { return emulation_; }
  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  [[nodiscard]] const launch::LocalCluster& cluster() const { return *cluster_; }
  [[nodiscard]] const Relay& relay() const { return *relay_; }
  [[nodiscard]] Apis apis() const;
  /// Empty if all probes are real.
  [[nodiscard]] PlayFigures played() const { return players_ ? players_->figures() : PlayFigures(); }

 private:
  LocalRun() = default;
  [[nodiscard]] Result<> launch(const RecordingSettings& recording, const ProbeKinds& kinds);
  [[nodiscard]] Result<> start_players(const Recordings& recordings, const std::vector<size_t>& taps,
                                       const config::NetworkPtr& network);
  [[nodiscard]] Result<> apply_faults(Nanos time);

  std::shared_ptr<emulator::Emulation> emulation_;
  std::filesystem::path folder_;
  bool temporary_ = false;
  std::shared_ptr<spdlog::logger> log_;  // Players take over the default one.
  std::unique_ptr<launch::LocalCluster> cluster_;
  std::unique_ptr<Relay> relay_;
  std::unique_ptr<Feeder> feeder_;
  std::unique_ptr<Players> players_;
  std::vector<bool> killed_;
};

/// Lets this process hold a pipe and several sockets for each probe.
void raise_file_limit();

}  // namespace sojourn::demo
