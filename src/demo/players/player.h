// A probe whose reports were sealed beforehand. From the spool on it is a real one, so collectors cannot tell it apart.
//
// It does to each report what could not be known at the recording: moves it in time, thins it, and writes into its
// header what collectors have said, and whether it still hears them.
#pragma once

#include "demo/players/recorded_reports.h"
#include "probe/known_vias.h"
#include "probe/orders.h"
#include "probe/seal/notice_pad.h"
#include "probe/uplink/uplink.h"

namespace sojourn::demo {

struct PlayerSettings {
  config::NetworkPtr network;
  std::string name;
  std::vector<Member> collectors;
  std::filesystem::path recorded;  ///< The file of its reports.
};

struct PlayerProgress {
  uint64_t frames = 0;
  uint64_t records = 0;       ///< As recorded.
  uint64_t records_kept = 0;  ///< After thinning.
  uint64_t notices = 0;       ///< Written into headers.
  Nanos worst_lag{};          ///< From when a report was due until the spool was given it.
  bool has_played_all = false;
  bool is_acknowledged = false;  ///< For all of it.
  std::string problem;           ///< Why it stopped playing, if it did.
};

/// Use only on the loop's thread, except that the constructor uses the disk.
class Player {
 public:
  /// It connects at once.
  Player(Loop& loop, Disk& disk, Transport& transport, std::unique_ptr<probe::Spool> spool, PlayerSettings settings);

  /// `start` is the Unix second in which the traffic starts.
  void play(Second start);
  [[nodiscard]] PlayerProgress progress() const;

 private:
  struct Step {
    std::optional<RecordedReport> due;
    std::optional<RecordedReport> next;
  };

  [[nodiscard]] probe::Uplink::Hooks uplink_hooks();
  void follow_orders();
  /// Reading and thinning take long, so one job on the pool does both: for the report that is due, and for the next.
  void advance(std::optional<RecordedReport> due);
  void hand_to_spool(RecordedReport recorded);
  [[nodiscard]] Nanos lateness_of(const RecordedReport& recorded) const;
  [[nodiscard]] batch::ProbeStatus status();

  Loop& loop_;
  PlayerSettings settings_;
  const config::Site& site_;
  RecordedReportReader reader_;  // It belongs to the pool during a job.
  uint64_t incarnation_;
  Slot resume_at_;
  Nanos started_;
  Second start_ = 0;
  probe::Orders orders_;
  probe::Budget budget_;
  uint64_t own_traffic_ = 0;
  probe::NoticePad notices_;
  probe::KnownVias vias_;
  batch::Thinning thinning_;
  Nanos thinning_heard_at_{};
  batch::ProbeStatus status_;  // All but what the spool and the uplink know.
  PlayerProgress progress_;
  std::vector<probe::Sealed> waiting_;
  probe::Outbox outbox_;
  probe::Uplink uplink_;
  Timer timer_;
};

}  // namespace sojourn::demo
