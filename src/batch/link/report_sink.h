// The collector's end of a probe's connection (docs/formats/report-link.md). Use only on the loop's thread.
#pragma once

#include <map>

#include "base/level.h"
#include "base/loop.h"
#include "base/transport.h"
#include "batch/batch.h"
#include "batch/link/allowance.h"
#include "batch/transit.h"

namespace sojourn::batch {

/// How far a cluster has come. Probes carry it back, so that one whose every disk was put back in time finds out.
struct Milestone {
  uint16_t cluster = 0;
  uint64_t blocks = 0;
  uint64_t seal = 0;  ///< Only that cluster can make it.
};

/// Names a cluster from its founding, or from a `recover` after it lost its newest results. Never 0.
using ReignId = uint32_t;

/// Ties a probe's data folder to the cluster that it reports to.
struct Pin {
  ReignId reign = 0;  ///< 0 until a collector has welcomed the folder.
  /// The sent mark: no later report has ever left the folder. `earliest_slot` if none has, or it cannot tell.
  Slot sent_until = earliest_slot;

  bool operator==(const Pin&) const = default;
};

/// The probes that a cluster had retired. Their seconds turn final with no report of theirs, so after a loss only the
/// other probes can tell.
struct Retirements {
  uint64_t charter_version = 0;
  std::vector<config::ProbeId> probes;

  bool operator==(const Retirements&) const = default;
};

/// What a probe's last directory said, which a cluster that has lost its newest charter cannot know.
struct Recollection {
  Retirements retirements;
  uint64_t file_version = 0;  ///< The newest network file, and its first second.
  Second file_since = 0;
};

/// What a probe says of itself about once a second. It tells whom to wait for, and never reaches a verdict.
struct ProbeStatus {
  uint64_t network_version = 0;
  packet::FrameCounts frames;
  std::optional<Reason> unhealthy;
  std::optional<Nanos> clock_error;  ///< Its anchor's, if it has one.
  Nanos axis_error{};
  std::string clock_problem;  ///< Why its clock source is not trusted, if so.
  uint64_t spool_bytes = 0;
  uint64_t spool_cap_bytes = 0;
  uint64_t unacknowledged_batches = 0;
  std::optional<Slot> oldest_unacknowledged;
  uint64_t records_sent = 0;
  uint64_t wire_bytes_sent = 0;
  uint64_t budget_bits_per_second = 0;
  uint64_t report_bits_per_second = 0;
  uint8_t shed_bits = 0;
  std::vector<std::string> warnings;  ///< About its traffic, such as frames that it cannot read or a subnet that moved.
  /// The incarnation that began its data folder's account of time. 0 if the folder does not remember.
  uint64_t origin = 0;
  uint32_t running_seconds = 0;
  Milestone milestone;               ///< The furthest that its data folder has been given.
  std::vector<PassingPath> passing;  ///< The paths between other sites that it has lately seen.
  bool owes_earlier_gap = false;     ///< Not all the time before `oldest_unacknowledged` has been acknowledged.
  Pin pin;
  uint32_t addresses = 0;  ///< These two are the digests of its network file (batch/roster.h).
  uint32_t roster = 0;
  Levels levels = levels_of_this_release();
  std::string release;                  ///< The collector fills it in from the hello, to spare the link.
  Since<2, Recollection> recollection;  ///< To spare the link, only while it has nowhere to report.
};

/// What the cluster tells its probes.
struct Directory {
  std::vector<config::Revision> revisions;  ///< The one in force, and any still to come.
  std::vector<Member> collectors;
  uint64_t charter_version = 0;              ///< Orders directories that have the same network file.
  std::map<std::string, std::string> zones;  ///< By collector, for those that have one.
  Level level = first_level;                 ///< The one in force.
  Since<2, std::vector<config::ProbeId>> retired;

  [[nodiscard]] Recollection recollection() const {
    if (revisions.empty()) return {};
    return {{charter_version, retired.value}, revisions.back().version, revisions.back().in_force_from};
  }
};

/// Implemented by the collector. The probe named in a call is the one that the connection's certificate proved.
class ReportSink {
 public:
  virtual ~ReportSink() = default;

  /// Success means that the report is on two disks, or that no open verdict reads it. After an error the probe keeps
  /// the report and tries again.
  virtual void save(Report report, std::function<void(Result<>)> done) = 0;
  /// A run of the probe has connected, or sent its status.
  virtual void hear(config::ProbeId probe, uint64_t incarnation, const ProbeStatus& status) = 0;
  /// The reign to which a probe with this status may report, or 0 if it must keep its reports for now.
  [[nodiscard]] virtual ReignId welcome(config::ProbeId probe, const ProbeStatus& status) const = 0;
  [[nodiscard]] virtual Allowance allowance() const { return {}; }
  /// A live report was acknowledged this long after its last byte came.
  virtual void note_live_save(Nanos /*took*/) {}
  /// The Unix time to lend probes and to judge their reports by, given this machine's two clocks.
  [[nodiscard]] virtual Nanos agreed_time(Nanos /*steady_now*/, Nanos wall_now) const { return wall_now; }
  /// Pongs wait until it does, because the place that a probe gives a batch is for good.
  [[nodiscard]] virtual bool knows_time() const { return true; }
  /// Whether most collectors bear out agreed_time(), so that no other lends a different one as sure.
  [[nodiscard]] virtual bool confirms_time(Nanos /*steady_now*/, Nanos /*wall_now*/) const { return true; }
  [[nodiscard]] virtual std::optional<Milestone> milestone() const { return std::nullopt; }
  /// Whether the probe may have the directory.
  [[nodiscard]] virtual bool lists(config::ProbeId /*probe*/) const { return true; }
  /// Points to a new object whenever the content changes.
  [[nodiscard]] virtual std::shared_ptr<const Directory> directory() const = 0;
};

/// Serves probes' connections until they close or fall silent.
class ReportServer {
 public:
  ReportServer(Loop& loop, ReportSink& sink, Levels levels = levels_of_this_release());
  ~ReportServer();

  /// `connection` has not been started, and its peer is a probe.
  void serve(std::unique_ptr<Connection> connection);
  /// Tells the probe that this batch came after its second was final.
  void tell_too_late(const std::string& probe, Slot slot);
  /// Tells the probe that its tap missed packets. Does nothing if it has no connection here.
  void tell(const std::string& probe, const Notice& notice);
  void tell(const std::string& probe, const Vias& vias);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sojourn::batch
