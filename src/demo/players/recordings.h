// Which probes of a run are players, and the folder that keeps their recorded reports from one run to the next.
#pragma once

#include <filesystem>

#include "emulator/emulation.h"
#include "packet/sampler.h"

namespace sojourn::demo {

struct RecordingSettings {
  std::filesystem::path folder;   ///< Empty: every probe is a real one.
  std::vector<std::string> real;  ///< Patterns of further probes that are real.
  std::string scenario;           ///< A built-in name or a file, as the run was given.
  uint64_t seed = 1;
};

/// The indices of some taps, by the kind of probe that each gets.
struct ProbeKinds {
  std::vector<size_t> real;
  std::vector<size_t> played;
};

/// Takes every site whose number leaves `part` when divided by `parts`. One site in twenty has real probes, counted
/// from the last, so that players' reports are always matched with real ones. So has a tap that reads a clock file.
[[nodiscard]] Result<ProbeKinds> choose_players(const emulator::Emulation& emulation, const RecordingSettings& settings,
                                                size_t part = 0, size_t parts = 1);

/// Recorded reports suit only the hash secret that they were made with. So the folder keeps the first that it is
/// shown, and gives it to later deployments in place of their own.
[[nodiscard]] Result<> share_hash_secret(const RecordingSettings& settings, const std::filesystem::path& secrets);

/// The recorded reports of one load, seed, secret and way of sealing. Several processes may use them at once.
class Recordings {
 public:
  [[nodiscard]] static Result<Recordings> find(const emulator::Emulation& emulation, const RecordingSettings& settings,
                                               const packet::HashSecret& secret);

  /// Records those of the taps that have no file yet, a site on each core, and says what that took. It first deletes
  /// the recordings of other runs, but for the two that were used last.
  [[nodiscard]] Result<std::string> complete(const std::vector<size_t>& taps) const;
  [[nodiscard]] std::filesystem::path file_of(size_t tap) const;

 private:
  Recordings() = default;
  [[nodiscard]] Result<> record(const std::vector<size_t>& taps) const;

  emulator::EmulationPtr emulation_;  // It starts at recorded_start.
  config::NetworkPtr network_;
  packet::HashSecret secret_{};
  std::filesystem::path folder_;
};

}  // namespace sojourn::demo
